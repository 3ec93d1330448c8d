package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// A version is erased once a purge of it has passed its delay and its exchanges on this device. It then has no reason
// to be held, and no row in the tracker. The rows of tableErasures are only in the index: after a rebuild the purge
// is checked and carried out again, so no stored record permits a free.

// The kinds of rows in tableErasures.
const (
	erasureVersion   = iota // version key, or the move key of an erased version -> purge id
	erasureProgress         // purge id -> the revision of FinishErasures, or nothing before that
	erasureCandidate        // purge id, then a versionSet of the blobs that may have to be removed
	erasureOrphans          // see orphanKey
	erasureIntact           // see intactKey
	erasureBlocked          // see blockedSweepKey
	erasureLeftovers        // purge id -> ; EraseLeftovers has finished
	erasureNoAborts         // see noAbortsKey
)

const (
	// erasureBatchSize bounds the versions of one transaction, which delays the indexing of claims.
	erasureBatchSize = 128
	// An attempt to erase fails if the downloads of a page of its versions are still writing after writeTimeout.
	writeTimeout      = 30 * time.Second
	writePollInterval = 10 * time.Millisecond
)

// ErasedVersion is a version that a purge covers.
type ErasedVersion struct {
	completeness.Version
	IsMove bool
	Bundle claim.BundleInfo
}

// Erasure is the deletion of the bytes of one purge.
type Erasure struct {
	Project claim.ProjectID
	Purge   blob.Ref
	// ScanVersions visits the covered versions in pages, each without duplicates.
	ScanVersions func(visit func([]ErasedVersion) error) error
	// Check returns an error once nothing more may be deleted. It also runs under the store's commit lock, before each removal.
	Check func() error
}

func encodeErasureKey(project claim.ProjectID, kind byte, suffix []byte) []byte {
	return slices.Clip(append(append(encodePrefix(tableErasures, project), kind), suffix...))
}

// isErased lets a move share the erasure of its file's version, like isEvicted.
func (s *projectState) isErased(reader pebble.Reader, version completeness.Version, isMove bool) (bool, error) {
	if !s.mayHaveErasures.Load() {
		return false, nil
	}
	key := newVersionKey(version)
	if isMove {
		key = key.getMoveKey()
	}
	_, isErased, err := indexrow.Read(reader, key.appendTo(encodeErasureKey(s.id, erasureVersion, nil)))
	return isErased, err
}

// IsErased reports whether this device has given up a version because of a purge. isMove is as in claim.Reference.
func (p *Policy) IsErased(project claim.ProjectID, version completeness.Version, isMove bool) (bool, error) {
	state, err := p.loadProject(project)
	if err != nil {
		return false, err
	}
	return p.isErased(state, version, isMove)
}

func (p *Policy) isErased(state *projectState, version completeness.Version, isMove bool) (bool, error) {
	if isErased, err := state.isErased(p.index, version, isMove); !isErased || !isMove {
		return isErased, err
	}
	// The file may have got the same bytes again.
	isCurrent, err := p.options.Fold.IsCurrent(state.id, version.Permanode, version.Root)
	return !isCurrent && err == nil, err
}

// IsErasedTree reports whether root is the tree of an erased version of project, and of no other version.
func (s *Service) IsErasedTree(project claim.ProjectID, root tree.Root) (bool, error) {
	if state, err := s.loadProject(project); err != nil || root.IsEmpty() || !state.mayHaveErasures.Load() {
		return false, err
	}
	if isErased, err := indexrow.Exists(s.index, tree.AppendRoot(encodeErasureKey(project, erasureVersion, nil), root)); !isErased {
		return false, err
	}
	isReferenced, err := s.tracker.IsReferenced(project, root)
	return !isReferenced && err == nil, err
}

// IsErasedReference implements completeness.Policy. A move is only deferred, so that one which becomes listed keeps its bytes.
func (p *Policy) IsErasedReference(reader pebble.Reader, project claim.ProjectID, claimRef blob.Ref, reference claim.Reference) (bool, error) {
	state, err := p.loadProject(project)
	if err != nil || reference.IsMove {
		return false, err
	}
	return state.isErased(reader, completeness.Version{Root: reference.Root, Permanode: reference.Permanode, Claim: claimRef}, false)
}

