package engine

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// probeSize is the number of children by which a directory is recognized, and maxProbeDepth how far below it they may be.
	probeSize     = 8
	maxProbeDepth = 4
	// maxProbedFileSize bounds the file that a step reads to tell two directories apart.
	maxProbedFileSize = 256 << 20

	missingMountReason = `the drive that was mounted here is missing; if that is intended, see "pmesh folder confirm"`
)

// identifyEntry decides which node a local entry is. occupant, which may be nil, had its name so far.
//
// A recorded identity outranks the name. An unknown file at a recorded name is a save of that file, even
// if the previous one was renamed to a backup. An unknown directory gets the record of its name only
// until that record's identity is found elsewhere.
func (o *localObserver) identifyEntry(occupant *plan.Node, local *plan.Local) *plan.Node {
	isCompatible := func(node *plan.Node) bool {
		isSpecial := node.Local != nil && node.Local.Kind == localfs.KindSpecial
		return node.IsDirectory == local.IsDirectory() && isSpecial == (local.Kind == localfs.KindSpecial) && !node.IsIgnored()
	}
	hasOccupant := occupant != nil && isCompatible(occupant)
	if hasOccupant && o.isUnmoved(occupant, local) {
		return occupant
	}
	if moved := o.findMovedNode(local, hasOccupant); moved != nil {
		if hasOccupant && o.isCopiedTwin(occupant, local) {
			return occupant
		}
		if moved.Synced.LocalName == local.LocalName {
			local.Name = moved.Synced.Name
		}
		return moved
	}
	group := slices.DeleteFunc(o.trees.ListGroup(local.GetSlot()), func(node *plan.Node) bool { return !isCompatible(node) })
	owner := plan.FindNode(group, func(node *plan.Node) bool {
		isAvailable := node == occupant || !node.IsOnDisk() || (!node.IsDirectory && node.Synced != nil && node.Synced.Doubt == state.DoubtNone && node.Local.Location != local.Location && o.trees.MayBeBackup(node, node.Local))
		return node.GetSyncedLocation() == local.Location && isAvailable && !node.IsDisowned
	})
	switch {
	case owner != nil:
		return owner
	case hasOccupant:
		return occupant
	}
	if incoming := plan.FindNode(group, func(node *plan.Node) bool {
		return node.Synced == nil && node.Local == nil && node.Remote != nil && node.Remote.Location == local.Location
	}); incoming != nil {
		return incoming
	}
	return o.trees.NewNode(local.IsDirectory())
}

// isCopiedTwin reports whether an entry with the inode, size and mtime of another record is the file of occupant.
// A copy of the folder can reuse inode numbers, which only a birth time would reveal.
func (o *localObserver) isCopiedTwin(occupant *plan.Node, local *plan.Local) bool {
	record := occupant.Synced
	return local.BirthTime == 0 && local.Kind == localfs.KindFile && record != nil && getFingerprint(record.StatSignature) == getFingerprint(local.StatSignature) &&
		o.readProbedFile(o.parent.Directory, local.LocalName).Root == record.Content.Root
}

// disownAncestor reports whether the entry is the recorded directory whose name one of its ancestors has
// taken. That ancestor then needs a node of its own, below which the entry is observed again.
func (o *localObserver) disownAncestor(local *plan.Local) bool {
	for ancestor := local.Parent; ancestor.Local != nil; ancestor = ancestor.Local.Parent {
		if ancestor.Synced != nil && ancestor.Local.Inode != ancestor.Synced.StatSignature.Inode && local.Inode != 0 &&
			findVolume(ancestor.SyncedParent) == findVolume(local.Parent) && o.hasIdentity(ancestor, local) {
			o.scanner.markLocal(ancestor.Local.Parent, ancestor.Local.LocalName, hintNone)
			o.removeLocal(ancestor, hintNone)
			ancestor.IsDisowned = true
			return true
		}
	}
	return false
}

// isUnmoved reports whether the entry is the one that the local tree has under its name.
func (o *localObserver) isUnmoved(occupant *plan.Node, local *plan.Local) bool {
	if local.Inode == 0 && occupant.IsDirectory && occupant.Synced != nil && occupant.Local.FileID != local.FileID {
		return o.inspectDirectory(o.parent.Directory, local.LocalName, func(opened localfs.Directory) bool { return o.mayBeUnmoved(occupant, opened) })
	}
	return occupant.Local.Inode == local.Inode
}

