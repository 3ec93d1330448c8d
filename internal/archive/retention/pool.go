package retention

import (
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// A host holds a tree for the pool, and thereby every version of the project with that tree. This reason is independent
// of all others: only ReleasePooled ends it, and no collection removes a blob of such a tree.

// ReleaseTest reports whether this host has announced that it must release its copy of a tree.
type ReleaseTest func(claim.ProjectID, tree.Root) bool

// SetReleaseTest installs test.
func (p *Policy) SetReleaseTest(test ReleaseTest) { p.releaseTest.Store(&test) }

// IsPooled reports whether this device holds a tree for the pool.
func (p *Policy) IsPooled(project claim.ProjectID, root tree.Root) (bool, error) {
	state, err := p.loadProject(project)
	if err != nil || !state.mayHavePooled.Load() {
		return false, err
	}
	_, isPooled, err := indexrow.Read(p.index, encodeRootKey(tablePooled, project, root))
	return isPooled, err
}

// ScanPooled visits the trees of a project that this device holds for the pool, until visit returns an error.
func (p *Policy) ScanPooled(project claim.ProjectID, visit func(tree.Root) error) (err error) {
	prefix := encodePrefix(tablePooled, project)
	scanErr := indexrow.Scan(p.index, prefix, func(key, _ []byte) bool {
		err = visit(tree.ReadRoot(codec.NewDecoder(key[len(prefix):])))
		return err == nil
	})
	return errors.Join(err, scanErr)
}

// applyPoolStatus returns the status of a tree whose other reasons give it status.
func (p *Policy) applyPoolStatus(project claim.ProjectID, root tree.Root, status copies.Status, hasIntent bool) (copies.Status, error) {
	isPooled, err := p.IsPooled(project, root)
	test := p.releaseTest.Load()
	switch {
	case root.IsEmpty() && !hasIntent && p.options.IsHosted(project):
		return copies.StatusRequired, err // A host has all claims.
	case !isPooled:
		return status, err
	case hasIntent:
		return copies.StatusEvicting, nil
	case test != nil && !(*test)(project, root):
		return copies.StatusPooled, nil
	case status == copies.StatusRequired || status == copies.StatusPinned:
		return status, nil
	}
	return copies.StatusReleasing, nil
}

// HoldPooled durably holds those of roots for the pool that are complete and not erased, and returns them.
func (s *Service) HoldPooled(ctx context.Context, project claim.ProjectID, roots []tree.Root) (held []tree.Root, err error) {
	s.poolMutex.Lock()
	defer s.poolMutex.Unlock()
	pooled := s.newRecordWriter(project, actionHoldPooled)
	complete, err := s.resolveTrees(project, roots)
	if err != nil {
		return nil, err
	}
	for _, root := range complete {
		isErased, err := s.IsErasedTree(project, root) // Nothing would end the hold of such a tree.
		if !isErased && err == nil {
			held, err = append(held, root), pooled.addVersion(ctx, completeness.Version{Root: root})
		}
		if err != nil {
			return nil, err
		}
	}
	if err := pooled.flushVersions(ctx); err != nil {
		return nil, err
	}
	return held, nil
}

// resolveTrees returns the complete ones among distinct roots. It restores the root rows of a tree that was released while
// other versions kept its blobs.
func (s *Service) resolveTrees(project claim.ProjectID, roots []tree.Root) (complete []tree.Root, err error) {
	var chunks []tree.Root
	for _, root := range roots {
		if root.Depth == 0 {
			chunks = append(chunks, root)
		} else if isComplete, err := s.tracker.Resolve(project, root); err != nil {
			return nil, err
		} else if isComplete {
			complete = append(complete, root)
		}
	}
	slices.SortFunc(chunks, compareRoots)
	areComplete, err := s.tracker.ResolveChunks(project, chunks)
	for index, isComplete := range areComplete {
		if isComplete {
			complete = append(complete, chunks[index])
		}
	}
	return complete, err
}

// ReserveTree keeps the cache from freeing a tree that is being fetched for the pool, until release is called.
func (p *Policy) ReserveTree(project claim.ProjectID, root tree.Root) (release func()) {
	return p.reads.addReader(treeKey{project, root})
}

// AbortPoolDownload stops the download of a tree, unless the device also fetches it for itself.
func (s *Service) AbortPoolDownload(project claim.ProjectID, root tree.Root) {
	if c, err := s.newClassifier(project); err == nil && !s.isTreeFetched(c, root) {
		s.options.Downloads.AbortDownload(project, root)
	}
}

// PooledTree is a tree with the versions that have it, of which there is at least one.
type PooledTree struct {
	Root     tree.Root
	Versions []PooledVersion
}

// listConfirmedVersions returns the versions that a release needs confirmed. A file's version stands for its moves.
func (t PooledTree) listConfirmedVersions() (versions []completeness.Version) {
	hasVersion := map[blob.Ref]bool{}
	for _, version := range t.Versions {
		hasVersion[version.Permanode] = hasVersion[version.Permanode] || !version.IsMove
	}
	for _, version := range t.Versions {
		if !version.IsMove || !hasVersion[version.Permanode] {
			versions = append(versions, version.Version)
		}
	}
	return versions
}

// PooledVersion is one reference of a claim.
type PooledVersion struct {
	completeness.Version
	IsMove bool
}

// ReleasePooled ends the pool's hold of those of trees of which other devices verify every version as rule and
// min_copies require, and frees them unless the device holds them for another reason. reason says why others were kept.
func (s *Service) ReleasePooled(ctx context.Context, project claim.ProjectID, trees []PooledTree, rule copies.ReleaseRule) (released []tree.Root, reason string, err error) {
	rule.CopyCount = max(rule.CopyCount, s.options.MinCopies)
	var confirmed []PooledTree
	confirm := func([]completeness.Version) (refused []completeness.Version, err error) {
		var asked []completeness.Version
		for _, item := range trees {
			asked = append(asked, item.listConfirmedVersions()...)
		}
		var isRefused map[tree.Root]bool
		if isRefused, reason, err = s.options.Copies.ConfirmRelease(ctx, project, convertVersions(asked), rule); err != nil {
			return nil, err
		}
		for _, item := range trees {
			if isRefused[item.Root] {
				refused = append(refused, listPooledVersions(item)...)
			} else {
				confirmed, released = append(confirmed, item), append(released, item.Root)
			}
		}
		return refused, nil
	}
	endRelease := func() {}
	defer func() { endRelease() }()
	err = s.freeConfirmed(ctx, project, freeSteps{
		confirm: func(attempt *freeAttempt) error {
			return attempt.confirmVersions(listPooledVersions(trees...), confirm)
		},
		record: func(*versionSet) ([]completeness.Version, error) {
			s.poolReleaseMutex.RLock()
			endRelease = s.poolReleaseMutex.RUnlock
			return s.endPoolHoldsLocked(ctx, project, confirmed)
		},
	})
	if len(released) > 0 && err == nil {
		_, err = s.compactStore(ctx)
	}
	return released, reason, err
}

func listPooledVersions(trees ...PooledTree) (versions []completeness.Version) {
	for _, item := range trees {
		for _, version := range item.Versions {
			versions = append(versions, version.Version)
		}
	}
	return versions
}

// endPoolHoldsLocked returns the versions of those of trees that the device holds for another reason.
func (s *Service) endPoolHoldsLocked(ctx context.Context, project claim.ProjectID, trees []PooledTree) (kept []completeness.Version, err error) {
	c, err := s.newClassifier(project)
	if err != nil {
		return nil, err
	}
	ended := s.newRecordWriter(project, actionReleasePooled)
	for _, item := range trees {
		// A tree that is being read stays as a cached copy.
		isHeld := s.reads.hasReader(treeKey{project, item.Root})
		for _, version := range item.Versions {
			result, classifyErr := c.classifyVersion(version.Version, version.IsMove)
			isHeld, err = isHeld || result.reasons != 0, errors.Join(err, classifyErr)
		}
		if err := errors.Join(err, ended.addVersion(ctx, completeness.Version{Root: item.Root})); err != nil {
			return nil, err
		}
		if isHeld {
			kept = append(kept, listPooledVersions(item)...)
		}
	}
	return kept, ended.flushVersions(ctx)
}

// WaitForReleases returns once ReleasePooled has finished freeing the trees whose holds it had ended before the call.
func (s *Service) WaitForReleases() {
	s.poolReleaseMutex.Lock()
	defer s.poolReleaseMutex.Unlock()
}

// FreeCached frees those of versions that are cached and that another device confirms.
func (s *Service) FreeCached(ctx context.Context, project claim.ProjectID, versions []completeness.Version) error {
	if err := s.cache.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.cache.lock.Release(1)
	entries := make([]cacheEntry, len(versions))
	for index, version := range versions {
		entries[index] = cacheEntry{project: project, Version: version, target: cacheConfirmations}
	}
	_, err := s.newPass(scopeCached).freeEntries(ctx, entries)
	return err
}

// excludePooled removes the versions of pooled trees from versions. The caller holds poolMutex until it has freed the others.
func (s *Service) excludePooled(project claim.ProjectID, versions *versionSet) error {
	if state, err := s.loadProject(project); err != nil || !state.mayHavePooled.Load() {
		return err
	}
	return versions.visitPages(func(page []completeness.Version) (err error) {
		return errors.Join(versions.removeVersions(slices.DeleteFunc(page, func(version completeness.Version) bool {
			isPooled, lookupErr := s.IsPooled(project, version.Root)
			err = errors.Join(err, lookupErr)
			return !isPooled
		})), err)
	})
}

// getEvictionTarget returns the number of other devices that must confirm a copy before evict or drop frees it.
func (s *Service) getEvictionTarget(project claim.ProjectID) int {
	return max(s.options.MinCopies, s.options.Catalog.GetPooledCopyCount(project))
}

// HasRecordedMode reports whether the records reflect the project's subscription mode. Until then, a follower takes
// whatever it stores for a copy from its time as a keeper.
func (p *Policy) HasRecordedMode(project claim.ProjectID) bool {
	return p.isKept(project) != p.getSettings(project).isCaching
}
