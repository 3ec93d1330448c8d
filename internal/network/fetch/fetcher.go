// Package fetch transfers content: it downloads the missing trees of kept projects from neighbors,
// and serves their requests.
//
// A small or urgent tree, or a delta, takes one request, to the neighbor that sent its claim. Any other tree is watched on
// all neighbors, which offer the parts that they hold, and each part is requested from one of them.
// All state here is a bounded cache of the durable list of missing trees.
package fetch

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/recent"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Topology adds sources beyond the ring neighbors. It is called without any lock of the fetcher.
type Topology interface {
	// FindHolders links to authors for project, and to further subscribers as scope says.
	FindHolders(project claim.ProjectID, authors []claim.DeviceID, scope SearchScope)
	// LinkKeepers links to all keepers of project for about ten seconds, if it has only a few.
	LinkKeepers(project claim.ProjectID)
	// RetainHolder keeps a link of FindHolders open because device is delivering content.
	RetainHolder(project claim.ProjectID, device claim.DeviceID)
}

// Options holds the dependencies of a Fetcher.
type Options struct {
	Self     claim.DeviceID
	Store    *store.Store
	Content  *completeness.Tracker
	Fold     *fold.Fold
	Topology Topology
	Logger   *slog.Logger
}

// Fetcher downloads and serves content. It is safe for concurrent use.
type Fetcher struct {
	options      Options
	group        *workqueue.Group
	hasher       blob.Hasher
	deltas       *deltaState
	uploadMemory *semaphore.Weighted

	receivedBlobCount, receivedBytes, sentBytes atomic.Int64

	// mutex guards the fields below and the mutable fields of every Source, download and transfer.
	// It is never held during disk access.
	mutex                sync.Mutex
	projects             map[claim.ProjectID]*projectState
	downloads            map[treeKey]*download
	smallPool, largePool pool
	batchQueues          map[batchKey]*batchQueue
	watchers             map[treeKey][]watcher
	retry                retryState
	// reservations holds the download that is fetching each requested blob of a large tree.
	reservations map[blob.Ref]*download
	// nodeDownloads holds the downloads of FetchRange that transfer one node without its subtree.
	nodeDownloads map[treeKey]*download
	// writerCounts counts the runs and batches that may store blobs of each tree.
	writerCounts map[treeKey]int
	// mayBeDiskFull is false while no download waits for space, which saves IsDiskFull its scan.
	mayBeDiskFull bool
	// bufferedBytes counts content that is requested and not yet durable.
	bufferedBytes int
	// awaitedSources holds the sources that have waiters.
	awaitedSources map[*Source]struct{}
	// uploadedParts holds the parts of each watched tree that were requested from this peer.
	uploadedParts map[treeKey][]int
	// externalParts holds the parts of each watched tree that have left this LAN.
	externalParts map[treeKey]partSet
	exports       map[treeKey][]*export
	// overloadTimes holds when each overloaded tree became so. uplinkFullTime is when one last filled the uplink.
	overloadTimes  map[treeKey]time.Time
	uplinkFullTime time.Time
	// receivedTrees has the latest trees of which a part came from outside the LAN, so that they have another holder.
	receivedTrees recent.Map[treeKey, struct{}]
	// urgentBudget limits the new files of each author, and rewriteBudget the rewritten files sent to each neighbor.
	urgentBudget, rewriteBudget urgentBudget
	// stripedReplies holds those that are being received, and the complete ones until they expire.
	stripedReplies map[uint64]*stripedReply
}

// minSourceAbsence is the time after which a returning source counts as new. The search for holders links to the
// same devices more often, and must not start itself again.
const minSourceAbsence = 2 * time.Minute

type projectState struct {
	sources     []*Source
	isKept      bool
	sourceEpoch uint64
	// removalTimes holds when devices recently stopped being sources.
	removalTimes map[claim.DeviceID]time.Time
	// keeperLinkTime is that of the last Topology.LinkKeepers.
	keeperLinkTime time.Time
	// hasUntrackedTrees is set when a stalled download was dropped from memory.
	hasUntrackedTrees    bool
	rescan               rescanState
	smallScan, largeScan scanState
}

// New returns a fetcher without projects or sources.
func New(options Options) *Fetcher {
	return &Fetcher{
		options:        options,
		group:          workqueue.NewGroup(),
		projects:       map[claim.ProjectID]*projectState{},
		downloads:      map[treeKey]*download{},
		smallPool:      pool{maxTrackedCount: 4096, maxSlotCount: 512},
		largePool:      pool{maxTrackedCount: 1024, maxSlotCount: 128},
		batchQueues:    map[batchKey]*batchQueue{},
		watchers:       map[treeKey][]watcher{},
		awaitedSources: map[*Source]struct{}{},
		uploadedParts:  map[treeKey][]int{},
		exports:        map[treeKey][]*export{},
		overloadTimes:  map[treeKey]time.Time{},
		externalParts:  map[treeKey]partSet{},
		urgentBudget:   urgentBudget{},
		stripedReplies: map[uint64]*stripedReply{},
		uploadMemory:   semaphore.NewWeighted(content.UploadMemory),
		rewriteBudget:  urgentBudget{},
		deltas:         newDeltaState(),
		writerCounts:   map[treeKey]int{},
		nodeDownloads:  map[treeKey]*download{},
		reservations:   map[blob.Ref]*download{},
	}
}

