package engine

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Decision is a user's answer to what a folder holds back.
type Decision uint8

const (
	// DecisionNone is the absence of an answer.
	DecisionNone Decision = iota
	// DecisionPublish makes the project follow the disk.
	DecisionPublish
	// DecisionRestore makes the disk follow the project.
	DecisionRestore
)

// Decide applies decision in the next step.
func (e *Engine) Decide(decision Decision) { e.decision = cmp.Or(decision, e.decision) }

// applyDecision answers the held changes or, if there are none, the entries that wait for a decision.
func (e *Engine) applyDecision() error {
	decision, header := e.decision, &e.state.Header
	if e.decision = DecisionNone; decision == DecisionNone {
		return nil
	}
	if !header.IsDeleteHeld && !header.IsRollbackHeld {
		e.decideEntries(decision)
		return nil
	}
	switch {
	case decision == DecisionPublish:
		e.absences.isConfirmed = true
	case header.IsRollbackHeld:
		e.startRecovery(e.trees.Root)
	default:
		for _, node := range e.absences.nodes.listNodes() {
			e.doubtSubtree(node)
		}
	}
	if header.IsRollbackHeld {
		e.rollback.clearSuspects()
	}
	header.IsRollbackHeld, e.absences.burstCount = false, 0
	e.absences.scheduleReview(e.now)
	e.scheduler.wakeCondition(plan.ConditionConfirmed)
	return nil
}

// decideEntries answers one kind of entry, and a missing drive only if nothing else awaits the decision.
func (e *Engine) decideEntries(decision Decision) {
	if len(e.scheduler.listWaiting(plan.CauseRemovedMembers)) > 0 {
		e.decideRemovedMembers(decision)
		return
	}
	nodes := e.scheduler.listWaiting(plan.CauseLostVersion)
	if len(nodes) == 0 || decision == DecisionRestore {
		nodes = e.scheduler.listWaiting(plan.CauseMissingMount)
	}
	for _, node := range nodes {
		e.decideNode(node, decision)
	}
}

func (e *Engine) decideNode(node *plan.Node, decision Decision) {
	if !node.IsDirectory {
		node.IsConfirmed = decision == DecisionPublish
		e.scheduler.notifyChange(node)
		return
	}
	record := *node.Synced
	record.IsMountPoint, record.Volume = false, ""
	if e.setSynced(node, &record); decision == DecisionRestore {
		e.startRecovery(node)
	}
	e.scanner.markNode(node)
}

// startRecovery treats the disk at and below directory as a backup of unknown age.
func (e *Engine) startRecovery(directory *plan.Node) {
	e.state.Header.BeginRecovery(state.RecoveryRestored, 0)
	e.doubtSubtree(directory)
	for _, node := range e.trees.ListNodes() {
		node.IsIdentified = false // A replay has searched only a part of the history.
	}
}

// endRecovery runs when no node is queued. It ends what no waiting node needs any more, and limits the
// recovery to the entries that a lasting fault keeps from being identified.
func (e *Engine) endRecovery() {
	header := &e.state.Header
	header.IsRollbackHeld = header.IsRollbackHeld && e.hasWaitingNode(func(node *plan.Node) bool {
		return (node.IsOffline && node.HasLocalChange()) || (node.Obstacle != nil && node.Synced != nil)
	})
	paths := map[string]bool{}
	if header.Recovery != state.RecoveryNone && e.hasWaitingNode(func(node *plan.Node) bool {
		isUnidentified := node.Synced == nil && node.Local != nil && (!node.IsIdentified || node.IsPurgedCopy) && !node.IsLive && node.GetRecovery(*header) != state.RecoveryNone
		if !isUnidentified && node.Obstacle == nil && (node.Synced == nil || node.Synced.Doubt == state.DoubtNone) {
			return false
		}
		if blocker := plan.FindUnverifiedAncestor(node); blocker != nil && node.Obstacle == nil {
			return false // That ancestor needs the recovery too.
		}
		paths[node.GetPath()] = true
		return e.scheduler.works[node].wait.Cause < plan.CauseFault
	}) {
		return
	}
	if header.RecoveryPaths = joinRecoveryPaths(paths); len(paths) == 0 {
		header.EndRecovery(e.now.UnixNano())
		e.publishedDeletes = nil
		clear(e.laterClaims)
		clear(e.formerRules)
	}
	if len(e.rollback.suspects) == 0 {
		e.moves = nil
	}
}

// joinRecoveryPaths returns a state.Header.RecoveryPaths that covers paths. If they are many, it has their ancestors.
func joinRecoveryPaths(paths map[string]bool) string {
	const maxPathCount = 256
	for len(paths) > maxPathCount && !paths[""] {
		parents := map[string]bool{}
		for path := range paths {
			parents[slashpath.GetParent(path)] = true
		}
		paths = parents
	}
	if paths[""] {
		return ""
	}
	return strings.Join(slices.Sorted(maps.Keys(paths)), "\x00")
}

