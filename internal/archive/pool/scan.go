package pool

import (
	"cmp"
	"context"
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// A scan follows the previous one by at least minScanInterval, and by scanIdleRatio times its duration.
	// One that only retries or updates the totals waits reviewIdleRatio times its duration.
	minScanInterval = 100 * time.Millisecond
	scanIdleRatio   = 5
	reviewIdleRatio = 100
	// Declined trees are tried again after a delay that doubles within these bounds.
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Second
	// maxListedCount bounds each list of trees that the planner keeps. A later scan finds the rest.
	maxListedCount = 4096
	// maxRefillCount bounds the rows that one step reads to refill the queue of candidates.
	maxRefillCount = 4 * maxListedCount
)

// scanState is what the planner knows about the open trees together. A changed tree is examined at once, and a scan
// examines all open ones.
type scanState struct {
	// isRequested is set if any tree's takers may have changed, and needsReview if only the fields below are outdated.
	isRequested, needsReview bool
	endTime                  time.Time
	duration                 time.Duration
	// isDemandStale is set from a change of the hosts until the next scan. hasAddedDemand is set if demand has trees
	// that were added after it.
	isDemandStale, hasAddedDemand bool
	demand                        placement.Demand[claim.ProjectID]
	// largestOpenSize is that of the trees for which some host has something to do, or would if it had room.
	largestOpenSize int64
	// needsRetry is set if this host has declined a tree that it should take.
	needsRetry    bool
	retryTime     time.Time
	retryCount    int
	declinedCount int64
}

// examined is one tree with its placement.
type examined struct {
	key  treeKey
	root tree.Root
	placement.Copy
	placement.Assessment
	// own is this host's state.
	own placement.State
}

// examineRow counts a download of this host as reserved, whether or not it has announced that.
func (p *planner) examineRow(key treeKey, row treeRow) examined {
	view, described := p.hosts.getView(key.project), p.hosts.describeTree(key, row)
	if d := p.taking.downloads[key]; d != nil && d.announcedState == placement.None {
		described = described.WithState(p.key, placement.Reserved)
	}
	return examined{key: key, root: row.root, Copy: placement.Copy{View: view, Tree: described}, Assessment: view.Assess(described), own: described.GetState(p.key)}
}

// examineTree reads the current row. isKnown is false if the tree cannot be planned.
func (p *planner) examineTree(key treeKey) (item examined, isKnown bool, err error) {
	return p.examineNextTree(p.ledger.newRowCursor(), key) // One read opens no iterator.
}

func (p *planner) examineNextTree(cursor *rowCursor, key treeKey) (item examined, isKnown bool, err error) {
	row, err := cursor.readRow(key)
	if err != nil || !row.isClaimed() || !p.canPlan(key.project) {
		return item, false, err
	}
	return p.examineRow(key, row), true, nil
}

// refreshRoom makes the snapshot show this host's room as it is now.
func (p *planner) refreshRoom() { p.hosts.hosts[p.key].RoomBytes = p.getRoomBytes() }

// examination is one run over some or all open trees.
type examination struct {
	*planner
	startTime time.Time
	isRetry   bool
	awaited   map[placement.HostKey]bool
	// The remaining fields are filled only by a scan.
	isScan         bool
	releasingBytes int64
}

// examineTrees examines the changed trees, or all open ones if that is due.
func (p *planner) examineTrees(ctx context.Context) error {
	scan, changed := &p.scan, p.ledger.takeChanges()
	p.hosts = p.takeSnapshot(nil) // It must not be older than the changes.
	if p.hosts.hosts[p.key] == nil {
		return context.Canceled
	}
	p.refreshRoom()
	hasRoomMattered := changed.leastRoomBytes < scan.largestOpenSize
	isOverCapacity := p.getUsedBytes() > p.hosting.CapacityBytes && changed.hasRecords
	scan.isRequested = scan.isRequested || changed.hasHostChange || hasRoomMattered || isOverCapacity || len(changed.unlistedBytes) > 0
	scan.needsReview = scan.needsReview || (changed.hasRecords && scan.largestOpenSize > 0)
	scan.isDemandStale = scan.isDemandStale || changed.hasHostChange
	x, idleTime := &examination{planner: p, startTime: time.Now(), awaited: map[placement.HostKey]bool{}}, time.Since(scan.endTime)
	x.isRetry = scan.needsRetry && x.startTime.After(scan.retryTime) && idleTime >= reviewIdleRatio*scan.duration/time.Duration(max(1, 8-scan.retryCount))
	minIdleTime := scanIdleRatio * scan.duration
	if scan.isDemandStale { // No download starts before the scan.
		minIdleTime = scan.duration
	}
	isScanDue := scan.isRequested && idleTime >= max(p.ledger.scaleDelay(minScanInterval), minIdleTime)
	isReviewDue := scan.needsReview && idleTime >= max(p.ledger.getProbeDelay()/4, reviewIdleRatio*scan.duration)
	if x.isRetry || isScanDue || isReviewDue {
		return x.scanOpenTrees(ctx)
	}
	for project, byteCount := range changed.unlistedBytes {
		if byteCount > 0 {
			scan.demand.AddNewTrees(project, byteCount, p.hosts.getView(project).CopyCount)
			scan.hasAddedDemand = true
		}
	}
	stuckCount := len(p.handoff.stuck)
	for _, item := range changed.trees {
		if err := x.addChange(item); err != nil {
			return err
		}
	}
	scan.isRequested = scan.isRequested || len(p.handoff.stuck) > stuckCount || (stuckCount > 0 && changed.hasRecords)
	err := x.refillCandidates()
	p.ledger.markAwaited(x.awaited, false)
	return err
}

