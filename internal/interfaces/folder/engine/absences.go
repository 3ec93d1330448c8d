package engine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

const (
	// maxAbsenceDelay ends the gathering of absences while entries keep disappearing.
	maxAbsenceDelay = 10 * time.Second
	// Deletes with pauses below burstGap between them count as one for the mass delete guard.
	burstGap = 10 * time.Second
)

// absenceTracker holds the missing nodes whose absence is not final, because it may be half of a move or of a save.
type absenceTracker struct {
	nodes nodeSet
	// dueTime is zero if nodes has not changed since it was last reviewed. deadline bounds it.
	dueTime, deadline time.Time
	// hasBlockedNodes reports that the last review skipped a node because of its directory.
	hasBlockedNodes bool
	// hasNewDirectory reports that nodes has a directory whose descendants are not in it yet.
	hasNewDirectory bool
	heldCount       int
	// isConfirmed lets the next review pass a mass delete.
	isConfirmed bool
	// burstCount is the number of files by which local changes have shrunk the folder in the burst that lasts until burstEndTime.
	burstCount   int
	burstEndTime time.Time
	// growthCount is the number of further files that have been added since the absences of the next review began.
	growthCount int
	// Additions and deletes with pauses below burstGap form a series, which lasts until seriesEndTime. firstAddedID
	// is the least ID that it has added, and earlierDeletes has the earlier files that it has deleted.
	seriesEndTime  time.Time
	firstAddedID   state.ID
	earlierDeletes []deletedFile
	// originalPaths has the paths from which the series has moved directories and bundles.
	originalPaths map[state.ID]string
	// scanCounts has, for the nodes that may have moved to a directory that raises no event, the scanner.scanCount at their first review.
	scanCounts  map[*plan.Node]int
	renumbering renumberingTracker
	// writeTime is that of the claims which publish the last review's deletes, or zero before the first.
	writeTime int64
}

func (t *absenceTracker) isDue(now time.Time) bool {
	return !t.dueTime.IsZero() && !now.Before(t.dueTime)
}

func (t *absenceTracker) scheduleReview(now time.Time) {
	if t.dueTime.IsZero() {
		t.deadline, t.growthCount = now.Add(maxAbsenceDelay), 0
	}
	t.dueTime = timing.SelectEarliest(now.Add(saverule.AbsenceDelay), t.deadline)
}

func (t *absenceTracker) needsCompleteScan() bool {
	return !t.dueTime.IsZero() || t.renumbering.isRequested
}

func (t *absenceTracker) addNode(node *plan.Node, now time.Time) {
	if !node.IsAbsenceFinal {
		t.nodes[node], t.hasNewDirectory = struct{}{}, t.hasNewDirectory || node.IsDirectory
		t.scheduleReview(now)
	}
}

func (t *absenceTracker) removeNode(node *plan.Node, now time.Time) {
	node.IsAbsenceFinal = false
	if _, isPresent := t.nodes[node]; !isPresent {
		return
	}
	switch delete(t.nodes, node); {
	case t.heldCount > 0 && t.dueTime.IsZero():
		t.scheduleReview(now)
	case t.heldCount == 0 && len(t.nodes) == 0:
		t.dueTime = time.Time{}
	}
}

// extendSeries is called for a change that lasted from startTime until now.
func (t *absenceTracker) extendSeries(startTime, now time.Time) {
	if startTime.After(t.seriesEndTime) {
		t.firstAddedID, t.earlierDeletes, t.originalPaths = math.MaxUint64, nil, map[state.ID]string{}
	}
	t.seriesEndTime = now.Add(burstGap)
}

func (t *absenceTracker) noteAddition(node *plan.Node, fileCount int, now time.Time) {
	t.extendSeries(node.ChangeTime, now)
	t.growthCount += max(fileCount-t.burstCount, 0)
	t.burstCount, t.firstAddedID = max(t.burstCount-fileCount, 0), min(t.firstAddedID, node.ID)
}

func (t *absenceTracker) noteDelete(node *plan.Node, fileCount int, now time.Time) {
	if t.burstCount, t.burstEndTime = t.burstCount+fileCount, now.Add(burstGap); node.ID < t.firstAddedID {
		t.earlierDeletes = append(t.earlierDeletes, t.describeDelete(node, fileCount))
	}
}

