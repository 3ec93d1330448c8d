package retention

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// maxBatchTrees bounds the trees that are looked up or examined together.
const maxBatchTrees = 1024

var (
	errMarksStale      = errors.New("a blob was damaged during the marking")
	errUnmarkedContent = errors.New("they may belong to an incomplete version that no other device confirmed, of")
)

// collector is the garbage collector. It removes a candidate blob unless a complete version refers to it, which
// the referrer rows of the tracker tell, or the live set has it. The live set covers the open writers, the
// versions that are not complete, and all that gains a reference during the collection.
//
// The candidates are the blobs of versions that other devices have just confirmed, those of erased versions, or
// those that no claim references at all. The caller compacts the store afterwards.
type collector struct {
	tracker *completeness.Tracker
	store   *store.Store
	policy  *Policy
	// newCountFunction returns a function that counts the required copies in the indexes of other devices.
	newCountFunction func(claim.ProjectID) countFunction
	// mutex serializes collections, because the tracker has one observer.
	mutex sync.Mutex
	// afterMarking, if not nil, runs between the marking and the removals. Tests set it.
	afterMarking func()
}

// collection is one run of the collector. It implements completeness.Guard.
type collection struct {
	*collector
	// blobs is the view from which the collection removes. trees sees all scopes, so its marks cover those of any project.
	blobs *store.Store
	trees *content.Manager
	live  *liveSet
	// unreadableCount counts the tree nodes that the marking could not read.
	unreadableCount atomic.Int64
	// absentNodes, unless it is nil, collects the nodes of marked trees that are not stored. absentMutex guards it during the marking.
	absentNodes completeness.NodeSet
	absentMutex sync.Mutex
	// checkDisks fails once a node may have been hidden from the marking.
	checkDisks func() error
	// check, if not nil, is Erasure.Check.
	check func() error
	// removesAbsent makes an erasure also remove the absent candidates, which frees their quarantined records.
	removesAbsent bool
	// blocker, if not nil, prevents the sweep.
	blocker *UnconfirmedVersionError
}

// runCollection installs a live set, marks the writers' trees, calls markProject for each project that can have a
// blob of the view blobs, and then remove.
func (c *collector) runCollection(ctx context.Context, blobs *store.Store, markProject func(*collection, claim.ProjectID) error, remove func(*collection) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	checkDisks := c.store.WatchDisks()
	projects, err := c.tracker.ListProjects()
	if err := cmp.Or(checkDisks(), err); err != nil {
		return err
	}
	elementCount := c.store.Stats().BlobCount
	for _, project := range projects {
		elementCount += 2 * c.tracker.CountMissing(project) // its root and that root's absence key
	}
	run := &collection{collector: c, blobs: blobs, trees: c.tracker.GetAllTrees(), live: newLiveSet(elementCount), checkDisks: checkDisks}
	c.tracker.InstallObserver(run.live)
	defer c.tracker.InstallObserver(nil)
	if err := run.markTrees(ctx, run.trees.ListWriterTrees()...); err != nil {
		return err
	}
	if projects, err = c.tracker.ListProjects(); err != nil {
		return err
	}
	for _, project := range projects {
		if !blobs.SharesScopeWith(c.store.ForProject(project)) {
			continue
		}
		if err := markProject(run, project); err != nil {
			return err
		}
	}
	if c.afterMarking != nil {
		c.afterMarking()
	}
	if err := checkDisks(); err != nil {
		return err
	}
	return remove(run)
}

// freeVersions removes the blobs of confirmed versions that no other version needs. Its cost follows their size,
// plus one sequential row for each missing version. Missing claims cannot make it lose data, because other
// devices have every blob that it removes.
func (c *collector) freeVersions(ctx context.Context, project claim.ProjectID, confirmed *versionSet) error {
	// A queued tree or a reindex that is due would give the versions their root rows again. A tree that
	// cannot be resolved stays queued, and must not prevent an eviction on a full disk.
	_ = c.tracker.ResolveQueuedTrees(ctx)
	if err := c.tracker.ReindexProjects(ctx); err != nil {
		return err
	}
	if err := confirmed.visitPages(func(page []completeness.Version) error { return c.tracker.ReleaseVersions(project, page) }); err != nil {
		return err
	}
	return c.runCollection(ctx, c.store.ForProject(project), func(run *collection, marked claim.ProjectID) error {
		if marked != project {
			return run.markUnresolved(ctx, marked, exemption{hasConfirmation: true})
		}
		return run.markUnresolved(ctx, marked, exemption{hasConfirmation: true, versions: confirmed})
	}, func(run *collection) error {
		if err := c.store.Index().Set(orphanKey, nil, pebble.NoSync); err != nil {
			return err
		}
		return confirmed.visitPages(func(page []completeness.Version) error { return run.removeTrees(ctx, listRoots(page)) })
	})
}

