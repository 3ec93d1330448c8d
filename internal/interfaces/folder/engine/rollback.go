package engine

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// rollbackDetector decides whether the changes that were made while the peer was stopped are the work of a backup
// program that has restored the folder in place, which leaves the marker as it is. One sign holds all of them.
type rollbackDetector struct {
	// removed has the nodes that a first listing has missed in a directory whose mtime precedes their records.
	removed []*plan.Node
	// suspects has the nodes with IsSuspect. The other offline changes wait for those that are also in awaited.
	suspects, awaited nodeSet
	// missingByStem has, while there are suspects, the missing files by their location without its extension.
	missingByStem map[plan.Location][]*plan.Node
	// unlisted has the directories that the first scan could not list.
	unlisted nodeSet
}

func (d *rollbackDetector) isSuspected() bool { return len(d.removed)+len(d.awaited) > 0 }

func (d *rollbackDetector) clearSuspects() {
	for node := range d.suspects {
		node.IsSuspect = false
	}
	d.suspects, d.awaited, d.missingByStem = nil, nil, nil
}

// inspectFirstListing precedes the observation of the sorted names, and any change that the folder makes in opened.
func (e *Engine) inspectFirstListing(opened *directory, names []string) {
	// What happens to a drive while it is unplugged is like what happens while the peer is stopped.
	hasReturned := opened.node.Synced != nil && opened.node.Synced.IsMountPoint && !opened.node.IsListed
	if _, wasUnlisted := e.rollback.unlisted[opened.node]; wasUnlisted || hasReturned {
		delete(e.rollback.unlisted, opened.node)
		e.scanner.isStarting = true
	}
	if !e.scanner.isStarting {
		return
	}
	absent := slices.DeleteFunc(e.trees.ListLoadedChildren(opened.node), func(child *plan.Node) bool {
		if child.SyncedParent != opened.node || child.Synced.Doubt >= state.DoubtPresence {
			return true
		}
		_, isPresent := slices.BinarySearch(names, child.Synced.LocalName)
		return isPresent
	})
	if len(absent) == 0 {
		return
	}
	// A delete gives the directory the present time, and a backup program then sets the saved one. This follows the
	// listing, so that it includes each delete that the listing does.
	info, err := opened.Stat(".")
	if err != nil {
		info = opened.info
	}
	if info.Inode != 0 {
		absent = slices.DeleteFunc(absent, func(child *plan.Node) bool {
			return info.ModTime >= min(info.ChangeTime, child.Synced.StatSignature.ChangeTime)
		})
	} else if !e.hasEarlierDirectoryTime(opened.node, info.StatSignature) {
		return
	}
	if len(absent) > 0 && !e.hasOnlyNewNames(opened, names) {
		e.rollback.removed = append(e.rollback.removed, absent...)
	}
}

// recordDirectoryTime saves the durable modTime of a directory whose entries have changed, unless it is zero.
func (e *Engine) recordDirectoryTime(directory *plan.Node, modTime int64) {
	if directory.Synced != nil && modTime != 0 && modTime != directory.Synced.StatSignature.ModTime {
		record := *directory.Synced
		record.StatSignature.ModTime = modTime
		e.trees.SetSynced(directory, &record)
	}
}

// hasEarlierDirectoryTime is for disks without a ctime. Not every system updates the mtime of a directory there, but no delete sets it back.
// Another time zone can, and so can the move of another directory to its name.
func (e *Engine) hasEarlierDirectoryTime(directory *plan.Node, actual localfs.StatSignature) bool {
	record := directory.Synced
	if record == nil || record.IsMountPoint || actual.ModTime >= min(record.StatSignature.ModTime, e.scanner.lastSessionTime) ||
		plan.HasModTimeInAnyZone(actual, record.StatSignature.ModTime) {
		return false
	}
	return !slices.ContainsFunc(e.state.ListDirectories(), func(other *state.Record) bool { return other.StatSignature.ModTime == actual.ModTime })
}

// hasOnlyNewNames reports whether opened has entries that are not ignored, and the project has never had any of
// its names there, so that it is no backup. The root of a folder or of a volume is exempt.
func (e *Engine) hasOnlyNewNames(opened *directory, names []string) bool {
	node := opened.node
	if node.IsRoot() || node.Synced == nil || node.Synced.IsMountPoint {
		return false
	}
	isSynced := func(name string) bool {
		return !e.isIgnored(opened.path, name, false) && !e.isIgnored(opened.path, name, true)
	}
	return slices.ContainsFunc(names, isSynced) && !slices.ContainsFunc(names, func(name string) bool {
		local := &plan.Local{Location: plan.Location{Parent: node, Name: name}, LocalName: name}
		return e.findOccupant(node, name) != nil || len(e.listLocalOccupants(local, e.loadMoves())) > 0
	})
}

