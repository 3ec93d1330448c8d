package platform

import (
	"io/fs"
	"syscall"
	"testing"
	"testing/fstest"
)

func TestOnlyALinkToADirectoryIsAnIrregularReparsePoint(t *testing.T) {
	for name, test := range map[string]struct {
		mode, expected fs.FileMode
		attributes     uint32
	}{
		"OneDrive file":      {mode: fs.ModeIrregular},
		"OneDrive directory": {fs.ModeIrregular | fs.ModeDir, fs.ModeDir, syscall.FILE_ATTRIBUTE_DIRECTORY},
		"junction":           {fs.ModeIrregular, fs.ModeIrregular, syscall.FILE_ATTRIBUTE_DIRECTORY},
		"symlink":            {fs.ModeSymlink, fs.ModeSymlink, syscall.FILE_ATTRIBUTE_DIRECTORY},
	} {
		attributes := &syscall.Win32FileAttributeData{FileAttributes: test.attributes | syscall.FILE_ATTRIBUTE_REPARSE_POINT}
		info, err := fstest.MapFS{name: {Mode: test.mode, Sys: attributes}}.Lstat(name)
		if err != nil {
			t.Fatal(err)
		}
		if actual := GetFileType(info); actual != test.expected {
			t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
		}
	}
}
