package fetch

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// MaxLiveReferenceCount is the most files that a claim can have and still count as a live edit.
	MaxLiveReferenceCount = 8
	// MaxInlineDeltaSize bounds a delta that travels with its claim.
	MaxInlineDeltaSize = 4 << 10
	// minPauseSize is the size from which urgent content pauses bulk data. Less fits into TCP's initial window.
	minPauseSize = 16 << 10
	// requestPauseDuration is how long an author pauses bulk data for the requests that follow its claim.
	requestPauseDuration = 150 * time.Millisecond
)

// Arrival is a verified claim that is being stored.
type Arrival struct {
	Claim *claim.Claim
	// Sender may be nil.
	Sender *Source
	// IsLive is set if the claim was pushed rather than requested.
	IsLive bool
	// Delta is the content that came with a claim of one file, if IsDelta holds for it.
	Delta []byte
	// IsFetched, if not nil, selects the permanodes whose content this device fetches.
	IsFetched func(permanode blob.Ref) bool
}

// PrefetchClaim starts fetching the small and the urgent trees of a claim. That only saves time: whatever is
// missing afterwards is fetched in the background. It reports whether content for store.PackClassSmall is under way.
func (f *Fetcher) PrefetchClaim(arrival Arrival) (isSmallWriteExpected bool) {
	references := arrival.Claim.ListReferences()
	isLive := arrival.IsLive && len(references) <= MaxLiveReferenceCount
	for _, reference := range references {
		job := downloadJob{key: treeKey{arrival.Claim.Project, reference.Root}, priority: prioritySmallFile, author: arrival.Claim.Author, sender: arrival.Sender}
		if ((!isLive || reference.IsMove) && !isSmall(reference.Root)) || (arrival.IsFetched != nil && !arrival.IsFetched(reference.Permanode)) || (isLive && f.isComplete(job.key)) {
			continue
		}
		if isLive {
			job.priority, job.base, job.inlineDelta = priorityLiveEdit, f.findSupersededBase(arrival.Claim, reference), arrival.Delta
		}
		f.mutex.Lock()
		if isLive && job.inlineDelta == nil && reference.Root.Size >= minStripedSize {
			job.sender = f.selectSeedLocked(job)
		}
		isEligible := isSmall(reference.Root) || job.hasDelta() ||
			(job.mayBeUrgent() && f.urgentBudget.reserveBytes(job.author, reference.Root.Size, time.Now()))
		isAdmitted := isEligible && f.admitJobLocked(job)
		f.mutex.Unlock()
		if isEligible && !isAdmitted {
			break
		}
		isSmallWriteExpected = isSmallWriteExpected || (isAdmitted && isSmall(reference.Root))
	}
	return isSmallWriteExpected
}

// mayBeUrgent reports whether the whole tree is short enough for the urgent path.
func (j downloadJob) mayBeUrgent() bool {
	return fitsOneReply(j.key.root) && (j.key.root.Size <= maxUrgentSize || (j.sender != nil && j.sender.link.IsSlow()))
}

// MayHaveDelta reports whether a claim replaces the content of one file that is not small.
func MayHaveDelta(local *claim.Claim) bool {
	references := local.ListReferences()
	return len(references) == 1 && !isSmall(references[0].Root) && len(listSuperseded(local, references[0].Permanode)) > 0
}

// EncodeInlineDelta returns the delta to send with a claim for which MayHaveDelta holds, or nil. A longer delta
// stays in the cache for the requests that follow.
func (f *Fetcher) EncodeInlineDelta(local *claim.Claim) []byte {
	reference := local.ListReferences()[0]
	base := f.findSupersededBase(local, reference)
	if base.Size == 0 {
		return nil
	}
	if body := f.getDelta(reference.Root, base); body != nil && len(body) <= MaxInlineDeltaSize {
		return body
	}
	return nil
}

// HasLongUrgentTree reports whether the neighbors will request content of a local claim that should pause bulk data.
func HasLongUrgentTree(local *claim.Claim) bool {
	references := local.ListReferences()
	return len(references) <= MaxLiveReferenceCount && slices.ContainsFunc(references, func(reference claim.Reference) bool {
		return !reference.IsMove && reference.Root.Size >= minPauseSize && fitsOneReply(reference.Root)
	})
}

// ExpectRequest empties the uplink's queue for an urgent request of the remote.
func (s *Source) ExpectRequest() { time.AfterFunc(requestPauseDuration, s.link.PauseBulk()) }

func listSuperseded(source *claim.Claim, permanode blob.Ref) []blob.Ref {
	for _, operation := range source.Operations {
		if operation.Permanode == permanode && operation.Key == claim.KeyContent {
			return operation.Supersedes
		}
	}
	return nil
}

// The search for a base reads at most maxScannedVersionCount versions, and checks the completeness of maxBaseCandidateCount.
const maxScannedVersionCount, maxBaseCandidateCount = 1024, 64

// findSupersededBase is findBase for a reference of a claim. It prefers a version that the claim supersedes, so
// that all peers choose the same one.
func (f *Fetcher) findSupersededBase(source *claim.Claim, reference claim.Reference) tree.Root {
	if isSmall(reference.Root) {
		return tree.Root{}
	}
	key, superseded := treeKey{source.Project, reference.Root}, listSuperseded(source, reference.Permanode)
	if len(superseded) == 0 {
		return tree.Root{}
	}
	isUnchanged := false
	base := f.selectBase(key, func(view *fold.View) (versions []fold.Head) {
		for _, ref := range superseded[:min(len(superseded), maxBaseCandidateCount)] {
			if version, ok := view.GetOperation(reference.Permanode, claim.KeyContent, ref); ok {
				versions, isUnchanged = append(versions, version), isUnchanged || version.Content().Root == key.root
			}
		}
		return versions
	})
	if isUnchanged {
		return tree.Root{} // The claim brings no new content, and this device may have evicted the old.
	} else if base.Size == 0 {
		return f.findBase(key, reference.Permanode, true)
	}
	return base
}

// findBase returns a complete version of permanode against which to request the tree of key, or the zero root.
// For a current tree that is the latest one, and for an old tree a current one.
func (f *Fetcher) findBase(key treeKey, permanode blob.Ref, isCurrent bool) tree.Root {
	if isSmall(key.root) {
		return tree.Root{}
	}
	return f.selectBase(key, func(view *fold.View) []fold.Head {
		if !isCurrent {
			return view.ListGreatestVersions(permanode, 1)
		}
		var versions []fold.Head
		for version := range view.ScanHistory(permanode, claim.KeyContent) {
			if versions = append(versions, version); len(versions) == maxScannedVersionCount {
				break
			}
		}
		slices.SortFunc(versions, func(left, right fold.Head) int { return right.Compare(&left) })
		return versions
	})
}

// selectBase returns the first complete tree among the versions, other than that of key.
func (f *Fetcher) selectBase(key treeKey, listVersions func(*fold.View) []fold.Head) tree.Root {
	var candidates []tree.Root
	_ = f.options.Fold.Read(key.project, func(view *fold.View) error { // Without a base, the tree is fetched whole.
		for _, version := range listVersions(view) {
			if root := version.Content().Root; root != key.root && root.Size > 0 && len(candidates) < maxBaseCandidateCount {
				candidates = append(candidates, root)
			}
		}
		return nil
	})
	for _, candidate := range candidates {
		if f.isComplete(treeKey{key.project, candidate}) {
			return candidate
		}
	}
	return tree.Root{}
}
