package engine

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// localObserver brings the children of one open directory in the local tree up to date.
type localObserver struct {
	*Engine
	parent *directory
	// listing is nil until the directory has been listed.
	listing map[string]bool
	// realNames maps substitutes to the names of the remote children. It is nil until one is needed.
	realNames map[string]string
	// verifiesTwins makes the files be read whose stat signature could be another file's.
	verifiesTwins bool
	// lacksSidecars reports that a listing has just shown no name of a sidecar file.
	lacksSidecars bool
}

// findOccupant returns the node that the local tree has under localName, or nil.
func (e *Engine) findOccupant(parent *plan.Node, localName string) *plan.Node {
	return e.trees.FindInGroup(plan.Location{Parent: parent, Name: localName}, func(node *plan.Node) bool {
		return node.Local != nil && node.Local.Parent == parent && node.Local.LocalName == localName
	})
}

// invalidateWritten runs before any name is observed, because a written file may since have been renamed.
func (e *Engine) invalidateWritten(parent *plan.Node, hints map[string]hint) {
	for _, localName := range slices.Sorted(maps.Keys(hints)) {
		if hints[localName] != hintWrite {
			continue
		}
		if node := e.findOccupant(parent, localName); node != nil && !node.IsDirectory {
			e.invalidateContent(node)
		}
	}
}

func (e *Engine) invalidateContent(node *plan.Node) {
	if node.Local.Content != nil || node.Local.Inode == 0 {
		local := *node.Local
		local.Content = nil
		e.releaseWork(node)
		e.trees.SetLocal(node, &local)
		e.absences.renumbering.noteLocalChange(node)
		e.scheduler.notifyChange(node)
	}
}

func (e *Engine) observeNames(parent *plan.Node, hints map[string]hint) {
	if e.trees.GetNode(parent.ID) != parent {
		return
	}
	// Each obstacle that an event can end ends with a scan.
	if parent.Obstacle != nil && parent.Local != nil {
		if parent.Obstacle.Cause == plan.CauseNotice {
			e.scanner.markLocal(parent.Local.Parent, parent.Local.LocalName, hintNone)
		}
		return
	}
	opened, err := e.openDirectory(parent)
	if err != nil {
		return
	}
	defer opened.Close()
	if parent.KeptName != "" {
		parent.KeptName = ""
		e.scheduler.notifyChange(parent)
	}
	observer := localObserver{Engine: e, parent: opened, lacksSidecars: opened.lacksSidecarNames(len(hints))}
	for _, localName := range sortLocalNames(slices.Sorted(maps.Keys(hints))) {
		if mayCompletePeerDirectory(localName) && hints[localName] >= hintEvent {
			e.scanner.invalidateDirectory(parent, false)
		}
		node := observer.observeName(localName, hints[localName])
		if isEdit := node != nil && node.Synced != nil && !node.IsDirectory; node != nil && hints[localName] > hintNone && (len(hints) <= maxUrgentCount || (isEdit && hints[localName] == hintWrite)) {
			e.scheduler.makeUrgent(node)
		}
	}
}

// observeListing observes observedNames, which are among all names of parent.
func (e *Engine) observeListing(parent *directory, names, observedNames []string, verifiesTwins bool) {
	observer := localObserver{Engine: e, parent: parent, verifiesTwins: verifiesTwins, lacksSidecars: !slices.ContainsFunc(names, isSidecarName)}
	observer.setListing(names)
	for _, child := range e.trees.ListLoadedChildren(parent.node) {
		if child.Local != nil && child.Local.Parent == parent.node && !observer.listing[child.Local.LocalName] {
			observer.observeAbsence(child, hintNone)
		}
	}
	for _, localName := range sortLocalNames(observedNames) {
		if !strings.HasPrefix(localName, localfs.ReservedPrefix) {
			observer.observeName(localName, hintNone)
		} else {
			observer.cleanUpReserved(localName)
		}
	}
}

func (o *localObserver) setListing(names []string) {
	o.listing = make(map[string]bool, len(names))
	for _, name := range names {
		o.listing[name] = true
	}
}