func (e *Engine) hasWaitingNode(isMatch func(*plan.Node) bool) bool {
	for node, w := range e.scheduler.works {
		if w.wait != nil && w.wait.Cause != plan.CauseNotice && isMatch(node) {
			return true
		}
	}
	return false
}

// resolveIntents records the claims that were committed just before a crash.
func (e *Engine) resolveIntents() error {
	for _, intent := range e.state.ListIntents() {
		written, isCommitted := e.findIntendedWrite(intent, e.mayBeLastPublication)
		switch record := &intent.Record; {
		case !isCommitted:
		case intent.IsDelete:
			e.state.AddPublished(intent)
			e.state.SetRecord(record.ID, nil)
		default:
			if record.Claim.IsZero() && !record.StatSignature.IsDirectory() {
				record.Claim, record.Timestamp, record.IsOwn = written.Claim, written.Timestamp, true
			}
			if previous := e.state.GetRecord(record.ID); previous != nil && previous.Permanode == record.Permanode && (previous.Parent != record.Parent || previous.Name != record.Name) {
				e.state.AddPublished(state.Intent{Record: *previous, Permanode: intent.Permanode, WriteTime: intent.WriteTime})
			}
			e.state.SetRecord(record.ID, record)
		}
	}
	if err := e.getQueryError(); err != nil || !e.state.HasChanges() {
		return err
	}
	return e.commitRecords()
}

// findIntendedWrite returns the operation that has carried out intent, in a claim that acceptsClaim accepts. The deletes of
// one review share a write time, and that of one side of a conflict repeats the other side, which is not its delete.
func (e *Engine) findIntendedWrite(intent state.Intent, acceptsClaim func(blob.Ref) bool) (fold.Head, bool) {
	for _, key := range []claim.Key{claim.KeyContent, claim.KeyLocation, claim.KeyDirectory} {
		for head := range e.remote.mirror.View().ScanHistory(intent.Permanode, key) {
			if head.Author != e.options.Project.DeviceID() || head.WriteTime != intent.WriteTime {
				continue
			}
			isRepeat := intent.IsDelete && key == claim.KeyContent && head.Value != nil && plan.HasEqualBytes(head.Content(), intent.Record.Content)
			if !isRepeat && acceptsClaim(head.Claim) {
				return head, true
			}
		}
	}
	return fold.Head{}, false
}

// HadLocation also accepts the substitutes and derived names of a location.
func (v *storeView) HadLocation(node *plan.Node) bool {
	e, local := v.engine, node.Local
	parent := e.options.Binding.Permanode
	if !local.Parent.IsRoot() {
		parent = local.Parent.Synced.Permanode
	}
	mirror := e.remote.mirror
	parentPath, _ := mirror.Locate(parent)
	return slices.ContainsFunc(mirror.ListLocations(node.Synced.Permanode), func(location claim.Location) bool {
		if parent.IsZero() && local.Name == fold.FormatConflictName(location.Name, node.Synced.Permanode) {
			return true
		}
		path, _ := mirror.Locate(location.Parent)
		return (location.Parent == parent || path == parentPath) && (local.Name == location.Name || localname.IsSubstitute(local.Name, location.Name))
	})
}

// FindRepeatedVersion finds the version behind the resolution of a conflict, or another device's result of this one's merge.
func (v *storeView) FindRepeatedVersion(node *plan.Node) *state.Version {
	e, synced := v.engine, node.Synced
	for _, stored := range e.remote.mirror.ListVersions([]blob.Ref{synced.Permanode}) {
		version := e.convertStoredVersion(stored)
		// A save of earlier bytes has a new mtime, or supersedes the version that had them.
		isRepeated := version.Content == synced.Content
		if !synced.IsOwn {
			isRepeated = isRepeated || e.remote.mirror.IsCurrent(stored) // The bytes of a current one stay on the disk under some name.
		} else if !synced.Ancestry.Base.IsZero() {
			isRepeated = (isRepeated || version.Timestamp > synced.Ancestry.Timestamp) && !synced.DescendsFrom(version)
		}
		if isRepeated && plan.HasEqualBytes(version.Content, synced.Content) {
			version.IsConflict = synced.IsConflict
			return &version
		}
	}
	return nil
}

// findInstalledAncestry returns the ancestry of the remote version of node, if this device has written that over the
// recorded one by a command or a merge. Its claim is lost like that of an edit if the store is wiped before it is sent.
func (e *Engine) findInstalledAncestry(node *plan.Node) state.Ancestry {
	synced, remote := node.Synced, node.Remote
	if synced == nil || !remote.IsOwn || remote.Permanode != synced.Permanode || remote.IsConflict || synced.IsConflict ||
		e.remote.mirror.IsCurrent(namespace.Version{Permanode: synced.Permanode, Content: synced.Content}) {
		return state.Ancestry{}
	}
	return cmp.Or(synced.Ancestry, state.Ancestry{Base: synced.Claim, Timestamp: synced.Timestamp})
}
