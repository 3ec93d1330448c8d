//go:build linux

package folder_test

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDeviceFollowsAProjectThatDoesNotFitItsDisk(t *testing.T) {
	const clipCount = 64
	devices, mesh := startDevices(t, linux)
	a := devices[0]
	a.WriteFiles(snapshot{"edit/cut": "v1", "other": "v2"})
	a.scanFolder()
	a.stopSync()
	// No disk has room for these clips, whose content nobody has.
	for index := range clipCount {
		nonce := claim.NewNonce()
		permanode := claim.ComputePermanodeRef(nonce)
		value := claim.Content{Root: tree.Root{Ref: blob.Ref{byte(index + 1)}, Size: tree.MaxFileSize, Depth: 5}}
		_, err := a.node.Replica().CommitLocal(t.Context(), claim.Body{Project: a.project, Timestamp: 1, Permanodes: []claim.Nonce{nonce}, Operations: []claim.Operation{
			setLocation(permanode, blob.Ref{}, permanode.String()), {Permanode: permanode, Key: claim.KeyContent, Value: value.Encode()},
		}})
		a.requireNoError(err)
	}
	b := newDevice(t, mesh.AddNode(a.node, peer.InviteOptions{}), a.project, linux)
	b.addFolder("edit")
	b.waitForFiles(snapshot{"cut": "v1"})
	storage, err := b.getFolder().PlanStorage(t.Context())
	b.requireNoError(err)
	testutil.RequireEqual(t, apitype.FolderStorage{ProjectBytes: clipCount*tree.MaxFileSize + 4, DirectoryBytes: 2, FreeBytes: storage.FreeBytes}, *storage)
	testutil.WaitUntil(t, func() error {
		if paths, err := b.node.Retention().ListPinnedPaths(b.project); err != nil || !slices.Contains(paths, "edit") {
			return errors.Join(err, errors.New("the directory is not pinned"))
		}
		return nil
	})
	testutil.RequireEqual(t, catalog.ModeFollow, b.node.Catalog().GetMode(b.node.DeviceID(), b.project))
}

func TestFollowerFetchesOnlyWhatItsFolderSyncs(t *testing.T) {
	devices, mesh := startDevices(t, linux)
	a := devices[0]
	a.WriteFiles(snapshot{"edit/cut": "v1", "edit/cache/render": "v2", "footage/clip": "v3"})
	a.scanFolder()
	b := newDevice(t, mesh.AddNode(a.node, peer.InviteOptions{}), a.project, linux)
	expected := snapshot{".pmeshignore": ".pmeshignore\n/cache/\n"}
	b.WriteFiles(expected)
	b.addFolder("edit")
	expected["cut"] = "v1"
	// The large file takes longer than a fetch of the excluded ones would.
	expectOnlySyncedContent := func(name string) {
		expected[name] = apitest.GenerateContent(byte(len(expected)), largeSize)
		a.node.PutFile(a.project, "edit/"+name, []byte(expected[name]))
		b.waitForFiles(expected)
		b.scanFolder()
		for _, path := range []string{"edit/cache/render", "footage/clip"} {
			testutil.RequireIdentical(t, path, false, b.getEntry(path).IsComplete)
		}
	}
	expectOnlySyncedContent("first")
	testutil.RequireEqual(t, catalog.ModeFollow, b.node.Catalog().GetMode(b.node.DeviceID(), b.project))
	b.stopPeer()
	b.startSync()
	expectOnlySyncedContent("second")

	expected[".pmeshignore"], expected["cache/render"] = ".pmeshignore\n", "v2"
	b.WriteFile(".pmeshignore", expected[".pmeshignore"])
	b.waitForFiles(expected)
}

