// Package unit makes one leaf of a synced folder out of each bundle, and of each SQLite database with its sidecar files.
package unit

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// workerCount is the number of members of one bundle that are read or written at once. Each waits for an fsync.
const workerCount = 16

// Store is the part of the peer's content manager that a Handler reads.
type Store interface {
	GetTrees(project claim.ProjectID) *content.Manager
	AreComplete(project claim.ProjectID, roots []tree.Root) ([]bool, error)
}

// Options configures a Handler. Its functions are called concurrently.
type Options struct {
	Project claim.ProjectID
	Store   Store
	Bundles *bundleview.View
	// CacheDirectory gets a file for each bundle. Without it, the members are read again.
	CacheDirectory string
	GetPatterns    func() bundle.Patterns
	GetRules       func() *ignore.Rules
	// GetAvailability tells whether other devices can be asked for the content of a recorded version.
	GetAvailability func(state.Version) (Availability, error)
	// RequestTrees starts the download of roots, and does not wait for it.
	RequestTrees func(roots []tree.Root)
	// GetRemovalAge returns the time since members were removed at changeTime. The default is time.Since.
	GetRemovalAge func(changeTime time.Time) time.Duration
}

// Handler is the leaf.Handler of all kinds of leaves.
type Handler struct {
	files   leaf.Files
	options Options
	trees   *content.Manager
	// sessionID is random.
	sessionID int64
	twins     *twinIndex
	// stagings maps the temporary name of each staged bundle to its *staging.
	stagings sync.Map
	// fetchDeadlines maps the root of each version whose baseline is being fetched to the time.Time at which that is given up.
	fetchDeadlines sync.Map
	// concurrentEdits has an editKey for each value that a read has returned, and that must not supersede the known one.
	concurrentEdits sync.Map
}

var _ leaf.Handler = (*Handler)(nil)

// NewHandler returns a handler.
func NewHandler(options Options) *Handler {
	if options.GetRemovalAge == nil {
		options.GetRemovalAge = time.Since
	}
	pruneCaches(options.CacheDirectory)
	return &Handler{options: options, trees: options.Store.GetTrees(options.Project), sessionID: rand.Int64(), twins: &twinIndex{cacheDirectory: options.CacheDirectory}}
}

// getBundleName returns the last name of path without its conflict markers.
func getBundleName(path string) string {
	_, name := slashpath.Split(path)
	for source, isDerived := fold.ParseConflictName(name); isDerived && source != ""; source, isDerived = fold.ParseConflictName(name) {
		name = source
	}
	return name
}

// HasBundleName reports whether the project's patterns make a bundle of a new directory at path.
func (h *Handler) HasBundleName(path string) bool {
	return h.options.GetPatterns().MatchName(getBundleName(path))
}

// Stat implements leaf.Handler.
func (h *Handler) Stat(at leaf.Location, watch leaf.WatchDirectory) (localfs.Info, error) {
	info, err := at.Parent.Stat(at.Name)
	switch {
	case err != nil:
		return info, err
	case !info.IsDirectory() && at.LacksSidecars:
		return info, nil
	case !info.IsDirectory():
		return addSidecars(at.Parent, at.Name, info), nil
	case at.IsDirectory || (!at.Known.IsBundle() && !at.WasBundle && !h.HasBundleName(at.Path)):
		return info, nil
	}
	// A bundle is replaced by a rename, so the root of a volume stays a plain directory.
	if parent, err := at.Parent.Stat("."); err != nil || isMountPoint(info, parent) {
		return info, err
	}
	scanned, err := h.scanBundle(at, scanOptions{watch: watch})
	if err != nil {
		return info, err
	}
	return scanned.getInfo(), nil
}

// Read implements leaf.Handler.
func (h *Handler) Read(ctx context.Context, at leaf.Location, options leaf.ReadOptions, writer leaf.Writer) (claim.Content, error) {
	if options.Expected.Kind == localfs.KindUnit {
		return h.readBundle(ctx, at, options, writer)
	}
	return h.readFile(ctx, at, options, writer)
}

// Stage implements leaf.Handler.
func (h *Handler) Stage(ctx context.Context, at leaf.Location, temporaryName string, value claim.Content, open leaf.OpenTree) (localfs.StatSignature, error) {
	if value.IsBundle() {
		return h.stageBundle(ctx, at, temporaryName, value, open)
	}
	return h.files.Stage(ctx, at, temporaryName, value, open)
}

// CheckIdle implements leaf.Handler.
func (h *Handler) CheckIdle(at leaf.Location, expected localfs.StatSignature) error {
	if expected.Kind == localfs.KindUnit {
		_, err := h.scanIdleBundle(at, &expected)
		return err
	}
	if err := releaseDatabase(at.Parent, at.Name, expected); err != nil {
		return err
	}
	return h.files.CheckIdle(at, expected)
}

// Install implements leaf.Handler.
func (h *Handler) Install(at leaf.Location, temporaryName string, staged localfs.StatSignature, replaced *localfs.StatSignature) error {
	plan, isBundle := h.stagings.Load(temporaryName)
	switch {
	case isBundle && replaced != nil && replaced.Kind == localfs.KindUnit:
		return h.replaceBundle(at, temporaryName, plan.(*staging), *replaced)
	case replaced != nil && (isBundle || replaced.Kind == localfs.KindUnit):
		// A file and a bundle take each other's place.
		if err := h.Remove(at, *replaced); err != nil {
			return err
		}
		replaced = nil
	}
	if isBundle {
		return h.addBundle(at, temporaryName, plan.(*staging))
	}
	if err := prepareInstall(at, temporaryName, staged, replaced); err != nil {
		return err
	}
	return h.files.Install(at, temporaryName, staged, replaced)
}

// Remove implements leaf.Handler.
func (h *Handler) Remove(at leaf.Location, expected localfs.StatSignature) error {
	if expected.Kind == localfs.KindUnit {
		return h.removeBundle(at, expected)
	}
	if err := releaseDatabase(at.Parent, at.Name, expected); err != nil {
		return err
	}
	return h.files.Remove(at, expected)
}

// CleanUp implements leaf.Handler.
func (h *Handler) CleanUp(parent localfs.Directory, name string) error {
	h.stagings.Delete(name)
	info, err := parent.Stat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && parseDisplacementID(name) != "":
		return cleanUpDisplacement(parent, parseDisplacementID(name))
	case err == nil && info.IsDirectory() && localfs.IsTemporaryName(name):
		return removeTree(parent, name)
	}
	return h.files.CleanUp(parent, name)
}
