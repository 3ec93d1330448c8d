//go:build linux

package folder_test

import (
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

// The claims of format 1 are like those of commands, in that the state does not know them.
func TestOfflineChangesThatRepeatCommandsOfTheDeviceArePublished(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"first": "v1"})
	a.putFile("clip", "v2")
	a.putFile("sound/mix", "v3")
	_, err := a.node.Namespace().Move(t.Context(), a.project, "first", a.project, "second", namespace.MoveOptions{})
	a.requireNoError(err)
	expectFiles(snapshot{"second": "v1", "clip": "v2", "sound/mix": "v3"}, a, b)
	a.RenamePath("sound", "../trash")
	a.scanFolder()
	a.putFile("clip", "v4")
	b.waitForFiles(snapshot{"second": "v1", "clip": "v4"})
	b.RemovePath("clip")
	expectFiles(snapshot{"second": "v1"}, a, b)
	a.stopSync()
	a.waitForClockTick()
	a.WriteFile("clip", "v4")
	a.RenamePath("second", "first")
	a.RenamePath("../trash", "sound")
	a.startSync()
	expectFiles(snapshot{"first": "v1", "clip": "v4", "sound/mix": "v3"}, a, b)
}

func TestUnreadableDirectoryKeepsOnlyItsOwnRecovery(t *testing.T) {
	a, b := startCarriedPair(t, true)
	a.WriteFiles(snapshot{"clip": "v1", "private/old": "v2"})
	a.scanFolder()
	a.RemovePath("private/old")
	a.WriteFile("private/new", "v3")
	a.scanFolder()
	b.waitForClaimsOf(a)
	b.WriteFiles(snapshot{"clip": "v1", "private/old": "v2"})
	b.failOperation("ListNames", "private", syscall.EACCES)
	b.addFolder("")
	b.waitForStatus(apitype.FolderBlocked, "permission denied")
	a.RemovePath("clip")
	b.waitForFiles(snapshot{"private/old": "v2"})
	b.waitForScan()
	b.stopSync()
	b.waitForClockTick()
	b.WriteFile("clip", "v1")
	b.startSync()
	a.waitForFiles(snapshot{"clip": "v1", "private/new": "v3"})
	b.disk.SetHook(nil)
	expectFiles(snapshot{"clip": "v1", "private/new": "v3"}, a, b)
}

func TestChangeOfTheRulesLeavesEntriesAloneThatTheyNeverIgnored(t *testing.T) {
	a, b := startPair(t, linux, snapshot{".pmeshignore": "*.pek\n", "copied": "v1", "trashed": "v2"})
	a.RemovePath("copied")
	a.RenamePath("trashed", "../trash")
	syncDevices(a, b)
	a.stopSync()
	a.waitForClockTick()
	a.WriteFiles(snapshot{".pmeshignore": "*.pek\n*.cfa\n", "copied": "v1"})
	a.RenamePath("../trash", "trashed")
	expected := a.readFiles()
	a.startSync()
	expectFiles(expected, a, b)
}