// freeClaims removes the claims of a dropped project. One whose bytes are a chunk of another project stays.
func (c *collector) freeClaims(ctx context.Context, request completeness.ClaimRemoval) error {
	return c.runCollection(ctx, c.store.ForProject(request.Project), func(run *collection, marked claim.ProjectID) error {
		if marked == request.Project {
			return nil
		}
		return run.markUnresolved(ctx, marked, exemption{})
	}, func(run *collection) error {
		request.Guard = run
		return c.tracker.RemoveClaims(ctx, request)
	})
}

// freeUnclaimed removes the blobs that no claim references, which are those of aborted writes and of interrupted
// collections. checkClaims runs before and after the marking. It must fail if the device may have lost claims,
// whose content would look unused.
func (c *collector) freeUnclaimed(ctx context.Context, checkClaims func(context.Context) error) error {
	for {
		// A completeness check stops at a valid mark, so it would not queue a repaired node below one.
		// After the reindex, and until the epoch changes, no valid mark covers an absent node.
		epoch := c.store.RemovalEpoch()
		if err := checkClaims(ctx); err != nil {
			return err
		}
		if err := c.tracker.ReindexProjects(ctx); err != nil {
			return err
		}
		lossCount, abortEpoch := c.policy.lossCount.Load(), c.policy.getAbortEpoch()
		err := c.runCollection(ctx, c.store.InAllScopes(), func(run *collection, project claim.ProjectID) error { return run.markClaims(ctx, project) }, func(run *collection) error {
			if err := checkClaims(ctx); err != nil {
				return err
			}
			if c.store.RemovalEpoch() != epoch {
				return errMarksStale
			}
			if run.blocker != nil {
				return run.findOrphans(ctx)
			}
			if err := run.sweepStore(ctx); err != nil {
				return err
			}
			c.policy.aborts.recordSweep(abortEpoch)
			return errors.Join(c.recordSweep(lossCount), c.store.Index().Delete(orphanKey, pebble.NoSync), c.store.Index().Delete(blockedSweepKey, pebble.NoSync))
		})
		if !errors.Is(err, errMarksStale) {
			return err
		}
	}
}

// markClaims marks every unerased version of a project, whatever its class. The chunks below an absent node stay
// unmarked, so it sets blocker unless another device has each held version that may have lost a node.
func (c *collection) markClaims(ctx context.Context, project claim.ProjectID) error {
	holdings, err := c.policy.newClassifier(project)
	if err != nil {
		return err
	}
	if c.absentNodes == nil && c.mayLackNodes() {
		c.absentNodes = completeness.NodeSet{}
	}
	var unmarked []completeness.Version
	countCopies := c.newCountFunction(project)
	confirmUnmarked := func() error {
		counts, err := countCopies(ctx, convertVersions(unmarked), cacheConfirmations)
		if index := slices.Index(counts, 0); index >= 0 && err == nil {
			path, _, _ := c.policy.options.Fold.GetPath(project, unmarked[index].Permanode) // It only labels the error.
			c.blocker = &UnconfirmedVersionError{Project: project, Author: unmarked[index].Author, path: path}
		}
		unmarked = unmarked[:0]
		return err
	}
	lostCount, err := c.tracker.ScanClaims(ctx, project, func(source *claim.Claim) (err error) {
		unreadableCount, isMarked := c.unreadableCount.Load(), map[tree.Root]bool{}
		err = visitReferences(source, func(item fileVersion) error {
			if isErased, err := c.policy.IsErased(project, item.Version, item.isMove); isErased || err != nil {
				return err
			}
			isMarked[item.Root] = true
			if lacksNode, err := c.markVersion(ctx, holdings, item); !lacksNode || c.blocker != nil || err != nil {
				return err
			}
			if unmarked = append(unmarked, item.Version); len(unmarked) < copies.MaxQueryVersions {
				return nil
			}
			return confirmUnmarked()
		})
		if err != nil || c.unreadableCount.Load() == unreadableCount {
			return err
		}
		return c.markMembers(ctx, source, isMarked)
	})
	if lostCount > 0 {
		return errcode.CatchingUp.Errorf("%d damaged claims of project %s have to be fetched again", lostCount, project)
	}
	if err != nil {
		return err
	}
	return confirmUnmarked()
}

