package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestIndexOnAMountPointIsRebuiltInPlace(t *testing.T) {
	directory := t.TempDir()
	indexPath := filepath.Join(directory, "index")
	testutil.RequireNoError(t, os.Mkdir(indexPath, 0o700))
	testutil.RequirePrerequisite(t, syscall.Mount("tmpfs", indexPath, "tmpfs", 0, "size=32m"))
	t.Cleanup(func() { testutil.RequireNoError(t, syscall.Unmount(indexPath, 0)) })
	checkRebuildInPlace(t, directory, indexPath)
}
