package copies_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// fixture is a mesh whose nodes all keep the project "film".
type fixture struct {
	t       *testing.T
	nodes   []*peertest.Node
	project claim.ProjectID
}

func newFixture(t *testing.T, nodeCount, minCopies int) fixture {
	t.Parallel()
	mesh := peertest.NewMesh(t, nodeCount)
	for _, node := range mesh.Nodes {
		if node.Config().MinCopies != minCopies {
			node.Stop()
			testutil.RequireNoError(t, config.Update(node.Options.Directory, func(settings *config.Config) { settings.MinCopies = minCopies }))
			node.Start()
		}
	}
	return fixture{t: t, nodes: mesh.Nodes, project: mesh.CreateProject("film")}
}

func (f fixture) replicateFile(path string, data []byte) {
	f.nodes[0].PutFile(f.project, path, data)
	for _, node := range f.nodes {
		node.WaitForFile(f.project, path, data)
	}
}

func (f fixture) expectCopies(node int, path string, options copies.CountOptions, expected int) apitype.Copies {
	f.t.Helper()
	actual, err := f.nodes[node].Copies().CountCopies(f.t.Context(), f.project, path, options)
	if err != nil || actual.CopyCount != expected {
		f.t.Fatalf("expected %d copies of %q, actual %+v, error %v", expected, path, actual, err)
	}
	return actual
}

func (f fixture) evictPath(node int, path string) error {
	_, err := f.nodes[node].Retention().EvictPath(f.t.Context(), f.project, path)
	return err
}

func (f fixture) expectRefusal(actual error, expectedReason string) {
	f.t.Helper()
	if !errors.Is(actual, errcode.Conflict) || !strings.Contains(actual.Error(), expectedReason) {
		f.t.Fatalf("expected a refusal with %q, actual %v", expectedReason, actual)
	}
}

func (f fixture) measurePacks(node int) (byteCount int64) {
	for _, path := range f.nodes[node].ListPacks() {
		info, err := os.Stat(path)
		testutil.RequireNoError(f.t, err)
		byteCount += info.Size()
	}
	return byteCount
}

func (f fixture) waitForProjectsBelowMinimum(node, expected int) {
	f.t.Helper()
	testutil.WaitUntil(f.t, func() error {
		actual, err := f.nodes[node].Copies().SummarizeProjects(f.t.Context())
		if err == nil && len(actual.BelowMinCopies) != expected {
			err = fmt.Errorf("expected %d projects below min_copies, actual %+v", expected, actual)
		}
		return err
	})
}

func TestEvictionFreesSpaceAndFetchReversesIt(t *testing.T) {
	f := newFixture(t, 3, 2)
	clip, verified := testutil.GenerateBytes(1, 1<<20), copies.CountOptions{NeedsVerification: true}
	f.replicateFile("day1/clip", testutil.GenerateBytes(2, 1<<20))
	f.replicateFile("day1/clip", clip)
	f.replicateFile("day1/empty", nil)
	f.replicateFile("trailer", clip[:100_000])
	if actual := f.expectCopies(0, "", verified, 3); actual.FileCount != 3 || actual.ByteCount != 1<<20+100_000 {
		t.Fatalf("expected 3 files, actual %+v", actual)
	}

	testutil.RequireNoError(t, f.evictPath(0, "day1"))
	if actual := f.measurePacks(0); actual > 150_000 {
		t.Fatalf("expected only the trailer in the packs, actual %d bytes", actual)
	}
	f.nodes[0].Stop()
	f.nodes[0].Start()
	f.expectCopies(0, "trailer", verified, 3)
	f.expectCopies(0, "day1", verified, 2)
	f.waitForProjectsBelowMinimum(0, 0)

	// A read fetches evicted content, but that copy is only a cache.
	f.nodes[0].WaitForFile(f.project, "day1/clip", clip)
	f.expectRefusal(f.evictPath(1, "day1/clip"), `"peer0" has evicted its copy`)
	_, err := f.nodes[0].Retention().ReclaimSpace(t.Context(), false)
	testutil.RequireNoError(t, err)
	_, err = f.nodes[0].Retention().FetchPath(t.Context(), f.project, "day1")
	testutil.RequireNoError(t, err)
	f.expectCopies(1, "", verified, 3)
}

func TestSimultaneousEvictionsOfTheLastCopies(t *testing.T) {
	f := newFixture(t, 2, 1)
	for round := range 12 {
		path := fmt.Sprint("clip", round)
		f.replicateFile(path, testutil.GenerateBytes(round, 50_000))
		var errs [2]error
		var evictions sync.WaitGroup
		for node := range errs {
			evictions.Go(func() { errs[node] = f.evictPath(node, path) })
		}
		evictions.Wait()
		f.expectRefusal(errors.Join(errs[:]...), "its copy")
		if errs[0] != nil && errs[1] != nil {
			testutil.RequireNoError(t, f.evictPath(round%2, path))
		}
		f.expectCopies(0, path, copies.CountOptions{NeedsVerification: true}, 1)
	}
}

func TestDamagedCopyDoesNotPermitEviction(t *testing.T) {
	f := newFixture(t, 3, 2)
	clip := testutil.GenerateBytes(1, 200_000)
	f.replicateFile("clip", clip)
	f.nodes[1].FlipStoredBit(clip[:64], 0)
	f.expectCopies(0, "clip", copies.CountOptions{}, 3)
	f.expectRefusal(f.evictPath(0, "clip"), `"film/clip" is 1: "peer1" has no complete copy`)
	testutil.WaitUntil(t, func() error { return f.evictPath(0, "clip") })
}

