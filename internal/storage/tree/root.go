// Package tree cuts files into content-defined chunks and arranges the chunks in Merkle trees.
package tree

import (
	"encoding/binary"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// MaxFileSize is the maximum length of a file in bytes.
	MaxFileSize int64 = 16 << 40
	// MaxDepth is the maximum number of node levels above the chunks.
	MaxDepth = 16
)

// Root identifies a tree or a subtree. At depth 0, Ref names a chunk; above, a tree node.
type Root struct {
	Ref   blob.Ref
	Depth uint8
	// Size is the number of file bytes below Ref.
	Size int64
}

// AppendRoot appends the binary encoding of root, which starts with its ref.
func AppendRoot(buffer []byte, root Root) []byte {
	return binary.AppendUvarint(append(append(buffer, root.Ref[:]...), root.Depth), uint64(root.Size))
}

// ReadRoot reads a value written by AppendRoot and enforces MaxDepth and MaxFileSize.
func ReadRoot(decoder *codec.Decoder) Root {
	return Root{Ref: decoder.ReadRef(), Depth: uint8(decoder.ReadBounded(MaxDepth)), Size: decoder.ReadBounded(MaxFileSize)}
}

// ListRefs returns the ref of each of roots.
func ListRefs(roots []Root) []blob.Ref {
	refs := make([]blob.Ref, len(roots))
	for index, root := range roots {
		refs[index] = root.Ref
	}
	return refs
}
