//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

const hasDirectWrites = false

func writeDirectly(file vfs.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	return err
}
