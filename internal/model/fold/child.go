package fold

import (
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Child is one permanode in a directory. It has all that a listing needs in the common case, so a
// page is one sequential scan.
type Child struct {
	Permanode blob.Ref
	// Name is the real name, or the derived name of an orphan or a cycle root.
	Name string
	// Primary is the primary version of a listed file. Otherwise its Value is nil.
	Primary Head
	flags   byte
	tags    tagList
}

const (
	childIsFile = 1 << iota
	childHasOneHead
	childHasOtherVersions
	childHasChildren
	childHasMetadata
	childIsOrphan
	childIsCycleRoot
	childIsDeleted
)

// IsDeleted reports whether the child is in the set Deleted.
func (c *Child) IsDeleted() bool { return c.flags&childIsDeleted != 0 }

// IsFile reports whether the child is, or before its deletion was, a file or a symlink.
func (c *Child) IsFile() bool { return c.flags&childIsFile != 0 }

// HasOtherVersions reports whether the file has versions besides Primary.
func (c *Child) HasOtherVersions() bool { return c.flags&childHasOtherVersions != 0 }

// HasOneHead reports whether Primary is a content head, and superseding it deletes the file.
func (c *Child) HasOneHead() bool { return c.flags&childHasOneHead != 0 }

// HasChildren reports whether the permanode has a listed child.
func (c *Child) HasChildren() bool { return c.flags&childHasChildren != 0 }

// HasMetadata reports whether the permanode has a tag or an attribute.
func (c *Child) HasMetadata() bool { return c.flags&childHasMetadata != 0 }

// IsOrphan reports whether the permanode is listed in the root because it has no location.
func (c *Child) IsOrphan() bool { return c.flags&childIsOrphan != 0 }

// IsCycleRoot reports whether the permanode is listed in the root to break a cycle.
func (c *Child) IsCycleRoot() bool { return c.flags&childIsCycleRoot != 0 }

// GetRoot returns the root directory. Its flags are conservative, because the root has no child row.
func GetRoot() Child { return Child{flags: childHasChildren | childHasMetadata} }

// rowState determines the rows that are derived from a node. They are rewritten only if it changes.
type rowState struct {
	// table is tableChildren, tableDeletedChildren, or 0 if the node has no child row.
	table        byte
	flags        byte
	isCandidate  bool
	tags         tagList
	location     claim.Location
	primaryClaim blob.Ref
	// isMovedContent and isMerge tell which operation of primaryClaim is the primary version.
	isMovedContent, isMerge bool
}

func (n *node) computeRowState() (state rowState) {
	primary := n.getPrimaryVersion()
	isFile := primary != nil
	switch {
	case n.isListed():
		state.table = tableChildren
		state.isCandidate = n.isSecondary || n.isCycleRoot || !n.location.hasHeads() || n.content.countHeads() > 1 ||
			n.location.countHeads() > 1 || n.contestedMetadataCount > 0 || (n.parent.IsZero() && n.height == MaxDepth)
	case n.location.hasHeads():
		state.table = tableDeletedChildren
		isFile = n.content.hasRecords || n.movedContent.hasRecords
	default:
		state.isCandidate = n.ref.IsZero() && n.contestedMetadataCount > 0
		return state
	}
	state.isCandidate = state.isCandidate || n.isDeletedDuringMove() || n.isChangedDuringTransfer() || n.mayHaveLostDelete() || n.mayHaveUnseenMetadata() || n.isDeletedRepeatedly()
	state.location, state.tags = n.getListedLocation(), n.tags
	if primary != nil {
		state.primaryClaim, state.isMovedContent, state.isMerge = primary.Claim, !n.content.hasHeads(), primary.IsMerge()
	}
	hasOneHead := n.content.countHeads() == 1 && !n.movedContent.hasHeads() && !n.directory.hasHeads()
	state.flags = selectFlag(childIsFile, isFile) | selectFlag(childHasOneHead, hasOneHead) |
		selectFlag(childHasOtherVersions, n.hasSeveralVersions()) | selectFlag(childHasChildren, n.listedChildCount > 0) |
		selectFlag(childHasMetadata, n.metadataCount > 0) | selectFlag(childIsOrphan, !n.location.hasHeads()) |
		selectFlag(childIsCycleRoot, n.isCycleRoot) | selectFlag(childIsDeleted, state.table == tableDeletedChildren)
	return state
}

func (s *rowState) hasSameKey(other *rowState) bool {
	return s.table == other.table && s.location == other.location
}

func (s *rowState) hasSameSearchRow(other *rowState) bool {
	const mask = childIsFile | childHasOtherVersions
	return s.table == other.table && s.location.Name == other.location.Name && s.primaryClaim == other.primaryClaim &&
		s.isMovedContent == other.isMovedContent && s.isMerge == other.isMerge && s.flags&mask == other.flags&mask
}

// buildChildKey omits the permanode for the first listed node at a location. One point lookup, which
// Bloom filters answer, then tells whether a location is occupied; a range seek would read every level.
func (r *reader) buildChildKey(n *node, state *rowState) []byte {
	key := r.buildChildPrefix(state.table, state.location)
	if n.isSecondary || state.table == tableDeletedChildren {
		key = append(key, n.ref[:]...)
	}
	return key
}

// writeNodes writes the changed nodes and their derived rows. It vacates all old locations first, so
// that a node that replaces another in one transaction does not become secondary.
func (t *transaction) writeNodes() {
	states := make([]rowState, len(t.dirtyNodes))
	for index, n := range t.dirtyNodes {
		states[index] = n.computeRowState()
		if n.stored.table != 0 && !states[index].hasSameKey(&n.stored) {
			t.queueReadableRow(t.buildChildKey(n, &n.stored), nil)
		}
	}
	search := searchWriter{transaction: t}
	for index, n := range t.dirtyNodes {
		if state := &states[index]; *state != n.stored {
			t.writeChild(n, state)
			t.writeCandidate(n, state)
			if !state.hasSameSearchRow(&n.stored) {
				search.replaceRow(n, state)
			}
		}
		t.queueRow(t.buildNodeKey(tableNodes, n.ref), appendNode(t.valueBuffer[:0], n))
	}
	search.writeTail()
}

// writeChild writes the child row, and updates state if the node becomes or ceases to be secondary.
func (t *transaction) writeChild(n *node, state *rowState) {
	if !state.hasSameKey(&n.stored) {
		isSecondary := state.table == tableChildren && t.readQueuedRow(t.buildChildPrefix(tableChildren, state.location)) != nil
		if isSecondary != n.isSecondary {
			n.isSecondary = isSecondary
			*state = n.computeRowState()
		}
	}
	if state.table == 0 {
		return
	}
	value := codec.AppendBytes(append(append(t.valueBuffer[:0], state.flags), n.ref[:]...), n.tags)
	if primary := n.getPrimaryVersion(); primary != nil {
		listed := *primary
		listed.ancestry = nil
		value = appendHead(value, &listed)
	}
	t.queueReadableRow(t.buildChildKey(n, state), value)
}

func (t *transaction) writeCandidate(n *node, state *rowState) {
	if key := t.buildNodeKey(tableConflictCandidates, n.ref); state.isCandidate && !n.stored.isCandidate {
		t.setRow(key, nil)
	} else if !state.isCandidate && n.stored.isCandidate {
		t.deleteRow(key)
	}
}

func (r *reader) decodeChild(name string, value []byte) Child {
	decoder := codec.NewDecoder(value)
	child := Child{Name: name, flags: decoder.ReadUint8(), Permanode: decoder.ReadRef(), tags: tagList(decoder.ReadBytes())}
	if decoder.Len() > 0 {
		child.Primary = r.decodeHeadBody(decoder.ReadRef(), decoder.ReadFixed(decoder.Len()))
	}
	r.recordError(decoder.Finish())
	return child
}
