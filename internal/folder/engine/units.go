package engine

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/folder/unit"
	"github.com/permanode-mesh/pmesh/internal/namespace"
	"github.com/permanode-mesh/pmesh/internal/slashpath"
	"github.com/permanode-mesh/pmesh/internal/sqlitefile"
)

// Units is the part of unit.Handler that concerns what the project stores file by file, although it belongs to one unit.
type Units interface {
	HasBundleName(path string) bool
	IsStoredSidecar(name string, value claim.Content, findSibling func(name string) claim.Content) bool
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

// deleteStoredSidecars deletes the sidecar files beside each database that publications have replaced or
// deleted. Together with the new version, they would corrupt a copy that "pmesh get" writes.
func (r *round) deleteStoredSidecars(publications []*publication) error {
	var deletes []namespace.Change
	for _, p := range publications {
		if p.err != nil || p.Node.IsDirectory || p.change.Kind == namespace.ChangeMove || (p.change.Kind == namespace.ChangePut && !sqlitefile.IsDatabaseSize(p.Content.Root.Size)) {
			continue
		}
		parentPath, name := slashpath.Split(p.change.Path)
		for _, suffix := range sqlitefile.ListSuffixes() {
			for _, entry := range r.remote.mirror.ListChildren(parentPath, []string{name + suffix}) {
				if r.isStoredSidecar(&entry.Entry) {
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
