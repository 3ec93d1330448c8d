package retention

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// settledCacheDuration is how long the result that all missing versions are old and unavailable is reused.
const settledCacheDuration = time.Second

// Downloads is the part of replication that transfers content.
type Downloads interface {
	GetDownloadState(claim.ProjectID, tree.Root) fetch.DownloadState
	// SubmitDownload returns once the download is queued.
	SubmitDownload(context.Context, fetch.Request) error
	RequestKeeperLinks(claim.ProjectID) error
	FetchNodes(context.Context, claim.ProjectID, completeness.Version) error
	HasWaitingReader(claim.ProjectID, tree.Root) bool
	// AbortDownload does nothing while a reader waits for the tree.
	AbortDownload(claim.ProjectID, tree.Root)
	// IsWriting reports whether a download, which may have been aborted, can still store blobs of the tree.
	IsWriting(claim.ProjectID, tree.Root) bool
	FetchStats() fetch.Stats
	IsDiskFull() bool
	RetryAfterFreeing()
}

// FetchPlanner tells which versions a device fetches and why it lacks one, and fetches the pinned ones. It exists
// before replication, which asks it for the state of each project. It is safe for concurrent use.
type FetchPlanner struct {
	*Policy
	tracker    *completeness.Tracker
	bus        *event.Bus
	watchTasks *workqueue.Group
	// sources is nil until SetSources.
	sources atomic.Pointer[fetchSources]
	// startsWatches is set by Start. Without a Service, a follower fetches nothing by itself.
	startsWatches atomic.Bool
	// decisionMutex orders the records that hold versions with the frees from the cache. No holder waits for another device.
	decisionMutex sync.Mutex

	mutex    sync.Mutex
	searches map[claim.ProjectID]awaitedSearch
}

type fetchSources struct {
	files     *namespace.Namespace
	downloads Downloads
}

// awaitedSearch is the outcome of the last search for an awaited version of a kept project.
type awaitedSearch struct {
	// from is the root that was found. The next search starts there, past the tombstones of completed trees.
	from blob.Ref
	// settledTime is when no awaited version was found at the revision of the missing trees. It is zero if one was.
	settledTime time.Time
	revision    uint64
}

// NewFetchPlanner returns the planner to pass to replication and to Start.
func NewFetchPlanner(policy *Policy, tracker *completeness.Tracker, bus *event.Bus) *FetchPlanner {
	return &FetchPlanner{Policy: policy, tracker: tracker, bus: bus, watchTasks: workqueue.NewGroup(), searches: map[claim.ProjectID]awaitedSearch{}}
}

func (f *FetchPlanner) getDownloadState(project claim.ProjectID, root tree.Root) fetch.DownloadState {
	if sources := f.sources.Load(); sources != nil {
		return sources.downloads.GetDownloadState(project, root)
	}
	return fetch.DownloadNone
}

// IsAwaitingContent reports whether the device lacks content that it fetches by itself. A superseded or deleted
// version that no reachable device has does not count.
func (f *FetchPlanner) IsAwaitingContent(project claim.ProjectID) bool {
	if f.isResubscribed(project) || f.tracker.IsReindexDue(project) {
		return true
	}
	if f.options.GetMode(project) == catalog.ModeFollow {
		if watch := f.getPinWatch(project); watch != nil {
			return watch.isAwaitingContent()
		}
		return f.startsWatches.Load() && f.tracker.CountMissing(project) > 0 // The watch is about to start.
	}
	if !f.isKept(project) || f.tracker.CountMissing(project) == 0 {
		return false
	}
	isAwaiting, err := f.searchAwaitedVersion(project)
	if err != nil {
		f.options.Logger.Error("cannot search the missing trees", "project", project, "error", err)
	}
	return isAwaiting || err != nil
}

