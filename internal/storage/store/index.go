package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

const (
	// blockCacheSize holds the Bloom filters and index blocks of 70 million locations. It is allocated
	// as blocks are read, and the memtables count against it. A memtable starts at 256 KiB and doubles.
	// journal/store-index.md and journal/seventy-million-chunks.md have the measurements behind these settings.
	blockCacheSize = 192 << 20
	memTableSize   = 8 << 20
	tableSize      = 16 << 20
	blockSize      = 8 << 10

	// The index is flushed whenever a replay would cost as much as reading and hashing maxReplayCost
	// bytes. A record adds the cost of its lookup, and a claim or decision that of the Indexer.
	maxReplayCost     = 256 << 20
	recordReplayCost  = 4 << 10
	indexerReplayCost = 28 << 10

	// Writers wait while the backlog of flushes or compactions exceeds these bounds, which are checked
	// after every capacityCheckInterval bytes of batches.
	maxMemTableBytes      = 4 * memTableSize
	maxLevel0Sublevels    = 16
	capacityCheckInterval = memTableSize / 4
	// lightBacklogFactor raises those bounds for light groups, so that an edit passes a catch-up that waits.
	lightBacklogFactor   = 2
	capacityPollInterval = 5 * time.Millisecond

	corruptionMarkerName = "CORRUPT"
)

// index owns the Pebble database and tracks its failures.
type index struct {
	db             *pebble.DB
	fs             *indexFS
	path           string
	logger         *slog.Logger
	scheduler      compactionScheduler
	replayCost     atomic.Int64
	uncheckedBytes atomic.Int64 // committed since waitForCapacity last found room

	failure    context.Context // cancelled with the first unrecoverable error
	setFailure context.CancelCauseFunc
	markerOnce sync.Once

	flushMutex  sync.Mutex
	cancelFlush atomic.Pointer[context.CancelCauseFunc] // ends the wait of the last call of flush
	// unconfirmedFlushErr is the error of the last flush, until Pebble also reports it as a background error.
	unconfirmedFlushErr atomic.Pointer[error]
}

func openIndex(space spacePolicy, path string, logger *slog.Logger) (*index, error) {
	fs := space.directory.fs
	if _, err := fs.Stat(fs.PathJoin(path, corruptionMarkerName)); err == nil {
		return nil, errors.New("the index was marked corrupt")
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	markers, err := listManifestMarkers(fs, path)
	if err != nil {
		return nil, err
	}
	x := &index{path: path, logger: logger}
	x.failure, x.setFailure = context.WithCancelCause(context.Background())
	x.fs = &indexFS{FS: fs, failure: x.failure, setFailure: x.setFailure, markCorrupt: x.markCorrupt, space: space, isMixed: len(markers) > 1}
	options := x.buildOptions()
	options.Cache = newBlockCache()
	defer options.Cache.Unref()
	if x.db, err = pebble.Open(path, options); err != nil {
		return nil, err
	}
	if err := x.checkSequenceNumbers(); err != nil {
		return nil, errors.Join(err, x.close())
	}
	x.scheduler.enable()
	x.uncheckedBytes.Store(-2 * memTableSize) // so that the replay after a crash does not wait for compactions
	return x, nil
}

// checkSequenceNumbers must precede any compaction. Pebble takes a damaged record for the end of its MANIFEST, whose first
// record has tables but no sequence number. It would then hide their keys, and reuse their numbers until a compaction panics.
func (x *index) checkSequenceNumbers() error {
	snapshot := x.db.NewSnapshot()
	next := x.db.Metrics().Snapshots.EarliestSeqNum
	levels, err := x.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= next {
			err = fmt.Errorf("the MANIFEST is damaged: table %s has sequence number %d, and the next one is %d", table.FileNum, table.LargestSeqNum, next)
		}
	}
	return errors.Join(err, snapshot.Close())
}

// newBlockCache works around the way in which Pebble shards its cache: 4 shards for each processor,
// but only 4 in all if they would be smaller than 4 MiB. Parallel reads then queue for the shards' locks.
func newBlockCache() *pebble.Cache {
	const bytesPerProcessor, reducedCount = 16 << 20, 4
	if processorCount := runtime.GOMAXPROCS(0); processorCount > blockCacheSize/bytesPerProcessor {
		runtime.GOMAXPROCS(reducedCount)
		defer runtime.GOMAXPROCS(processorCount)
	}
	return pebble.NewCache(blockCacheSize)
}

func (x *index) buildOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          x.fs, // an explicit FS also omits the disk health checker and its ticker
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatTableFormatV6, // the first with checksummed table footers
		MemTableSize:                memTableSize,
		MemTableStopWritesThreshold: 1000, // waitForCapacity stalls writers instead
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       1000,
		MaxOpenFiles:                1000,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 2), 8) },
		Logger:                      indexLogger{x},
		EventListener: &pebble.EventListener{
			BackgroundError: x.handleBackgroundError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { x.markCorrupt(info.Details) },
			CompactionEnd:   x.handleCompactionEnd,
			FlushBegin:      x.handleFlushBegin,
			FlushEnd:        x.handleFlushEnd,
		},
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = tableSize
	}
	options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize = blockSize, 256<<10 // one index block for each table
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(16)                            // each level inherits from the one above
	options.Levels[5].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[6].FilterPolicy = bloom.FilterPolicy(7) // it has most keys, and its filters must fit in the cache
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	// Each multiple of these backlogs allows one more concurrent compaction.
	options.Experimental.L0CompactionConcurrency = 4
	options.Experimental.CompactionDebtConcurrency = 128 << 20
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.FileCacheShards = 2
	options.Experimental.CompactionScheduler = &x.scheduler
	return options
}

