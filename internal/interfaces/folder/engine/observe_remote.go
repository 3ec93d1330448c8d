package engine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// remoteObserver holds the snapshot of one step. Whenever a node leaves its remote location, its permanode
// is looked up in the same snapshot, so a move is never mistaken for a delete.
type remoteObserver struct {
	mirror *namespace.Mirror
	// isObserved has the locations that the remote tree has as the snapshot does.
	isObserved map[plan.Location]bool
	// isVerified has the paths that were observed from the root on for each directory.
	isVerified map[directoryPath]bool
	// lacksSidecars has the project paths of the directories that were listed and have no name of a sidecar file.
	lacksSidecars map[string]bool
	// pendingMerges caches Options.IsMergePending, so that all versions of a file get one answer.
	pendingMerges map[blob.Ref]bool
}

// directoryPath is a directory and a path that it has had in the remote tree.
type directoryPath struct {
	directory *plan.Node
	path      string
}

func newRemoteObserver(mirror *namespace.Mirror) *remoteObserver {
	return &remoteObserver{mirror: mirror, isObserved: map[plan.Location]bool{}, isVerified: map[directoryPath]bool{}, lacksSidecars: map[string]bool{}, pendingMerges: map[blob.Ref]bool{}}
}

// resolveBinding finds the remote directory by its permanode. If that is not listed, the folder takes
// the directory at its last path, unless that is unrelated.
func (e *Engine) resolveBinding() error {
	mirror, binding := e.remote.mirror, e.options.Binding
	if binding.Permanode.IsZero() && binding.Path != "" {
		binding.Permanode = e.inferBinding()
	}
	if path, isListed := mirror.Locate(binding.Permanode); isListed && !binding.Permanode.IsZero() {
		binding.Path = path
	}
	members := mirror.FindDirectory(binding.Path)
	switch err := mirror.Err(); {
	case err != nil:
		return err
	case members == nil && e.isBindingInBundle(binding.Path):
		return fmt.Errorf("the remote directory %.200q has become a bundle or a part of one, which syncs only as a whole; remove the folder and add a directory that contains the bundle", binding.Path)
	case members == nil && e.isBindingUnknown(binding):
		return fmt.Errorf("%w %.200q; it is created again once a connected device confirms that", ErrUnknownBinding, binding.Path)
	case members == nil || e.isUnrelatedDirectory(binding, members):
		return fmt.Errorf("the remote directory %.200q was deleted; restore it or remove the folder", binding.Path)
	}
	if !slices.Contains(members, binding.Permanode) {
		binding.Permanode = members[0]
	}
	if root := e.trees.Root; root.Remote == nil || !slices.Equal(root.Remote.Members, members) {
		root.Remote = &plan.Remote{Version: state.Version{Permanode: members[0]}, Members: members}
		e.scanner.invalidateDirectory(root, false)
	}
	if binding == e.options.Binding {
		return nil
	}
	e.options.Binding = binding
	return e.options.SaveBinding(binding)
}

// inferBinding returns the directory that has had the folder's path and contains most of its recorded
// entries, or zero. Format 1 knew the directory only by its path.
func (e *Engine) inferBinding() (permanode blob.Ref) {
	mirror, counts := e.remote.mirror, map[string]int{}
	for _, record := range e.state.ListChildren(state.RootID, sampleSize) {
		if path, isListed := mirror.Locate(record.Permanode); isListed {
			counts[slashpath.GetParent(path)]++
		}
	}
	if len(counts) == 0 || counts[e.options.Binding.Path] > 0 {
		return permanode
	}
	maxCount := 0
	for _, candidate := range mirror.ListOccupants(e.options.Binding.Path, mirror.IndexMoves()) {
		if path, isListed := mirror.Locate(candidate); isListed && counts[path] > maxCount {
			permanode, maxCount = candidate, counts[path]
		}
	}
	return permanode
}

// getProjectPath converts a path that is relative to the folder.
func (e *Engine) getProjectPath(path string) string {
	return slashpath.Join(e.options.Binding.Path, path)
}

