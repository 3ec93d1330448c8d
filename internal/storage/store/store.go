// Package store keeps blobs in append-only pack files, which are the only source of truth, and
// their locations in a Pebble index that other packages share. docs/storage-format.md has the formats.
//
// Invariants:
//   - A record is fsynced before the index refers to it.
//   - The index has no write-ahead log, so after a crash it holds a prefix of the committed batches.
//     Each batch includes the pack offset that it covers, and Recover replays the rest.
//   - Claims and decisions are only in the small pack class, whose groups commit serially.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// PackClass selects one of two independent sequences of packs, so that an edit never queues behind bulk content.
type PackClass uint8

// The pack classes.
const (
	PackClassSmall PackClass = iota // claims, decisions and small files
	PackClassBulk                   // other content
	packClassCount
)

// Kind is the type of a record.
type Kind uint8

// The record kinds.
const (
	KindContent  Kind = iota // a chunk or a tree node
	KindClaim                // a signed claim
	KindDecision             // an opaque local record: replayed in order, never deduplicated, not readable by ref
)

// Record is one blob or decision. Ref is the hash of its plain bytes.
type Record struct {
	Kind Kind
	Ref  blob.Ref
	Data []byte
	// Project, unless it is zero, selects the scope in place of the view. It lets one request mix projects.
	Project ClaimScope
	// Scope is set by the store. A decision has none.
	Scope Scope
	// IsCompressed is set for content whose Data is in the format of package compression. The store itself
	// compresses other content.
	IsCompressed bool
	// FileOffset, if HasFileOffset is set, is that of a chunk in its file. It lets ShareBlocks work.
	HasFileOffset bool
	FileOffset    int64
}

// WriteRequest is a list of records that become visible together. A crash may keep only some of them, but it keeps
// no local claim without the content that precedes it in Records.
type WriteRequest struct {
	PackClass PackClass
	Records   []Record
	// IsLocal reads new records back, verifies deduplicated ones again, and allows use of the free-space reserve.
	IsLocal bool
	// Project is that of the records, or zero. Projects share the store's time equally, and so do the local and the
	// received requests of each. It also selects the scopes of a request that is not written through a view.
	Project ClaimScope
	// OperationCount is the work of the Indexer for the claims among Records. It bounds the duration of a group.
	OperationCount int
	// IsPaced lets a small request for which no program waits share a later fsync while the disk is busy.
	IsPaced bool
	// IsEdit marks a bulk request with content of a short write. It does not wait for bulk requests without the mark.
	IsEdit bool
	// MayUseReserve lets received content, of a current file of up to 1 MiB, use its Project's share of the free-space reserve.
	MayUseReserve bool
	// UsesBallast treats the records like decisions on a full disk. It is for the few bytes that freeing space needs.
	UsesBallast bool
	// BypassesCache is a hint that the records are large and will not be read soon, so they need no page cache.
	BypassesCache bool
	// MaxDelay, if positive, is how long the request waits for another one to start an fsync on its pack class.
	MaxDelay time.Duration

	// Placement, which may be nil, selects the disk of a bulk request. Without it, the disk of the blob Root is preferred.
	Placement *Placement
	Root      blob.Ref

	packToClose packName // set by compaction: the pack class stops appending to this pack
}

// Indexer receives each group of newly durable claims and decisions, serially and in pack order, with the
// unindexed batch that commits their locations. It receives a claim that is already indexed only for
// the owners of IsIndexing. A non-nil finish is called after the commit or the failure. Neither function may call Write or DropBlobs.
type Indexer func(batch *pebble.Batch, records []Record) (finish func(commitErr error), err error)

// Options configures Open.
type Options struct {
	// FS is the file system under the packs and the index; nil selects the operating system's.
	FS vfs.FS
	// Directory contains store/ and index/.
	Directory string
	// ScratchDirectory, if set, makes the store read-only: nothing in Directory is locked or changed, and writes
	// fail with errcode.DiskFull. The index is ScratchDirectory/index, which the caller may fill with the original's files.
	ScratchDirectory string
	// KeepsBallast reserves 2 MiB of the disk, with which the store can start and free space when the disk is full.
	KeepsBallast bool
	// Owners lists the components whose tables the Indexer writes.
	Owners []IndexOwner
	// ReserveBytes is the free space below which received content is refused; 0 selects a default.
	ReserveBytes int64
	Logger       *slog.Logger
	// OnClaimLoss is called when the store is empty or may have lost a durable claim, before the
	// evidence is overwritten. If it fails, so does the operation that found the loss.
	OnClaimLoss func() error
	// OnClaimDropped follows each OnClaimLoss for an indexed claim, once the store has tried to drop that claim. It is
	// also called when dropped claims have been indexed again.
	OnClaimDropped func()

	// ListClaimChunks, which may be nil, returns the content of a claim if each of its files is one chunk. With it, a
	// replay keeps a dependent claim that follows bad bytes if its own content is intact.
	ListClaimChunks func(claim []byte) []blob.Ref
	// IsClaim, which may be nil, reports whether data is a claim. With it, a replay identifies a record whose header is damaged.
	IsClaim func(data []byte) bool
	// GetPrivacy selects the scopes of ForProject; nil makes all projects open. It runs under the store's locks.
	GetPrivacy func(project ClaimScope) Privacy

	// Owner identifies the store in the markers of its added disks.
	Owner []byte
	// RepairDelay is how long the blobs of an offline disk are awaited. See LocatedBlob.IsAwaited.
	RepairDelay time.Duration
	// DiskTimeout is how long a call on an added disk may take; 0 selects a default.
	DiskTimeout time.Duration
	// SharesFileSystems lets AddDisk accept a file system that the store already uses.
	SharesFileSystems bool

	probeInterval time.Duration // overrides getProbeInterval in tests
	packSize      int64         // overrides spacePolicy.packSize in tests
	minSealedSize int64         // overrides defaultMinSealedSize in tests
}

