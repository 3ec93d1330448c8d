package platform

import (
	"io/fs"
	"syscall"
)

// GetFileType returns the type bits of the mode of info. A reparse point that has its own content, such as a file or
// directory of OneDrive, is an ordinary entry. Only a link to a directory, such as a junction, stays fs.ModeIrregular.
func GetFileType(info fs.FileInfo) fs.FileMode {
	attributes, isKnown := info.Sys().(*syscall.Win32FileAttributeData)
	// Go omits fs.ModeDir for a name surrogate.
	if !isKnown || (attributes.FileAttributes&syscall.FILE_ATTRIBUTE_DIRECTORY != 0 && !info.IsDir()) {
		return info.Mode().Type()
	}
	return info.Mode().Type() &^ fs.ModeIrregular
}
