package engine

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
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

// applyDecision answers the held changes or, if there are none, the missing mounts and lost versions.
func (e *Engine) applyDecision() error {
	decision, header := e.decision, &e.state.Header
	if e.decision = DecisionNone; decision == DecisionNone {
		return nil
	}
	if !header.IsDeleteHeld && !header.IsRollbackHeld {
		for _, node := range e.scheduler.listWaiting(plan.CauseMissingMount, plan.CauseLostVersion) {
			e.decideNode(node, decision)
		}
		e.decideRemovedMembers(decision)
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
	header.IsRollbackHeld, e.absences.burstCount = false, 0
	e.absences.scheduleReview(e.now)
	e.scheduler.wakeCondition(plan.ConditionConfirmed)
	return nil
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
	e.state.Header.Recovery, e.state.Header.SyncedUntil = state.RecoveryRestored, 0
	e.doubtSubtree(directory)
	for _, node := range e.trees.ListNodes() {
		node.IsIdentified = false // A replay has searched only a part of the history.
	}
}

// endRecovery runs when no node is queued. It ends what no waiting node needs any more.
func (e *Engine) endRecovery() {
	header := &e.state.Header
	header.IsRollbackHeld = header.IsRollbackHeld && e.hasWaitingNode(func(node *plan.Node) bool { return node.IsOffline && node.HasLocalChange() })
	if header.Recovery != state.RecoveryNone && !e.hasWaitingNode(func(node *plan.Node) bool {
		isUnidentified := node.Synced == nil && node.Local != nil && (!node.IsIdentified || node.IsPurgedCopy) && !node.IsLive
		return isUnidentified || node.Obstacle != nil || (node.Synced != nil && node.Synced.Doubt != state.DoubtNone)
	}) {
		header.Recovery, header.SyncedUntil, e.moves = state.RecoveryNone, 0, nil
	}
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
		written, isCommitted := e.remote.mirror.FindWrite(intent.Permanode, e.options.Project.DeviceID(), func(writeTime int64) bool { return writeTime == intent.WriteTime })
		switch record := &intent.Record; {
		case !isCommitted:
		case intent.IsDelete:
			e.state.SetRecord(record.ID, nil)
		default:
			if record.Claim.IsZero() && !record.StatSignature.IsDirectory() {
				record.Claim, record.Timestamp, record.IsOwn = written.Claim, written.Timestamp, true
			}
			e.state.SetRecord(record.ID, record)
		}
	}
	if err := e.getQueryError(); err != nil || !e.state.HasChanges() {
		return err
	}
	return e.commitRecords()
}

// identifyCopy records the version in the project's history that an unrecorded local entry is a copy of, if there is one.
func (e *Engine) identifyCopy(node *plan.Node) error {
	version := e.findCopiedVersion(node, e.listOccupants(node, nil))
	if version == nil {
		if e.moves == nil {
			e.moves = e.remote.mirror.IndexMoves()
		}
		version = e.findCopiedVersion(node, e.listOccupants(node, e.moves))
	}
	if node.IsIdentified = true; version == nil {
		node.IsPurgedCopy = !node.IsDirectory && slices.ContainsFunc(e.remote.mirror.ListPurgedContents(e.listOccupants(node, e.moves)), func(purged claim.Content) bool {
			return plan.HasEqualBytes(purged, *node.Local.Content)
		})
		if node.IsPurgedCopy {
			e.releaseWork(node)
		}
		e.scheduler.notifyChange(node)
		return nil
	}
	e.recordNode(node, node.BuildRecord(*version))
	if node.IsDirectory {
		return nil
	}
	if !plan.HasEqualBytes(version.Content, *node.Local.Content) {
		e.invalidateContent(node) // A bundle that is read as a change of its version has that version's mtimes.
		return nil
	}
	return e.options.Project.OfferContent(version.Content.Root)
}

// listOccupants returns the permanodes that the folder may have written at the local path of node. moves may be nil.
func (e *Engine) listOccupants(node *plan.Node, moves namespace.MoveIndex) (occupants []blob.Ref) {
	mirror := e.remote.mirror
	if node.IsRoot() {
		return mirror.ListOccupants(e.options.Binding.Path, moves)
	}
	local := node.Local
	parents, names := e.listOccupants(local.Parent, moves), []string{local.Name, norm.NFC.String(local.LocalName)}
	if record := local.Parent.Synced; record != nil {
		path, _ := mirror.Locate(record.Permanode)
		parents = append(append(parents, record.Permanode), mirror.FindDirectory(path)...)
	}
	slices.SortFunc(parents, blob.Ref.Compare)
	if parents = slices.Compact(parents); !localname.IsPlain(local.LocalName) && moves != nil {
		names = append(names, slices.DeleteFunc(mirror.ListChildNames(parents, moves), func(name string) bool {
			return !localname.IsSubstitute(local.LocalName, name) && !localname.IsSubstitute(name, local.LocalName)
		})...)
	}
	for _, name := range slices.Compact(names) {
		occupants = append(occupants, mirror.ListChildOccupants(parents, name, moves)...)
	}
	return occupants
}

