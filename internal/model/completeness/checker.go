package completeness

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// completeness is what a node state says about a node's subtree. Chunks have no node states: the store's
// location row already says whether one is present.
//
// A node state carries the store's removal epoch from before the walk that made it. The store raises the
// epoch in the index batch that removes a blob, so no crash can keep a removal and leave older
// node states valid. An older node state counts again only if it says resolved, and a reindex has since found
// every blob of the project's content set present; otherwise the reindex deletes the node states.
type completeness uint8

const (
	unknown completeness = iota
	// stored means that every blob of the subtree is in the store.
	stored
	// resolved means that they are also in the project's content set.
	resolved
)

// maxUnsavedNodeStates bounds the memory of a walk.
const maxUnsavedNodeStates = 1024

// checker determines the completeness of a project's trees as of one removal epoch.
type checker struct {
	tracker *Tracker
	project *projectState
	epoch   uint64
	// unsaved holds the subtrees that were found stored and have no node state yet. With the node states, it
	// makes a walk visit a repeated subtree once.
	unsaved map[tree.Root]struct{}
}

func (t *Tracker) newChecker(id claim.ProjectID) (*checker, error) {
	project, err := t.loadProject(id)
	return &checker{tracker: t, project: project, epoch: t.store.RemovalEpoch()}, err
}

// IsComplete reports whether every blob of root, which may be any subtree, is stored. A malformed
// tree is never complete.
func (t *Tracker) IsComplete(project claim.ProjectID, root tree.Root) (bool, error) {
	checker, err := t.newChecker(project)
	if err != nil {
		return false, err
	}
	isComplete, err := checker.checkTree(context.Background(), root)
	if err != nil && !errors.Is(err, errcode.Invalid) {
		return false, err
	}
	return isComplete, checker.saveNodeStates()
}

// AreComplete is IsComplete for each of roots. It looks the one-chunk files up together.
func (t *Tracker) AreComplete(project claim.ProjectID, roots []tree.Root) ([]bool, error) {
	isChunk := func(root tree.Root) bool { return root.Depth == 0 && root.Size > 0 }
	chunks := slices.DeleteFunc(slices.Clone(roots), func(root tree.Root) bool { return !isChunk(root) })
	located, err := t.store.ForProject(project).LocateBlobs(tree.ListRefs(chunks))
	results := make([]bool, len(roots))
	for index := 0; index < len(roots) && err == nil; index++ {
		if root := roots[index]; isChunk(root) {
			results[index], located = located[0].IsPresent() && int64(located[0].Size()) == root.Size, located[1:]
		} else {
			results[index], err = t.IsComplete(project, root)
		}
	}
	return results, err
}

func (c *checker) checkChunk(chunk tree.Root) (isStored bool, err error) {
	if chunk.IsEmpty() {
		return true, nil
	}
	size, isPresent, err := c.project.store.Stat(chunk.Ref)
	if isPresent && err == nil {
		err = tree.ValidateChunkSize(chunk, size)
	}
	return isPresent && err == nil, err
}

// checkTree walks root up to its first absent blob.
func (c *checker) checkTree(ctx context.Context, root tree.Root) (isStored bool, err error) {
	if root.Depth == 0 {
		return c.checkChunk(root)
	}
	if _, isVisited := c.unsaved[root]; isVisited {
		return true, nil
	}
	if nodeState, err := c.readNodeState(root); nodeState != unknown || err != nil {
		return err == nil, err
	}
	children, err := c.project.trees.ReadChildren(root)
	if err := errors.Join(err, ctx.Err()); children == nil || err != nil {
		return false, err
	}
	c.tracker.Observer().QueueArrivedNode(root)
	if isStored, err := c.checkChildren(ctx, children); !isStored {
		return false, err
	}
	if len(c.unsaved) == maxUnsavedNodeStates {
		if err := c.saveNodeStates(); err != nil {
			return false, err
		}
	}
	if c.unsaved == nil {
		c.unsaved = map[tree.Root]struct{}{}
	}
	c.unsaved[root] = struct{}{}
	return true, nil
}

// checkChildren is checkTree for the children of one node, which have equal depths.
func (c *checker) checkChildren(ctx context.Context, children []tree.Root) (isStored bool, err error) {
	if children[0].Depth > 0 {
		for _, child := range children {
			if isStored, err := c.checkTree(ctx, child); !isStored {
				return false, err
			}
		}
		return true, nil
	}
	located, err := c.project.store.LocateBlobs(tree.ListRefs(children))
	for index := 0; index < len(located) && err == nil; index++ {
		if !located[index].IsPresent() {
			return false, nil
		}
		err = tree.ValidateChunkSize(children[index], located[index].Size())
	}
	return err == nil, err
}

func (c *checker) readNodeState(node tree.Root) (completeness, error) {
	if !c.project.store.MayContain(node.Ref) {
		return unknown, nil
	}
	// A reindex deletes stale node states before it finishes, so its state is read before the node state.
	isReindexed := c.project.isReindexed(c.epoch)
	value, isPresent, err := indexrow.Read(c.tracker.index, encodeTreeKey(tableCompleteness, c.project.id, node))
	if !isPresent {
		return unknown, err
	}
	decoder := codec.NewDecoder(value)
	nodeState, epoch := completeness(decoder.ReadUint8()), decoder.ReadUvarint()
	if epoch == c.epoch || (nodeState == resolved && isReindexed) {
		return nodeState, decoder.Finish()
	}
	return unknown, nil
}

func (c *checker) writeNodeState(batch *pebble.Batch, node tree.Root, nodeState completeness) error {
	return batch.Set(encodeTreeKey(tableCompleteness, c.project.id, node), binary.AppendUvarint([]byte{byte(nodeState)}, c.epoch), nil)
}

// saveNodeStates needs no lock: if it replaces a concurrent resolved node state, that subtree is resolved again.
func (c *checker) saveNodeStates() error {
	if len(c.unsaved) == 0 {
		return nil
	}
	batch := c.tracker.index.NewBatch()
	defer batch.Close()
	for node := range c.unsaved {
		if err := c.writeNodeState(batch, node, stored); err != nil {
			return err
		}
	}
	clear(c.unsaved)
	return batch.Commit(pebble.NoSync)
}
