package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
)

// diskResult is the state of a task that changes the disk.
type diskResult struct {
	// intent is the record that is saved while the outcome is unknown.
	intent        *state.Record
	temporaryName string
	// before is the stat signature of the staged or renamed leaf, and after describes the entry that results.
	before localfs.StatSignature
	after  localfs.Info
	// isResultAbsent reports that the entry was gone before after could be read, which then repeats before.
	isResultAbsent bool
	// lacksSidecars is the leaf.Location.LacksSidecars of the destination.
	lacksSidecars bool
	// isAttempted reports that the visible entry may have changed, whatever err is.
	isAttempted bool
	// loaded is the state.Record.Loaded after an install, and readWatch is then that of the staged file. After a
	// removal it is for Engine.removedFiles, which a later install of that name gets as removedLoaded.
	removedLoaded *state.Loaded
	loaded        *state.Loaded
	readWatch     localfs.ReadWatch
}

func (t *task) getSource() leaf.Location {
	return t.source.getLocation(t.Node.Local.LocalName, t.Node.Local.Name, t.Node)
}

func (t *task) getDestination() leaf.Location {
	at := t.destination.getLocation(t.localName, t.getLocation().Name, t.Node)
	at.LacksSidecars = t.lacksSidecars
	return at
}

// getLocation returns that of the entry which results.
func (t *task) getLocation() plan.Location {
	if t.Kind == plan.KindRename {
		return t.Node.Remote.Location
	}
	return t.Node.GetLocation()
}

// errSharedInode refuses a change of metadata that would also change another name.
var errSharedInode = fmt.Errorf("the file has hard links: %w", fs.ErrPermission)

// isRefused reports whether the error of the task shows that it has had no effect.
func (t *task) isRefused() bool {
	isOneCall := t.Kind == plan.KindSetMetadata || t.isDirectoryChange() || (t.Kind == plan.KindRename && t.Node.Local.Signature == 0)
	return (t.Kind == plan.KindRename && errors.Is(t.err, syscall.EXDEV)) ||
		(isOneCall && (errors.Is(t.err, fs.ErrPermission) || errors.Is(t.err, syscall.EROFS) || errors.Is(t.err, syscall.EBUSY)))
}

// isDirectoryChange is true for the tasks that run last and alone, because the others use open directories.
func (t *task) isDirectoryChange() bool {
	return t.Node.IsDirectory && t.Kind != plan.KindCreateDirectory
}

func (r *round) addDiskTask(added *task) {
	node := added.Node
	if added.err == nil {
		added.destination, added.err = r.openCached(added.getLocation().Parent)
	}
	switch {
	case added.err != nil:
	case node.Local == nil || added.Kind == plan.KindRename:
		added.localName, added.err = r.chooseLocalName(added)
	case node.IsDirectory:
		added.err = r.removeSystemFiles(node)
	default:
		added.localName, added.err = node.Local.LocalName, r.options.Leaves.CheckIdle(added.getSource(), node.Local.StatSignature)
	}
	if added.err == nil && added.Kind == plan.KindRename {
		added.err = r.recordMovedIgnored(added)
	}
	isSameName := added.Kind == plan.KindRename && added.source == added.destination && added.localName == node.Local.LocalName
	switch {
	case r.reportFailure(added):
	case node.KeptName != "" && added.Kind == plan.KindRemove, isSameName && node.Local.Name == node.Remote.Name:
		node.IsNameTaken = isSameName
		r.scheduler.notifyChange(node)
	default:
		if r.diskTasks = append(r.diskTasks, added); added.Kind == plan.KindInstall {
			added.removedLoaded, _ = r.removedFiles.Get(getRemovedName(added.getLocation()))
			r.byteCount += min(node.Remote.Content.Root.Size, r.options.MaxInlineSize)
		}
	}
}

// removeSystemFiles empties a deleted directory that holds nothing else, or sets its KeptName.
func (r *round) removeSystemFiles(node *plan.Node) error {
	opened, err := r.openDirectory(node)
	if err != nil {
		return err
	}
	defer opened.Close()
	names, err := opened.ListNames()
	slices.Sort(names)
	for _, name := range names {
		info, statErr := opened.Stat(name)
		if r.GetRules().IsSystemFile(name) && !info.IsDirectory() {
			continue
		}
		isSidecar := r.options.Leaves.FindOwner(opened.getLocation(name, name, nil)) != name
		if r.findOccupant(node, name) == nil && !isSidecar && (statErr != nil || localfs.IsTemporaryName(name) || !r.isLocalIgnored(opened, name, norm.NFC.String(name), info.IsDirectory())) {
			r.scanner.markDirectory(node, false)
			return localfs.ErrChanged
		}
		node.KeptName = name
		return nil
	}
	for _, name := range names {
		err = cmp.Or(err, opened.Remove(name))
	}
	return err
}

