package bundleview_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const library = "Cut.fcpbundle"

type fixture struct {
	*bundleview.View
	t       *testing.T
	names   *namespace.Namespace
	project claim.ProjectID
}

// createFixture returns a peer that has library, and the entry of that. Each member has the content "old".
func createFixture(t *testing.T, memberPaths ...string) (*fixture, namespace.Entry) {
	mesh := peertest.NewMesh(t, 1)
	node := mesh.Nodes[0]
	f := &fixture{View: bundleview.New(node.Namespace(), node.Content(), node.Retention()), t: t, names: node.Namespace(), project: mesh.CreateProject("film")}
	return f, f.importBundle(library, memberPaths...)
}

func (f *fixture) importBundle(root string, memberPaths ...string) (saved namespace.Entry) {
	started, err := f.StartImport(f.t.Context(), f.project, bundleview.ImportOptions{Root: root, IsWhole: true})
	testutil.RequireNoError(f.t, err)
	defer started.Close()
	for _, memberPath := range memberPaths {
		_, err := started.AddFile(f.t.Context(), root+"/"+memberPath, strings.NewReader("old"), namespace.PutOptions{ModTime: time.Unix(1000, 0)})
		testutil.RequireNoError(f.t, err)
	}
	testutil.RequireNoError(f.t, started.Commit(f.t.Context(), func(entry namespace.Entry) { saved = entry }))
	return saved
}

func (f *fixture) putMember(memberPath, content string, options namespace.PutOptions) error {
	_, err := f.PutFile(f.t.Context(), f.project, library+"/"+memberPath, strings.NewReader(content), options)
	return err
}

// listSizes returns the sizes of the files of each listed bundle by path, those of library first.
func (f *fixture) listSizes() (bundles []map[string]int64) {
	page, err := f.names.ListEntries(f.t.Context(), f.project, "", namespace.ListOptions{})
	testutil.RequireNoError(f.t, err)
	for _, entry := range page.Entries {
		manifest, err := f.ReadManifest(f.project, entry.Content.Bundle)
		testutil.RequireNoError(f.t, err)
		sizes := map[string]int64{}
		for _, member := range manifest {
			if !member.IsDirectory {
				sizes[member.Path] = member.Content.Root.Size
			}
		}
		if bundles = append(bundles, sizes); !entry.IsConflict {
			slices.Reverse(bundles)
		}
	}
	return bundles
}

type conditionFunc func(current *namespace.Entry) error

func (check conditionFunc) CheckCurrent(current *namespace.Entry) error { return check(current) }

func TestConditionOnAMemberIsAtomicWithADeleteOfTheBundle(t *testing.T) {
	f, _ := createFixture(t, "x")
	errAbsent := errors.New("the member is absent")
	err := f.putMember("x", "newer", namespace.PutOptions{Condition: conditionFunc(func(current *namespace.Entry) error {
		if current == nil {
			return errAbsent
		}
		_, err := f.Delete(t.Context(), f.project, library, namespace.DeleteOptions{IsRecursive: true})
		return err
	})})
	testutil.RequireErrorIs(t, errAbsent, err)
	testutil.RequireEqual(t, 0, len(f.listSizes()))
}

func TestChangeOfAMemberOnAnOlderBaseRevertsNoOtherMember(t *testing.T) {
	f, first := createFixture(t, "x", "y")
	base := namespace.Base{Claim: first.Claim}
	testutil.RequireNoError(t, errors.Join(f.putMember("x", "1", namespace.PutOptions{}), f.putMember("y", "1", namespace.PutOptions{})))
	_, err := f.Delete(t.Context(), f.project, library+"/x", namespace.DeleteOptions{Base: base})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, []map[string]int64{{"x": 1, "y": 1}}, f.listSizes())
	testutil.RequireNoError(t, f.putMember("x", "22", namespace.PutOptions{Base: base}))
	testutil.RequireEqual(t, []map[string]int64{{"x": 2, "y": 1}, {"x": 1, "y": 1}}, f.listSizes())
}

func TestRepeatedImportMakesNoVersion(t *testing.T) {
	f, first := createFixture(t, "x")
	f.importBundle(library, "x")
	listed, err := f.names.GetEntry(t.Context(), f.project, library)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, first.Claim, listed.Claim)
}

func TestImportOfAWholeBundleInsideAnotherReplacesIt(t *testing.T) {
	f, _ := createFixture(t, "x", ".git/MERGE_HEAD")
	f.importBundle(library+"/.git", "HEAD")
	testutil.RequireEqual(t, []map[string]int64{{"x": 3, ".git/HEAD": 3}}, f.listSizes())
}

func TestReplacedDatabaseOfABundleLosesItsStoredLog(t *testing.T) {
	f, _ := createFixture(t, "x")
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	other, _ := sqlitetest.GenerateLoggedDatabase(t)
	for _, member := range [][2]string{{"takes.db", database}, {"takes.db-wal", log}, {"takes.db", other}} {
		testutil.RequireNoError(t, f.putMember(member[0], member[1], namespace.PutOptions{}))
	}
	testutil.RequireEqual(t, []map[string]int64{{"x": 3, "takes.db": int64(len(other))}}, f.listSizes())
}
