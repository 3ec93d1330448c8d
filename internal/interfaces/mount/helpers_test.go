//go:build linux

package mount_test

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	longTimeout = time.Minute
	// shortTimeout is for mounts on which every fetch is expected to fail.
	shortTimeout = 200 * time.Millisecond
)

// startMount returns the directory of the project "film" in a new mount, and a function that unmounts it.
func startMount(t testing.TB, server *apitest.Server, options mount.Options) (projectDirectory string, unmount func()) {
	t.Helper()
	if !options.IsWritable {
		requireReadOnlyMount(t)
	}
	mountPoint, peerDirectory := filepath.Join(t.TempDir(), "mount"), server.Node.Options.Directory
	if options.Connect == nil {
		options.Connect = func() (*client.Client, error) { return client.Open(peerDirectory) }
	}
	options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error)
	go func() {
		results <- adapters[os.Getenv(adapterVariable)](ctx, t, mountPoint, options, func() { results <- nil })
	}()
	unmount = sync.OnceFunc(func() {
		cancel()
		if err := <-results; err != nil {
			t.Error(err) // t.Fatal would make sync.OnceFunc panic.
		}
	})
	testutil.RequirePrerequisite(t, <-results)
	t.Cleanup(unmount)
	return filepath.Join(mountPoint, apitest.Project), unmount
}

// startKeeper marks the test as parallel and mounts the only peer of a mesh.
func startKeeper(t *testing.T, options mount.Options) (server *apitest.Server, projectDirectory string) {
	requireReadOnlyMount(t)
	t.Parallel()
	server = apitest.StartMesh(t, 1)[0]
	projectDirectory, _ = startMount(t, server, options)
	return server, projectDirectory
}

// startFollower marks the test as parallel and starts a keeper of film/clip and a follower that lacks its content.
func startFollower(t *testing.T, content string) (keeper, follower *apitest.Server) {
	t.Parallel()
	keeper, follower = apitest.StartKeeperAndFollower(t)
	keeper.WriteFile("film/clip", content)
	follower.SyncProjects()
	testutil.RequireEqual(t, false, isClipComplete(t, follower))
	return keeper, follower
}

func isClipComplete(t *testing.T, server *apitest.Server) bool {
	t.Helper()
	entry, err := server.GetEntry(t.Context(), "film/clip", client.ListOptions{})
	testutil.RequireNoError(t, err)
	return entry.Complete
}

func openFile(t *testing.T, path string) *os.File {
	t.Helper()
	file, err := os.Open(path)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func statPath(t *testing.T, path string) os.FileInfo {
	t.Helper()
	info, err := os.Lstat(path)
	testutil.RequireNoError(t, err)
	return info
}

func listNames(t *testing.T, directory string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	testutil.RequireNoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func requireContent(t *testing.T, expected string, reader io.Reader) {
	t.Helper()
	actual, err := io.ReadAll(reader)
	if err != nil || string(actual) != expected {
		t.Fatalf("expected %d bytes %.20q, actual %d bytes %.20q and error %v", len(expected), expected, len(actual), actual, err)
	}
}

func requireRange(t *testing.T, content string, file *os.File, offset, length int) {
	t.Helper()
	requireContent(t, content[offset:min(offset+length, len(content))], io.NewSectionReader(file, int64(offset), int64(length)))
}
