package store

import (
	"context"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

const indexRetryDelay = 100 * time.Millisecond

// indexFS is the file system that Pebble sees.
//
// Pebble retries a failed flush or compaction in a busy loop, so indexFS delays the retries. An error on
// its directory, MANIFEST or marker files makes Pebble panic, exit or never return from Open, so indexFS
// hides that error and fails the index instead. After a failure these files do not change and no file
// is removed, which leaves the index as a crash would.
type indexFS struct {
	vfs.FS
	failure       context.Context
	setFailure    context.CancelCauseFunc
	markCorrupt   func(error)
	backgroundErr atomic.Pointer[error] // of the last flush or compaction
	isClosing     atomic.Bool
	// isFlushAwaited is set during index.flush. Other flushes and compactions must not take the released ballast.
	isFlushAwaited atomic.Bool
	space          spacePolicy
	// isMixed keeps the evidence for errMixedIndex, which Pebble would remove.
	isMixed bool
}

func (f *indexFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if baseName := f.PathBase(name); strings.HasPrefix(baseName, "MANIFEST") || strings.HasPrefix(baseName, "marker") {
		f.runUnlessFailed(func() error {
			var isMoved bool
			isMoved, err = f.moveManifestMarker(name)
			if !isMoved && err == nil {
				file, err = f.FS.Create(name, category)
			}
			return err
		})
		if file == nil || err != nil {
			return vfs.NewMem().Create(baseName, category)
		}
		return metadataFile{file, f}, nil
	}
	if f.isClosing.Load() {
		return nil, fs.ErrClosed
	}
	if f.backgroundErr.Load() != nil {
		time.Sleep(indexRetryDelay)
	}
	if err := context.Cause(f.failure); err != nil {
		return nil, err
	}
	if isTable(name) && !f.isFlushAwaited.Load() && f.space.ballast.missingBytes.Load() > 0 && f.space.getFreeBytes() < tableSize {
		return nil, &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	return f.FS.Create(name, category)
}

func (f *indexFS) Open(name string, options ...vfs.OpenOption) (file vfs.File, err error) {
	if !isTable(name) {
		return f.FS.Open(name, options...)
	}
	err = f.readTable(func() (err error) {
		file, err = f.FS.Open(name, options...)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &tableFile{File: file, fs: f}, nil
}

// readTable marks the index corrupt if each attempt of operation fails with an I/O error.
func (f *indexFS) readTable(operation func() error) error {
	err := retryAfterMediumError(operation)
	if platform.IsMediumError(err) {
		f.markCorrupt(err)
	}
	return err
}

func (f *indexFS) Remove(name string) error {
	if err := context.Cause(f.failure); err != nil || f.isMixed {
		return err
	}
	return f.FS.Remove(name)
}

func (f *indexFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return metadataFile{directory, f}, nil
}

func (f *indexFS) Unwrap() vfs.FS { return f.FS }

func (f *indexFS) runUnlessFailed(operation func() error) {
	if f.failure.Err() != nil {
		return
	}
	if err := operation(); err != nil {
		f.setFailure(fmt.Errorf("write index metadata: %w", err))
	}
}

// metadataFile is a file whose errors fail the index and are not returned.
type metadataFile struct {
	vfs.File
	fs *indexFS
}

func (m metadataFile) Write(data []byte) (int, error) {
	m.fs.runUnlessFailed(func() error {
		_, err := m.File.Write(data)
		return err
	})
	return len(data), nil
}

func (m metadataFile) Sync() error {
	m.fs.runUnlessFailed(m.File.Sync)
	return nil
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }
