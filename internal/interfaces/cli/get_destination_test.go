//go:build linux

package cli_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSyncedGetSurvivesAPowerLoss(t *testing.T) {
	runner, disk := startRunners(t, 1)[0], testutil.MountDisk(t, 16<<20, "commit=600")
	files := map[string]string{"Cut.fcpbundle/library": "library", "clips/1.mov": "clip"}
	source := createLocalTree(t, t.TempDir(), files)
	testutil.RequireNoError(t, os.Mkdir(source+"/empty", 0o755))
	testutil.RequireNoError(t, os.Symlink("clips", source+"/link"))
	runner.requireSuccess("put", source, "film/day1")
	runner.requireSuccess("get", "--sync", "film/day1", disk.Directory+"/new/day1")
	testutil.RequireEqual(t, describeTree(t, source), describeTree(t, disk.MountAfterPowerLoss(t).Directory+"/new/day1"))
	runner.requireSuccess("get", "--sync", "film/day1/clips/1.mov", disk.Directory+"/single/")
	testutil.RequireEqual(t, describeTree(t, source+"/clips"), describeTree(t, disk.MountAfterPowerLoss(t).Directory+"/single"))
}

func TestGetRefusesEqualNamesOnADriveThatIsMountedBelowItsDestination(t *testing.T) {
	runner, drive := startRunners(t, 1)[0], testutil.MountExFATDisk(t).Directory
	runner.server.ImportFiles("film/"+filepath.Base(drive), "TAKE", "1", "take", "2")
	runner.requireNotices(1, []string{"ignores letter case"}, "get", "film", filepath.Dir(drive))
	requireLocalFiles(t, map[string]string{"TAKE": "1"}, drive)
}

func TestGetReplacesNamesInAnotherUnicodeFormAndPutSkipsAmbiguousOnes(t *testing.T) {
	const decomposed = "cafe\u0301"
	buildFiles := func(content string) map[string]string {
		return map[string]string{decomposed + ".xml": content, decomposed + "/a": content, decomposed + "/" + decomposed + ".fcpbundle/library": content}
	}
	runner, directory := startRunners(t, 1)[0], createLocalTree(t, t.TempDir(), buildFiles("old"))
	runner.requireSuccess("put", createLocalTree(t, t.TempDir(), buildFiles("edited")), "film")
	runner.requireSuccess("get", "film/caf\u00e9.xml", directory)
	runner.requireSuccess("get", "film", directory)
	requireLocalFiles(t, buildFiles("edited"), directory)

	createLocalTree(t, directory, map[string]string{decomposed + ".xml": "old", "caf\u00e9.xml": "edited"})
	runner.requireNotices(1, []string{"equal in Unicode form NFC"}, "put", directory, "film")
	runner.requireOutput("edited", "cat", "film/caf\u00e9.xml")
}

func TestEveryRouteClampsAnMtimeBeyondTheRange(t *testing.T) {
	runner := startRunners(t, 1)[0]
	directory := createLocalTree(t, testutil.MountDisk(t, 16<<20, "defaults").Directory+"/source", map[string]string{"clip": "clip"})
	modTime := unix.Timespec{Sec: time.Date(2400, 1, 1, 0, 0, 0, 0, time.UTC).Unix()}
	testutil.RequireNoError(t, unix.UtimesNano(directory+"/clip", []unix.Timespec{modTime, modTime}))
	runner.requireSuccess("folder", "add", "film/folder", directory)
	runner.requireSuccess("folder", "rescan", directory)
	runner.requireSuccess("put", directory, "film/tree")
	runner.requireSuccess("put", directory+"/clip", "film/file/")
	for _, route := range []string{"tree", "file", "folder"} {
		testutil.WaitUntil(t, func() error {
			entry, err := runner.server.GetEntry(t.Context(), "film/"+route+"/clip", client.ListOptions{})
			if err == nil {
				testutil.RequireEqual(t, 2262, entry.ModTime.Year())
			}
			return err
		})
	}
}
