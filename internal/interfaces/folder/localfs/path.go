package localfs

import (
	"cmp"
	"strings"
)

// UseParent calls use with the open directory that contains the descendant of parent at path, and with its name.
func UseParent(parent Directory, path string, use func(directory Directory, name string) error) error {
	name, rest, isNested := strings.Cut(path, "/")
	if !isNested {
		return use(parent, name)
	}
	directory, err := parent.OpenDirectory(name)
	if err != nil {
		return err
	}
	return cmp.Or(UseParent(directory, rest, use), directory.Close())
}
