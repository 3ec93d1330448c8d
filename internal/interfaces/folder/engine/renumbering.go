package engine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Without inode numbers, files that were renumbered or swapped look like edits of each other. Once all that may take
// part have been read, each gets the node whose record has its bytes and its mtime.

// fingerprint is what a rename keeps of a stat signature on every disk.
type fingerprint struct{ size, modTime int64 }

func getFingerprint(signature localfs.StatSignature) fingerprint {
	return fingerprint{size: signature.Size, modTime: signature.ModTime}
}

type renumberingTracker struct {
	// overwritten includes the nodes that mayBeOverwritten accepts.
	overwritten nodeSet
	// decided has the local contents that the last matchRenumbered has left with their nodes. isRequested makes the next step run that.
	decided     map[*plan.Node]*claim.Content
	isRequested bool
}

// hasOtherBytes reports whether node is a file without an inode number that is not known to have its recorded bytes.
func hasOtherBytes(node *plan.Node) bool {
	local, record := node.Local, node.Synced
	if local == nil || local.Inode != 0 || local.Kind != localfs.KindFile || node.Failure != nil || node.Obstacle != nil || node.IsOverwritten {
		return false
	}
	return record == nil || (isMatchable(record) && plan.IsAtRecordedLocation(node) && (local.Content == nil || !plan.HasEqualBytes(*local.Content, record.Content)))
}

func isMatchable(record *state.Record) bool {
	return record.StatSignature.Inode == 0 && record.StatSignature.Kind == localfs.KindFile && record.Doubt == state.DoubtNone && !record.IsConflict
}

func mayBeOverwritten(node *plan.Node) bool { return node.Synced != nil && hasOtherBytes(node) }

func (t *renumberingTracker) noteLocalChange(node *plan.Node) {
	if mayBeOverwritten(node) {
		addToSet(&t.overwritten, node)
	}
}

// guardRenumbering returns operation, unless that publishes bytes which may belong to another node.
func (r *round) guardRenumbering(operation plan.Operation) plan.Operation {
	t, node := &r.absences.renumbering, operation.Node
	if (operation.Kind != plan.KindPublishContent && operation.Kind != plan.KindPublishEntry) || len(t.overwritten) == 0 || !hasOtherBytes(node) || t.decided[node] == node.Local.Content {
		return operation
	}
	t.isRequested = true
	return plan.Operation{Kind: plan.KindWait, Node: node, Wait: plan.Wait{Cause: plan.CauseBusy, Deadline: r.now.Add(saverule.AbsenceDelay)}}
}

// matchRenumbered returns the nodes that have to wait for the reads of others.
func (e *Engine) matchRenumbered() (undecided []*plan.Node) {
	t := &e.absences.renumbering
	if !e.scanner.isComplete() || (!t.isRequested && !e.absences.isDue(e.now)) {
		return nil
	}
	maps.DeleteFunc(t.overwritten, func(node *plan.Node, _ struct{}) bool { return !mayBeOverwritten(node) })
	if t.isRequested, t.decided = false, map[*plan.Node]*claim.Content{}; len(t.overwritten) == 0 {
		return nil
	}
	changed, involved := e.listRenumberingCandidates()
	if slices.ContainsFunc(involved, func(node *plan.Node) bool { return node.Local != nil && node.Local.Content == nil }) {
		undecided = involved
	} else {
		e.rebindRenumbered(involved)
	}
	for _, node := range changed {
		_, isUndecided := slices.BinarySearchFunc(undecided, node.ID, func(other *plan.Node, id state.ID) int { return cmp.Compare(other.ID, id) })
		if !isUndecided && node.Local != nil && node.Local.Content != nil {
			t.decided[node] = node.Local.Content
			e.scheduler.enqueueNode(node)
		}
	}
	return undecided
}

// listRenumberingCandidates returns the changed files, and those of them whose local side or record has the fingerprint of another's record or local side.
func (e *Engine) listRenumberingCandidates() (changed, involved []*plan.Node) {
	localCounts, recordCounts := map[fingerprint]int{}, map[fingerprint]int{}
	for node := range e.scheduler.works {
		isLocal := hasOtherBytes(node)
		if (!isLocal && (!node.IsMissing() || node.IsAbsenceFinal || !isMatchable(node.Synced))) || plan.FindUnverifiedAncestor(node) != nil {
			continue
		}
		if changed = append(changed, node); isLocal {
			localCounts[getFingerprint(node.Local.StatSignature)]++
		}
		if node.Synced != nil {
			recordCounts[getFingerprint(node.Synced.StatSignature)]++
		}
	}
	changed = plan.SortNodes(changed)
	for _, node := range changed {
		if (node.Local != nil && recordCounts[getFingerprint(node.Local.StatSignature)] > 0) || (node.Synced != nil && localCounts[getFingerprint(node.Synced.StatSignature)] > 0) {
			involved = append(involved, node)
		}
	}
	return changed, involved
}

// rebindRenumbered follows the rules of identifyEntry and resolveOverwrite, with bytes in place of inode numbers.
func (e *Engine) rebindRenumbered(nodes []*plan.Node) {
	type identity struct {
		root    tree.Root
		modTime int64
	}
	recorded := map[identity]*plan.Node{}
	for _, node := range slices.Backward(nodes) {
		if node.Synced != nil {
			recorded[identity{node.Synced.Content.Root, node.Synced.StatSignature.ModTime}] = node
		}
	}
	sources, isSource := map[*plan.Node]*plan.Node{}, map[*plan.Node]bool{}
	for _, node := range nodes {
		if node.Local == nil {
			continue
		}
		if source := recorded[identity{node.Local.Content.Root, node.Local.ModTime}]; source != nil && !isSource[source] && (source.Local == nil || !saverule.MayBeBackupName(node.Local.Name, source.Synced.Name)) {
			sources[node], isSource[source] = source, true
		}
	}
	moved := slices.DeleteFunc(slices.Clone(nodes), func(node *plan.Node) bool {
		source := sources[node]
		if source != nil && source.Local == nil {
			return node.Synced != nil && !isSource[node]
		}
		return source == nil || (sources[source] == nil && e.trees.MayBeBackup(source, node.Local))
	})
	holders := map[*plan.Node]*plan.Node{}
	for _, node := range moved {
		for _, displaced := range []*plan.Node{node, sources[node]} {
			if displaced.Local != nil {
				holders[displaced] = e.trees.NewNode(false)
				e.rebindLocal(displaced, holders[displaced])
			}
		}
	}
	for _, node := range moved {
		e.rebindLocal(holders[node], sources[node])
	}
}
