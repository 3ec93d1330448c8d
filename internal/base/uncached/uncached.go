// Package uncached reads files from their storage medium instead of the operating system's page cache,
// so that a verification checks the bytes that a restart would find. It cannot bypass a cache inside a
// drive, a hypervisor or a file server.
package uncached

import (
	"io"
	"io/fs"
	"os"
	"unsafe"

	pool "github.com/libp2p/go-buffer-pool"
)

const (
	// alignment applies to the offset, the length and the buffer address of each system call.
	alignment = 4096
	// maxReadSize bounds one system call. With the padding for alignment, its buffer takes 4 MiB.
	maxReadSize = 4<<20 - alignment
)

// File is a read-only file. Each byte that it returns was read from the medium after Open, so open the
// file again for each verification. The system does not read ahead: use buffers of 1 MiB or more.
type File struct {
	file     *os.File
	offset   int64 // of the next Read
	cacheErr error
}

// Open opens the regular file at path.
func Open(path string) (*File, error) {
	file, err := openFile(path)
	if err != nil {
		return nil, err
	}
	return &File{file: file, cacheErr: evictDeviceCache(file)}, nil
}

// GetCacheError returns the reason if, as an exception, reads may come from the cache of the file's block device.
func (f *File) GetCacheError() error { return f.cacheErr }

// Stat describes the open file.
func (f *File) Stat() (fs.FileInfo, error) { return f.file.Stat() }

// Close closes the file. No read may be running.
func (f *File) Close() error { return f.file.Close() }

// Read implements io.Reader.
func (f *File) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	return count, err
}

// ReadAt implements io.ReaderAt for any offset and length. It is safe for concurrent use.
func (f *File) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if offset < 0 {
		return 0, &fs.PathError{Op: "read", Path: f.file.Name(), Err: fs.ErrInvalid}
	}
	pooled := pool.Get(min(roundUp(len(buffer))+alignment, maxReadSize) + alignment)
	defer pool.Put(pooled)
	aligned := pooled[-uintptr(unsafe.Pointer(&pooled[0]))%alignment:][:len(pooled)-alignment]
	for count < len(buffer) {
		position := offset + int64(count)
		skippedSize := int(position % alignment)
		blocks := aligned[:min(roundUp(skippedSize+len(buffer)-count), len(aligned))]
		readSize, err := readBlocks(f.file, blocks, position-int64(skippedSize))
		if err != nil {
			return count, &fs.PathError{Op: "read", Path: f.file.Name(), Err: err}
		}
		if readSize <= skippedSize {
			return count, io.EOF
		}
		count += copy(buffer[count:], blocks[skippedSize:readSize])
	}
	return count, nil
}

func roundUp(size int) int { return (size + alignment - 1) / alignment * alignment }
