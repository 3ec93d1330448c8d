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
	count   int
	endTime time.Time
}

func (e *Engine) noteRemoval() {
	now := e.options.Now()
	if now.After(e.removals.endTime) {
		e.removals.count = 0
	}
	e.removals = removalBurst{count: e.removals.count + 1, endTime: now.Add(e.options.ClaimTimeout)}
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
