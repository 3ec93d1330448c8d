package fold

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// node is the state of one permanode, except its tags and attributes. The zero ref is the root.
type node struct {
	ref blob.Ref

	location, content, movedContent, directory, deletedFrom, movedTo, merge, deletedWith register
	// derived is nil while each content head is a listed version.
	derived *derivedVersions

	// hasPurges is set once a purge or prune has named a version of the node.
	hasPurges   bool
	hiddenHeads []hiddenHead
	// nonce is nil until the claim that creates the permanode arrives.
	nonce []byte
	// listedChildCount counts the listed nodes whose parent this is.
	listedChildCount int64
	// metadataCount counts the tag and attribute registers that have a head.
	metadataCount int64
	// metadataDigest is the XOR of HashMetadata over those registers.
	metadataDigest uint64
	// contestedMetadataCount counts the attribute registers that have several heads, and the tags and attributes that may have outlived a removal.
	contestedMetadataCount int64
	// height is at least the number of levels below the node, up to MaxDepth. It never decreases.
	height int64
	tags   tagList
	// searchRow is one more than the number of the node's valid search row, or 0 if it has none.
	searchRow uint64
	// isCycleRoot marks the member of a cycle of locations that was moved last.
	isCycleRoot bool
	// wasParent is set once a primary location has pointed here. Only such a node can be in a cycle.
	wasParent bool
	// isSecondary marks a node that found its location occupied; its child key ends in its ref.
	isSecondary bool

	// parent is the parent under which the node is listed: the root for a cycle root or a node without a
	// location. These links never form a cycle. It is derived, not stored.
	parent blob.Ref
	// stored is what the derived rows said when the transaction loaded the node.
	stored  rowState
	isDirty bool
	// hasVersionChange is set while derived may be out of date.
	hasVersionChange bool
}

const (
	nodeHasNonce = 1 << iota
	nodeIsCycleRoot
	nodeWasParent
	nodeIsSecondary
	nodeHasDerivedVersions
	nodeHasPurges
)

func (n *node) listRegisters() [8]*register {
	return [...]*register{&n.location, &n.content, &n.movedContent, &n.directory, &n.deletedFrom, &n.movedTo, &n.merge, &n.deletedWith}
}

// findRegister returns nil for a tag or an attribute.
func (n *node) findRegister(key claim.Key) *register {
	switch key {
	case claim.KeyLocation:
		return &n.location
	case claim.KeyContent:
		return &n.content
	case claim.KeyMovedContent:
		return &n.movedContent
	case claim.KeyDirectory:
		return &n.directory
	case KeyDeletedFrom:
		return &n.deletedFrom
	case KeyDeletedWith:
		return &n.deletedWith
	case KeyMovedTo:
		return &n.movedTo
	case claim.KeyMerge:
		return &n.merge
	}
	return nil
}

// getPrimaryVersion returns nil unless the node is a listed file.
func (n *node) getPrimaryVersion() *Head {
	switch {
	case n.derived != nil && n.derived.count == 0:
		return nil
	case n.derived != nil:
		return &n.derived.primary
	case n.content.hasHeads():
		return &n.content.inline[0]
	case n.movedContent.hasHeads():
		return &n.movedContent.inline[0]
	}
	return nil
}

func (n *node) hasSeveralVersions() bool {
	if n.derived != nil {
		return n.derived.count > 1
	}
	return n.content.countHeads() > 1
}

func (n *node) isListed() bool {
	return n.listedChildCount > 0 || n.directory.hasHeads() || n.getPrimaryVersion() != nil
}

// isDeletedDuringMove reports whether the node is a deleted directory that is not where its deleter saw it.
func (n *node) isDeletedDuringMove() bool {
	return n.deletedFrom.hasHeads() && n.location.hasHeads() && !n.directory.hasHeads() &&
		!bytes.Equal(n.deletedFrom.getPrimaryValue(), n.location.getPrimaryValue())
}

