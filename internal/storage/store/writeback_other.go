//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// startWriteback does nothing, because only Linux has a system call for it.
func startWriteback(vfs.File, int64, int64) {}
