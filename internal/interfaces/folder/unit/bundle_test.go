//go:build linux

package unit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const libraryName = "Cut.fcpbundle"

type fileMap = map[string]string

// hookedDirectory calls a hook before each step of a swap, and fails the step with its error.
type hookedDirectory struct {
	localfs.Directory
	hook func(operation string) error
	// afterExchange may be nil.
	afterExchange func()
}

func (d *hookedDirectory) runStep(operation string, run func() error) error {
	if d.hook != nil {
		if err := d.hook(operation); err != nil {
			return err
		}
	}
	return run()
}

func (d *hookedDirectory) Link(path, newPath string) error {
	return d.runStep("Link", func() error { return d.Directory.Link(path, newPath) })
}

func (d *hookedDirectory) MoveDescendant(path, newPath string) error {
	return d.runStep("Move", func() error { return d.Directory.MoveDescendant(path, newPath) })
}

func (d *hookedDirectory) Exchange(name, otherName string) error {
	if err := d.runStep("Exchange", func() error { return d.Directory.Exchange(name, otherName) }); err != nil || d.afterExchange == nil {
		return err
	}
	d.afterExchange()
	return nil
}

func (d *hookedDirectory) Rename(name string, _ localfs.Directory, newName string) error {
	return d.runStep("Rename", func() error { return d.Directory.Rename(name, d.Directory, newName) })
}

func (d *hookedDirectory) Sync() error { return d.runStep("Sync", d.Directory.Sync) }

func (d *hookedDirectory) Remove(name string) error {
	return d.runStep("Remove", func() error { return d.Directory.Remove(name) })
}

type countingWriter struct {
	*content.Writer
	byteCount atomic.Int64
}

func (w *countingWriter) WriteFile(ctx context.Context, source io.Reader) (tree.Root, error) {
	root, err := w.Writer.WriteFile(ctx, source)
	w.byteCount.Add(root.Size)
	return root, err
}

// fixture is one directory with a bundle, and a handler for it.
type fixture struct {
	*Handler
	t      *testing.T
	path   string
	parent *hookedDirectory
	writer *countingWriter
	known  claim.Content
	// writtenBytes counts the content that Stage has opened.
	writtenBytes atomic.Int64
}

// createFixtures returns two directories on one store. The second ignores "Render Files".
// The tests are not parallel: until its exec, a program that one starts has the files of all others open.
func createFixtures(t *testing.T) (first, second *fixture) {
	mesh := peertest.NewMesh(t, 1)
	project, trees := mesh.CreateProject("film"), mesh.Nodes[0].Content()
	create := func(rules *ignore.Rules) *fixture {
		f := &fixture{t: t, path: t.TempDir(), writer: &countingWriter{Writer: trees.NewWriter(project)}}
		directory, err := localfs.Open(f.path)
		testutil.RequireNoError(t, err)
		f.parent, f.Handler = &hookedDirectory{Directory: directory}, NewHandler(Options{
			Project: project, Store: trees, CacheDirectory: t.TempDir(),
			GetPatterns: func() bundle.Patterns { return bundle.NewPatterns(nil) }, GetRules: func() *ignore.Rules { return rules },
		})
		t.Cleanup(func() { directory.Close(); f.writer.Close() })
		return f
	}
	return create(ignore.Parse("")), create(ignore.Parse("Render Files/"))
}

func (f *fixture) getLocation() leaf.Location {
	return leaf.Location{Parent: f.parent, Name: libraryName, Path: libraryName, Known: f.known}
}

func (f *fixture) getPath(member string) string { return filepath.Join(f.path, libraryName, member) }

func (f *fixture) writeFiles(files fileMap) {
	for member, data := range files {
		testutil.RequireNoError(f.t, errors.Join(os.MkdirAll(filepath.Dir(f.getPath(member)), 0o755), os.WriteFile(f.getPath(member), []byte(data), 0o644)))
	}
}

func readTree(t *testing.T, directory string) fileMap {
	files := fileMap{}
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			data, _ := os.ReadFile(filepath.Join(directory, path))
			files[strings.TrimPrefix(path, libraryName+"/")] = string(data)
		}
		return err
	}))
	return files
}

// readVersion reads the bundle, and makes the result the known version.
func (f *fixture) readVersion() claim.Content {
	testutil.WaitUntil(f.t, func() error {
		info, err := f.Stat(f.getLocation(), nil)
		testutil.RequireNoError(f.t, err)
		value, err := f.Read(f.t.Context(), f.getLocation(), leaf.ReadOptions{Expected: info.StatSignature}, f.writer)
		if !errors.Is(err, localfs.ErrChanged) {
			testutil.RequireNoError(f.t, err)
			f.known = value
		}
		return err
	})
	return f.known
}