// getFolderPath is the inverse of getProjectPath. isInside is false for the folder's own directory.
func (e *Engine) getFolderPath(projectPath string) (path string, isInside bool) {
	if rootPath := e.options.Binding.Path; rootPath != "" {
		return strings.CutPrefix(projectPath, rootPath+"/")
	}
	return projectPath, projectPath != ""
}

func (e *Engine) observeRemoteEvents() {
	s := &e.scanner
	permanodes, urgentPermanodes := slices.Concat(s.permanodes, slices.DeleteFunc(s.completedPermanodes, e.wakeIncoming)), s.urgentPermanodes
	s.permanodes, s.urgentPermanodes, s.completedPermanodes = nil, nil, nil
	e.observePermanodes(urgentPermanodes, true)
	e.observePermanodes(permanodes, false)
	for e.resolveDisplaced(); len(s.remoteLocations) > 0; {
		locations := s.remoteLocations
		s.remoteLocations = nil
		for _, location := range locations {
			e.observeRemote(location)
		}
	}
}

// wakeIncoming reports whether content of permanode that has become complete changes no tree, but only ends the wait of a new file.
func (e *Engine) wakeIncoming(permanode blob.Ref) bool {
	nodes := e.trees.FindUnrecorded(permanode)
	if len(nodes) != 1 || nodes[0].Remote.IsConflict || nodes[0].Remote.IsMergePending || isSidecarName(nodes[0].Remote.Name) {
		return false
	}
	e.scheduler.enqueueNode(nodes[0])
	path, _ := nodes[0].GetRemotePath()
	return !e.mayHaveStoredSidecar(e.getProjectPath(path), nodes[0].Remote.Content)
}

func (e *Engine) observePermanodes(permanodes []blob.Ref, isUrgent bool) {
	slices.SortFunc(permanodes, blob.Ref.Compare)
	for _, permanode := range slices.Compact(permanodes) {
		if e.moves != nil {
			e.remote.mirror.UpdateMoves(e.moves, permanode)
		}
		nodes := e.trees.FindByPermanode(permanode)
		for _, node := range nodes {
			if node.Remote != nil {
				e.observeRemote(node.Remote.Location)
			} else {
				e.scanner.displaced = append(e.scanner.displaced, node)
			}
		}
		location := e.observeLocation(permanode, nodes)
		if e.resolveDisplaced(); location.Parent == nil {
			continue
		}
		// Content that has become complete changes no tree.
		for _, node := range e.trees.ListGroup(location.GetSlot()) {
			if !e.scheduler.isPending(node) {
				continue
			}
			if e.scheduler.enqueueNode(node); isUrgent {
				e.scheduler.makeUrgent(node)
			}
		}
	}
}

// observeLocation returns where permanode is, or was last, listed. It needs no lookup if one of nodes was just found there.
func (e *Engine) observeLocation(permanode blob.Ref, nodes []*plan.Node) plan.Location {
	for _, node := range nodes {
		if _, isListed := node.GetRemotePath(); isListed && node.Remote.HasMember(permanode) && e.remote.isObserved[node.Remote.Location] {
			return node.Remote.Location
		}
	}
	projectPath, _ := e.remote.mirror.Locate(permanode)
	return e.observeProjectPath(projectPath)
}

// revisitRemote schedules a location whose entry needs another node.
func (e *Engine) revisitRemote(location plan.Location) {
	delete(e.remote.isObserved, location)
	e.scanner.markRemote(location)
}

// observeRemote brings location, its conflict copies and its ancestors up to date.
func (e *Engine) observeRemote(location plan.Location) {
	if e.verifyRemotePath(location.Parent) {
		e.observeGroup(location)
		e.resolveDisplaced()
	}
}

// verifyRemotePath reports whether directory is in the remote tree. If it is, its path there is the one in the snapshot.
// An observation that finds an ancestor moved ends at that ancestor, so the resulting path is observed in turn.
func (e *Engine) verifyRemotePath(directory *plan.Node) bool {
	for {
		path, isListed := directory.GetRemotePath()
		key := directoryPath{directory: directory, path: path}
		if !isListed || path == "" || e.remote.isVerified[key] {
			return isListed
		}
		e.remote.isVerified[key] = true
		e.observeProjectPath(e.getProjectPath(path))
		e.resolveDisplaced()
	}
}

