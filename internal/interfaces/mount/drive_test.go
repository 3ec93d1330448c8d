//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// testDrive is a peer with a writable mount. Its methods fail the test on any error.
type testDrive struct {
	*apitest.Server
	t       *testing.T
	film    string
	unmount func()
}

func mountDrive(t *testing.T, server *apitest.Server) *testDrive {
	d := &testDrive{Server: server, t: t}
	d.film, d.unmount = startMount(t, server, mount.Options{IsWritable: true, IsStreaming: true, Timeout: longTimeout})
	return d
}

// startDrive marks the test as parallel, and returns a keeper with a writable mount and another keeper.
func startDrive(t *testing.T) (d *testDrive, other *apitest.Server) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	return mountDrive(t, servers[0]), servers[1]
}

func (d *testDrive) remount() {
	d.unmount()
	*d = *mountDrive(d.t, d.Server)
}

func (d *testDrive) getPath(name string) string { return filepath.Join(d.film, name) }

func (d *testDrive) writeLocal(name, content string) {
	d.t.Helper()
	testutil.RequireNoError(d.t, os.WriteFile(d.getPath(name), []byte(content), 0o644))
}

func (d *testDrive) openLocal(name string, flags int) *os.File {
	d.t.Helper()
	file, err := os.OpenFile(d.getPath(name), flags, 0o644)
	testutil.RequireNoError(d.t, err)
	d.t.Cleanup(func() { file.Close() })
	return file
}

func (d *testDrive) renameLocal(source, destination string) {
	d.t.Helper()
	testutil.RequireNoError(d.t, os.Rename(d.getPath(source), d.getPath(destination)))
}

// waitForLocal reads the file until it has the expected bytes.
func (d *testDrive) waitForLocal(name, expected string) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		if actual, err := os.ReadFile(d.getPath(name)); string(actual) != expected {
			return fmt.Errorf("%s: expected %.40q, actual %.40q, error %w", name, expected, actual, err)
		}
		return nil
	})
}

// runScript runs a shell script in the project's directory. The test's own process must not wait for its mount in a fork.
func (d *testDrive) runScript(script string) string {
	d.t.Helper()
	return testutil.RunProgram(d.t, "sh", "-ec", `cd "$0"; `+script, d.film)
}

func waitForPublished(t *testing.T, server *apitest.Server, name, expected string) apitype.Entry {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		if actual, err := server.Client.ReadFile(t.Context(), "film/"+name, client.ReadOptions{}); string(actual) != expected || err != nil {
			return fmt.Errorf("%s: expected %.40q, actual %.40q, error %w", name, expected, actual, err)
		}
		return nil
	})
	entry, err := server.GetEntry(t.Context(), "film/"+name, client.ListOptions{})
	testutil.RequireNoError(t, err)
	return entry
}

func countVersions(t *testing.T, server *apitest.Server, name string) int {
	t.Helper()
	versions, err := server.ListHistory(t.Context(), "film/"+name)
	if !errors.Is(err, errcode.NotFound) {
		testutil.RequireNoError(t, err)
	}
	return len(versions)
}

// listPublished returns the sorted contents of the files in the project's root.
func listPublished(t *testing.T, server *apitest.Server) (contents []string) {
	t.Helper()
	for entry, err := range server.ListEntries(t.Context(), "film", client.ListOptions{}) {
		testutil.RequireNoError(t, err)
		contents = append(contents, server.ReadFile("film/"+entry.Name))
	}
	slices.Sort(contents)
	return contents
}

func writeAt(t *testing.T, file *os.File, content string, offset int64) {
	t.Helper()
	_, err := file.WriteAt([]byte(content), offset)
	testutil.RequireNoError(t, err)
}

