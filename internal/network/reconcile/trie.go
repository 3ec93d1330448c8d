package reconcile

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// These constants define the hash of a set, so they are part of the wire format.
const (
	digitBits    = 4
	radix        = 1 << digitBits
	leafCapacity = 128

	leafTag = 0
	nodeTag = 1
)

// rootRowKey is the key of the root's row in the node table. A node's key has one digit in each byte.
const rootRowKey = "\xfe"

// subtree describes a set of keys, and depends on nothing but those keys. Up to leafCapacity keys are
// a leaf, which is not stored. More are a node that splits them at the first digit in which they differ.
type subtree struct {
	count int64
	hash  blob.Ref
	// path is the longest common prefix of a node's keys, in whole digits. It is zero for a leaf.
	path prefix
}

func (s *subtree) isNode() bool { return s.count > leafCapacity }

// node holds one subtree for each value of the digit after the node's path.
type node [radix]subtree

func summarizeLeaf(keys keyList) subtree {
	result := subtree{count: int64(keys.countKeys())}
	if result.count > 0 {
		hasher := sha256.New()
		hasher.Write([]byte{leafTag})
		hasher.Write(keys.data)
		hasher.Sum(result.hash[:0])
	}
	return result
}

// mergeSubtrees returns the union of children of the node at path. If isHashed is false, the union is
// a leaf that the caller must hash from its keys.
func mergeSubtrees(path prefix, children []subtree) (union subtree, isHashed bool) {
	input := append(make([]byte, 0, 1+radix*blob.RefSize), nodeTag)
	var last subtree
	for _, child := range children {
		if child.count > 0 {
			union.count += child.count
			input = append(input, child.hash[:]...)
			last = child
		}
	}
	if union.count == last.count {
		return last, true
	}
	if !union.isNode() {
		return union, false
	}
	return subtree{count: union.count, hash: sha256.Sum256(input), path: path}, true
}

func encodeNodeKey(path prefix) []byte {
	key := make([]byte, path.length/digitBits)
	for index := range key {
		key[index] = byte(path.getDigit(index*digitBits, digitBits))
	}
	return key
}

func appendSubtrees(buffer []byte, subtrees []subtree) []byte {
	for _, entry := range subtrees {
		buffer = binary.AppendUvarint(buffer, uint64(entry.count))
		if entry.count > 0 {
			buffer = append(buffer, entry.hash[:]...)
		}
		if entry.isNode() {
			buffer = binary.AppendUvarint(buffer, uint64(entry.path.length))
			buffer = append(buffer, entry.path.data[:(entry.path.length+7)/8]...)
		}
	}
	return buffer
}

// decodeSubtrees is the inverse of appendSubtrees.
func decodeSubtrees(data []byte, keySize int, subtrees []subtree) error {
	decoder := codec.NewDecoder(data)
	for index := range subtrees {
		entry := subtree{count: decoder.ReadBounded(math.MaxInt64 / radix)}
		if entry.count > 0 {
			entry.hash = decoder.ReadRef()
		}
		if entry.isNode() {
			entry.path.length = int(decoder.ReadBounded(int64(8*keySize - digitBits)))
			copy(entry.path.data[:], decoder.ReadFixed((entry.path.length+7)/8))
		}
		subtrees[index] = entry
	}
	return decoder.Finish()
}

// readSubtrees reads the row of the node table with the given key into subtrees.
func (s *Set) readSubtrees(reader pebble.Reader, key []byte, subtrees []subtree) (isFound bool, err error) {
	return s.nodes.readRow(reader, key, func(value []byte) error { return decodeSubtrees(value, s.keySize, subtrees) })
}
