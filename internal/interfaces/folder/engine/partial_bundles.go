package engine

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/unit"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// An interrupted copy or delete leaves a part of a bundle on the disk. That part must not replace the project's version.

// commitFoundBundles publishes each bundle that was found without a record at the name of a listed one, and returns
// the other publications. Nothing tells such a bundle from an interrupted copy, so it is dated before the listed
// version, which keeps the name. So is an edit that may lack a part of its recorded version.
func (r *round) commitFoundBundles(publications []*publication) (others []*publication, err error) {
	for _, p := range publications {
		node := p.Node
		if !p.Content.IsBundle() || node.Remote == nil || !node.Remote.Content.IsBundle() || !r.mayBePartial(p) {
			others = append(others, p)
			continue
		}
		p.change.IsConcurrent, p.change.Base, p.ancestry = true, namespace.Base{IsNone: true}, state.Ancestry{}
		// The resolution of a conflict repeats a version, which keeps the rank of its first claim.
		writeTime := min(r.now.UnixNano(), node.Remote.Timestamp-1)
		for _, version := range r.remote.mirror.ListVersions([]blob.Ref{node.Remote.Permanode}) {
			if plan.HasEqualBytes(version.Content, node.Remote.Content) {
				writeTime = min(writeTime, version.Timestamp-1)
			}
		}
		if err := r.getQueryError(); err != nil {
			return nil, err
		}
		if err := r.commitPublications([]*publication{p}, &writeTime); err != nil {
			return nil, err
		}
	}
	return others, nil
}

func (r *round) mayBePartial(p *publication) bool {
	if p.Node.Synced == nil {
		return !p.Node.IsLive
	}
	return r.options.Units.IsConcurrent(p.Node.Synced.Content, p.Content)
}

// foundMembers describes a plain directory with a bundle's name while the folder recovers.
type foundMembers struct {
	// unidentified is a descendant that may yet turn out to be a copy of a version, or nil.
	unidentified *plan.Node
	// hasUnknown reports a local descendant without a record, and lacksListed a remote one.
	hasUnknown, lacksListed bool
}

func (f *foundMembers) addNode(node *plan.Node, recovery state.Recovery) {
	if recovery == state.RecoveryNone || recovery == state.RecoveryReplayed || node.Synced != nil {
		return
	}
	f.lacksListed = f.lacksListed || node.Remote != nil
	if node.Local == nil || node.IsLive || node.Local.IsSpecial() {
		return
	}
	if f.hasUnknown = true; !node.IsIdentified && node.Failure == nil && node.Obstacle == nil {
		f.unidentified = node
	}
}

