package engine

import (
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/unit"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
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
	FindIgnoredFile(path string, record *state.Record) string
	DiscardSidecars(at leaf.Location) error
	IsConcurrent(previous, current claim.Content) bool
	ConvertDirectory(ctx context.Context, at leaf.Location, conversion unit.Conversion, writer leaf.Writer) (unit.ConversionResult, error)
}

func (e *Engine) hasBundleName(name string) bool {
	return e.options.Units != nil && e.options.Units.HasBundleName(name)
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

// requestVerification passes local to Options.VerifyLeaf if it may have an edit that no event and no stat signature has shown.
func (o *localObserver) requestVerification(local *plan.Local) {
	if o.options.VerifyLeaf == nil || local.Content == nil || local.Inode != 0 || !o.verifiesTwins || !o.scanner.isStarting {
		return
	}
	o.options.VerifyLeaf(unit.UnreadLeaf{
		Path: o.parent.getLocation(local.LocalName, local.Name, nil).Path, LocalPath: slashpath.Join(o.parent.localPath, local.LocalName),
		WatchLabel: formatLabel(o.parent.node, ""), StatSignature: local.StatSignature, Root: local.Content.Root,
	})
}
