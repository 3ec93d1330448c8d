package completeness

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// maxLockedLookups bounds the lookups that a removal makes under the store's commit lock. Each blob
// takes one in each project.
const maxLockedLookups = 2048

var errNotReindexed = errors.New("the referrer rows are not audited at the current removal epoch")

// Guard keeps the blobs that are in use although no referrer row says so.
type Guard interface {
	// FilterUnused returns the candidates that may be removed. It runs under the store's commit lock.
	// Unless it fails, no blob of the result may come into use until the caller has called endRemoval.
	FilterUnused(ctx context.Context, candidates []blob.Ref) (unused []blob.Ref, endRemoval func(), err error)
}

// InstallObserver is SetObserver between two transactions, so each new reference is either in the index
// when it returns or reported to observer.
func (t *Tracker) InstallObserver(observer content.Observer) {
	t.commitMutex.Lock()
	defer t.commitMutex.Unlock()
	t.trees.SetObserver(observer)
}

// ReleaseVersions records versions as incomplete, so that their root rows no longer keep their blobs.
func (t *Tracker) ReleaseVersions(id claim.ProjectID, versions []Version) error {
	project, err := t.loadProject(id)
	if err != nil {
		return err
	}
	rows, versionsByRow := listRootRows(versions)
	return t.commitTransaction(t.index.NewIndexedBatch(), func(tx *transaction) (err error) {
		tx.onCommit = append(tx.onCommit, func() { t.reportMissing(id) })
		visitErr := t.sets.GetContentSet(id).VisitContained(slices.Values(rows), func(row []byte) {
			err = errors.Join(err, t.releaseRootRow(tx, project, row, versionsByRow[string(row)]))
		})
		return errors.Join(err, visitErr)
	})
}

// listRootRows returns the sorted root rows of versions and of the moves of their trees, and the version of each.
func listRootRows(versions []Version) ([][]byte, map[string]Version) {
	versionsByRow := make(map[string]Version, len(versions))
	for _, version := range versions {
		versionsByRow[string(encodeRootRow(version.Claim, claim.Reference{Permanode: version.Permanode, Root: version.Root}))] = version
		// All moves of a tree share one row, which names no claim. Each moved version has a row of its own.
		versionsByRow[string(encodeRootRow(blob.Ref{}, claim.Reference{Root: version.Root, IsMove: true}))] = Version{Root: version.Root}
	}
	rows := make([][]byte, 0, len(versionsByRow))
	for row := range versionsByRow {
		rows = append(rows, []byte(row))
	}
	slices.SortFunc(rows, slices.Compare)
	return rows, versionsByRow
}

func (t *Tracker) releaseRootRow(tx *transaction, project *projectState, rootRow []byte, version Version) error {
	if err := errors.Join(t.removeRow(tx, project, rootRow), t.insertIntoContentSet(tx, project.id, version.Root.Ref[:])); err != nil || version.Claim.IsZero() {
		return err
	}
	row, err := t.newMissingRow(tx, project, version, false)
	row.isCounted = true
	_, countErr := tx.adjustPendingClaim(project, version.Claim, 1)
	return errors.Join(err, countErr, tx.insertIncompleteRow(project, row))
}

// RemoveUnreferenced drops from the view blobs those blobs of subtrees that no complete version refers to and that guard does not
// keep. It removes parents first, and examines a blob with several parents again after each one's removal.
// Its cost follows the number of removed blobs. The caller then compacts the store.
func (t *Tracker) RemoveUnreferenced(ctx context.Context, blobs *store.Store, subtrees []tree.Root, guard Guard) error {
	batchSize, err := t.computeRemovalBatchSize()
	for batch := range slices.Chunk(subtrees, batchSize) {
		var nodes, orphans []tree.Root
		if err == nil {
			nodes, orphans, err = t.removeTopBlobs(ctx, blobs, batch, guard)
		}
		if err == nil {
			err = t.RemoveUnreferenced(ctx, blobs, orphans, guard)
		}
		if err == nil {
			err = t.deleteRemovedNodes(nodes)
		}
	}
	return err
}

