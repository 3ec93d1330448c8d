package pool

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// maxUnannouncedCount bounds the copies whose entries wait for a record.
	maxUnannouncedCount = 256
	// A step holds trees in growing batches for up to maxHoldDuration, because each may need several reads of a slow disk.
	maxHoldDuration                 = 500 * time.Millisecond
	firstHoldCount, holdCountFactor = 32, 32
)

// download is a reservation. It has not been requested while requestCount is 0.
type download struct {
	*candidate
	requestCount int
	requestTime  time.Time
	// announcedState is Reserved, or None for a routine download, which no other host needs to know of.
	announcedState placement.State
	// keepers has the linked keepers that are taken to have the tree.
	keepers []claim.DeviceID
	// isWaiting is set while a handoff makes room for it.
	isWaiting bool
	// endsRoutinely is set if the entry of the finished copy may travel slowly.
	endsRoutinely bool
	// isHeld is set once a routine download is a durable copy, whose entry waits for the project's next record.
	isHeld bool
	// endReservation lets the cache free the tree again.
	endReservation func()
}

// reserveTree begins a download, and announces it. own is this host's state.
func (p *planner) reserveTree(next *candidate, own placement.State) *download {
	p.taking.announcedCount++
	p.setState(next.key, next.version.Root.Size, own, placement.Reserved)
	return p.trackDownload(next, placement.Reserved)
}

func (p *planner) trackDownload(next *candidate, announcedState placement.State) *download {
	t := &p.taking
	t.downloads[next.key] = &download{
		candidate: next, announcedState: announcedState, endReservation: p.options.Retention.ReserveTree(next.key.project, next.version.Root),
	}
	if t.reservedBytes += next.version.Root.Size - next.sharedBytes; next.version.Root.Size > smallTreeSize {
		t.largeCount++
	}
	if announcedState == placement.None {
		t.unannouncedBytes += next.version.Root.Size
	}
	return t.downloads[next.key]
}

// endDownload ends a reservation with the given state.
func (p *planner) endDownload(d *download, state placement.State) {
	t, root := &p.taking, d.version.Root
	delete(t.downloads, d.key)
	d.endReservation()
	if state == placement.Held && slices.Contains(t.sources[d.key].devices, d.version.Author) {
		t.deliveryTimes[d.version.Author] = time.Now()
	}
	delete(t.sources, d.key)
	if t.reservedBytes -= root.Size - d.sharedBytes; d.isHeld {
		t.heldCount--
	} else if root.Size > smallTreeSize {
		t.largeCount--
	}
	if state != placement.Held && d.requestCount > 0 {
		p.options.Retention.AbortPoolDownload(d.key.project, root)
	}
	p.setState(d.key, root.Size, d.announcedState, state)
	if d.announcedState == placement.Reserved {
		t.announcedCount--
	} else {
		t.unannouncedBytes -= root.Size
	}
	switch {
	case state == placement.Held && (d.announcedState == placement.None || d.endsRoutinely):
		p.own.pending[len(p.own.pending)-1].isRoutine = true
	case state == placement.Declined && len(d.keepers) > 0:
		t.failureTimes[d.key.project] = time.Now()
	}
}

// cancelRedundantDownload declines the tree, so that a release frees the parts that have arrived.
func (p *planner) cancelRedundantDownload(item examined) {
	d := p.taking.downloads[item.key]
	if d != nil && d.announcedState == placement.Reserved && !d.isWaiting && item.View.IsReservationRedundant(item.Tree, p.key) {
		p.endDownload(d, placement.Declined)
	}
}

// requestDownloads passes the new reservations to the fetcher, and links to those who have or are fetching their trees.
func (p *planner) requestDownloads(ctx context.Context) error {
	t, devices := &p.taking, map[claim.ProjectID][]claim.DeviceID{}
	isRelinkDue := time.Since(t.relinkTime) > relinkInterval
	if isRelinkDue {
		t.relinkTime = time.Now()
	}
	due := slices.DeleteFunc(slices.Collect(maps.Values(t.downloads)), func(d *download) bool {
		return d.isWaiting || d.isHeld || (!isRelinkDue && !d.requestTime.IsZero())
	})
	slices.SortFunc(due, func(a, b *download) int { return a.key.compare(b.key) })
	cursor := p.ledger.newRowCursor()
	defer cursor.Close()
	for _, d := range due {
		key := d.key
		row, err := cursor.readRow(key)
		if err != nil {
			return err
		}
		if !row.isClaimed() {
			p.endDownload(d, placement.None)
			continue
		}
		holdings := p.hosts.listHoldings(key.project, row)
		if len(d.keepers) > 0 {
			holdings = nil // A link to a holder costs more than a small tree.
		}
		// Hosts that fetch a large tree at the same time pass its parts to each other, which spares the author's uplink.
		devices[key.project] = append(append(devices[key.project], t.sources[key].devices...), p.hosts.listDevices(holdings, func(state placement.State) bool {
			return state.HasBytes() || (state == placement.Reserved && row.root.Size > smallTreeSize)
		})...)
		if d.requestTime.IsZero() {
			known := append(p.hosts.listDevices(holdings, placement.State.HasBytes), t.sources[key].devices...)
			rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
			if err := p.submitDownload(ctx, d, slices.Concat(d.keepers, known)); err != nil {
				return err
			}
		}
	}
	for project, linked := range devices {
		slices.SortFunc(linked, claim.DeviceID.Compare)
		p.options.Engine.LinkSources(project, slices.Compact(linked)...)
	}
	return nil
}

