//go:build linux

package mount_test

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func getInodeNumber(t *testing.T, path string) uint64 {
	t.Helper()
	return statPath(t, path).Sys().(*syscall.Stat_t).Ino
}

func TestMountShowsMetadataAndRefusesWrites(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	modTime := time.Date(2020, 2, 3, 4, 5, 6, 789, time.UTC)
	_, err := server.PutFile(t.Context(), "film/tools/render", strings.NewReader("script"), client.PutOptions{ModTime: modTime, Executable: true})
	testutil.RequireNoError(t, err)
	_, err = server.PutFile(t.Context(), "film/link", strings.NewReader("tools/render"), client.PutOptions{Symlink: true})
	testutil.RequireNoError(t, err)
	server.WriteFile("film/empty", "")
	server.WriteFile("film/caf\u00e9 100%?#.txt", "text")

	testutil.RequireNoError(t, fstest.TestFS(os.DirFS(film), "tools/render", "link", "empty"))
	testutil.RequireEqual(t, modTime, statPath(t, film+"/tools/render").ModTime().UTC())
	testutil.RequireEqual(t, 0o755, statPath(t, film+"/tools/render").Mode())
	testutil.RequireEqual(t, 0o644, statPath(t, film+"/empty").Mode())
	testutil.RequireEqual(t, fs.ModeSymlink, statPath(t, film+"/link").Mode().Type())
	requireContent(t, "script", openFile(t, film+"/link"))
	requireContent(t, "text", openFile(t, film+"/cafe\u0301 100%?#.txt"))
	for _, name := range []string{"absent", "\xff", "../absent"} {
		_, err = os.Stat(film + "/" + name)
		testutil.RequireErrorIs(t, syscall.ENOENT, err)
	}
	for _, err := range []error{os.WriteFile(film+"/empty", nil, 0o644), os.Mkdir(film+"/new", 0o755), os.Remove(film + "/link")} {
		testutil.RequireErrorIs(t, syscall.EROFS, err)
	}
}

func TestRootListsOnlySubscribedProjects(t *testing.T) {
	keeper, follower := startFollower(t, "content")
	film, _ := startMount(t, follower, mount.Options{Timeout: longTimeout})
	_, err := keeper.CreateProjects(t.Context(), "unsubscribed")
	testutil.RequireNoError(t, err)
	_, err = follower.CreateProjects(t.Context(), "trailer")
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		_, err := follower.Node.ResolveProject(t.Context(), "unsubscribed")
		return err
	})
	testutil.RequireEqual(t, []string{"film", "trailer"}, listNames(t, filepath.Dir(film)))
}

func TestInodeNumberSurvivesEditMoveAndRemount(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	server.WriteFile("film/day1/cut.xml", "first")
	expectedDirectory, expectedFile := getInodeNumber(t, film+"/day1"), getInodeNumber(t, film+"/day1/cut.xml")
	base := server.WriteFile("film/day1/cut.xml", "second")
	_, err := server.Move(t.Context(), "film/day1", "film/day2")
	testutil.RequireNoError(t, err)
	remounted, _ := startMount(t, server, mount.Options{Timeout: longTimeout})
	for _, directory := range []string{film, remounted} {
		testutil.RequireEqual(t, expectedDirectory, getInodeNumber(t, directory+"/day2"))
		testutil.RequireEqual(t, expectedFile, getInodeNumber(t, directory+"/day2/cut.xml"))
	}

	for _, content := range []string{"concurrent 1", "concurrent 2"} {
		_, err = server.PutFile(t.Context(), "film/day2/cut.xml", strings.NewReader(content), client.PutOptions{Base: base.Claim})
		testutil.RequireNoError(t, err)
	}
	conflictPath := film + "/day2/" + listNames(t, film+"/day2")[0]
	requireContent(t, "concurrent 1", openFile(t, conflictPath))
	requireContent(t, "concurrent 2", openFile(t, film+"/day2/cut.xml"))
	testutil.RequireEqual(t, false, getInodeNumber(t, conflictPath) == expectedFile)
}

// putFrames saves several pages of empty files and returns their names.
func putFrames(t *testing.T, server *apitest.Server, remotePath string) []string {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	expected := make([]string, 2500)
	for index := range expected {
		expected[index] = fmt.Sprintf("frame%05d", index)
		testutil.RequireNoError(t, writer.WriteHeader(&tar.Header{Name: expected[index]}))
	}
	testutil.RequireNoError(t, writer.Close())
	_, err := server.PutTree(t.Context(), remotePath, &archive)
	testutil.RequireNoError(t, err)
	return expected
}

func TestInterruptedListingOmitsNoEntry(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	expected, directory := putFrames(t, server, "film"), openFile(t, film)
	server.Stop()
	var actual []string
	threadIDs, results := make(chan int), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- syscall.Gettid()
		var err error
		actual, err = directory.Readdirnames(0) // It repeats the system call after EINTR.
		results <- err
	}()
	threadID := <-threadIDs
	for range 10 {
		testutil.RequireNoError(t, syscall.Tgkill(os.Getpid(), threadID, syscall.SIGURG))
		time.Sleep(100 * time.Millisecond)
	}
	server.Restart()
	testutil.RequireNoError(t, <-results)
	testutil.RequireIdentical(t, "entry count", len(expected), len(actual))
	testutil.RequireEqual(t, expected, actual)
}

