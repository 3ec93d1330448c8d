package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// checkRebuildInPlace damages the index of directory, whose files are in indexPath.
func checkRebuildInPlace(t *testing.T, directory, indexPath string) {
	options, record := Options{Directory: directory}, makeRecord(KindContent, 0, 100)
	f := openFixture(t, options)
	f.writeEach(t, PackClassBulk, record)
	testutil.RequireNoError(t, errors.Join(f.Close(), os.WriteFile(filepath.Join(indexPath, "notes.txt"), nil, 0o600)))
	manifests, _ := filepath.Glob(filepath.Join(indexPath, "MANIFEST-*"))
	for _, path := range manifests {
		testutil.RequireNoError(t, os.Remove(path))
	}
	f = openFixture(t, options)
	requireEqual(t, "IsRebuilt", true, f.report.IsRebuilt)
	f.requireStored(t, record)
	for _, pattern := range []string{"notes.txt", "MANIFEST-*"} {
		matches, _ := filepath.Glob(filepath.Join(indexPath, pattern))
		requireEqual(t, "presence of "+pattern, true, len(matches) > 0)
	}
}

func TestIndexBehindALinkIsRebuiltInPlace(t *testing.T) {
	directory, indexPath := t.TempDir(), t.TempDir()
	testutil.RequirePrerequisite(t, os.Symlink(indexPath, filepath.Join(directory, "index")))
	checkRebuildInPlace(t, directory, indexPath)
}

func TestCrashWhileAnUnmarkedIndexIsCleared(t *testing.T) {
	runForEachCrashMode(t, func(t *testing.T, mode faultfs.CrashMode) {
		run := &scriptedRun{fs: faultfs.New()}
		run.runScript()
		requireRecoveryOfEach(t, "", collectCrashStates(run, mode, func() {
			testutil.RequireNoError(t, errors.Join(run.err, clearIndex(run.fs, testIndexPath)))
		}))
		names, err := run.fs.List(testIndexPath)
		testutil.RequireNoError(t, err)
		requireEqual(t, "remaining files", 0, len(names))
	})
}
