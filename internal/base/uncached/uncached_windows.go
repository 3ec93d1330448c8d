package uncached

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

func openFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|windows.O_FILE_FLAG_NO_BUFFERING, 0)
}

// readBlocks differs from os.File.ReadAt in that it does not continue a short read at an unaligned offset.
func readBlocks(file *os.File, blocks []byte, offset int64) (int, error) {
	var count uint32
	err := windows.ReadFile(windows.Handle(file.Fd()), blocks, &count, &windows.Overlapped{Offset: uint32(offset), OffsetHigh: uint32(offset >> 32)})
	if errors.Is(err, windows.ERROR_HANDLE_EOF) {
		return 0, nil
	}
	return int(count), err
}
