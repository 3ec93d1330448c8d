package fold

import (
	"cmp"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// MaxDepth is the maximum number of names in a path. Concurrent moves can nest entries more deeply, and
// those have no path until one of their ancestors is moved up.
const MaxDepth = 256

// relocateNode runs assign, which changes the location register of n, and repairs the hierarchy.
// It returns the cycle roots of the cycles that this dissolves and creates.
//
// Each node has one claimed parent, so a node is in at most one cycle, and a change to n can dissolve
// or create only a cycle through n. The steps keep the parent links acyclic throughout:
//
//  1. Link n to the root, and give the cycle root of its old cycle its claimed parent back.
//  2. If the new claimed parent descends from n, link the cycle's greatest member to the root.
//  3. Link n to its claimed parent, unless it is that member.
func (t *transaction) relocateNode(n *node, assign func()) (cycleRoots []blob.Ref) {
	oldParent, oldClaim := n.getClaimedParent(), n.getLocationClaim()
	assign()
	if n.getLocationClaim() == oldClaim {
		return nil
	}
	oldCycle := t.findCycle(n, oldParent)
	newParent := n.getClaimedParent()
	if oldCycle == nil && newParent == oldParent {
		return nil
	}
	t.linkNode(n, blob.Ref{})
	n.isCycleRoot = false
	for _, member := range oldCycle {
		if member.isCycleRoot {
			member.isCycleRoot = false
			t.linkNode(member, member.getClaimedParent())
			cycleRoots = append(cycleRoots, member.ref)
		}
	}
	if !newParent.IsZero() {
		if parent := t.loadNode(newParent); !parent.wasParent {
			t.markDirty(parent).wasParent = true
		}
	}
	if newCycle := t.findCycle(n, newParent); newCycle != nil {
		cycleRoot := slices.MaxFunc(newCycle, compareMoves)
		cycleRoot.isCycleRoot = true
		t.linkNode(cycleRoot, blob.Ref{})
		cycleRoots = append(cycleRoots, cycleRoot.ref)
	}
	if !n.isCycleRoot {
		t.linkNode(n, newParent)
	}
	return cycleRoots
}

func (n *node) getLocationClaim() blob.Ref {
	if !n.location.hasHeads() {
		return blob.Ref{}
	}
	return n.location.inline[0].Claim
}

func compareMoves(a, b *node) int {
	return cmp.Or(a.location.inline[0].Compare(&b.location.inline[0]), a.ref.Compare(b.ref))
}

// findCycle returns the members of the cycle that n is in if its claimed parent is parent, or nil.
// Every other cycle has a cycle root, so a walk that enters one ends on its second visit to that node.
func (t *transaction) findCycle(n *node, parent blob.Ref) []*node {
	if !n.wasParent {
		return nil
	}
	members, hasPassedCycleRoot := []*node{n}, false
	for parent != n.ref {
		if parent.IsZero() {
			return nil
		}
		ancestor := t.loadNode(parent)
		if ancestor.isCycleRoot && hasPassedCycleRoot {
			return nil
		}
		hasPassedCycleRoot = hasPassedCycleRoot || ancestor.isCycleRoot
		members, parent = append(members, ancestor), ancestor.getClaimedParent()
	}
	return members
}

func (t *transaction) linkNode(n *node, parent blob.Ref) {
	t.markDirty(n)
	if n.parent != parent && n.isListed() {
		t.countListedChild(n.parent, false)
		t.countListedChild(parent, true)
	}
	n.parent = parent
	for !n.parent.IsZero() {
		height := min(n.height+1, MaxDepth)
		if n = t.loadNode(n.parent); n.height >= height {
			break
		}
		t.markDirty(n).height = height
	}
}

// countListedChild adds or removes one listed child of parent, and continues upwards for as long as
// that changes whether a directory is listed.
func (t *transaction) countListedChild(parent blob.Ref, isAdded bool) {
	for !parent.IsZero() {
		n := t.modifyNode(parent)
		wasListed := n.isListed()
		if isAdded {
			n.listedChildCount++
		} else {
			n.listedChildCount--
		}
		if n.isListed() == wasListed {
			return
		}
		parent = n.parent
	}
}