// observeName returns the node that has the entry, or that had it, or nil.
func (o *localObserver) observeName(localName string, hint hint) *plan.Node {
	parent := o.parent
	if !parent.node.IsOnDisk() {
		return nil
	}
	if o.isReservedDirectory(localName) {
		o.cleanUpReserved(localName)
		return nil
	}
	if o.options.NoteLockFile != nil && saverule.GetLockedPath(localName) != "" {
		o.options.NoteLockFile(slashpath.Join(parent.localPath, localName))
	}
	occupant := o.selectOccupant(localName)
	name := o.selectName(localName, occupant)
	at := parent.getLocation(localName, name, o.findNamesake(name, occupant))
	if owner := o.options.Leaves.FindOwner(at); owner != localName {
		if hint > hintNone {
			o.scanner.markLocal(parent.node, owner, hintRelated)
		}
		return o.observeAbsence(occupant, hint)
	}
	if moved := o.findMovedBundle(at, name); moved != nil {
		at = parent.getLocation(localName, name, moved)
	}
	at.WasBundle = o.isFormerBundle(at, name)
	at.IsDirectory, at.LacksSidecars = at.IsDirectory || o.isRenamedPlainDirectory(at, name), o.lacksSidecars
	info, err := o.options.Leaves.Stat(at, func(localPath string, info localfs.Info) {
		o.options.Watcher.Add(slashpath.Join(parent.localPath, localPath), formatLabel(parent.node, localName), info)
	})
	if err == nil {
		err = o.checkSpelling(localName, occupant == nil && hint < hintEvent)
	}
	local := &plan.Local{Location: plan.Location{Parent: parent.node, Name: o.selectName(localName, occupant)}, LocalName: localName, Info: info}
	if local.IsMountPoint = err == nil && parent.isMountPoint(info); local.IsMountPoint {
		err = o.loadVolume(local)
	}
	isKnown := occupant != nil && occupant.Synced != nil && occupant.GetSyncedLocation() == local.Location && occupant.IsDirectory == info.IsDirectory()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if occupant == nil {
			o.releaseName(local) // An ignored entry may have had it.
		}
		return o.observeAbsence(occupant, hint)
	case !isKnown && (err == nil || occupant == nil) && o.isLocalIgnored(parent, localName, local.Name, err != nil || info.IsDirectory() || info.Kind == localfs.KindUnit):
		return o.observeAbsence(occupant, hint)
	case err != nil:
		return o.reportUnreadable(occupant, local, err)
	case occupant != nil && o.isMountMissing(occupant, local):
		return occupant
	case local.IsDirectory() && o.disownAncestor(local):
		return nil
	}
	node := o.identifyEntry(occupant, local)
	if occupant != nil && occupant != node {
		if err := o.discardForeignSidecars(at, occupant, node, local); err != nil {
			return o.reportUnreadable(occupant, local, err)
		}
		o.removeLocal(occupant, hint)
	}
	if o.placeLocal(node, local, hint); hint >= hintEvent {
		o.markFormerSidecars(local)
	}
	return node
}

// selectOccupant is findOccupant for a name that may have two records after a restart, because one entry
// had taken it before the other's move or delete was published. It keeps the one with the entry's identity.
func (o *localObserver) selectOccupant(localName string) *plan.Node {
	occupants := slices.DeleteFunc(o.trees.ListGroup(plan.Location{Parent: o.parent.node, Name: localName}.GetSlot()), func(node *plan.Node) bool {
		return node.Local == nil || node.Local.Parent != o.parent.node || node.Local.LocalName != localName
	})
	if len(occupants) == 0 {
		return nil
	}
	selected := occupants[0]
	if len(occupants) > 1 {
		info, _ := o.parent.Stat(localName) // The caller's own Stat reports the error.
		for _, node := range occupants[1:] {
			if recorded := node.Local; recorded.Kind == info.Kind && recorded.Inode == info.Inode && (selected.Local.Kind != info.Kind || node.IsDirectory || recorded.ModTime == info.ModTime) {
				selected, node = node, selected
			}
			o.removeLocal(node, hintNone)
		}
	}
	return selected
}

// findNamesake returns the node whose content the leaf handler needs to classify an entry.
func (o *localObserver) findNamesake(name string, occupant *plan.Node) *plan.Node {
	if occupant != nil {
		return occupant
	}
	location := plan.Location{Parent: o.parent.node, Name: name}
	return o.trees.FindInGroup(location, func(node *plan.Node) bool { return node.GetLocation() == location })
}

