// Package slashpath manipulates relative, slash-separated paths in which "" is the root. Unlike the
// standard package path, it never cleans a path.
package slashpath

import "strings"

// Split returns the parent of path, which is "" in the root, and its last name.
func Split(path string) (parent, name string) {
	index := strings.LastIndexByte(path, '/')
	return path[:max(index, 0)], path[index+1:]
}

// Join joins two relative paths, either of which may be empty.
func Join(parent, name string) string {
	if parent == "" || name == "" {
		return parent + name
	}
	return parent + "/" + name
}

// Contains reports whether path is ancestor or one of its descendants.
func Contains(ancestor, path string) bool {
	return ancestor == "" || ancestor == path || strings.HasPrefix(path, ancestor+"/")
}

// GetParent returns the parent of path, which is "" in the root.
func GetParent(path string) string {
	parent, _ := Split(path)
	return parent
}