// Stats counts the indexed blobs and the sum of their sizes as stored, after compression.
type Stats struct {
	BlobCount   int64
	StoredBytes int64
}

// ErrClosed is returned by operations that start after Close.
var ErrClosed = errors.New("store is closed")

// Store is safe for concurrent use. The lock order is indexerMutex, deduplicationMutex, erasedTables.mutex, locationTable.mutex.
type Store struct {
	*sharedState
	view view
}

// sharedState is common to all views of a store.
type sharedState struct {
	logger          *slog.Logger
	onClaimLoss     func() error
	onClaimDropped  func()
	listClaimChunks func([]byte) []blob.Ref
	isClaim         func([]byte) bool
	getPrivacy      func(ClaimScope) Privacy
	damageHandler   atomic.Pointer[func(Damage)]
	restoreHandler  atomic.Pointer[func()]

	directoryLock io.Closer
	directoryPin  *atomicfile.DirectoryPin // nil for a read-only store or a simulated file system
	home          *packDisk                // its directory and space follow
	directory     *packDirectory
	space         spacePolicy
	disks         diskSet
	manifest      *manifest
	lost          *lostClaims
	packCheck     packCheck
	tables        packTables
	driveFaults   driveFaults
	index         *index
	locations     *locationTable
	handles       *handleCache
	mediumHandles *handleCache // their reads bypass the page cache
	activeGroups  activeGroups
	writes        operationTracker
	operations    operationTracker // everything but writes; closed last, because the Indexer of a queued write reads

	recovery    recoveryPlan
	isRecovered atomic.Bool
	owners      []IndexOwner
	// Only Recover changes these two.
	indexedOwners   []IndexOwner // see IsIndexing
	unreadablePacks map[packName]bool

	indexerMutex       sync.Mutex        // held from the call of indexer until its finish returns
	committingSizes    map[blobKey]int64 // guarded by indexerMutex; see IsCommitting
	indexer            Indexer
	deduplicationMutex sync.RWMutex // shared by deduplication lookups, exclusive in DropBlobs
	compactionMutex    sync.Mutex
	punchedPacks       map[packName]punchedPack // guarded by compactionMutex
	holeMarkers        map[packName]bool        // guarded by compactionMutex
	replacement        *packCopy                // guarded by compactionMutex: indexed, but its source is not removed yet
}

// Open locks the store and opens its index. It resets a corrupt index, removes the blobs of missing packs, and
// clears the tables of owners whose version has changed. Call Recover before the first write.
func Open(options Options) (*Store, error) {
	if err := validateOwners(options.Owners); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Store{sharedState: &sharedState{logger: options.Logger, onClaimLoss: options.OnClaimLoss, onClaimDropped: options.OnClaimDropped, owners: options.Owners, unreadablePacks: map[packName]bool{}, punchedPacks: map[packName]punchedPack{}}}
	s.holeMarkers, s.listClaimChunks, s.isClaim = map[packName]bool{}, options.ListClaimChunks, options.IsClaim
	s.getPrivacy, s.disks.options, s.disks.byPack = options.GetPrivacy, options, map[packName]*addedDisk{}
	s.disks.lifetime, s.disks.stop = context.WithCancel(context.Background())
	if err := s.open(options); err != nil {
		return nil, errors.Join(fmt.Errorf("open store in %s: %w", options.Directory, classifyError(err)), s.closeFiles())
	}
	return s, nil
}

func (s *Store) open(options Options) (err error) {
	s.directory = newPackDirectory(options.FS, options.Directory)
	fs := s.directory.fs
	s.handles = newHandleCache(func(pack packName) (packFile, error) { return s.getDirectory(pack).openPack(pack) })
	s.mediumHandles = newHandleCache(func(pack packName) (packFile, error) { return s.getDirectory(pack).openPackUncached(pack) })
	if s.directory.isReadOnly = options.ScratchDirectory != ""; !s.IsReadOnly() {
		if err := s.directory.create(); err != nil {
			return err
		}
		if s.directoryLock, err = fs.Lock(s.directory.joinPath("lock")); err != nil {
			return fmt.Errorf("lock the directory, which another process may be using: %w", err)
		}
		if _, isSystem := fs.(systemFS); isSystem {
			if s.directoryPin, err = atomicfile.PinDirectory(s.directory.path); err != nil {
				return err
			}
		}
		_ = fs.RemoveAll(s.directory.getSpoolPath()) // Files that a crash left there only take space.
	}
	s.home = s.newPackDisk(s.directory)
	s.space = s.home.space
	if options.KeepsBallast && !s.IsReadOnly() {
		s.space.ballast.enable()
		s.space.ballast.release(metadataBytes)
	}
	s.tables.minSealedSize = cmp.Or(options.minSealedSize, defaultMinSealedSize)
	if s.manifest, err = readManifest(s.directory); err != nil {
		return err
	}
	if s.lost, err = readLostClaims(s.directory); err != nil {
		return err
	}
	err = s.planRecovery(fs.PathJoin(cmp.Or(options.ScratchDirectory, options.Directory), "index"))
	s.tables.lastEarlierSequence = s.directory.lastSequence.Load()
	return err
}