func (x *index) getFailure() error { return context.Cause(x.failure) }

// markCorrupt makes the next Open rebuild the index.
func (x *index) markCorrupt(cause error) {
	x.markerOnce.Do(func() {
		markerErr := replaceFile(x.fs.FS, x.fs.PathJoin(x.path, corruptionMarkerName), nil)
		x.logger.Error("index is corrupt and will be rebuilt", "error", errors.Join(cause, markerErr))
		x.setFailure(fmt.Errorf("index is corrupt: %w", cause))
	})
}

func (x *index) handleBackgroundError(err error) {
	if flushErr := x.unconfirmedFlushErr.Load(); flushErr != nil && errors.Is(err, *flushErr) {
		x.unconfirmedFlushErr.Store(nil)
		if cancel := x.cancelFlush.Load(); cancel != nil {
			defer (*cancel)(err)
		}
	}
	if platform.IsReadOnlyDisk(err) {
		x.setFailure(fmt.Errorf("the disk has become read-only: %w", err))
		return
	}
	if x.fs.backgroundErr.Swap(&err) == nil && !x.fs.isClosing.Load() {
		x.logger.Warn("index flush or compaction failed and will be retried", "error", err)
	}
}

func (x *index) handleFlushBegin(pebble.FlushInfo) {
	x.replayCost.Store(0) // Otherwise a short flush would follow each full one.
	if x.unconfirmedFlushErr.Swap(nil) != nil {
		x.fs.backgroundErr.Store(nil)
	}
}

// handleFlushEnd also gets an error for a successful flush without output. Only a failure is followed by a background error.
func (x *index) handleFlushEnd(info pebble.FlushInfo) {
	if info.Err == nil {
		x.fs.backgroundErr.Store(nil)
	} else {
		x.unconfirmedFlushErr.Store(&info.Err)
	}
}

func (x *index) handleCompactionEnd(info pebble.CompactionInfo) {
	if info.Err == nil {
		x.fs.backgroundErr.Store(nil)
	}
}

func (x *index) commitBatch(batch *pebble.Batch) error {
	x.uncheckedBytes.Add(int64(batch.Len()))
	return batch.Commit(pebble.NoSync)
}

// exceedsBacklog reports whether flushes or compactions are behind by more than factor times their bounds.
func (x *index) exceedsBacklog(factor int32) bool {
	if x.uncheckedBytes.Load() < capacityCheckInterval || x.getFailure() != nil {
		return false
	}
	metrics := x.db.Metrics()
	memTableBytes, sublevelCount := metrics.MemTable.Size, metrics.Levels[0].Sublevels
	if memTableBytes <= maxMemTableBytes && sublevelCount <= maxLevel0Sublevels {
		x.uncheckedBytes.Store(0)
	}
	return memTableBytes > uint64(factor)*maxMemTableBytes || sublevelCount > factor*maxLevel0Sublevels
}

// isBehind reports whether large writes should wait. It is false if waitForCapacity would fail instead.
func (x *index) isBehind() bool { return x.fs.backgroundErr.Load() == nil && x.exceedsBacklog(1) }

// waitForCapacity is the back-pressure of the index. It replaces the write stall of Pebble, which never
// ends while flushes fail, for example on a full disk.
func (x *index) waitForCapacity() error { return x.waitForBacklog(1) }

func (x *index) waitForBacklog(factor int32) error {
	for {
		if err := x.fs.backgroundErr.Load(); err != nil && x.exceedsBacklog(1) {
			return fmt.Errorf("write index: %w", *err)
		}
		if !x.exceedsBacklog(factor) {
			return x.getFailure()
		}
		time.Sleep(capacityPollInterval)
	}
}

// addReplayCost accounts for committed records and starts a flush when their replay would take too long.
func (x *index) addReplayCost(cost int64) {
	if x.replayCost.Add(cost) >= maxReplayCost {
		x.replayCost.Store(0)
		x.startFlush()
	}
}

func (x *index) startFlush() {
	if _, err := x.db.AsyncFlush(); err != nil {
		x.handleBackgroundError(err)
	}
}

// flush makes all committed batches durable. Unlike pebble.DB.Flush, it returns when an attempt fails.
func (x *index) flush() error {
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	x.fs.isFlushAwaited.Store(true)
	defer x.fs.isFlushAwaited.Store(false)
	attempt, cancel := context.WithCancelCause(x.failure)
	defer cancel(nil)
	x.cancelFlush.Store(&cancel)
	flushed, err := x.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return x.getFailure()
	case <-attempt.Done():
		return fmt.Errorf("flush index: %w", context.Cause(attempt))
	}
}

// close ends each running compaction at its next table. Pebble would wait for all of it.
func (x *index) close() error {
	x.fs.isClosing.Store(true)
	return x.db.Close()
}