// detectRollback follows the first scan. It starts a hold, or selects the leaves whose bytes have to decide.
func (e *Engine) detectRollback() {
	d, header := &e.rollback, &e.state.Header
	// An entry that has turned up was in a directory that has moved.
	header.IsRollbackHeld = header.IsRollbackHeld || slices.ContainsFunc(d.removed, func(node *plan.Node) bool { return node.IsMissing() && node.IsOffline })
	d.removed, d.missingByStem = nil, map[plan.Location][]*plan.Node{}
	for _, node := range e.trees.ListNodes() {
		switch {
		case node.IsMissing() && !node.IsDirectory:
			stem := plan.Location{Parent: node.SyncedParent, Name: trimExtension(node.Synced.Name)}
			d.missingByStem[stem] = append(d.missingByStem[stem], node)
		case node.IsDirectory && node.Obstacle != nil && !node.IsListed:
			addToSet(&d.unlisted, node)
		case !header.IsRollbackHeld && e.isOfflineChange(node) && (e.isUnitRolledBack(node) || len(e.listEarlierContents(node)) > 0):
			node.IsSuspect = true
			addToSet(&d.suspects, node)
			addToSet(&d.awaited, node)
			e.scheduler.enqueueNode(node)
		}
	}
}

// isOfflineChange reports whether node is a leaf on the disk whose change would be published as a user's.
func (e *Engine) isOfflineChange(node *plan.Node) bool {
	synced, local := node.Synced, node.Local
	switch {
	case !node.IsOffline || node.IsDirectory || !node.IsOnDisk() || local.IsSpecial() || !node.HasLocalChange():
		return false
	case synced != nil:
		return synced.Doubt < state.DoubtContent
	}
	// An entry that is older than the last session was put back from the trash.
	isIdentified := node.GetRecovery(e.state.Header) > state.RecoveryReplayed && e.needsIdentification(node)
	return !isIdentified && cmp.Or(local.BirthTime, local.ChangeTime) > e.scanner.lastSessionTime
}

// isUnitRolledBack reports whether a bundle or a database has changed without any entry of it getting a new mtime.
// Their bytes need not equal those of a version, because a backup can have a state that was never published.
func (e *Engine) isUnitRolledBack(node *plan.Node) bool {
	synced, local := node.Synced, node.Local
	if e.options.Units == nil || synced == nil || max(local.ModTime, local.WriteTime) >= synced.StatSignature.ChangeTime {
		return false
	}
	// A restore gives some entry a new ctime. Otherwise only the ignore rules have changed which entries are members.
	if local.Kind == localfs.KindUnit && local.Inode != 0 && local.Inode == synced.StatSignature.Inode && local.DirectoryChangeTime != 0 &&
		max(local.ChangeTime, local.DirectoryChangeTime) < e.scanner.lastSessionTime {
		return false
	}
	hasChanged := local.Size != synced.StatSignature.Size || !plan.HasModTime(local.StatSignature, synced.StatSignature.ModTime)
	return hasChanged && (local.Kind == localfs.KindUnit || e.options.Units.IsStoredDatabase(synced.Content))
}

// newRollbackSearch accepts a copy with the mtime of its version, at any precision, or with any other that no save since the last sync can have.
func (e *Engine) newRollbackSearch(node *plan.Node) copySearch {
	syncTime := e.scanner.lastSessionTime
	if node.Synced != nil {
		syncTime = cmp.Or(node.Synced.StatSignature.ChangeTime, node.Synced.StatSignature.ModTime)
	}
	return copySearch{
		acceptsClaim: func(version namespace.Version) bool {
			return e.state.Header.Recovery != state.RecoveryReplayed || !e.isLaterClaim(version.Author, version.Claim)
		},
		acceptsModTime: func(signature localfs.StatSignature, modTime int64) bool {
			return signature.ModTime < syncTime || plan.MayHaveCopiedModTime(signature, modTime)
		},
	}
}

// listEarlierPermanodes returns the recorded file of node and all others that have had its local path. It returns
// none if the mtime of the leaf shows that no backup program has written it.
func (e *Engine) listEarlierPermanodes(node *plan.Node) []blob.Ref {
	synced, local := node.Synced, node.Local
	if synced != nil && local.ModTime == synced.StatSignature.ModTime && local.Size == synced.StatSignature.Size && local.Signature == synced.StatSignature.Signature {
		return nil
	}
	// The removal of a member or of a journal can bring back earlier bytes, but gives a directory or the database a new mtime.
	if synced != nil && local.WriteTime != 0 && local.WriteTime >= synced.StatSignature.ChangeTime {
		return nil
	}
	var moves namespace.MoveIndex
	if e.scanner.lastSessionTime == 0 || local.ModTime <= e.scanner.lastSessionTime {
		moves = e.loadMoves()
	}
	permanodes := e.listOccupants(node, moves)
	if synced != nil && !slices.Contains(permanodes, synced.Permanode) {
		permanodes = append(permanodes, synced.Permanode)
	}
	return permanodes
}