func TestCatchingUpPeerConfirmsNothing(t *testing.T) {
	f := newFixture(t, 3, 1)
	f.replicateFile("clip", []byte("footage"))
	_, err := f.nodes[0].Retention().DropProject(t.Context(), f.project)
	testutil.RequireNoError(t, err)
	// Without the third subscriber, two peers that have both lost claims cannot catch up.
	f.nodes[2].Stop()
	for _, node := range f.nodes[:2] {
		node.Stop()
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(node.Options.Directory, "catch-up")))
	}
	f.nodes[0].Start()
	f.nodes[1].Start()
	reclaimed, err := f.nodes[1].Retention().ReclaimSpace(t.Context(), false)
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, strings.Join(reclaimed.Notices, "; "), "kept the blobs that no claim references")
	// A device without a subscription can drop its remaining claims, and is no ready neighbor for peer1.
	_, err = f.nodes[0].Replica().CommitLocal(t.Context(), claim.Body{Project: f.project})
	testutil.RequireNoError(t, err)
	_, err = f.nodes[0].Retention().DropProject(t.Context(), f.project)
	f.expectRefusal(err, `"peer1" is catching up`)
}

func TestClonedDeviceCountsOnce(t *testing.T) {
	f := newFixture(t, 2, 2)
	f.replicateFile("clip", []byte("footage"))
	f.nodes[1].Stop()
	clone := peertest.NewNode(t, "clone")
	testutil.RequireNoError(t, os.CopyFS(clone.Options.Directory, os.DirFS(f.nodes[1].Options.Directory)))
	clone.SetListenAddress("127.0.0.1:0")
	f.nodes[1].Start()
	clone.Start()
	f.nodes = append(f.nodes, clone)
	for node := range f.nodes {
		f.nodes[node].WaitForFile(f.project, "clip", []byte("footage"))
		f.expectCopies(node, "clip", copies.CountOptions{}, 2)
		f.expectRefusal(f.evictPath(node, "clip"), "too few other devices")
	}
}

func TestDropNeedsClaimsElsewhereAndKeepReversesIt(t *testing.T) {
	f := newFixture(t, 3, 2)
	clip, dropper := testutil.GenerateBytes(1, 500_000), f.nodes[0]
	_, err := dropper.Namespace().CreateDirectory(t.Context(), f.project, "day1")
	testutil.RequireNoError(t, err)
	f.nodes[1].Stop()
	f.nodes[2].Stop()
	f.waitForProjectsBelowMinimum(0, 1)
	f.nodes[1].Start()
	_, err = dropper.Retention().DropProject(t.Context(), f.project)
	f.expectRefusal(err, `"peer2" did not answer`)

	f.nodes[2].Start()
	f.replicateFile("clip", clip)
	f.replicateFile("deleted", testutil.GenerateBytes(2, 500_000))
	_, err = dropper.Namespace().Delete(t.Context(), f.project, "deleted", namespace.DeleteOptions{})
	testutil.RequireNoError(t, errors.Join(err, f.nodes[1].Replication().SyncProject(t.Context(), f.project), f.nodes[2].Replication().SyncProject(t.Context(), f.project)))
	upload, err := dropper.Namespace().NewBatch(t.Context(), f.project, namespace.BatchOptions{})
	testutil.RequireNoError(t, err)
	defer upload.Close()
	testutil.RequireNoError(t, upload.AddFile(t.Context(), "late", strings.NewReader("unfinished"), namespace.PutOptions{}))
	actual, err := dropper.Retention().DropProject(t.Context(), f.project)
	if err != nil || actual.VersionCount != 2 || f.measurePacks(0) > 50_000 || dropper.Catalog().GetMode(dropper.DeviceID(), f.project) != catalog.ModeNone {
		t.Fatalf("expected an empty store and no subscription, actual %+v, %d bytes, error %v", actual, f.measurePacks(0), err)
	}
	if _, err := upload.Commit(t.Context()); !errors.Is(err, errcode.NotSubscribed) {
		t.Fatalf("expected not_subscribed for a write that outlasts the drop, actual %v", err)
	}
	_, err = f.nodes[1].Retention().DropProject(t.Context(), f.project)
	f.expectRefusal(err, "min_copies is 2")

	_, err = dropper.Subscribe(t.Context(), []string{"film"}, catalog.ModeKeep)
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		_, err := f.nodes[1].Retention().DropProject(t.Context(), f.project)
		return err
	})
}

func TestSecondEvictionKeepsACacheThatIsTheLastCopy(t *testing.T) {
	f, clip := newFixture(t, 3, 2), testutil.GenerateBytes(1, 200_000)
	f.replicateFile("clip", clip)
	testutil.RequireNoError(t, f.evictPath(0, "clip"))
	f.nodes[0].WaitForFile(f.project, "clip", clip)
	f.nodes[1].WipeStore()
	f.nodes[2].WipeStore()
	f.expectRefusal(f.evictPath(0, "clip"), "did not answer")
	f.nodes[0].WaitForFile(f.project, "clip", clip)
}
