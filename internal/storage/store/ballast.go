package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastFileCount = 8
	ballastFileSize  = 256 << 10
	ballastSize      = ballastFileCount * ballastFileSize
	// metadataBytes is the space for a new pack, the manifest, the index's metadata and a few state files.
	metadataBytes = 128 << 10
)

// ballast is a set of files whose only purpose is to be deleted when other programs have filled the disk, so
// that the store can still start, write decisions and compact. Each deletion takes only as many files as needed,
// because those programs may take the freed space too.
type ballast struct {
	directory *packDirectory
	mutex     sync.Mutex
	// missingBytes is the space that restore will take. It does not count as free for content and claims.
	missingBytes atomic.Int64
	isEnabled    bool
}

func (b *ballast) getFilePath(index int) string {
	return b.directory.joinPath(fmt.Sprintf("ballast-%d", index))
}

// release deletes files until neededBytes are free or no file is left. A failure leaves the caller to its own error.
func (b *ballast) release(neededBytes int64) {
	if !b.isEnabled || b.directory.getFreeBytes() >= neededBytes {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index := 0; index < ballastFileCount && b.directory.getFreeBytes() < neededBytes; index++ {
		if b.directory.fs.Remove(b.getFilePath(index)) == nil {
			b.missingBytes.Store(min(b.missingBytes.Load()+ballastFileSize, ballastSize))
			_ = b.directory.sync() // A journaling file system reuses the blocks only after its next commit.
		}
	}
}

// restore creates the missing files, if that leaves as much space free as they take in all.
func (b *ballast) restore() {
	if missingBytes := b.missingBytes.Load(); missingBytes == 0 || b.directory.getFreeBytes()-missingBytes < ballastSize {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, index := range b.listMissingFiles() {
		if b.createFile(index) != nil {
			break
		}
	}
	b.missingBytes.Store(int64(len(b.listMissingFiles())) * ballastFileSize)
}

// enable finds the files that earlier runs have left.
func (b *ballast) enable() {
	b.isEnabled = true
	b.missingBytes.Store(int64(len(b.listMissingFiles())) * ballastFileSize)
}

func (b *ballast) listMissingFiles() (indexes []int) {
	for index := range ballastFileCount {
		if info, err := b.directory.fs.Stat(b.getFilePath(index)); err != nil || info.Size() < ballastFileSize {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (b *ballast) createFile(index int) error {
	file, err := b.directory.fs.Create(b.getFilePath(index), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if allocateBlocks(file, ballastFileSize) != nil {
		data := make([]byte, ballastFileSize)
		rand.Read(data) // A file system may compress zeros.
		_, err = file.Write(data)
	}
	return errors.Join(err, file.Close())
}

// ReleaseSpaceForStart deletes enough of the ballast of the closed store in directory for a start on a full disk.
// Open does so too; call it before writing other files. A nil fileSystem selects the operating system's.
func ReleaseSpaceForStart(fileSystem vfs.FS, directory string) {
	(&ballast{directory: newPackDirectory(fileSystem, directory), isEnabled: true}).release(metadataBytes)
}