// listEarlierContents returns the contents that the stat signature of a leaf allows it to be an old copy of.
// A plain directory that a bundle may be a copy of gives the zero content.
func (e *Engine) listEarlierContents(node *plan.Node) []claim.Content {
	mirror, local, permanodes := e.remote.mirror, node.Local, e.listEarlierPermanodes(node)
	contents, search := mirror.ListPurgedContents(permanodes), e.newRollbackSearch(node)
	for _, version := range mirror.ListVersions(permanodes) {
		contents = append(contents, version.Content)
	}
	if local.Kind == localfs.KindUnit && slices.ContainsFunc(permanodes, func(permanode blob.Ref) bool { return !mirror.IsFile(permanode) }) {
		contents = append(contents, claim.Content{})
	}
	return slices.DeleteFunc(contents, func(value claim.Content) bool {
		hasOtherSize := local.Signature == 0 && getLocalSize(value) != local.Size
		return hasOtherSize || !search.acceptsModTime(local.StatSignature, value.ModTime) || (node.Synced != nil && plan.HasEqualBytes(value, node.Synced.Content))
	})
}

// isRolledBack decides on a suspect that has been read.
func (e *Engine) isRolledBack(node *plan.Node) bool {
	value := *node.Local.Content
	isKnown := func(other *plan.Node) bool {
		return (other.Synced != nil && plan.HasEqualBytes(value, other.Synced.Content)) || (other.Remote != nil && plan.HasEqualBytes(value, other.Remote.Content))
	}
	// The group has the node itself and its conflict copies. Without inode numbers, a rename shows only in the bytes.
	if e.trees.FindInGroup(node.Local.Location, isKnown) != nil || (node.Local.Inode == 0 && slices.ContainsFunc(e.trees.FindByIdentity(node.Local.StatSignature), isKnown)) {
		return false
	}
	if e.isConvertedFile(node) {
		return false
	} else if e.isUnitRolledBack(node) {
		return true
	}
	version, isPurged := e.findCopiedVersion(node, e.listEarlierPermanodes(node), e.newRollbackSearch(node))
	return version != nil || isPurged
}

// isConvertedFile reports whether a new file has replaced a missing one with its mtime, another size, and one extension
// more or less. Programs such as gzip and gunzip do that, and so can bring back an earlier version with its mtime.
func (e *Engine) isConvertedFile(node *plan.Node) bool {
	local := node.Local
	if node.Synced != nil || local.Kind != localfs.KindFile {
		return false
	}
	stem := plan.Location{Parent: local.Parent, Name: trimExtension(local.Name)}
	return slices.ContainsFunc(slices.Concat(e.rollback.missingByStem[local.Location], e.trees.ListGroup(stem.GetSlot())), func(source *plan.Node) bool {
		if !source.IsMissing() || source.IsDirectory || (source.GetSyncedLocation() != stem && trimExtension(source.Synced.Name) != local.Name) {
			return false
		}
		recorded := source.Synced.StatSignature
		return recorded.Size != local.Size && plan.MayHaveCopiedModTime(local.StatSignature, recorded.ModTime)
	})
}

func trimExtension(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }

// reviewSuspects follows the reads of a round. The other changes do not wait for a leaf that cannot be read now.
// If a fault prevents that, its size and mtime decide.
func (e *Engine) reviewSuspects() error {
	d, header := &e.rollback, &e.state.Header
	if len(d.suspects) == 0 {
		d.missingByStem = nil
		return nil
	}
	for _, node := range d.suspects.listNodes() {
		switch failure := cmp.Or(node.Obstacle, node.Failure); {
		case header.IsRollbackHeld || !e.isOfflineChange(node):
		case node.Local.Content != nil:
			e.recognizeImage(node)
			header.IsRollbackHeld = e.isRolledBack(node)
		case failure != nil && failure.Cause >= plan.CauseFault && e.hasEarlierModTime(node):
			header.IsRollbackHeld = true
		default:
			if failure != nil || node.IsLive {
				delete(d.awaited, node)
			}
			continue
		}
		node.IsSuspect = false
		delete(d.suspects, node)
		if delete(d.awaited, node); e.scheduler.isPending(node) {
			e.scheduler.enqueueNode(node)
		}
	}
	if header.IsRollbackHeld {
		d.clearSuspects()
	}
	if wasAwaited := d.awaited != nil; header.IsRollbackHeld || (wasAwaited && len(d.awaited) == 0) {
		d.awaited = nil
		e.scheduler.wakeCondition(plan.ConditionConfirmed)
	}
	return nil
}

func (e *Engine) hasEarlierModTime(node *plan.Node) bool {
	return slices.ContainsFunc(e.listEarlierContents(node), func(value claim.Content) bool {
		return plan.MayHaveCopiedModTime(node.Local.StatSignature, value.ModTime)
	})
}

// isRollbackUndecided reports whether the offline changes are held, or may be about to be. A further change of one
// of their entries is then held too, because it may be an edit of an old copy.
func (e *Engine) isRollbackUndecided() bool {
	return e.scanner.isStarting || e.rollback.isSuspected() || e.state.Header.IsRollbackHeld
}
