package faultfs

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
)

// OperationKind is the type of a file system call.
type OperationKind string

// The operation kinds. OperationSync covers files and directories.
const (
	OperationOpen   OperationKind = "open"
	OperationRead   OperationKind = "read"
	OperationCreate OperationKind = "create"
	OperationWrite  OperationKind = "write"
	OperationSync   OperationKind = "sync"
	OperationRename OperationKind = "rename"
	OperationRemove OperationKind = "remove"
)

// Operation is a call that is about to run.
type Operation struct {
	Kind OperationKind
	Path string
	// Offset and Length are set for reads and writes.
	Offset, Length int64
}

// IsMutation reports whether the operation can change the state that a crash leaves.
func (o Operation) IsMutation() bool { return o.Kind != OperationOpen && o.Kind != OperationRead }

// Injector runs before each operation, in the caller's goroutine and without a lock, so it may block or
// clone the file system. An error fails the operation; a failed write stores the first half of its data.
type Injector func(Operation) error

// ErrWrongBytes from an Injector makes a write succeed with its last bit flipped.
var ErrWrongBytes = errors.New("write stores wrong bytes")

// FailOnce returns an Injector that gives err to the first operation of this kind whose path contains pathPart.
func FailOnce(kind OperationKind, pathPart string, err error) Injector {
	var hasFailed atomic.Bool
	failAlways := FailAlways(kind, pathPart, err)
	return func(operation Operation) error {
		if failAlways(operation) != nil && !hasFailed.Swap(true) {
			return err
		}
		return nil
	}
}

// FailAlways is FailOnce for every such operation.
func FailAlways(kind OperationKind, pathPart string, err error) Injector {
	return func(operation Operation) error {
		if operation.Kind == kind && strings.Contains(operation.Path, pathPart) {
			return err
		}
		return nil
	}
}

// SetInjector replaces the injector; nil removes it.
func (f *FS) SetInjector(injector Injector) { f.injector.Store(&injector) }

func (f *FS) inject(operation Operation) error {
	if injector := f.injector.Load(); injector != nil && *injector != nil {
		if err := (*injector)(operation); err != nil {
			return newPathError(operation.Path, err)
		}
	}
	return nil
}

// SetCapacity sets the size of the disk. A write beyond it stores what fits and fails with ENOSPC.
func (f *FS) SetCapacity(byteCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.capacity = byteCount
}

// CountUsedBytes returns the total size of the files, including removed ones that are still open.
func (f *FS) CountUsedBytes() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.countUsedBytesLocked()
}

func (f *FS) countUsedBytesLocked() int64 {
	isCounted := map[*node]bool{}
	used := f.root.countBytes(isCounted)
	for handle := range f.openFiles {
		used += handle.node.countBytes(isCounted)
	}
	return used
}

// CountOpenFiles returns the number of open handles whose path contains pathPart.
func (f *FS) CountOpenFiles(pathPart string) (count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for handle := range f.openFiles {
		if strings.Contains(handle.path, pathPart) {
			count++
		}
	}
	return count
}

// ReadFile returns a copy of the current contents of a file.
func (f *FS) ReadFile(name string) (data []byte, err error) {
	err = f.visitNode(name, func(target *node) { data = bytes.Clone(target.data) })
	return data, err
}

// EditFile durably replaces the contents of a file by the result of edit, as a fault of the medium
// would. Open handles see the change.
func (f *FS) EditFile(name string, edit func(data []byte) []byte) error {
	return f.visitNode(name, func(target *node) {
		target.data = edit(target.data)
		target.durableData, target.unsyncedWrites = target.data, nil
		target.hasSeparateCopy = false
	})
}

// FlipBit inverts the lowest bit of the byte at offset.
func (f *FS) FlipBit(name string, offset int64) error {
	return f.EditFile(name, func(data []byte) []byte {
		data[offset] ^= 1
		return data
	})
}
