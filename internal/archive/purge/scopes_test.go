package purge_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const privateName = "secret"

// createPrivateProject makes devices, which belong to one member, keep a project that is private from its creation.
func createPrivateProject(devices ...*device) claim.ProjectID {
	creator, t := devices[0].Node, devices[0].t
	_, err := creator.CreatePrivateProjects(t.Context(), []string{privateName})
	testutil.RequireNoError(t, err)
	project := claim.ComputeProjectID(creator.Catalog().MeshID(), privateName)
	for _, d := range devices {
		testutil.WaitUntil(t, func() error { _, err := d.Node.ResolveProject(t.Context(), privateName); return err })
		_, err := d.Node.Subscribe(t.Context(), []string{privateName}, catalog.ModeKeep)
		testutil.RequireNoError(t, err)
	}
	for _, d := range devices {
		testutil.WaitUntil(t, func() error { return d.Node.Replication().WaitUntilReady(t.Context(), project) })
	}
	return project
}

func (d *device) setPrivacy(name string, isPrivate bool) {
	change, err := d.Node.Catalog().BuildPrivacy(name, isPrivate, d.Node.Now())
	testutil.RequireNoError(d.t, err)
	_, err = d.Node.Replica().CommitLocal(d.t.Context(), change.Body)
	testutil.RequireNoError(d.t, err)
}

// nameTree publishes a version at path whose tree is root, without writing its content.
func (d *device) nameTree(project claim.ProjectID, path string, root tree.Root) copies.Version {
	entry := d.Node.PutFile(project, path, []byte("placeholder"))
	operation := claim.Operation{Permanode: entry.Permanode, Key: claim.KeyContent, Value: claim.Content{Root: root}.Encode(), Supersedes: []blob.Ref{entry.Claim}}
	claims, err := d.Node.Replica().CommitLocal(d.t.Context(), claim.Body{Project: project, Timestamp: entry.Timestamp + 1, Operations: []claim.Operation{operation}})
	testutil.RequireNoError(d.t, err)
	return copies.Version{Claim: claims[0].Ref, Permanode: entry.Permanode, Root: root}
}

// requireUnreachable checks that project gives neither the bytes of roots nor a confirmation, on any of devices.
func requireUnreachable(project claim.ProjectID, roots []tree.Root, devices ...*device) {
	asker, t := devices[0], devices[0].t
	t.Helper()
	var versions []copies.Version
	for _, root := range roots {
		versions = append(versions, asker.nameTree(project, root.Ref.String(), root))
	}
	waitForEqualClaims(devices...)
	for _, root := range roots {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		testutil.RequireEqual(t, true, asker.Node.Replication().FetchTree(ctx, project, root) != nil)
		cancel()
		for _, d := range devices {
			_, isStored, err := d.Node.Store().ForProject(project).Stat(root.Ref)
			testutil.RequireNoError(t, err)
			isComplete, err := d.Node.Content().IsComplete(project, root)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, [2]bool{false, false}, [2]bool{isStored, isComplete})
		}
	}
	for _, needsVerification := range []bool{false, true} {
		counts, err := asker.Node.Copies().CountHolders(t.Context(), project, versions, 1, needsVerification)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, make([]int, len(versions)), counts)
	}
}

// writeSecrets saves a clip and a note in project. It returns their trees, and their claims as files of one chunk.
func (d *device) writeSecrets(project claim.ProjectID, seed byte) (roots []tree.Root) {
	for path, content := range map[string]string{"clip": generateClip(seed), "note": apitest.GenerateContent(seed+100, 100)} {
		entry := d.Node.PutFile(project, path, []byte(content))
		written, err := d.Node.Replica().ReadClaim(entry.Claim)
		testutil.RequireNoError(d.t, err)
		roots = append(roots, entry.Content.Root, tree.ComputeChunkRoot(written.Data))
	}
	return roots
}

func (d *device) rebuildIndex() {
	d.Stop()
	testutil.RequireNoError(d.t, os.RemoveAll(filepath.Join(d.Node.Options.Directory, "index")))
	d.restart()
}

func (d *device) isInOpenScope(root tree.Root) bool {
	_, isStored, err := d.Node.Store().InScope(store.Scope{}).Stat(root.Ref)
	testutil.RequireNoError(d.t, err)
	return isStored
}

func TestRefOfAPrivateProjectGivesNothingInAnother(t *testing.T) {
	mesh, devices := startMesh(t, 3)
	author, asker, keeper := devices[0], devices[1], devices[2]
	private := createPrivateProject(author, keeper)
	roots := author.writeSecrets(private, 1)
	keeper.Node.WaitForFile(private, "clip", []byte(generateClip(1)))
	keeper.Node.WaitForFile(private, "note", []byte(apitest.GenerateContent(101, 100)))
	keeper.rebuildIndex()
	requireUnreachable(mesh.project, roots, asker, author, keeper)
	keeper.Node.WaitForFile(private, "clip", []byte(generateClip(1)))

	// A clip that is really saved in both projects is readable through each.
	asker.WriteFile("film/twin", generateClip(1))
	keeper.waitForFile("film/twin", generateClip(1))
}

func TestProjectThatIsCreatedPrivateSeesNoOpenBlob(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	private := createPrivateProject(devices...)
	roots := devices[0].writeSecrets(mesh.project, 1)
	devices[1].waitForFile("film/clip", generateClip(1))
	requireUnreachable(private, roots, devices...)
}

