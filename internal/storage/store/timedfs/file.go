package timedfs

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	pool "github.com/libp2p/go-buffer-pool"
)

// Reader is a file that is only read.
type Reader interface {
	io.ReaderAt
	io.Closer
}

type reader struct {
	*handle
	source Reader
}

type file struct {
	reader
	inner vfs.File
}

// OpenReader is Open for a file that open gets from the disk directly.
func (f *FS) OpenReader(open func() (Reader, error)) (Reader, error) {
	opened, err := f.openHandle(func() (io.Closer, error) { return open() })
	if err != nil {
		return nil, err
	}
	source, _ := opened.inner.(Reader)
	return reader{opened, source}, nil
}

func (f *FS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	opened, err := f.openHandle(func() (io.Closer, error) { return open() })
	if err != nil {
		return nil, err
	}
	inner, _ := opened.inner.(vfs.File)
	return file{reader{opened, inner}, inner}, nil
}

// transfer calls operation with a buffer of size bytes, which prepare fills and finish reads.
func (h *handle) transfer(offset int64, size int, prepare func([]byte), operation func([]byte) (int, error), finish func([]byte)) (int, error) {
	if h.fs.isSequential.Load() {
		if !h.fs.queue.waitForTurn(extent{h, offset, offset + int64(size)}, h.fs.Offline()) {
			return 0, h.fs.newOfflineError()
		}
		defer h.fs.queue.endTurn()
	}
	buffer := pool.Get(size)
	prepare(buffer)
	count, err := Call(h.fs, func() (int, error) { return operation(buffer) })
	if !errors.Is(err, ErrOffline) {
		finish(buffer[:count])
		pool.Put(buffer)
	}
	return count, err
}

func (h *handle) read(destination []byte, offset int64, operation func([]byte) (int, error)) (int, error) {
	return h.transfer(offset, len(destination), func([]byte) {}, operation, func(data []byte) { copy(destination, data) })
}

func (h *handle) write(data []byte, offset int64, operation func([]byte) (int, error)) (int, error) {
	return h.transfer(offset, len(data), func(buffer []byte) { copy(buffer, data) }, operation, func([]byte) {})
}

// UseDescriptor calls operation, which needs the descriptor of target, with the bounds of a write of data at offset.
// data may be nil, and target need not belong to an FS.
func UseDescriptor(target vfs.File, data []byte, offset int64, operation func(target vfs.File, data []byte) error) error {
	timed, isTimed := target.(file)
	if !isTimed {
		return operation(target, data)
	}
	_, err := timed.write(data, offset, func(buffer []byte) (int, error) { return 0, operation(timed.inner, buffer) })
	return err
}

// Unwrap returns the file below target, for use within an operation of UseDescriptor on the same FS.
func Unwrap(target vfs.File) vfs.File {
	if timed, isTimed := target.(file); isTimed {
		return timed.inner
	}
	return target
}

func (r reader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.read(buffer, offset, func(own []byte) (int, error) { return r.source.ReadAt(own, offset) })
}

func (f file) Read(buffer []byte) (int, error) { return f.read(buffer, 0, f.inner.Read) }

func (f file) Write(data []byte) (int, error) { return f.write(data, 0, f.inner.Write) }

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	return f.write(data, offset, func(own []byte) (int, error) { return f.inner.WriteAt(own, offset) })
}

func (f file) Sync() error {
	return UseDescriptor(f, nil, 0, func(inner vfs.File, _ []byte) error { return inner.Sync() })
}

func (f file) SyncData() error {
	return UseDescriptor(f, nil, 0, func(inner vfs.File, _ []byte) error { return inner.SyncData() })
}

func (f file) SyncTo(int64) (isFullSync bool, err error) { return true, f.SyncData() }

func (f file) Preallocate(offset, length int64) error {
	return f.fs.Run(func() error { return f.inner.Preallocate(offset, length) })
}

func (f file) Prefetch(int64, int64) error { return nil }

func (f file) Stat() (vfs.FileInfo, error) { return Call(f.fs, f.inner.Stat) }

// Fd gives no descriptor, because the file can be closed at any time. See UseDescriptor.
func (f file) Fd() uintptr { return vfs.InvalidFd }
