package completeness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// projectTree is a tree that is recorded as missing in a project.
type projectTree struct {
	project *projectState
	MissingTree
}

// IndexClaims runs in the store's indexer, once for each claim. It records a missing tree for each
// reference that is not resolved for its project. finish passes those trees to the handler of
// SetNewMissingTreeHandler, and publishes Readable for the other claims.
//
// Resolve blocks from this call until finish, so the caller must not wait for one meanwhile.
func (t *Tracker) IndexClaims(batch *pebble.Batch, claims []*claim.Claim) (finish func(commitErr error), err error) {
	return t.joinIndexerBatch(batch, func(tx *transaction) error {
		var missing []projectTree
		tx.events, tx.addedRows = make([]event.Event, 0, len(claims)), map[claim.ProjectID][][]byte{}
		resolvedRefs := map[*projectState][]blob.Ref{}
		for _, source := range claims {
			trees, err := t.indexClaim(tx, source, resolvedRefs)
			if err != nil {
				return err
			}
			missing = append(missing, trees...)
		}
		for project, refs := range resolvedRefs { // Earlier claims may wait for the content that came with these.
			slices.SortFunc(refs, blob.Ref.Compare)
			earlier, err := t.FindMissing(project.id, slices.Compact(refs))
			if err != nil {
				return err
			}
			for _, version := range earlier {
				missing = append(missing, projectTree{project, version})
			}
		}
		for project, rows := range tx.addedRows {
			slices.SortFunc(rows, bytes.Compare)
			if err := t.insertIntoContentSet(tx, project, rows...); err != nil {
				return err
			}
		}
		if len(missing) > 0 {
			tx.onCommit = append(tx.onCommit, func() { t.reportNewMissingTrees(t.recheckMissingLocked(missing)) })
		}
		return nil
	})
}

// indexClaim returns the missing trees of source. It adds the root refs of the others to resolvedRefs if their
// project has missing trees.
func (t *Tracker) indexClaim(tx *transaction, source *claim.Claim, resolvedRefs map[*projectState][]blob.Ref) (trees []projectTree, err error) {
	checker, err := t.newChecker(source.Project)
	if err := errors.Join(err, t.policy.IndexClaim(Update{t, tx}, source)); err != nil {
		return nil, err
	}
	var rows []missingRow
	references, err := t.removeErased(tx.batch, source, listDistinctReferences(source))
	if err != nil {
		return nil, err
	}
	if t.store.ClaimLossCount() > 0 {
		// The claim may have been indexed before it was lost.
		if err := t.removeReferenceRows(tx, checker.project, source, references); err != nil {
			return nil, err
		}
	}
	isChunkStored, err := checker.findStoredChunks(references)
	if err != nil {
		return nil, err
	}
	for index, reference := range references {
		isResolved, err := checker.resolveWithoutWalk(tx, source.Ref, reference, isChunkStored[index])
		if err != nil {
			return nil, err
		}
		if isResolved {
			if checker.project.missingCount.Load() > 0 {
				resolvedRefs[checker.project] = append(resolvedRefs[checker.project], reference.Root.Ref)
			}
			continue
		}
		row, err := t.newMissingRow(tx, checker.project, NewVersion(source, reference), reference.IsMove)
		if err != nil {
			return nil, err
		}
		if rows = append(rows, row); !row.isDeferred {
			trees = append(trees, projectTree{checker.project, row.Version})
		}
	}
	if len(rows) == 0 {
		tx.events = append(tx.events, event.Event{Type: event.Readable, Project: source.Project, Claim: source.Ref, Author: source.Author})
		return nil, nil
	}
	return trees, tx.recordIncomplete(checker.project, rows)
}

// resolveWithoutWalk reports whether the tree of reference is a marked node or a stored chunk, and adds
// its root row if so. It reads no pack.
func (c *checker) resolveWithoutWalk(tx *transaction, claimRef blob.Ref, reference claim.Reference, isChunkStored bool) (bool, error) {
	root := reference.Root
	c.tracker.Observer().QueueTree(root)
	if err := tx.registerProject(c.project, c.epoch); err != nil || root.IsEmpty() {
		return err == nil, err
	}
	if root.Depth > 0 {
		if isResolved, err := c.isResolved(root); !isResolved {
			return false, err
		}
	} else if !isChunkStored {
		return false, nil
	}
	return true, c.tracker.addRootRow(tx, c.project, claimRef, reference)
}

// isResolved reports whether root is a node with a resolved node state or a stored chunk.
func (c *checker) isResolved(root tree.Root) (bool, error) {
	if root.Depth > 0 {
		nodeState, err := c.readNodeState(root)
		return nodeState == resolved && err == nil, err
	}
	isStored, err := c.checkChunk(root)
	if errors.Is(err, errcode.Invalid) {
		return false, nil
	}
	return isStored, err
}

// findStoredChunks reports for each reference whether it is one chunk that the store has or is committing. One sorted
// lookup costs a fraction of as many single ones.
func (c *checker) findStoredChunks(references []claim.Reference) (isStored []bool, err error) {
	var indexes []int
	var refs []blob.Ref
	isStored = make([]bool, len(references))
	for index, reference := range references {
		if root := reference.Root; root.Depth == 0 && !root.IsEmpty() {
			if isStored[index] = c.project.store.IsCommitting(root.Ref, root.Size); !isStored[index] {
				indexes, refs = append(indexes, index), append(refs, root.Ref)
			}
		}
	}
	if len(refs) == 0 {
		return isStored, nil
	}
	located, err := c.project.store.LocateBlobs(refs)
	for position, found := range located {
		index := indexes[position]
		isStored[index] = found.IsPresent() && int64(found.Size()) == references[index].Root.Size
	}
	return isStored, err
}

