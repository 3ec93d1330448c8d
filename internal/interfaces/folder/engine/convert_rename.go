package engine

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A recorded plain directory that gets a bundle's name is published as a move, and converts like any other afterwards.
// Its tags and the concurrent changes of its files therefore follow it to the new name.

// isRenamedPlainDirectory reports whether the entry would be a new bundle, but is a recorded directory. One that
// replaces a known bundle is a save of that.
func (o *localObserver) isRenamedPlainDirectory(at leaf.Location, name string) bool {
	if o.options.Units == nil || !at.Known.Root.Ref.IsZero() || !o.options.Units.HasBundleName(at.Path) {
		return false
	}
	info, err := at.Parent.Stat(at.Name)
	local := &plan.Local{Location: plan.Location{Parent: o.parent.node, Name: name}, LocalName: at.Name, Info: info, IsMountPoint: o.parent.isMountPoint(info)}
	return err == nil && info.IsDirectory() && o.findMovedNode(local, false) != nil
}

// findMovedBundle returns the recorded bundle that the entry is although it would be a new plain directory, or nil.
func (o *localObserver) findMovedBundle(at leaf.Location, name string) *plan.Node {
	if o.options.Units == nil || at.IsDirectory || at.Record != nil || at.Known.IsBundle() || o.options.Units.HasBundleName(at.Path) {
		return nil
	}
	info, err := at.Parent.Stat(at.Name)
	if err != nil || !info.IsDirectory() || info.Inode == 0 || o.parent.isMountPoint(info) {
		return nil
	}
	candidate := plan.FindNode(o.trees.FindByIdentity(info.StatSignature), func(node *plan.Node) bool { return node.Synced != nil && node.Synced.Content.IsBundle() })
	if candidate == nil {
		return nil
	}
	at.Known = candidate.Synced.Content
	if info, err = o.statEntry(at); err != nil || info.IsDirectory() {
		return nil
	}
	return o.findMovedNode(&plan.Local{Location: plan.Location{Parent: o.parent.node, Name: name}, LocalName: at.Name, Info: info}, false)
}

// isFormerBundle reports whether a recovery has found a directory at a path that the project has had only as a bundle. It
// may be a copy of that, which has since been deleted, moved or purged.
func (o *localObserver) isFormerBundle(at leaf.Location, name string) bool {
	mayBeCopy := at.WasBundle || o.state.Header.Recovery != state.RecoveryNone
	if !mayBeCopy || o.options.Units == nil || at.IsDirectory || at.Record != nil || at.Known.IsBundle() || o.options.Units.HasBundleName(at.Path) {
		return false
	}
	info, err := at.Parent.Stat(at.Name)
	mirror, local := o.remote.mirror, &plan.Local{Location: plan.Location{Parent: o.parent.node, Name: name}, LocalName: at.Name, Info: info}
	if err != nil || !info.IsDirectory() || o.parent.isMountPoint(info) || o.findMovedNode(local, false) != nil {
		return false
	}
	occupants := o.listLocalOccupants(local, nil)
	if len(occupants) == 0 {
		occupants = o.listLocalOccupants(local, o.loadMoves())
	}
	if slices.ContainsFunc(occupants, func(permanode blob.Ref) bool { return !mirror.IsFile(permanode) }) {
		return false
	}
	return slices.ContainsFunc(mirror.ListPurgedContents(occupants), claim.Content.IsBundle) ||
		slices.ContainsFunc(mirror.ListVersions(occupants), func(version namespace.Version) bool { return version.Content.IsBundle() })
}

// findRenamedOwner returns the directory with a bundle's name whose move has to be published before operation, or nil.
// Until then it cannot convert, and the change of one file would merge with concurrent ones.
func (r *round) findRenamedOwner(operation plan.Operation) *plan.Node {
	if r.options.Units == nil || operation.Kind < plan.KindPublishContent || operation.Node.IsDirectory {
		return nil
	}
	for directory := operation.Node.GetLocation().Parent; !directory.IsRoot(); directory = directory.GetLocation().Parent {
		local := directory.Local
		if local != nil && directory.Synced != nil && directory.GetSyncedLocation() != local.Location && r.options.Units.HasBundleName(local.Name) {
			return directory
		}
	}
	return nil
}

// findRenamedBundle returns the bundle that a recorded directory has become after another device renamed it, or nil.
// A local change of the directory is published there, as a concurrent version.
func (r *round) findRenamedBundle(directory *plan.Node) *plan.Remote {
	if directory.Remote != nil {
		return nil
	}
	path, isListed := r.remote.mirror.Locate(directory.Synced.Permanode)
	if isListed {
		return nil
	}
	if node := r.findRemoteNode(path); node != nil && node.Remote.Content.IsBundle() && node.Remote.Location != directory.Local.Location {
		return node.Remote
	}
	return nil
}

// findRemoteNode returns the node that the remote tree has at projectPath, or nil.
func (r *round) findRemoteNode(projectPath string) *plan.Node {
	if projectPath == r.options.Binding.Path {
		return r.trees.Root
	}
	if _, isInside := r.getFolderPath(projectPath); !isInside {
		return nil
	}
	parentPath, name := slashpath.Split(projectPath)
	location := plan.Location{Parent: r.findRemoteNode(parentPath), Name: name}
	if location.Parent == nil {
		return nil
	}
	return r.trees.FindInGroup(location, func(node *plan.Node) bool { return node.Remote != nil && node.Remote.Location == location })
}
