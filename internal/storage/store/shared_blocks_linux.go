package store

import (
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The definitions of linux/fiemap.h.
const (
	ioctlFiemap        = 0xc020660b
	fiemapExtentShared = 0x2000
)

// fiemap is struct fiemap with room for one extent.
type fiemap struct {
	start, length                      uint64
	flags, mappedCount, extentCount, _ uint32
	extent                             struct {
		_     [5]uint64
		flags uint32
		_     [3]uint32
	}
}

// canShareBlocks reports whether the file system at path is of a type that has FIDEDUPERANGE.
func canShareBlocks(path string) bool {
	var status unix.Statfs_t
	if unix.Statfs(path, &status) != nil {
		return false
	}
	fileSystem := uint32(status.Type)
	return fileSystem == unix.XFS_SUPER_MAGIC || fileSystem == unix.BTRFS_SUPER_MAGIC || fileSystem == unix.BCACHEFS_SUPER_MAGIC
}

// hasSharedBlocks reports whether another file uses the first extent of blocks.
func hasSharedBlocks(file vfs.File, blocks byteRange) bool {
	request := fiemap{start: uint64(blocks.start), length: uint64(blocks.end - blocks.start), extentCount: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), ioctlFiemap, uintptr(unsafe.Pointer(&request)))
	return errno == 0 && request.mappedCount == 1 && request.extent.flags&fiemapExtentShared != 0
}

// deduplicateRange replaces the blocks of destination by those of source at sourceOffset. It returns 0 if they differ.
func deduplicateRange(source uintptr, sourceOffset int64, destination vfs.File, blocks byteRange) (sharedBytes int64, err error) {
	request := unix.FileDedupeRange{
		Src_offset: uint64(sourceOffset), Src_length: uint64(blocks.end - blocks.start),
		Info: []unix.FileDedupeRangeInfo{{Dest_fd: int64(destination.Fd()), Dest_offset: uint64(blocks.start)}},
	}
	if err := unix.IoctlFileDedupeRange(int(source), &request); err != nil {
		return 0, err
	}
	if status := request.Info[0].Status; status < 0 {
		return 0, syscall.Errno(-status)
	}
	return int64(request.Info[0].Bytes_deduped), nil
}
