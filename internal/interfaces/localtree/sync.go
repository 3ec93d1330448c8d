package localtree

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
)

// syncDirectory makes the entries of the directory at path durable, if Sync is set.
func (o WriteOptions) syncDirectory(path string) error {
	if !o.Sync {
		return nil
	}
	return atomicfile.SyncDirectory(path)
}

// createDirectories is os.MkdirAll, and durable if Sync is set.
func (o WriteOptions) createDirectories(path string) error {
	var changedPaths []string
	for ancestor := filepath.Clean(path); ancestor != filepath.Dir(ancestor); ancestor = filepath.Dir(ancestor) {
		if _, err := os.Lstat(ancestor); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		changedPaths = append(changedPaths, filepath.Dir(ancestor))
	}
	err := os.MkdirAll(path, 0o777)
	for index := 0; index < len(changedPaths) && err == nil; index++ {
		err = o.syncDirectory(changedPaths[index])
	}
	return err
}
