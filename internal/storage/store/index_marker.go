package store

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestMarkerPrefix starts the name of the empty file with which Pebble selects its current MANIFEST.
const manifestMarkerPrefix = "marker.manifest."

// errMixedIndex means that the index has several manifest markers. Two copies of an index give equal names to different
// tables, and Pebble checks only their sizes. With a single marker, the last copy supplied the MANIFEST and all of its tables.
var errMixedIndex = errors.New("another copy of the index was written over it")

func listManifestMarkers(fs vfs.FS, indexPath string) ([]string, error) {
	names, err := fs.List(indexPath)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, manifestMarkerPrefix) }), err
}

// moveManifestMarker renames the current marker if path is the next one. Pebble would create the one and then remove the
// other, so a crash could leave both.
func (f *indexFS) moveManifestMarker(path string) (isMoved bool, err error) {
	if !strings.HasPrefix(f.PathBase(path), manifestMarkerPrefix) {
		return false, nil
	}
	markers, err := listManifestMarkers(f.FS, f.PathDir(path))
	if len(markers) != 1 || err != nil {
		return false, err
	}
	return true, f.Rename(f.PathJoin(f.PathDir(path), markers[0]), path)
}
