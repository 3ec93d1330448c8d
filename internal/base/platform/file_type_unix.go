//go:build unix

package platform

import "io/fs"

// GetFileType returns the type bits of the mode of info.
func GetFileType(info fs.FileInfo) fs.FileMode { return info.Mode().Type() }