// Index returns the shared database. Keys that start with 0x01 to 0x0f belong to the store. Commit
// with pebble.NoSync.
func (s *Store) Index() *pebble.DB { return s.index.db }

// Failed is closed when the index is found corrupt or can no longer be written, as when the disk turns
// read-only, and when it no longer matches the packs. The owner must then close the store and open it again, which repairs the index from the packs.
func (s *Store) Failed() <-chan struct{} { return s.index.failure.Done() }

// Err returns the reason why Failed is closed, or nil.
func (s *Store) Err() error { return s.index.getFailure() }

// Stats returns the current totals.
func (s *Store) Stats() Stats { return s.locations.getStats() }

// RemovalEpoch returns a counter that increases in the same batch as each removal of blobs, before the
// damage handler runs. A cached result that a blob is present stays valid while the counter is unchanged.
func (s *Store) RemovalEpoch() uint64 { return s.locations.removalEpoch.Load() }

// LossEpoch is RemovalEpoch without the removals of DropBlobs. It increases when blobs are damaged or gone.
func (s *Store) LossEpoch() uint64 { return s.locations.lossEpoch.Load() }

// ClaimLossCount returns the number of indexed claims that were dropped as damaged since the index was built.
func (s *Store) ClaimLossCount() uint64 { return s.locations.claimLossCount.Load() }

// Close completes the queued writes, waits for running operations and flushes the index. Cancel any
// Scrub, ScanContent or Compact first. Further calls do nothing.
func (s *Store) Close() error {
	s.stopDiskTasks()
	if !s.writes.refuseNew() {
		return nil
	}
	for _, online := range s.listOnlineDisks() {
		for _, target := range online.lanes {
			target.queue.disableDelays()
		}
	}
	s.writes.running.Wait()
	s.operations.refuseNew()
	s.operations.running.Wait()
	for _, online := range s.listOnlineDisks() {
		for _, target := range online.lanes {
			s.sealOpenPack(target)
		}
	}
	var err error
	if writer := s.home.lanes[PackClassSmall].writer; writer != nil {
		s.manifest.setEntry(writer.pack, manifestEntry{intactLength: writer.durableLength})
	}
	if s.isRecovered.Load() {
		err = s.saveMetadata()
	}
	if s.Err() == nil {
		if err = errors.Join(err, s.space.ballast.retryAfterRelease(s.index.flush)); err == nil && s.isRecovered.Load() {
			s.removeHoleMarkers()
		}
	}
	return classifyError(errors.Join(err, s.closeFiles()))
}

// saveMetadata saves the lost claims first, because the manifest on the disk is the other evidence of a missing pack.
func (s *Store) saveMetadata() error {
	if err := s.space.ballast.retryAfterRelease(s.lost.save); err != nil {
		return err
	}
	return s.space.ballast.retryAfterRelease(s.manifest.save)
}

func (s *Store) closeFiles() (err error) {
	s.disks.stop()
	s.closeDisks()
	if s.home != nil {
		for _, target := range s.home.lanes {
			if target.writer != nil {
				err = errors.Join(err, target.writer.file.Close())
			}
		}
	}
	s.handles.closeAll()
	s.mediumHandles.closeAll()
	if s.index != nil {
		err = errors.Join(err, s.index.close())
	}
	if s.directoryPin != nil {
		s.directoryPin.Release()
	}
	if s.directoryLock != nil {
		err = errors.Join(err, s.directoryLock.Close())
	}
	return err
}

func (s *Store) reportClaimLoss() error {
	if s.onClaimLoss == nil {
		return nil
	}
	if err := s.onClaimLoss(); err != nil {
		return fmt.Errorf("record claim loss: %w", err)
	}
	return nil
}

// operationTracker lets Close wait for the operations that use the index and the packs.
type operationTracker struct {
	mutex    sync.RWMutex
	isClosed bool
	running  sync.WaitGroup
}

func (t *operationTracker) begin() error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.isClosed {
		return ErrClosed
	}
	t.running.Add(1)
	return nil
}

func (t *operationTracker) end() { t.running.Done() }

// refuseNew makes begin fail from now on and reports whether this call changed that.
func (t *operationTracker) refuseNew() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasOpen := !t.isClosed
	t.isClosed = true
	return wasOpen
}
