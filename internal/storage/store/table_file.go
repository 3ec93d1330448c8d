package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A read of minSeekDuration has probably moved a disk's heads. Reading a whole region takes about as long again.
	minSeekDuration = 3 * time.Millisecond
	regionSize      = 1 << 20
	// The first such read of a region prefetches it, and then each seeksPerPrefetch-th. That bounds the waste if the
	// index does not fit in the page cache.
	seeksPerPrefetch = 8
)

// tableFile is a table of the index that is open for reading. Its keys are random, so a cold table on a hard disk would
// cost one seek for each block.
type tableFile struct {
	vfs.File
	fs *indexFS
	// seekCounts has an element for each region. Those of a larger table share elements.
	seekCounts [2 * tableSize / regionSize]atomic.Uint32
}

func (t *tableFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	startTime := time.Now()
	err = t.fs.readTable(func() (err error) {
		count, err = t.File.ReadAt(buffer, offset)
		return err
	})
	if err == nil && time.Since(startTime) >= minSeekDuration {
		t.recordSeek(offset / regionSize)
	}
	return count, err
}

func (t *tableFile) recordSeek(regionIndex int64) {
	if seekCount := t.seekCounts[regionIndex%int64(len(t.seekCounts))].Add(1); seekCount%seeksPerPrefetch == 1 {
		_ = t.Prefetch(regionIndex*regionSize, regionSize) // It is only a hint.
	}
}
