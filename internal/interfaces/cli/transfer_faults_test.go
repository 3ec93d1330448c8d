//go:build unix

package cli_test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func createLocalTree(t *testing.T, directory string, contents map[string]string) string {
	t.Helper()
	for name, content := range contents {
		path := filepath.Join(directory, name)
		testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o644)))
	}
	return directory
}

func requireLocalFiles(t *testing.T, expected map[string]string, directory string) {
	t.Helper()
	actual := map[string]string{}
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(filepath.Join(directory, name))
			actual[name] = string(data)
		}
		return err
	}))
	if !maps.Equal(expected, actual) {
		t.Fatalf("expected %.20q, actual %.20q", expected, actual)
	}
}

func (r commandRunner) requireRemoteFiles(expected map[string]string, remotePath string) {
	r.t.Helper()
	destination := r.t.TempDir()
	r.requireSuccess("get", remotePath, destination)
	requireLocalFiles(r.t, expected, destination)
}

func (r commandRunner) requireNotices(expectedCode int, expectedNotices []string, arguments ...string) {
	r.t.Helper()
	exitCode, _, stderr := r.runCommand(arguments...)
	testutil.RequireContains(r.t, stderr, expectedNotices...)
	testutil.RequireEqual(r.t, expectedCode, exitCode)
}

func statLocalFile(t *testing.T, path string) fs.FileInfo {
	t.Helper()
	info, err := os.Lstat(path)
	testutil.RequireNoError(t, err)
	return info
}

func TestPutAndOffloadSkipPeerDirectories(t *testing.T) {
	runner := startRunners(t, 1)[0]
	expected := map[string]string{"notes": "notes", "router/device.key": "unrelated", "a.fcpbundle/event": "event"}
	home := createLocalTree(t, t.TempDir(), expected)
	for _, name := range []string{"copy", "a.fcpbundle/inner", "b.fcpbundle"} {
		createLocalTree(t, filepath.Join(home, name), map[string]string{"device.key": "secret", "recovery.key": "secret", "store/pack": "pack"})
	}
	runner.requireNotices(0, []string{`copy": it is the directory of a pmesh peer`, "inner", "b.fcpbundle"}, "put", home, "film/home")
	runner.requireRemoteFiles(expected, "film/home")
	for _, directory := range []string{runner.directory, filepath.Join(home, "b.fcpbundle")} {
		runner.requireFailure(1, "secret keys", "put", directory, "film/peer")
	}
	runner.requireFailure(1, "secret keys", "offload", filepath.Join(home, "copy"), "film/peer", "--copies", "1")
	runner.requireFailure(3, "does not exist", "stat", "film/peer")
	runner.requireNotices(1, []string{"secret keys", "copy"}, "offload", home, "film/card", "--copies", "1")
	runner.requireOutput("notes", "cat", "film/card/notes")
	runner.requireFailure(3, "does not exist", "stat", "film/card/copy")
}

func TestPutSavesTheRestOfATreeButNoPartialBundle(t *testing.T) {
	runner := startRunners(t, 1)[0]
	source := createLocalTree(t, t.TempDir(), map[string]string{"a.fcpbundle/event": "old"})
	runner.requireSuccess("put", source, "film/tree")
	createLocalTree(t, source, map[string]string{"a.fcpbundle/event": "new", "b.fcpbundle/event": "b", "z": "z"})
	testutil.RequirePrerequisite(t, errors.Join(
		os.WriteFile(filepath.Join(source, "a.fcpbundle/x\xff"), nil, 0o644), os.WriteFile(filepath.Join(source, "y\xff"), nil, 0o644)))
	exitCode, stdout, stderr := runner.runCommand("put", source, "film/tree")
	testutil.RequireEqual(t, 1, exitCode)
	testutil.RequireContains(t, stdout+stderr, "2 files, 2 B", `y\xff`, `skipped the bundle "film/tree/a.fcpbundle"`, "2 entries were not saved")
	runner.requireNotices(1, []string{"skipped the bundle"}, "put", filepath.Join(source, "a.fcpbundle"), "film/tree/a.fcpbundle")
	runner.requireRemoteFiles(map[string]string{"a.fcpbundle/event": "old", "b.fcpbundle/event": "b", "z": "z"}, "film/tree")
}

