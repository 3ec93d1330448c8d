//go:build unix

package platform

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

type fileWithSyncError struct {
	*os.File
	err error
}

func (f fileWithSyncError) Sync() error { return &fs.PathError{Op: "sync", Path: f.Name(), Err: f.err} }

func TestSyncFallsBackOnlyWhereFullSyncIsMissing(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for syncErr, expected := range map[error]error{syscall.ENOTTY: nil, syscall.EIO: syscall.EIO} {
		for _, sync := range []func(File) error{SyncFile, SyncDirectory} {
			if actual := sync(fileWithSyncError{file, syncErr}); !errors.Is(actual, expected) {
				t.Errorf("after %v: expected %v, actual %v", syncErr, expected, actual)
			}
		}
	}
}