func TestFolderThatKnewOnlyItsPathFindsItsRenamedDirectory(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	project := mesh.CreateProject(projectName)
	a, b := newDevice(t, mesh.Nodes[0], project, linux), newDevice(t, mesh.Nodes[1], project, linux)
	a.addFolder("")
	b.addFolder("edit")
	b.WriteFile("cut", "v1")
	a.waitForFiles(snapshot{"edit/cut": "v1"})
	b.stopSync()
	definitions, err := os.ReadFile(b.getPeerPath("folders.json"))
	b.requireNoError(err)
	field := regexp.MustCompile(`,\s*"remote_directory": "[^"]*"`)
	testutil.RequireEqual(t, true, field.Match(definitions))
	b.requireNoError(os.WriteFile(b.getPeerPath("folders.json"), field.ReplaceAll(definitions, nil), 0o600))
	a.RenamePath("edit", "post")
	a.WriteFiles(snapshot{"edit/other": "v2", "post/notes": "v3"})
	b.node.WaitForFile(project, "edit/other", []byte("v2"))
	b.startSync()
	b.waitForFiles(snapshot{"cut": "v1", "notes": "v3"})
	testutil.RequireEqual(t, "post", b.getFolder().GetRemotePath())
}

func TestVersionThatEveryStoreHasLostIsPublishedOnConfirmation(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"kept": "v1"})
	restoreA, restoreB := a.backUpPeer("store", "index"), b.backUpPeer("store", "index")
	a.WriteFile("lost", "v2")
	expectFiles(snapshot{"kept": "v1", "lost": "v2"}, a, b)
	restoreA()
	restoreB()
	for _, d := range []*device{a, b} {
		d.requireNoError(os.RemoveAll(d.getPeerPath("catch-up/last-claims")))
	}
	a.node.Start() // Its folder stays stopped, because it would publish its own version again.
	b.startSync()
	b.waitForStatus(apitype.FolderBlocked, "lost kept: its version is not in the store")
	testutil.RequireErrorIs(t, errcode.Conflict, b.getFolder().Confirm(folder.DecisionRestore))
	b.requireNoError(b.getFolder().Confirm(folder.DecisionDelete))
	a.node.WaitForFile(a.project, "lost", []byte("v2"))
	b.waitForStatus(apitype.FolderSynced)
}

func TestFailureToKeepTheProjectIsReportedAndRetried(t *testing.T) {
	devices, mesh := startDevices(t, linux)
	a := devices[0]
	b := newDevice(t, mesh.AddNode(a.node, peer.InviteOptions{}), a.project, linux)
	b.WriteFile("clip", "v1")
	definitionsPath := b.getPeerPath("folders.json")
	b.runBefore("OpenFile", "clip", func() {
		b.requireNoError(errors.Join(os.Remove(definitionsPath), os.Mkdir(definitionsPath, 0o700)))
	})
	b.addFolder("")
	b.waitForStatus(apitype.FolderBlocked, "cannot keep or pin")
	b.requireNoError(os.Remove(definitionsPath))
	b.waitForStatus(apitype.FolderSynced)
	b.stopSync()
	b.startSync()
	testutil.RequireEqual(t, false, b.getFolder().KeepsAfterScan)
}

func TestFilesStayWhenTheRemoteDirectoryIsDeletedInSeveralClaims(t *testing.T) {
	t.Parallel()
	for name, deleted := range map[string]struct{ first, later snapshot }{
		"the last files": {first: snapshot{"first/x": "v1"}},
		"many files":     {first: foldertest.GenerateFiles("first/", 70), later: snapshot{"later": "v1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh := peertest.NewMesh(t, 1)
			d, files := newDevice(t, mesh.Nodes[0], mesh.CreateProject(projectName), linux), foldertest.MergeSnapshots(deleted.first, deleted.later)
			deletePath := func(path string) {
				_, err := d.node.Namespace().Delete(t.Context(), d.project, path, namespace.DeleteOptions{IsRecursive: true})
				d.requireNoError(err)
			}
			d.WriteFiles(files)
			d.claimTimeout = time.Hour
			d.addFolder("edit")
			d.scanFolder()
			deletePath("edit/first")
			d.waitForStatus(apitype.FolderSyncing, "until the delete has ended")
			deletePath("edit")
			d.waitForStatus(apitype.FolderPaused, "was deleted")
			d.requireNoError(d.Compare(files))

			// Without the directory's own delete, the files go after the timeout.
			_, err := d.node.Namespace().Restore(t.Context(), d.project, "edit", namespace.RestoreOptions{})
			d.requireNoError(err)
			d.setClaimTimeout(10 * time.Millisecond)
			d.waitForFiles(deleted.later)
		})
	}
}
