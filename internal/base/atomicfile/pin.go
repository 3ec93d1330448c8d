package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// ErrDirectoryReplaced means that the path of a pinned directory no longer leads to it.
var ErrDirectoryReplaced = errors.New("the directory was deleted, moved or replaced, or its drive was unplugged")

// pins is the set of the *DirectoryPin of this process.
var pins sync.Map //nolint:gochecknoglobals // Paths have one meaning in the whole process.

// DirectoryPin remembers which directory a path led to. Files are opened by path, so without it a process whose drive
// is exchanged for another at the same mount point would write into a directory that it has not locked.
type DirectoryPin struct {
	path     string
	identity fs.FileInfo
}

// PinDirectory makes CheckPins, and with it each change by this package below path, fail while path leads elsewhere.
// The caller keeps a file in the directory open, so that the system does not reuse its identity.
func PinDirectory(path string) (*DirectoryPin, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	pin := &DirectoryPin{path: path}
	if pin.identity, err = os.Stat(path); err == nil {
		err = pin.Check() // Windows reads the identity at the first comparison.
	}
	if err != nil {
		return nil, err
	}
	pins.Store(pin, nil)
	return pin, nil
}

// Check returns ErrDirectoryReplaced, another error if the path cannot be resolved now, or nil.
func (p *DirectoryPin) Check() error {
	current, err := os.Stat(p.path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && !os.SameFile(p.identity, current)) {
		return fmt.Errorf("%s: %w", p.path, ErrDirectoryReplaced)
	}
	return err
}

// Release ends the checks.
func (p *DirectoryPin) Release() { pins.Delete(p) }

// CheckPins checks each pinned directory that contains path. Call it before creating, renaming or removing path.
func CheckPins(path string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	for key := range pins.Range {
		pin := key.(*DirectoryPin)
		if strings.HasPrefix(path, strings.TrimSuffix(pin.path, string(filepath.Separator))+string(filepath.Separator)) {
			if err := pin.Check(); err != nil {
				return err
			}
		}
	}
	return nil
}
