package tree

import (
	"encoding/binary"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// MaxFanOut is the maximum number of children of a node.
	MaxFanOut = 512
	// nodeMagic starts every node. Its last byte is the format version.
	nodeMagic = "PMT\x01"
)

// GetEmptyRoot returns the tree of the empty file. It is always complete and is never stored.
func GetEmptyRoot() Root { return ComputeChunkRoot(nil) }

// IsEmpty reports whether r is the tree of the empty file.
func (r Root) IsEmpty() bool { return r.Size == 0 && r == GetEmptyRoot() }

// ComputeChunkRoot returns the depth-0 tree of one chunk.
func ComputeChunkRoot(chunk []byte) Root {
	return Root{Ref: blob.ComputeRef(chunk), Size: int64(len(chunk))}
}

// EncodeNode returns the node above children, which are one or more trees of equal depth.
func EncodeNode(children []Root) (parent Root, data []byte) {
	parent.Depth = children[0].Depth + 1
	data = make([]byte, 0, len(nodeMagic)+1+len(children)*(blob.RefSize+4))
	data = append(append(data, nodeMagic...), parent.Depth)
	for _, child := range children {
		data = binary.AppendUvarint(append(data, child.Ref[:]...), uint64(child.Size))
		parent.Size += child.Size
	}
	parent.Ref = blob.ComputeRef(data)
	return parent, data
}

// DecodeNode returns the children of parent, given the blob that parent.Ref names. The error is
// errcode.Invalid unless the node has parent's depth and 1 to MaxFanOut children whose sizes are
// positive and sum to parent.Size.
func DecodeNode(parent Root, data []byte) ([]Root, error) {
	decoder := codec.NewDecoder(data)
	if magic := decoder.ReadFixed(len(nodeMagic)); string(magic) != nodeMagic {
		decoder.Fail(fmt.Sprintf("header %q is not %q", magic, nodeMagic))
	}
	if depth := decoder.ReadUint8(); depth != parent.Depth || depth == 0 || depth > MaxDepth {
		decoder.Fail(fmt.Sprintf("depth is %d, expected %d in the range 1 to %d", depth, parent.Depth, MaxDepth))
	}
	maxChildSize := MaxFileSize
	if parent.Depth == 1 {
		maxChildSize = blob.MaxSize
	}
	children := make([]Root, 0, min(decoder.Len()/(blob.RefSize+1), MaxFanOut))
	var totalSize int64
	for decoder.Len() > 0 {
		child := Root{Ref: decoder.ReadRef(), Depth: parent.Depth - 1, Size: decoder.ReadBounded(maxChildSize)}
		if child.Size == 0 || len(children) == MaxFanOut {
			decoder.Fail(fmt.Sprintf("child %d is empty or exceeds the fan-out limit of %d", len(children), MaxFanOut))
		}
		children = append(children, child)
		totalSize += child.Size
	}
	if totalSize != parent.Size || totalSize == 0 || totalSize > MaxFileSize {
		decoder.Fail(fmt.Sprintf("child sizes sum to %d, expected %d in the range 1 to %d", totalSize, parent.Size, MaxFileSize))
	}
	if err := decoder.Finish(); err != nil {
		return nil, errcode.Invalid.Errorf("tree node %s: %w", parent.Ref, err)
	}
	return children, nil
}

// ValidateChunk returns errcode.Invalid unless root describes data, the blob that root.Ref names.
// It does not hash data.
func ValidateChunk(root Root, data []byte) error { return ValidateChunkSize(root, len(data)) }

// ValidateChunkSize is ValidateChunk for a caller that knows only the blob's size.
func ValidateChunkSize(root Root, size int) error {
	if root.Depth != 0 || root.Size != int64(size) {
		return errcode.Invalid.Errorf("chunk %s has %d bytes, but its tree states %d bytes at depth %d", root.Ref, size, root.Size, root.Depth)
	}
	return nil
}
