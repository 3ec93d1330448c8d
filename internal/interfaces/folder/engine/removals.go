package engine

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
)

// A folder whose remote directory is deleted pauses and keeps its files. That delete can take several claims, of
// which only the last names the directory. Removals that may be its beginning therefore wait for further claims.

// maxRemovalDelay ends that wait while files keep being deleted.
const maxRemovalDelay = time.Minute

// removalBurst is the recorded entries that have left the remote tree with pauses below Options.ClaimTimeout.
type removalBurst struct {
	count              int
	startTime, endTime time.Time
}

func (e *Engine) noteRemoval() {
	now := e.options.Now()
	if e.backlog.isDraining {
		now = e.backlog.arrivalTime
	}
	if now.After(e.removals.endTime) {
		e.removals = removalBurst{startTime: now}
	}
	if e.removals.count++; e.removals.endTime.Before(now.Add(e.options.ClaimTimeout)) {
		e.removals.endTime = now.Add(e.options.ClaimTimeout)
	}
}

// countGuardedRemovals bounds the number of nodes that guardRemoval holds.
func (e *Engine) countGuardedRemovals() int {
	if e.options.Binding.Path == "" || !e.now.Before(e.removals.endTime) || e.now.Sub(e.removals.startTime) > maxRemovalDelay {
		return 0
	}
	return e.removals.count
}

// guardRemoval returns operation, unless that removes one of many entries or of the last files.
func (r *round) guardRemoval(operation plan.Operation) plan.Operation {
	if operation.Kind != plan.KindRemove || r.options.Binding.Path == "" || !r.now.Before(r.removals.endTime) {
		return operation
	}
	deadline := timing.SelectEarliest(r.removals.endTime, operation.Node.ContentTime.Add(maxRemovalDelay))
	if !r.now.Before(deadline) || (r.removals.count <= maxUrgentCount && r.hasListedFile()) {
		return operation
	}
	return plan.Operation{Kind: plan.KindWait, Node: operation.Node, Wait: plan.Wait{
		Cause: plan.CauseIncomplete, Reason: "kept until the delete has ended, which may be one of the whole remote directory", Deadline: deadline,
	}}
}

// hasListedFile reports whether the remote tree still has a recorded leaf.
func (e *Engine) hasListedFile() bool {
	for record := range e.state.ScanRecords {
		if node := e.trees.GetNode(record.ID); !record.StatSignature.IsDirectory() && !record.IsIgnored && (node == nil || node.Remote != nil) {
			return true
		}
	}
	return false
}
