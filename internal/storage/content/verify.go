package content

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// VerifyTree reads and hashes every blob of root. The error is errcode.Incomplete if one is absent
// or damaged. A collection that is already running keeps the verified blobs. The bytes may come from
// the page cache; VerifyOnMedium is for statements about the disk.
func (m *Manager) VerifyTree(ctx context.Context, root tree.Root) error {
	chunks := m.newChunkLoader(func(*segment) error { return ctx.Err() })
	err := m.WalkTree(ctx, root, TreeWalk{
		VisitBlob: func(subtree tree.Root) error {
			if m.Observer().AddBlobBeforeRead(subtree.Ref); subtree.Depth > 0 {
				return nil
			}
			return chunks.addChunk(subtree)
		},
		VisitUnreadable: func(_ tree.Root, cause error) error { return cause },
	})
	return chunks.finish(chunks.current, err)
}

const (
	// verificationBatchSize is the number of blobs that the store reads in pack order.
	verificationBatchSize = 4096
	// maxRememberedBlobs bounds the memory with which VerifyOnMedium recognizes a repeated blob, to about 80 MB.
	maxRememberedBlobs = 1 << 20
)

// VerifyOnMedium reads and hashes the blobs of roots past the page cache, and reports for each root whether
// all are intact. It hashes a blob that several of them share once. roots must be well-formed.
func (m *Manager) VerifyOnMedium(ctx context.Context, roots []tree.Root) (isIntact []bool, err error) {
	var pending []blob.Ref
	isQueued, hasFailed, visitedNodes := map[blob.Ref]struct{}{}, map[blob.Ref]bool{}, map[tree.Root]bool{}
	verifyPending := func() error {
		failed, err := m.store.VerifyBlobs(ctx, pending)
		for _, ref := range failed {
			hasFailed[ref] = true
		}
		if pending = pending[:0]; len(isQueued) >= maxRememberedBlobs {
			clear(isQueued)
			clear(visitedNodes)
		}
		return err
	}
	walk := TreeWalk{
		VisitBlob: func(subtree tree.Root) error {
			if _, isRepeated := isQueued[subtree.Ref]; !isRepeated {
				isQueued[subtree.Ref], pending = struct{}{}, append(pending, subtree.Ref)
			}
			if len(pending) < verificationBatchSize {
				return nil
			}
			return verifyPending()
		},
		VisitUnreadable: func(node tree.Root, _ error) error {
			hasFailed[node.Ref] = true
			return nil
		},
	}
	for _, root := range roots {
		if err := m.walkUnvisited(ctx, root, walk, visitedNodes); err != nil {
			return nil, err
		}
	}
	if err := verifyPending(); err != nil {
		return nil, err
	}
	return m.findIntactTrees(ctx, roots, hasFailed)
}

func (m *Manager) findIntactTrees(ctx context.Context, roots []tree.Root, hasFailed map[blob.Ref]bool) (isIntact []bool, err error) {
	isIntact = make([]bool, len(roots))
	for index, root := range roots {
		var failed []blob.Ref
		if len(hasFailed) > 0 {
			if failed, err = m.FindBlobs(ctx, root, 1, func(ref blob.Ref) (bool, error) { return hasFailed[ref], nil }); err != nil {
				return nil, err
			}
		}
		isIntact[index] = len(failed) == 0
	}
	return isIntact, nil
}