func (f *fixture) installVersion(value claim.Content) error {
	var replaced *localfs.StatSignature
	if info, err := f.Stat(f.getLocation(), nil); err == nil {
		replaced = &info.StatSignature
	}
	temporaryName := localfs.NewTemporaryName()
	staged, err := f.Stage(f.t.Context(), f.getLocation(), temporaryName, value, func(root tree.Root) (leaf.Reader, error) {
		f.writtenBytes.Add(root.Size)
		return f.trees.OpenPartialTree(root), nil
	})
	testutil.RequireNoError(f.t, err)
	if err = f.Install(f.getLocation(), temporaryName, staged, replaced); err == nil {
		f.known = value
	}
	return errors.Join(err, f.CleanUp(f.parent, temporaryName))
}

// prepareUpdate gives both directories one version, and returns a second one that only first has.
func prepareUpdate(first, second *fixture) claim.Content {
	first.writeFiles(fileMap{"event/data": "old", "media/clip": strings.Repeat("x", 9000), "media/moved": "moved clip", "removed/file": "gone"})
	testutil.RequireNoError(first.t, second.installVersion(first.readVersion()))
	second.writeFiles(fileMap{"removed/Render Files/frame": "local"})
	first.writeFiles(fileMap{"event/data": "new"})
	testutil.RequireNoError(first.t, errors.Join(os.RemoveAll(first.getPath("removed")), os.Rename(first.getPath("media/moved"), first.getPath("event/moved"))))
	return first.readVersion()
}

func refuseLinks(operation string) error {
	if operation == "Link" {
		return syscall.EPERM
	}
	return nil
}

func TestSwapWritesOnlyChangedMembersAndKeepsIgnoredOnes(t *testing.T) {
	for name, hook := range map[string]func(string) error{"links": nil, "moves": refuseLinks} {
		t.Run(name, func(t *testing.T) {
			first, second := createFixtures(t)
			value := prepareUpdate(first, second)
			testutil.RequireNoError(t, errors.Join(os.Chmod(second.getPath("event"), 0o700), os.Chmod(second.getPath("event/data"), 0o600)))
			second.readVersion()
			second.parent.hook = hook
			second.writtenBytes.Store(0)
			second.writer.byteCount.Store(0)
			testutil.RequireNoError(t, second.installVersion(value))
			expected := readTree(t, first.path)
			expected["removed/Render Files/frame"] = "local"
			testutil.RequireEqual(t, expected, readTree(t, second.path))
			testutil.RequireEqual(t, value, second.readVersion())
			testutil.RequireEqual(t, []int64{3, 0}, []int64{second.writtenBytes.Load(), second.writer.byteCount.Load()})
			directory, _ := os.Stat(second.getPath("event"))
			file, _ := os.Stat(second.getPath("event/data"))
			testutil.RequireEqual(t, []fs.FileMode{0o700, 0o600}, []fs.FileMode{directory.Mode().Perm(), file.Mode().Perm()})
		})
	}
}

func TestMembersThatOneFolderIgnoresStayInItsVersions(t *testing.T) {
	first, second := createFixtures(t)
	first.writeFiles(fileMap{"event": "1", "Render Files/frame": "rendered", ".DS_Store": "", ".lock": ""})
	testutil.RequireNoError(t, second.installVersion(first.readVersion()))
	testutil.RequireEqual(t, fileMap{"event": "1"}, readTree(t, second.path))
	second.writeFiles(fileMap{"event": "22"})
	testutil.RequireNoError(t, first.installVersion(second.readVersion()))
	testutil.RequireEqual(t, fileMap{"event": "22", "Render Files/frame": "rendered", ".DS_Store": "", ".lock": ""}, readTree(t, first.path))
}

func TestBundleIsNotReplacedWhileAProgramUsesOrChangesIt(t *testing.T) {
	first, second := createFixtures(t)
	value := prepareUpdate(first, second)
	expected := readTree(t, second.path)
	reader, err := os.Open(second.getPath("media/clip"))
	testutil.RequireNoError(t, err)
	testutil.RequireErrorIs(t, localfs.ErrInUse, second.installVersion(value))
	testutil.RequireNoError(t, reader.Close())

	expected["event/data"] = "saved during the swap"
	second.parent.hook = func(operation string) error {
		if operation == "Exchange" {
			second.parent.hook = nil
			second.writeFiles(fileMap{"event/data": expected["event/data"]})
		}
		return nil
	}
	testutil.RequireErrorIs(t, localfs.ErrChanged, second.installVersion(value))
	testutil.RequireEqual(t, expected, readTree(t, second.path))
}