func TestSavePatternsKeepThePermanode(t *testing.T) {
	d, other := startDrive(t)
	for name, script := range map[string]string{
		"overwrite.prj": "echo second > overwrite.prj",
		"rename.prj":    "echo second > rename.prj.tmp; sleep 0.3; mv rename.prj.tmp rename.prj",
		"slow.prj":      "echo second > slow.prj@; sleep 0.3; mv slow.prj@ slow.prj",
	} {
		expected := d.WriteFile("film/"+name, "first")
		d.runScript(script)
		testutil.RequireEqual(t, expected.Permanode, waitForPublished(t, other, name, "second\n").Permanode)
		testutil.RequireEqual(t, 2, countVersions(t, other, name))
	}
	testutil.RequireEqual(t, 0, countVersions(t, other, "rename.prj.tmp"))

	// Two renames that are further apart than AbsenceDelay are no save, so a stalled machine has to try again.
	for attempt := 0; ; attempt++ {
		name := fmt.Sprintf("scene%d.blend", attempt)
		expected := d.WriteFile("film/"+name, "first")
		d.writeLocal(name+".tmp", "second")
		startTime := time.Now()
		d.renameLocal(name, name+"1")
		d.renameLocal(name+".tmp", name)
		if time.Since(startTime) < saverule.AbsenceDelay {
			testutil.RequireEqual(t, expected.Permanode, waitForPublished(t, other, name, "second").Permanode)
			waitForPublished(t, other, name+"1", "first")
			return
		}
	}
}

func TestMovesKeepThePermanode(t *testing.T) {
	d, other := startDrive(t)
	expected := d.WriteFile("film/clip.mov", "footage")
	d.runScript("mv clip.mov take.mov; echo other > clip.mov; mkdir a; mv take.mov a; mv a b; mv b/take.mov b/take.old.mov")
	testutil.RequireEqual(t, expected.Permanode, waitForPublished(t, other, "b/take.old.mov", "footage").Permanode)
	testutil.RequireEqual(t, 1, countVersions(t, other, "b/take.old.mov"))
	waitForPublished(t, other, "clip.mov", "other\n")
}

func TestOpenFileIsPublishedOnlyAfterItsLastWriter(t *testing.T) {
	d, other := startDrive(t)
	first, second := d.openLocal("render", os.O_CREATE|os.O_WRONLY), d.openLocal("render", os.O_RDWR)
	writeAt(t, first, "first half", 0)
	testutil.RequireNoError(t, errors.Join(first.Sync(), first.Close()))
	d.writeLocal("later", "later")
	waitForPublished(t, other, "later", "later")
	testutil.RequireEqual(t, 0, countVersions(t, d.Server, "render"))
	writeAt(t, second, ", second half", 10)
	testutil.RequireNoError(t, second.Close())
	waitForPublished(t, other, "render", "first half, second half")
	testutil.RequireEqual(t, 1, countVersions(t, other, "render"))
}

func TestWriterContinuesAcrossAPeerRestart(t *testing.T) {
	d, other := startDrive(t)
	d.WriteFile("film/log", "0123456789")
	file := d.openLocal("log", os.O_RDWR)
	writeAt(t, file, "ab", 2)
	d.Server = d.Restart()
	writeAt(t, file, "cd", 12)
	requireContent(t, "01ab456789\x00\x00cd", file)
	d.Stop()
	closeFile := sync.OnceValue(file.Close)
	if isAdapter(adapterNFS) {
		go closeFile() //nolint:errcheck // The next call has the error. The close waits for the peer.
	} else {
		testutil.RequireNoError(t, closeFile())
	}
	d.Server = d.Restart()
	testutil.RequireNoError(t, closeFile())
	waitForPublished(t, other, "log", "01ab456789\x00\x00cd")
	testutil.RequireEqual(t, 2, countVersions(t, other, "log"))
}