func TestGetWritesTheAvailableFilesAndNamesTheOthers(t *testing.T) {
	runners := startRunners(t, 2)
	author, runner := runners[0], runners[1]
	previous := map[string]string{"a": "a", "b.fcpbundle/sub/event": "old", "clip": "old", "z": "z"}
	source := createLocalTree(t, t.TempDir(), previous)
	author.requireSuccess("put", source, "film")
	runner.requireSuccess("wait")
	runner.requireSuccess("project", "follow", "film")
	createLocalTree(t, source, map[string]string{"clip": apitest.GenerateContent(2, 1<<20), "b.fcpbundle/sub/event": apitest.GenerateContent(3, 1<<20)})
	author.requireSuccess("put", source, "film")
	runner.requireSuccess("wait")
	author.server.Stop()
	runner.requireSuccess("project", "keep", "film")

	destination := t.TempDir()
	runner.requireNotices(4, []string{`skipped "clip"`, `skipped "b.fcpbundle"`}, "get", "film", destination)
	requireLocalFiles(t, map[string]string{"a": "a", "z": "z"}, destination)
	runner.requireNotices(0, []string{`"film/clip" is incomplete`, `"film/b.fcpbundle" is incomplete`}, "get", "film", destination, "--previous")
	requireLocalFiles(t, previous, destination)
	for _, remotePath := range []string{"film/b.fcpbundle", "film/b.fcpbundle/sub"} {
		runner.requireNotices(0, []string{"previous version"}, "get", remotePath, t.TempDir(), "--previous")
	}
}

func TestGetKeepsFinishedFilesAndPermissions(t *testing.T) {
	runner := startRunners(t, 1)[0]
	large := apitest.GenerateContent(1, 3<<20)
	expected := map[string]string{"small": "small", "large": large, "edited": large, "secret": "new", "a.fcpbundle/media": large, "a.fcpbundle/secret": "new"}
	runner.requireSuccess("put", createLocalTree(t, t.TempDir(), expected), "film")
	destination := t.TempDir()
	runner.requireSuccess("get", "film", destination)
	before := map[string]fs.FileInfo{}
	for name := range expected {
		before[name] = statLocalFile(t, filepath.Join(destination, name))
	}
	// The edited file keeps its size and mtime.
	createLocalTree(t, destination, map[string]string{"edited": large[:len(large)-4] + "edit", "secret": "longer", "a.fcpbundle/secret": "old"})
	testutil.RequireNoError(t, os.Chtimes(filepath.Join(destination, "edited"), time.Time{}, before["edited"].ModTime()))
	modes := map[string]fs.FileMode{"secret": 0o600, "edited": 0o664, "a.fcpbundle": 0o700, "a.fcpbundle/secret": 0o600}
	for name, mode := range modes {
		testutil.RequireNoError(t, os.Chmod(filepath.Join(destination, name), mode))
	}
	runner.requireSuccess("get", "film", destination)
	requireLocalFiles(t, expected, destination)
	for _, name := range []string{"small", "large", "a.fcpbundle/media"} {
		if !os.SameFile(before[name], statLocalFile(t, filepath.Join(destination, name))) {
			t.Errorf("%s was rewritten", name)
		}
	}
	for name, mode := range modes {
		testutil.RequireEqual(t, mode, statLocalFile(t, filepath.Join(destination, name)).Mode().Perm())
	}
}

func TestGetDoesNotWriteThroughAFetchedSymlink(t *testing.T) {
	runner := startRunners(t, 1)[0]
	source, outside, destination := createLocalTree(t, t.TempDir(), map[string]string{"tree/a": "a"}), t.TempDir(), t.TempDir()
	testutil.RequireNoError(t, os.Symlink(outside, filepath.Join(source, "link")))
	runner.requireSuccess("put", source, "film")
	link := filepath.Join(destination, "link")
	for range 2 {
		runner.requireSuccess("get", "film/link", link)
	}
	runner.requireFailure(1, "is a symlink", "get", "film/tree", link)
	runner.requireFailure(1, "is a symlink", "get", "film/tree/a", link)
	requireLocalFiles(t, nil, outside)
	runner.requireSuccess("get", "film/tree", link+"/")
	requireLocalFiles(t, map[string]string{"a": "a"}, outside)
}

func TestGetToExFATWritesWhatItCanHold(t *testing.T) {
	runner := startRunners(t, 1)[0]
	destination := testutil.MountExFATDisk(t).Directory
	expected := map[string]string{"Reel": "1", "b.fcpbundle/event": "2", "large": apitest.GenerateContent(1, 20<<20), "z/z": "3"}
	source := createLocalTree(t, t.TempDir(), expected)
	createLocalTree(t, source, map[string]string{"reel": "4", "why?": "5", "a:b/child": "6", "a.fcpbundle/event": "7", "a.fcpbundle/why?": "8"})
	testutil.RequireNoError(t, os.Symlink("large", filepath.Join(source, "link")))
	runner.requireSuccess("put", source, "film")
	for range 2 { // The image has no space for a second copy.
		notices := []string{`skipped "reel"`, `skipped "why?"`, `skipped "a:b"`, `skipped "link"`, `skipped "a.fcpbundle"`, "5 entries were not written"}
		runner.requireNotices(1, notices, "get", "film", destination)
		requireLocalFiles(t, expected, destination)
	}
	runner.server.WriteFile("film/large", apitest.GenerateContent(2, 20<<20))
	runner.requireNotices(1, []string{"no space left"}, "get", "film", destination)
	requireLocalFiles(t, expected, destination)
	testutil.RequireEqual(t, false, slices.ContainsFunc(slices.Collect(maps.Keys(describeTree(t, destination))), func(name string) bool {
		return strings.Contains(name, ".pmesh-tmp-")
	}))
}
