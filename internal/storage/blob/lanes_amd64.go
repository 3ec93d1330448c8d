package blob

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/klauspost/cpuid/v2"
)

const (
	laneCount = 2
	// minLaneSize is the blob size from which a lane saves more than it costs to finish.
	minLaneSize = 512
)

func hasParallelLanes() bool { return cpuid.CPU.Supports(cpuid.SHA, cpuid.AVX) }

// ComputeRefs returns the ref of each of blobs. With the SHA extensions it hashes two at once on one core.
func ComputeRefs(blobs [][]byte) []Ref {
	if len(blobs) < laneCount || !hasParallelLanes() {
		return computeRefsSerially(blobs)
	}
	hasher, refs := &laneHasher{finisher: sha256.New().(resumableHash)}, make([]Ref, len(blobs))
	for index, data := range blobs {
		if len(data) < minLaneSize {
			refs[index] = ComputeRef(data)
		} else {
			hasher.addBlob(data, &refs[index])
		}
	}
	if hasher.activeCount > 0 {
		hasher.finishLane(0)
	}
	return refs
}

// laneState holds the words a to h of SHA-256 in the order of the instructions: f, e, b, a, h, g, d, c.
type laneState [8]uint32

// hashBlockPairs applies the SHA-256 compression function to size bytes at first and at second. size is
// a positive multiple of the block size.
//
//go:noescape
func hashBlockPairs(states *[laneCount]laneState, first, second *byte, size int)

// stateMagic starts the encoded state of crypto/sha256. The words a to h, a block of unhashed bytes and the length follow.
// Package hash promises to keep decoding that format.
const stateMagic = "sha\x03"

// getWordIndexes returns the index in a laneState of each of the words a to h.
func getWordIndexes() [8]int { return [...]int{3, 2, 7, 6, 1, 0, 5, 4} }

// readFrom reports false if digest has an unknown encoding.
func (s *laneState) readFrom(digest resumableHash) bool {
	encoded, err := digest.AppendBinary(nil)
	words, isKnown := bytes.CutPrefix(encoded, []byte(stateMagic))
	if err != nil || !isKnown {
		return false
	}
	for position, wordIndex := range getWordIndexes() {
		s[wordIndex] = binary.BigEndian.Uint32(words[4*position:])
	}
	return true
}

// writeTo makes digest continue after hashedSize bytes, unless it reports false. buffer only provides capacity.
func (s *laneState) writeTo(digest resumableHash, hashedSize int, buffer []byte) bool {
	encoded := append(buffer[:0], stateMagic...) //nolint:gocritic // See above.
	for _, wordIndex := range getWordIndexes() {
		encoded = binary.BigEndian.AppendUint32(encoded, s[wordIndex])
	}
	encoded = binary.BigEndian.AppendUint64(append(encoded, make([]byte, sha256.BlockSize)...), uint64(hashedSize))
	return digest.UnmarshalBinary(encoded) == nil
}

// hashPair advances both hashes until one has less than a block left.
func hashPair(first, second *partialHash) {
	var states [laneCount]laneState
	if !states[0].readFrom(first.digest) || !states[1].readFrom(second.digest) {
		return
	}
	size := min(len(first.unhashed), len(second.unhashed)) &^ (sha256.BlockSize - 1)
	for offset := 0; offset < size; offset += maxStepSize {
		hashStep(&states, first.unhashed[offset:size], second.unhashed[offset:size])
	}
	for index, advanced := range []*partialHash{first, second} {
		if rest := advanced.unhashed[size:]; states[index].writeTo(advanced.digest, len(advanced.data)-len(rest), nil) {
			advanced.unhashed = rest
		}
	}
}

// hashStep hashes the whole blocks that first and second both have, up to maxStepSize, and returns their size.
// Its prologue is where the scheduler can preempt a loop of steps.
//
//go:noinline
func hashStep(states *[laneCount]laneState, first, second []byte) (size int) {
	size = min(len(first), len(second), maxStepSize) &^ (sha256.BlockSize - 1)
	hashBlockPairs(states, &first[0], &second[0], size)
	return size
}

// laneHasher assigns blobs to the first activeCount lanes. The lanes hash only whole blocks, and
// crypto/sha256 finishes each blob from its lane's state.
type laneHasher struct {
	activeCount int
	lanes       [laneCount]lane
	states      [laneCount]laneState

	finisher    resumableHash
	stateBuffer [2 * sha256.BlockSize]byte
}

type lane struct {
	data, unhashed []byte
	result         *Ref
}

// addBlob starts data in a free lane, and hashes until a lane is free again.
func (h *laneHasher) addBlob(data []byte, result *Ref) {
	h.lanes[h.activeCount] = lane{data: data, unhashed: data, result: result}
	h.states[h.activeCount] = laneState{0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372}
	for h.activeCount++; h.activeCount == laneCount; {
		size := hashStep(&h.states, h.lanes[0].unhashed, h.lanes[1].unhashed)
		for laneIndex := laneCount - 1; laneIndex >= 0; laneIndex-- {
			current := &h.lanes[laneIndex]
			if current.unhashed = current.unhashed[size:]; len(current.unhashed) < sha256.BlockSize {
				h.finishLane(laneIndex)
			}
		}
	}
}

// finishLane computes the ref of a lane's blob, and moves the last active lane to laneIndex.
func (h *laneHasher) finishLane(laneIndex int) {
	finished, state := h.lanes[laneIndex], h.states[laneIndex]
	h.activeCount--
	h.lanes[laneIndex], h.states[laneIndex] = h.lanes[h.activeCount], h.states[h.activeCount]
	if !state.writeTo(h.finisher, len(finished.data)-len(finished.unhashed), h.stateBuffer[:]) {
		*finished.result = ComputeRef(finished.data)
		return
	}
	h.finisher.Write(finished.unhashed)
	h.finisher.Sum(finished.result[:0])
}
