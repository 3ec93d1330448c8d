package localfs

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

// osDirectory confines its operations with os.Root. That alone would follow a symlink to a sibling,
// so each open also checks that it got the entry itself.
type osDirectory struct {
	root *os.Root
	// self is the same directory, for the system calls that os.Root lacks.
	self *os.File
	// createMutex keeps concurrent creates from spinning on the kernel's lock of the directory.
	createMutex sync.Mutex
	// hasStableInodes is a property of the file system.
	hasStableInodes bool
	// topPath is that of the highest opened ancestor on the same volume, which isOnNetworkDrive describes.
	topPath          string
	isOnNetworkDrive bool
	// lacksExclusiveRename is set once the file system has refused a rename that replaces nothing.
	lacksExclusiveRename atomic.Bool
}

type osFile struct {
	*os.File
	hasStableInodes bool
	// closeWatched is nil unless the file has a ReadWatch, and then closes it.
	closeWatched func() error
}

func (f osFile) Close() error {
	if f.closeWatched != nil {
		return f.closeWatched()
	}
	return f.File.Close()
}

func (d *osDirectory) openUnwatched(name string) (osFile, error) {
	file, err := d.openForReading(name)
	return osFile{File: file, hasStableInodes: d.hasStableInodes}, err
}

// setFileID also sets Inode if the file system keeps that number for the life of the entry.
func (i *Info) setFileID(fileID uint64, isStable bool) {
	if i.FileID = fileID; isStable {
		i.Inode = fileID
	}
}

// Open opens a directory of the operating system. path itself may contain symlinks.
func Open(path string) (Directory, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	return wrapRoot(root, nil)
}

// wrapRoot takes a nil parent for the highest opened directory of a volume.
func wrapRoot(root *os.Root, parent *osDirectory) (Directory, error) {
	self, err := root.Open(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	d := &osDirectory{root: root, self: self, hasStableInodes: hasStableInodes(self)}
	if parent == nil {
		d.topPath, d.isOnNetworkDrive = root.Name(), isOnNetworkDrive(self)
	} else {
		d.topPath, d.isOnNetworkDrive = parent.topPath, parent.isOnNetworkDrive
	}
	return d, nil
}

func (d *osDirectory) Close() error { return errors.Join(d.self.Close(), d.root.Close()) }

func (d *osDirectory) ListNames() ([]string, error) {
	listing, err := d.root.Open(".")
	if err != nil {
		return nil, err
	}
	defer listing.Close()
	return listing.Readdirnames(0)
}

func (d *osDirectory) OpenDirectory(name string) (Directory, error) {
	expected, err := d.Stat(name)
	if err != nil || !expected.IsDirectory() {
		return nil, cmp.Or(err, ErrChanged)
	}
	root, err := d.root.OpenRoot(name)
	if err != nil {
		return nil, err
	}
	parent := d
	if self, err := (osFile{File: d.self}).Stat(); err != nil || expected.IsMountRoot || expected.Device != self.Device {
		parent = nil
	}
	child, err := wrapRoot(root, parent)
	if err != nil {
		return nil, err
	}
	if actual, err := child.Stat("."); err != nil || actual.FileID != expected.FileID {
		return nil, errors.Join(cmp.Or(err, ErrChanged), child.Close())
	}
	return child, nil
}

func (d *osDirectory) OpenFile(name string) (File, error) {
	file, err := d.openUnobserved(name)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err != nil || info.Kind != KindFile {
		return nil, errors.Join(cmp.Or(err, ErrChanged), file.Close())
	}
	return file, nil
}

func (d *osDirectory) CreateFile(name string, isExecutable bool) (File, error) {
	mode := fs.FileMode(0o666)
	if isExecutable {
		mode = fs.ModePerm
	}
	d.createMutex.Lock()
	defer d.createMutex.Unlock()
	file, err := d.root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	return osFile{File: file, hasStableInodes: d.hasStableInodes}, err
}

func (d *osDirectory) CopyMetadata(name, source string) error {
	current, currentErr := d.root.Lstat(name)
	template, err := d.root.Lstat(source)
	if err = cmp.Or(currentErr, err); err != nil || !platform.GetFileType(current).IsRegular() || !platform.GetFileType(template).IsRegular() {
		return err
	}
	// The attributes come first, because setting them needs write permission.
	err = d.copyGroupAndAttributes(name, source)
	return errors.Join(err, d.root.Chmod(name, selectMode(template.Mode(), current.Mode()&0o100 != 0)))
}

func (d *osDirectory) SetExecutable(name string, isExecutable bool) error {
	current, err := d.root.Lstat(name)
	if err != nil || !platform.GetFileType(current).IsRegular() {
		return cmp.Or(err, ErrChanged)
	}
	return d.root.Chmod(name, selectMode(current.Mode(), isExecutable))
}

// selectMode keeps the read and write permissions of template. Whoever can read an executable can execute it.
func selectMode(template fs.FileMode, isExecutable bool) fs.FileMode {
	mode := template & 0o666
	if isExecutable {
		mode |= mode & 0o444 >> 2
	}
	return mode
}

func (d *osDirectory) Sync() error { return platform.SyncDirectory(d.self) }

func (d *osDirectory) ReadSymlink(name string) (string, error) {
	target, err := d.root.Readlink(name)
	return filepath.ToSlash(target), err
}

func (d *osDirectory) CreateDirectory(name string) error { return d.root.Mkdir(name, fs.ModePerm) }

func (d *osDirectory) CreateSymlink(name, target string) error {
	err := d.root.Symlink(filepath.FromSlash(target), name)
	if errors.Is(err, errNoSymlinks) {
		return errors.ErrUnsupported
	}
	return err
}

func (d *osDirectory) SetTimes(name string, accessTime, modTime time.Time) error {
	return d.root.Chtimes(name, accessTime, modTime)
}

func (d *osDirectory) GetFreeBytes() (int64, error) {
	usage, err := vfs.Default.GetDiskUsage(d.root.Name())
	return int64(usage.AvailBytes), err
}

func wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: name, Err: err}
}
