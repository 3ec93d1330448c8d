//go:build !darwin

package store

import "github.com/cockroachdb/pebble/v2/vfs"

func wrapSystemFile(file vfs.File, err error) (vfs.File, error) { return file, err }