// Close stops all transfers and waits for them.
func (f *Fetcher) Close() { f.group.Close() }

func (f *Fetcher) getProjectLocked(project claim.ProjectID) *projectState {
	state := f.projects[project]
	if state == nil {
		state = &projectState{removalTimes: map[claim.DeviceID]time.Time{}, rescan: rescanState{sourceAdded: workqueue.NewSignal()}}
		f.projects[project] = state
	}
	return state
}

// SetKept starts or stops fetching all missing content of project. The downloads of waiting readers continue.
func (f *Fetcher) SetKept(project claim.ProjectID, isKept bool) {
	f.mutex.Lock()
	f.getProjectLocked(project).isKept = isKept
	for key, download := range f.downloads {
		if !isKept && key.project == project && !download.hasReader() {
			f.abortDownloadLocked(download)
		}
	}
	f.mutex.Unlock()
	f.ScanProject(project)
}

// AbortProject stops all downloads of project. Their readers get errcode.Incomplete.
func (f *Fetcher) AbortProject(project claim.ProjectID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for key, download := range f.downloads {
		if key.project == project {
			f.abortDownloadLocked(download)
		}
	}
}

// AddSource makes source a candidate holder of the content of project.
func (f *Fetcher) AddSource(project claim.ProjectID, source *Source) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := f.getProjectLocked(project)
	state.sources = append(state.sources, source)
	state.rescan.sourceAdded.Notify()
	maps.DeleteFunc(state.removalTimes, func(_ claim.DeviceID, removalTime time.Time) bool { return time.Since(removalTime) > minSourceAbsence })
	if state.removalTimes[source.link.Remote()].IsZero() {
		state.sourceEpoch++
	}
	for _, downloads := range []map[treeKey]*download{f.downloads, f.nodeDownloads} {
		for key, download := range downloads {
			if key.project == project && download.isWatching {
				source.startWatchLocked(download)
			}
		}
	}
}

// RemoveSource undoes AddSource.
func (f *Fetcher) RemoveSource(project claim.ProjectID, source *Source) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state := f.getProjectLocked(project)
	state.sources = slices.DeleteFunc(state.sources, func(other *Source) bool { return other == source })
	state.removalTimes[source.link.Remote()] = time.Now()
	for _, holder := range source.holders {
		if holder.download.key.project == project {
			holder.removeLocked()
		}
	}
}

// OfferStoredTrees handles the trees that were stored without a download, by a local write or together
// with the indexed claims. It wakes their downloads and notifies their watchers. It does not block.
func (f *Fetcher) OfferStoredTrees(claims []*claim.Claim) {
	var watchedKeys []treeKey
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, stored := range claims {
		for _, reference := range stored.ListReferences() {
			key := treeKey{stored.Project, reference.Root}
			if download := f.downloads[key]; download != nil && download.isWatching {
				f.wakeDownloadLocked(download)
			} else if download == nil && len(f.watchers[key]) > 0 {
				watchedKeys = append(watchedKeys, key)
			}
		}
	}
	if len(watchedKeys) > 0 {
		f.group.Go(func() {
			for _, key := range watchedKeys {
				f.offerUntrackedTree(key)
			}
		})
	}
}

// FetchTree downloads a tree or subtree ahead of background transfers and returns once it is
// complete. If ctx ends first, the download continues unless it stalls in a full pool.
func (f *Fetcher) FetchTree(ctx context.Context, project claim.ProjectID, root tree.Root) error {
	job := downloadJob{key: treeKey{project, root}, priority: priorityReader}
	if missing := f.listMissingTrees(project, root.Ref); len(missing) > 0 {
		job.author, job.base = missing[0].Author, f.findBase(job.key, missing[0].Permanode, true)
	}
	f.mutex.Lock()
	download := f.trackJobLocked(job)
	download.readerCount++
	f.mutex.Unlock()
	defer func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		download.readerCount--
	}()
	select {
	case <-download.done:
		return download.err
	case <-ctx.Done():
		return ctx.Err()
	case <-f.group.Context().Done():
		return errcode.Incomplete.Errorf("the peer stopped before tree %s was complete", root.Ref)
	}
}

func (f *Fetcher) isComplete(key treeKey) bool {
	isComplete, err := f.options.Content.IsComplete(key.project, key.root)
	return isComplete && err == nil
}

func isSmall(root tree.Root) bool { return root.Size <= content.SmallFileSize }

// fitsOneReply reports whether a tree request without a base may name root. The depth bounds the number of blobs.
func fitsOneReply(root tree.Root) bool {
	return isSmall(root) || (root.Size <= maxStripedTreeSize && root.Depth <= 1)
}
