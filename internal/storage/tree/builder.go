package tree

import (
	"encoding/binary"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// These values determine node boundaries, so they are part of the stored format.
const (
	minFanOut       = 8
	boundaryDivisor = 57
)

// Builder arranges a sequence of chunks in a tree, in O(MaxFanOut * depth) memory.
//
// A node ends after a child whose ref starts with a 32-bit multiple of boundaryDivisor, once it has
// minFanOut children, and always at MaxFanOut; the mean is 64. Boundaries depend on content, so an
// insertion changes O(log n) nodes. In a run of equal chunks either every ref is a boundary or none
// is: MaxFanOut then bounds the node size, and minFanOut bounds the depth at 13.
type Builder struct {
	emitNode func(node Root, data []byte) error
	// levels[d] holds the subtrees of depth d that have no parent yet. The last level is never empty.
	levels [][]Root
	size   int64
}

// NewBuilder returns a builder that passes each node to emitNode, after the node's children.
// emitNode owns data.
func NewBuilder(emitNode func(node Root, data []byte) error) *Builder {
	return &Builder{emitNode: emitNode}
}

// AddChunk appends a non-empty chunk. The error is errcode.TooLarge past MaxFileSize.
func (b *Builder) AddChunk(chunk Root) error {
	if b.size += chunk.Size; b.size > MaxFileSize {
		return errcode.TooLarge.Errorf("file size exceeds the limit of %d bytes", MaxFileSize)
	}
	return b.addSubtree(chunk)
}

// Finish emits the remaining nodes and returns the root. A file of one chunk has no node.
func (b *Builder) Finish() (Root, error) {
	for depth := 0; depth < len(b.levels); depth++ {
		level := b.levels[depth]
		if depth == len(b.levels)-1 && len(level) == 1 {
			return level[0], nil
		}
		if len(level) > 0 {
			if err := b.finishNode(depth); err != nil {
				return Root{}, err
			}
		}
	}
	return GetEmptyRoot(), nil
}

func (b *Builder) addSubtree(subtree Root) error {
	depth := int(subtree.Depth)
	if depth == len(b.levels) {
		b.levels = append(b.levels, nil)
	}
	b.levels[depth] = append(b.levels[depth], subtree)
	childCount := len(b.levels[depth])
	isBoundary := binary.BigEndian.Uint32(subtree.Ref[:])%boundaryDivisor == 0
	if childCount == MaxFanOut || (isBoundary && childCount >= minFanOut) {
		return b.finishNode(depth)
	}
	return nil
}

func (b *Builder) finishNode(childDepth int) error {
	node, data := EncodeNode(b.levels[childDepth])
	b.levels[childDepth] = b.levels[childDepth][:0]
	if err := b.emitNode(node, data); err != nil {
		return err
	}
	return b.addSubtree(node)
}
