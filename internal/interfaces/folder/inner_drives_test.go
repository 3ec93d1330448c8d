//go:build linux

package folder_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// mountDrive binds the directory of drive to "drives/a", with the further flags of mount(2).
func (d *device) mountDrive(drive foldertest.Tree, flags uintptr) (unmount func()) {
	path := d.GetPath("drives/a")
	testutil.RequirePrerequisite(d.T, syscall.Mount(drive.Root, path, "", syscall.MS_BIND, ""))
	d.T.Cleanup(func() { _ = syscall.Unmount(path, syscall.MNT_DETACH) })
	d.requireNoError(syscall.Mount("", path, "", syscall.MS_BIND|syscall.MS_REMOUNT|flags, ""))
	return func() { d.requireNoError(syscall.Unmount(path, syscall.MNT_DETACH)) }
}

// startPairWithDrive is startPair for a first device that has mounted a drive with driveFiles.
func startPairWithDrive(t *testing.T, driveFiles snapshot, flags uintptr) (a, b *device, drive foldertest.Tree, unmount func()) {
	a, b = startPair(t, linux, snapshot{"drives/a": foldertest.Directory})
	drive = foldertest.Tree{Root: t.TempDir(), T: t}
	drive.WriteFiles(driveFiles)
	a.stopSync()
	unmount = a.mountDrive(drive, flags)
	a.startSync()
	syncDevices(a, b)
	return a, b, drive, unmount
}

func TestDriveThatIsPluggedInAgainIsWatched(t *testing.T) {
	a, b, drive, unmount := startPairWithDrive(t, snapshot{"cut": "v1"}, 0)
	unmount()
	a.waitForStatus(apitype.FolderBlocked, "mounted here is missing")
	a.mountDrive(drive, 0)
	a.waitForStatus(apitype.FolderSynced)
	a.WriteFile("drives/a/cut", "v2")
	b.waitForFiles(snapshot{"drives/a/cut": "v2"})
}

func TestMissingDriveIsNotDeletedWithItsParent(t *testing.T) {
	for decision, expected := range map[folder.Decision]snapshot{folder.DecisionDelete: {}, folder.DecisionRestore: {"drives/a/clip": "v1"}} {
		t.Run("", func(t *testing.T) {
			a, b, _, unmount := startPairWithDrive(t, snapshot{"clip": "v1"}, 0)
			a.stopSync()
			unmount()
			a.RemovePath("drives")
			a.startSync()
			a.waitForStatus(apitype.FolderBlocked, "drives/a", "mounted here is missing")
			b.requireNoError(b.Compare(snapshot{"drives/a/clip": "v1"}))
			a.requireNoError(a.getFolder().Confirm(decision))
			expectFiles(expected, a, b)
		})
	}
}

func TestIncomingMovesCrossAndRenameAnInnerDrive(t *testing.T) {
	a, b, drive, _ := startPairWithDrive(t, snapshot{"day1/sound/take": "v1"}, 0)
	a.WriteFile("clip", "v2")
	syncDevices(a, b)
	b.RenamePath("clip", "drives/a/clip")
	b.RenamePath("drives/a/day1", "day1")
	b.scanFolder()
	expectedClaims := b.summarizeClaims()
	expectFiles(snapshot{"drives/a/clip": "v2", "day1/sound/take": "v1"}, a, b)
	testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())
	b.RenamePath("drives/a", "drives/b")
	b.WriteFile("drives/b/clip", "v3")
	syncDevices(b, a)
	a.waitForStatus(apitype.FolderSynced, "drives/b", "a mount point cannot be renamed")
	a.requireNoError(drive.Compare(snapshot{"clip": "v3"}))
}

func TestOtherReadOnlyCardWithEqualNamesAndSizesIsNotTheRecordedOne(t *testing.T) {
	a, b, _, unmount := startPairWithDrive(t, snapshot{"1.dpx": "v1", "2.dpx": "v2"}, syscall.MS_RDONLY)
	other := foldertest.Tree{Root: t.TempDir(), T: t}
	other.WriteFile("1.dpx", "v3")
	a.requireNoError(os.Chtimes(other.GetPath("1.dpx"), time.Time{}, time.Now().Add(time.Minute)))
	a.stopSync()
	unmount()
	a.mountDrive(other, syscall.MS_RDONLY)
	a.startSync()
	a.waitForStatus(apitype.FolderBlocked, "mounted here is missing")
	b.requireNoError(b.Compare(snapshot{"drives/a/1.dpx": "v1", "drives/a/2.dpx": "v2"}))
}

func TestMountOfTheStoreInsideAFolderIsSkipped(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"view": foldertest.Directory})
	a.stopSync()
	testutil.RequirePrerequisite(t, syscall.Mount("pmesh", a.GetPath("view"), "tmpfs", 0, ""))
	t.Cleanup(func() { _ = syscall.Unmount(a.GetPath("view"), syscall.MNT_DETACH) })
	a.WriteFile("view/film/clip", "v1")
	a.startSync()
	a.waitForStatus(apitype.FolderSynced, "pmesh mount")
	a.requireNoError(syscall.Unmount(a.GetPath("view"), syscall.MNT_DETACH))
	a.WriteFile("view/notes", "v2")
	expectFiles(snapshot{"view/notes": "v2"}, a, b)
}
