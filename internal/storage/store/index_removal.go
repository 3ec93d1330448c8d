package store

import (
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// indexFilePattern matches the names that Pebble and markCorrupt create, except for corruptionMarkerName.
var indexFilePattern = regexp.MustCompile(`^(\d+\.(sst|log|blob)|(MANIFEST|OPTIONS)-\d+|marker\..+|temporary\.\d+\.dbtmp|LOCK|CORRUPT\.tmp)$`)

// clearIndex deletes the files of the closed index at path. It keeps the directory, which may be a link or a mount point,
// and any other files in it. The corruption marker exists from the first change to the last, so that the next start
// repeats an interrupted call.
func clearIndex(fs vfs.FS, path string) error {
	names, err := fs.List(path)
	if err != nil {
		return err
	}
	markerPath, isMarked := fs.PathJoin(path, corruptionMarkerName), slices.Contains(names, corruptionMarkerName)
	names = slices.DeleteFunc(names, func(name string) bool { return !indexFilePattern.MatchString(name) })
	if !isMarked {
		if len(names) == 0 {
			return nil
		}
		// Unlike a new file, a rename needs no free inode.
		if err := fs.Rename(fs.PathJoin(path, names[0]), markerPath); err != nil {
			return err
		}
		names = names[1:]
	}
	if err := syncDirectory(fs, path); err != nil {
		return err
	}
	for _, name := range names {
		if err := fs.RemoveAll(fs.PathJoin(path, name)); err != nil {
			return err
		}
	}
	if err := syncDirectory(fs, path); err != nil {
		return err
	}
	if err := fs.RemoveAll(markerPath); err != nil {
		return err
	}
	return syncDirectory(fs, path)
}
