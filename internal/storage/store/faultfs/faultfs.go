// Package faultfs is an in-memory vfs.FS for tests. It injects errors and wrong bytes, has a limited
// capacity, and produces the state of a disk after a process crash or a power loss.
//
// The model is the weakest that POSIX allows. File data is durable only after an fsync of the file, and
// a name only after an fsync of its directory. As on Linux, data that a failed fsync did not write
// stays readable, but no later fsync writes it.
package faultfs

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const defaultCapacity = 1 << 40

// FS implements vfs.FS and is safe for concurrent use. Relative paths start at the root.
type FS struct {
	injector atomic.Pointer[Injector]

	mutex       sync.Mutex
	root        *node
	capacity    int64
	lockedPaths map[string]bool
	openFiles   map[*file]bool
}

// New returns an empty file system without faults.
func New() *FS { return newFS(newDirectory(), defaultCapacity) }

func newFS(root *node, capacity int64) *FS {
	return &FS{root: root, capacity: capacity, lockedPaths: map[string]bool{}, openFiles: map[*file]bool{}}
}

func cleanPath(name string) string { return path.Clean("/" + filepath.ToSlash(name)) }

func newPathError(name string, err error) error {
	return &fs.PathError{Op: "access", Path: name, Err: err}
}

func (f *FS) findNodeLocked(name string) (*node, error) {
	current := f.root
	for component := range strings.FieldsFuncSeq(cleanPath(name), func(r rune) bool { return r == '/' }) {
		if current = current.children[component]; current == nil {
			return nil, newPathError(name, fs.ErrNotExist)
		}
	}
	return current, nil
}

func (f *FS) findParentLocked(name string) (parent *node, baseName string, err error) {
	directoryName, baseName := path.Split(cleanPath(name))
	if parent, err = f.findNodeLocked(directoryName); err == nil && !parent.isDirectory() {
		err = newPathError(name, syscall.ENOTDIR)
	}
	return parent, baseName, err
}

// runOperation consults the injector and then calls apply under the mutex.
func (f *FS) runOperation(kind OperationKind, name string, apply func() error) error {
	if err := f.inject(Operation{Kind: kind, Path: name}); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return apply()
}

// openFile opens the node at name. If there is none, or shouldReplace is set, OperationCreate links a new one.
func (f *FS) openFile(kind OperationKind, name string, shouldReplace bool) (opened vfs.File, err error) {
	err = f.runOperation(kind, name, func() error {
		target, err := f.findNodeLocked(name)
		if kind == OperationCreate && (err != nil || shouldReplace) {
			target = &node{}
			err = f.linkLocked(name, target)
		}
		if err == nil {
			handle := &file{fs: f, node: target, path: name}
			f.openFiles[handle], opened = true, handle
		}
		return err
	})
	return opened, err
}

func (f *FS) linkLocked(name string, target *node) error {
	parent, baseName, err := f.findParentLocked(name)
	if err == nil {
		parent.changeEntries(entryChange{addedName: baseName, added: target})
	}
	return err
}

// Create implements vfs.FS.
func (f *FS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(OperationCreate, name, true)
}

// Open implements vfs.FS.
func (f *FS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(OperationOpen, name, false)
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(OperationCreate, name, false)
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) { return f.Open(name) }

// Link implements vfs.FS.
func (f *FS) Link(oldName, newName string) error {
	return f.runOperation(OperationCreate, newName, func() error {
		target, err := f.findNodeLocked(oldName)
		if err != nil {
			return err
		}
		return f.linkLocked(newName, target)
	})
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	return f.runOperation(OperationRemove, name, func() error {
		target, err := f.findNodeLocked(name)
		if err != nil {
			return err
		}
		if len(target.children) > 0 {
			return newPathError(name, syscall.ENOTEMPTY)
		}
		parent, baseName, _ := f.findParentLocked(name)
		parent.changeEntries(entryChange{removedName: baseName})
		return nil
	})
}

// RemoveAll implements vfs.FS. Like os.RemoveAll, it is not atomic.
func (f *FS) RemoveAll(name string) error {
	children, err := f.List(name)
	if err != nil {
		return nil //nolint:nilerr // List fails only for a missing path, which RemoveAll accepts
	}
	for _, child := range children {
		if err := f.RemoveAll(path.Join(name, child)); err != nil {
			return err
		}
	}
	return f.Remove(name)
}

// Rename implements vfs.FS. Within one directory it is atomic across a power loss.
func (f *FS) Rename(oldName, newName string) error {
	return f.runOperation(OperationRename, newName, func() error {
		target, err := f.findNodeLocked(oldName)
		if err != nil {
			return err
		}
		oldParent, oldBaseName, _ := f.findParentLocked(oldName)
		newParent, newBaseName, err := f.findParentLocked(newName)
		if err != nil {
			return err
		}
		if oldParent != newParent {
			oldParent.changeEntries(entryChange{removedName: oldBaseName})
			oldBaseName = ""
		}
		newParent.changeEntries(entryChange{removedName: oldBaseName, addedName: newBaseName, added: target})
		return nil
	})
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(name string, _ fs.FileMode) error {
	if _, err := f.Stat(name); err == nil {
		return nil
	}
	if err := f.MkdirAll(path.Dir(cleanPath(name)), 0); err != nil {
		return err
	}
	return f.runOperation(OperationCreate, name, func() error {
		if _, err := f.findNodeLocked(name); err == nil {
			return nil
		}
		return f.linkLocked(name, newDirectory())
	})
}

// Lock implements vfs.FS.
func (f *FS) Lock(name string) (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if name = cleanPath(name); f.lockedPaths[name] {
		return nil, newPathError(name, syscall.EAGAIN)
	}
	f.lockedPaths[name] = true
	return fileLock{f, name}, nil
}

type fileLock struct {
	fs   *FS
	path string
}

func (l fileLock) Close() error {
	l.fs.mutex.Lock()
	defer l.fs.mutex.Unlock()
	delete(l.fs.lockedPaths, l.path)
	return nil
}

// visitNode calls visit under the mutex, without consulting the injector.
func (f *FS) visitNode(name string, visit func(*node)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target, err := f.findNodeLocked(name)
	if err == nil {
		visit(target)
	}
	return err
}

// List implements vfs.FS. The names are sorted.
func (f *FS) List(name string) (names []string, err error) {
	err = f.visitNode(name, func(directory *node) { names = slices.Sorted(maps.Keys(directory.children)) })
	return names, err
}

// Stat implements vfs.FS.
func (f *FS) Stat(name string) (info vfs.FileInfo, err error) {
	err = f.visitNode(name, func(target *node) { info = newFileInfo(name, target) })
	return info, err
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	used := f.countUsedBytesLocked()
	return vfs.DiskUsage{AvailBytes: uint64(max(f.capacity-used, 0)), TotalBytes: uint64(f.capacity), UsedBytes: uint64(used)}, nil
}

// PathBase implements vfs.FS.
func (*FS) PathBase(name string) string { return path.Base(filepath.ToSlash(name)) }

// PathJoin implements vfs.FS.
func (*FS) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*FS) PathDir(name string) string { return path.Dir(filepath.ToSlash(name)) }

// Unwrap implements vfs.FS.
func (*FS) Unwrap() vfs.FS { return nil }