func (p *planner) submitDownload(ctx context.Context, d *download, holders []claim.DeviceID) error {
	if isErased, err := p.isErased(d.candidate); isErased || err != nil {
		p.endDownload(d, placement.None)
		return err
	}
	// The fetcher's queue may be full, and the planner must not wait for it.
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	request := fetch.Request{
		Project: d.key.project, Version: d.version.Version, Class: fetch.ClassHostCopy, IsCurrent: !d.isOld, Holders: holders,
		OnChange: p.ledger.changed.Notify,
	}
	if p.options.Engine.SubmitDownload(ctx, request) == nil {
		d.requestCount, d.requestTime = d.requestCount+1, time.Now()
	}
	return nil
}

// finishDownloads holds the trees that have arrived, and cancels the reservations that make no progress or are not allowed any more.
func (p *planner) finishDownloads(ctx context.Context) error {
	ended, isOverCapacity := map[claim.ProjectID][]tree.Root{}, p.getSpareBytes() < 0 && !p.handoff.isActive()
	for key, d := range p.taking.downloads {
		if d.isHeld {
			continue
		}
		role, isServed := p.hosts.getView(key.project).FindRole(p.key)
		switch state := p.options.Engine.GetDownloadState(key.project, d.version.Root); {
		case !isServed || role.IsLeaving || (isOverCapacity && p.getSpareBytes() < 0):
			p.endDownload(d, placement.Declined)
		case d.requestTime.IsZero():
		case state == fetch.DownloadNone:
			ended[key.project] = append(ended[key.project], d.version.Root)
		case state != fetch.DownloadActive || p.options.Store.AreWritesFailing():
			if err := p.declineDownload(d); err != nil {
				return err
			}
		}
	}
	deadline := time.Now().Add(maxHoldDuration)
	for project, roots := range ended {
		slices.SortFunc(roots, func(a, b tree.Root) int { return a.Ref.Compare(b.Ref) })
		for count := firstHoldCount; len(roots) > 0 && time.Now().Before(deadline); count *= holdCountFactor {
			batch := roots[:min(count, len(roots))]
			if err := p.holdTrees(ctx, project, batch); err != nil {
				return err
			}
			roots = roots[len(batch):]
		}
	}
	p.announceHeld(p.taking.heldCount >= maxUnannouncedCount || isOverCapacity)
	return nil
}

// holdTrees holds those of roots that have arrived, and requests the others again.
func (p *planner) holdTrees(ctx context.Context, project claim.ProjectID, roots []tree.Root) error {
	held, err := p.options.Retention.HoldPooled(ctx, project, roots)
	if err != nil {
		return err
	}
	for _, root := range held {
		p.markHeld(p.taking.downloads[treeKey{project, computeTreeID(root)}])
	}
	for _, root := range roots {
		switch d := p.taking.downloads[treeKey{project, computeTreeID(root)}]; {
		case d == nil || d.isHeld:
		case d.requestCount >= maxRequestCount:
			p.endDownload(d, placement.Declined)
		default:
			d.requestTime = time.Time{}
		}
	}
	return nil
}

// markHeld ends a reservation at once, and leaves a routine download to announceHeld.
func (p *planner) markHeld(d *download) {
	if d.announcedState == placement.Reserved {
		p.endDownload(d, placement.Held)
		return
	}
	if d.isHeld, p.taking.heldCount = true, p.taking.heldCount+1; d.version.Root.Size > smallTreeSize {
		p.taking.largeCount--
	}
}

// announceHeld ends the held downloads of the projects whose next routine record is due, or of all. A record costs each
// host of the group as much as seven entries, and a signature check.
func (p *planner) announceHeld(includesAll bool) {
	now, interval := time.Now(), routineIntervalRatio*p.ledger.getRoutineDelay()
	for _, d := range p.taking.downloads {
		if !d.isHeld {
			continue
		}
		plan := p.plans[computeProjectKey(d.key.project)]
		if plan != nil && !includesAll && !plan.routineTime.Equal(now) && now.Sub(plan.routineTime) < interval {
			continue
		}
		if p.endDownload(d, placement.Held); plan != nil {
			plan.routineTime = now
		}
	}
}

// listUnannouncedProjects returns the projects that have a download with isHeld.
func (t *takingState) listUnannouncedProjects() map[claim.ProjectID]bool {
	isUnannounced := map[claim.ProjectID]bool{}
	for key, d := range t.downloads {
		if d.isHeld {
			isUnannounced[key.project] = true
		}
	}
	return isUnannounced
}

// declineDownload also probes the hosts that should have been sources.
func (p *planner) declineDownload(d *download) error {
	p.endDownload(d, placement.Declined)
	row, err := readRow(p.ledger.index, d.key)
	p.ledger.mutex.Lock()
	defer p.ledger.mutex.Unlock()
	for _, holding := range row.holdings {
		if state := p.ledger.hosts[holding.Host]; state != nil && holding.State.HasBytes() && state.ID != p.self && time.Since(state.probeTime) > baseProbeDelay {
			p.startProbeLocked(state, func() {})
		}
	}
	return err
}