// observeProjectPath observes each name of projectPath from the root on. It returns the last location,
// or the zero one if the folder does not show its directory.
func (e *Engine) observeProjectPath(projectPath string) plan.Location {
	path, isInside := e.getFolderPath(projectPath)
	for parent := e.trees.Root; isInside && parent != nil; {
		name, rest, isNested := strings.Cut(path, "/")
		location := plan.Location{Parent: parent, Name: name}
		if e.observeGroup(location); !isNested {
			return location
		}
		path, parent = rest, e.trees.FindInGroup(location, func(node *plan.Node) bool {
			return node.IsDirectory && node.Remote != nil && node.Remote.Location == location
		})
	}
	return plan.Location{}
}

// observeGroup requires that the path of location.Parent is up to date.
func (e *Engine) observeGroup(location plan.Location) {
	if e.remote.isObserved[location] {
		return
	}
	e.remote.isObserved[location] = true
	slot, names := location.GetSlot(), appendSourceNames(nil, location.Name)
	// A node can be in the slot on another side only.
	group := slices.DeleteFunc(e.trees.ListGroup(slot), func(node *plan.Node) bool {
		return node.Remote == nil || (node.Remote.Location != location && node.Remote.GetSlot() != slot)
	})
	for _, node := range group {
		names = appendSourceNames(names, node.Remote.Name)
	}
	slices.Sort(names)
	e.matchEntries(location.Parent, e.listRemoteChildren(location.Parent, slices.Compact(names)), group)
}

// appendSourceNames appends name and the real names that it can be a conflict copy of.
func appendSourceNames(names []string, name string) []string {
	if source, isDerived := fold.ParseConflictName(name); isDerived && source != "" {
		names = appendSourceNames(names, source)
	}
	return append(names, name)
}

func (e *Engine) observeRemoteChildren(directory *plan.Node) {
	if e.verifyRemotePath(directory) {
		e.matchEntries(directory, e.listRemoteChildren(directory, nil), e.trees.ListChildren(directory))
	} else {
		e.removeRemoteChildren(directory)
	}
	e.resolveDisplaced()
}

// listRemoteChildren returns the entries that have realNames, or all if that is nil.
func (e *Engine) listRemoteChildren(parent *plan.Node, realNames []string) []namespace.MirrorEntry {
	remotePath, _ := parent.GetRemotePath()
	projectPath := e.getProjectPath(remotePath)
	entries := e.remote.mirror.ListChildren(projectPath, realNames)
	if realNames == nil {
		e.remote.lacksSidecars[projectPath] = !slices.ContainsFunc(entries, func(entry namespace.MirrorEntry) bool { return isSidecarName(entry.RealName) })
	}
	return entries
}

// matchEntries gives each of entries to a node, and removes those of nodes that no entry matches.
func (e *Engine) matchEntries(parent *plan.Node, entries []namespace.MirrorEntry, nodes []*plan.Node) {
	isMatched, parentPath := make(map[*plan.Node]bool, len(entries)), parent.GetPath()
	for index := range entries {
		entry := &entries[index]
		if e.markStoredSidecars(parent, &entry.Entry); e.isSkippedSidecar(parent, &entry.Entry) {
			continue
		}
		if e.revertAwaitedDelete(parent, entry) {
			continue
		}
		remote := e.convertEntry(parent, entry)
		node := e.identifyRemote(remote, entry, isMatched)
		if isKnown := node != nil && node.GetSyncedLocation() == remote.Location; !isKnown && e.isIgnored(parentPath, entry.Name, bundleview.IsDirectory(entry.Entry)) {
			continue
		}
		if node == nil {
			node = e.trees.NewNode(entry.Type == apitype.TypeDirectory)
		}
		isMatched[node] = true
		e.placeRemote(node, remote)
	}
	for _, node := range nodes {
		if node.Remote != nil && node.Remote.Parent == parent && !isMatched[node] {
			e.removeRemote(node)
		}
	}
}