// findMovedNode returns the recorded node that a program has renamed to the entry, or nil. The planner
// finds a file without an inode number by its bytes.
func (o *localObserver) findMovedNode(local *plan.Local, hasOccupant bool) *plan.Node {
	switch {
	case local.IsMountPoint || local.Kind == localfs.KindSpecial:
		return nil
	case local.Inode != 0:
		return plan.FindNode(o.trees.FindByIdentity(local.StatSignature), func(node *plan.Node) bool {
			return o.isMoveCandidate(node, local) && o.hasIdentity(node, local) && o.hasLeft(node, func(parent localfs.Directory) bool {
				info, err := parent.Stat(node.Local.LocalName)
				return (err == nil && info.Inode == local.Inode) || (err != nil && !isRace(err))
			})
		})
	case !local.IsDirectory():
		return nil
	}
	var found *plan.Node
	o.inspectDirectory(o.parent.Directory, local.LocalName, func(opened localfs.Directory) bool {
		isMatch := func(node *plan.Node) bool {
			// Children that the folder may have moved one by one are no evidence. Nor are twins, against a directory that has the name already.
			sample := o.state.ListChildren(node.ID, probeSize)
			isAmbiguous := !slices.ContainsFunc(sample, func(child *state.Record) bool { return child.Doubt == state.DoubtNone }) ||
				(hasOccupant && o.containsTwins(sample, maxProbeDepth))
			return !isAmbiguous && o.isMoveCandidate(node, local) && o.hasRecordedChildren(node, opened) && o.hasLeft(node, func(parent localfs.Directory) bool {
				return o.inspectDirectory(parent, node.Local.LocalName, func(opened localfs.Directory) bool { return o.mayBeUnmoved(node, opened) })
			})
		}
		found = o.selectByBytes(slices.DeleteFunc(o.probeDirectory(opened, maxProbeDepth), func(node *plan.Node) bool { return !isMatch(node) }), opened, maxProbeDepth)
		return true
	})
	return found
}

// containsTwins reports whether a file of sample has a twin. If sample has only directories, it looks depth levels down.
func (e *Engine) containsTwins(sample []*state.Record, depth int) bool {
	hasFile := slices.ContainsFunc(sample, func(child *state.Record) bool { return !child.StatSignature.IsDirectory() })
	return slices.ContainsFunc(sample, func(child *state.Record) bool {
		return e.state.HasTwins(child.StatSignature) || (!hasFile && depth > 1 && e.containsTwins(e.state.ListChildren(child.ID, probeSize), depth-1))
	})
}

// selectByBytes returns the one of candidates that opened is, given that their files have equal names, sizes and
// mtimes. It returns nil if no bytes tell them apart.
func (e *Engine) selectByBytes(candidates []*plan.Node, opened localfs.Directory, depth int) (selected *plan.Node) {
	if len(candidates) == 1 {
		return candidates[0]
	} else if len(candidates) == 0 || depth == 0 {
		return nil
	}
	for _, sampled := range e.state.ListChildren(candidates[0].ID, probeSize) {
		var children []*plan.Node
		for _, candidate := range candidates {
			location := plan.Location{Parent: candidate, Name: sampled.Name}
			if child := e.trees.FindInGroup(location, func(node *plan.Node) bool { return node.GetSyncedLocation() == location }); child != nil {
				children = append(children, child)
			}
		}
		if sampled.StatSignature.IsDirectory() {
			e.inspectDirectory(opened, sampled.LocalName, func(child localfs.Directory) bool {
				selected = e.selectByBytes(children, child, depth-1)
				return true
			})
		} else {
			value := e.readProbedFile(opened, sampled.LocalName)
			selected = e.selectByBytes(slices.DeleteFunc(children, func(child *plan.Node) bool { return child.IsDirectory || child.Synced.Content.Root != value.Root }), opened, 0)
		}
		if selected != nil {
			return selected.SyncedParent
		}
	}
	return nil
}

// readProbedFile returns the zero value if the file cannot be read now, or is too large.
func (e *Engine) readProbedFile(parent localfs.Directory, name string) claim.Content {
	info, err := parent.Stat(name)
	if err != nil || info.Size > maxProbedFileSize {
		return claim.Content{}
	}
	writer := e.options.Project.NewWriter()
	defer writer.Close()
	value, err := leaf.Files{}.Read(e.ctx, leaf.Location{Parent: parent, Name: name}, leaf.ReadOptions{Expected: info.StatSignature}, writer)
	if err != nil {
		return claim.Content{}
	}
	return value
}

