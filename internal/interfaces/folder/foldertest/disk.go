package foldertest

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Rules selects the behavior of another file system.
type Rules struct {
	// IsMacOS ignores letter case and Unicode form, and lists names in form NFD, like HFS+.
	IsMacOS bool
	// IsWindows ignores letter case, refuses reserved names, and has no symlinks, executable bits,
	// holes, extended attributes or atomic exchange.
	IsWindows bool
	// HasCoarseTimes keeps only an mtime, in steps of two seconds, like FAT.
	HasCoarseTimes bool
	// LacksStableInodes reports no inode numbers, as localfs does on FAT.
	LacksStableInodes bool
}

// Hook runs before an operation, which fails with its error. operation is the name of a method of
// localfs.Directory, "ReadFile", "WriteFile" or "SyncFile". path is relative to the root.
type Hook func(operation, path string) error

// Disk applies rules and injects faults on top of a real directory.
type Disk struct {
	Rules
	// FreeBytes replaces the real free space unless it is zero.
	FreeBytes atomic.Int64
	// MountPoint is the path of a directory that is on another device, or nil.
	MountPoint atomic.Pointer[string]
	hook       atomic.Pointer[Hook]

	// unsyncedFiles has the inodes of created files before their fsync.
	unsyncedFiles sync.Map
	// unsyncedNames has the paths that were created or renamed to since the fsync of their directory.
	unsyncedNames sync.Map
}

// SetHook installs hook. Nil removes it.
func (d *Disk) SetHook(hook Hook) { d.hook.Store(&hook) }

func (d *Disk) runHook(operation, path string) error {
	if hook := d.hook.Load(); hook != nil && *hook != nil {
		return (*hook)(operation, path)
	}
	return nil
}

// OpenRoot is a value for folder.Options.OpenRoot.
func (d *Disk) OpenRoot(path string) (localfs.Directory, error) {
	root, err := localfs.Open(path)
	return &directory{Directory: root, disk: d}, err
}

// DropUnsynced does to tree what a power cut may do: it empties the files that were created without
// an fsync, and removes every second name that was added without an fsync of its directory.
func (d *Disk) DropUnsynced(tree Tree) {
	root, err := localfs.Open(tree.Root)
	testutil.RequireNoError(tree.T, err)
	defer root.Close()
	snapshot, err := tree.ReadSnapshot()
	testutil.RequireNoError(tree.T, err)
	for index, path := range slices.Sorted(maps.Keys(snapshot)) {
		info, err := root.Stat(path)
		testutil.RequireNoError(tree.T, err)
		if _, isUnsynced := d.unsyncedFiles.Load(info.Inode); isUnsynced && !info.IsDirectory() {
			tree.WriteFile(path, "")
		}
		if _, isUnsynced := d.unsyncedNames.Load(path); isUnsynced && index%2 == 0 {
			tree.RemovePath(path)
		}
	}
}

func (d *Disk) adjustInfo(path string, info localfs.Info) localfs.Info {
	if mountPoint := d.MountPoint.Load(); mountPoint != nil && slashpath.Contains(*mountPoint, path) {
		info.Device++
	}
	if d.LacksStableInodes {
		info.Inode = 0
	}
	if d.HasCoarseTimes {
		info.ModTime -= info.ModTime % int64(2*time.Second)
		info.ChangeTime = info.ModTime
	}
	info.IsExecutable = info.IsExecutable && !d.IsWindows
	return info
}

type file struct {
	localfs.File
	disk *Disk
	path string
}

func (f *file) Stat() (localfs.Info, error) {
	info, err := f.File.Stat()
	return f.disk.adjustInfo(f.path, info), err
}

func (f *file) Read(buffer []byte) (int, error) {
	if err := f.disk.runHook("ReadFile", f.path); err != nil {
		return 0, err
	}
	return f.File.Read(buffer)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.disk.runHook("WriteFile", f.path); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *file) Sync() error {
	info, err := f.File.Stat()
	if err = cmp.Or(err, f.disk.runHook("SyncFile", f.path)); err != nil {
		return err
	}
	f.disk.unsyncedFiles.Delete(info.Inode)
	return f.File.Sync()
}

func (f *file) HasHoles() bool { return !f.disk.IsWindows && f.File.HasHoles() }