// retryBlocked is called when a directory may no longer hold back its children.
func (t *absenceTracker) retryBlocked(now time.Time) {
	if t.hasBlockedNodes && t.dueTime.IsZero() {
		t.hasBlockedNodes = false
		t.scheduleReview(now)
	}
}

// scheduleIfHeld ends a saved hold whose files have come back while the peer was stopped.
func (t *absenceTracker) scheduleIfHeld(header state.Header, now time.Time) {
	if header.IsDeleteHeld {
		t.scheduleReview(now)
	}
}

// reviewAbsences makes absences final, once every known change has been observed.
func (e *Engine) reviewAbsences() error {
	t := &e.absences
	if !t.isDue(e.now) || !e.scanner.isComplete() {
		e.matchRenumbered()
		return nil
	}
	for _, node := range t.nodes.listNodes() {
		if node.SyncedParent.IsOnDisk() {
			e.scanner.markLocal(node.SyncedParent, node.Synced.LocalName, hintNone)
		}
	}
	if e.observeEvents(); !e.scanner.isComplete() {
		return nil
	}
	startTime := t.deadline.Add(-maxAbsenceDelay)
	if t.extendSeries(startTime, e.now); startTime.After(t.burstEndTime) {
		t.burstCount = 0
	}
	undecided := e.matchRenumbered()
	isDeferred, hasNewDirectory := e.findUnscannedAbsences(), false
	for _, node := range undecided {
		isDeferred[node] = true
	}
	for _, node := range t.nodes.listNodes() {
		switch {
		case plan.FindUnverifiedAncestor(node) != nil:
		case e.now.Sub(node.ChangeTime) < saverule.AbsenceDelay || isDeferred[node]:
			hasNewDirectory = hasNewDirectory || node.IsDirectory
		default:
			e.resolveOverwrite(node)
			e.expandAbsence(node)
		}
	}
	t.dueTime, t.writeTime, t.hasNewDirectory = time.Time{}, 0, hasNewDirectory
	e.finalizeAbsences(t.nodes.listNodes(), isDeferred)
	return nil
}

// findUnscannedAbsences returns the nodes that wait for a scan which begins after their absence was found, and starts it.
// A scan is no snapshot: it misses an entry that moves to a directory which it has listed and which raises no event.
func (e *Engine) findUnscannedAbsences() map[*plan.Node]bool {
	t, previous, isUnscanned := &e.absences, e.absences.scanCounts, map[*plan.Node]bool{}
	t.scanCounts = map[*plan.Node]int{}
	isWatched := e.options.Watcher.Err() == nil
	for node := range t.nodes {
		if node.IsAbsenceDoubted() || (isWatched && (node.IsLive || node.IsOffline)) {
			continue
		}
		if t.scanCounts[node] = cmp.Or(previous[node], e.scanner.scanCount); t.scanCounts[node] == e.scanner.scanCount {
			isUnscanned[node] = true
		}
	}
	if len(isUnscanned) > 0 {
		e.RequestScan()
	}
	return isUnscanned
}

// resolveOverwrite treats a recorded file that was renamed over a missing one as a save of that, which
// keeps its history and tags. In a swap or a renumbering the source's name is used again, and each is a move.
func (e *Engine) resolveOverwrite(missing *plan.Node) {
	if !missing.IsMissing() || missing.IsDirectory || missing.Synced.Doubt == state.DoubtContent || missing.SyncedParent.IsAbsenceDoubted() {
		return
	}
	source := e.findOccupant(missing.SyncedParent, missing.Synced.LocalName)
	if source == nil || source.IsDirectory || source.Synced == nil || source.Synced.Doubt != state.DoubtNone ||
		source.GetSyncedLocation() == source.Local.Location || e.findOccupant(source.SyncedParent, source.Synced.LocalName) != nil {
		return
	}
	e.rebindLocal(source, missing)
	source.ChangeTime, missing.IsOverwritten = e.now.Add(-saverule.AbsenceDelay), true
}

// rebindLocal gives the local entry of source to destination.
func (e *Engine) rebindLocal(source, destination *plan.Node) {
	local, origin := new(*source.Local), source.Facts
	if record := destination.Synced; record != nil && record.LocalName == local.LocalName {
		local.Name = record.Name // It may be a substitute.
	}
	e.removeLocal(source, hintNone)
	e.trees.SetLocal(destination, local)
	e.absences.removeNode(destination, e.now)
	destination.ChangeTime, destination.IsLive, destination.IsOffline = e.now, origin.IsLive, origin.IsOffline
	e.scheduler.notifyChange(destination)
}

