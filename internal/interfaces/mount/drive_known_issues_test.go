//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// A kill between the claim of a save and its record in the journal leaves the same state as this restore.
func TestRestoredJournalPublishesNoSaveAgain(t *testing.T) {
	t.Parallel()
	keeper, follower := apitest.StartKeeperAndFollower(t)
	keeper.WriteFile("film/cut", "\x00first")
	follower.SyncProjects()
	keeper.Stop() // The save then stays in the journal, because the follower lacks the rest of the file.
	d := mountDrive(t, follower)
	file := d.openLocal("cut", os.O_WRONLY)
	writeAt(t, file, "F", 1)
	testutil.RequireNoError(t, file.Close())
	d.unmount()
	follower.Stop()
	restore := follower.Node.BackUpDirectory()
	keeper, follower = keeper.Restart(), follower.Restart()
	waitForPublished(t, keeper, "cut", "\x00First")
	keeper.WriteFile("film/cut", "\x00later")
	follower.Stop()
	restore()
	follower = follower.Restart()
	follower.SyncProjects()
	var violation error
	if actual := listPublished(t, follower); !slices.Equal([]string{"\x00later"}, actual) {
		violation = fmt.Errorf("expected only the later version, actual %q", actual)
	}
	testutil.ExpectFailure(t, violation)
}

func TestReadOnlyMountRefusesTheLogOfAnotherVersion(t *testing.T) {
	film, _ := startMount(t, startDriveWithOutdatedLog(t).Server, mount.Options{IsStreaming: true, Timeout: longTimeout})
	var violation error
	if _, err := os.ReadFile(film + "/takes.db-wal"); err == nil {
		violation = errors.New("expected an error, actual the bytes of the outdated log")
	}
	testutil.ExpectFailure(t, violation)
}

func TestBackupOnTheDriveHasAnInodeNumberOfItsOwn(t *testing.T) {
	d, other := startDrive(t)
	d.WriteFile("film/notes", "first")
	d.runScript("mv notes notes~; printf second > notes")
	waitForPublished(t, other, "notes", "second")
	other.WriteFile("film/notes", "third")
	d.waitForLocal("notes", "third")
	backup, backupErr := os.Stat(d.getPath("notes~"))
	current, err := os.Stat(d.getPath("notes"))
	testutil.RequireNoError(t, errors.Join(backupErr, err))
	var violation error
	if os.SameFile(backup, current) {
		violation = errors.New("notes and notes~ have one inode number")
	}
	testutil.ExpectFailure(t, violation)
}
