package pool

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	maxHeartbeatInterval = time.Hour
	// minSummaryInterval spaces the records that have no entries.
	minSummaryInterval = 500 * time.Millisecond
	// A log is replaced by a snapshot once it has more than minCompactedWeight entries, and maxWeightPerTree for each held
	// tree. A record weighs as much as recordWeight entries.
	minCompactedWeight = 1 << 16
	maxWeightPerTree   = 6
	recordWeight       = 8
	// minEpochInterval spaces the snapshots that another writer of this host's log causes.
	minEpochInterval = 5 * time.Second
)

// ownLog is the state of the log that this host writes.
type ownLog struct {
	position
	needsEpoch, needsHeartbeat bool
	epochTime, recordTime      time.Time
	// removalEpoch is that of the store when the snapshot began.
	removalEpoch uint64
	weight       int64
	// heldBytes and treeCount cover the complete copies, whether or not they are being released.
	heldBytes, treeCount int64
	// chargedBytes is an upper bound of their space that only a new copy raises.
	chargedBytes int64
	pending      []entry
	published    summary
}

func (p *planner) isCloned() bool {
	return slices.Contains(p.options.Transport.ListClonedDevices(), p.self)
}

// getUsedBytes returns the least known upper bound of the space of the copies. Shared chunks and compression make the sum
// of their sizes too high, and the store also has claims, cached files and partial downloads, which must displace no copy.
func (p *planner) getUsedBytes() int64 {
	p.own.chargedBytes = min(p.own.chargedBytes, p.own.heldBytes, p.options.Store.Stats().StoredBytes)
	return p.own.chargedBytes
}

// getSpareBytes is negative if the copies and the reservations exceed the capacity.
func (p *planner) getSpareBytes() int64 {
	return p.hosting.CapacityBytes - p.getUsedBytes() - p.taking.reservedBytes
}

// canTakeTrees is false for a host that runs twice, or whose writes fail.
func (p *planner) canTakeTrees() bool { return !p.isCloned() && !p.options.Store.AreWritesFailing() }

// getRoomBytes returns the size of the largest tree that this host can take.
func (p *planner) getRoomBytes() int64 {
	if !p.canTakeTrees() {
		return 0
	}
	return max(0, min(p.getSpareBytes(), p.options.Store.FreeBytes()-p.options.Store.ReserveBytes()-p.taking.reservedBytes))
}

func (p *planner) buildSummary() summary {
	current := summary{
		roomBytes: p.getRoomBytes(), usedBytes: min(p.getUsedBytes(), catalog.MaxCapacityBytes),
		reservedBytes: min(p.taking.reservedBytes, catalog.MaxCapacityBytes), treeCount: p.own.treeCount,
	}
	areWritesFailing := p.options.Store.AreWritesFailing()
	for _, project := range p.projects {
		if since, isUnready := p.unreadySince[project.ID]; areWritesFailing || (isUnready && time.Since(since) > 2*baseProbeDelay) {
			current.pausedProjects = append(current.pausedProjects, getProjectPrefix(project.ID))
		}
	}
	if slices.Sort(current.pausedProjects); len(current.pausedProjects) > maxPausedProjects {
		current.roomBytes, current.pausedProjects = 0, nil
	}
	return current
}

// setState queues an entry. previous is the state that the host has announced.
func (p *planner) setState(key treeKey, size int64, previous, state placement.State) {
	switch {
	case previous == state:
		return
	case state.HasBytes() && !previous.HasBytes():
		p.own.heldBytes, p.own.chargedBytes, p.own.treeCount = p.own.heldBytes+size, p.own.chargedBytes+size, p.own.treeCount+1
	case previous.HasBytes() && !state.HasBytes():
		p.own.heldBytes, p.own.treeCount = p.own.heldBytes-size, p.own.treeCount-1
	}
	p.own.pending = append(p.own.pending, entry{key, state})
}

func (p *planner) appendRecord(entries []entry, endsSnapshot bool) error {
	own := &p.own
	own.sequence++
	own.published, own.recordTime, own.needsHeartbeat = p.buildSummary(), time.Now(), false
	own.weight += recordWeight + int64(len(entries))
	data := record{host: p.self, position: own.position, endsSnapshot: endsSnapshot, summary: own.published, entries: entries}.sign(p.options.Key)
	isApplied, err := p.ledger.applyRecord(data, 0, true)
	if !isApplied && err == nil {
		return errors.New("the log of this host did not accept its next record")
	}
	return err
}

// publishEntries signs and applies the queued entries.
func (p *planner) publishEntries() error {
	pending := p.own.pending
	p.own.pending = nil
	for entries := range slices.Chunk(pending, maxRecordEntries) {
		if err := p.appendRecord(entries, false); err != nil {
			return err
		}
	}
	return nil
}

