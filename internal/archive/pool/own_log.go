package pool

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	maxHeartbeatInterval = time.Hour
	// minSummaryInterval spaces the records of the summary log.
	minSummaryInterval = 500 * time.Millisecond
	// A log is replaced by a snapshot once its weight exceeds minCompactedWeight, and maxWeightPerTree for each held tree.
	minCompactedWeight = 1 << 14
	maxWeightPerTree   = 6
	// minEpochInterval spaces the epochs that another writer of this host's logs causes.
	minEpochInterval = 5 * time.Second
	// epochSpread keeps a host whose clock is behind from reusing an epoch that it has lost.
	epochSpread = 1 << 10
)

// ownLog is the state of the logs that this host writes.
type ownLog struct {
	epoch, revision uint64
	epochTime       time.Time
	// needsSnapshots follows an error. needsReset ends the announced releases, which the next scan chooses anew.
	needsSnapshots, needsReset, needsHeartbeat bool
	// isCounted is false while held may omit copies, whose room the summaries must not offer.
	isCounted bool
	held      copyTotals
	// chargedBytes is an upper bound of the space of the copies that only a new one raises.
	chargedBytes int64
	// announceTime is when this host last announced room that the others may not have expected.
	announceTime time.Time
	pending      []ownEntry
	// published is the last record of the summary log, of publishTime.
	published   summary
	publishTime time.Time
}

// ownEntry is an entry that has not been signed.
type ownEntry struct {
	project claim.ProjectID
	entry
	heldChange copyTotals
	isRoutine  bool
}

func (p *planner) isCloned() bool {
	return slices.Contains(p.options.Transport.ListClonedDevices(), p.self)
}

// getUsedBytes returns the least known upper bound of the space of the copies. Shared chunks and compression make the sum
// of their sizes too high, and the store also has claims, cached files and partial downloads, which must displace no copy.
func (p *planner) getUsedBytes() int64 {
	p.own.chargedBytes = min(p.own.chargedBytes, p.own.held.byteCount, p.options.Store.Stats().StoredBytes)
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
	if !p.own.isCounted || !p.canTakeTrees() {
		return 0
	}
	return max(0, min(p.getSpareBytes(), p.options.Store.FreeBytes()-p.options.Store.ReserveBytes()-p.taking.reservedBytes))
}

func (p *planner) buildSummary() summary {
	return summary{
		roomBytes: p.getRoomBytes(), usedBytes: min(p.getUsedBytes(), catalog.MaxCapacityBytes),
		reservedBytes: min(p.taking.reservedBytes, catalog.MaxCapacityBytes), treeCount: p.own.held.treeCount,
		link: classifyLink(p.options.Transport.GetProfile(p.self)), disks: p.options.GetDiskIdentity(),
	}
}

// setState queues an entry. previous is the state that the host has announced.
func (p *planner) setState(key treeKey, size int64, previous, state placement.State) {
	var change copyTotals
	switch {
	case previous == state:
		return
	case state.HasBytes() && !previous.HasBytes():
		change, p.own.chargedBytes = copyTotals{size, 1}, p.own.chargedBytes+size
	case previous.HasBytes() && !state.HasBytes():
		change = copyTotals{-size, -1}
	}
	p.own.held = p.own.held.add(change)
	p.own.pending = append(p.own.pending, ownEntry{project: key.project, entry: entry{key.id, state}, heldChange: change})
}

// appendRecord signs entries, all of which belong to project. flags adds to the project's roleFlags.
func (p *planner) appendRecord(project projectKey, entries []ownEntry, flags recordFlags, beginsSnapshot bool) error {
	p.own.revision++
	r := record{logKey: logKey{project, p.key}, position: position{epoch: p.own.epoch}, flags: flags, revision: p.own.revision, summary: p.buildSummary()}
	if plan := p.plans[project]; plan != nil {
		r.flags |= plan.getFlags()
	}
	var heldChange copyTotals
	for _, item := range entries {
		r.entries, heldChange = append(r.entries, item.entry), heldChange.add(item.heldChange)
	}
	if len(entries) > 0 && !slices.ContainsFunc(entries, func(item ownEntry) bool { return !item.isRoutine }) {
		r.flags |= flagRoutine
	}
	return p.ledger.appendOwnRecord(p.options.Key, r, beginsSnapshot, heldChange)
}