func (t *Tracker) computeRemovalBatchSize() (int, error) {
	projects, err := t.ListProjects()
	return max(maxLockedLookups/(len(projects)+1), 1), err
}

// removeTopBlobs removes the root blobs of subtrees, and returns the removed nodes and their children.
func (t *Tracker) removeTopBlobs(ctx context.Context, blobs *store.Store, subtrees []tree.Root, guard Guard) (removedNodes, orphans []tree.Root, err error) {
	nodesByRef, childrenByRef := map[blob.Ref]tree.Root{}, map[blob.Ref][]tree.Root{}
	readNodes := func(nodes []tree.Root) error {
		for _, node := range nodes {
			if node.Depth == 0 || childrenByRef[node.Ref] != nil {
				continue
			}
			children, err := t.ReadKnownChildren(blobs, node)
			if err != nil && !errors.Is(err, errcode.Invalid) {
				return err
			}
			nodesByRef[node.Ref], childrenByRef[node.Ref] = node, children
		}
		return nil
	}
	if err := readNodes(subtrees); err != nil {
		return nil, nil, err
	}
	request := removal{kind: store.KindContent, guard: guard, addChanges: func(tx *transaction, removed []blob.Ref, recordedNodes []tree.Root) error {
		// A blob that was passed as a chunk can be a node of another tree, whose rows keep its children.
		err := readNodes(recordedNodes)
		for _, ref := range removed {
			if node, children := nodesByRef[ref], childrenByRef[ref]; children != nil && !slices.Contains(removedNodes, node) {
				removedNodes, orphans = append(removedNodes, node), append(orphans, children...)
				err = errors.Join(err, writeRemovedNode(tx.batch, node, children))
			}
		}
		return err
	}}
	for scopes := blobs.ListScopes(); len(scopes) > 0 && err == nil; {
		if err = t.removeFromScope(ctx, request, scopes[0], tree.ListRefs(subtrees)); errors.Is(err, errNotReindexed) {
			err = t.ReindexProjects(ctx)
		} else {
			scopes = scopes[1:]
		}
	}
	return removedNodes, orphans, err
}

// removal describes the batches of one call.
type removal struct {
	kind  store.Kind
	guard Guard
	// ignoredProject, if not nil, has no content set rows and is not reindexed.
	ignoredProject *projectState
	// addChanges runs just before the commit. recordedNodes are the removed blobs that had a node state.
	addChanges func(tx *transaction, removed []blob.Ref, recordedNodes []tree.Root) error
}

// removeFromScope drops the candidates that nothing uses, in one batch with their rows. No tree with a resolved
// node state loses a blob, so the projects stay reindexed.
func (t *Tracker) removeFromScope(ctx context.Context, request removal, scope store.Scope, candidates []blob.Ref) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var (
		epoch    uint64
		projects []*projectState
		removed  []blob.Ref
	)
	tx, endRemoval := &transaction{}, func() {}
	lockCommits := sync.OnceFunc(t.commitMutex.Lock) // It follows the store's locks, as in the indexer.
	defer t.commitMutex.Unlock()
	defer lockCommits()
	slices.SortFunc(candidates, blob.Ref.Compare)
	err := t.store.InScope(scope).DropBlobs(request.kind, func(batch *pebble.Batch) ([]blob.Ref, error) {
		unused, end, err := request.guard.FilterUnused(ctx, slices.Compact(candidates))
		if err != nil {
			return nil, err
		}
		lockCommits()
		endRemoval, epoch, tx.batch = end, t.store.RemovalEpoch(), batch
		if projects, err = t.listReindexedProjects(epoch, request.ignoredProject); err != nil {
			return nil, err
		}
		var recordedNodes []tree.Root
		if removed, recordedNodes, err = t.deleteUnreferencedRows(tx, scope, projects, unused); err != nil {
			return nil, err
		}
		return removed, errors.Join(request.addChanges(tx, removed, recordedNodes), tx.writeUsages())
	})
	if endRemoval(); err != nil {
		return err
	}
	t.applyEffects(tx)
	if len(removed) == 0 || t.store.RemovalEpoch() != epoch+1 {
		return nil // Any other increase is due to damage, which needs a reindex.
	}
	return t.commitTransactionLocked(t.index.NewBatch(), func(tx *transaction) (err error) {
		for _, project := range projects {
			err = errors.Join(err, tx.setReindexState(project, reindexState{epoch: epoch + 1}))
		}
		return err
	})
}