func (e *Engine) convertVersion(entry *namespace.Entry) state.Version {
	return state.Version{
		Permanode: entry.Permanode, Claim: entry.Claim, Content: entry.Content, Timestamp: entry.Timestamp,
		IsConflict: entry.IsConflict, IsOwn: entry.Author == e.options.Project.DeviceID(),
	}
}

func (e *Engine) convertEntry(parent *plan.Node, entry *namespace.MirrorEntry) *plan.Remote {
	remote := &plan.Remote{Location: plan.Location{Parent: parent, Name: entry.Name}, Version: e.convertVersion(&entry.Entry)}
	if remote.Seen = string(entry.Seen); len(entry.Members) > 1 {
		remote.Members = entry.Members
	}
	remote.IsMergePending = entry.HasOtherVersions && e.options.IsMergePending != nil && slices.ContainsFunc(entry.Members, e.isMergePending)
	// Claims that arrive out of order cause conflict copies and orphans that soon disappear.
	if entry.IsConflict {
		remote.IsProvisional = slices.ContainsFunc(e.remote.mirror.ListUnappliedPredecessors(entry.Permanode), func(claimRef blob.Ref) bool {
			return !e.store.checkResult(e.options.Project.HasBlob(claimRef))
		})
	} else {
		remote.IsProvisional = entry.IsProvisional && entry.Path == entry.Name
	}
	return remote
}

func (e *Engine) isMergePending(permanode blob.Ref) bool {
	isPending, isCached := e.remote.pendingMerges[permanode]
	if !isCached {
		isPending = e.options.IsMergePending(e.remote.mirror, permanode)
		e.remote.pendingMerges[permanode] = isPending
	}
	return isPending
}

// identifyRemote decides which node a remote entry is, or returns nil for a new one. A recorded permanode
// outranks the name. A conflict copy shares its permanode, so it is known only by its name.
func (e *Engine) identifyRemote(remote *plan.Remote, entry *namespace.MirrorEntry, isMatched map[*plan.Node]bool) *plan.Node {
	isAvailable := func(node *plan.Node) bool {
		// A new node then writes the entry, after which this one is removed.
		if node.UnreachableLocation == remote.Location && node.Synced != nil && !node.HasLocalChange() {
			return false
		}
		return !isMatched[node] && !node.IsIgnored() && node.IsDirectory == (entry.Type == apitype.TypeDirectory) && !node.ContainsRemotely(remote.Parent)
	}
	hasPermanode := func(node *plan.Node) bool {
		return isAvailable(node) && node.Synced != nil && !remote.IsConflict && !node.Synced.IsConflict && remote.HasMember(node.Synced.Permanode)
	}
	isHere := func(node *plan.Node) bool { return node.Remote != nil && node.Remote.Location == remote.Location }
	group := e.trees.ListGroup(remote.GetSlot())
	isLocallyHere := func(node *plan.Node) bool { return node.Local != nil && node.Local.Location == remote.Location }
	for _, isMatch := range []func(*plan.Node) bool{
		func(node *plan.Node) bool {
			return hasPermanode(node) && isLocallyHere(node) && !node.Local.HasSubstitute()
		},
		func(node *plan.Node) bool { return hasPermanode(node) && isLocallyHere(node) && isHere(node) },
		func(node *plan.Node) bool { return hasPermanode(node) && (isLocallyHere(node) || isHere(node)) },
	} {
		if node := plan.FindNode(group, isMatch); node != nil {
			return node
		}
	}
	for _, member := range entry.Members {
		if node := plan.FindNode(e.trees.FindByPermanode(member), hasPermanode); node != nil {
			return node
		}
	}
	if node := plan.FindNode(group, func(node *plan.Node) bool {
		return isAvailable(node) && node.GetSyncedLocation() == remote.Location && (node.Synced.IsConflict || !e.remote.mirror.IsListedElsewhere(node.Synced.Permanode, entry.Path))
	}); node != nil {
		return node
	}
	return plan.FindNode(group, func(node *plan.Node) bool {
		return isAvailable(node) && node.Synced == nil && (isHere(node) || (isLocallyHere(node) && !node.Local.IsSpecial()))
	})
}

