package retention

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// The searches of a pinWatch only propose versions. fetchIfHeld decides, by the classifier.

// childPageSize bounds the names that one snapshot of the fold yields to a walk.
const childPageSize = 1024

// walkHeldVersions fetches the listed versions below the pins and, with needsScan, the versions that are held otherwise.
func (w *pinWatch) walkHeldVersions(ctx context.Context, needsScan bool) error {
	if len(w.state.settings.Load().pins) > 0 {
		// During a catch-up, versions are listed that later claims replace.
		if _, err := w.files.GetEntry(ctx, w.project, ""); err != nil {
			return err
		}
	}
	c, err := w.newClassifier(ctx)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	w.walkedPaths = c.pinnedPaths
	w.mutex.Unlock()
	for paths := c.pinnedPaths; len(paths) > 0 && err == nil; paths = paths[1:] {
		err = w.walkEntries(ctx, c, func(view *fold.View) []fold.Child {
			group, _ := findListedGroup(view, paths[0])
			return group
		})
	}
	if needsScan && err == nil {
		err = w.scanMissingVersions(ctx, c)
	}
	if err != nil {
		return err
	}
	// A pinned entry that has moved since its path was resolved may have been missed.
	paths, err := w.planner.ListPinnedPaths(w.project)
	w.requestWalkIfMoved(paths)
	return err
}

// newClassifier first binds the pins to their entries. They hold the same paths if that fails, as on a read-only disk.
func (w *pinWatch) newClassifier(ctx context.Context) (*classifier, error) {
	if err := w.planner.rebindPins(ctx, w.project); err != nil {
		w.planner.options.Logger.Warn("cannot record the new entry of a pin", "project", w.project, "error", err)
	}
	return w.planner.newClassifier(w.project)
}

func (w *pinWatch) requestWalkIfMoved(paths PinnedPaths) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !slices.Equal(paths, w.walkedPaths) {
		w.requestWalkLocked()
	}
}

// walkEntries fetches the files among and below the entries that listEntries returns. No snapshot stays open meanwhile.
func (w *pinWatch) walkEntries(ctx context.Context, c *classifier, listEntries func(*fold.View) []fold.Child) error {
	var directories, files []blob.Ref
	err := w.planner.options.Fold.Read(w.project, func(view *fold.View) error {
		directories, files = partitionPermanodes(listEntries(view))
		return ctx.Err()
	})
	if err == nil {
		err = w.fetchListedVersions(ctx, c, files)
	}
	for ; len(directories) > 0 && err == nil; directories = directories[1:] {
		for firstName, hasMore := "", true; hasMore && err == nil; {
			err = w.walkEntries(ctx, c, func(view *fold.View) (page []fold.Child) {
				hasMore = false
				for group := range view.ScanChildren(directories[:1], fold.Listed, firstName) {
					if firstName, hasMore = group[0].Name, len(page) >= childPageSize; hasMore {
						break
					}
					page = append(page, group...)
				}
				return page
			})
		}
	}
	return err
}

// scanMissingVersions fetches the versions that this device wrote or has a hold of.
func (w *pinWatch) scanMissingVersions(ctx context.Context, c *classifier) (err error) {
	for from, hasMore := (blob.Ref{}), true; hasMore && err == nil; {
		var page []fileVersion
		hasMore = false
		scanErr := w.planner.tracker.ScanMissingVersions(w.project, from, func(version completeness.Version, isMove bool) bool {
			if hasMore, from = len(page) >= versionPageSize && version.Root.Ref != from, version.Root.Ref; hasMore {
				return false
			}
			var hold Class
			if hold, err = w.state.readHold(w.planner.index, newVersionKey(version)); hold != holdDemoted && (hold != 0 || version.Author == w.planner.options.Self) {
				page = append(page, fileVersion{Version: version, isMove: isMove})
			}
			return err == nil && ctx.Err() == nil
		})
		if err = cmp.Or(err, scanErr, ctx.Err()); err == nil {
			err = w.fetchIfHeld(ctx, c, page)
		}
	}
	return err
}

// examineChanges fetches the listed versions of the files that changes name. Any operation on a file can list a version of
// another claim. It requests a walk if the changes may have brought other files below a pin.
func (w *pinWatch) examineChanges(ctx context.Context, changes []event.Event) error {
	if len(changes) == 0 {
		return nil
	}
	c, err := w.newClassifier(ctx)
	if err != nil {
		return err
	}
	w.requestWalkIfMoved(c.pinnedPaths)
	for ; len(changes) > 0 && err == nil; changes = changes[1:] {
		if err = w.fetchListedVersions(ctx, c, changes[0].Permanodes); err == nil && changes[0].Type == event.Applied && len(c.pinnedPaths) > 0 {
			err = w.examineDirectories(c, changes[0])
		}
	}
	return err
}