// changeDisk saves what it is about to do, does it, and records the outcome.
func (r *round) changeDisk() error {
	if len(r.diskTasks) == 0 {
		return nil
	}
	if err := r.syncDirectories(); err != nil {
		return err
	}
	for _, next := range r.diskTasks {
		next.intent = r.buildDiskIntent(next)
		if next.Node.Synced == nil && next.destination.info.Inode != 0 {
			r.state.SetUnidentifiedRecord(next.intent)
		} else {
			r.state.SetRecord(next.Node.ID, next.intent)
		}
	}
	installs := interleaveDirectories(r.diskTasks)
	r.stageLeaves(installs)
	r.recordInstalls(installs)
	// The new marker reveals a backup of the state that lacks these intents, even if the round is interrupted.
	if err := r.commitRecords(); err != nil {
		return err
	}
	tasks := slices.DeleteFunc(slices.Clone(r.diskTasks), (*task).isDirectoryChange)
	r.runTasks(tasks)
	for _, next := range r.diskTasks {
		if !next.isDirectoryChange() {
			continue
		}
		// Windows neither renames nor removes a directory while it or a descendant is open.
		if err := r.closeDescendants(next.Node); err != nil {
			return err
		}
		if next.source, next.err = r.openCached(next.Node.Local.Parent); next.err == nil {
			next.destination, next.err = r.openCached(next.getLocation().Parent)
		}
		r.runTasks([]*task{next})
	}
	return nil
}

// closeDescendants flushes and closes the open directories at and below node.
func (r *round) closeDescendants(node *plan.Node) (err error) {
	for _, descendant := range r.listOpenDirectories() {
		if node.ContainsLocally(descendant) {
			if _, isUnsynced := r.unsynced[descendant]; isUnsynced {
				err = cmp.Or(err, r.directories[descendant].Sync())
			}
			r.directories[descendant].Close()
			delete(r.directories, descendant)
			delete(r.unsynced, descendant)
		}
	}
	return err
}

func (r *round) listOpenDirectories() (nodes []*plan.Node) {
	for node := range r.directories {
		nodes = append(nodes, node)
	}
	return plan.SortNodes(nodes)
}

func (r *round) buildDiskIntent(planned *task) *state.Record {
	node := planned.Node
	if node.Synced == nil {
		record := &state.Record{
			ID: node.ID, Parent: node.Remote.Parent.ID, Name: node.Remote.Name, LocalName: planned.localName, Version: node.Remote.Version, Doubt: state.DoubtContent,
		}
		if record.StatSignature.Size, record.StatSignature.ModTime = record.Content.Root.Size, record.Content.ModTime; node.IsDirectory {
			record.StatSignature.Kind = localfs.KindDirectory
		}
		record.Loaded = r.selectLoaded(planned)
		return record
	}
	record := *node.Synced
	switch record.Doubt = state.DoubtContent; {
	case planned.Kind == plan.KindRename && record.StatSignature.Inode != 0:
		record.Doubt = state.DoubtPresence
	case planned.Kind == plan.KindInstall:
		record.Intended, record.Loaded = new(node.Remote.Version), cmp.Or(r.selectLoaded(planned), record.Loaded)
	}
	return &record
}

// interleaveDirectories returns the installs in round-robin order of their directories. The kernel creates
// one file at a time in a directory, so workers run in parallel only in different ones.
func interleaveDirectories(tasks []*task) (installs []*task) {
	groups := groupByDirectory(slices.DeleteFunc(slices.Clone(tasks), func(next *task) bool { return next.Kind != plan.KindInstall }))
	for index := 0; len(groups) > 0; index++ {
		for _, group := range groups {
			installs = append(installs, group[index])
		}
		groups = slices.DeleteFunc(groups, func(group []*task) bool { return len(group) == index+1 })
	}
	return installs
}

