// Package foldertest has a simulated disk and directory helpers for tests of synced folders.
package foldertest

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The values of a Snapshot for entries that are not plain files.
const (
	Directory        = "<directory>"
	SymlinkPrefix    = "<symlink>"
	ExecutablePrefix = "<executable>"
)

// Snapshot maps slash-separated paths to file contents. A directory has an entry only if it is empty.
type Snapshot map[string]string

// Tree is a local directory. Its methods take slash-separated paths and fail the test on any error.
type Tree struct {
	Root string
	T    testing.TB
}

// GetPath returns the absolute form of path.
func (t Tree) GetPath(path string) string { return filepath.Join(t.Root, filepath.FromSlash(path)) }

// WriteFile writes content in place, and creates missing parents.
func (t Tree) WriteFile(path, content string) {
	t.T.Helper()
	testutil.RequireNoError(t.T, os.MkdirAll(filepath.Dir(t.GetPath(path)), fs.ModePerm))
	testutil.RequireNoError(t.T, writeEntry(t.GetPath(path), content))
}

func writeEntry(path, content string) error {
	if content == Directory {
		return os.Mkdir(path, fs.ModePerm)
	}
	if target, isSymlink := strings.CutPrefix(content, SymlinkPrefix); isSymlink {
		return os.Symlink(target, path)
	}
	if script, isExecutable := strings.CutPrefix(content, ExecutablePrefix); isExecutable {
		return os.WriteFile(path, []byte(script), 0o755)
	}
	return os.WriteFile(path, []byte(content), 0o644)
}

// WriteFiles calls WriteFile for each entry.
func (t Tree) WriteFiles(files Snapshot) {
	t.T.Helper()
	for path, content := range files {
		t.WriteFile(path, content)
	}
}

// RenamePath renames a file or a directory.
func (t Tree) RenamePath(source, destination string) {
	t.T.Helper()
	testutil.RequireNoError(t.T, os.Rename(t.GetPath(source), t.GetPath(destination)))
}

// RemovePath removes a file or a directory tree.
func (t Tree) RemovePath(path string) {
	t.T.Helper()
	testutil.RequireNoError(t.T, os.RemoveAll(t.GetPath(path)))
}

// ReadSnapshot reads the whole tree, except for the marker file of a disk without extended attributes.
func (t Tree) ReadSnapshot() (Snapshot, error) {
	snapshot := Snapshot{}
	err := filepath.WalkDir(t.Root, func(absolutePath string, entry fs.DirEntry, err error) error {
		if err != nil || absolutePath == t.Root || strings.HasPrefix(entry.Name(), ".pmesh-folder") || strings.HasPrefix(entry.Name(), ".pmesh-volume") {
			return err
		}
		relativePath := filepath.ToSlash(absolutePath[len(t.Root)+1:])
		delete(snapshot, path.Dir(relativePath))
		snapshot[relativePath], err = readEntry(absolutePath, entry)
		return err
	})
	return snapshot, err
}

func readEntry(path string, entry fs.DirEntry) (string, error) {
	info, err := entry.Info()
	if err != nil || entry.IsDir() {
		return Directory, err
	}
	if entry.Type() == fs.ModeSymlink {
		target, err := os.Readlink(path)
		return SymlinkPrefix + target, err
	}
	content, err := os.ReadFile(path)
	if info.Mode()&0o100 != 0 {
		return ExecutablePrefix + string(content), err
	}
	return string(content), err
}

// Compare returns an error that names the first differences between expected and the tree.
func (t Tree) Compare(expected Snapshot) error {
	const maxDifferences = 10
	actual, err := t.ReadSnapshot()
	if err != nil || maps.Equal(expected, actual) {
		return err
	}
	paths := maps.Clone(actual)
	maps.Copy(paths, expected)
	var differences []error
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		expectedContent, isExpected := expected[path]
		if actualContent, isPresent := actual[path]; isExpected != isPresent || expectedContent != actualContent {
			differences = append(differences, fmt.Errorf("%+q: expected %.40q (present: %t), actual %.40q (present: %t)",
				t.GetPath(path), expectedContent, isExpected, actualContent, isPresent))
		}
	}
	return errors.Join(differences[:min(len(differences), maxDifferences)]...)
}

// GenerateFiles returns fileCount small, distinct files whose paths start with prefix.
func GenerateFiles(prefix string, fileCount int) Snapshot {
	files := Snapshot{}
	for index := range fileCount {
		path := prefix + strconv.Itoa(index)
		files[path] = "content of " + path
	}
	return files
}

// MergeSnapshots returns the union of snapshots. A later one overrides an earlier one.
func MergeSnapshots(snapshots ...Snapshot) Snapshot {
	merged := Snapshot{}
	for _, snapshot := range snapshots {
		maps.Copy(merged, snapshot)
	}
	return merged
}