func TestListingOfAStoppedPeerFails(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: shortTimeout})
	directory := openFile(t, film)
	server.Stop()
	_, err := directory.Readdirnames(0)
	testutil.RequireErrorIs(t, syscall.EIO, err)
}

func TestListingSpansPagesAndRewinds(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	expected, directory := putFrames(t, server, "film"), openFile(t, film)
	for range 2 {
		actual, err := directory.Readdirnames(0)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expected, actual)
		_, err = directory.Seek(0, io.SeekStart)
		testutil.RequireNoError(t, err)
	}
}

func TestStatShowsRemoteEditAndDelete(t *testing.T) {
	keeper, follower := startFollower(t, "1")
	film, _ := startMount(t, follower, mount.Options{Timeout: longTimeout})
	testutil.RequireEqual(t, []string{"clip"}, listNames(t, film))
	testutil.RequireEqual(t, 1, statPath(t, film+"/clip").Size())
	keeper.WriteFile("film/clip", "22")
	testutil.WaitUntil(t, func() error {
		if size := statPath(t, film+"/clip").Size(); size != 2 {
			return fmt.Errorf("expected size 2, actual %d", size)
		}
		return nil
	})
	testutil.RequireEqual(t, []string{"clip"}, listNames(t, film))
	_, err := keeper.Delete(t.Context(), "film/clip", client.DeleteOptions{})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		if _, err := os.Stat(film + "/clip"); !os.IsNotExist(err) {
			return fs.ErrExist
		}
		return nil
	})
}

func TestUnmountSucceedsWithOpenFile(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	server.WriteFile("film/clip", "content")
	film, unmount := startMount(t, server, mount.Options{Timeout: longTimeout})
	file := openFile(t, film+"/clip")
	testutil.RequireContains(t, fmt.Sprint(mount.Serve(t.Context(), filepath.Dir(film), mount.Options{}, t.FailNow)), "not empty")
	unmount()
	testutil.RequireEqual(t, nil, listNames(t, filepath.Dir(film)))
	_, err := io.ReadAll(file)
	testutil.RequireErrorIs(t, syscall.EIO, err)
}

func TestDirectoryModTimeAdvancesOnlyWhenItsListingChanges(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	server.WriteFile("film/day1/clip", "1")
	server.WriteFile("film/day2/clip", "1")
	unchanged := statPath(t, film+"/day2").ModTime()
	for _, change := range []func(){
		func() { server.WriteFile("film/day1/added", "1") },
		func() { _, _ = server.Move(t.Context(), "film/day1/added", "film/day1/renamed") },
		func() { _, _ = server.Delete(t.Context(), "film/day1/renamed", client.DeleteOptions{}) },
	} {
		previous := statPath(t, film+"/day1").ModTime()
		change()
		testutil.WaitUntil(t, func() error {
			if actual := statPath(t, film+"/day1").ModTime(); actual.Unix() <= previous.Unix() {
				return fmt.Errorf("expected an mtime after %v, actual %v", previous, actual)
			}
			return nil
		})
	}
	listNames(t, film)
	testutil.RequireEqual(t, unchanged, statPath(t, film+"/day2").ModTime())
}

func TestBundleIsADirectoryWhoseMembersAreFetchedWhenOpened(t *testing.T) {
	keeper, follower := startFollower(t, "content")
	var archive bytes.Buffer
	writer, clip := tar.NewWriter(&archive), apitest.GenerateContent(1, 1<<20)
	testutil.RequireNoError(t, errors.Join(writer.AddFS(fstest.MapFS{"event/clip": {Data: []byte(clip)}, "settings": {Data: []byte("1")}}), writer.Close()))
	_, err := keeper.PutTree(t.Context(), "film/Cut.fcpbundle", &archive)
	testutil.RequireNoError(t, err)
	follower.SyncProjects()
	film, _ := startMount(t, follower, mount.Options{Timeout: longTimeout})
	requireContent(t, clip, openFile(t, film+"/Cut.fcpbundle/event/clip"))
	testutil.RequireNoError(t, fstest.TestFS(os.DirFS(film), "Cut.fcpbundle/event/clip", "Cut.fcpbundle/settings"))
	opened := openFile(t, film+"/Cut.fcpbundle/settings")
	keeper.WriteFile("film/Cut.fcpbundle/settings", "2")
	follower.SyncProjects()
	requireContent(t, "2", openFile(t, film+"/Cut.fcpbundle/settings"))
	requireContent(t, "1", opened)
}

func TestUnmountDoesNotWaitForAnotherMountNamespace(t *testing.T) {
	_, unmount := startMount(t, apitest.StartMesh(t, 1)[0], mount.Options{Timeout: longTimeout})
	ctx, cancel := context.WithTimeout(t.Context(), longTimeout)
	defer cancel()
	container := exec.CommandContext(ctx, "sleep", "infinity")
	container.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	testutil.RequirePrerequisite(t, container.Start())
	unmount()
	testutil.RequireNoError(t, ctx.Err())
	cancel()
	testutil.RequireErrorText(t, "killed", container.Wait())
}
