package pool

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// A review or scan follows the previous one by at least minScanInterval, and by scanIdleRatio times its duration.
	// One that only retries waits retryIdleRatio times its duration.
	minScanInterval = 100 * time.Millisecond
	scanIdleRatio   = 5
	retryIdleRatio  = 100
	// Declined trees are tried again after a delay that doubles within these bounds.
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Second
	// maxListedCount bounds each list of trees that the planner keeps. A later scan finds the rest.
	maxListedCount = 4096
)

// scanState is what the planner knows about all trees together. A changed tree is examined at once. A review examines the
// open trees, and a scan all.
type scanState struct {
	isRequested, needsReview bool
	endTime                  time.Time
	// isDemandStale is set from a change of the hosts until the next scan.
	isDemandStale bool
	// duration is that of the last scan or review.
	duration time.Duration
	// open has the trees for which some host has something to do, or would if it had room. If it lacks some, a review is a scan.
	open          map[treeKey]bool
	hasOverflowed bool
	// needsRetry is set if this host has declined a tree that it should take.
	needsRetry    bool
	retryTime     time.Time
	retryCount    int
	declinedCount int64
	demand        placement.Demand[claim.ProjectID]
}

func (s *scanState) addOpenTree(key treeKey) {
	if len(s.open) < maxListedCount {
		s.open[key] = true
	} else if !s.open[key] {
		s.hasOverflowed = true
	}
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

func (p *planner) examineRow(key treeKey, row treeRow) examined {
	view, described := p.hosts.getView(key.project), p.hosts.describeTree(key, row)
	return examined{key: key, root: row.root, Copy: placement.Copy{View: view, Tree: described}, Assessment: view.Assess(described), own: described.GetState(p.key)}
}

// examineTree reads the current row. isKnown is false if the tree cannot be planned.
func (p *planner) examineTree(key treeKey) (item examined, isKnown bool, err error) {
	row, err := readRow(p.ledger.index, key)
	if err != nil || !row.isClaimed() || !p.canPlan(key.project) {
		return item, false, err
	}
	return p.examineRow(key, row), true, nil
}

// refreshRoom makes the snapshot show this host's room as it is now.
func (p *planner) refreshRoom() { p.hosts.hosts[p.key].RoomBytes = p.getRoomBytes() }

// examination is one run over some or all trees.
type examination struct {
	*planner
	isRetry bool
	awaited map[placement.HostKey]bool
	// The remaining fields are filled only by a review or a scan.
	isReview       bool
	releasingBytes int64
	// held has some of this host's copies, if it may have to give some up.
	held      []examined
	needsHeld bool
}

// examineTrees examines the changed trees, or all if that is due.
func (p *planner) examineTrees(ctx context.Context) error {
	scan, changed := &p.scan, p.ledger.takeChanges()
	p.hosts = p.takeSnapshot(nil) // It must not be older than the changes.
	if p.hosts.hosts[p.key] == nil {
		return context.Canceled
	}
	p.refreshRoom()
	scan.isRequested, scan.needsReview = scan.isRequested || changed.needsScan, scan.needsReview || (changed.hasRecords && len(scan.open) > 0)
	scan.isDemandStale = scan.isDemandStale || changed.needsScan
	x, idleTime := &examination{planner: p, awaited: map[placement.HostKey]bool{}}, time.Since(scan.endTime)
	x.isRetry = scan.needsRetry && time.Now().After(scan.retryTime) && idleTime >= retryIdleRatio*scan.duration/time.Duration(max(1, 8-scan.retryCount))
	if x.isRetry || ((scan.isRequested || scan.needsReview) && idleTime >= max(p.ledger.scaleDelay(minScanInterval), scanIdleRatio*scan.duration)) {
		return x.reviewTrees(ctx, changed.trees)
	}
	for key, isNew := range changed.trees {
		if err := x.addKey(key, isNew); err != nil {
			return err
		}
	}
	p.ledger.markAwaited(x.awaited, false)
	return nil
}

func (x *examination) addKey(key treeKey, addsDemand bool) error {
	item, isKnown, err := x.examineTree(key)
	if !isKnown {
		return err
	}
	if addsDemand {
		err = x.addDemand(item)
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

// reviewTrees computes the state anew from the open and the changed trees, or from all if those may not be enough.
func (x *examination) reviewTrees(ctx context.Context, changed map[treeKey]bool) (err error) {
	previous, startTime, excessBytes := x.scan, time.Now(), x.getUsedBytes()-x.hosting.CapacityBytes
	x.needsHeld = excessBytes > 0 || len(x.handoff.stuck) > 0 || x.handoff.isActive()
	x.handoff.stuck, x.taking.isTruncated, x.isReview = nil, false, true
	scan := &x.scan
	*scan = scanState{open: map[treeKey]bool{}, retryTime: previous.retryTime, retryCount: previous.retryCount}
	if x.isRetry {
		delay := min(minRetryDelay<<min(scan.retryCount, 16), maxRetryDelay)
		scan.retryCount, scan.retryTime = scan.retryCount+1, time.Now().Add(delay/2+rand.N(delay/2))
	}
	if previous.isRequested || previous.hasOverflowed || x.needsHeld {
		err = x.scanProjects(ctx)
	} else {
		maps.Copy(previous.open, changed)
		for key := range previous.open {
			err = cmp.Or(err, x.addKey(key, true))
		}
	}
	if err != nil {
		return err
	}
	if !scan.needsRetry {
		scan.retryCount = 0
	}
	x.ledger.markAwaited(x.awaited, true)
	x.announceExcess(excessBytes - x.releasingBytes)
	x.handoff.held = x.held
	scan.isRequested = len(x.handoff.stuck) > 0 && !x.needsHeld
	scan.endTime, scan.duration = time.Now(), time.Since(startTime)
	return nil
}

func (x *examination) scanProjects(ctx context.Context) error {
	for _, project := range x.projects {
		if !x.canPlan(project.ID) {
			continue
		}
		err := scanRows(x.ledger.index, project.ID, func(key treeKey, row treeRow) error {
			item := x.examineRow(key, row)
			return cmp.Or(ctx.Err(), x.addDemand(item), x.addTree(item))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addTree puts a tree in the lists of what this host has to do.
func (x *examination) addTree(item examined) error {
	scan := &x.scan
	if !item.IsSettled() || item.UnplacedCount > 0 {
		scan.addOpenTree(item.key)
		for _, key := range item.Takers {
			x.awaited[key] = true
		}
		for _, holding := range item.Holdings {
			if holding.State == placement.Reserved {
				x.awaited[holding.Host] = true
			}
		}
	}
	role, _ := item.View.FindRole(x.key)
	isTaker := slices.Contains(item.Takers, x.key)
	if item.own == placement.Declined && x.isReview {
		scan.declinedCount++
	}
	switch {
	case role.Host == nil:
	case item.own.HasBytes():
		x.addCopy(item, role.IsLeaving)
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

func (x *examination) addCopy(item examined, isLeaving bool) {
	if isLeaving || item.own != placement.Held {
		// While a host is about to take the copy over, no keeper is asked to stand in for it.
		if x.releasingBytes += item.Size; item.IsSettled() {
			x.release.addTree(item.key)
		}
		return
	}
	if !x.needsHeld {
		return
	}
	// A random sample lets later scans find copies that can be handed over, if these cannot. Surplus copies always get in.
	if len(x.held) < maxListedCount {
		x.held = append(x.held, item)
	} else if index := rand.Int64N(max(x.own.treeCount, maxListedCount)); index < maxListedCount || item.HeldCount > item.View.CopyCount {
		x.held[index%maxListedCount] = item
	}
}

// announceExcess marks copies as releasing until byteCount bytes are, first those that other hosts have or can take.
func (x *examination) announceExcess(byteCount int64) {
	if byteCount <= 0 {
		return
	}
	victims, freedBytes := placement.SelectVictims(listCopies(x.held), x.key, 0, byteCount)
	for index := 0; index < len(x.held) && freedBytes < byteCount; index++ {
		if !slices.Contains(victims, index) {
			victims, freedBytes = append(victims, index), freedBytes+x.held[index].Size
		}
	}
	for _, index := range victims {
		x.setState(x.held[index].key, x.held[index].Size, placement.Held, placement.Releasing)
	}
	x.held = nil
}

func listCopies(items []examined) []placement.Copy {
	copies := make([]placement.Copy, len(items))
	for index, item := range items {
		copies[index] = item.Copy
	}
	return copies
}
