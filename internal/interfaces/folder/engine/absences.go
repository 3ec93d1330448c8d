package engine

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
)

const (
	// maxAbsenceDelay ends the gathering of absences while entries keep disappearing.
	maxAbsenceDelay = 10 * time.Second
	// Deletes with pauses below burstGap between them count as one for the mass delete guard.
	burstGap = 10 * time.Second
	// A delete is held if it covers more than massDeleteCount files and more than half of the folder.
	massDeleteCount = 100
)

// absenceTracker holds the missing nodes whose absence is not final, because it may be half of a move or of a save.
type absenceTracker struct {
	nodes nodeSet
	// dueTime is zero if nodes has not changed since it was last reviewed. deadline bounds it.
	dueTime, deadline time.Time
	// hasBlockedNodes reports that the last review skipped a node because of its directory.
	hasBlockedNodes bool
	heldCount       int
	// isConfirmed lets the next review pass a mass delete.
	isConfirmed bool
	// burstCount is the number of files by which local changes have shrunk the folder in the burst that lasts until burstEndTime.
	burstCount   int
	burstEndTime time.Time
	// writeTime is that of the claims which publish the last review's deletes, or zero before the first.
	writeTime int64
}

func (t *absenceTracker) isDue(now time.Time) bool {
	return !t.dueTime.IsZero() && !now.Before(t.dueTime)
}

func (t *absenceTracker) scheduleReview(now time.Time) {
	if t.dueTime.IsZero() {
		t.deadline = now.Add(maxAbsenceDelay)
	}
	t.dueTime = timing.SelectEarliest(now.Add(plan.AbsenceDelay), t.deadline)
}

func (t *absenceTracker) addNode(node *plan.Node, now time.Time) {
	if !node.IsAbsenceFinal {
		t.nodes[node] = struct{}{}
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
	if t.deadline.Add(-maxAbsenceDelay).After(t.burstEndTime) {
		t.burstCount = 0
	}
	for _, node := range t.nodes.listNodes() {
		if e.now.Sub(node.ChangeTime) >= plan.AbsenceDelay && plan.FindUnverifiedAncestor(node) == nil {
			e.resolveOverwrite(node)
			e.expandAbsence(node)
		}
	}
	t.dueTime, t.writeTime = time.Time{}, 0
	e.finalizeAbsences(t.nodes.listNodes())
	return nil
}

// resolveOverwrite treats a recorded file that was renamed over a missing one as a save of that, which
// keeps its history and tags. In a swap or a renumbering the source's name is used again, and each is a move.
func (e *Engine) resolveOverwrite(missing *plan.Node) {
	if !missing.IsMissing() || missing.IsDirectory || missing.IsAbsenceDoubted() {
		return
	}
	source := e.findOccupant(missing.SyncedParent, missing.Synced.LocalName)
	if source == nil || source.IsDirectory || source.Synced == nil || source.Synced.Doubt != state.DoubtNone ||
		source.GetSyncedLocation() == source.Local.Location || e.findOccupant(source.SyncedParent, source.Synced.LocalName) != nil {
		return
	}
	e.rebindLocal(source, missing)
	source.ChangeTime, missing.IsOverwritten = e.now.Add(-plan.AbsenceDelay), true
}

// rebindLocal gives the local entry of source to destination.
func (e *Engine) rebindLocal(source, destination *plan.Node) {
	local, origin := source.Local, source.Facts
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
		if child.Local != nil && child.Local.Parent == node {
			e.removeLocal(child, hintNone)
			child.ChangeTime, child.IsLive, child.IsOffline = node.ChangeTime, node.IsLive, node.IsOffline
			e.expandAbsence(child)
		}
	}
}

func (e *Engine) finalizeAbsences(nodes []*plan.Node) {
	t, header := &e.absences, &e.state.Header
	isDelete := func(node *plan.Node) bool { return node.Remote != nil && !node.IsAbsenceDoubted() }
	fileCount := 0
	for _, node := range nodes {
		if !node.IsDirectory && isDelete(node) && plan.FindUnverifiedAncestor(node) == nil {
			fileCount += e.countFiles(node.Synced.Content)
		}
	}
	if t.heldCount, header.IsDeleteHeld = 0, !t.isConfirmed && e.isMassDelete(fileCount); header.IsDeleteHeld {
		t.heldCount = fileCount
	}
	isRenameCandidate := e.listRenameCandidates()
	for _, node := range nodes {
		switch age := e.now.Sub(node.ChangeTime); {
		case plan.FindUnverifiedAncestor(node) != nil:
			t.hasBlockedNodes = true
		case header.IsDeleteHeld && isDelete(node):
		case age < plan.AbsenceDelay || isRenameCandidate(node, age):
			t.scheduleReview(e.now)
		default:
			if !node.IsDirectory && isDelete(node) && !t.isConfirmed {
				t.burstCount, t.burstEndTime = t.burstCount+e.countFiles(node.Synced.Content), e.now.Add(burstGap)
			}
			node.IsAbsenceFinal = true
			delete(t.nodes, node)
			e.scheduler.notifyChange(node)
		}
	}
	t.isConfirmed = t.isConfirmed && !t.dueTime.IsZero()
}

// listRenameCandidates returns a function that reports whether the bytes of a new file on a disk without
// inode numbers may yet show that it is the missing node.
func (e *Engine) listRenameCandidates() func(missing *plan.Node, age time.Duration) bool {
	type fingerprint struct{ size, modTime int64 }
	var isBeingRead map[fingerprint]bool
	return func(missing *plan.Node, age time.Duration) bool {
		if missing.IsDirectory || missing.Synced.StatSignature.Inode != 0 {
			return false
		}
		if isBeingRead == nil {
			isBeingRead = map[fingerprint]bool{}
			for node, w := range e.scheduler.works {
				if node.Synced == nil && node.Local != nil && !node.IsDirectory && node.Failure == nil {
					key := fingerprint{node.Local.Size, node.Local.ModTime}
					isBeingRead[key] = isBeingRead[key] || w.job != nil
				}
			}
		}
		hasJob, isCandidate := isBeingRead[fingerprint{missing.Synced.StatSignature.Size, missing.Synced.StatSignature.ModTime}]
		return isCandidate && (hasJob || age < maxAbsenceDelay)
	}
}

// isMassDelete stays true for a held delete, however the folder grows, until the files are back.
func (e *Engine) isMassDelete(fileCount int) bool {
	if fileCount == 0 || e.state.Header.IsDeleteHeld {
		return fileCount > 0
	}
	deletedCount, keptCount := fileCount+e.absences.burstCount, 0
	if deletedCount <= massDeleteCount {
		return false
	}
	for record := range e.state.ScanRecords {
		if node := e.trees.GetNode(record.ID); !record.StatSignature.IsDirectory() && !record.IsIgnored && (node == nil || node.Local != nil) {
			if keptCount += e.countFiles(record.Content); keptCount >= deletedCount {
				return false
			}
		}
	}
	return true
}