// listReindexedProjects returns errNotReindexed unless the invariants of the referrer rows hold in all projects but ignored.
func (t *Tracker) listReindexedProjects(epoch uint64, ignored *projectState) (projects []*projectState, err error) {
	ids, err := t.ListProjects()
	for _, id := range ids {
		switch project, err := t.loadProject(id); {
		case err != nil:
			return nil, err
		case project == ignored:
		case !project.isReindexed(epoch):
			return nil, errNotReindexed
		default:
			projects = append(projects, project)
		}
	}
	return projects, err
}

// deleteUnreferencedRows returns the candidates in scope that no project refers to, and deletes their content set
// rows and node states.
func (t *Tracker) deleteUnreferencedRows(tx *transaction, scope store.Scope, projects []*projectState, candidates []blob.Ref) (unreferenced []blob.Ref, recordedNodes []tree.Root, err error) {
	keys := make([][]byte, len(candidates))
	for index := range candidates {
		keys[index] = candidates[index][:]
	}
	for _, project := range projects {
		used, err := t.selectKeysInScope(project, scope, keys)
		if err != nil {
			return nil, nil, err
		}
		referenced, err := t.findReferenced(project, used)
		if err != nil {
			return nil, nil, err
		}
		keys = slices.DeleteFunc(keys, func(key []byte) bool { return referenced[blob.Ref(key)] })
	}
	for _, project := range projects {
		used, scopeErr := t.selectKeysInScope(project, scope, keys)
		members, err := t.removeFromContentSet(tx, project, used)
		nodes, nodeStatesErr := t.deleteNodeStates(tx, project.id, members)
		if err := errors.Join(scopeErr, err, nodeStatesErr); err != nil {
			return nil, nil, err
		}
		recordedNodes = append(recordedNodes, nodes...)
	}
	for _, key := range keys {
		unreferenced = append(unreferenced, blob.Ref(key))
	}
	return unreferenced, recordedNodes, nil
}

// selectKeysInScope returns the keys for which the rows of project describe the blob in scope. In the open scope, those
// are the ones that the project's own scope lacks. That does not depend on the catalog, which may have lost a claim.
func (t *Tracker) selectKeysInScope(project *projectState, scope store.Scope, keys [][]byte) ([][]byte, error) {
	own := store.DeriveScope(project.id)
	switch {
	case scope == own || (scope.IsOpen() && !slices.Contains(t.store.ListStoredScopes(), own)):
		return keys, nil
	case scope.IsOpen():
		return filterAbsent(t.store.InScope(own), keys)
	}
	return nil, nil
}

// deleteNodeStates looks each ref up, because the bytes of a chunk can be a node of another tree.
func (t *Tracker) deleteNodeStates(tx *transaction, project claim.ProjectID, refs [][]byte) (nodes []tree.Root, err error) {
	prefixes := make([][]byte, len(refs))
	for index, ref := range refs {
		prefixes[index] = append(project.AppendIndexPrefix(nil, tableCompleteness), ref...)
	}
	scanErr := indexrow.ScanPrefixes(t.index, prefixes, func(key, _ []byte) {
		nodes = append(nodes, tree.ReadRoot(codec.NewDecoder(key[1+claim.ProjectKeySize:])))
		err = errors.Join(err, tx.batch.Delete(key, nil))
	})
	return nodes, errors.Join(err, scanErr)
}
