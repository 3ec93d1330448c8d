// Package drive is the core of the writable mount. It has no code of any file system interface; adapters call a Session.
//
// The drive shows the published tree under an overlay. A slot of the overlay gives one name to a local file, or hides it.
// A local file is a published version, or nothing, under the ranges that were written. The publisher turns
// slots into claims once their files are complete, and then removes them. Plain directories have no slots: their changes,
// and plain moves, are claims at once. journal/writable-drive.md has the alternatives.
//
// Invariants:
//   - Each change of the overlay is in the journal before its request returns, so it survives a kill. Sync makes it durable.
//   - A data file is removed only after a durable journal no longer refers to it.
//   - A claim saves bytes that a file had at one moment, at which no writer had it open or its database was consistent.
//   - No change is published twice, even from a journal that is older than the store.
//   - A change of a part of a file or bundle is accepted only once this device has the rest.
//   - A version that arrives changes no file. It only changes which file a name without a slot has.
package drive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

const (
	// maxIdentityCount bounds the published versions that keep the identity of the local file that they came from.
	maxIdentityCount = 1 << 16
	// maxLoadedCount bounds the files and the names for which the drive remembers the version that a program has read.
	maxLoadedCount = 1 << 17
	// maxCachedEntryCount bounds the published directories that are cached until the next claim.
	maxCachedEntryCount = 1 << 12
	maxRecentCount      = 256
)

// Options holds the dependencies of a Drive.
type Options struct {
	Peer    *peer.Peer
	Bundles *bundleview.View
	// FS has the peer's directory.
	FS     vfs.FS
	Logger *slog.Logger
}

// Drive is the overlay of one peer. It is safe for concurrent use.
type Drive struct {
	options Options
	peer    *peer.Peer
	tasks   *workqueue.Group
	journal *journal
	// wake tells the publisher that queue has changed.
	wake workqueue.Signal
	// largeJobs bounds the large files and the bundles that are stored at once.
	largeJobs *semaphore.Weighted
	// attachMutex serializes attaches.
	attachMutex sync.Mutex
	// lockFileMutex serializes the changes of locks, and guards pendingLockFiles. It is acquired before mutex.
	lockFileMutex sync.Mutex
	// pendingLockFiles has the remote paths of the lock files whose project files are not published.
	pendingLockFiles map[string]struct{}
	lockFileChanged  workqueue.Signal

	// mutex guards all other fields, and those of every file, slot and directory. It is held during a commit, so that no
	// request sees a claim before the overlay reflects it. It is not held while content is read, written or fetched.
	mutex sync.Mutex
	// openErr is set if the journal cannot be read. The drive then accepts no mount, and changes nothing.
	openErr error
	// claims is nil until the publisher has started.
	claims  *event.Subscription
	session *Session
	// awaitsAttach keeps the files without a slot, which a mount that is reconnecting may have open.
	awaitsAttach bool
	handles      map[uint64]*handle
	files        map[uint64]*file
	directories  map[directoryKey]*directory
	// directoriesByPath has directories by the remote paths that they had last.
	directoriesByPath map[string]*directory
	// queue has the slots outside bundles that may have something to publish.
	queue map[*slot]struct{}
	// hasSmallJob is set while the small job that started at smallJobTime runs.
	hasSmallJob  bool
	smallJobTime time.Time
	// unreconciled has the projects with recovered slots for which reconcileLocked has yet to succeed.
	unreconciled map[claim.ProjectID]struct{}
	// movedInodes has the inode numbers that renamed files have taken from their names.
	movedInodes *simplelru.LRU[uint64, struct{}]
	identities  *simplelru.LRU[versionKey, identity]
	loaded      *simplelru.LRU[loadedKey, loadedVersion]
	// takenLocks has the locks that lock files have taken, each with the time at which that was found removed, or zero.
	takenLocks map[loadedKey]time.Time
	// recent has the files of the last requests of Stat, by their ids. They need not be live.
	recent     *simplelru.LRU[uint64, *file]
	entryCache map[string]namespace.Entry
	// generation rises with each claim and each change of a name.
	generation uint64
	// hasUncheckedClaims is set if a claim may have moved or deleted one of directories.
	hasUncheckedClaims bool
	// reservedBytes is the space in the store that publishing the files will take.
	reservedBytes int64
	// changes collects what the running request has changed.
	changes changeSet
	// garbage has the data files to remove after the next sync of the journal.
	garbage []uint64
	// removalCount counts the syncs that are removing garbage, and syncErr is the outcome of the last.
	removalCount int
	syncErr      error
}

