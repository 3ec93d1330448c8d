//go:build linux

package folder_test

import (
	"os"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/purge"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// wipeAndReconnect makes d lose the claims that it has written while other was disconnected.
func (d *device) wipeAndReconnect(other *device) {
	d.wipeStoreAndRecord()
	other.setConnected(true)
	d.startSync()
}

func (d *device) wipeStoreAndRecord() {
	d.stopPeer()
	d.node.WipeStore()
	d.requireNoError(os.RemoveAll(d.getPeerPath("catch-up/last-claims"))) // It would await the claims for a minute.
}

func TestRemoteDirectoryWhoseClaimWasWipedIsCreatedAgain(t *testing.T) {
	a, b := startCarriedPair(t, true)
	a.setConnected(false)
	b.addFolder("shoot/day1")
	b.WriteFile("clip", "v1")
	b.scanFolder()
	b.wipeAndReconnect(a)
	a.waitForFiles(snapshot{"shoot/day1/clip": "v1"})
}

func TestWipedResolutionDoesNotRevertALaterEdit(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"cut": "base"})
	a.setConnected(false)
	b.putFile("cut", "discarded")
	a.putFile("cut", "kept")
	a.setConnected(true)
	copyName := formatConflictName("cut", "discarded")
	expectFiles(snapshot{"cut": "kept", copyName: "discarded"}, a, b)
	a.setConnected(false)
	b.RemovePath(copyName)
	b.scanFolder()
	a.WriteFile("cut", "later")
	a.scanFolder()
	b.wipeAndReconnect(a)
	expectFiles(snapshot{"cut": "later", copyName: "discarded"}, a, b)
}

func TestWipedPutSupersedesTheVersionThatItReplaced(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"cut": "v1"})
	a.setConnected(false)
	b.putFile("cut", "v2")
	b.waitForFiles(snapshot{"cut": "v2"})
	b.scanFolder()
	b.wipeAndReconnect(a)
	expectFiles(snapshot{"cut": "v2"}, a, b)
}

func TestWipedEditOfAPrunedVersionStaysAVersionOfItsFile(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"cut": "base"})
	a.setConnected(false)
	b.WriteFile("cut", "lost")
	b.scanFolder()
	a.putFile("cut", "other")
	b.wipeStoreAndRecord()
	a.setConnected(true)
	b.node.Start()
	b.node.WaitForFile(b.project, "cut", []byte("other"))
	project, _ := a.node.Catalog().GetProject(a.project)
	plan, err := a.node.Purges().PrunePath(t.Context(), project, "cut", purge.Policy{}, true)
	a.requireNoError(err)
	testutil.RequireEqual(t, 1, plan.VersionCount)
	b.waitForClaimsOf(a)
	b.node.Stop()
	b.startSync()
	expectFiles(snapshot{"cut": "lost", formatConflictName("cut", "other"): "other"}, a, b)
	testutil.RequireEqual(t, a.getEntry(formatConflictName("cut", "other")).Permanode, a.getEntry("cut").Permanode)
}

func TestExecutableBitIsBroughtUpToDateAfterTheLossOfTheState(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"render": "v1"})
	b.stopSync()
	a.requireNoError(os.Chmod(a.GetPath("render"), 0o755))
	a.scanFolder()
	b.waitForClaimsOf(a)
	b.requireNoError(os.RemoveAll(b.getPeerPath("folders")))
	b.startSync()
	syncDevices(a, b)
	info, err := os.Stat(b.GetPath("render"))
	b.requireNoError(err)
	testutil.RequireEqual(t, os.FileMode(0o100), info.Mode()&0o100)
}

func TestEvictedFileIsReadBackForKeepersThatHaveLostIt(t *testing.T) {
	devices, _ := startDevices(t, linux, linux, linux)
	a, keepers := devices[0], devices[1:]
	a.WriteFile("clip", "v1")
	expectFiles(snapshot{"clip": "v1"}, devices...)
	_, err := a.node.Retention().EvictPath(t.Context(), a.project, "clip")
	a.requireNoError(err)
	for _, keeper := range keepers {
		keeper.stopPeer()
		keeper.node.WipeStore()
	}
	keepers[0].node.Start()
	testutil.WaitUntil(t, func() error {
		a.waitForScan()
		_, err := keepers[0].node.ReadFile(a.project, "clip")
		return err
	})
}

func TestWipedDeletesAndMovesArePublishedAgain(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"outtakes/clip": "v1", "inbox/cut": "v2", "notes": "v3", "edited": "v4", "contended": "v5"})
	expectedPermanode := a.getEntry("notes").Permanode
	a.setConnected(false)
	b.WriteFile("edited", "v6")
	b.RenamePath("notes", "draft")
	b.scanFolder()
	runShell(t, b.Root, "rm -r outtakes edited contended && mv inbox day1 && mv draft day1/notes")
	b.scanFolder()
	a.WriteFile("contended", "v7")
	a.scanFolder()
	b.wipeAndReconnect(a)
	expectFiles(snapshot{"day1/cut": "v2", "day1/notes": "v3", "contended": "v7"}, a, b)
	testutil.RequireEqual(t, expectedPermanode, a.getEntry("day1/notes").Permanode)
}

func TestWipedChangesArePublishedAgainIfTheLinkEndsAfterCatchingUp(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"outtake": "v1", "notes": "v2"})
	a.setConnected(false)
	b.RemovePath("outtake")
	b.RenamePath("notes", "draft")
	b.scanFolder()
	b.wipeStoreAndRecord()
	a.setConnected(true)
	b.node.Start()
	b.node.WaitForFile(b.project, "notes", []byte("v2"))
	b.node.Stop()
	a.setConnected(false)
	b.startSync()
	b.scanFolder()
	a.setConnected(true)
	syncDevices(a, b)
	testutil.RequireEqual(t, snapshot{"draft": "v2"}, a.readFiles())
}

// The folder cannot know whether the author will return with that claim and later ones.
func TestFoldersBecomeEqualAfterEveryStoreHasLostAVersion(t *testing.T) {
	devices, _ := startDevices(t, linux, linux, linux)
	author, receiver, server := devices[0], devices[1], devices[2]
	server.setConnected(false)
	author.WriteFile("lost", "v1")
	expectFiles(snapshot{"lost": "v1"}, author, receiver)
	author.stopPeer()
	receiver.wipeAndReconnect(server)
	receiver.waitForStatus(apitype.FolderBlocked, "its version is not in the store")
	testutil.ExpectFailure(t, server.Compare(receiver.readFiles()))
}
