//go:build unix

package uncached

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// readOnce differs from os.File.ReadAt in that it does not continue a short read at an unaligned offset.
func readOnce(file *os.File, blocks []byte, offset int64) (int, error) {
	for {
		if count, err := unix.Pread(int(file.Fd()), blocks, offset); !errors.Is(err, unix.EINTR) {
			return count, err
		}
	}
}
