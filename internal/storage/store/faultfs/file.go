package faultfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file implements vfs.File.
type file struct {
	fs     *FS
	node   *node
	path   string
	offset int64
}

// runOperation calls apply under the mutex with the result of the injector.
func (f *file) runOperation(kind OperationKind, offset int64, length int, apply func(injected error) error) error {
	injected := f.fs.inject(Operation{Kind: kind, Path: f.path, Offset: offset, Length: int64(length)})
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if !f.fs.openFiles[f] {
		return newPathError(f.path, fs.ErrClosed)
	}
	return apply(injected)
}

func (f *file) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if !f.fs.openFiles[f] {
		return newPathError(f.path, fs.ErrClosed)
	}
	delete(f.fs.openFiles, f)
	return nil
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationRead, offset, len(buffer), func(injected error) error {
		if injected != nil {
			return injected
		}
		if count = copy(buffer, f.node.data[min(offset, int64(len(f.node.data))):]); count < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	if f.offset += int64(count); count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationWrite, offset, len(data), func(result error) error {
		stored := bytes.Clone(data)
		if errors.Is(result, ErrWrongBytes) {
			if result = nil; len(stored) > 0 {
				stored[len(stored)-1] ^= 1
			}
		} else if result != nil {
			stored = stored[:len(stored)/2]
		}
		maxLength := int64(len(f.node.data)) + max(f.fs.capacity-f.fs.countUsedBytesLocked(), 0)
		if offset+int64(len(stored)) > maxLength {
			stored, result = stored[:max(maxLength-offset, 0)], newPathError(f.path, syscall.ENOSPC)
		}
		f.node.writeData(dataWrite{offset, stored})
		count = len(stored)
		return result
	})
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) Sync() error {
	return f.runOperation(OperationSync, 0, 0, func(injected error) error {
		if injected == nil {
			f.node.makeDurable()
		} else {
			f.node.separateDurableData()
		}
		f.node.unsyncedWrites = nil
		return injected
	})
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return newFileInfo(f.path, f.node), nil
}

func (f *file) SyncData() error            { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)   { return false, nil }
func (*file) Preallocate(_, _ int64) error { return nil }
func (*file) Prefetch(_, _ int64) error    { return nil }
func (*file) Fd() uintptr                  { return vfs.InvalidFd }

// fileInfo implements vfs.FileInfo.
type fileInfo struct {
	name string
	size int64
	mode fs.FileMode
}

func newFileInfo(name string, target *node) fileInfo {
	info := fileInfo{name: path.Base(name), size: int64(len(target.data)), mode: 0o700}
	if target.isDirectory() {
		info.mode |= fs.ModeDir
	}
	return info
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) Mode() fs.FileMode    { return i.mode }
func (i fileInfo) IsDir() bool          { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
