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

func (s *partSet) addParts(partIndexes []int) {
	for _, partIndex := range partIndexes {
		*s = append(*s, make([]uint64, max(0, partIndex/64+1-len(*s)))...)
		(*s)[partIndex/64] |= 1 << (partIndex % 64)
	}
}

func (s partSet) removePart(partIndex int) {
	if s.contains(partIndex) {
		s[partIndex/64] &^= 1 << (partIndex % 64)
	}
}

func (s partSet) listParts() (partIndexes []int) {
	for partIndex := range 64 * len(s) {
		if s.contains(partIndex) {
			partIndexes = append(partIndexes, partIndex)
		}
	}
	return partIndexes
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

// readChildren returns the distinct children of stored nodes. An absent node is errcode.NotFound.
func (f *Fetcher) readChildren(nodes []tree.Root) ([]tree.Root, error) {
	var distinct []tree.Root
	isListed := map[tree.Root]bool{}
	for _, node := range nodes {
		data, err := f.options.Store.Read(node.Ref)
		if err != nil {
			return nil, err
		}
		children, err := tree.DecodeNode(node, data)
		if err != nil {
			return nil, err
		}
		for _, child := range children {
			if !isListed[child] {
				isListed[child], distinct = true, append(distinct, child)
			}
		}
	}
	return distinct, nil
}

// listAbsent returns the roots whose own blob is not stored.
func (f *Fetcher) listAbsent(roots []tree.Root) ([]tree.Root, error) {
	located, err := f.options.Store.LocateBlobs(tree.ListRefs(roots))
	absent := make([]tree.Root, 0, len(roots))
	for index, result := range located {
		if !result.IsPresent() {
			absent = append(absent, roots[index])
		}
	}
	return absent, err
}

// computeOffer returns what this peer holds of a tree. isHeld is false if it lacks the root blob.
// A part is offered if any of its chunks is stored, so two damaged copies can repair each other.
func (f *Fetcher) computeOffer(key treeKey) (result offer, isHeld bool) {
	level := []tree.Root{key.root}
	if absent, err := f.listAbsent(level); len(absent) > 0 || err != nil {
		return offer{}, false
	}
	if f.isComplete(key) {
		return offer{kind: offerComplete}, true
	}
	if key.root.Depth > maxSegmentDepth {
		return offer{kind: offerParts}, true
	}
	for range key.root.Depth {
		var err error
		if level, err = f.readChildren(level); err != nil {
			return offer{kind: offerParts}, true
		}
	}
	for partIndex, chunks := range splitIntoParts(level) {
		if absent, err := f.listAbsent(chunks); err == nil && len(absent) < len(chunks) {
			result.partIndexes = append(result.partIndexes, partIndex)
		}
	}
	return result, true
}