func groupByDirectory(tasks []*task) (groups [][]*task) {
	indexes := map[*directory]int{}
	for _, next := range tasks {
		if _, isPresent := indexes[next.destination]; !isPresent {
			indexes[next.destination], groups = len(groups), append(groups, nil)
		}
		groups[indexes[next.destination]] = append(groups[indexes[next.destination]], next)
	}
	return groups
}

// stageLeaves stages the leaves that no job has.
func (r *round) stageLeaves(installs []*task) {
	var unstaged []*task
	for _, install := range installs {
		if w := r.scheduler.works[install.Node]; w.job != nil {
			install.temporaryName, install.before = w.job.temporaryName, w.job.staged
		} else {
			unstaged = append(unstaged, install)
		}
	}
	r.runStagingBatches(len(unstaged), func(index int, waitForBatch func()) {
		install := unstaged[index]
		at := install.getDestination()
		install.temporaryName, at.WaitForBatch = localfs.NewTemporaryName(), waitForBatch
		install.before, install.err = r.options.Leaves.Stage(r.ctx, at, install.temporaryName, install.Node.Remote.Content, r.options.Project.OpenTree)
	})
}

// runTasks changes no directory that a program has moved, and records no change in one that it moves
// meanwhile. If the directory went to the trash, its delete must not cover what the user never saw there.
func (r *round) runTasks(tasks []*task) {
	r.failDisplaced(tasks)
	groups := groupByDirectory(tasks)
	_ = r.runInParallel(len(groups), func(index int) error {
		group := groups[index]
		addsSidecar := slices.ContainsFunc(group, func(next *task) bool { return isSidecarName(next.localName) })
		lacksSidecars := !addsSidecar && group[0].destination != nil && group[0].destination.lacksSidecarNames(len(group))
		for _, next := range group {
			if next.lacksSidecars = lacksSidecars; next.err == nil {
				next.err = r.runTask(next)
				next.isAttempted = next.isAttempted || (!isRace(next.err) && !errors.Is(next.err, localfs.ErrInUse) && !next.isRefused())
			}
		}
		return nil
	})
	succeeded := slices.DeleteFunc(slices.Clone(tasks), func(next *task) bool { return next.err != nil })
	r.failDisplaced(succeeded)
	for _, next := range succeeded {
		// The entry may have a user's edit, so it must not leave the folder.
		if next.err != nil && next.Kind == plan.KindRename && r.options.Leaves.Rename(next.getDestination(), next.getSource()) == nil {
			next.isAttempted = false
		}
	}
	for _, next := range tasks {
		r.finishDiskTask(next)
	}
}

func (r *round) failDisplaced(tasks []*task) {
	isInPlace := map[*directory]bool{nil: true}
	for _, next := range tasks {
		for _, opened := range []*directory{next.source, next.destination} {
			if _, isChecked := isInPlace[opened]; !isChecked {
				isInPlace[opened] = r.isAtKnownPath(opened)
			}
			if !isInPlace[opened] {
				next.err = cmp.Or(next.err, localfs.ErrChanged)
			}
		}
	}
}

func (e *Engine) statEntry(at leaf.Location) (localfs.Info, error) {
	return e.options.Leaves.Stat(at, func(string, localfs.Info) {})
}

// runTask changes only the disk and next.
func (r *round) runTask(next *task) (err error) {
	node, leaves := next.Node, r.options.Leaves
	// Without inode numbers, another file with the same stat signature may have taken the name since the read.
	if node.Local != nil && node.Local.Inode == 0 && node.Local.FileID != 0 {
		if actual, err := next.source.Stat(node.Local.LocalName); err != nil || actual.FileID != node.Local.FileID {
			return cmp.Or(err, localfs.ErrChanged)
		}
	}
	switch {
	case next.Kind == plan.KindRemove && node.IsDirectory:
		return next.source.RemoveDirectory(node.Local.LocalName)
	case next.Kind == plan.KindRemove:
		at := next.getSource()
		at.IsPurged, next.loaded = r.isSyncedPurged(node), r.findLoaded(next)
		loaded, err := r.watchDeparture(next, func() error { return leaves.Remove(at, node.Local.StatSignature) })
		next.loaded = cmp.Or(loaded, next.loaded)
		return err
	case next.Kind == plan.KindCreateDirectory:
		err = next.destination.CreateDirectory(next.localName)
	case next.Kind == plan.KindInstall:
		err = r.installLeaf(next)
	case next.Kind == plan.KindSetMetadata:
		err = r.setMetadata(next)
	default:
		err = r.renameLocal(next)
	}
	if err != nil {
		return err
	}
	at := next.getDestination()
	if next.isAttempted = true; next.Kind == plan.KindInstall {
		at.Known = node.Remote.Content
	}
	next.after, err = r.statEntry(at)
	if errors.Is(err, fs.ErrNotExist) && (next.Kind == plan.KindInstall || next.Kind == plan.KindRename) && !node.IsDirectory {
		// The task has succeeded, so a program has moved or deleted its result.
		next.after, next.isResultAbsent = localfs.Info{StatSignature: next.before}, true
		return nil
	}
	if err == nil && (next.after.IsDirectory() != node.IsDirectory || (next.isDirectoryChange() && next.after.Inode != next.before.Inode)) {
		return localfs.ErrChanged
	}
	return err
}