func (o *localObserver) isMoveCandidate(node *plan.Node, local *plan.Local) bool {
	return node.Synced != nil && node.IsDirectory == local.IsDirectory() && !node.Synced.IsMountPoint && !node.IsIgnored() &&
		!node.ContainsLocally(local.Parent) && findVolume(node.SyncedParent) == findVolume(local.Parent)
}

// findVolume returns the nearest mount point at or above directory, or the root. Inode numbers are unique only within it.
func findVolume(directory *plan.Node) *plan.Node {
	for directory.Synced == nil && directory.Local != nil && !directory.Local.IsMountPoint {
		directory = directory.Local.Parent
	}
	for directory.Synced != nil && !directory.Synced.IsMountPoint {
		directory = directory.SyncedParent
	}
	return directory
}

// hasIdentity tells a renamed entry from a new one that reuses the inode of a deleted one.
func (o *localObserver) hasIdentity(node *plan.Node, local *plan.Local) bool {
	recorded := node.Synced.StatSignature
	recorded.IsExecutable = local.IsExecutable
	switch {
	case recorded.Inode != local.Inode:
		return false
	case !node.IsDirectory:
		isRebound := node.Local != nil && node.Local.Inode != local.Inode && node.Synced.Doubt == state.DoubtNone &&
			(!plan.IsAtRecordedLocation(node) || node.IsOverwritten || o.trees.MayBeBackup(node, local))
		isOlder := local.BirthTime != 0 && local.BirthTime <= recorded.ChangeTime && recorded.Kind == local.Kind && (local.Kind == localfs.KindFile || local.Kind == localfs.KindUnit)
		return !isRebound && (isOlder || (recorded.EqualsAfterRename(local.StatSignature) && (recorded.ChangeTime == 0 || local.BirthTime <= recorded.ChangeTime)))
	case local.BirthTime != 0:
		return local.BirthTime <= recorded.ChangeTime
	}
	return recorded.ModTime == local.ModTime || o.inspectDirectory(o.parent.Directory, local.LocalName, func(opened localfs.Directory) bool {
		return slices.ContainsFunc(o.state.ListChildren(node.ID, sampleSize), func(child *state.Record) bool {
			info, err := opened.Stat(child.LocalName)
			return err == nil && info.Inode == child.StatSignature.Inode
		})
	})
}

// hasLeft reports whether node is no longer where the local tree has it. isPresent looks for it in that directory.
func (o *localObserver) hasLeft(node *plan.Node, isPresent func(parent localfs.Directory) bool) bool {
	if node.Local == nil {
		return true
	}
	if node.Local.Parent == o.parent.node {
		return !isPresent(o.parent.Directory)
	}
	parent, _, err := o.tryOpenDirectory(node.Local.Parent)
	if err != nil {
		return isRace(err)
	}
	defer parent.Close()
	return !isPresent(parent.Directory)
}

// inspectDirectory returns false if name cannot be opened as a directory.
func (e *Engine) inspectDirectory(parent localfs.Directory, name string, inspect func(localfs.Directory) bool) bool {
	opened, err := parent.OpenDirectory(name)
	if err != nil {
		return false
	}
	defer opened.Close()
	return inspect(opened)
}

// hasRecordedChildren reports whether opened has more than half of a sample of the recorded children of node.
func (e *Engine) hasRecordedChildren(node *plan.Node, opened localfs.Directory) bool {
	sample := e.state.ListChildren(node.ID, probeSize)
	return 2*len(selectPresent(sample, opened)) > len(sample)
}

// mayBeUnmoved is hasRecordedChildren for the directory that has the name of node, where one recorded file suffices.
func (e *Engine) mayBeUnmoved(node *plan.Node, opened localfs.Directory) bool {
	sample := e.state.ListChildren(node.ID, probeSize)
	present := selectPresent(sample, opened)
	return 2*len(present) > len(sample) || slices.ContainsFunc(present, func(child *state.Record) bool { return !child.StatSignature.IsDirectory() })
}

