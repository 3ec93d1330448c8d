package fetch

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/push"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// MaxLiveReferenceCount is the most files that a claim can have and still count as a live edit.
	MaxLiveReferenceCount = 8
	// MaxInlineSize bounds a file or a delta that travels with its claim. A limit of 16 KiB doubles the traffic;
	// see journal/claim-dissemination.md.
	MaxInlineSize = 4 << 10
	// planTimeout withholds a download's requests after its pushed body has arrived. Its plan ends that wait.
	planTimeout = 150 * time.Millisecond
)

func (k treeKey) toPushKey() push.Key { return push.Key{Project: k.project, Root: k.root} }

func newPusher(shared *environment, onChange func(push.Key)) *push.Pusher {
	options := shared.Options
	return push.New(push.Options{
		Self: options.Self, Topology: options.Topology, CheckAccess: options.CheckAccess, Logger: options.Logger, OnChange: onChange,
		HasContent: func(key push.Key) bool { return shared.blobs.isComplete(treeKey{key.Project, key.Root}) },
		RankBody: func(startTime time.Time, bodySize int) transport.Priority {
			return newRank(priorityEdit, startTime, int64(bodySize)).toTransport(transport.ClassEdit, bodySize)
		},
	})
}

// MayHaveDelta reports whether a claim replaces the content of one file that is not small.
func MayHaveDelta(local *claim.Claim) bool {
	references := local.ListReferences()
	return len(references) == 1 && !isSmall(references[0].Root.Size) && len(listSuperseded(local, references[0].Permanode)) > 0
}

// EncodeInlineDelta returns the delta to send with a claim for which MayHaveDelta holds, or nil.
func (f *Fetcher) EncodeInlineDelta(local *claim.Claim) []byte {
	reference := local.ListReferences()[0]
	base, _ := f.findSupersededBase(local, reference)
	if base.Size == 0 {
		return nil
	}
	if body := f.blobs.getDelta(treeKey{local.Project, reference.Root}, base); body != nil && len(body) <= MaxInlineSize {
		return body
	}
	return nil
}

// PushEdits sends the content of new local claims to the keepers, unless it travels with its claim or is bulk.
// It does not block.
func (f *Fetcher) PushEdits(claims []*claim.Claim) {
	for _, local := range claims {
		if references := local.ListReferences(); len(references) > MaxLiveReferenceCount {
			f.chargeImport(references)
		}
	}
	for _, local := range claims {
		if references := local.ListReferences(); len(references) > 0 && len(references) <= MaxLiveReferenceCount {
			f.group.Go(func() {
				for _, reference := range references {
					f.pushEdit(local, reference, len(references) == 1)
				}
			})
		}
	}
}

// chargeImport counts the larger files of an import against the budget, so that those in its short claims are bulk too.
func (f *Fetcher) chargeImport(references []claim.Reference) {
	for _, reference := range references {
		if size := reference.Root.Size; size > partSize && !reference.IsMove {
			f.localBudget.reserveBytes(f.Self, min(size, maxEditSize), false)
		}
	}
}

func (f *Fetcher) pushEdit(local *claim.Claim, reference claim.Reference, mayBeInline bool) {
	key, size := treeKey{local.Project, reference.Root}, reference.Root.Size
	if reference.IsMove || !f.pusher.RecordLocalEdit(local.Project) || size == 0 || (mayBeInline && size <= MaxInlineSize) {
		return
	}
	base, isUnchanged := f.findSupersededBase(local, reference)
	isRewrite := len(listSuperseded(local, reference.Permanode)) > 0
	if isUnchanged {
		return
	}
	var body []byte
	if base.Size > 0 || f.localBudget.reserveBytes(f.Self, size, isRewrite) {
		body = f.blobs.appendVersion(nil, key, base, maxEditSize)
	}
	switch {
	case len(body) == 0 && size >= minSharedTreeSize:
		f.pusher.LinkTransferPeers(local.Project) // The first hop of its parts should be a fast keeper.
	case len(body) == 0 || len(body) > push.MaxBodySize || (mayBeInline && IsDelta(body) && len(body) <= MaxInlineSize):
	case base.Size == 0 || f.localBudget.reserveBytes(f.Self, min(int64(len(body)), maxEditSize), true):
		f.server.recordPush(key, len(body))
		f.pusher.PushBody(key.toPushKey(), body)
	}
}

