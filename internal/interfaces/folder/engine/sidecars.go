package engine

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// isStoredSidecar reports whether entry is a sidecar file of a database, which the folder does not receive.
func (e *Engine) isStoredSidecar(entry *namespace.Entry) bool {
	return e.options.Units != nil && e.options.Units.IsStoredSidecar(entry.RealName, entry.Content, func(name string) (value claim.Content) {
		if siblings := e.remote.mirror.ListChildren(slashpath.GetParent(entry.Path), []string{name}); len(siblings) > 0 {
			value = siblings[0].Content
		}
		return value
	})
}

// isSkippedSidecar reports whether entry, a child of parent, stays out of the remote tree as a sidecar file. One that
// the disk has as an ordinary file stays in it: the log of an encrypted database may be published before the database.
func (e *Engine) isSkippedSidecar(parent *plan.Node, entry *namespace.Entry) bool {
	databaseName, hasSuffix := sqlitefile.CutSuffix(entry.RealName)
	if !hasSuffix || e.options.Units == nil {
		return false
	}
	if e.isRecorded(plan.Location{Parent: parent, Name: entry.Name}) {
		return false
	}
	if e.isIgnored(parent.GetPath(), databaseName, false) {
		return e.options.Units.IsStoredSidecar(entry.RealName, entry.Content, func(string) claim.Content { return claim.Content{} })
	}
	return e.isStoredSidecar(entry)
}

func (e *Engine) isRecorded(location plan.Location) bool {
	return e.trees.FindInGroup(location, func(node *plan.Node) bool { return node.GetSyncedLocation() == location }) != nil
}

// markStoredSidecars schedules the remote names that extend that of entry, whose content decides whether they are sidecar files.
func (e *Engine) markStoredSidecars(parent *plan.Node, entry *namespace.Entry) {
	if e.options.Units != nil && e.mayHaveStoredSidecar(entry.Path, entry.Content) {
		for _, suffix := range sqlitefile.ListSuffixes() {
			e.scanner.markRemote(plan.Location{Parent: parent, Name: entry.Name + suffix})
		}
	}
}

// markFormerSidecars schedules the files that counted as sidecar files while local, which may be an encrypted database, was absent or empty.
func (o *localObserver) markFormerSidecars(local *plan.Local) {
	if o.options.Units == nil || o.lacksSidecars || local.Kind != localfs.KindFile || !sqlitefile.IsDatabaseSize(local.Size) {
		return
	}
	for _, suffix := range sqlitefile.ListSuffixes() {
		if _, err := o.parent.Stat(local.LocalName + suffix); err == nil {
			o.scanner.markLocal(local.Parent, local.LocalName+suffix, hintNone)
		}
	}
}

// discardForeignSidecars handles the rename of the recorded file node over occupant, a database whose sidecar files
// are still as recorded. Their commits are in the recorded version, and SQLite would apply them to the other file.
func (o *localObserver) discardForeignSidecars(at leaf.Location, occupant, node *plan.Node, local *plan.Local) (err error) {
	if o.options.Units == nil || local.Kind != localfs.KindFile || local.Signature == 0 || node.Synced == nil || occupant.Synced == nil ||
		node.Synced.StatSignature.Inode != local.Inode || occupant.Synced.StatSignature.Signature != local.Signature {
		return nil
	}
	if err = o.options.Units.DiscardSidecars(at); err == nil {
		local.Info, err = o.statEntry(at)
	}
	return err
}

// mayHaveStoredSidecar saves most lookups for the many files, such as frames, that merely have the size of a database.
func (e *Engine) mayHaveStoredSidecar(projectPath string, value claim.Content) bool {
	parentPath, name := slashpath.Split(projectPath)
	return sqlitefile.IsDatabaseSize(value.Root.Size) && !e.remote.lacksSidecars[parentPath] && e.remote.mirror.HasChildWithPrefix(parentPath, name+"-")
}

func isSidecarName(name string) bool {
	_, hasSuffix := sqlitefile.CutSuffix(name)
	return hasSuffix
}

// lacksSidecarNames reports whether a listing shows no name of a sidecar file. That saves several lookups for each of
// nameCount names, so it lists only a directory that is small in comparison. A later sidecar file raises its own event.
func (d *directory) lacksSidecarNames(nameCount int) bool {
	// The size of a directory is 20 to 50 bytes for each entry, and zero where the system does not report it.
	const minNameCount, maxBytesPerName = 16, 1024
	if nameCount < minNameCount || d.info.Size == 0 || d.info.Size > int64(nameCount)*maxBytesPerName {
		return false
	}
	names, err := d.ListNames()
	return err == nil && !slices.ContainsFunc(names, isSidecarName)
}

// deleteStoredSidecars deletes the sidecar files beside each database that publications have replaced or
// deleted. They have no link to the new version, and would make its reads fail.
func (r *round) deleteStoredSidecars(publications []*publication) error {
	var deletes []namespace.Change
	for _, p := range publications {
		if p.err != nil || p.Node.IsDirectory || p.change.Kind == namespace.ChangeMove || (p.change.Kind == namespace.ChangePut && !r.mayHaveStoredSidecar(p.change.Path, p.Content)) {
			continue
		}
		parentPath, name := slashpath.Split(p.change.Path)
		// The snapshot is from before p. A version that p has not superseded stays listed, and they may be its sidecar files.
		if slices.ContainsFunc(r.remote.mirror.ListChildren(parentPath, []string{name}), func(listed namespace.MirrorEntry) bool {
			return listed.Claim != p.change.Base.Claim
		}) {
			continue
		}
		for _, suffix := range sqlitefile.ListSuffixes() {
			for _, entry := range r.remote.mirror.ListChildren(parentPath, []string{name + suffix}) {
				if r.isOutdatedSidecar(&entry.Entry, p) {
					base := namespace.Base{Claim: entry.Claim, Permanode: entry.Permanode}
					deletes = append(deletes, namespace.Change{Kind: namespace.ChangeDelete, Path: entry.Path, Parent: p.change.Parent, Base: base})
				}
			}
		}
	}
	// Conflict copies of one name cannot share a command.
	for index := range deletes {
		options := namespace.PublishOptions{BeforeCommit: func(int64, int, []namespace.ChangeResult) error { return nil }}
		if _, err := r.options.Project.PublishChanges(r.ctx, deletes[index:index+1], options); err != nil {
			return err
		}
	}
	return nil
}

// isOutdatedSidecar reports whether entry is a sidecar file of the database that p has replaced or deleted, or would be one of the new file.
func (r *round) isOutdatedSidecar(entry *namespace.Entry, p *publication) bool {
	if p.change.Kind == namespace.ChangePut && r.options.Units.IsStoredSidecar(entry.RealName, entry.Content, func(string) claim.Content { return p.Content }) {
		return true
	}
	parentPath, name := slashpath.Split(p.change.Path)
	return len(r.remote.mirror.ListChildren(parentPath, []string{name})) > 0 && r.isSkippedSidecar(p.location.Parent, entry)
}