func (e *Engine) findCopiedVersion(node *plan.Node, permanodes []blob.Ref) *state.Version {
	mirror, isReplay := e.remote.mirror, e.state.Header.Recovery == state.RecoveryReplayed
	if node.IsDirectory {
		if index := slices.IndexFunc(permanodes, func(permanode blob.Ref) bool {
			return !mirror.IsFile(permanode) && (!isReplay || e.hasLaterWrite(permanode))
		}); index >= 0 {
			return &state.Version{Permanode: permanodes[index]}
		}
		return nil
	}
	versions := slices.DeleteFunc(mirror.ListVersions(permanodes), func(version namespace.Version) bool {
		return (isReplay && !e.isLaterVersion(version)) || plan.IsSavedAgain(e.state.Header, node.Local.StatSignature, version.Content.ModTime)
	})
	index := slices.IndexFunc(versions, func(version namespace.Version) bool { return plan.HasEqualBytes(version.Content, *node.Local.Content) })
	if index < 0 {
		index = e.findCopiedBundle(node, versions)
	}
	if index < 0 {
		return nil
	}
	version := e.convertStoredVersion(versions[index])
	version.IsConflict = strings.Contains(node.Local.Name, fold.ConflictMarker)
	return &version
}

func (e *Engine) convertStoredVersion(version namespace.Version) state.Version {
	return e.convertVersion(&namespace.Entry{Permanode: version.Permanode, Claim: version.Claim, Author: version.Author, Timestamp: version.Timestamp, Content: version.Content})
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

// isLaterVersion reports whether this device wrote version after the last claim that the state knows.
func (e *Engine) isLaterVersion(version namespace.Version) bool {
	return version.Author == e.options.Project.DeviceID() && version.WriteTime > e.state.Header.ReplayTime
}

func (e *Engine) hasLaterWrite(permanode blob.Ref) bool {
	_, isFound := e.remote.mirror.FindWrite(permanode, e.options.Project.DeviceID(), func(writeTime int64) bool { return writeTime > e.state.Header.ReplayTime })
	return isFound
}

// detectReplay handles a backup of both the files and the state, which the marker cannot reveal. What was
// unpublished in it may have been published, and superseded, since.
func (e *Engine) detectReplay() {
	header, mirror := &e.state.Header, e.remote.mirror
	changed := slices.DeleteFunc(e.trees.ListNodes(), func(node *plan.Node) bool { return !node.IsOffline || node.Local == nil || !node.HasLocalChange() })
	if len(changed) == 0 || !mirror.HasWriteAfter(e.options.Project.DeviceID(), header.ReplayTime) {
		return
	}
	header.Recovery = max(header.Recovery, state.RecoveryReplayed)
	for _, node := range changed {
		if node.Synced == nil || !e.hasLaterWrite(node.Synced.Permanode) {
			continue
		}
		record := *node.Synced
		record.Doubt = max(record.Doubt, state.DoubtLocation)
		if slices.ContainsFunc(mirror.ListVersions([]blob.Ref{record.Permanode}), func(version namespace.Version) bool {
			return e.isLaterVersion(version) && version.Claim != record.Claim && cmp.Or(version.Content.Bundle.Size, version.Content.Root.Size) == node.Local.Size && plan.HasModTime(node.Local.StatSignature, version.Content.ModTime)
		}) {
			record.Doubt = state.DoubtContent
		}
		e.setSynced(node, &record)
	}
}

// detectRollback holds the changes that the first scan has found, if one of them looks like the work of a
// backup program that has restored the folder in place, which leaves the marker as it is.
func (e *Engine) detectRollback() {
	header := &e.state.Header
	header.IsRollbackHeld = header.IsRollbackHeld || (header.Recovery <= state.RecoveryReplayed && slices.ContainsFunc(e.trees.ListNodes(), e.isRolledBack))
}

func (e *Engine) isRolledBack(node *plan.Node) bool {
	synced, local := node.Synced, node.Local
	var permanodes []blob.Ref
	switch {
	case !node.IsOffline || !node.HasLocalChange() || (synced != nil && synced.Doubt >= state.DoubtPresence):
		return false
	case local == nil:
		// A delete gives the directory the present time. A backup program then sets the saved one.
		parent := node.SyncedParent
		info, isKnown := e.root.info, parent.IsRoot()
		if !isKnown && parent.Local != nil && parent.Local.FileID != 0 {
			info, isKnown = parent.Local.Info, parent.Local.Inode == parent.Synced.StatSignature.Inode
		}
		return isKnown && info.Inode != 0 && info.ModTime < info.ChangeTime && info.ModTime < synced.StatSignature.ChangeTime
	case node.IsDirectory || local.IsSpecial() || !node.IsOnDisk():
		return false
	case e.isUnitRolledBack(node):
		return true
	case synced != nil && (local.Kind == localfs.KindUnit || local.ModTime == synced.StatSignature.ModTime):
		return false
	case synced != nil:
		permanodes = []blob.Ref{synced.Permanode}
	case cmp.Or(local.BirthTime, local.ChangeTime) <= e.scanner.lastSessionTime:
		return false // It was put back from the trash.
	default:
		permanodes = e.listOccupants(node, nil)
	}
	return slices.ContainsFunc(e.remote.mirror.ListVersions(permanodes), func(version namespace.Version) bool {
		return cmp.Or(version.Content.Bundle.Size, version.Content.Root.Size) == local.Size && version.Content.ModTime < e.getLastSessionTime() &&
			plan.HasModTime(local.StatSignature, version.Content.ModTime) && !e.isLaterVersion(version) && !e.remote.mirror.IsCurrent(version) && (synced == nil || version.Claim != synced.Claim)
	})
}

// getLastSessionTime returns the present for a marker of format 1.
func (e *Engine) getLastSessionTime() int64 {
	return cmp.Or(e.scanner.lastSessionTime, e.now.UnixNano())
}