// ListErasures maps each purge whose erasure has begun to the revision of FinishErasures, or to nil if it is unfinished.
func (s *Service) ListErasures(project claim.ProjectID) (map[blob.Ref][]byte, error) {
	prefix, revisions := encodeErasureKey(project, erasureProgress, nil), map[blob.Ref][]byte{}
	return revisions, indexrow.Scan(s.index, prefix, func(key, value []byte) bool {
		revisions[blob.Ref(key[len(prefix):])] = append([]byte(nil), value...)
		return true
	})
}

// EraseVersions ends all reasons to hold the versions of a purge, and removes those of their blobs that no other version
// needs from the index. needsSweep is set if one of their nodes was absent, so that only FreeOrphans can find the chunks below it.
// That and FinishErasures must follow. Repeating an interrupted call completes it. The caller serializes these methods and CancelErasure.
func (s *Service) EraseVersions(ctx context.Context, erasure Erasure) (needsSweep bool, err error) {
	checkDisks := s.store.WatchDisks()
	if err := checkDisks(); err != nil {
		return false, err
	}
	visited, err := s.versionSets.newSet()
	if err := errors.Join(err, s.beginErasure(erasure)); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, visited.deleteRows()) }()
	// The collector removes parents first, so after a crash only these rows lead to the children.
	candidates := &versionSet{index: s.index, prefix: encodeErasureKey(erasure.Project, erasureCandidate, erasure.Purge[:])}
	err = erasure.ScanVersions(func(page []ErasedVersion) error {
		if err := s.checkOverlay(func(overlay Overlay) error { return overlay.CheckUnused(erasure.Project, listErasedRoots(page)) }); err != nil {
			return err
		}
		if err := s.inheritHolds(ctx, erasure.Project, page); err != nil {
			return err
		}
		if err := s.releaseErased(ctx, erasure, page); err != nil {
			return err
		}
		roots := listErasedRoots(page)
		for _, version := range page {
			roots = append(roots, listBundleTrees(s.tracker.GetTrees(erasure.Project), version.Bundle)...)
		}
		return s.walkNewBlobs(ctx, erasure.Project, visited, roots, func(blobs []completeness.Version) error {
			_, err := candidates.addVersions(blobs...)
			isRequested, requestErr := s.requestSweepIfAbsent(erasure.Project, listRoots(blobs))
			needsSweep = needsSweep || isRequested
			return errors.Join(err, requestErr)
		})
	})
	if err := errors.Join(err, s.requestSweepAfterAbortedWrite()); err != nil {
		return false, err
	}
	if err := cmp.Or(s.collector.freeErased(ctx, s.store.ForProject(erasure.Project), candidates, erasure.Check), checkDisks()); err != nil {
		return false, err
	}
	return needsSweep, indexrow.DeletePrefix(s.index, candidates.prefix)
}

// ForgetAbsentVersions is EraseVersions for those versions of which nothing is stored, so it removes no blob. It counts the others.
func (s *Service) ForgetAbsentVersions(ctx context.Context, erasure Erasure) (storedCount int, err error) {
	checkDisks := s.store.WatchDisks()
	if err := s.beginErasure(erasure); err != nil {
		return 0, err
	}
	err = erasure.ScanVersions(func(page []ErasedVersion) error {
		var absent []ErasedVersion
		for _, version := range page {
			located, err := s.store.ForProject(erasure.Project).LocateBlobs([]blob.Ref{version.Root.Ref, version.Bundle.Manifest.Ref})
			switch {
			case err != nil:
				return err
			case checkDisks() != nil, slices.ContainsFunc(located, store.LocatedBlob.IsPresent):
				storedCount++
			default:
				absent = append(absent, version)
			}
		}
		return s.releaseErased(ctx, erasure, absent)
	})
	return storedCount, err
}

func (s *Service) beginErasure(erasure Erasure) error {
	state, err := s.loadProject(erasure.Project)
	if err != nil {
		return err
	}
	state.mayHaveErasures.Store(true)
	return s.index.Set(encodeErasureKey(state.id, erasureProgress, erasure.Purge[:]), nil, pebble.NoSync)
}

// releaseErased ends all reasons to hold or fetch versions.
func (s *Service) releaseErased(ctx context.Context, erasure Erasure, versions []ErasedVersion) error {
	for batch := range slices.Chunk(versions, erasureBatchSize) {
		if err := cmp.Or(ctx.Err(), s.recordErased(erasure, batch)); err != nil {
			return err
		}
	}
	aborted, err := s.releaseErasedTrees(ctx, erasure.Project, listErasedRoots(versions))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	for _, root := range aborted {
		if err := timing.PollUntil(ctx, writePollInterval, writePollInterval, func() bool { return !s.options.Downloads.IsWriting(erasure.Project, root) }); err != nil {
			return fmt.Errorf("a download of tree %s is still writing: %w", root.Ref, err)
		}
	}
	return nil
}

