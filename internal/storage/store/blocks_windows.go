package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/windows"
)

func allocateBlocks(vfs.File, int64) error { return errors.ErrUnsupported }

// punchHole frees the blocks of an aligned range, which then reads as zeros.
func punchHole(file vfs.File, offset, length int64) error {
	var resultSize uint32
	handle := windows.Handle(file.Fd())
	if err := windows.DeviceIoControl(handle, windows.FSCTL_SET_SPARSE, nil, 0, nil, 0, &resultSize, nil); err != nil {
		return err
	}
	// FILE_ZERO_DATA_INFORMATION has the start and the end of the range.
	bounds := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(offset)), uint64(offset+length))
	return windows.DeviceIoControl(handle, windows.FSCTL_SET_ZERO_DATA, &bounds[0], uint32(len(bounds)), nil, 0, &resultSize, nil)
}