// Arrival is a verified claim that is being stored.
type Arrival struct {
	Claim  *claim.Claim
	Sender Link
	// IsLive is set if the claim was pushed rather than requested.
	IsLive bool
	// Delta is the content that came with a claim of one file, if IsDelta holds for it.
	Delta []byte
	// IsFetched, if not nil, selects the permanodes whose content this device fetches.
	IsFetched func(permanode blob.Ref) bool
}

// PrefetchClaim starts fetching the edits and the small trees of a claim. That only saves time: whatever is
// missing afterwards is fetched in the background. It reports whether content for store.PackClassSmall is under way.
func (q *Downloader) PrefetchClaim(arrival Arrival) (isSmallWriteExpected bool) {
	references := arrival.Claim.ListReferences()
	isLive := arrival.IsLive && len(references) <= MaxLiveReferenceCount
	var jobs []job
	for _, reference := range references {
		added := job{key: treeKey{arrival.Claim.Project, reference.Root}, priority: priorityCurrent, author: arrival.Claim.Author}
		mayBePushed := isLive && !reference.IsMove
		if arrival.IsFetched != nil && !arrival.IsFetched(reference.Permanode) {
			if mayBePushed {
				q.pusher.RecordSkippedEdit(added.key.toPushKey())
			}
			continue
		}
		if isLive && q.blobs.isComplete(added.key) {
			if mayBePushed {
				q.pusher.Decline(added.key.toPushKey())
			}
			continue
		}
		if mayBePushed && q.classifyEdit(&added, arrival, reference) {
			jobs = append(jobs, added)
		} else if isSmall(reference.Root.Size) {
			added.likelyHolders = []claim.DeviceID{arrival.Sender.Remote()}
			jobs = append(jobs, added)
		}
	}
	q.mutex.Lock()
	defer q.unlock()
	for _, added := range jobs {
		d := q.admitJobLocked(added)
		if d == nil {
			break
		}
		if isSmallWriteExpected = isSmallWriteExpected || isSmall(added.key.root.Size); added.priority == priorityEdit {
			d.replaceEditLocked(added, listSuperseded(arrival.Claim, added.permanode))
		}
	}
	return isSmallWriteExpected
}

// RecordInlineEdit keeps the push tree of project in repair after an edit that travelled with its claim.
func (q *Downloader) RecordInlineEdit(project claim.ProjectID, sender Link) {
	q.pusher.RecordRemoteEdit(project, sender)
}

// classifyEdit makes added the job of an edit, unless it is bulk. How much a version with a base lacks is not known yet.
func (q *Downloader) classifyEdit(added *job, arrival Arrival, reference claim.Reference) (isEdit bool) {
	wait := q.pusher.RecordRemoteEdit(added.key.project, arrival.Sender)
	base, isUnchanged := q.findSupersededBase(arrival.Claim, reference)
	isRewrite := len(listSuperseded(arrival.Claim, reference.Permanode)) > 0
	added.isCharged = base.Size == 0 && arrival.Delta == nil
	if isUnchanged || (added.isCharged && !q.budget.reserveBytes(added.author, reference.Root.Size, isRewrite)) {
		return false
	}
	added.priority, added.base, added.likelyHolders = priorityEdit, base, []claim.DeviceID{arrival.Sender.Remote()}
	added.permanode, added.claimRef = reference.Permanode, arrival.Claim.Ref
	if added.inlineDelta, added.inlineSender = arrival.Delta, arrival.Sender; arrival.Delta == nil {
		added.pushWait = wait
	}
	if added.isPushOnly = !isRewrite && reference.Root.Size > partSize; added.isPushOnly {
		added.pushWait.Delay = max(added.pushWait.Delay, planTimeout)
	}
	return true
}

