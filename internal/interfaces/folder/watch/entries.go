package watch

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// With kqueue, fsnotify opens each entry of a watched directory. That follows a symlink, and blocks if the target is a
// pipe or on a stalled mount. After a change it also reports no new name that follows an entry which it cannot open.
// A directory with such an entry is therefore scanned instead of watched.

// checkEntry returns the reason why kqueue cannot watch the directory of the entry at path, or nil.
func checkEntry(path string, entryType fs.FileMode) error {
	switch {
	case entryType == fs.ModeSymlink:
		return fmt.Errorf("this system cannot watch a directory with the symlink %q", path)
	case isUnreadable(path):
		return fmt.Errorf("this system cannot watch a directory with the unreadable entry %q", path)
	}
	return nil
}

// checkEntries is checkEntry for all entries of the directory at path.
func checkEntries(path string) (entryCount int, err error) {
	entries, _ := os.ReadDir(path) // The folder's own listing reports the error.
	for index := 0; index < len(entries) && err == nil; index++ {
		err = checkEntry(filepath.Join(path, entries[index].Name()), entries[index].Type())
	}
	return len(entries), err
}

// checkNewEntry is checkEntry for an entry that may since have been renamed, as each incoming one is.
func checkNewEntry(path string) error {
	info, err := os.Lstat(path)
	if err == nil {
		return checkEntry(path, info.Mode().Type())
	}
	if errors.Is(err, fs.ErrNotExist) {
		_, err = checkEntries(filepath.Dir(path))
	}
	return err
}