func (r *round) installLeaf(next *task) error {
	// A program may have read the replaced file since the intent was saved.
	if next.loaded = r.selectLoaded(next); next.loaded != nil {
		next.readWatch = next.destination.WatchReads(next.temporaryName, next.localName)
	}
	var replaced *localfs.StatSignature
	if local := next.Node.Local; local != nil {
		replaced = &local.StatSignature
	}
	loaded, err := r.watchDeparture(next, func() error {
		return r.options.Leaves.Install(next.getDestination(), next.temporaryName, next.before, replaced)
	})
	if loaded == nil || err != nil {
		return err
	}
	if next.loaded = r.recordArrival(next, loaded); next.loaded != nil && next.readWatch == nil {
		next.readWatch = next.destination.WatchReads(next.localName, next.localName)
	}
	return nil
}

func (r *round) renameLocal(next *task) error {
	expected := next.Node.Local
	actual, err := r.statEntry(next.getSource())
	if err != nil || actual.Kind != expected.Kind || actual.Inode != expected.Inode {
		return cmp.Or(err, localfs.ErrChanged)
	}
	if next.before = actual.StatSignature; next.source == next.destination && next.localName == expected.LocalName {
		return nil // The substitute of the previous name is the new name.
	}
	return r.options.Leaves.Rename(next.getSource(), next.getDestination())
}

// setMetadata leaves next.before zero after a new mtime, which would hide a concurrent write.
func (r *round) setMetadata(next *task) error {
	local, synced, value := next.Node.Local, next.Node.Synced.Content, next.Node.Remote.Content
	if err := r.options.Leaves.CheckIdle(next.getSource(), local.StatSignature); err != nil {
		return err
	}
	before, err := next.source.Stat(local.LocalName)
	if err != nil || before.HasHardLinks {
		return cmp.Or(err, errSharedInode)
	}
	if next.before = local.StatSignature; value.IsExecutable != synced.IsExecutable {
		// Not every disk stores the bit.
		if err := next.source.SetExecutable(local.LocalName, value.IsExecutable); err == nil {
			actual, _ := next.source.Stat(local.LocalName)
			next.before.IsExecutable = actual.IsExecutable
		} else if errors.Is(err, fs.ErrPermission) && local.Inode != 0 {
			return err
		}
	}
	if value.ModTime == synced.ModTime || plan.HasModTime(local.StatSignature, value.ModTime) {
		return nil
	}
	next.before = localfs.StatSignature{}
	return next.source.SetTimes(local.LocalName, time.Unix(0, before.AccessTime), time.Unix(0, value.ModTime))
}

