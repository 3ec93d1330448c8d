package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// coldFile takes readDuration for each read, whatever was prefetched.
type coldFile struct {
	vfs.File
	readDuration time.Duration
	// prefetches has the offset and the length of each.
	prefetches [][2]int64
}

func (f *coldFile) ReadAt(buffer []byte, _ int64) (int, error) {
	time.Sleep(f.readDuration)
	return len(buffer), nil
}

func (f *coldFile) Prefetch(offset, length int64) error {
	f.prefetches = append(f.prefetches, [2]int64{offset, length})
	return nil
}

func TestOnlySlowReadsOfATablePrefetchTheirRegionAndRarelyAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cold := &coldFile{readDuration: minSeekDuration / 2}
		table := &tableFile{File: cold, fs: &indexFS{}}
		readBlocks := func(regionIndex int64, blockCount int) {
			for blockIndex := range blockCount {
				_, err := table.ReadAt(make([]byte, blockSize), regionIndex*regionSize+int64(blockIndex+1)*blockSize)
				testutil.RequireNoError(t, err)
			}
		}
		readBlocks(0, 2*seeksPerPrefetch)
		cold.readDuration = 2 * minSeekDuration
		readBlocks(3, seeksPerPrefetch)
		readBlocks(1000, 1)
		readBlocks(3, 1)
		expected := [][2]int64{{3 * regionSize, regionSize}, {1000 * regionSize, regionSize}, {3 * regionSize, regionSize}}
		testutil.RequireEqual(t, expected, cold.prefetches)
	})
}