// observeAbsence accepts a nil node.
func (o *localObserver) observeAbsence(node *plan.Node, hint hint) *plan.Node {
	if node != nil && !o.isMountMissing(node, nil) {
		o.removeLocal(node, hint)
	}
	return node
}

func (o *localObserver) reportUnreadable(node *plan.Node, local *plan.Local, err error) *plan.Node {
	if node == nil {
		// The placeholder matches no record and no remote entry.
		node, local.Info = o.trees.NewNode(false), localfs.Info{StatSignature: localfs.StatSignature{Kind: localfs.KindSpecial}}
		o.trees.SetLocal(node, local)
	}
	o.setObstacle(node, o.classifyError(err, 0))
	return node
}

// removeLocal takes node out of the local tree. The descendants of a recorded directory stay below it, because it may have moved.
func (e *Engine) removeLocal(node *plan.Node, hint hint) {
	previous := node.Local
	if node.IsDirectory && node.Synced == nil {
		e.removeLocalChildren(node, hint)
	}
	e.releaseWork(node)
	e.trees.SetLocal(node, nil)
	e.scheduler.openWork(node).lastLocal, node.ChangeTime = previous, e.now
	node.Obstacle, node.Failure, node.KeptName, node.IsIdentified = nil, nil, "", false
	e.noteOrigin(node, hint, false)
	if node.IsMissing() {
		e.absences.addNode(node, e.now)
		// Without all watches, only a scan finds the destination of a move.
		if e.options.Watcher.Err() != nil && e.scanner.startTime.IsZero() && hint > hintNone {
			e.RequestScan()
		}
	}
	e.releaseName(previous)
	e.scheduler.notifyChange(node)
}

func (e *Engine) removeLocalChildren(directory *plan.Node, hint hint) {
	for _, child := range e.trees.ListChildren(directory) {
		if child.Local != nil && child.Local.Parent == directory {
			e.removeLocal(child, hint)
		}
	}
}

// releaseName lets the entries with a substitute try the name that previous has left on the disk, which can be
// a substitute itself.
func (e *Engine) releaseName(previous *plan.Local) {
	group := e.trees.ListGroup(previous.GetSlot())
	if previous.LocalName != previous.Name {
		group = append(group, e.trees.ListGroup(plan.Location{Parent: previous.Parent, Name: previous.LocalName}.GetSlot())...)
	}
	for _, other := range group {
		if other.IsNameTaken {
			other.IsNameTaken = false
			e.scheduler.enqueueNode(other)
		}
	}
}

// noteOrigin records whether a local change was made while the folder was watching.
func (e *Engine) noteOrigin(node *plan.Node, hint hint, isLiveParent bool) {
	if hint > hintNone || isLiveParent {
		node.IsLive, node.IsOffline = true, node.IsOffline && (node.IsSuspect || e.isRollbackUndecided())
	} else if e.scanner.isStarting && !node.IsLive {
		node.IsOffline = true
	}
}