func TestSaveDuringASwapKeepsTheNameWhileAnUnchangedMemberIsOpen(t *testing.T) {
	first, second := createFixtures(t)
	value := prepareUpdate(first, second)
	expected := readTree(t, second.path)
	expected["event/data"] = "saved during the swap"
	second.parent.hook = func(operation string) error {
		if operation != "Exchange" {
			return nil
		}
		second.parent.hook = nil
		second.writeFiles(fileMap{"event/data": expected["event/data"]})
		reader, err := os.Open(second.getPath("media/clip"))
		t.Cleanup(func() { reader.Close() })
		return err
	}
	testutil.RequireErrorIs(t, localfs.ErrChanged, second.installVersion(value))
	testutil.RequireEqual(t, expected, readTree(t, second.path))
}

func TestUnchangedMemberThatIsOpenedWhileItIsLinkedPreventsTheSwap(t *testing.T) {
	first, second := createFixtures(t)
	value := prepareUpdate(first, second)
	expected := readTree(t, second.path)
	second.parent.hook = func(operation string) error {
		if operation != "Link" {
			return nil
		}
		second.parent.hook = nil
		file, err := os.OpenFile(second.getPath("media/clip"), os.O_RDWR, 0)
		t.Cleanup(func() { file.Close() })
		return err
	}
	testutil.RequireErrorIs(t, localfs.ErrInUse, second.installVersion(value))
	testutil.RequireEqual(t, expected, readTree(t, second.path))
}

func TestCrashAtEachStepOfASwapLeavesAWholeVersion(t *testing.T) {
	first, second := createFixtures(t)
	value := prepareUpdate(first, second)
	before, after := readTree(t, second.path), readTree(t, first.path)
	after["removed/Render Files/frame"] = "local"
	var snapshots []string
	second.parent.hook = func(string) error {
		snapshots = append(snapshots, filepath.Join(t.TempDir(), "copy"))
		testutil.RunProgram(t, "cp", "-a", second.path, snapshots[len(snapshots)-1])
		return nil
	}
	testutil.RequireNoError(t, second.installVersion(value))
	outcomes := map[string]bool{}
	for _, snapshot := range snapshots {
		outcomes[fmt.Sprint(second.cleanUpDirectory(snapshot))] = true
	}
	testutil.RequireEqual(t, map[string]bool{fmt.Sprint(before): true, fmt.Sprint(after): true}, outcomes)
}

func TestIgnoredMemberKeepsABundleFromBeingRemoved(t *testing.T) {
	_, f := createFixtures(t)
	f.writeFiles(fileMap{"event": "1", "Render Files/frame": "local", ".DS_Store": ""})
	info, err := f.Stat(f.getLocation(), nil)
	testutil.RequireNoError(t, err)
	testutil.RequireErrorText(t, "Render Files/frame", f.Remove(f.getLocation(), info.StatSignature))
	testutil.RequireNoError(t, os.Remove(f.getPath("Render Files/frame")))
	testutil.RequireNoError(t, f.Remove(f.getLocation(), info.StatSignature))
	testutil.RequireEqual(t, fileMap{}, readTree(t, f.path))
}

func TestBundleWithAPeerDirectoryIsNotRead(t *testing.T) {
	f, _ := createFixtures(t)
	f.writeFiles(fileMap{"event": "1"})
	f.writeFiles(fileMap{"peer/device.key": "secret", "peer/peer.lock": ""})
	_, err := f.Stat(f.getLocation(), nil)
	testutil.RequireErrorText(t, "secret keys", err)
}

// inodelessDirectory reports what exFAT does: no inode number, and no ctime of its own.
type inodelessDirectory struct{ localfs.Directory }

type inodelessFile struct{ localfs.File }

func removeInode(info localfs.Info, err error) (localfs.Info, error) {
	info.Inode, info.FileID, info.ChangeTime = 0, 0, info.ModTime
	return info, err
}

func (f inodelessFile) Stat() (localfs.Info, error) { return removeInode(f.File.Stat()) }

func (d inodelessDirectory) Stat(name string) (localfs.Info, error) {
	return removeInode(d.Directory.Stat(name))
}

func (d inodelessDirectory) OpenDirectory(name string) (localfs.Directory, error) {
	child, err := d.Directory.OpenDirectory(name)
	return inodelessDirectory{child}, err
}

func (d inodelessDirectory) OpenFile(name string) (localfs.File, error) {
	file, err := d.Directory.OpenFile(name)
	return inodelessFile{file}, err
}