// selectPresent returns the records whose names opened has, with the same kind and, for a file, size and mtime. Those
// can also be the ones of an install whose outcome is unknown, because the directory was moved meanwhile.
func selectPresent(records []*state.Record, opened localfs.Directory) (present []*state.Record) {
	for _, child := range records {
		info, err := opened.Stat(child.LocalName)
		if err != nil || info.Kind != child.StatSignature.Kind {
			continue
		}
		isRecorded := info.IsDirectory() || (info.Size == child.StatSignature.Size && info.ModTime == child.StatSignature.ModTime)
		intended := cmp.Or(child.Intended, &child.Version).Content
		isInstalled := child.Doubt == state.DoubtContent && info.Size == intended.Root.Size && plan.HasModTime(info.StatSignature, intended.ModTime)
		if isRecorded || isInstalled {
			present = append(present, child)
		}
	}
	return present
}

// probeDirectory returns the directories whose recorded children have the names, sizes and mtimes of some in opened.
func (e *Engine) probeDirectory(opened localfs.Directory, depth int) (candidates []*plan.Node) {
	names, _ := opened.ListNames() // The directory's own scan reports the error.
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, localfs.ReservedPrefix) })
	slices.Sort(names)
	hasDescended := false
	for _, name := range names[:min(len(names), probeSize)] {
		var children []*plan.Node
		if info, err := opened.Stat(name); err == nil && !info.IsDirectory() {
			children = e.trees.FindByIdentity(info.StatSignature)
		} else if err == nil && depth > 1 && !hasDescended {
			hasDescended = e.inspectDirectory(opened, name, func(child localfs.Directory) bool {
				children = e.probeDirectory(child, depth-1)
				return true
			})
		}
		for _, child := range children {
			if child.Synced.LocalName == name && !child.SyncedParent.IsRoot() {
				candidates = append(candidates, child.SyncedParent)
			}
		}
	}
	return plan.SortNodes(candidates)
}

// loadVolume describes a mount point as its own file system does, and marks a volume that is seen for the first time.
func (o *localObserver) loadVolume(local *plan.Local) error {
	opened, err := o.parent.OpenDirectory(local.LocalName)
	if err != nil {
		return err
	}
	defer opened.Close()
	info, statErr := opened.Stat(".")
	local.Info = info
	if local.Volume, err = localfs.ReadMarker(opened, localfs.VolumeMarker); err != nil || statErr != nil || local.Volume != "" {
		return errors.Join(err, statErr)
	}
	if occupant := o.findOccupant(local.Parent, local.LocalName); occupant != nil && !o.isRecordedVolume(occupant, local) {
		return nil
	}
	if marker := rand.Text(); errors.Join(localfs.WriteMarker(opened, localfs.VolumeMarker, marker), opened.Sync()) == nil {
		local.Volume = marker
	}
	return nil
}

// isRecordedVolume is true for a node that is not recorded as a mount point. A volume that could not be
// marked is recognized by its files.
func (o *localObserver) isRecordedVolume(node *plan.Node, local *plan.Local) bool {
	switch record := node.Synced; {
	case record == nil || !record.IsMountPoint:
		return true
	case local == nil || !local.IsMountPoint:
		return false
	case record.Volume != "":
		return record.Volume == local.Volume
	}
	return o.inspectDirectory(o.parent.Directory, local.LocalName, func(opened localfs.Directory) bool {
		// Cameras reuse names and sizes.
		return o.matchRecordedFiles(node.ID, opened, true, func(info localfs.Info, record *state.Record) bool {
			return info.IsDirectory() || (info.Size == record.StatSignature.Size && plan.HasModTimeInAnyZone(info.StatSignature, record.StatSignature.ModTime))
		})
	})
}

// isMountMissing reports whether it has blocked node because the entry, which is nil if absent, is not its volume.
func (o *localObserver) isMountMissing(node *plan.Node, local *plan.Local) bool {
	if !o.isRecordedVolume(node, local) {
		o.setObstacle(node, &plan.Wait{
			Cause: plan.CauseMissingMount, Deadline: o.now.Add(faultRetryDelay),
			Reason: missingMountReason,
		})
		return true
	}
	// A new volume hides the recorded files; nobody has deleted them.
	if local != nil && local.IsMountPoint && node.Synced != nil && node.IsDirectory && !node.Local.IsMountPoint && !node.Synced.IsMountPoint &&
		(local.Inode != node.Synced.StatSignature.Inode || local.Device != o.parent.info.Device) {
		o.startRecovery(node)
	}
	return false
}
