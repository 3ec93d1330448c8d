package completeness

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// maxBatchBlobs bounds the blobs that one transaction adds to or removes from a content set.
	maxBatchBlobs = 1024
	// maxQueuedTrees bounds a project's part of the resolve queue.
	maxQueuedTrees = 4096
)

var errEpochChanged = errors.New("a blob was removed from the store during the walk")

// Resolve reports whether root, any subtree, is complete. If it is, Resolve adds its blobs to the
// project's content set, removes its missing-tree rows and publishes TreeComplete and Readable.
// The claim that references root need not be indexed yet.
//
// A malformed tree gives errcode.Invalid. No blob can change that verdict, so its rows are removed
// too, without events.
func (t *Tracker) Resolve(project claim.ProjectID, root tree.Root) (isComplete bool, err error) {
	return t.resolveTree(t.resolver.Context(), project, root, t.commitTransaction)
}

// ResolveChunks is Resolve for many distinct one-chunk files, in one transaction. It reports a malformed one as
// incomplete and keeps its rows.
func (t *Tracker) ResolveChunks(project claim.ProjectID, chunks []tree.Root) (isComplete []bool, err error) {
	checker, err := t.newChecker(project)
	if err != nil {
		return nil, err
	}
	if isComplete, err = t.AreComplete(project, chunks); err != nil || !slices.Contains(isComplete, true) {
		return isComplete, err
	}
	var roots []tree.Root
	for index, chunk := range chunks {
		if isComplete[index] && !chunk.IsEmpty() {
			roots = append(roots, chunk)
		}
	}
	slices.SortFunc(roots, func(left, right tree.Root) int { return left.Ref.Compare(right.Ref) })
	update := &setUpdate{checker: checker, commit: t.commitTransaction}
	if err := update.commitRoots(roots...); !errors.Is(err, errEpochChanged) {
		return isComplete, err
	}
	return t.ResolveChunks(project, chunks)
}

// resolveTree waits for a running walk of a large tree, whose node states then shorten its own. The writer,
// the resolve queue and the fetcher all resolve a new local file at once.
func (t *Tracker) resolveTree(ctx context.Context, project claim.ProjectID, root tree.Root, commit commitFunc) (bool, error) {
	if root.Depth > 1 {
		key, finished := string(encodeTreeKey(tableCompleteness, project, root)), make(chan struct{})
		if running, isRunning := t.runningWalks.LoadOrStore(key, finished); isRunning {
			<-running.(chan struct{})
		} else {
			defer close(finished)
			defer t.runningWalks.Delete(key)
		}
	}
	return t.walkAndResolve(ctx, project, root, commit)
}

func (t *Tracker) walkAndResolve(ctx context.Context, project claim.ProjectID, root tree.Root, commit commitFunc) (bool, error) {
	for !root.IsEmpty() {
		checker, err := t.newChecker(project)
		if err != nil {
			return false, err
		}
		isStored, err := checker.checkTree(ctx, root)
		if errors.Is(err, errcode.Invalid) {
			return false, errors.Join(err, t.commitTransaction(t.index.NewIndexedBatch(), func(tx *transaction) error {
				_, err := tx.removeMissing(checker.project, root)
				return err
			}))
		}
		if !isStored {
			return false, errors.Join(err, checker.saveNodeStates())
		}
		update := &setUpdate{checker: checker, commit: commit}
		if err := update.commitTree(ctx, root); !errors.Is(err, errEpochChanged) {
			return err == nil, err
		}
	}
	return true, nil
}

// setUpdate adds the blobs of a stored tree to the content set, children first, so that every
// prefix of its batches leaves only true node states.
type setUpdate struct {
	*checker
	commit commitFunc
	rows   []parentRow
	// nodes get a resolved node state in the batch of rows.
	nodes map[tree.Root]bool
}

// commitTree adds root's descendants and then completes its missing-tree rows.
func (u *setUpdate) commitTree(ctx context.Context, root tree.Root) error {
	wasResolved, err := u.addDescendants(ctx, root)
	if err != nil {
		return err
	}
	if !wasResolved {
		u.addNodeState(root)
	}
	return u.commitRoots(root)
}

// commitRoots commits the collected rows, adds roots and completes their missing-tree rows.
func (u *setUpdate) commitRoots(roots ...tree.Root) error {
	t := u.tracker
	// completeTree reads its own changes.
	return u.commit(t.index.NewIndexedBatch(), func(tx *transaction) error {
		for _, root := range roots {
			wasMissing, err := t.completeTree(tx, u.project, root)
			if wasResolved := root.Depth > 0 && !u.nodes[root]; !wasMissing && !wasResolved && err == nil {
				err = t.insertIntoContentSet(tx, u.project.id, root.Ref[:])
			}
			if err != nil {
				return err
			}
		}
		return u.writeRows(tx)
	})
}

// addDescendants adds the blobs below root, unless it is a node that is already resolved.
func (u *setUpdate) addDescendants(ctx context.Context, root tree.Root) (wasResolved bool, err error) {
	if root.Depth == 0 || u.nodes[root] {
		return root.Depth > 0, nil
	}
	if nodeState, err := u.readNodeState(root); nodeState == resolved || err != nil {
		return true, err
	}
	children, err := u.project.trees.ReadChildren(root)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return false, err
	}
	if children == nil {
		return false, errEpochChanged
	}
	for _, child := range children {
		if err := u.addChild(ctx, child, root); err != nil {
			return false, err
		}
	}
	return false, nil
}

func (u *setUpdate) addChild(ctx context.Context, child, parent tree.Root) error {
	wasResolved, err := u.addDescendants(ctx, child)
	if len(u.rows) == maxBatchBlobs && err == nil {
		err = u.commit(u.tracker.index.NewBatch(), u.writeRows)
	}
	if u.rows = append(u.rows, encodeParentRow(child.Ref, parent.Ref)); !wasResolved {
		u.addNodeState(child)
	}
	return err
}

func (u *setUpdate) addNodeState(subtree tree.Root) {
	if subtree.Depth == 0 {
		return
	}
	if u.nodes == nil {
		u.nodes = map[tree.Root]bool{}
	}
	u.nodes[subtree] = true
}

// writeRows moves the collected rows and node states to tx.
func (u *setUpdate) writeRows(tx *transaction) error {
	if u.tracker.store.RemovalEpoch() != u.epoch {
		return errEpochChanged
	}
	rows := make([][]byte, len(u.rows))
	for index := range u.rows {
		rows[index] = u.rows[index][:]
	}
	slices.SortFunc(rows, bytes.Compare)
	err := tx.registerProject(u.project, u.epoch)
	for node := range u.nodes {
		err = errors.Join(err, u.writeNodeState(tx.batch, node, resolved))
	}
	u.rows = u.rows[:0]
	clear(u.nodes)
	return errors.Join(err, u.tracker.insertIntoContentSet(tx, u.project.id, slices.CompactFunc(rows, bytes.Equal)...))
}