// expandAbsence makes the descendants of a missing directory missing too.
func (e *Engine) expandAbsence(node *plan.Node) {
	if !node.IsDirectory || !node.IsMissing() {
		return
	}
	e.observeRemoteChildren(node)
	for _, child := range e.trees.ListChildren(node) {
		if isMountPointIn(child, node) {
			e.setObstacle(child, &plan.Wait{Cause: plan.CauseMissingMount, Reason: missingMountReason})
		} else if child.Local != nil && child.Local.Parent == node {
			e.removeLocal(child, hintNone)
			child.ChangeTime, child.IsLive, child.IsOffline = node.ChangeTime, node.IsLive, node.IsOffline
			e.expandAbsence(child)
		}
	}
}

func isMountPointIn(child, parent *plan.Node) bool {
	return child.Local != nil && child.Local.Parent == parent && child.Synced != nil && child.Synced.IsMountPoint
}

func (e *Engine) finalizeAbsences(nodes []*plan.Node, isDeferred map[*plan.Node]bool) {
	t, header := &e.absences, &e.state.Header
	isDelete := func(node *plan.Node) bool { return node.Remote != nil && !node.IsAbsenceDoubted() }
	fileCount, earlierDeletes := 0, slices.Clip(t.earlierDeletes)
	for _, node := range nodes {
		if !node.IsDirectory && isDelete(node) && plan.FindUnverifiedAncestor(node) == nil && !isDeferred[node] {
			count := e.countFiles(node.Synced.Content)
			if fileCount += count; node.ID < t.firstAddedID {
				earlierDeletes = append(earlierDeletes, t.describeDelete(node, count))
			}
		}
	}
	if t.heldCount, header.IsDeleteHeld = 0, !t.isConfirmed && e.isMassDelete(fileCount, earlierDeletes, len(isDeferred)); header.IsDeleteHeld {
		t.earlierDeletes = nil
		t.heldCount = fileCount
	}
	growthCount, isRenameCandidate := t.growthCount, e.listRenameCandidates()
	for _, node := range nodes {
		switch age := e.now.Sub(node.ChangeTime); {
		case plan.FindUnverifiedAncestor(node) != nil,
			node.IsDirectory && slices.ContainsFunc(e.trees.ListLoadedChildren(node), func(child *plan.Node) bool { return child.Obstacle != nil && isMountPointIn(child, node) }):
			t.hasBlockedNodes = true
		case isDeferred[node]:
			t.scheduleReview(e.now)
		case header.IsDeleteHeld && isDelete(node):
		case age < saverule.AbsenceDelay || isRenameCandidate(node, age):
			t.scheduleReview(e.now)
		default:
			if !node.IsDirectory && isDelete(node) && !t.isConfirmed {
				t.noteDelete(node, e.countFiles(node.Synced.Content), e.now)
			}
			node.IsAbsenceFinal = true
			delete(t.nodes, node)
			e.scheduler.notifyChange(node)
		}
	}
	t.burstCount = max(t.burstCount-growthCount, 0)
	t.isConfirmed = t.isConfirmed && !t.dueTime.IsZero()
}

// listRenameCandidates returns a function that reports whether the bytes of a new file on a disk without
// inode numbers may yet show that it is the missing node.
func (e *Engine) listRenameCandidates() func(missing *plan.Node, age time.Duration) bool {
	var isBeingRead map[fingerprint]bool
	return func(missing *plan.Node, age time.Duration) bool {
		if missing.IsDirectory || missing.Synced.StatSignature.Inode != 0 {
			return false
		}
		if isBeingRead == nil {
			isBeingRead = map[fingerprint]bool{}
			for node, w := range e.scheduler.works {
				if node.Synced == nil && node.Local != nil && !node.IsDirectory && node.Failure == nil {
					key := getFingerprint(node.Local.StatSignature)
					isBeingRead[key] = isBeingRead[key] || w.job != nil
				}
			}
		}
		hasJob, isCandidate := isBeingRead[getFingerprint(missing.Synced.StatSignature)]
		return isCandidate && (hasJob || age < maxAbsenceDelay)
	}
}
