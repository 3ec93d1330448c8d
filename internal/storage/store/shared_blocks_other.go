//go:build !linux

package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func canShareBlocks(string) bool { return false }

func hasSharedBlocks(vfs.File, byteRange) bool { return false }

func deduplicateRange(uintptr, int64, vfs.File, byteRange) (int64, error) {
	return 0, errors.ErrUnsupported
}