// prepareRename chooses a free attempt.conflictName, and checks that no program uses the directory.
func (r *round) prepareRename(at leaf.Location, attempt *conversionAttempt) (err error) {
	for attempt.conflictName = at.Name; err == nil; _, err = at.Parent.Stat(attempt.conflictName) {
		attempt.conflictName = fold.FormatConflictName(attempt.conflictName, attempt.Content.Root.Ref)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return r.options.Leaves.CheckIdle(at, attempt.Info.StatSignature)
}

// renamePartialCopy gives the local directory a conflict name, under which it is published as a new bundle. At its
// own name a bundle would outrank the project's plain directory, whatever its time.
func (r *round) renamePartialCopy(directory *plan.Node, attempt *conversionAttempt) error {
	local := directory.Local
	parent, err := r.openCached(local.Parent)
	if err != nil {
		return err
	}
	// The records go first. After a crash they would make the rename a move of the project's directory.
	r.dropNodes(directory)
	r.dropSides(directory, local.Parent, true)
	if err := r.syncDirectories(); err != nil {
		return err
	}
	if err := r.commitRecords(); err != nil {
		return err
	}
	name := attempt.conflictName
	r.scanner.markLocal(local.Parent, name, hintNone)
	if err := r.options.Leaves.Rename(parent.getLocation(local.LocalName, local.Name, nil), parent.getLocation(name, name, nil)); err != nil && !isRace(err) && !errors.Is(err, localfs.ErrInUse) {
		return fmt.Errorf("rename %.200q to %.200q: %w", local.LocalName, name, err)
	}
	return nil
}

// guardRemovedMembers returns operation, unless that publishes a bundle which has lost most of its members,
// or deletes one that has members which this folder ignores.
func (r *round) guardRemovedMembers(operation plan.Operation) plan.Operation {
	if r.isLostAndIncomplete(operation) {
		r.invalidateContent(operation.Node)
		return plan.Operation{Kind: plan.KindRead, Node: operation.Node}
	}
	if node := operation.Node; operation.Kind == plan.KindPublishDelete && r.options.Units != nil && !node.IsConfirmed && !node.Synced.IsConflict {
		// A move out of the folder looks like a delete, and takes along only what the disk has.
		if path := r.options.Units.FindIgnoredFile(node.GetPath(), node.Synced); path != "" {
			reason := fmt.Sprintf(`deleted here, but it has the ignored member %q; "pmesh folder confirm" deletes it everywhere, and with --restore brings it back`, path)
			return plan.Operation{Kind: plan.KindWait, Node: node, Wait: plan.Wait{Cause: plan.CauseRemovedMembers, Reason: reason}}
		}
	}
	if operation.Kind != plan.KindPublishContent || operation.Node.IsConfirmed {
		return operation
	}
	removedCount := r.countHeldMembers(operation.Node)
	if removedCount == 0 {
		return operation
	}
	reason := fmt.Sprintf(`%d of its files were deleted here; "pmesh folder confirm" deletes them everywhere, and with --restore brings them back`, removedCount)
	return plan.Operation{Kind: plan.KindWait, Node: operation.Node, Wait: plan.Wait{Cause: plan.CauseRemovedMembers, Reason: reason}}
}

// isLostAndIncomplete reports whether operation would publish a lost version of a bundle again although the disk lacks
// a part of it. The read that returned it was made before the loss was known.
func (r *round) isLostAndIncomplete(operation plan.Operation) bool {
	synced := operation.Node.Synced
	return operation.Content.IsBundle() && synced != nil && operation.Content.Root == synced.Content.Root && r.planner.IsReconciled &&
		!r.store.HasClaim(synced.Version) && !r.store.IsComplete(synced.Content.Root)
}

func describeEdit(node *plan.Node) unit.Edit {
	return unit.Edit{Path: node.GetPath(), Inode: node.Local.Inode, Previous: node.Synced.Content, Current: *node.Local.Content}
}

// countHeldMembers applies the rule for mass deletes to the members of a recorded leaf. It is zero if the rule holds none.
func (e *Engine) countHeldMembers(node *plan.Node) int {
	if e.options.Units == nil || node.Synced == nil || node.Local == nil || node.Local.Content == nil {
		return 0
	}
	removedCount, keptCount := e.options.Units.CountRemovedFiles(describeEdit(node))
	if removedCount <= max(massDeleteCount, keptCount) {
		return 0
	}
	return removedCount
}

// decideRemovedMembers answers the bundles that guardRemovedMembers holds.
func (e *Engine) decideRemovedMembers(decision Decision) {
	for _, node := range e.scheduler.listWaiting(plan.CauseRemovedMembers) {
		if decision == DecisionRestore && node.IsMissing() {
			e.doubtSubtree(node)
		} else if decision == DecisionRestore && e.countHeldMembers(node) > 0 {
			if err := e.options.Units.RestoreRemovedMembers(describeEdit(node)); err != nil {
				node.Failure = e.classifyError(err, 0)
			}
			e.invalidateContent(node)
			e.scanner.markNode(node)
		}
		e.decideNode(node, decision)
	}
}

// hasHeldDeletes reports whether the guard for mass deletes has yet to pass a delete below directory, which its
// conversion would publish.
func (e *Engine) hasHeldDeletes(directory *plan.Node) bool {
	for node := range e.absences.nodes {
		if directory.ContainsLocally(node.SyncedParent) {
			return true
		}
	}
	return false
}
