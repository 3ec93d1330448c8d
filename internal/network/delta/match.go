package delta

import (
	"encoding/binary"
	"math/bits"
)

const (
	// The base is indexed by the hash of minMatchSize bytes at every indexStride-th offset, so a common run of
	// their sum is found unless another block has taken its slot.
	minMatchSize, indexStride = 32, 16
	// maxCorrectionSize bounds how far a match grows backwards over earlier ones, which keeps the time linear.
	maxCorrectionSize = 2048
)

// match says that size bytes at targetOffset equal those at baseOffset.
type match struct{ targetOffset, baseOffset, size int }

func (m match) getTargetEnd() int { return m.targetOffset + m.size }

func hashBlock(data []byte) uint64 {
	block, load := (*[minMatchSize]byte)(data), binary.LittleEndian.Uint64
	return load(block[:])*0x9e3779b97f4a7c15 + load(block[8:])*0xbf58476d1ce4e5b9 + load(block[16:])*0x94d049bb133111eb + load(block[24:])*0xd6e8feb86659fd93
}

// findMatches returns disjoint matches in the order of target.
func findMatches(base, target []byte) (matches []match) {
	if len(base) < minMatchSize {
		return nil
	}
	tableBits := bits.Len(uint(2 * len(base) / indexStride))
	offsets := make([]uint32, 1<<tableBits)
	for offset := (len(base) - minMatchSize) / indexStride * indexStride; offset >= 0; offset -= indexStride {
		offsets[hashBlock(base[offset:])>>(64-tableBits)] = uint32(offset) // The first of equal blocks starts the longest run.
	}
	for position, matchedEnd := 0, 0; position+minMatchSize <= len(target); {
		offset := int(offsets[hashBlock(target[position:])>>(64-tableBits)])
		if [minMatchSize]byte(base[offset:]) != [minMatchSize]byte(target[position:]) {
			position++
			continue
		}
		// In markup, the first matches after a change are short ones with other records. The true one replaces them.
		backwardSize := countCommonSuffix(base[:offset], target[max(matchedEnd-maxCorrectionSize, 0):position])
		found := match{position - backwardSize, offset - backwardSize, backwardSize + countCommonPrefix(base[offset:], target[position:])}
		matches = append(truncateMatches(matches, found.targetOffset), found)
		position, matchedEnd = found.getTargetEnd(), found.getTargetEnd()
	}
	return matches
}

// truncateMatches removes what matches cover from targetEnd on, and those that become shorter than minMatchSize.
func truncateMatches(matches []match, targetEnd int) []match {
	for ; len(matches) > 0; matches = matches[:len(matches)-1] {
		last := &matches[len(matches)-1]
		if last.size = min(last.size, targetEnd-last.targetOffset); last.size >= minMatchSize {
			break
		}
	}
	return matches
}
