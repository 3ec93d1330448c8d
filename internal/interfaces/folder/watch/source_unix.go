//go:build unix

package watch

import (
	"errors"
	"io/fs"

	"github.com/fsnotify/fsnotify"
	"golang.org/x/sys/unix"
)

type source = fsnotify.Watcher

func newSource() (*source, error) { return fsnotify.NewWatcher() }

func isUnreadable(path string) bool { return errors.Is(unix.Access(path, unix.R_OK), fs.ErrPermission) }
