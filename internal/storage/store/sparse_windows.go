package store

import (
	"syscall"

	"golang.org/x/sys/windows"
)

// hasHole reports whether pack is a sparse file, which the store makes it only to punch a hole.
func (d *packDirectory) hasHole(pack packName, _ int64) bool {
	info, err := d.getPackIdentity(pack)
	if info == nil || err != nil {
		return false
	}
	attributes, isKnown := info.Sys().(*syscall.Win32FileAttributeData)
	return isKnown && attributes.FileAttributes&windows.FILE_ATTRIBUTE_SPARSE_FILE != 0
}