// removeReferenceRows removes the root rows, missing rows and deferred rows that references of source have.
func (t *Tracker) removeReferenceRows(tx *transaction, project *projectState, source *claim.Claim, references []claim.Reference) error {
	err := t.removeRootRows(tx, project, source.Ref, references)
	for _, reference := range references {
		row, hasRow, readErr := findIncompleteRow(t.index, project, NewVersion(source, reference))
		if err = errors.Join(err, readErr); hasRow {
			err = errors.Join(err, tx.deleteIncompleteRow(project, row))
		}
	}
	return err
}

// listDistinctReferences returns one reference for each pair of permanode and tree in source.
func listDistinctReferences(source *claim.Claim) []claim.Reference {
	references := removeDuplicates(source.ListReferences())
	if !slices.ContainsFunc(references, func(reference claim.Reference) bool { return reference.IsMove }) {
		return references
	}
	isListed := make(map[claim.Reference]bool, len(references))
	for _, reference := range references {
		isListed[reference] = true
	}
	return slices.DeleteFunc(references, func(reference claim.Reference) bool {
		return reference.IsMove && isListed[claim.Reference{Permanode: reference.Permanode, Root: reference.Root}]
	})
}

// recheckMissingLocked completes the one-chunk files that were committed together with their
// claims, and queues the other trees whose root blob is stored. It returns the trees that stay missing.
func (t *Tracker) recheckMissingLocked(trees []projectTree) (remaining []projectTree) {
	err := t.commitTransactionLocked(t.index.NewIndexedBatch(), func(tx *transaction) error {
		located, err := locateRootBlobs(trees)
		if err != nil {
			return err
		}
		for index, missing := range trees {
			isPresent := located[index].IsPresent()
			if isPresent && missing.Root.Depth == 0 && missing.Root.Size == int64(located[index].Size()) {
				_, err = t.completeTree(tx, missing.project, missing.Root)
			} else if remaining = append(remaining, missing); isPresent {
				t.resolveQueue.addTree(missing.project.id, missing.Root)
				t.resolver.RequestRun()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		t.logger.Error("cannot recheck missing trees", "tree_count", len(trees), "error", err)
		return trees
	}
	return remaining
}

// locateRootBlobs looks up each run of trees of one project together.
func locateRootBlobs(trees []projectTree) (located []store.LocatedBlob, err error) {
	for len(located) < len(trees) && err == nil {
		var refs []blob.Ref
		var run []store.LocatedBlob
		remaining := trees[len(located):]
		for len(refs) < len(remaining) && remaining[len(refs)].project == remaining[0].project {
			refs = append(refs, remaining[len(refs)].Root.Ref)
		}
		run, err = remaining[0].project.store.LocateBlobs(refs)
		located = append(located, run...)
	}
	return located, err
}

func (t *Tracker) reportNewMissingTrees(trees []projectTree) {
	handler := t.newMissingTreeHandler.Load()
	if handler == nil {
		return
	}
	treesByProject := map[claim.ProjectID][]MissingTree{}
	for _, missing := range trees {
		treesByProject[missing.project.id] = append(treesByProject[missing.project.id], missing.MissingTree)
	}
	for project, projectTrees := range treesByProject {
		(*handler)(project, projectTrees)
	}
}

// SetNewMissingTreeHandler installs the function that receives the missing trees that IndexClaims
// records, once their rows are committed and counted. It owns trees, and must not block or call Resolve.
func (t *Tracker) SetNewMissingTreeHandler(handler func(project claim.ProjectID, trees []MissingTree)) {
	t.newMissingTreeHandler.Store(&handler)
}

// ScanClaims visits the project's claims in rank order. It skips and counts those whose blob is lost.
func (t *Tracker) ScanClaims(ctx context.Context, project claim.ProjectID, visit func(*claim.Claim) error) (lostCount int, err error) {
	err = scanSetPages(ctx, t.sets.GetClaimSet(project), func(keys [][]byte) error {
		for _, key := range keys {
			ref := claim.DecodeRank([claim.RankSize]byte(key)).Ref
			decoded, err := t.readClaim(project, ref)
			if err != nil {
				return err
			}
			if decoded == nil {
				lostCount++
				continue
			}
			if err := cmp.Or(visit(decoded), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
	return lostCount, err
}

// readClaim returns nil for a claim whose blob is lost.
func (t *Tracker) readClaim(project claim.ProjectID, ref blob.Ref) (*claim.Claim, error) {
	data, err := t.store.ForProject(project).Read(ref)
	if errors.Is(err, errcode.NotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return claim.DecodeWithRef(data, ref)
}

// scanSetPages visits a set's keys in pages, so that no iterator stays open during slow work.
func scanSetPages(ctx context.Context, set *reconcile.Set, visit func(keys [][]byte) error) error {
	for after := []byte(nil); ctx.Err() == nil; {
		var keys [][]byte
		err := set.Scan(after, func(key []byte) bool {
			keys = append(keys, slices.Clone(key))
			return len(keys) < maxBatchBlobs
		})
		if len(keys) == 0 || err != nil {
			return err
		}
		after = keys[len(keys)-1]
		if err := visit(keys); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// removeDuplicates keeps the first occurrence of each value, in place.
func removeDuplicates[T comparable](values []T) []T {
	if len(values) < 2 {
		return values
	}
	seen := make(map[T]bool, len(values))
	return slices.DeleteFunc(values, func(value T) bool {
		isDuplicate := seen[value]
		seen[value] = true
		return isDuplicate
	})
}
