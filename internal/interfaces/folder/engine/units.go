package engine

import (
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/unit"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// manifestFetchTimeout bounds the time for which the identification of one bundle waits for other devices.
const manifestFetchTimeout = 10 * time.Second

// Units is the part of unit.Handler that concerns how the project stores bundles and databases.
type Units interface {
	HasBundleName(path string) bool
	IsStoredSidecar(name string, value claim.Content, findSibling func(name string) claim.Content) bool
	IsStoredDatabase(value claim.Content) bool
	IsBundleCopy(ctx context.Context, path string, local claim.Content, stored namespace.Version) bool
	IsStoredImage(image, database, sidecar claim.Content) bool
	ListFiles(value claim.Content) bundle.Manifest
	CountFiles(value claim.Content) int
	CountRemovedFiles(edit unit.Edit) (removedCount, keptCount int)
	RestoreRemovedMembers(edit unit.Edit) error
	IsConcurrent(previous, current claim.Content) bool
	CheckConvertible(ctx context.Context, projectPath string) error
	ConvertDirectory(ctx context.Context, at leaf.Location, conversion unit.Conversion, writer leaf.Writer) (unit.ConversionResult, error)
}

// isStoredSidecar reports whether entry is a sidecar file of a database, which the folder does not receive.
func (e *Engine) isStoredSidecar(entry *namespace.Entry) bool {
	return e.options.Units != nil && e.options.Units.IsStoredSidecar(entry.RealName, entry.Content, func(name string) (value claim.Content) {
		if siblings := e.remote.mirror.ListChildren(slashpath.GetParent(entry.Path), []string{name}); len(siblings) > 0 {
			value = siblings[0].Content
		}
		return value
	})
}

func (e *Engine) hasBundleName(name string) bool {
	return e.options.Units != nil && e.options.Units.HasBundleName(name)
}

// isSkippedSidecar reports whether entry, a child of parent, stays out of the remote tree as a sidecar file. One that
// the disk has as an ordinary file stays in it: the log of an encrypted database may be published before the database.
func (e *Engine) isSkippedSidecar(parent *plan.Node, entry *namespace.Entry) bool {
	databaseName, hasSuffix := sqlitefile.CutSuffix(entry.RealName)
	if !hasSuffix || e.options.Units == nil {
		return false
	}
	location := plan.Location{Parent: parent, Name: entry.Name}
	if e.trees.FindInGroup(location, func(node *plan.Node) bool { return node.GetSyncedLocation() == location }) != nil {
		return false
	}
	if e.isIgnored(parent.GetPath(), databaseName, false) {
		return e.options.Units.IsStoredSidecar(entry.RealName, entry.Content, func(string) claim.Content { return claim.Content{} })
	}
	return e.isStoredSidecar(entry)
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
	if o.options.Units == nil || local.Kind != localfs.KindFile || !sqlitefile.IsDatabaseSize(local.Size) {
		return
	}
	for _, suffix := range sqlitefile.ListSuffixes() {
		if _, err := o.parent.Stat(local.LocalName + suffix); err == nil {
			o.scanner.markLocal(local.Parent, local.LocalName+suffix, hintNone)
		}
	}
}

// findStoredSidecar returns the log or journal that belongs to the version of a database, or the zero version.
// SQLite cannot tell whose a sidecar file is, and one of another version corrupts the database. It therefore
// counts only if one claim stored both, or if it is a log by the same device that is not older than the database.
func (e *Engine) findStoredSidecar(database *namespace.Entry) state.Version {
	if e.options.Units == nil || database.IsConflict || !e.mayHaveStoredSidecar(database.Path, database.Content) {
		return state.Version{}
	}
	names := []string{database.RealName + sqlitefile.SuffixJournal, database.RealName + sqlitefile.SuffixWAL}
	for _, entry := range e.remote.mirror.ListChildren(slashpath.GetParent(database.Path), names) {
		isLaterLog := entry.RealName == names[1] && entry.Author == database.Author && entry.Content.ModTime >= database.Content.ModTime
		if (entry.Claim == database.Claim || isLaterLog) && entry.Content.Root.Size > 0 && e.isStoredSidecar(&entry.Entry) && e.options.Units.IsStoredDatabase(database.Content) {
			return e.convertVersion(&entry.Entry)
		}
	}
	return state.Version{}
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

func hasStoredSidecar(node *plan.Node) bool {
	return node.Remote != nil && node.Remote.Sidecar != state.Version{}
}

// markDatabase schedules the database, if there is one, whose sidecar file would be at a location that has changed.
func (e *Engine) markDatabase(sidecar plan.Location) {
	name, hasSuffix := sqlitefile.CutSuffix(sidecar.Name)
	if !hasSuffix {
		return
	}
	location := plan.Location{Parent: sidecar.Parent, Name: name}
	e.scanner.markRemote(location)
	if node := e.trees.FindInGroup(location, hasStoredSidecar); node != nil {
		e.scheduler.enqueueNode(node)
	}
}

func (e *Engine) requestContent(remote *plan.Remote) error {
	err := e.options.Project.RequestContent(remote.Version)
	if err == nil && remote.Sidecar != (state.Version{}) {
		err = e.options.Project.RequestContent(remote.Sidecar)
	}
	return err
}

// isBindingInBundle reports whether a listed bundle contains or is the directory at path.
func (e *Engine) isBindingInBundle(path string) bool {
	for ; path != ""; path = slashpath.GetParent(path) {
		parentPath, name := slashpath.Split(path)
		if entries := e.remote.mirror.ListChildren(parentPath, []string{name}); len(entries) > 0 {
			return entries[0].Content.IsBundle()
		}
	}
	return false
}

// countFiles returns the number of files that value stands for.
func (e *Engine) countFiles(value claim.Content) int {
	if e.options.Units == nil || !value.IsBundle() {
		return 1
	}
	return max(1, e.options.Units.CountFiles(value))
}

// findCopiedBundle returns the index of a version whose members differ from those of the local bundle at most
// in what a copy changes, or -1.
func (e *Engine) findCopiedBundle(node *plan.Node, versions []namespace.Version) int {
	if e.options.Units == nil || !node.Local.Content.IsBundle() {
		return -1
	}
	ctx, cancel := context.WithTimeout(e.ctx, manifestFetchTimeout)
	defer cancel()
	return slices.IndexFunc(versions, func(version namespace.Version) bool {
		return e.options.Units.IsBundleCopy(ctx, node.GetPath(), *node.Local.Content, version)
	})
}

// deleteStoredSidecars deletes the sidecar files beside each database that publications have replaced or
// deleted. Together with the new version, they would corrupt a copy that "pmesh get" writes.
func (r *round) deleteStoredSidecars(publications []*publication) error {
	var deletes []namespace.Change
	for _, p := range publications {
		if p.err != nil || p.Node.IsDirectory || p.change.Kind == namespace.ChangeMove || (p.change.Kind == namespace.ChangePut && !r.mayHaveStoredSidecar(p.change.Path, p.Content)) {
			continue
		}
		parentPath, name := slashpath.Split(p.change.Path)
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
	// The snapshot is from before p.
	parentPath, name := slashpath.Split(p.change.Path)
	return len(r.remote.mirror.ListChildren(parentPath, []string{name})) > 0 && r.isSkippedSidecar(p.location.Parent, entry)
}
