package fetch

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// maxBufferedBytes bounds the content that is requested and not yet durable.
	maxBufferedBytes = content.DownloadMemory
	// A request without a reply is also sent to another holder after this delay plus four round trips.
	liveHedgeDelay = 100 * time.Millisecond
	bulkHedgeDelay = time.Second
	// idleTimeout is how long a transfer that has made progress waits for offers before it stalls.
	idleTimeout = time.Second
	// A transfer of many parts that lasts for keeperLinkInterval asks for links to all keepers.
	keeperLinkInterval = time.Second
)

// unit is the content of one request: a whole tree or its delta, the nodes of one level, or one part.
type unit struct {
	partIndex int
	// blobs is nil for a whole tree or its delta.
	blobs []tree.Root
	// size is an upper bound of the content bytes.
	size     int
	attempts []*attempt
	// refusingSources replied without some of the blobs.
	refusingSources []*Source
	// isDeferred is set, until the next tick, if another download is fetching some of the blobs.
	isDeferred bool
}

// transfer assigns the units of one download to its holders until all are stored.
type transfer struct {
	fetcher  *Fetcher
	download *download
	// units holds the unfinished units in order of preference.
	units          []*unit
	remainingBytes int64
	attemptCount   int
	results        chan *attempt
	progressTime   time.Time
	startTime      time.Time
	// lanHolders holds those of the download's holders that are on this LAN.
	lanHolders []*holder
}

