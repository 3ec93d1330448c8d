package engine

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// backlogBatchSize is the number of permanodes that are observed between two checks of the queue.
const backlogBatchSize = 256

// remoteBacklog has the parts of large remote changes that wait for room in the queue, so that memory and the
// length of a step do not grow with the change. Local changes and small claims pass it.
type remoteBacklog struct {
	// permanodes are those of large claims. They are like events that have not been delivered.
	permanodes []blob.Ref
	// isQueued is the set of permanodes. One observation covers all events that precede it.
	isQueued map[blob.Ref]bool
	// directories have plan.Facts.HasDeferredChildren, or had it. The last is observed first.
	directories []*plan.Node
	// arrivalTime is when the backlog last got a claim, and isDraining is set while it is being observed.
	arrivalTime time.Time
	isDraining  bool
}

func (b *remoteBacklog) isEmpty() bool { return len(b.permanodes)+len(b.directories) == 0 }

func (b *remoteBacklog) addPermanode(permanode blob.Ref) {
	if b.isQueued == nil {
		b.isQueued = map[blob.Ref]bool{}
	}
	if !b.isQueued[permanode] {
		b.isQueued[permanode], b.permanodes = true, append(b.permanodes, permanode)
	}
}

func (b *remoteBacklog) takePermanodes(maxCount int) []blob.Ref {
	taken := b.permanodes[:min(len(b.permanodes), maxCount)]
	b.permanodes = b.permanodes[len(taken):]
	for _, permanode := range taken {
		delete(b.isQueued, permanode)
	}
	return taken
}

// hasQueueRoom counts the nodes that will be planned without any further change.
func (e *Engine) hasQueueRoom() bool {
	count := e.countBulkWork() + len(e.scheduler.conditions[plan.ConditionScanComplete]) + e.countGuardedRemovals()
	return count < e.options.MaxQueuedCount
}

// addToBacklog takes the event of a large claim.
func (e *Engine) addToBacklog(applied event.Event) {
	if !e.backlog.isEmpty() && e.now.Before(e.removals.endTime) {
		e.removals.endTime = e.now.Add(e.options.ClaimTimeout) // The claim may continue that delete.
	}
	e.backlog.arrivalTime = e.now
	for _, permanode := range applied.Permanodes {
		if addedClaim, isAdded := e.scanner.addedFiles[permanode]; !isAdded || addedClaim != applied.Claim {
			e.backlog.addPermanode(permanode)
		}
	}
}

// addCompleted takes the files whose content has arrived. Only those that wait for it pass the backlog.
func (e *Engine) addCompleted(permanodes []blob.Ref) {
	for _, permanode := range permanodes {
		if e.backlog.isEmpty() || slices.ContainsFunc(e.trees.FindByPermanode(permanode), e.scheduler.isPending) {
			e.scanner.completedPermanodes = append(e.scanner.completedPermanodes, permanode)
		} else {
			e.backlog.addPermanode(permanode)
		}
	}
}

// deferChildren leaves the remote side of the children of directory as it is for now.
func (e *Engine) deferChildren(directory *plan.Node) {
	if !directory.HasDeferredChildren {
		directory.HasDeferredChildren, e.backlog.directories = true, append(e.backlog.directories, directory)
	}
}

// isInDeferredTree reports whether directory is, or is remotely below, a removed directory whose children are deferred.
func isInDeferredTree(directory *plan.Node) bool {
	for !directory.IsRoot() && directory.Remote != nil {
		directory = directory.Remote.Parent
	}
	return directory.HasDeferredChildren
}

// observeDeferred observes the deferred children of directory and of its remote ancestors.
func (e *Engine) observeDeferred(directory *plan.Node) {
	if !directory.IsRoot() && directory.Remote != nil {
		e.observeDeferred(directory.Remote.Parent)
	}
	if directory.HasDeferredChildren {
		directory.HasDeferredChildren = false
		e.observeRemoteChildren(directory)
		e.scheduler.notifyChange(directory)
		e.absences.retryBlocked(e.now)
	}
}

// drainBacklog is a phase of each step.
func (e *Engine) drainBacklog() error {
	b := &e.backlog
	b.isDraining = true
	for count := 0; count < maxStepEntries && !b.isEmpty() && e.hasQueueRoom(); e.observeEvents() {
		if last := len(b.directories) - 1; last >= 0 {
			directory := b.directories[last]
			if b.directories, count = b.directories[:last], count+1; e.trees.GetNode(directory.ID) == directory {
				e.observeDeferred(directory)
			}
			continue
		}
		batch := b.takePermanodes(min(backlogBatchSize, e.options.MaxQueuedCount))
		e.scanner.permanodes, count = append(e.scanner.permanodes, batch...), count+len(batch)
	}
	if b.isDraining = false; b.isEmpty() {
		*b = remoteBacklog{}
	}
	return nil
}
