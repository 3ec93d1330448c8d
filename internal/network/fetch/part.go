package fetch

import "github.com/permanode-mesh/pmesh/internal/storage/tree"

// A segment is a tree or subtree of at most maxSegmentDepth levels of nodes. Its distinct chunks,
// in file order, are cut into parts. Every peer cuts alike, so offers name parts by index.
const (
	maxSegmentDepth = 2
	// partSize is the most bytes in a part of several chunks.
	partSize        = 512 << 10
	maxPartRefCount = 1024
	// maxNodeSize bounds the length of an encoded node.
	maxNodeSize = 48 * tree.MaxFanOut
	// maxPartCount is the greatest number of chunks in a segment.
	maxPartCount = tree.MaxFanOut * tree.MaxFanOut
)

// partSet is a bit set of part indexes.
type partSet []uint64

func (s partSet) contains(partIndex int) bool {
	return partIndex >= 0 && partIndex/64 < len(s) && s[partIndex/64]&(1<<(partIndex%64)) != 0
}

func (s *partSet) addParts(partIndexes ...int) {
	for _, partIndex := range partIndexes {
		*s = append(*s, make([]uint64, max(0, partIndex/64+1-len(*s)))...)
		(*s)[partIndex/64] |= 1 << (partIndex % 64)
	}
}

func (s partSet) removeParts(partIndexes ...int) {
	for _, partIndex := range partIndexes {
		if s.contains(partIndex) {
			s[partIndex/64] &^= 1 << (partIndex % 64)
		}
	}
}

func splitIntoParts(chunks []tree.Root) (parts [][]tree.Root) {
	start, size := 0, int64(0)
	for index, chunk := range chunks {
		if size += chunk.Size; index > start && (size > partSize || index-start == maxPartRefCount) {
			parts, start, size = append(parts, chunks[start:index:index]), index, chunk.Size
		}
	}
	return append(parts, chunks[start:])
}

func sumSizes(roots []tree.Root) (total int64) {
	for _, root := range roots {
		total += root.Size
	}
	return total
}