func TestProjectKeepsItsFilesWhenItTurnsPrivateAndOpenAgain(t *testing.T) {
	mesh, devices := startMesh(t, 3)
	author, keeper, late := devices[0], devices[1], devices[2]
	other := mesh.CreateProject("archive")
	author.WriteFile("film/early", generateClip(1))
	syncAll(devices...)
	late.Stop()
	author.setPrivacy(apitest.Project, true)
	storedBytes := author.Node.Store().Stats().StoredBytes
	author.WriteFile("film/edited", generateClip(1)+"more")
	testutil.RequireEqual(t, true, author.Node.Store().Stats().StoredBytes-storedBytes < int64(len(generateClip(1))/2))
	roots := author.writeSecrets(mesh.project, 2)
	author.Stop()
	keeper.Stop()
	late.restart()
	late.WriteFile("film/unaware", generateClip(3))
	author.restart()
	keeper.restart()
	author.setPrivacy(apitest.Project, false)
	author.WriteFile("film/reopened", generateClip(4))
	for _, restart := range []func(*device){func(*device) {}, (*device).restart, (*device).rebuildIndex} {
		syncAll(devices...)
		for _, d := range devices {
			restart(d)
			for path, expected := range map[string]string{"early": generateClip(1), "edited": generateClip(1) + "more", "clip": generateClip(2), "unaware": generateClip(3), "reopened": generateClip(4)} {
				d.waitForFile("film/"+path, expected)
			}
		}
	}
	syncAll(devices...)
	requireUnreachable(other, roots, devices...)
}

func TestMoveBetweenScopesCopiesTheBytesAndAPurgeErasesOnlyItsOwn(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	author, private := devices[0], createPrivateProject(devices...)
	inbound := author.Node.PutFile(mesh.project, "inbound", []byte(generateClip(1))).Content.Root
	outbound := author.Node.PutFile(private, "outbound", []byte(generateClip(2))).Content.Root
	for path, projects := range map[string][2]claim.ProjectID{"inbound": {mesh.project, private}, "outbound": {private, mesh.project}} {
		_, err := author.Node.Namespace().Move(t.Context(), projects[0], path, projects[1], path, namespace.MoveOptions{})
		testutil.RequireNoError(t, err)
	}
	syncAll(devices...)
	for _, path := range []string{"film/inbound", "secret/outbound"} {
		finishPurge(author.purgePath(path).ID, devices...)
	}
	for _, d := range devices {
		d.Node.WaitForFile(private, "inbound", []byte(generateClip(1)))
		d.waitForFile("film/outbound", generateClip(2))
		_, isPrivate, err := d.Node.Store().ForProject(private).Stat(outbound.Ref)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, [2]bool{false, false}, [2]bool{d.isInOpenScope(inbound), isPrivate})
	}
	finishPurge(author.purgePath("secret/inbound").ID, devices...)
	requireErased(generateClip(1), devices...)
}

func TestFreeingCoversBothScopesAndKeepsWhatAnotherProjectNeeds(t *testing.T) {
	mesh, devices := startMesh(t, 4)
	d := devices[0]
	mesh.CreateProject("archive")
	createPrivateProject(devices...)
	d.WriteFile("film/shared", generateClip(1))
	d.WriteFile("archive/shared", generateClip(1))
	d.WriteFile("film/early", generateClip(2))
	d.setPrivacy(apitest.Project, true)
	d.WriteFile("film/mixed", generateClip(2)+generateClip(3))
	d.WriteFile("secret/kept", generateClip(4))
	syncAll(devices...)
	_, err := d.DropProject(t.Context(), "archive")
	testutil.RequireNoError(t, err)
	d.reclaimCache()
	for path, expected := range map[string]string{"film/shared": generateClip(1), "film/mixed": generateClip(2) + generateClip(3), "secret/kept": generateClip(4)} {
		requireStored(expected, d)
		testutil.RequireEqual(t, expected, d.ReadFile(path))
	}
	for _, name := range []string{apitest.Project, privateName} {
		_, err = d.DropProject(t.Context(), name)
		testutil.RequireNoError(t, err)
	}
	requireErased(generateClip(1)+generateClip(2)+generateClip(3)+generateClip(4), d)
	_, err = d.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: apitype.ModeKeep})
	testutil.RequireNoError(t, err)
	d.waitForFile("film/mixed", generateClip(2)+generateClip(3))
}

func TestScrubRepairsAPrivateBlobInItsScope(t *testing.T) {
	_, devices := startMesh(t, 2)
	d, private := devices[0], createPrivateProject(devices...)
	root := d.Node.PutFile(private, "clip", []byte(generateClip(1))).Content.Root
	devices[1].Node.WaitForFile(private, "clip", []byte(generateClip(1)))
	d.Node.FlipStoredBit([]byte(generateClip(1)[:64]), 0)
	report, err := d.Node.Scrubber().Verify(t.Context(), time.Minute)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, len(report.Files))
	testutil.RequireEqual(t, true, report.Files[0].Repaired)
	testutil.RequireNoError(t, d.Node.Content().GetTrees(private).VerifyTree(t.Context(), root))
	testutil.RequireNoError(t, d.Node.Store().InScope(store.Scope{}).ScanContent(t.Context(), func(ref blob.Ref, _ int) error {
		t.Errorf("blob %s is in the open scope", ref)
		return nil
	}))
}