func TestInterruptedFileIsKeptAndReportedUntilItsNextClose(t *testing.T) {
	d, other := startDrive(t)
	d.WriteFile("film/cut", "whole")
	file := d.openLocal("cut", os.O_WRONLY|os.O_TRUNC)
	writeAt(t, file, "part", 0)
	testutil.RequireNoError(t, file.Sync())
	d.remount()
	d.Server = d.Restart()
	d.writeLocal("later", "later")
	waitForPublished(t, other, "later", "later")
	testutil.RequireEqual(t, "whole", d.ReadFile("film/cut"))
	d.waitForLocal("cut", "part")
	status, err := d.GetStatus(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, strings.Join(status.Warnings, "\n"), `"film/cut" was open for writing`)
	d.runScript("touch cut")
	waitForPublished(t, other, "cut", "part")
}

func TestSaveOverAnUnreadVersionIsAConflict(t *testing.T) {
	for name, test := range map[string]struct {
		script string
		// expected starts with the primary version.
		expected []string
	}{
		"truncation":      {"printf third > cut.prj", []string{"third", "second"}},
		"rename":          {"printf third > cut.tmp; mv cut.tmp cut.prj", []string{"third", "second"}},
		"loaded bytes":    {"printf first > cut.prj", []string{"first", "second"}},
		"after a read":    {"cat cut.prj; printf third > cut.prj", []string{"third"}},
		"change in place": {"printf third >> cut.prj", []string{"secondthird"}},
	} {
		t.Run(name, func(t *testing.T) {
			d, other := startDrive(t)
			d.WriteFile("film/cut.prj", "first")
			d.waitForLocal("cut.prj", "first")
			d.Server = d.Restart()
			waitForPublished(t, other, "cut.prj", "first")
			other.WriteFile("film/cut.prj", "second")
			waitForPublished(t, d.Server, "cut.prj", "second")
			d.runScript(test.script)
			waitForPublished(t, d.Server, "cut.prj", test.expected[0])
			testutil.RequireEqual(t, slices.Sorted(slices.Values(test.expected)), listPublished(t, d.Server))
		})
	}
}

func TestSaveOverAnUnreadReplacementIsAConflict(t *testing.T) {
	for name, flags := range map[string]int{"read-only handle": os.O_RDONLY, "writable handle": os.O_RDWR} {
		t.Run(name, func(t *testing.T) { checkSaveOverUnreadReplacement(t, flags) })
	}
}

func checkSaveOverUnreadReplacement(t *testing.T, openFlags int) {
	d, other := startDrive(t)
	d.WriteFile("film/cut.prj", "first")
	testutil.WaitUntil(t, func() error {
		_, err := os.Stat(d.getPath("cut.prj"))
		return err
	})
	file := d.openLocal("cut.prj", openFlags)
	loaded, readErr := io.ReadAll(file)
	testutil.RequireNoError(t, errors.Join(readErr, file.Close()))
	testutil.RequireEqual(t, "first", string(loaded))
	other.WriteFile("film/new", "second")
	waitForPublished(t, other, "cut.prj", "first")
	_, deleteErr := other.Delete(t.Context(), "film/cut.prj", client.DeleteOptions{})
	_, err := other.Move(t.Context(), "film/new", "film/cut.prj")
	testutil.RequireNoError(t, errors.Join(deleteErr, err))
	waitForPublished(t, d.Server, "cut.prj", "second")
	d.writeLocal("cut.prj", "third")
	waitForPublished(t, d.Server, "cut.prj", "third")
	testutil.RequireEqual(t, []string{"second", "third"}, listPublished(t, d.Server))
}

func TestSaveOverAnOwnMoveIsNoConflict(t *testing.T) {
	d, _ := startDrive(t)
	d.WriteFile("film/cut.prj", "first")
	d.WriteFile("film/new", "second")
	d.runScript("cat cut.prj; mv cut.prj archived; mv new cut.prj; printf third > cut.prj")
	waitForPublished(t, d.Server, "cut.prj", "third")
	testutil.RequireEqual(t, []string{"first", "third"}, listPublished(t, d.Server))
}