func listErasedRoots(versions []ErasedVersion) []tree.Root {
	roots := make(map[tree.Root]bool, len(versions))
	for _, version := range versions {
		roots[version.Root] = true
	}
	return slices.SortedFunc(maps.Keys(roots), compareRoots)
}

// recordErased refuses a listed version. No claim is indexed between that check and the commit.
func (s *Service) recordErased(erasure Erasure, versions []ErasedVersion) error {
	return s.tracker.UpdatePolicy(func(update completeness.Update) error {
		err := cmp.Or(erasure.Check(), s.checkNotListed(erasure.Project, versions))
		forgotten := make([]completeness.Version, len(versions))
		for index, version := range versions {
			forgotten[index] = version.Version
			for _, key := range []versionKey{newVersionKey(version.Version), newVersionKey(version.Version).getMoveKey()} {
				err = errors.Join(err, update.Batch().Set(key.appendTo(encodeErasureKey(erasure.Project, erasureVersion, nil)), erasure.Purge[:], nil))
			}
		}
		if err != nil {
			return err
		}
		roots := listErasedRoots(versions)
		return errors.Join(update.ForgetVersions(erasure.Project, forgotten), update.ReclassifyTrees(erasure.Project, roots),
			s.Policy.options.PoolQueue.AddErasures(update, erasure.Project, roots))
	})
}

func (s *Service) checkNotListed(project claim.ProjectID, versions []ErasedVersion) error {
	return s.Policy.options.Fold.Read(project, func(view *fold.View) error {
		for _, version := range versions {
			if view.IsListedVersion(version.Permanode, version.Claim, version.Root) {
				return errcode.Conflict.Errorf("version %s of file %s has become listed", version.Claim, version.Permanode)
			}
		}
		return nil
	})
}

// releaseErasedTrees ends the download and the pool's hold of each of roots that no version has any more. It returns those
// that had a download.
func (s *Service) releaseErasedTrees(ctx context.Context, project claim.ProjectID, roots []tree.Root) (aborted []tree.Root, err error) {
	s.poolMutex.Lock()
	defer s.poolMutex.Unlock()
	ended, downloads := s.newRecordWriter(project, actionReleasePooled), s.options.Downloads
	for _, root := range roots {
		isPooled, err := s.IsPooled(project, root)
		isDownloading, isReferenced := downloads.GetDownloadState(project, root) != fetch.DownloadNone || downloads.IsWriting(project, root), true
		if (isPooled || isDownloading) && err == nil {
			isReferenced, err = s.tracker.IsReferenced(project, root)
		}
		if err == nil && isPooled && !isReferenced {
			err = ended.addVersion(ctx, completeness.Version{Root: root})
		}
		if err != nil {
			return nil, err
		}
		if isDownloading && !isReferenced {
			downloads.AbortDownload(project, root)
			aborted = append(aborted, root)
		}
	}
	return aborted, ended.flushVersions(ctx)
}

// FinishErasures rewrites every pack that holds a removed blob, calls announce, and then records revision, which is not empty, for purges.
func (s *Service) FinishErasures(ctx context.Context, project claim.ProjectID, purges []blob.Ref, revision []byte, announce func() error) error {
	err := s.compactAllPacks(ctx)
	if err == nil {
		err = announce()
	}
	for ; len(purges) > 0 && err == nil; purges = purges[1:] {
		err = s.index.Set(encodeErasureKey(project, erasureProgress, purges[0][:]), revision, pebble.NoSync)
	}
	return err
}

func (s *Service) compactAllPacks(ctx context.Context) error {
	report, err := s.store.CompactAll(ctx)
	if report.FreedBytes > 0 {
		s.options.Downloads.RetryAfterFreeing()
	}
	return err
}

// ReopenErasures undoes FinishErasures for all purges of a project.
func (s *Service) ReopenErasures(project claim.ProjectID) error {
	erasures, err := s.ListErasures(project)
	for id := range erasures {
		err = errors.Join(err, s.beginErasure(Erasure{Project: project, Purge: id}))
	}
	return err
}

