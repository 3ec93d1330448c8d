package plan

// When one side of a conflict is deleted or moved, the other gets the real name. A local change of a conflict copy that has
// got the real name is dropped, because it may be the opposite of another member's resolution. If one user changes
// both sides, the change of the copy therefore goes first. It would also remove a version with its bytes that was just saved under the real name.

// maxBlockerCount bounds the search for what a conflict copy waits for.
const maxBlockerCount = 32

// findChangedCopy returns a conflict copy of the recorded node whose local change is about to be published, or nil.
func (p *Planner) findChangedCopy(node *Node) *Node {
	if node.Synced.IsConflict {
		return nil
	}
	return p.Trees.FindInGroup(node.GetSyncedLocation(), func(other *Node) bool {
		return other.Synced != nil && other.Synced.IsConflict && other.Remote != nil && other.HasLocalChange() && p.canProceedWithout(other, node)
	})
}

// canProceedWithout reports whether node waits neither for excluded nor for the end of a fault, directly or not.
func (p *Planner) canProceedWithout(node, excluded *Node) bool {
	for count := 0; node != excluded && count < maxBlockerCount; count++ {
		wait := p.selectOperation(node).Wait
		if wait.Blocker == nil || wait.Blocker == node {
			return wait.Cause < CauseFault
		}
		node = wait.Blocker
	}
	return false
}