func TestReadOfAVersionThatTheDriveHasReplacedCausesNoConflict(t *testing.T) {
	d, _ := startDrive(t)
	d.WriteFile("film/cut.prj", "first")
	// The open writer keeps the backup unpublished, so it stays the first version of cut.prj.
	d.openLocal("cut.prj", os.O_RDWR)
	d.renameLocal("cut.prj", "cut.prj.bak")
	d.writeLocal("cut.prj", "second")
	waitForPublished(t, d.Server, "cut.prj", "second")
	d.waitForLocal("cut.prj.bak", "first")
	d.writeLocal("cut.prj", "third")
	waitForPublished(t, d.Server, "cut.prj", "third")
	testutil.RequireEqual(t, []string{"third"}, listPublished(t, d.Server))
}

func TestReadOfARenamedFileCausesNoConflictWithTheFileThatItReplaces(t *testing.T) {
	d, _ := startDrive(t)
	d.WriteFile("film/cut.prj", "first")
	d.WriteFile("film/new", "second")
	writer := d.openLocal("new", os.O_RDWR)
	d.renameLocal("new", "cut.prj")
	d.waitForLocal("cut.prj", "second")
	testutil.RequireNoError(t, writer.Close())
	waitForPublished(t, d.Server, "cut.prj", "second")
	testutil.WaitUntil(t, func() error {
		if _, err := d.GetEntry(t.Context(), "film/new", client.ListOptions{}); !errors.Is(err, errcode.NotFound) {
			return fmt.Errorf("film/new: expected errcode.NotFound, actual %w", err)
		}
		return nil
	})
	testutil.RequireEqual(t, []string{"second"}, listPublished(t, d.Server))
}

func TestUnchangedAttributesHideNoOtherChange(t *testing.T) {
	d, _ := startDrive(t)
	file := d.openLocal("render.sh", os.O_RDWR|os.O_CREATE)
	for index, mode := range []os.FileMode{0o644, 0o644, 0o755, 0o755, 0o644} {
		writeAt(t, file, "x", int64(index))
		testutil.RequireNoError(t, errors.Join(file.Chown(os.Getuid(), os.Getgid()), file.Chmod(mode), file.Chmod(mode)))
		info, err := file.Stat()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, fmt.Sprint(mode, index+1), fmt.Sprint(info.Mode(), info.Size()))
	}
}

func TestRecursiveDeleteRemovesAConflict(t *testing.T) {
	d, other := startDrive(t)
	d.WriteFile("film/day/cut.prj", "first")
	d.waitForLocal("day/cut.prj", "first")
	other.WriteFile("film/day/cut.prj", "second")
	waitForPublished(t, d.Server, "day/cut.prj", "second")
	d.writeLocal("day/cut.prj", "third")
	waitForPublished(t, d.Server, "day/cut.prj", "third")
	d.runScript("rm day/cut.prj day/*conflict*; rmdir day")
	testutil.RequireEqual(t, 0, len(listPublished(t, d.Server)))
}

func TestIncomingVersionChangesNoOpenFile(t *testing.T) {
	d, other := startDrive(t)
	d.WriteFile("film/cut.prj", "first")
	reader, writer := d.openLocal("cut.prj", os.O_RDONLY), d.openLocal("cut.prj", os.O_RDWR)
	waitForPublished(t, other, "cut.prj", "first")
	other.WriteFile("film/cut.prj", "from elsewhere")
	if waitForPublished(t, d.Server, "cut.prj", "from elsewhere"); isAdapter(adapterWinFsp) {
		d.waitForLocal("cut.prj", "first") // The name keeps its file while that is open.
	} else {
		d.waitForLocal("cut.prj", "from elsewhere")
	}
	requireRange(t, "first", reader, 0, 100)
	writeAt(t, writer, "F", 0)
	requireRange(t, "First", reader, 0, 100)
	testutil.RequireNoError(t, writer.Close())
	waitForPublished(t, d.Server, "cut.prj", "First")
	testutil.RequireEqual(t, []string{"First", "from elsewhere"}, listPublished(t, d.Server))
}