// publishEntries signs and applies the queued entries.
func (p *planner) publishEntries() error {
	byProject := map[projectKey][]ownEntry{}
	for _, item := range p.own.pending {
		byProject[computeProjectKey(item.project)] = append(byProject[computeProjectKey(item.project)], item)
	}
	p.own.pending = nil
	for project, pending := range byProject {
		slices.SortStableFunc(pending, func(a, b ownEntry) int { return bytes.Compare(a.id[:], b.id[:]) })
		for entries := range slices.Chunk(pending, maxRecordEntries) {
			if err := p.appendRecord(project, entries, 0, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// publishSummary is publishEntries that also writes a heartbeat, or a change of the room, when one is due.
func (p *planner) publishSummary() error {
	age := time.Since(p.own.publishTime)
	if err := p.publishEntries(); err != nil || age < minSummaryInterval {
		return err
	}
	heartbeatInterval := min(p.options.RepairAfter/4, maxHeartbeatInterval)
	if p.taking.announcedCount > 0 {
		heartbeatInterval = min(heartbeatInterval, p.ledger.getProbeDelay()/2)
	}
	current, previous := p.buildSummary(), p.own.published
	difference := max(current.roomBytes-previous.roomBytes, previous.roomBytes-current.roomBytes)
	// Other hosts may be waiting for this one to take a tree that no longer fits.
	isAwaitedInVain := current.roomBytes < min(previous.roomBytes, p.scan.largestOpenSize)
	hasChanged := difference > previous.roomBytes/16 || isAwaitedInVain || current.link != previous.link ||
		current.isOpen(p.hosting.CapacityBytes) != previous.isOpen(p.hosting.CapacityBytes)
	var flags recordFlags
	switch {
	case hasChanged || p.own.needsHeartbeat:
	case age >= heartbeatInterval:
		flags = flagRoutine
	default:
		return nil
	}
	p.own.published, p.own.publishTime, p.own.needsHeartbeat = current, time.Now(), false
	return p.appendRecord(summaryProject, nil, flags, false)
}

func (p *planner) getOwnLog(project projectKey) holdingLog {
	log, _ := p.ledger.getLog(logKey{project, p.key})
	return log
}

// raiseEpoch makes the next records follow every known record of log.
func (p *planner) raiseEpoch(log holdingLog) {
	least := max(p.own.epoch, log.epoch, log.foreignEpoch) + 1 + rand.Uint64N(epochSpread)
	p.own.epoch, p.own.epochTime = max(least, uint64(max(0, time.Now().UnixMilli()))), time.Now()
}

// maintainLogs corrects the logs for whatever a start, a wipe, a restore, damage, a release or a purge has changed.
func (p *planner) maintainLogs(ctx context.Context) error {
	if err := p.publishEntries(); err != nil {
		return err
	}
	logs, isStarting := p.ledger.listOwnLogs(), p.own.epoch == 0
	for _, log := range logs {
		// Two clones would replace each other's logs forever. Each still retracts what it finds missing.
		isOvertaken := log.foreignEpoch >= p.own.epoch && time.Since(p.own.epochTime) > minEpochInterval && !p.isCloned()
		if (isStarting && log.epoch >= p.own.epoch) || isOvertaken {
			p.raiseEpoch(log)
		}
	}
	if err := p.writeSnapshots(ctx, logs); err != nil {
		return err
	}
	for key, log := range p.ledger.listOwnLogs() {
		hasForeignTail := log.hasForeignTail() && log.foreignEpoch < p.own.epoch
		if plan := p.plans[key]; hasForeignTail || (plan != nil && plan.getFlags() != log.flags) {
			if err := p.appendRecord(key, nil, 0, false); err != nil {
				return err
			}
		}
	}
	if err := p.checkCopies(ctx); err != nil {
		return err
	}
	if err := p.resetAnnouncements(); err != nil {
		return err
	}
	return p.applyHoldChanges()
}

// writeSnapshots replaces the logs that are incomplete, may be wrong or have grown long, and then counts the copies.
func (p *planner) writeSnapshots(ctx context.Context, logs map[projectKey]holdingLog) error {
	previous, _ := p.ledger.getHost(p.key)
	wasCounted := p.own.isCounted
	for key, plan := range p.plans {
		log := logs[key]
		isLong := log.weight > max(minCompactedWeight, maxWeightPerTree*(log.held.treeCount+p.scan.declinedCount))
		if !p.own.needsSnapshots && log.sequence > 0 && log.generation == log.completeGeneration && !isLong {
			continue
		}
		if log.epoch == p.own.epoch {
			p.raiseEpoch(log)
		}
		if err := p.writeSnapshot(ctx, plan.id, log); err != nil {
			return err
		}
	}
	if p.own.needsSnapshots = false; wasCounted {
		return nil
	}
	p.own.held = copyTotals{}
	for _, log := range p.ledger.listOwnLogs() {
		p.own.held = p.own.held.add(log.held)
	}
	if p.own.chargedBytes = p.own.held.byteCount; p.own.held.treeCount == previous.treeCount {
		// The last record probably covers the same copies. That is enough to keep them, but not to take more.
		p.own.chargedBytes = max(previous.usedBytes, p.hosting.CapacityBytes)
	}
	p.own.isCounted, p.own.needsHeartbeat, p.own.announceTime = true, true, time.Now()
	p.own.publishTime, p.scan.isRequested, p.scan.isDemandStale = time.Time{}, true, true
	return p.publishSummary()
}

// writeSnapshot lists the copies of a project from the decision records and the store.
func (p *planner) writeSnapshot(ctx context.Context, id claim.ProjectID, log holdingLog) error {
	key, chargedBytes, beginsSnapshot := computeProjectKey(id), p.own.chargedBytes, true
	if log.hasEntries && p.handoff.isActive() {
		p.cancelHandoff()
		p.own.needsReset = true // The victims may belong to other projects.
	}
	if err := p.publishEntries(); err != nil {
		return err
	}
	previousHeld := p.own.held
	flush := func(flags recordFlags) error {
		entries := p.own.pending
		// The summaries go on describing the copies as they were before the snapshot.
		p.own.pending, p.own.held, p.own.chargedBytes = nil, previousHeld, chargedBytes
		defer func() { beginsSnapshot = false }()
		return p.appendRecord(key, entries, flags, beginsSnapshot)
	}
	replaced := p.getOwnLog(key).held
	for downloaded, d := range p.taking.downloads {
		if downloaded.project == id {
			p.setState(downloaded, d.version.Root.Size, placement.None, d.announcedState)
		}
	}
	err := p.options.Retention.ScanPooled(id, func(root tree.Root) error {
		err := p.correctState(treeKey{id, computeTreeID(root)}, root, placement.None, true)
		if err == nil && len(p.own.pending) >= maxRecordEntries {
			err = flush(0)
		}
		return errors.Join(err, ctx.Err())
	})
	if err == nil {
		err = flush(flagEndsSnapshot)
	}
	current := p.getOwnLog(key).held
	p.own.held = previousHeld.add(copyTotals{current.byteCount - replaced.byteCount, current.treeCount - replaced.treeCount})
	p.own.chargedBytes = chargedBytes + max(0, current.byteCount-replaced.byteCount)
	p.hosts, p.own.needsHeartbeat = p.takeSnapshot(nil), p.own.needsHeartbeat || current != replaced
	return err
}

// correctState announces what the decision records say about a tree whose announced state is own. The completeness of a
// copy is checked only if mayBeDamaged, or if it has not been announced. A damaged one is fetched again here, since most of it is.
func (p *planner) correctState(key treeKey, root tree.Root, own placement.State, mayBeDamaged bool) error {
	isPooled, err := p.options.Retention.IsPooled(key.project, root)
	if err != nil || p.taking.downloads[key] != nil || (isPooled && own.HasBytes() && !mayBeDamaged) {
		return err
	}
	if !isPooled {
		p.setState(key, root.Size, own, placement.None)
		return nil
	}
	if isComplete, err := p.options.Content.IsComplete(key.project, root); err != nil || (isComplete && own.HasBytes()) {
		return err
	} else if isComplete {
		p.setState(key, root.Size, own, placement.Held)
		return nil
	}
	// A copy on an offline disk does not count, and no host replaces it until repair_after. That is what a reservation means.
	if (own == placement.Held || own == placement.Reserved) && p.options.Content.GetTrees(key.project).IsAwaited(root) {
		p.setState(key, root.Size, own, placement.Reserved)
		return nil
	}
	versions, err := listVersions(p.ledger.index, key, root, 1)
	if len(versions) > 0 && len(p.taking.downloads) < maxDownloadCount {
		p.reserveTree(&candidate{key: key, version: versions[0]}, own)
	} else {
		p.setState(key, root.Size, own, placement.Declined)
	}
	return err
}

func (p *planner) correctRow(cursor *rowCursor, project claim.ProjectID, root tree.Root, mayBeDamaged bool) error {
	key := treeKey{project, computeTreeID(root)}
	row, err := cursor.readRow(key)
	if err != nil {
		return err
	}
	return p.correctState(key, root, p.getOwnState(project, row), mayBeDamaged)
}

func (p *planner) getOwnState(project claim.ProjectID, row treeRow) placement.State {
	return row.getState(p.key, p.hosts.getGroup(project).logs[p.key].completeGeneration)
}

// checkCopies retracts the copies that are incomplete, if the store has lost any blob since the last check.
func (p *planner) checkCopies(ctx context.Context) error {
	lossEpoch := p.options.Store.LossEpoch()
	if p.checkedLossEpoch == lossEpoch {
		return nil
	}
	p.announceHeld(true)
	if err := p.publishEntries(); err != nil {
		return err
	}
	for _, plan := range p.plans {
		cursor := p.ledger.newRowCursor()
		err := p.options.Retention.ScanPooled(plan.id, func(root tree.Root) error {
			err := p.correctRow(cursor, plan.id, root, true)
			if err == nil && len(p.own.pending) >= maxRecordEntries {
				err = p.publishEntries()
			}
			return errors.Join(err, ctx.Err())
		})
		cursor.Close()
		if err := errors.Join(err, p.publishEntries()); err != nil {
			return err
		}
	}
	p.checkedLossEpoch = lossEpoch
	return p.ledger.index.Set([]byte{tableHosts}, binary.AppendUvarint(nil, lossEpoch), pebble.NoSync)
}

func readCheckedLossEpoch(index pebble.Reader) (uint64, error) {
	value, _, err := indexrow.Read(index, []byte{tableHosts})
	lossEpoch, _ := binary.Uvarint(value)
	return lossEpoch, err
}

// resetAnnouncements takes back the releases, and the reservations and declines that no download backs.
func (p *planner) resetAnnouncements() error {
	if !p.own.needsReset {
		return nil
	}
	p.cancelHandoff()
	for _, plan := range p.plans {
		if err := p.publishEntries(); err != nil {
			return err
		}
		err := p.ledger.scanOpenTrees(treeKey{project: plan.id}, func(key treeKey, row treeRow) (err error) {
			switch own := p.getOwnState(plan.id, row); own {
			case placement.Releasing, placement.Handing:
				p.setState(key, row.root.Size, own, placement.Held)
			case placement.Reserved, placement.Declined:
				err = p.correctState(key, row.root, own, true)
			case placement.None, placement.Held:
			}
			if err == nil && len(p.own.pending) >= maxRecordEntries {
				err = p.publishEntries()
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	p.own.needsReset, p.own.needsHeartbeat, p.own.announceTime = false, true, time.Now()
	p.scan.isRequested, p.scan.isDemandStale = true, true
	return p.publishEntries()
}

// applyHoldChanges announces the holds that have begun or ended. It waits for a running release, whose room must not
// be offered before it is free. The items of a project with unannounced copies stay queued, so that a start announces those.
func (p *planner) applyHoldChanges() error {
	if p.release.isRunning {
		return nil
	}
	queue, isUnannounced := p.options.Queue, p.taking.listUnannouncedProjects()
	for _, f := range queue.listFeeds() {
		for hasItems := p.plans[computeProjectKey(f.project)] != nil && !isUnannounced[f.project]; hasItems; {
			var err error
			if hasItems, err = queue.consumePage(f, &f.holds, func(items [][]byte) error { return p.correctRows(f.project, items) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *planner) correctRows(project claim.ProjectID, items [][]byte) error {
	isCorrected, cursor := map[tree.Root]bool{}, p.ledger.newRowCursor()
	defer cursor.Close()
	for _, item := range items {
		for _, root := range decodeRoots(item) {
			if isCorrected[root] {
				continue
			}
			isCorrected[root] = true
			if err := p.correctRow(cursor, project, root, false); err != nil {
				return err
			}
		}
	}
	return p.publishEntries()
}