// replaceEditLocked makes the version that an edit replaces bulk, unless it is in transfer or a reader waits for it.
// It still precedes footage by its size, since a merge with a concurrent edit may need it.
func (d *download) replaceEditLocked(edit job, superseded []blob.Ref) {
	edits, file := d.downloader.edits, fileKey{edit.key.project, edit.permanode}
	previous := edits[file]
	if previous != nil && previous != d && slices.Contains(superseded, previous.claimRef) {
		previous.isReplaced = true
		if previous.isAwaitingPush && !previous.hasReader() && d.downloader.pusher.DeclineIfDelayed(previous.key.toPushKey()) {
			previous.followPushLocked()
		} else {
			previous.demoteIfBulkLocked()
		}
	}
	if d.isReplaced = false; d.permanode == (blob.Ref{}) || d.permanode == edit.permanode {
		d.permanode, d.claimRef, edits[file] = edit.permanode, edit.claimRef, d
	}
}

func (d *download) demoteIfBulkLocked() {
	isInTransfer := d.isAwaitingPush || d.receivedBytes > 0 || slices.ContainsFunc(d.units, func(pending *unit) bool { return pending.call != nil })
	if (d.isReplaced || d.isPushOnly) && !isInTransfer {
		d.setPriorityLocked(max(d.priority, priorityCurrent))
	}
}

// awaitPushLocked withholds the download's requests for timeout, if that is positive, and then while blocks arrive.
func (d *download) awaitPushLocked(timeout time.Duration) {
	if d.isAwaitingPush = timeout > 0; d.isAwaitingPush {
		d.setTimerLocked(timeout)
	}
}

func (d *download) setTimerLocked(delay time.Duration) {
	if d.timer != nil {
		d.timer.Reset(delay)
		return
	}
	d.timer = d.downloader.runLockedAfter(delay, func() {
		if !d.isFinished {
			d.followPushLocked()
		}
	})
}

func (q *Downloader) handlePushChange(key push.Key) {
	q.mutex.Lock()
	defer q.unlock()
	if d := q.downloads[treeKey{key.Project, key.Root}]; d != nil {
		d.followPushLocked()
	}
}

// followPushLocked stores a body that has arrived, waits for one that is arriving, and otherwise pulls the tree.
func (d *download) followPushLocked() {
	isComplete, timeout := d.downloader.pusher.GetProgress(d.key.toPushKey())
	if isComplete {
		d.requestPlanLocked()
		timeout = planTimeout
	}
	if d.awaitPushLocked(timeout); d.isAwaitingPush {
		cancelCallsLocked(d.units)
		return
	}
	if remaining := d.getNearbyOnlyDuration(); remaining > 0 {
		d.setTimerLocked(remaining)
	} else {
		d.demoteIfBulkLocked()
	}
	if d.priority == priorityEdit {
		d.downloader.scheduleOverloadCheckLocked()
	}
	if d.parentSource = d.selectParentSourceLocked(); d.isWatching || d.isLimitedToParent() {
		d.startWatchesLocked()
		d.updateWatchesLocked()
	}
	d.refreshLocked()
}

// getNearbyOnlyDuration returns how much longer only pushWait.Nearby is watched.
func (d *download) getNearbyOnlyDuration() time.Duration {
	if d.project.findSource(d.pushWait.Nearby) == nil {
		return 0
	}
	return d.pushWait.Timeout - time.Since(d.startTime)
}

// IsOnPushPath is push.Pusher.IsOnPath. It takes only the pusher's mutex, under which no lock of the engine is taken.
func (f *Fetcher) IsOnPushPath(project claim.ProjectID, sender, receiver claim.DeviceID) bool {
	return f.pusher.IsOnPath(project, sender, receiver)
}
