package reconcile

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// view is one state of a set together with its trie. It caches the last node read at each depth and the
// last leaf, so queries in ascending order read each once.
type view struct {
	set  *Set
	root subtree
	// keySnapshot precedes the refresh that wrote the nodes in nodeSnapshot.
	keySnapshot, nodeSnapshot *pebble.Snapshot
	cursor                    memberCursor

	ancestors    []*cachedNode
	leaf         keyList
	leafScope    prefix
	isLeafLoaded bool
}

type cachedNode struct {
	path     prefix
	children node
}

// openView refreshes the trie and returns the current state of the set.
func (s *Set) openView() (*view, error) {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	snapshot := s.db.NewSnapshot()
	if err := s.refreshLocked(context.Background(), snapshot); err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	return s.newView(s.root, snapshot, s.db.NewSnapshot()), nil
}

func (s *Set) newView(root subtree, keySnapshot, nodeSnapshot *pebble.Snapshot) *view {
	return &view{
		set: s, root: root, keySnapshot: keySnapshot, nodeSnapshot: nodeSnapshot,
		cursor: memberCursor{set: s, reader: keySnapshot},
		leaf:   keyList{keySize: s.keySize},
	}
}

// shareSnapshots returns the same state for another goroutine, which closes only the result's cursor.
func (v *view) shareSnapshots() *view { return v.set.newView(v.root, v.keySnapshot, v.nodeSnapshot) }

// Close releases the snapshots.
func (v *view) Close() error {
	return errors.Join(v.cursor.Close(), v.keySnapshot.Close(), v.nodeSnapshot.Close())
}

// summarizeRange returns the subtree of the keys in scope, whose length need not be whole digits.
func (v *view) summarizeRange(scope prefix) (subtree, error) {
	current, currentScope := v.root, prefix{}
	for depth := 0; current.isNode(); depth++ {
		path := current.path
		if scope.containsRange(path) {
			return current, nil
		}
		if !path.containsRange(scope) {
			return subtree{}, nil
		}
		children, err := v.loadNode(depth, path)
		if err != nil {
			return subtree{}, err
		}
		digit := scope.getDigit(path.length, digitBits)
		if freeBits := path.length + digitBits - scope.length; freeBits > 0 {
			if union, isHashed := mergeSubtrees(path, children[digit:digit+1<<freeBits]); isHashed {
				return union, nil
			}
			return v.hashKeys(scope, scope)
		}
		current, currentScope = children[digit], path.extend(digit, digitBits)
	}
	if current.count == 0 || currentScope == scope {
		return current, nil
	}
	return v.hashKeys(currentScope, scope)
}

// hashKeys returns the subtree of scope, which is part of leafScope.
func (v *view) hashKeys(leafScope, scope prefix) (subtree, error) {
	keys, err := v.loadKeys(leafScope)
	return summarizeLeaf(keys.selectRange(scope)), err
}

func (v *view) loadNode(depth int, path prefix) (*node, error) {
	if depth < len(v.ancestors) && v.ancestors[depth].path == path {
		return &v.ancestors[depth].children, nil
	}
	loaded := &cachedNode{path: path}
	isFound, err := v.set.readSubtrees(v.nodeSnapshot, encodeNodeKey(path), loaded.children[:])
	if err != nil {
		return nil, err
	}
	if !isFound {
		return nil, fmt.Errorf("index lacks the trie node with digits %x", encodeNodeKey(path))
	}
	v.ancestors = append(v.ancestors[:depth], loaded)
	return &loaded.children, nil
}

// loadKeys returns the keys of a scope that has at most leafCapacity. They are valid until the next query.
func (v *view) loadKeys(scope prefix) (keyList, error) {
	if v.isLeafLoaded && v.leafScope.containsRange(scope) {
		return v.leaf.selectRange(scope), nil
	}
	v.leaf.data = v.leaf.data[:0]
	err := v.cursor.seekInterval(scope.toInterval(v.set.keySize))
	if err == nil {
		err = v.cursor.fillList(&v.leaf, leafCapacity)
	}
	v.leafScope, v.isLeafLoaded = scope, err == nil
	return v.leaf, err
}

// narrowRange returns the longest common prefix of the two or more keys in scope, whose subtree is given.
func (v *view) narrowRange(scope prefix, keys subtree) (prefix, error) {
	if !keys.isNode() {
		list, err := v.loadKeys(scope)
		if err != nil {
			return scope, err
		}
		return findCommonPrefix(list.getKey(0), list.getKey(list.countKeys()-1)), nil
	}
	if scope.containsRange(keys.path) {
		scope = keys.path
	}
	// The keys differ in the digit after the path, so this takes at most digitBits iterations.
	for {
		lowerHalf, err := v.summarizeRange(scope.extend(0, 1))
		switch {
		case err != nil:
			return scope, err
		case lowerHalf.count == keys.count:
			scope = scope.extend(0, 1)
		case lowerHalf.count == 0:
			scope = scope.extend(1, 1)
		default:
			return scope, nil
		}
	}
}