func (r *round) finishDiskTask(done *task) {
	node, previous := done.Node, done.Node.Local
	if r.markReserved(done); done.err != nil {
		r.abortDiskTask(done)
		return
	}
	if done.Kind == plan.KindInstall {
		r.readWatches.setWatch(node.ID, done.readWatch)
	}
	if w := r.scheduler.openWork(node); w.job != nil {
		delete(r.jobs.isOwnedName, w.job.temporaryName)
		w.job.temporaryName = ""
	}
	if r.releaseWork(node); previous != nil {
		r.unsynced[previous.Parent] = struct{}{}
	}
	if done.Kind == plan.KindRemove {
		r.removedFiles.Put(getRemovedName(previous.Location), done.loaded, maxRemovedCount)
		r.trees.SetLocal(node, nil)
		r.setSynced(node, nil)
		r.releaseName(previous)
		r.scheduler.wakeDependents(node)
		if previous.Kind == localfs.KindUnit {
			r.scanner.markLocal(previous.Parent, previous.LocalName, hintNone) // A purged bundle leaves its ignored members.
		}
		if previous.Parent.KeptName != "" {
			previous.Parent.KeptName = ""
			r.scheduler.notifyChange(previous.Parent)
		}
		return
	}
	local := &plan.Local{Location: done.getLocation(), LocalName: done.localName, Info: done.after}
	r.unsynced[local.Parent] = struct{}{}
	record := r.buildDiskRecord(done, local)
	r.trees.SetLocal(node, local)
	if r.setSynced(node, record); previous != nil && done.Kind == plan.KindRename {
		r.releaseName(previous)
	}
	switch {
	case node.IsDirectory:
		r.scanner.invalidateDirectory(node, true) // Its watches have new paths.
	case local.Kind == localfs.KindUnit || done.isResultAbsent:
		r.scanner.markLocal(local.Parent, local.LocalName, hintNone) // That also watches the directories inside a bundle.
	}
}

// buildDiskRecord also sets local.Content, unless a program may have changed the leaf since the task did.
func (r *round) buildDiskRecord(done *task, local *plan.Local) *state.Record {
	node, record := done.Node, *done.intent
	record.Parent, record.Name, record.LocalName, record.Doubt, record.Intended = local.Parent.ID, local.Name, local.LocalName, state.DoubtNone, nil
	if done.Kind != plan.KindRename {
		if record.SetVersion(node.Remote.Version); done.Kind == plan.KindInstall {
			record.Loaded = done.loaded
		}
		record.Ancestry = cmp.Or(record.Ancestry, r.findInstalledAncestry(node))
		record.StatSignature = cmp.Or(done.before, local.StatSignature)
	} else {
		record.Seen = plan.MergeSeen(node)
	}
	switch isUnchanged := done.Kind != plan.KindRename || (done.before == record.StatSignature && node.Local.Content != nil && plan.HasEqualBytes(*node.Local.Content, record.Content)); {
	case node.IsDirectory:
		record.StatSignature, local.IsMountPoint, local.Volume = local.StatSignature, record.IsMountPoint, record.Volume
	case isUnchanged && local.EqualsAfterRename(done.before) && !plan.CanHideWrite(r.options.Now(), local.StatSignature):
		record.StatSignature, local.Content = local.StatSignature, &record.Content
	case isUnchanged:
		record.StatSignature.ChangeTime = 0 // That makes it differ from the disk, also after a restart.
	}
	return &record
}

// abortDiskTask leaves the doubt in the record if the outcome is unknown.
func (r *round) abortDiskTask(failed *task) {
	node := failed.Node
	if failed.readWatch != nil {
		failed.readWatch.Close()
	}
	if failed.isAttempted {
		r.readWatches.setWatch(node.ID, nil) // The next scan watches whichever file has the name.
		r.setSynced(node, failed.intent)
		r.scanner.markNode(node)
		r.scanner.markLocal(failed.getLocation().Parent, failed.localName, hintNone)
	} else {
		r.state.SetRecord(node.ID, node.Synced)
	}
	switch {
	case errors.Is(failed.err, fs.ErrExist):
		r.scanner.markDirectory(failed.getLocation().Parent, false)
	case failed.Kind == plan.KindSetMetadata && errors.Is(failed.err, fs.ErrPermission):
		node.NeedsInstall = true
		r.scheduler.notifyChange(node)
		return
	case failed.Kind == plan.KindRename && errors.Is(failed.err, syscall.EXDEV):
		node.UnreachableLocation = node.Remote.Location
		r.revisitRemote(node.Remote.Location)
		r.scheduler.notifyChange(node)
		return
	}
	// The leaf of a job outlasts a failure, so that a large file is not written again while a program holds the old one open.
	if failed.Kind == plan.KindInstall && r.scheduler.openWork(node).job == nil {
		r.abandoned = append(r.abandoned, failed)
	} else if failed.Kind == plan.KindInstall {
		if _, err := failed.destination.Stat(failed.temporaryName); err != nil {
			r.discardJob(node)
		}
	}
	r.reportFailure(failed)
}