// CancelErasure makes the versions of a purge held and fetched as before. The project's other erasures become
// unfinished, because they may cover the same versions.
func (s *Service) CancelErasure(ctx context.Context, project claim.ProjectID, purgeID blob.Ref) error {
	defer s.bus.Publish(event.Event{Type: event.RetentionChanged, Project: project})
	defer s.refetchHeld(project)
	s.aborts.abortCount.Add(1) // The erasure may have removed only the nodes of a tree.
	err := s.tracker.UpdatePolicy(func(update completeness.Update) error {
		batch := update.Batch()
		err := s.ReopenErasures(project)
		scanErr := indexrow.Scan(s.index, encodeErasureKey(project, erasureVersion, nil), func(key, value []byte) bool {
			if blob.Ref(value) == purgeID {
				err = errors.Join(err, batch.Delete(key, nil))
			}
			return err == nil
		})
		return errors.Join(err, scanErr, batch.Delete(encodeErasureKey(project, erasureProgress, purgeID[:]), nil),
			indexrow.DeletePrefix(batch, encodeErasureKey(project, erasureCandidate, purgeID[:])), update.ReclassifyProject(project),
			s.Policy.options.PoolQueue.AddCancel(update, project))
	})
	if err != nil {
		return err
	}
	// The versions can be requested only once the reindex has recorded them as missing.
	return s.tracker.ReindexProjects(ctx)
}

// freeErased removes the candidates that no version needs. It runs again if any is left, because a live set has
// false positives.
func (c *collector) freeErased(ctx context.Context, blobs *store.Store, candidates *versionSet, check func() error) error {
	_ = c.tracker.ResolveQueuedTrees(ctx) // A tree that stays queued is marked as missing.
	hasQuarantined, err := c.store.RestoreQuarantined(ctx)
	if err == nil || platform.IsDiskFull(err) {
		err = c.tracker.ReindexProjects(ctx)
	}
	for runCount := 0; runCount < 2 && err == nil; runCount++ {
		// The marking reads every missing version, and most hosts of a project have nothing of a purged file.
		if isStored, err := isAnyStored(blobs, candidates); err != nil || (!isStored && !hasQuarantined && !c.mayLackNodes()) {
			return err
		}
		err = c.runCollection(ctx, blobs, func(run *collection, project claim.ProjectID) error {
			if run.absentNodes == nil && c.mayLackNodes() {
				run.absentNodes = completeness.NodeSet{}
			}
			return run.markUnresolved(ctx, project, exemption{})
		}, func(run *collection) error {
			run.check, run.removesAbsent = check, hasQuarantined
			return run.removeCandidates(ctx, candidates)
		})
	}
	return err
}

func isAnyStored(blobs *store.Store, candidates *versionSet) (isStored bool, err error) {
	err = candidates.visitPages(func(page []completeness.Version) error {
		if isStored {
			return nil
		}
		located, err := blobs.LocateBlobs(tree.ListRefs(listRoots(page)))
		isStored = slices.ContainsFunc(located, store.LocatedBlob.IsPresent)
		return err
	})
	return isStored, err
}

// removeCandidates also removes the blobs that the index records below the absent nodes among candidates.
func (c *collection) removeCandidates(ctx context.Context, candidates *versionSet) error {
	if err := c.markBelowAbsentNodes(ctx); err != nil {
		return err
	}
	parents := completeness.NodeSet{}
	err := candidates.visitPages(func(page []completeness.Version) error { return c.removeStored(ctx, listRoots(page), parents.AddNode) })
	for c.mayLackNodes() && len(parents) > 0 && err == nil {
		parents, err = c.tracker.ScanRecordedChildren(ctx, parents, func(refs []blob.Ref) error {
			children := make([]tree.Root, len(refs))
			for index, ref := range refs {
				children[index].Ref = ref
			}
			return c.removeStored(ctx, children, func(tree.Root) {})
		})
	}
	return err
}

func (c *collection) removeStored(ctx context.Context, roots []tree.Root, visitAbsent func(tree.Root)) error {
	located, err := c.blobs.LocateBlobs(tree.ListRefs(roots))
	var stored []tree.Root
	for index, result := range located {
		if result.IsPresent() || c.removesAbsent {
			stored = append(stored, roots[index])
		}
		if !result.IsPresent() {
			visitAbsent(roots[index])
		}
	}
	for batch := range slices.Chunk(stored, erasureBatchSize) {
		if err == nil {
			err = c.removeTrees(ctx, batch)
		}
	}
	return err
}