// transferUnits returns nil once all units are durable, or errStalled.
func (f *Fetcher) transferUnits(ctx context.Context, download *download, units []*unit) error {
	ctx, cancel := context.WithCancel(ctx)
	t := &transfer{fetcher: f, download: download, results: make(chan *attempt), startTime: time.Now()}
	defer func() {
		cancel()
		f.mutex.Lock()
		for _, holder := range download.holders {
			holder.stopWaitingLocked()
		}
		f.mutex.Unlock()
		for t.attemptCount > 0 {
			_ = t.finishAttempt(<-t.results) // The outcome of the transfer is already decided.
		}
	}()
	ticker := time.NewTicker(t.prepareUnits(units) / 4)
	defer ticker.Stop()
	for len(t.units) > 0 {
		if isBlocked := t.assignUnits(ctx); !isBlocked && t.attemptCount == 0 && time.Since(t.progressTime) > idleTimeout {
			return errStalled
		}
		select {
		case finished := <-t.results:
			if err := t.finishAttempt(finished); err != nil {
				return err
			}
		case <-download.changed:
		case <-ticker.C:
			t.updateActivityTime()
			for _, unit := range t.units {
				unit.isDeferred = false
			}
			t.renewKeeperLinks()
			t.retainSources()
			t.updateSlot()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// updateActivityTime records the last arrival of bytes that the transfer waits for, or that precede its own.
func (t *transfer) updateActivityTime() {
	t.fetcher.mutex.Lock()
	defer t.fetcher.mutex.Unlock()
	recordSource := func(source *Source) { t.download.recordActivityLocked(time.Now().Add(-source.measureSilenceLocked())) }
	for _, other := range t.download.holders {
		if _, isWaiting := other.source.waiters[other]; isWaiting {
			recordSource(other.source)
		}
	}
	for _, unit := range t.units {
		for _, pending := range unit.attempts {
			recordSource(pending.source)
		}
		for index := 0; unit.isDeferred && index < len(unit.blobs); index++ {
			if owner := t.fetcher.reservations[unit.blobs[index].Ref]; owner != nil {
				t.download.recordActivityLocked(owner.activityTime)
			}
		}
	}
}

// updateSlot frees the download's slot while it only waits for sources that are silent, so that trees which
// nobody sends hold up no others.
func (t *transfer) updateSlot() {
	t.fetcher.mutex.Lock()
	defer t.fetcher.mutex.Unlock()
	isActive := func(source *Source) bool {
		return source.measureSilenceLocked() < bulkHedgeDelay+4*source.link.RoundTrip()
	}
	if t.fetcher.downloads[t.download.key] == t.download {
		t.fetcher.setSlotLocked(t.download, time.Since(t.progressTime) < idleTimeout ||
			slices.ContainsFunc(t.download.holders, func(other *holder) bool { return other.hasRoot && isActive(other.source) }) ||
			slices.ContainsFunc(t.units[0].attempts, func(a *attempt) bool { return a.isAnswered || !a.isOverdueLocked(nil) }))
	}
}

// renewKeeperLinks completes the graph of keepers during a slow transfer or backlog. On the rings alone, a
// keeper without a link to the author has no part that the others lack, and its uplink stays idle.
func (t *transfer) renewKeeperLinks() {
	f, key := t.fetcher, t.download.key
	if t.attemptCount == 0 || time.Since(t.startTime) < keeperLinkInterval {
		return
	}
	f.mutex.Lock()
	state := f.getProjectLocked(key.project)
	hasBacklog := f.largePool.tracked.countAll() >= minBacklogLength &&
		slices.ContainsFunc(t.download.holders, func(other *holder) bool { return other.hasRoot && other.source.link.IsSlow() })
	isDue := (hasBacklog || key.root.Size >= minSharedTreeSize) && time.Since(state.keeperLinkTime) >= keeperLinkInterval
	if isDue {
		state.keeperLinkTime = time.Now()
	}
	f.mutex.Unlock()
	if isDue {
		f.options.Topology.LinkKeepers(key.project)
	}
}

// retainSources keeps the links beyond the rings on which a reply is awaited. On a busy uplink, one chunk takes longer
// than their lease. A source that sends nothing loses its link after silenceTimeout.
func (t *transfer) retainSources() {
	var devices []claim.DeviceID
	t.fetcher.mutex.Lock()
	for _, other := range t.download.holders {
		if t.attemptCount > 0 && other.hasRoot && other.source.requestedBytes > 0 {
			devices = append(devices, other.source.link.Remote())
		}
	}
	t.fetcher.mutex.Unlock()
	for _, device := range devices {
		t.fetcher.options.Topology.RetainHolder(t.download.key.project, device)
	}
}

// prepareUnits orders the units and returns the download's hedge delay. With several neighbors the
// order is random, so that the keepers of a new file ask its author for different parts, also when they
// ask at the same moment. See journal/slow-uplinks.md.
func (t *transfer) prepareUnits(units []*unit) time.Duration {
	t.fetcher.mutex.Lock()
	defer t.fetcher.mutex.Unlock()
	t.units = units
	for _, unit := range units {
		t.remainingBytes += int64(unit.size)
	}
	t.updateRankLocked()
	if len(units) > 1 && len(t.fetcher.getProjectLocked(t.download.key.project).sources) > 1 {
		rand.Shuffle(len(units), func(i, j int) { units[i], units[j] = units[j], units[i] })
	}
	return t.download.getHedgeDelay()
}

// updateRankLocked orders a file by the chunks that it still lacks. A segment of a deeper tree keeps that tree's rank.
func (t *transfer) updateRankLocked() {
	if d := t.download; d.priority.isRankedBySize() && len(d.parents) == 0 && len(t.units) > 0 && t.units[0].partIndex != noPart {
		t.fetcher.setPriorityLocked(d, d.rankMissing(t.remainingBytes))
	}
}

func (j downloadJob) getHedgeDelay() time.Duration {
	if j.isUrgent() {
		return liveHedgeDelay
	}
	return bulkHedgeDelay
}

// assignUnits starts every attempt that is possible now. It reports whether a further one waits
// only for capacity, or for a part to arrive at a neighbor.
func (t *transfer) assignUnits(ctx context.Context) (isBlocked bool) {
	f, download := t.fetcher, t.download
	f.mutex.Lock()
	defer f.mutex.Unlock()
	download.changed.Reset()
	if !download.isWatching {
		if t.askPresumedHolderLocked(ctx) {
			return false
		}
		f.startWatchesLocked(download)
	}
	t.updateLANStateLocked()
	// Each round gives every holder at most one unit, which spreads a short file over its holders.
	for hasStarted := true; hasStarted; {
		hasStarted = false
		for _, holder := range download.holders {
			switch unit, hasAvoided := t.selectUnitLocked(holder); {
			case unit == nil:
				isBlocked = isBlocked || hasAvoided
				holder.stopWaitingLocked()
			case t.bypassesWindowLocked(unit) || holder.takeTurnLocked(t.isSoleCopyLocked(holder, unit)):
				t.startAttemptLocked(ctx, unit, holder.source, holder.watchID)
				hasStarted = true
			default:
				isBlocked = true
			}
		}
	}
	return isBlocked
}

// askPresumedHolderLocked requests a whole tree or its delta from the sender of its claim, or from any neighbor,
// without a watch. It returns false once that has failed or is overdue.
func (t *transfer) askPresumedHolderLocked(ctx context.Context) bool {
	unit := t.units[0]
	if unit.blobs != nil || len(unit.refusingSources) > 0 {
		return false
	}
	if len(unit.attempts) > 0 {
		return !unit.attempts[0].isOverdueLocked(nil)
	}
	source := t.fetcher.selectPresumedHolderLocked(t.download.downloadJob)
	if source != nil {
		t.startAttemptLocked(ctx, unit, source, 0)
	}
	return source != nil
}

// selectUnitLocked returns the rarest unit that holder can supply, or else an overdue one, or nil. hasAvoided
// reports whether it skipped a unit to spare an uplink.
func (t *transfer) selectUnitLocked(holder *holder) (selected *unit, hasAvoided bool) {
	lowestCount := 0
	for _, unit := range t.units {
		if !holder.hasUnit(unit) || unit.isDeferred || slices.Contains(unit.refusingSources, holder.source) {
			continue
		}
		if slices.ContainsFunc(unit.attempts, func(a *attempt) bool { return a.source == holder.source || !a.isOverdueLocked(holder.source) }) {
			continue
		}
		if t.avoidsUplinkLocked(holder, unit) {
			hasAvoided = true
			continue
		}
		copyCount := t.countCopiesLocked(unit)
		if copyCount == 1 {
			return unit, hasAvoided
		}
		if selected == nil || copyCount < lowestCount {
			selected, lowestCount = unit, copyCount
		}
	}
	return selected, hasAvoided
}

// countCopiesLocked estimates how widespread a unit is. Complete holders count once together, since
// they do not distinguish units.
func (t *transfer) countCopiesLocked(unit *unit) int {
	const requestedPenalty = 1 << 10
	copyCount, completeCount := len(unit.attempts)*requestedPenalty, 0
	if t.download.uploadedParts.contains(unit.partIndex) {
		copyCount++
	}
	for _, holder := range t.download.holders {
		if holder.isComplete {
			completeCount = 1
		} else if holder.hasUnit(unit) {
			copyCount++
		}
	}
	return copyCount + completeCount
}

func (t *transfer) isSoleCopyLocked(owner *holder, unit *unit) bool {
	return len(unit.attempts) == 0 && !t.download.uploadedParts.contains(unit.partIndex) &&
		!slices.ContainsFunc(t.download.holders, func(other *holder) bool { return other != owner && other.hasUnit(unit) })
}

// bypassesWindowLocked reports whether unit is urgent, or so short that it need not wait for the windows that chunks fill.
func (t *transfer) bypassesWindowLocked(unit *unit) bool {
	return t.download.isUrgent() ||
		(t.attemptCount == 0 && unit.size <= partSize/2 && (unit.partIndex == noPart || t.download.priority <= priorityReader))
}

func (t *transfer) startAttemptLocked(ctx context.Context, unit *unit, source *Source, watchID uint64) {
	ctx, cancel := context.WithCancel(ctx)
	started := &attempt{
		fetcher: t.fetcher, download: t.download, job: t.download.downloadJob, unit: unit,
		source: source, watchID: watchID, startTime: time.Now(), cancel: cancel,
		bypassesCache: unit.partIndex != noPart && unit.size > partSize &&
			t.download.priority > priorityReader && len(t.fetcher.watchers[t.download.key]) == 0,
	}
	t.prepareUplinkRequestLocked(started)
	unit.attempts = append(unit.attempts, started)
	t.attemptCount++
	source.requestedBytes += unit.size
	t.fetcher.bufferedBytes += unit.size
	go func() { // transferUnits waits for it.
		started.err = started.run(ctx)
		t.results <- started
	}()
}

// finishAttempt records the outcome of an attempt. It returns an error that ends the transfer.
func (t *transfer) finishAttempt(finished *attempt) error {
	f, unit := t.fetcher, finished.unit
	finished.cancel()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	t.attemptCount--
	unit.attempts = slices.DeleteFunc(unit.attempts, func(other *attempt) bool { return other == finished })
	finished.releaseResourcesLocked()
	t.releaseReservationLocked(finished)
	if finished.storedBytes > 0 {
		t.download.recordProgressLocked(finished.storedBytes)
	}
	switch {
	case finished.err == nil:
		if t.completeUnitLocked(unit); unit.partIndex != noPart && finished.source.link.IsSlow() {
			f.receivedTrees.Put(t.download.key, struct{}{}, maxReceivedTreeCount)
		}
	case errors.Is(finished.err, errRefused) && finished.wasDeferredLocked(): // The source may be asked again.
	case errors.Is(finished.err, errRefused):
		unit.refusingSources = append(unit.refusingSources, finished.source)
	case errors.Is(finished.err, errWrongStripes): // The source may be asked again.
	case errors.Is(finished.err, errDeferred):
		unit.isDeferred, t.progressTime = true, time.Now()
	default:
		return finished.err
	}
	return nil
}

func (t *transfer) completeUnitLocked(completed *unit) {
	index := slices.Index(t.units, completed)
	if index < 0 {
		return
	}
	t.units, t.progressTime = slices.Delete(t.units, index, index+1), time.Now()
	t.remainingBytes -= int64(completed.size)
	t.updateRankLocked()
	for _, other := range completed.attempts {
		other.cancel()
	}
	if completed.partIndex != noPart {
		t.fetcher.sendHintsLocked(t.download)
	}
	// The last part is announced by the offer of the complete tree.
	if completed.partIndex != noPart && len(t.units) > 0 {
		t.fetcher.notifyWatchersLocked(t.download.key, offer{kind: offerParts, partIndexes: []int{completed.partIndex}}, nil)
	}
}