// markVersion marks the tree of a version, and reports whether the device holds it and may have lost one of its nodes.
func (c *collection) markVersion(ctx context.Context, holdings *classifier, item fileVersion) (lacksNode bool, err error) {
	unreadableCount := c.unreadableCount.Load()
	if err := c.markTrees(ctx, item.Root); c.unreadableCount.Load() == unreadableCount || item.isMove || err != nil {
		return false, err
	}
	result, classifyErr := holdings.classifyVersion(item.Version, false)
	isPooled, err := c.policy.IsPooled(holdings.state.id, item.Root)
	// A pooled version may be evicted, and then its loss is not recorded.
	return isPooled || (result.reasons != 0 && c.mayLackNodes()), errors.Join(err, classifyErr)
}

// markMembers marks the manifest of each marked bundle in source and the members that it lists. They are fetched
// independently of the tree nodes that connect them to the claim.
func (c *collection) markMembers(ctx context.Context, source *claim.Claim, isMarked map[tree.Root]bool) error {
	var roots []tree.Root
	for _, operation := range source.Operations {
		if !operation.Key.HasContentValue() {
			continue
		}
		value, _ := claim.DecodeContent(operation.Value) // A delete or an unsupported value is no bundle.
		if isMarked[value.Root] {
			roots = append(roots, listBundleTrees(c.trees, value.Bundle)...)
		}
	}
	return c.markTrees(ctx, roots...)
}

// listBundleTrees returns the manifest of a bundle and the members that it lists, or nothing for the zero value.
func listBundleTrees(trees *content.Manager, info claim.BundleInfo) []tree.Root {
	if info == (claim.BundleInfo{}) {
		return nil
	}
	roots := []tree.Root{info.Manifest}
	manifest, _ := bundle.ReadManifest(trees.OpenPartialTree, info) // No member is fetched without a readable manifest.
	for _, member := range manifest {
		if !member.IsDirectory {
			roots = append(roots, member.Content.Root)
		}
	}
	return roots
}

// exemption names the versions whose blobs a collection need not keep. The zero value, that of an erasure, names none.
type exemption struct {
	// hasConfirmation is set if other devices have just verified every candidate blob. It exempts the evicted versions,
	// unless the pool holds their trees. Otherwise no eviction could free the bytes that two evicted files share.
	hasConfirmation bool
	// versions, if not nil, has the versions that were confirmed.
	versions *versionSet
}

// markUnresolved decides, for every collection of claimed content, which blobs the versions without referrer rows keep.
// Those are the missing and the evicted ones, any of which may be stored in part or in full.
func (c *collection) markUnresolved(ctx context.Context, project claim.ProjectID, exempt exemption) error {
	state, err := c.policy.loadProject(project)
	if err == nil && (!exempt.hasConfirmation || state.mayHavePooled.Load()) {
		err = c.markDeferred(ctx, project, exempt.hasConfirmation)
	}
	if err != nil {
		return err
	}
	return c.markMissing(ctx, project, exempt.versions)
}

func (c *collection) markDeferred(ctx context.Context, project claim.ProjectID, isPooledOnly bool) (err error) {
	var roots []tree.Root
	scanErr := c.tracker.ScanDeferredVersions(project, func(version completeness.Version, isMove bool) bool {
		isKept := !isMove
		if isKept && isPooledOnly {
			isKept, err = c.policy.IsPooled(project, version.Root)
		}
		if isKept {
			roots = append(roots, version.Root)
		}
		if len(roots) == maxBatchTrees && err == nil {
			roots, err = roots[:0], c.markStoredTrees(ctx, roots)
		}
		return err == nil
	})
	return errors.Join(err, scanErr, c.markStoredTrees(ctx, roots))
}

