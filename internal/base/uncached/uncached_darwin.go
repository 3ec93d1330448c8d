package uncached

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

const maxMappingSize = 1 << 30

// openFile also invalidates the file's cached pages, because F_NOCACHE only stops reads from adding pages.
func openFile(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if _, err = unix.FcntlInt(file.Fd(), unix.F_NOCACHE, 1); err == nil {
		err = invalidatePages(file)
	}
	if err != nil {
		return nil, errors.Join(&fs.PathError{Op: "evict cached pages of", Path: path, Err: err}, file.Close())
	}
	return file, nil
}

func invalidatePages(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for offset := int64(0); offset < info.Size(); offset += maxMappingSize {
		mapping, err := unix.Mmap(int(file.Fd()), offset, int(min(info.Size()-offset, maxMappingSize)), unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		if err := errors.Join(unix.Msync(mapping, unix.MS_SYNC|unix.MS_INVALIDATE), unix.Munmap(mapping)); err != nil {
			return err
		}
	}
	return nil
}

func readBlocks(file *os.File, blocks []byte, offset int64) (int, error) {
	return readOnce(file, blocks, offset)
}
