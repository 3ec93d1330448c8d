package faultfs

import (
	"bytes"
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// createFile returns a file system with a durable empty file.
func createFile(t *testing.T) (*FS, vfs.File) {
	fileSystem := New()
	created, err := fileSystem.Create("file", "")
	testutil.RequireErrorIs(t, nil, err)
	_, err = fileSystem.CloneAfterCrash(CrashDrop, 0).Stat("file")
	testutil.RequireErrorIs(t, fs.ErrNotExist, err)
	root, err := fileSystem.OpenDir("/")
	testutil.RequireErrorIs(t, nil, err)
	testutil.RequireErrorIs(t, nil, root.Sync())
	return fileSystem, created
}

func writeText(target vfs.File, text string) error {
	_, err := target.Write([]byte(text))
	return err
}

func requireContents(t *testing.T, fileSystem *FS, expected string) {
	t.Helper()
	if actual, err := fileSystem.ReadFile("file"); err != nil || string(actual) != expected {
		t.Fatalf("contents: expected %q, actual %q and error %v", expected, actual, err)
	}
}

func TestProcessCrashLeavesWritesUnsynced(t *testing.T) {
	fileSystem, created := createFile(t)
	testutil.RequireErrorIs(t, nil, errors.Join(writeText(created, "synced"), created.Sync(), writeText(created, " unsynced")))
	restarted := fileSystem.CloneAfterCrash(CrashProcess, 0)
	requireContents(t, restarted, "synced unsynced")
	requireContents(t, restarted.CloneAfterCrash(CrashDrop, 0), "synced")
}

func TestFailedSyncLosesDataThatStaysReadable(t *testing.T) {
	fileSystem, created := createFile(t)
	fileSystem.SetInjector(FailOnce(OperationSync, "file", syscall.EIO))
	testutil.RequireErrorIs(t, syscall.EIO, errors.Join(writeText(created, "ab"), created.Sync()))
	testutil.RequireErrorIs(t, nil, errors.Join(writeText(created, "cd"), created.Sync()))
	requireContents(t, fileSystem, "abcd")
	requireContents(t, fileSystem.CloneAfterCrash(CrashDrop, 0), "\x00\x00cd")
}

func TestPowerLossTearsAndReordersWrites(t *testing.T) {
	fileSystem, created := createFile(t)
	written := bytes.Repeat([]byte{1}, 8*sectorSize)
	testutil.RequireErrorIs(t, nil, writeText(created, string(written)))
	for mode, expectedHole := range map[CrashMode]bool{CrashTear: false, CrashReorder: true} {
		hasPartialResult, hasHole := false, false
		for seed := range uint64(20) {
			data, err := fileSystem.CloneAfterCrash(mode, seed).ReadFile("file")
			testutil.RequireErrorIs(t, nil, err)
			data = bytes.TrimRight(data, "\x00")
			hasPartialResult = hasPartialResult || (len(data) > 0 && !bytes.Equal(data, written))
			hasHole = hasHole || bytes.Contains(data, []byte{0})
		}
		if !hasPartialResult || hasHole != expectedHole {
			t.Errorf("mode %s: hasPartialResult is %t; hasHole is %t, expected %t", mode, hasPartialResult, hasHole, expectedHole)
		}
	}
}

func TestRemovedFileUsesCapacityUntilClosed(t *testing.T) {
	fileSystem, created := createFile(t)
	fileSystem.SetCapacity(4)
	testutil.RequireErrorIs(t, syscall.ENOSPC, writeText(created, "abcdef"))
	requireContents(t, fileSystem, "abcd")
	replacement, err := fileSystem.Create("file", "")
	testutil.RequireErrorIs(t, nil, err)
	testutil.RequireErrorIs(t, syscall.ENOSPC, writeText(replacement, "x"))
	testutil.RequireErrorIs(t, nil, errors.Join(created.Close(), writeText(replacement, "x")))
}
