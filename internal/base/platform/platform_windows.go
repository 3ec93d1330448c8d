package platform

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

// hasCode reports whether err is one of codes. No system call here returns a Unix constant such as
// syscall.EIO; only a simulated disk does.
func hasCode(err error, codes ...windows.Errno) bool {
	code, _ := errors.AsType[windows.Errno](err)
	return slices.Contains(codes, code)
}

func isInUse(err error) bool {
	return hasCode(err, windows.ERROR_SHARING_VIOLATION, windows.ERROR_ACCESS_DENIED)
}

// IsDiskFull reports whether a write failed for lack of space or quota.
func IsDiskFull(err error) bool {
	return hasCode(err, windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED, syscall.ENOSPC)
}

// IsMediumError reports whether a read failed on a bad sector or a checksum of the file system.
func IsMediumError(err error) bool {
	return hasCode(err, windows.ERROR_CRC, windows.ERROR_SECTOR_NOT_FOUND, windows.ERROR_READ_FAULT,
		windows.ERROR_IO_DEVICE, windows.ERROR_FILE_CORRUPT, windows.ERROR_DATA_CHECKSUM_ERROR, syscall.EIO)
}

// IsConnectionRefused reports whether a dial reached a port without a listener.
func IsConnectionRefused(err error) bool { return hasCode(err, windows.WSAECONNREFUSED) }

// ReopenFile opens file again by its handle, with other access rights and sharing. The caller closes the result.
func ReopenFile(file File, access, shareMode uint32) (handle windows.Handle, err error) {
	attributes := windows.OBJECT_ATTRIBUTES{RootDirectory: windows.Handle(file.Fd()), ObjectName: &windows.NTUnicodeString{}}
	attributes.Length = uint32(unsafe.Sizeof(attributes))
	err = windows.NtCreateFile(&handle, access|windows.SYNCHRONIZE, &attributes, &windows.IO_STATUS_BLOCK{}, nil, 0,
		shareMode, windows.FILE_OPEN, windows.FILE_SYNCHRONOUS_IO_NONALERT, 0, 0)
	if status, isStatus := errors.AsType[windows.NTStatus](err); isStatus {
		err = status.Errno()
	}
	return handle, err
}

// SyncDirectory makes the entries of directory durable, unless its file system has no such call. That
// needs the right to add entries, without which this process cannot have changed them.
func SyncDirectory(directory File) error { return SyncReopened(directory) }

// SyncReopened flushes file, which is open only for reading, through a second handle that may append. It does nothing
// if permissions, the medium or another program's sharing mode refuse that handle.
func SyncReopened(file File) error {
	handle, err := ReopenFile(file, windows.FILE_APPEND_DATA, windows.FILE_SHARE_READ|windows.FILE_SHARE_WRITE|windows.FILE_SHARE_DELETE)
	if err == nil {
		defer windows.CloseHandle(handle) //nolint:errcheck // Nothing was written through it.
		err = windows.FlushFileBuffers(handle)
	}
	if isInUse(err) || hasCode(err, windows.ERROR_INVALID_FUNCTION, windows.ERROR_INVALID_PARAMETER, windows.ERROR_NOT_SUPPORTED, windows.ERROR_WRITE_PROTECT) {
		return nil
	}
	return os.NewSyscallError("FlushFileBuffers", err)
}

// stopListening does nothing, because child processes inherit no sockets.
func stopListening(uintptr) {}

// SyncFile makes file durable.
func SyncFile(file File) error { return file.Sync() }
