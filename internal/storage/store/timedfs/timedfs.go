// Package timedfs bounds the time that a caller waits for a disk.
//
// Each call runs in a goroutine of its own, with its own buffer. Once a call has timed out, or has failed while the disk
// fails its probe, the file system is offline for good: every call returns ErrOffline, and its files are closed as soon
// as the abandoned calls have returned. So no caller mistakes a missing or dead disk for a missing or damaged file.
package timedfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

// ErrOffline is the class of all errors of a file system that is offline. It wraps no error of the system.
var ErrOffline = errors.New("the disk is offline")

// FS is a vfs.FS. It is safe for concurrent use.
type FS struct {
	inner   vfs.FS
	timeout time.Duration
	probe   func() error
	queue   transferQueue
	// isSequential makes reads, writes and syncs pass through queue.
	isSequential atomic.Bool

	offline    context.Context //nolint:containedctx // It is a channel with a cause.
	setOffline context.CancelCauseFunc
	released   chan struct{}

	mutex sync.Mutex
	// startTimes has the running calls.
	startTimes map[*int]time.Time
	files      map[*io.Closer]bool
}

// New returns a file system whose calls may each take timeout. probe reads the disk through inner, and follows each failed call.
func New(inner vfs.FS, timeout time.Duration, probe func() error) *FS {
	f := &FS{inner: inner, timeout: timeout, probe: probe, released: make(chan struct{}), startTimes: map[*int]time.Time{}, files: map[*io.Closer]bool{}}
	f.offline, f.setOffline = context.WithCancelCause(context.Background())
	return f
}

// SerializeTransfers makes all later reads, writes and syncs run one at a time, as suits a rotational disk.
func (f *FS) SerializeTransfers() { f.isSequential.Store(true) }

// Fail takes the file system offline, unless it is already.
func (f *FS) Fail(cause error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.Cause() != nil {
		return
	}
	if f.setOffline(cause); len(f.startTimes) == 0 {
		go f.closeFiles()
	}
}

// Offline is closed once the file system is offline.
func (f *FS) Offline() <-chan struct{} { return f.offline.Done() }

// Cause returns the reason why the file system is offline, or nil.
func (f *FS) Cause() error {
	if f.offline.Err() == nil {
		return nil
	}
	return context.Cause(f.offline)
}

// Released is closed once the file system is offline, and has no running call and no open file.
func (f *FS) Released() <-chan struct{} { return f.released }

// GetStallTime returns the age of the oldest running call, or 0.
func (f *FS) GetStallTime() (longest time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, startTime := range f.startTimes {
		longest = max(longest, time.Since(startTime))
	}
	return longest
}

func (f *FS) newOfflineError() error { return fmt.Errorf("%w: %s", ErrOffline, f.Cause().Error()) }

// closeFiles runs once, when no call can use the files any more.
func (f *FS) closeFiles() {
	defer close(f.released)
	for file := range f.files {
		_ = (*file).Close()
	}
}

// start runs operation in the background, unless the file system is offline.
func (f *FS) start(operation func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.Cause() != nil {
		return
	}
	key := new(int)
	f.startTimes[key] = time.Now()
	go func() {
		operation()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if delete(f.startTimes, key); len(f.startTimes) == 0 && f.Cause() != nil {
			go f.closeFiles()
		}
	}()
}

// Call runs operation, which uses the disk directly. After ErrOffline it may still be running, so it must not share
// memory with its caller.
func Call[Result any](f *FS, operation func() (Result, error)) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	finished := make(chan outcome, 1)
	f.start(func() {
		result, err := operation()
		if err != nil && !errors.Is(err, io.EOF) && !platform.IsDiskFull(err) {
			if probeErr := f.probe(); probeErr != nil {
				f.Fail(probeErr)
			}
		}
		finished <- outcome{result, err}
	})
	timer := time.NewTimer(f.timeout)
	defer timer.Stop()
	select {
	case done := <-finished:
		if f.Cause() == nil {
			return done.result, done.err
		}
	case <-timer.C:
		f.Fail(fmt.Errorf("it has not responded for %s", f.timeout))
	case <-f.Offline():
	}
	return *new(Result), f.newOfflineError()
}

// Run is Call for an operation without a result.
func (f *FS) Run(operation func() error) error {
	_, err := Call(f, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// handle is an open file or lock.
type handle struct {
	fs    *FS
	inner io.Closer
}

func (f *FS) openHandle(open func() (io.Closer, error)) (*handle, error) {
	return Call(f, func() (*handle, error) {
		inner, err := open()
		if err != nil {
			return nil, err
		}
		opened := &handle{fs: f, inner: inner}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.files[&opened.inner] = true
		return opened, nil
	})
}

// Close does not wait for the disk. Only a sync tells whether written bytes are durable.
func (h *handle) Close() error {
	h.fs.start(func() {
		h.fs.mutex.Lock()
		isOpen := h.fs.files[&h.inner]
		delete(h.fs.files, &h.inner)
		h.fs.mutex.Unlock()
		if isOpen {
			_ = h.inner.Close()
		}
	})
	return nil
}

// HoldUntilOffline closes the result of acquire with the files.
func (f *FS) HoldUntilOffline(acquire func() (io.Closer, error)) error {
	_, err := f.openHandle(acquire)
	return err
}

// Lock implements vfs.FS.
func (f *FS) Lock(name string) (io.Closer, error) {
	lock, err := f.openHandle(func() (io.Closer, error) { return f.inner.Lock(name) })
	if err != nil {
		return nil, err
	}
	return lock, nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.inner.Create(name, category) })
}

// Open implements vfs.FS.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.inner.Open(name, options...) })
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.inner.OpenReadWrite(name, category, options...) })
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.inner.OpenDir(name) })
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.inner.ReuseForWrite(oldName, newName, category) })
}

// Link implements vfs.FS.
func (f *FS) Link(oldName, newName string) error {
	return f.Run(func() error { return f.inner.Link(oldName, newName) })
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error { return f.Run(func() error { return f.inner.Remove(name) }) }

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	return f.Run(func() error { return f.inner.RemoveAll(name) })
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	return f.Run(func() error { return f.inner.Rename(oldName, newName) })
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(name string, mode os.FileMode) error {
	return f.Run(func() error { return f.inner.MkdirAll(name, mode) })
}

// List implements vfs.FS.
func (f *FS) List(name string) ([]string, error) {
	return Call(f, func() ([]string, error) { return f.inner.List(name) })
}

// Stat implements vfs.FS.
func (f *FS) Stat(name string) (vfs.FileInfo, error) {
	return Call(f, func() (vfs.FileInfo, error) { return f.inner.Stat(name) })
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	return Call(f, func() (vfs.DiskUsage, error) { return f.inner.GetDiskUsage(name) })
}

// PathBase implements vfs.FS.
func (f *FS) PathBase(path string) string { return f.inner.PathBase(path) }

// PathJoin implements vfs.FS.
func (f *FS) PathJoin(elements ...string) string { return f.inner.PathJoin(elements...) }

// PathDir implements vfs.FS.
func (f *FS) PathDir(path string) string { return f.inner.PathDir(path) }

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.inner }