// getClaimedParent returns the parent in the primary location, or the root if there is none.
func (n *node) getClaimedParent() blob.Ref {
	if !n.location.hasHeads() {
		return blob.Ref{}
	}
	return blob.Ref(n.location.getPrimaryValue())
}

func (n *node) getListedLocation() claim.Location {
	if !n.location.hasHeads() {
		return claim.Location{Name: FormatOrphanName(n.ref)}
	}
	name := formatListedName(n.location.getPrimaryValue()[blob.RefSize:], n.ref)
	if n.isCycleRoot {
		name = FormatConflictName(name, n.ref)
	}
	return claim.Location{Parent: n.parent, Name: name}
}

func appendNode(buffer []byte, n *node) []byte {
	buffer = append(buffer, selectFlag(nodeHasNonce, n.nonce != nil)|selectFlag(nodeIsCycleRoot, n.isCycleRoot)|
		selectFlag(nodeWasParent, n.wasParent)|selectFlag(nodeIsSecondary, n.isSecondary)|selectFlag(nodeHasDerivedVersions, n.derived != nil)|
		selectFlag(nodeHasPurges, n.hasPurges))
	buffer = binary.AppendUvarint(append(buffer, n.nonce...), uint64(n.listedChildCount))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(n.metadataCount)), n.searchRow)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, n.metadataDigest), uint64(n.contestedMetadataCount))
	buffer = codec.AppendBytes(binary.AppendUvarint(buffer, uint64(n.height)), n.tags)
	for _, r := range n.listRegisters() {
		buffer = appendRegister(buffer, r)
	}
	if n.hasPurges {
		buffer = appendHiddenHeads(buffer, n.hiddenHeads)
	}
	if n.derived != nil {
		buffer = appendHead(binary.AppendUvarint(buffer, uint64(n.derived.count)), &n.derived.primary)
	}
	return buffer
}

// decodeNode fills n, which then aliases encoded.
func decodeNode(n *node, encoded []byte) error {
	decoder := codec.NewDecoder(encoded)
	flags := decoder.ReadUint8()
	n.isCycleRoot, n.wasParent, n.isSecondary = flags&nodeIsCycleRoot != 0, flags&nodeWasParent != 0, flags&nodeIsSecondary != 0
	if flags&nodeHasNonce != 0 {
		n.nonce = decoder.ReadFixed(len(claim.Nonce{}))
	}
	n.listedChildCount, n.metadataCount = decoder.ReadBounded(math.MaxInt64), decoder.ReadBounded(math.MaxInt64)
	n.searchRow, n.metadataDigest, n.contestedMetadataCount = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadBounded(math.MaxInt64)
	n.height, n.tags = decoder.ReadBounded(MaxDepth), tagList(decoder.ReadBytes())
	for _, r := range n.listRegisters() {
		*r = readRegister(decoder)
	}
	if n.hasPurges = flags&nodeHasPurges != 0; n.hasPurges {
		n.hiddenHeads = readHiddenHeads(decoder)
	}
	if flags&nodeHasDerivedVersions != 0 {
		n.derived = &derivedVersions{count: int(decoder.ReadBounded(math.MaxInt32)), primary: readHead(decoder)}
	}
	if n.location.hasHeads() && len(n.location.getPrimaryValue()) <= blob.RefSize {
		decoder.Fail("location has no name")
	} else if !n.isCycleRoot {
		n.parent = n.getClaimedParent()
	}
	return decoder.Finish()
}

func (r *reader) readNode(permanode blob.Ref) *node {
	return r.decodeNodeRow(permanode, r.readRow(r.buildNodeKey(tableNodes, permanode)))
}

// decodeNodeRow returns an empty node for an absent row, and after an error.
func (r *reader) decodeNodeRow(permanode blob.Ref, encoded []byte) *node {
	n := &node{ref: permanode}
	if encoded != nil {
		if r.recordError(decodeNode(n, encoded)); r.err != nil {
			*n = node{ref: permanode}
		}
	}
	return n
}
