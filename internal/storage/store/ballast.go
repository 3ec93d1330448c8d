package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

const (
	ballastFileCount = 8
	ballastFileSize  = 256 << 10
	ballastSize      = ballastFileCount * ballastFileSize
	// metadataBytes is the space for a new pack, the manifest, the index's metadata and a few state files.
	metadataBytes = 128 << 10
	// metadataFileCount is the number of those files that a start or a compaction adds.
	metadataFileCount = 5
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
	b.releaseWhile(func() bool { return b.directory.getFreeBytes() < neededBytes })
}

// releaseForFiles deletes files until a few can be created. The free space shows neither a lack of inodes nor a quota.
func (b *ballast) releaseForFiles() {
	b.releaseWhile(func() bool { return platform.IsDiskFull(b.createProbes(metadataFileCount)) })
}

// retryAfterRelease repeats the save of a small file that finds the disk full. An index flush can take what an earlier release freed.
func (b *ballast) retryAfterRelease(save func() error) error {
	if err := save(); !b.isEnabled || !platform.IsDiskFull(err) {
		return err
	}
	b.release(metadataBytes)
	b.releaseForFiles()
	return save()
}

// createProbes creates fileCount files of one byte, and removes them.
func (b *ballast) createProbes(fileCount int) error {
	path := b.directory.joinPath(fmt.Sprintf("probe-%d.tmp", fileCount))
	file, err := b.directory.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write([]byte{0}); err == nil && fileCount > 1 {
		err = b.createProbes(fileCount - 1)
	}
	return errors.Join(err, file.Close(), b.directory.fs.Remove(path))
}

func (b *ballast) releaseWhile(isFull func() bool) {
	if !b.isEnabled || !isFull() {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index := 0; index < ballastFileCount && isFull(); index++ {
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
		if platform.IsDiskFull(b.createProbes(metadataFileCount+1)) || b.createFile(index) != nil {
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
	files := &ballast{directory: newPackDirectory(fileSystem, directory), isEnabled: true}
	files.release(metadataBytes)
	files.releaseForFiles()
}