func (x *examination) addChange(change changedTree) (err error) {
	if !x.canPlan(change.key.project) {
		return nil
	}
	item := x.examineRow(change.key, change.row)
	if change.newBytes > 0 {
		x.scan.hasAddedDemand, err = true, x.addDemand(item)
	}
	return cmp.Or(err, x.addTree(item))
}

// addDemand omits a purged tree. Its takers may have erased it, and it would then hold back the further copies of all other trees.
func (x *examination) addDemand(item examined) error {
	if len(item.Takers) == 0 {
		return nil
	}
	isPurged, err := x.isPurged(item.key, item.root)
	if !isPurged {
		x.scan.demand.AddTree(item.key.project, item.Size, item.Assessment)
	}
	return err
}

// scanOpenTrees computes the state anew.
func (x *examination) scanOpenTrees(ctx context.Context) error {
	scan, excessBytes := &x.scan, x.getUsedBytes()-x.hosting.CapacityBytes
	*scan = scanState{retryTime: scan.retryTime, retryCount: scan.retryCount}
	x.handoff.stuck, x.taking.cutoff, x.isScan = nil, nil, true
	if x.isRetry {
		delay := min(minRetryDelay<<min(scan.retryCount, 16), maxRetryDelay)
		scan.retryCount, scan.retryTime = scan.retryCount+1, time.Now().Add(delay/2+rand.N(delay/2))
	}
	for _, plan := range x.plans {
		if plan.unplacedSize, plan.sharedMemberSize = 0, 0; !plan.canPlan() {
			continue
		}
		err := x.ledger.scanOpenTrees(treeKey{project: plan.id}, func(key treeKey, row treeRow) error {
			item := x.examineRow(key, row)
			return cmp.Or(ctx.Err(), x.addDemand(item), x.addTree(item))
		})
		if err != nil {
			scan.isRequested, scan.isDemandStale = true, true
			return err
		}
	}
	if !scan.needsRetry {
		scan.retryCount = 0
	}
	x.ledger.markAwaited(x.awaited, true)
	var err error
	excessBytes -= x.releasingBytes
	if x.handoff.held = nil; excessBytes > 0 || len(x.handoff.stuck) > 0 || x.handoff.isActive() {
		x.handoff.held, err = x.sampleCopies()
	}
	x.announceExcess(excessBytes)
	scan.endTime, scan.duration = time.Now(), time.Since(x.startTime)
	return err
}

// refillCandidates continues the pass over the open trees that follows a truncation of the queue. So a backlog is read
// once for each class of candidates, and not once for each length of the queue.
func (x *examination) refillCandidates() error {
	t, rowCount := &x.taking, 0
	if t.cutoff == nil || len(t.queue) >= maxListedCount/2 {
		return nil
	}
	var ids []claim.ProjectID
	for _, plan := range x.plans {
		if plan.canPlan() && slices.Compare(plan.id[:], t.cursor.project[:]) >= 0 {
			ids = append(ids, plan.id)
		}
	}
	slices.SortFunc(ids, func(a, b claim.ProjectID) int { return slices.Compare(a[:], b[:]) })
	isPaused := func() bool { return rowCount >= maxRefillCount || len(t.queue) >= maxListedCount }
	for _, id := range ids {
		if t.cursor.project != id {
			t.cursor = treeKey{project: id}
		}
		err := x.ledger.scanOpenTrees(t.cursor, func(key treeKey, row treeRow) error {
			if t.cursor = key; isPaused() {
				return fs.SkipAll
			}
			rowCount++
			return x.addTree(x.examineRow(key, row))
		})
		if err != nil || isPaused() {
			x.ledger.changed.Notify()
			return err
		}
	}
	t.cursor, t.cutoff, x.scan.isRequested = treeKey{}, nil, true
	return nil
}