// publishSummary is publishEntries that also writes a heartbeat, or a change of the room, when one is due.
func (p *planner) publishSummary() error {
	if err := p.publishEntries(); err != nil || time.Since(p.own.recordTime) < minSummaryInterval {
		return err
	}
	heartbeatInterval := min(p.options.RepairAfter/4, maxHeartbeatInterval)
	if len(p.taking.downloads) > 0 {
		heartbeatInterval = min(heartbeatInterval, p.ledger.getProbeDelay()/2)
	}
	current, previous := p.buildSummary(), p.own.published
	difference := max(current.roomBytes-previous.roomBytes, previous.roomBytes-current.roomBytes)
	// Other hosts may be waiting for this one to take a tree that no longer fits.
	isAwaitedInVain := current.roomBytes < previous.roomBytes && len(p.scan.open) > 0 && time.Since(p.own.recordTime) > p.ledger.getProbeDelay()
	if p.own.needsHeartbeat || time.Since(p.own.recordTime) >= heartbeatInterval || difference > previous.roomBytes/16 || isAwaitedInVain ||
		!slices.Equal(current.pausedProjects, previous.pausedProjects) {
		return p.appendRecord(nil, false)
	}
	return nil
}

// renewEpoch starts a new epoch if the log may be wrong or has grown long. The snapshot comes from the decision records and
// the store, so it retracts whatever a wipe, a restore or damage has removed.
func (p *planner) renewEpoch(ctx context.Context) error {
	own := &p.own
	p.ledger.mutex.Lock()
	foreignEpoch := p.ledger.foreignEpoch
	p.ledger.mutex.Unlock()
	// Two clones would replace each other's logs forever. Each still retracts what it finds missing.
	hasForeignWriter := foreignEpoch >= own.epoch && time.Since(own.epochTime) > minEpochInterval && !p.isCloned()
	isLong := own.weight > max(minCompactedWeight, maxWeightPerTree*(own.treeCount+p.scan.declinedCount))
	removalEpoch := p.options.Store.RemovalEpoch()
	if !p.hasErased.Swap(false) && !own.needsEpoch && !hasForeignWriter && !isLong && own.removalEpoch == removalEpoch {
		return nil
	}
	previous := p.hosts.hosts[p.key].log
	p.cancelHandoff()
	*own = ownLog{
		position:  position{epoch: max(previous.epoch+1, foreignEpoch+1, uint64(max(0, time.Now().UnixMilli())))},
		epochTime: time.Now(), removalEpoch: removalEpoch,
	}
	// The summaries of the snapshot must not offer the room of the copies that it has not counted yet.
	projects, err := p.options.Content.ListProjects()
	for index := 0; index < len(projects) && err == nil; index++ {
		err = p.options.Retention.ScanPooled(projects[index], func(root tree.Root) error {
			own.heldBytes, own.treeCount = own.heldBytes+root.Size, own.treeCount+1
			return ctx.Err()
		})
	}
	if own.chargedBytes = own.heldBytes; own.treeCount == previous.treeCount {
		// The last record probably covers the same copies. That is enough to keep them, but not to take more.
		own.chargedBytes = max(previous.usedBytes, p.hosting.CapacityBytes)
	}
	var heldBytes, treeCount int64
	for index := 0; index < len(projects) && err == nil; index++ {
		err = p.options.Retention.ScanPooled(projects[index], func(root tree.Root) error {
			isComplete, err := p.addToSnapshot(projects[index], root)
			if isComplete {
				heldBytes, treeCount = heldBytes+root.Size, treeCount+1
			}
			return errors.Join(err, ctx.Err())
		})
	}
	own.heldBytes, own.treeCount = heldBytes, treeCount
	for key := range p.taking.downloads {
		own.pending = append(own.pending, entry{key, placement.Reserved})
	}
	if err == nil {
		err = p.publishEntries()
	}
	if err == nil {
		err = p.appendRecord(nil, true)
	}
	p.hosts, p.scan.isRequested, p.scan.isDemandStale = p.takeSnapshot(nil), true, true
	return err
}

// addToSnapshot announces a pooled tree if it is complete. A damaged one is fetched again here, since most of it is.
func (p *planner) addToSnapshot(project claim.ProjectID, root tree.Root) (isComplete bool, err error) {
	key, state := treeKey{project, computeTreeID(root)}, placement.Held
	if isComplete, err = p.options.Content.IsComplete(project, root); err != nil {
		return false, err
	}
	if !isComplete {
		state = placement.Declined
		if versions, err := listVersions(p.ledger.index, key, root, 1); err == nil && len(versions) > 0 && p.taking.downloads[key] == nil && len(p.taking.downloads) < maxDownloadCount {
			p.trackDownload(&candidate{key: key, version: versions[0]})
		}
	}
	if p.own.pending = append(p.own.pending, entry{key, state}); len(p.own.pending) < maxRecordEntries {
		return isComplete, nil
	}
	return isComplete, p.publishEntries()
}