func (o *localObserver) placeLocal(node *plan.Node, local *plan.Local, hint hint) {
	if node.Synced == nil || local.Size <= node.Synced.StatSignature.Size {
		node.GrowthTime = time.Time{}
	} else if node.GrowthTime.IsZero() {
		node.GrowthTime = o.now
	}
	previous, last := node.Local, node.Local
	if w := o.scheduler.works[node]; last == nil && w != nil {
		last = w.lastLocal
	}
	if node.Synced != nil && last != nil && last.StatSignature != local.StatSignature && last.StatSignature != node.Synced.StatSignature {
		node.IsRewritten = true
	}
	isMoved := previous == nil || previous.Location != local.Location || previous.LocalName != local.LocalName
	isChanged := isMoved || previous.Inode != local.Inode || previous.IsMountPoint != local.IsMountPoint || previous.Volume != local.Volume
	if node.IsDirectory {
		isReplaced := !isChanged && local.Inode == 0 && (hint >= hintEvent || (previous.FileID != 0 && previous.FileID != local.FileID))
		isReplaced = isReplaced || (!isChanged && previous.BirthTime != 0 && previous.BirthTime != local.BirthTime)
		if node.IsDisowned = false; isChanged || isReplaced || node.Obstacle != nil {
			o.scanner.invalidateDirectory(node, true)
		}
	} else {
		local.Content = o.findKnownContent(node, last, local, hint)
		o.requestVerification(local)
		isChanged = isChanged || previous.StatSignature != local.StatSignature || previous.Content != local.Content || local.IsOutdated || previous.HasOnlyIgnoredFiles != local.HasOnlyIgnoredFiles
	}
	if o.trees.SetLocal(node, local); node.Obstacle != nil {
		o.setObstacle(node, nil)
	}
	if !isChanged {
		return
	}
	if isMoved || node.IsDirectory {
		node.ChangeTime = o.now
	}
	if isMoved && previous != nil {
		o.scanner.markLocal(previous.Parent, previous.LocalName, hint)
		o.releaseName(previous)
	}
	if !node.IsDirectory && (last == nil || last.StatSignature != local.StatSignature || local.Content == nil) {
		o.releaseWork(node)
	}
	// New permissions or attributes do not make a user's save of what the first scan has found.
	isAttributeChange := node.IsOffline && !isMoved && previous.Inode == local.Inode && previous.Size == local.Size && previous.ModTime == local.ModTime
	if (node.Synced != nil || previous == nil || hint == hintWrite) && !isAttributeChange {
		o.noteOrigin(node, hint, o.parent.node.IsLive && o.parent.node.Synced == nil)
	}
	node.Failure, node.IsIdentified = nil, false
	node.HasNoRenameSource = o.state.Header.Recovery != state.RecoveryNone && node.Synced == nil && !node.IsLive && local.Inode == 0 &&
		local.Kind == localfs.KindFile && len(o.state.FindByIdentity(local.StatSignature)) == 0
	o.absences.removeNode(node, o.now)
	o.absences.renumbering.noteLocalChange(node)
	o.scheduler.notifyChange(node)
	if local.HasHardLinks && !node.IsDirectory && hint >= hintEvent {
		o.markHardLinks(node)
	}
}

// markHardLinks schedules the other names of a file, which get no event of their own.
func (e *Engine) markHardLinks(node *plan.Node) {
	for _, other := range e.trees.FindByIdentity(node.Local.StatSignature) {
		if other != node && other.Local != nil {
			e.scanner.markLocal(other.Local.Parent, other.Local.LocalName, hintRelated)
		}
	}
}

// findKnownContent returns the value of a leaf if its stat signature vouches for it, or else nil. last is the
// previous local side, which may be nil.
func (o *localObserver) findKnownContent(node *plan.Node, last, local *plan.Local, hint hint) *claim.Content {
	switch {
	case last == nil || last.Content == nil || hint == hintWrite:
		return nil
	case local.Inode == 0 && (hint == hintEvent || (node.IsStored && last.FileID != local.FileID) || (o.verifiesTwins && o.mayHaveTwin(local))):
		return nil
	case last.StatSignature == local.StatSignature:
		return last.Content
	}
	// No event tells a rename or a chmod from a write through a memory map or another name that restores the mtime.
	return nil
}

// mayHaveTwin reports whether another file may have the stat signature of local. A twin that was never recorded
// is unknown, so all small files count in a directory that has changed since the last session.
func (o *localObserver) mayHaveTwin(local *plan.Local) bool {
	hasChanged := o.parent.isRoot || o.parent.info.ModTime+int64(plan.CoarseTimeStep) >= o.scanner.lastSessionTime
	return (hasChanged && local.Size <= o.options.MaxInlineSize) || o.state.HasTwins(local.StatSignature)
}

// doubtSubtree makes the records at and below node describe a disk that may have been replaced by an older or empty one.
func (e *Engine) doubtSubtree(node *plan.Node) {
	if node.Synced != nil {
		record := *node.Synced
		record.Doubt = state.DoubtContent
		e.setSynced(node, &record)
	}
	if !node.IsDirectory {
		return
	}
	for _, child := range e.trees.ListChildren(node) {
		if child.SyncedParent == node {
			e.doubtSubtree(child)
		}
	}
}
