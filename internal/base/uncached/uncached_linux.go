package uncached

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// openFile both evicts the file's cached pages and requests O_DIRECT. Neither suffices alone: eviction
// skips pages that a process has mapped, and a file system may refuse O_DIRECT or silently serve it from
// the cache, as ext4 does with data=journal and Btrfs with compressed extents.
func openFile(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if setDirectIO(file, true) != nil {
		_ = unix.Fdatasync(int(file.Fd())) // Eviction skips dirty pages. A read-only medium has none, and may refuse the call.
	}
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "evict cached pages of", Path: path, Err: err}, file.Close())
	}
	return file, nil
}

func setDirectIO(file *os.File, isEnabled bool) error {
	flags := 0
	if isEnabled {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	return err
}

func readBlocks(file *os.File, blocks []byte, offset int64) (int, error) {
	count, err := readOnce(file, blocks, offset)
	if errors.Is(err, unix.EINVAL) && setDirectIO(file, false) == nil { // The device needs a larger alignment.
		return readOnce(file, blocks, offset)
	}
	return count, err
}