func (f *FetchPlanner) searchAwaitedVersion(project claim.ProjectID) (isFound bool, err error) {
	revision, err := f.tracker.GetMissingRevision(project)
	f.mutex.Lock()
	previous := f.searches[project]
	f.mutex.Unlock()
	if err != nil || (previous.revision == revision && time.Since(previous.settledTime) < settledCacheDuration) {
		return false, err
	}
	next, rowCount := awaitedSearch{revision: revision}, int64(0)
	for _, from := range []blob.Ref{previous.from, {}} {
		rowCount = 0
		scanErr := f.tracker.ScanMissingVersions(project, from, func(version completeness.Version, _ bool) bool {
			if isFound = f.getDownloadState(project, version.Root) != fetch.DownloadUnavailable; !isFound {
				isFound, err = f.options.Fold.IsCurrent(project, version.Permanode, version.Root)
			}
			next.from, rowCount = version.Root.Ref, rowCount+1
			return !isFound && err == nil
		})
		if err = cmp.Or(err, scanErr); isFound || from.IsZero() || err != nil {
			break
		}
	}
	// The count includes the rows of claims that are just being committed.
	if isFound = isFound || f.tracker.CountMissing(project) > rowCount; !isFound && err == nil {
		next.settledTime = time.Now()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.searches[project] = next
	return isFound, err
}

// HoldsProject implements copies.Holdings.
func (f *FetchPlanner) HoldsProject(project claim.ProjectID) bool {
	hasEvictions, err := f.HasEvictions(project)
	return f.isKept(project) && f.tracker.IsReindexed(project) && !hasEvictions && err == nil && !f.IsAwaitingContent(project)
}

// ScanAwaited visits one version of each missing tree that the device fetches by itself, until visit returns false.
func (f *FetchPlanner) ScanAwaited(project claim.ProjectID, visit func(completeness.MissingTree) bool) error {
	if f.isKept(project) {
		return f.tracker.ScanMissing(project, blob.Ref{}, visit)
	}
	if watch := f.getPinWatch(project); watch != nil {
		watch.scanIncomplete(visit)
	}
	return nil
}

// isTreeFetched reports whether the device fetches root by itself, for any version.
func (f *FetchPlanner) isTreeFetched(c *classifier, root tree.Root) bool {
	return f.testMissingVersions(c.state.id, root, func(version completeness.Version, isMove bool) (bool, error) {
		result, err := c.classifyVersion(version, isMove)
		return c.isFetched(root, result), err
	})
}

// hasCurrentMissingVersion reports whether root is the tree of a missing version that is listed.
func (f *FetchPlanner) hasCurrentMissingVersion(project claim.ProjectID, root tree.Root) bool {
	return f.testMissingVersions(project, root, func(version completeness.Version, _ bool) (bool, error) {
		return f.options.Fold.IsCurrent(project, version.Permanode, root)
	})
}

// testMissingVersions reports whether test accepts a missing version of root, or an error occurs.
func (f *FetchPlanner) testMissingVersions(project claim.ProjectID, root tree.Root, test func(version completeness.Version, isMove bool) (bool, error)) (isFound bool) {
	err := f.tracker.ScanMissingVersions(project, root.Ref, func(version completeness.Version, isMove bool) bool {
		if version.Root.Ref != root.Ref {
			return false
		}
		isAccepted, err := test(version, isMove)
		isFound = isAccepted || err != nil
		return !isFound
	})
	return isFound || err != nil
}

// IsEvicted reports whether the incomplete tree root is evicted as a version of the given claim.
func (f *FetchPlanner) IsEvicted(project claim.ProjectID, claimRef blob.Ref, root tree.Root) (bool, error) {
	if !f.mayHaveCache(project) {
		return false, nil
	}
	missing, deferred, err := f.tracker.FindIncomplete(project, claimRef, root)
	return len(missing) == 0 && len(deferred) > 0, err
}

// IsOnDemand implements namespace.Retention.
func (f *FetchPlanner) IsOnDemand(project claim.ProjectID, claimRef blob.Ref, root tree.Root) (bool, error) {
	if !f.isKept(project) {
		return true, nil
	}
	if !f.mayHaveCache(project) {
		return false, nil
	}
	// A member of a bundle has no row of its own, and its bundle may be evicted.
	missing, _, err := f.tracker.FindIncomplete(project, claimRef, root)
	return len(missing) == 0, err
}

// IsFetchedInBackground reports whether the device fetches the incomplete tree root, as a version of the given claim, without a read.
func (f *FetchPlanner) IsFetchedInBackground(project claim.ProjectID, claimRef blob.Ref, root tree.Root) (bool, error) {
	if f.isKept(project) {
		isEvicted, err := f.IsEvicted(project, claimRef, root)
		return !isEvicted, err
	}
	c, classifierErr := f.newClassifier(project)
	missing, _, err := f.tracker.FindIncomplete(project, claimRef, root)
	for err = cmp.Or(err, classifierErr); len(missing) > 0 && err == nil; missing = missing[1:] {
		var result holding
		if result, err = c.classifyVersion(missing[0], false); result.reasons&fetchingReasons != 0 {
			return true, err
		}
	}
	return false, err
}

// GetAvailability says why the tree root, as a version of the given claim, is not complete here.
func (f *FetchPlanner) GetAvailability(project claim.ProjectID, claimRef blob.Ref, root tree.Root) (apitype.Availability, error) {
	state := f.getDownloadState(project, root)
	if state == fetch.DownloadUnavailable {
		return apitype.AvailabilityUnavailable, nil
	}
	if isFetched, err := f.IsFetchedInBackground(project, claimRef, root); isFetched || state == fetch.DownloadActive || err != nil {
		return apitype.AvailabilityArriving, err
	}
	if isEvicted, err := f.IsEvicted(project, claimRef, root); isEvicted || err != nil {
		return apitype.AvailabilityEvicted, err
	}
	return apitype.AvailabilityElsewhere, nil
}

// NewIncompleteError implements namespace.Retention.
func (f *FetchPlanner) NewIncompleteError(project claim.ProjectID, claimRef blob.Ref, root tree.Root, subject string) error {
	availability, err := f.GetAvailability(project, claimRef, root)
	if err != nil {
		return err
	}
	failure := &apitype.Error{Code: errcode.Incomplete, Availability: availability}
	cause := map[apitype.Availability]string{
		apitype.AvailabilityArriving:    "it is waiting for another device to send the missing parts",
		apitype.AvailabilityElsewhere:   "it is stored on other devices, and none has sent it",
		apitype.AvailabilityEvicted:     "it was evicted here, and no other device has sent it",
		apitype.AvailabilityUnavailable: "it is unavailable, because no reachable device has it",
	}[availability]
	if f.IsWaitingForSpace(project, root) {
		failure.Code, cause = errcode.DiskFull, "the disk is full"
	} else if f.options.Store.IsReadOnly() {
		cause = "its store is read-only, so it cannot receive the missing content"
	}
	failure.Message = fmt.Sprintf("%s is incomplete on this peer: %s", subject, cause)
	return failure
}

// IsWaitingForSpace reports whether a full disk keeps an incomplete tree from arriving.
func (f *FetchPlanner) IsWaitingForSpace(project claim.ProjectID, root tree.Root) bool {
	if f.options.Store.IsReadOnly() {
		return false
	}
	state := f.getDownloadState(project, root)
	// The downloads of a range or a deep tree are those of subtrees, and one that has not started has no state.
	return state == fetch.DownloadDiskFull || (state != fetch.DownloadUnavailable && !f.options.Store.HasSpace(min(root.Size, blob.MaxSize)))
}
