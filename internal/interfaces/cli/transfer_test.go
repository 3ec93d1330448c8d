//go:build unix

package cli_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/cli"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// describeTree maps each path below directory to everything that put and get preserve.
func describeTree(t *testing.T, directory string) map[string]string {
	t.Helper()
	fileSystem, descriptions := os.DirFS(directory), map[string]string{}
	testutil.RequireNoError(t, fs.WalkDir(fileSystem, ".", func(path string, entry fs.DirEntry, err error) error {
		testutil.RequireNoError(t, err)
		switch descriptions[path] = entry.Type().String(); entry.Type() {
		case fs.ModeSymlink:
			descriptions[path], err = fs.ReadLink(fileSystem, path)
		case 0:
			info, infoErr := entry.Info()
			data, readErr := fs.ReadFile(fileSystem, path)
			testutil.RequireNoError(t, errors.Join(infoErr, readErr))
			descriptions[path] = fmt.Sprint(info.Mode()&0o100, info.ModTime().UnixNano(), blob.ComputeRef(data))
		}
		return err
	}))
	return descriptions
}

func createSampleTree(t *testing.T) string {
	t.Helper()
	root, err := os.OpenRoot(t.TempDir())
	testutil.RequireNoError(t, err)
	defer root.Close()
	testutil.RequireNoError(t, errors.Join(
		root.MkdirAll("a/b/empty", 0o755),
		root.WriteFile("a/b/large", []byte(apitest.GenerateContent(1, 3<<20)), 0o644),
		root.WriteFile("a.b 100%?#\n", nil, 0o644),
		root.WriteFile("run", []byte("script"), 0o755),
		root.Chtimes("run", time.Time{}, time.Unix(-86400, 123456789)),
		root.Symlink("a/b", "relative"),
		root.Symlink("/absent/target", "dangling"),
	))
	for index := range 200 {
		testutil.RequireNoError(t, root.WriteFile(fmt.Sprint("a/", index), []byte(apitest.GenerateContent(byte(index), index*50)), 0o644))
	}
	return root.Name()
}

func TestTreeComesOutOfAnotherPeerUnchanged(t *testing.T) {
	runners := startRunners(t, 3)
	runners[2].requireSuccess("project", "follow", "film")
	source := createSampleTree(t)
	expected := describeTree(t, source)
	testutil.RequireNoError(t, syscall.Mkfifo(filepath.Join(source, "pipe"), 0o600))
	_, stdout, stderr := runners[0].runCommand("put", source, "film/card")
	testutil.RequireContains(t, stdout+stderr, "205 files", "skipped", "pipe")
	listEntries := func() []string {
		return slices.Sorted(strings.Lines(runners[0].requireSuccess("find", "film", "--json")))
	}
	before := listEntries()
	runners[0].requireSuccess("put", source, "film/card/")
	testutil.RequireEqual(t, before, listEntries())
	for _, runner := range runners[1:] {
		destination := filepath.Join(t.TempDir(), "new", "copy")
		runner.requireSuccess("wait")
		for _, flag := range []string{"--sync=false", "--sync"} {
			runner.requireOutput("", "get", "film/card", destination, flag)
			testutil.RequireEqual(t, expected, describeTree(t, destination))
		}
	}
}

func TestSingleFilesKeepTheirMetadataAndGoInsideDirectories(t *testing.T) {
	runner := startRunners(t, 1)[0]
	source, destination := createSampleTree(t), t.TempDir()
	for name, remotePath := range map[string]string{"run": "film", "dangling": "film/"} {
		runner.requireSuccess("put", filepath.Join(source, name), remotePath)
		runner.requireSuccess("get", "film/"+name, destination)
		testutil.RequireEqual(t, describeTree(t, source)[name], describeTree(t, destination)[name])
	}
	expected := describeTree(t, destination)
	runner.requireFailure(1, "not a regular file", "get", "film/run", filepath.Join(destination, "dangling"))
	runner.requireFailure(3, "absent", "get", "film/absent", filepath.Join(destination, "absent"))
	runner.requireFailure(3, "absent", "put", filepath.Join(source, "absent"), "film/")
	testutil.RequireEqual(t, expected, describeTree(t, destination))
}

func TestIncompleteContentExitsWithCode4AndStatusNamesItsSource(t *testing.T) {
	runners := startRunners(t, 2)
	author, runner := runners[0], runners[1]
	author.server.WriteFile("film/clip", "previous")
	runner.requireSuccess("wait")
	runner.requireSuccess("project", "follow", "film")
	author.server.WriteFile("film/clip", apitest.GenerateContent(2, 1<<20))
	runner.requireSuccess("wait")
	author.server.Stop()
	runner.requireSuccess("project", "keep", "film")

	destination := t.TempDir()
	runner.requireFailure(4, "incomplete", "cat", "film/clip", "--wait", "10ms")
	runner.requireFailure(4, "clip", "get", "film", destination)
	runner.requireFailure(4, "timed out", "wait", "--timeout", "50ms")
	testutil.RequireEqual(t, 1, len(describeTree(t, destination)))
	_, stdout, stderr := runner.runCommand("cat", "film/clip", "--previous")
	testutil.RequireEqual(t, "previous", stdout)
	testutil.RequireContains(t, stderr, "previous version")
	testutil.RequireContains(t, runner.requireSuccess("ls", "-l", "film"), "clip  (incomplete)")
	testutil.RequireContains(t, runner.requireSuccess("status"), "film/clip  0 B of 1.0 MiB from peer0")
}

func TestInterruptEndsAPutThatWaitsForStdin(t *testing.T) {
	runner := startRunners(t, 1)[0]
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	defer writer.Close()
	go func() {
		defer cancel()
		fmt.Fprint(writer, "partial content")
	}()
	streams := cli.Streams{Stdin: reader, Stdout: t.Output(), Stderr: t.Output()}
	testutil.RequireEqual(t, 1, cli.Run(ctx, []string{"--dir", runner.directory, "put", "-", "film/a"}, streams))
	runner.requireFailure(3, "does not exist", "stat", "film/a")
}