// markMissing marks the stored parts of the missing versions that are not in excluded, which may be nil.
// A move adds nothing to the row of the version that it moves.
func (c *collection) markMissing(ctx context.Context, project claim.ProjectID, excluded *versionSet) (err error) {
	var nodes []tree.Root
	scanErr := c.tracker.ScanMissingVersions(project, blob.Ref{}, func(version completeness.Version, isMove bool) bool {
		isExcluded := isMove
		if excluded != nil && !isMove {
			isExcluded, err = excluded.containsVersion(version)
		}
		if isExcluded || err != nil {
			return err == nil
		}
		if c.live.AddBlob(version.Root.Ref); version.Root.Depth > 0 {
			c.live.AddBlob(deriveAbsenceKey(version.Root.Ref))
			nodes = append(nodes, version.Root)
		}
		if len(nodes) == maxBatchTrees {
			nodes, err = nodes[:0], c.markStoredTrees(ctx, nodes)
		}
		return err == nil
	})
	return errors.Join(err, scanErr, c.markStoredTrees(ctx, nodes))
}

func (c *collection) markStoredTrees(ctx context.Context, nodes []tree.Root) error {
	nodes = slices.Compact(nodes)
	located, err := c.store.InAllScopes().LocateBlobs(tree.ListRefs(nodes))
	for index, result := range located {
		if !result.IsPresent() {
			c.addAbsentNode(nodes[index])
		} else if err == nil {
			err = c.markTrees(ctx, nodes[index])
		}
	}
	return errors.Join(err, ctx.Err())
}

func (c *collection) markTrees(ctx context.Context, roots ...tree.Root) error {
	walk := content.TreeWalk{
		VisitBlob: func(subtree tree.Root) error {
			c.live.AddBlob(subtree.Ref)
			return nil
		},
		VisitUnreadable: func(node tree.Root, _ error) error {
			c.unreadableCount.Add(1)
			c.addAbsentNode(node)
			c.live.AddBlob(deriveAbsenceKey(node.Ref))
			// The node may have arrived, and been checked, just before that.
			children, _ := c.trees.ReadChildren(node)
			return c.markTrees(ctx, children...)
		},
	}
	for _, root := range roots {
		if err := c.trees.WalkTree(ctx, root, walk); err != nil {
			return err
		}
	}
	return nil
}

// sweepStore repeats its pass until that removes nothing, because a blob stays while its parent does.
func (c *collection) sweepStore(ctx context.Context) error {
	for range tree.MaxDepth + 1 {
		epoch := c.store.RemovalEpoch()
		if err := c.removeUnmarked(ctx); c.store.RemovalEpoch() == epoch || err != nil {
			return err
		}
	}
	return nil
}

func (c *collection) removeUnmarked(ctx context.Context) error {
	var candidates []tree.Root
	err := c.blobs.ScanContent(ctx, func(ref blob.Ref, _ int) (err error) {
		if !c.live.mayContain(ref) {
			candidates = append(candidates, tree.Root{Ref: ref})
		}
		if len(candidates) == maxBatchTrees {
			candidates, err = nil, c.removeTrees(ctx, candidates)
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.removeTrees(ctx, candidates)
}

func (c *collection) removeTrees(ctx context.Context, roots []tree.Root) error {
	// Marking before the store takes its commit lock leaves little to mark under it.
	if err := c.markTrees(ctx, c.live.takeTrees()...); err != nil {
		return err
	}
	return c.tracker.RemoveUnreferenced(ctx, c.blobs, roots, c)
}

// FilterUnused implements completeness.Guard.
func (c *collection) FilterUnused(ctx context.Context, candidates []blob.Ref) (unused []blob.Ref, endRemoval func(), err error) {
	if c.check != nil {
		if err := c.check(); err != nil {
			return nil, nil, err
		}
	}
	c.live.removalMutex.Lock()
	if err := cmp.Or(c.markTrees(ctx, c.live.takeTrees()...), c.checkDisks()); err != nil {
		c.live.removalMutex.Unlock()
		return nil, nil, err
	}
	return slices.DeleteFunc(candidates, c.live.mayContain), c.live.removalMutex.Unlock, nil
}