// Open recovers the overlay and resumes its publication. It creates no file and starts no goroutine until a mount attaches.
func Open(options Options) *Drive {
	d := &Drive{
		options: options, peer: options.Peer, tasks: workqueue.NewGroup(), wake: workqueue.NewSignal(), largeJobs: semaphore.NewWeighted(maxLargeJobCount),
		journal:      &journal{fs: options.FS, directory: options.FS.PathJoin(options.Peer.Directory(), config.DriveDirectoryName)},
		awaitsAttach: true, handles: map[uint64]*handle{}, files: map[uint64]*file{}, queue: map[*slot]struct{}{},
		directories: map[directoryKey]*directory{}, directoriesByPath: map[string]*directory{}, entryCache: map[string]namespace.Entry{},
		pendingLockFiles: map[string]struct{}{}, lockFileChanged: workqueue.NewSignal(), takenLocks: map[loadedKey]time.Time{},
		unreconciled: map[claim.ProjectID]struct{}{},
		// Generations must differ from those of the previous process.
		generation: uint64(time.Now().UnixNano()),
	}
	d.identities, _ = simplelru.NewLRU[versionKey, identity](maxIdentityCount, nil) // It fails only for a size below 1.
	d.movedInodes, _ = simplelru.NewLRU[uint64, struct{}](maxIdentityCount, nil)
	d.recent, _ = simplelru.NewLRU[uint64, *file](maxRecentCount, nil)
	d.loaded, _ = simplelru.NewLRU[loadedKey, loadedVersion](maxLoadedCount, nil)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.recoverLocked(); err != nil {
		d.openErr = fmt.Errorf("the unpublished files of the drive cannot be read: %w", err)
		options.Logger.Error("cannot read the journal of the drive", "error", err)
	} else if len(d.directories)+len(d.takenLocks) > 0 {
		d.completeClosedFilesLocked()
		d.startPublisherLocked()
	}
	options.Peer.Retention().SetOverlay(d)
	return d
}

// Close ends the session and the publisher. What is unpublished stays for the next start.
func (d *Drive) Close() {
	d.tasks.Close()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.claims != nil {
		d.claims.Close()
	}
	if err := d.journal.close(); err != nil {
		d.options.Logger.Warn("cannot close the journal of the drive", "error", err)
	}
}

// runLocked calls request under the mutex, and journals its changes. If it lacks the manifest of a bundle or a source,
// it must have changed nothing, and is repeated once that is fetched.
func (d *Drive) runLocked(ctx context.Context, request func() error) error {
	for {
		d.mutex.Lock()
		d.takeClaimsLocked()
		err := request()
		if journalErr := d.writeChangesLocked(); err == nil {
			err = journalErr
		}
		d.mutex.Unlock()
		if missing, isMissing := errors.AsType[*manifestError](err); isMissing {
			_, err = d.options.Bundles.FetchManifest(ctx, missing.project, missing.version)
		} else if missing, isMissing := errors.AsType[*sourceError](err); isMissing {
			defer d.peer.Retention().BeginRead(missing.project, missing.source.getOwnerRoot())()
			err = d.fetchSource(ctx, missing.project, missing.source, d.getIdleTimeout())
		} else {
			return err
		}
		if err != nil {
			return err
		}
	}
}

// takeClaimsLocked drops what a claim since the last call may have outdated.
func (d *Drive) takeClaimsLocked() {
	if events, hasOverflowed := d.claims.TakeEvents(); len(events) > 0 || hasOverflowed {
		d.invalidateEntriesLocked()
		d.hasUncheckedClaims = true
	}
}

func (d *Drive) invalidateEntriesLocked() {
	clear(d.entryCache)
	d.generation++
}