func TestMembersThatTradeNamesOnADiskWithoutInodesAreReadAgain(t *testing.T) {
	first, second := createFixtures(t)
	first.parent.Directory = inodelessDirectory{first.parent.Directory}
	writeFrames := func(files fileMap) {
		first.writeFiles(files)
		for name := range files {
			testutil.RequireNoError(t, os.Chtimes(first.getPath(name), time.Time{}, time.Unix(1000, 0)))
		}
	}
	writeFrames(fileMap{"frame1": "A", "frame2": "B"})
	first.readVersion()
	before, _ := first.Stat(first.getLocation(), nil)
	writeFrames(fileMap{"frame1": "B", "frame2": "A"})
	first.Handler = NewHandler(first.options)
	after, _ := first.Stat(first.getLocation(), nil)
	testutil.RequireIdentical(t, "stamps are equal", false, before.StatSignature == after.StatSignature)
	testutil.RequireNoError(t, second.installVersion(first.readVersion()))
	testutil.RequireEqual(t, fileMap{"frame1": "B", "frame2": "A"}, readTree(t, second.path))
}

func TestBundlesThatTradeNamesOnADiskWithoutInodesAreReadAgain(t *testing.T) {
	f, _ := createFixtures(t)
	f.parent.Directory = inodelessDirectory{f.parent.Directory}
	readNamed := func(name string) claim.Content {
		at := leaf.Location{Parent: f.parent, Name: name, Path: name}
		info, err := f.Stat(at, nil)
		testutil.RequireNoError(t, err)
		value, err := f.Read(t.Context(), at, leaf.ReadOptions{Expected: info.StatSignature}, f.writer)
		testutil.RequireNoError(t, err)
		return value
	}
	renameBundle := func(name, newName string) {
		testutil.RequireNoError(t, os.Rename(filepath.Join(f.path, name), filepath.Join(f.path, newName)))
	}
	for _, event := range []string{"A", "B"} {
		f.writeFiles(fileMap{"event": event, "clip": "equal in both bundles"})
		for _, member := range []string{"event", "clip"} {
			testutil.RequireNoError(t, os.Chtimes(f.getPath(member), time.Time{}, time.Unix(1000, 0)))
		}
		renameBundle(libraryName, event+".fcpbundle")
	}
	versionA, versionB := readNamed("A.fcpbundle"), readNamed("B.fcpbundle")
	renameBundle("A.fcpbundle", libraryName)
	renameBundle("B.fcpbundle", "A.fcpbundle")
	renameBundle(libraryName, "B.fcpbundle")
	f.writer.byteCount.Store(0)
	testutil.RequireEqual(t, versionB, readNamed("A.fcpbundle"))
	// Both caches now have the members of versionB, so they no longer show the twins to a new handler.
	f.Handler = NewHandler(f.options)
	testutil.RequireEqual(t, versionA, readNamed("B.fcpbundle"))
	testutil.RequireIdentical(t, "bytes read", int64(2), f.writer.byteCount.Load())
}

func TestIgnoredTwinOfAMemberDoesNotPreventAnExchange(t *testing.T) {
	_, f := createFixtures(t)
	f.parent.Directory = inodelessDirectory{f.parent.Directory}
	for _, member := range []string{"timeline", "Render Files/frame"} {
		f.writeFiles(fileMap{member: "1"})
		testutil.RequireNoError(t, os.Chtimes(f.getPath(member), time.Time{}, time.Unix(1000, 0)))
	}
	info, err := f.Stat(f.getLocation(), nil)
	testutil.RequireNoError(t, errors.Join(err, f.CheckIdle(f.getLocation(), info.StatSignature)))
}

func TestExecutableBitsAreAChangeUnlessAllFilesGetThem(t *testing.T) {
	f, _ := createFixtures(t)
	f.writeFiles(fileMap{"timeline": "1", "script": "2"})
	original := f.readVersion()
	testutil.RunProgram(t, "chmod", "-R", "+x", f.getPath(""))
	testutil.RequireEqual(t, original, f.readVersion())
	testutil.RequireNoError(t, os.Chmod(f.getPath("timeline"), 0o644))
	testutil.RequireIdentical(t, "the version is unchanged", false, original == f.readVersion())
}

func TestBundleWithIgnoredMembersIsUnchangedForAnEmptyStore(t *testing.T) {
	first, second := createFixtures(t)
	first.writeFiles(fileMap{"event": "1", "Render Files/frame": "rendered"})
	testutil.RequireNoError(t, second.installVersion(first.readVersion()))
	wiped, _ := createFixtures(t)
	second.options.Project, second.options.Store, second.writer = wiped.options.Project, wiped.options.Store, wiped.writer
	testutil.RequireEqual(t, first.known, second.readVersion())
}
