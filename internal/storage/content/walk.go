package content

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// TreeWalk holds the callbacks of WalkTree.
type TreeWalk struct {
	VisitBlob func(tree.Root) error
	// VisitUnreadable gets a node that is absent (errcode.Incomplete) or malformed (errcode.Invalid).
	VisitUnreadable func(node tree.Root, cause error) error
}

// ReadChildren returns the children of node, or nil if its blob is absent or damaged.
func (m *Manager) ReadChildren(node tree.Root) ([]tree.Root, error) {
	data, err := m.store.Read(node.Ref)
	if errors.Is(err, errcode.NotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return tree.DecodeNode(node, data)
}

// WalkTree visits the blobs of root, parents first. It enters a repeated subtree once.
func (m *Manager) WalkTree(ctx context.Context, root tree.Root, walk TreeWalk) error {
	return m.walkUnvisited(ctx, root, walk, map[tree.Root]bool{})
}

// walkUnvisited is WalkTree without the nodes in visitedNodes, which it extends.
func (m *Manager) walkUnvisited(ctx context.Context, root tree.Root, walk TreeWalk, visitedNodes map[tree.Root]bool) error {
	var walkSubtree func(tree.Root) error
	walkSubtree = func(subtree tree.Root) error {
		if visitedNodes[subtree] {
			return nil
		}
		if err := walk.VisitBlob(subtree); subtree.Depth == 0 || err != nil {
			return err
		}
		visitedNodes[subtree] = true
		children, err := m.ReadChildren(subtree)
		if children == nil && err == nil {
			return walk.VisitUnreadable(subtree, newIncompleteError(subtree))
		}
		if errors.Is(err, errcode.Invalid) {
			return walk.VisitUnreadable(subtree, err)
		}
		for err = errors.Join(err, ctx.Err()); err == nil && len(children) > 0; children = children[1:] {
			err = walkSubtree(children[0])
		}
		return err
	}
	if root.IsEmpty() {
		return nil
	}
	return walkSubtree(root)
}

// FindBlobs returns up to limit distinct blobs of root that isMatch accepts. It cannot look below an absent node.
func (m *Manager) FindBlobs(ctx context.Context, root tree.Root, limit int, isMatch func(blob.Ref) (bool, error)) (refs []blob.Ref, err error) {
	err = m.WalkTree(ctx, root, TreeWalk{
		VisitBlob: func(subtree tree.Root) error {
			if isMatch, err := isMatch(subtree.Ref); !isMatch || err != nil {
				return err
			}
			if !slices.Contains(refs, subtree.Ref) {
				refs = append(refs, subtree.Ref)
			}
			if len(refs) >= limit {
				return fs.SkipAll
			}
			return nil
		},
		VisitUnreadable: skipSubtree,
	})
	if errors.Is(err, fs.SkipAll) {
		err = nil
	}
	return refs, err
}

// CountStoredBytes returns how many of the bytes of root are stored. It reads the stored nodes, and counts
// nothing below one that is unreadable or malformed, as below an absent one.
func (m *Manager) CountStoredBytes(ctx context.Context, root tree.Root) (int64, error) {
	return m.sumStoredBytes(ctx, []tree.Root{root}, map[tree.Root]int64{})
}

// sumStoredBytes needs subtrees of equal depth. It remembers the result of each node in byteCounts.
func (m *Manager) sumStoredBytes(ctx context.Context, subtrees []tree.Root, byteCounts map[tree.Root]int64) (total int64, err error) {
	located, err := m.store.LocateBlobs(tree.ListRefs(subtrees))
	for index := 0; index < len(located) && err == nil; index++ {
		subtree := subtrees[index]
		byteCount, isKnown := byteCounts[subtree]
		switch {
		case isKnown || !located[index].IsPresent():
		case subtree.Depth == 0:
			byteCount = subtree.Size
		default:
			if children, readErr := m.ReadChildren(subtree); readErr == nil {
				byteCount, err = m.sumStoredBytes(ctx, children, byteCounts)
			}
			byteCounts[subtree] = byteCount
		}
		total += byteCount
	}
	return total, errors.Join(err, ctx.Err())
}

func skipSubtree(tree.Root, error) error { return nil }

// IsAwaited reports whether root lacks blobs, and each of them that it can name lies on a disk that may return soon.
// See store.LocatedBlob.IsAwaited.
func (m *Manager) IsAwaited(root tree.Root) bool {
	if !m.store.AwaitsDisk() {
		return false
	}
	hasAwaited, isVisited := false, map[tree.Root]bool{}
	for pending := [][]tree.Root{{root}}; len(pending) > 0; {
		subtrees := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		located, err := m.store.LocateBlobs(tree.ListRefs(subtrees))
		for index, result := range located {
			if hasAwaited = hasAwaited || result.IsAwaited(); !result.IsPresent() && !result.IsAwaited() {
				return false
			}
			if node := subtrees[index]; node.Depth > 0 && result.IsPresent() && !isVisited[node] {
				children, _ := m.ReadChildren(node) // The download finds the same defect.
				pending, isVisited[node] = append(pending, children), true
			}
		}
		if err != nil {
			return false
		}
	}
	return hasAwaited
}