// examineDirectories requests a walk if a claim has put a directory that had children before at, below or above a pinned path.
func (w *pinWatch) examineDirectories(c *classifier, applied event.Event) error {
	source, err := w.planner.readClaim(applied.Claim)
	if err != nil {
		return err
	}
	hasLocation := map[blob.Ref]bool{}
	for _, operation := range source.Operations {
		hasLocation[operation.Permanode] = hasLocation[operation.Permanode] || operation.Key == claim.KeyLocation
	}
	return w.planner.options.Fold.Read(w.project, func(view *fold.View) error {
		for _, directory := range applied.Permanodes {
			// The root of a cycle moves without an operation.
			if isPlaced, hasOperation := hasLocation[directory]; hasOperation && !isPlaced {
				continue
			}
			if child := view.GetChild(directory); !child.HasChildren() {
				continue
			}
			path, _ := view.GetPath(directory)
			if !c.pinnedPaths.Contains(path) && !slices.ContainsFunc(c.pinnedPaths, PinnedPaths{path}.Contains) {
				continue
			}
			// The children of a new directory are in its own claim or in later ones, unless claims arrive out of order.
			for group := range view.ScanChildren([]blob.Ref{directory}, fold.Listed, "") {
				if slices.ContainsFunc(group, func(child fold.Child) bool { return !hasLocation[child.Permanode] }) {
					w.requestWalk()
					return nil
				}
			}
		}
		return nil
	})
}

func (w *pinWatch) fetchListedVersions(ctx context.Context, c *classifier, permanodes []blob.Ref) error {
	var versions []fileVersion
	err := w.planner.options.Fold.Read(w.project, func(view *fold.View) error {
		for _, permanode := range permanodes {
			isMove := len(view.ListGreatestHeads(permanode, claim.KeyContent, 1)) == 0
			for _, head := range view.ListVersions(permanode) {
				versions = append(versions, fileVersion{Version: newHeadVersion(permanode, &head), isMove: isMove})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return w.fetchIfHeld(ctx, c, versions)
}

// fetchIfHeld requests those of versions that are incomplete and that the device fetches by itself.
func (w *pinWatch) fetchIfHeld(ctx context.Context, c *classifier, versions []fileVersion) error {
	roots := make([]tree.Root, len(versions))
	for index, item := range versions {
		roots[index] = item.Root
	}
	retainErr := w.planner.retainPinnedVersions(ctx, w.state, versions)
	areComplete, err := w.planner.tracker.AreComplete(w.project, roots)
	for index := 0; index < len(versions) && err == nil; index++ {
		if areComplete[index] {
			continue
		}
		var result holding
		if result, err = c.classifyVersion(versions[index].Version, versions[index].isMove); err == nil && c.isFetched(roots[index], result) {
			err = w.fetchVersion(ctx, versions[index].Version)
		}
	}
	return errors.Join(err, retainErr)
}

// retainPinnedVersions ends the evictions of those of versions that were evicted outside the user's pins and are now below one.
func (f *FetchPlanner) retainPinnedVersions(ctx context.Context, state *projectState, versions []fileVersion) error {
	if !state.mayHaveEvictions.Load() {
		return nil
	}
	versions, err := f.filterRepinned(state, versions)
	if len(versions) == 0 || err != nil {
		return err
	}
	// An eviction holds the mutex until it has removed the pins below its path.
	f.decisionMutex.Lock()
	defer f.decisionMutex.Unlock()
	retained := f.newRecordWriter(state.id, actionRetain)
	for versions, err = f.filterRepinned(state, versions); len(versions) > 0 && err == nil; versions = versions[1:] {
		err = retained.addVersion(ctx, versions[0].Version)
	}
	return errors.Join(err, retained.flushVersions(ctx))
}

func (f *FetchPlanner) filterRepinned(state *projectState, versions []fileVersion) (repinned []fileVersion, err error) {
	paths, err := f.listUserPinnedPaths(state.id)
	for ; len(paths) > 0 && len(versions) > 0 && err == nil; versions = versions[1:] {
		key := newVersionKey(versions[0].Version)
		if versions[0].isMove {
			key = key.getMoveKey()
		}
		var value []byte
		if value, _, err = indexrow.Read(f.index, encodeVersionKey(tableEvicted, state.id, key)); len(value) == 0 {
			continue
		}
		var isPinned bool
		if isPinned, err = f.isFileBelow(state.id, versions[0].Permanode, paths); isPinned {
			repinned = append(repinned, versions[0])
		}
	}
	return repinned, err
}