func (e *Engine) placeRemote(node *plan.Node, remote *plan.Remote) {
	previous := node.Remote
	isMoved := previous == nil || previous.Location != remote.Location
	hasNewMembers := previous == nil || previous.Permanode != remote.Permanode || !slices.Equal(previous.Members, remote.Members)
	if previous != nil && previous.Equal(remote) {
		return
	}
	e.trees.SetRemote(node, remote)
	if node.Absence, node.Failure = plan.AbsenceRemoved, nil; isMoved {
		node.ChangeTime, node.UnreachableLocation = e.now, plan.Location{}
		if previous != nil {
			e.revisitRemote(previous.Location)
		}
		if remote.IsProvisional && !remote.IsConflict && node.Local == nil {
			e.orphanDeadline = e.now.Add(plan.OrphanTimeoutFactor * e.options.ClaimTimeout)
		}
	}
	if previous == nil || previous.Content.Root != remote.Content.Root {
		node.ContentTime = e.now
	}
	// A directory that joins or leaves another of its name takes children along that have no event of their own.
	if node.IsDirectory && hasNewMembers {
		e.invalidateRemoteChildren(node)
	}
	e.scheduler.notifyChange(node)
}

func (e *Engine) invalidateRemoteChildren(directory *plan.Node) {
	if directory.Local != nil {
		e.scanner.invalidateDirectory(directory, false)
		return
	}
	// Its children are listed when it is created, or when its absence is reviewed.
	if directory.IsListed = false; directory.IsMissing() {
		directory.IsAbsenceFinal = false
		e.absences.addNode(directory, e.now)
	}
	for _, child := range e.trees.ListChildren(directory) {
		if child.Remote != nil && child.Remote.Parent == directory {
			e.revisitRemote(child.Remote.Location)
		}
	}
}

func (e *Engine) removeRemote(node *plan.Node) {
	e.trees.SetRemote(node, nil)
	node.ContentTime, node.Failure = e.now, nil
	e.scanner.displaced = append(e.scanner.displaced, node)
	e.scheduler.notifyChange(node)
}

func (e *Engine) removeRemoteChildren(directory *plan.Node) {
	for _, child := range e.trees.ListChildren(directory) {
		if child.Remote != nil && child.Remote.Parent == directory {
			e.removeRemote(child)
		}
	}
}

// resolveDisplaced finds the new location of each displaced node, or else why it has none.
func (e *Engine) resolveDisplaced() {
	for r, s := e.remote, &e.scanner; len(s.displaced) > 0; {
		node := s.displaced[0]
		if s.displaced = s.displaced[1:]; node.Remote == nil && node.Synced != nil && !node.IsIgnored() {
			path, isListed := r.mirror.Locate(node.Synced.Permanode)
			_, isInside := e.getFolderPath(path)
			switch node.Absence = plan.AbsenceRemoved; {
			case path == "":
				node.Absence = plan.AbsenceUnknown
			case isListed && isInside:
				e.observeProjectPath(path)
				if parentPath, isListed := node.SyncedParent.GetRemotePath(); isListed && node.Remote == nil && !node.IsDirectory && !node.Synced.IsConflict &&
					!r.mirror.IsListedElsewhere(node.Synced.Permanode, e.getProjectPath(slashpath.Join(parentPath, node.Synced.Name))) {
					node.Absence = plan.AbsenceRenamed
				}
			case isListed && r.mirror.IsProvisional(path):
				node.Absence = plan.AbsenceOrphaned
			}
			if e.scheduler.enqueueNode(node); !isListed && node.Local != nil {
				e.noteRemoval()
			}
		}
		switch {
		case node.Remote != nil || !node.IsDirectory:
		case node.IsOnDisk() && !e.hasQueueRoom():
			e.deferChildren(node)
		default:
			e.removeRemoteChildren(node)
		}
	}
}