func TestSaveFollowsAMoveAndOutlastsADelete(t *testing.T) {
	d, other := startDrive(t)
	d.ImportFiles("film", "a/moved", "first", "b/renamed", "first", "c/deleted", "first")
	var files []*os.File
	for _, name := range []string{"a/moved", "b/renamed", "c/deleted"} {
		files = append(files, d.openLocal(name, os.O_WRONLY))
		writeAt(t, files[len(files)-1], "F", 0)
	}
	_, directoryErr := d.Move(t.Context(), "film/a", "film/x")
	_, fileErr := d.Move(t.Context(), "film/b/renamed", "film/y")
	_, err := d.Delete(t.Context(), "film/c", client.DeleteOptions{Recursive: true})
	testutil.RequireNoError(t, errors.Join(directoryErr, fileErr, err, files[0].Close(), files[1].Close(), files[2].Close()))
	for _, name := range []string{"x/moved", "y", "c/deleted"} {
		waitForPublished(t, other, name, "First")
	}
}

func TestPartialWriteOnAFollowerHasTheTreeOfPut(t *testing.T) {
	content := apitest.GenerateContent(1, 6<<20)
	keeper, follower := startFollower(t, content)
	d := mountDrive(t, follower)
	file := d.openLocal("clip", os.O_WRONLY)
	writeAt(t, file, "timecode", 3<<20)
	testutil.RequireNoError(t, file.Sync())
	keeper.Stop()
	testutil.RequireNoError(t, file.Close())
	testutil.RequireEqual(t, true, isClipComplete(t, follower))
	keeper = keeper.Restart()
	expected := content[:3<<20] + "timecode" + content[3<<20+8:]
	testutil.RequireEqual(t, keeper.WriteFile("film/copy", expected).Ref, waitForPublished(t, keeper, "clip", expected).Ref)
}

// A prune elsewhere could erase the rest before this device returns.
func TestPartialChangeIsRefusedWhileNoDeviceSendsTheRest(t *testing.T) {
	keeper, follower := startFollower(t, apitest.GenerateContent(1, 1<<20))
	keeper.Stop()
	film, _ := startMount(t, follower, mount.Options{IsWritable: true, IsStreaming: true, Timeout: shortTimeout})
	d := &testDrive{Server: follower, t: t, film: film}
	file := d.openLocal("clip", os.O_WRONLY)
	_, err := file.WriteAt([]byte("timecode"), 100)
	if isAdapter(adapterNFS) {
		err = file.Sync() // The client buffers writes.
	}
	testutil.RequireErrorIs(t, syscall.EIO, err)
	testutil.RequireErrorIs(t, syscall.EIO, file.Truncate(100))
	file.Close() // The client of NFS repeats the error.
	d.writeLocal("clip", "replacement")
	testutil.WaitUntil(t, func() error {
		if actual := countVersions(t, follower, "clip"); actual != 2 {
			return fmt.Errorf("expected 2 versions, actual %d", actual)
		}
		return nil
	})
	testutil.RequireEqual(t, "replacement", follower.ReadFile("film/clip"))
}

func TestLockedFileRefusesChanges(t *testing.T) {
	d, other := startDrive(t)
	other.WriteFile("film/cut.prj", "first")
	_, err := other.LockFile(t.Context(), "film/cut.prj")
	testutil.RequireNoError(t, err)
	other.SyncProjects()
	d.SyncProjects()
	d.writeLocal("cut.tmp", "second")
	path := d.getPath("cut.prj")
	for _, actual := range []error{os.WriteFile(path, nil, 0o644), os.Remove(path), os.Rename(d.getPath("cut.tmp"), path), os.Truncate(path, 1)} {
		testutil.RequireErrorIs(t, syscall.EACCES, actual)
	}
	d.waitForLocal("cut.prj", "first")
}