// addTree puts a tree in the lists of what this host has to do.
func (x *examination) addTree(item examined) error {
	scan := &x.scan
	x.plans[computeProjectKey(item.key.project)].addTree(item, x.startTime)
	if !item.IsSettled() || item.UnplacedCount > 0 {
		scan.largestOpenSize = max(scan.largestOpenSize, item.Size)
		for _, key := range item.Takers {
			x.awaited[key] = true
		}
		for _, holding := range item.Holdings {
			if holding.State == placement.Reserved {
				x.awaited[holding.Host] = true
			}
		}
	} else if item.HeldMemberCount < min(item.View.CopyCount, item.View.MemberCount) {
		scan.largestOpenSize = max(scan.largestOpenSize, item.Size) // A host of another member takes it once it has room.
	}
	role, _ := item.View.FindRole(x.key)
	isTaker := slices.Contains(item.Takers, x.key)
	if item.own == placement.Declined && x.isScan {
		scan.declinedCount++
	}
	switch {
	case role.Host == nil:
	case item.own == placement.Reserved:
		x.cancelRedundantDownload(item)
	case item.own.HasBytes():
		if role.IsLeaving || item.own != placement.Held {
			x.addReleasedCopy(item)
		}
	case item.own == placement.Declined && item.IsSettled() && (item.UnplacedCount == 0 || role.IsLeaving):
		x.release.addTree(item.key)
	case !isTaker && (!item.IsStuck() || !item.View.MayGive(item.Tree, x.key)):
	case item.own == placement.Declined && !x.isRetry && !x.taking.hasSource(item.key):
		scan.needsRetry = true
	case isTaker:
		scan.needsRetry = scan.needsRetry || item.own == placement.Declined
		return x.queueCandidate(item)
	default:
		scan.needsRetry = scan.needsRetry || item.own == placement.Declined
		x.handoff.addStuck(item)
	}
	return nil
}

// addReleasedCopy waits while a host is about to take the copy over, so that no keeper is asked to stand in for it.
func (x *examination) addReleasedCopy(item examined) {
	if x.releasingBytes += item.Size; item.IsSettled() {
		x.release.addTree(item.key)
	}
}

// sampleCopies returns up to maxListedCount of this host's copies. The sample is random, so that later scans find copies
// that can be handed over if these cannot.
func (x *examination) sampleCopies() (held []examined, err error) {
	for key, plan := range x.plans {
		role, _ := x.hosts.getView(plan.id).FindRole(x.key)
		heldCount := x.getOwnLog(key).held.treeCount
		if !plan.canPlan() || role.IsLeaving || heldCount == 0 {
			continue
		}
		remainingCount := min(heldCount, 1+heldCount*maxListedCount/max(heldCount, x.own.held.treeCount))
		start := treeKey{project: plan.id}
		binary.BigEndian.PutUint64(start.id[:], rand.Uint64())
		err = cmp.Or(err, sampleRows(x.ledger.index, start, func(key treeKey, row treeRow) bool {
			if x.getOwnState(plan.id, row) == placement.Held {
				held, remainingCount = append(held, x.examineRow(key, row)), remainingCount-1
			}
			return remainingCount > 0
		}))
	}
	return held, err
}

// announceExcess marks copies as releasing until byteCount bytes are, first those that other hosts have or can take.
func (x *examination) announceExcess(byteCount int64) {
	if byteCount <= 0 {
		return
	}
	held := x.handoff.held
	victims, freedBytes := placement.SelectVictims(listCopies(held), x.key, 0, byteCount)
	for index := 0; index < len(held) && freedBytes < byteCount; index++ {
		if !slices.Contains(victims, index) {
			victims, freedBytes = append(victims, index), freedBytes+held[index].Size
		}
	}
	for _, index := range victims {
		x.setState(held[index].key, held[index].Size, placement.Held, placement.Releasing)
	}
	x.handoff.held = nil
}

func listCopies(items []examined) []placement.Copy {
	copies := make([]placement.Copy, len(items))
	for index, item := range items {
		copies[index] = item.Copy
	}
	return copies
}
