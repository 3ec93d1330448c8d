//go:build unix

package watch

import "github.com/fsnotify/fsnotify"

type source = fsnotify.Watcher

func newSource() (*source, error) { return fsnotify.NewWatcher() }