func TestUnsupportedCallsGetTheUsualErrno(t *testing.T) {
	d, _ := startDrive(t)
	d.runScript("echo content > file; mkdir directory a.fcpbundle")
	path, invalidNameErrno := d.getPath("file"), syscall.EINVAL
	if isAdapter(adapterNFS) {
		invalidNameErrno = syscall.EIO
	}
	for _, test := range []struct{ expected, actual error }{
		{syscall.EPERM, os.Link(path, path+"2")},
		{syscall.EPERM, syscall.Mkfifo(path+"2", 0o644)},
		{syscall.EPERM, os.Chown(path, os.Getuid()+1, -1)},
		{syscall.EPERM, os.Mkdir(d.getPath("../project"), 0o755)},
		{syscall.ENOTSUP, syscall.Setxattr(path, "user.name", nil, 0)},
		{invalidNameErrno, os.WriteFile(path+"\xff", nil, 0o644)},
		{syscall.EFBIG, os.Truncate(path, 1<<50)},
		{syscall.EXDEV, os.Rename(d.getPath("directory"), d.getPath("a.fcpbundle/directory"))},
	} {
		testutil.RequireErrorIs(t, test.expected, test.actual)
	}
	options := mount.Options{IsWritable: true, Timeout: longTimeout, Logger: slog.New(slog.DiscardHandler), Connect: func() (*client.Client, error) { return d.Client, nil }}
	testutil.RequireErrorText(t, "it has one already", mount.Serve(t.Context(), t.TempDir(), options, func() { t.Error("a second writable mount has succeeded") }))
}

func TestRangeLocksExcludeEachOther(t *testing.T) {
	d, _ := startDrive(t)
	first, second := d.openLocal("file", os.O_CREATE|os.O_RDWR), d.openLocal("file", os.O_RDWR)
	for _, step := range []struct {
		file          *os.File
		kind          int16
		start, length int64
		expected      error
	}{
		{first, unix.F_WRLCK, 0, 0, nil}, {second, unix.F_RDLCK, 1 << 40, 1, syscall.EAGAIN},
		{first, unix.F_UNLCK, 10, 10, nil}, {second, unix.F_WRLCK, 10, 11, syscall.EAGAIN}, {second, unix.F_WRLCK, 10, 10, nil},
		{first, unix.F_RDLCK, 0, 10, nil}, {second, unix.F_RDLCK, 0, 10, nil}, {first, unix.F_WRLCK, 0, 1, syscall.EAGAIN},
	} {
		actual := unix.FcntlFlock(step.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: step.kind, Start: step.start, Len: step.length})
		testutil.RequireErrorIs(t, step.expected, actual)
	}
	testutil.RequireNoError(t, second.Close())
	testutil.WaitUntil(t, func() error { return unix.FcntlFlock(first.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) })
}

func TestLargeDirectoryOfTheDriveIsListedOnce(t *testing.T) {
	d, _ := startDrive(t)
	var expected, files []string
	for number := range 1100 {
		expected = append(expected, fmt.Sprintf("frame%04d", number))
		files = append(files, expected[number], "")
	}
	d.ImportFiles("film", files...)
	d.writeLocal("swap.tmp", "local")
	testutil.RequireEqual(t, append(expected, "swap.tmp"), listNames(t, d.film))
}

func TestFilesOfTheOperatingSystemStayOnTheDriveAndBlockNothing(t *testing.T) {
	d, other := startDrive(t)
	d.runScript("mkdir day; echo a > .DS_Store; echo b > ._clip; echo c > day/Thumbs.db; echo footage > clip")
	waitForPublished(t, other, "clip", "footage\n")
	_, err := d.Delete(t.Context(), "film/day", client.DeleteOptions{Recursive: true})
	testutil.RequireNoError(t, err)
	d.SyncProjects()
	testutil.RequireEqual(t, []string{"footage\n"}, listPublished(t, d.Server))
	d.waitForLocal("._clip", "b\n")
	testutil.RequireNoError(t, d.Node.Retention().CheckPublished(d.Node.Catalog().ListSubscribedProjects()[0].ID))
}
