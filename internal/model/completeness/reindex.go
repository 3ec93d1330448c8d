package completeness

import (
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// ReindexProjects brings every project up to date with the blobs that the store has removed: it takes
// them out of the content sets and records the affected trees as missing. It runs in the background
// after damage; a caller that needs the outcome calls it directly.
//
// A crash can lose the refs of the removed blobs, so the reindex looks up each blob of a project's content
// set, and walks the project's trees if one is absent. Until then the project's older node states do not count.
func (t *Tracker) ReindexProjects(ctx context.Context) error {
	t.reindexMutex.Lock()
	defer t.reindexMutex.Unlock()
	return t.reindexProjectsLocked(ctx)
}

func (t *Tracker) reindexProjectsLocked(ctx context.Context) error {
	// Transactions that looked at blobs before this epoch began have committed once the lock is free.
	t.commitMutex.Lock()
	epoch := t.store.RemovalEpoch()
	t.commitMutex.Unlock()
	ids, err := t.ListProjects()
	for _, id := range ids {
		err = errors.Join(err, t.reindexProject(ctx, id, epoch))
	}
	return err
}

// reindexProject allows for a concurrent RemoveUnreferenced, which advances a reindexed project beyond epoch.
func (t *Tracker) reindexProject(ctx context.Context, id claim.ProjectID, epoch uint64) error {
	project, err := t.loadProject(id)
	if err != nil || project.reindex.Load() == nil {
		return err
	}
	if project.reindex.Load().epoch < epoch {
		prune := func(keys [][]byte) error { return t.pruneContentSet(project, keys) }
		if err := scanSetPages(ctx, t.sets.GetContentSet(id), prune); err != nil {
			return err
		}
	} else if project.scanRequestCount.Load() == 0 {
		return nil
	}
	requestCount := project.scanRequestCount.Load()
	if requestCount > 0 {
		if _, err := t.ScanClaims(ctx, id, func(source *claim.Claim) error { return t.reindexClaim(ctx, project, source) }); err != nil {
			return err
		}
	}
	return t.commitTransaction(t.index.NewBatch(), func(tx *transaction) (err error) {
		reindex := *project.reindex.Load()
		reindex.epoch = max(reindex.epoch, epoch)
		// A request during the scan has also requested another run.
		if requestCount > 0 && project.scanRequestCount.Load() == requestCount {
			tx.onCommit = append(tx.onCommit, func() { project.scanRequestCount.Store(0) })
			reindex.needsScan, err = false, deleteRows(tx.batch, tableLegacyScan, id)
		}
		return errors.Join(err, tx.setReindexState(project, reindex))
	})
}

func filterAbsent(blobs *store.Store, keys [][]byte) (absent [][]byte, err error) {
	refs := make([]blob.Ref, len(keys))
	for index, key := range keys {
		refs[index] = blob.Ref(key)
	}
	located, err := blobs.LocateBlobs(refs)
	for index, result := range located {
		if !result.IsPresent() {
			absent = append(absent, keys[index])
		}
	}
	return absent, err
}

// pruneContentSet removes the keys whose blobs are absent. The same batch deletes the project's
// node states and requests the scan, so a crash cannot separate them.
func (t *Tracker) pruneContentSet(project *projectState, keys [][]byte) error {
	keys, err := filterAbsent(project.store, keys)
	if len(keys) == 0 {
		return err
	}
	return t.commitTransaction(t.index.NewBatch(), func(tx *transaction) error {
		// A blob may have been stored and resolved again before the lock was taken.
		keys, err := filterAbsent(project.store, keys)
		_, removeErr := t.removeFromContentSet(tx, project, keys)
		return errors.Join(err, removeErr, deleteRows(tx.batch, tableCompleteness, project.id), tx.requestScan(project))
	})
}

func (tx *transaction) requestScan(project *projectState) error {
	tx.onCommit = append(tx.onCommit, func() { project.scanRequestCount.Add(1) })
	reindex := reindexState{needsScan: true}
	if previous := project.reindex.Load(); previous != nil {
		reindex.epoch = previous.epoch
	}
	return tx.setReindexState(project, reindex)
}

// reindexClaim resolves the trees of source, and gives each a root row, a missing row or a deferred row.
func (t *Tracker) reindexClaim(ctx context.Context, project *projectState, source *claim.Claim) error {
	complete, incomplete, err := t.resolveReferences(ctx, project.id, source)
	if len(complete)+len(incomplete) == 0 || err != nil {
		return err
	}
	var added []projectTree
	err = t.commitTransaction(t.index.NewIndexedBatch(), func(tx *transaction) error {
		unresolved, err := t.addRootRowsAgain(tx, project.id, source.Ref, complete)
		if err := errors.Join(err, t.removeRootRows(tx, project, source.Ref, incomplete)); err != nil {
			return err
		}
		if added, err = t.recordIncompleteAgain(tx, project, source, append(incomplete, unresolved...)); len(added) > 0 {
			tx.onCommit = append(tx.onCommit, func() { t.recheckMissingLocked(added) })
		}
		return err
	})
	if len(added) > 0 {
		t.reportMissing(project.id)
	}
	return err
}

// resolveReferences returns the references of source that are complete but had no root row, and
// those that are incomplete.
func (t *Tracker) resolveReferences(ctx context.Context, project claim.ProjectID, source *claim.Claim) (complete, incomplete []claim.Reference, err error) {
	references := slices.DeleteFunc(listDistinctReferences(source), func(reference claim.Reference) bool { return reference.Root.IsEmpty() })
	if references, err = t.removeErased(t.index, source, references); err != nil {
		return nil, nil, err
	}
	hasRootRow, err := t.findRootRows(project, source.Ref, references)
	for _, reference := range references {
		if hasRootRow[reference] && reference.Root.Depth == 0 {
			continue // The content set is pruned, so the chunk is stored.
		}
		switch isComplete, err := t.resolveTree(ctx, project, reference.Root, t.commitTransaction); {
		case errors.Is(err, errcode.Invalid):
		case err != nil:
			return nil, nil, err
		case !isComplete:
			incomplete = append(incomplete, reference)
		case !hasRootRow[reference]:
			complete = append(complete, reference)
		}
	}
	return complete, incomplete, err
}

// addRootRowsAgain adds the root rows that references lack, and returns those whose tree is no longer resolved.
func (t *Tracker) addRootRowsAgain(tx *transaction, project claim.ProjectID, claimRef blob.Ref, references []claim.Reference) (unresolved []claim.Reference, err error) {
	checker, checkerErr := t.newChecker(project)
	hasRootRow, err := t.findRootRows(project, claimRef, references)
	if err := errors.Join(err, checkerErr); err != nil {
		return nil, err
	}
	for _, reference := range references {
		if hasRootRow[reference] {
			continue
		}
		isResolved, err := checker.isResolved(reference.Root)
		if isResolved {
			err = t.addRootRow(tx, checker.project, claimRef, reference)
		} else {
			unresolved = append(unresolved, reference)
		}
		if err != nil {
			return nil, err
		}
	}
	return unresolved, nil
}

// recordIncompleteAgain is recordIncomplete for a claim that may still have rows. It returns the trees that were not missing before.
func (t *Tracker) recordIncompleteAgain(tx *transaction, project *projectState, source *claim.Claim, incomplete []claim.Reference) (added []projectTree, err error) {
	var rows, previousRows []missingRow
	isChanged := false
	for _, reference := range incomplete {
		row, policyErr := t.newMissingRow(tx, project, NewVersion(source, reference), reference.IsMove)
		previous, hasRow, err := findIncompleteRow(tx.batch, project, row.Version)
		if err := errors.Join(policyErr, err); err != nil {
			return nil, err
		}
		if rows = append(rows, row); hasRow {
			previousRows = append(previousRows, previous)
		}
		if hasRow && previous.isDeferred == row.isDeferred {
			continue
		}
		if isChanged = true; !row.isDeferred {
			t.Observer().QueueTree(row.Root)
			added = append(added, projectTree{project, row.Version})
			if err := t.policy.IndexMissing(Update{t, tx}, project.id, row.Version, !hasRow && !row.isMove); err != nil {
				return nil, err
			}
		}
	}
	if !isChanged {
		return nil, nil
	}
	for _, previous := range previousRows {
		err = errors.Join(err, tx.deleteIncompleteRow(project, previous))
	}
	return added, errors.Join(err, tx.recordIncomplete(project, rows))
}
