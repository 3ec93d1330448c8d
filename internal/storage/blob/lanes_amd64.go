package blob

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"

	"github.com/klauspost/cpuid/v2"
)

const (
	laneCount = 2
	// minLaneSize is the blob size from which a lane saves more than it costs to finish.
	minLaneSize = 512
	// maxStepSize bounds the bytes of each lane in one call of the assembly, which cannot be preempted.
	maxStepSize = 64 << 10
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

type resumableHash interface {
	hash.Hash
	encoding.BinaryUnmarshaler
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
		first, second := h.lanes[0].unhashed, h.lanes[1].unhashed
		size := min(len(first), len(second), maxStepSize) &^ (sha256.BlockSize - 1)
		hashBlockPairs(&h.states, &first[0], &second[0], size)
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
	// Package hash promises to keep decoding this format: a magic, a to h, an unused block and the length.
	encoded := append(h.stateBuffer[:0:len(h.stateBuffer)], "sha\x03"...) //nolint:gocritic // stateBuffer only provides capacity.
	for _, wordIndex := range [...]int{3, 2, 7, 6, 1, 0, 5, 4} {
		encoded = binary.BigEndian.AppendUint32(encoded, state[wordIndex])
	}
	encoded = binary.BigEndian.AppendUint64(append(encoded, make([]byte, sha256.BlockSize)...), uint64(len(finished.data)-len(finished.unhashed)))
	if h.finisher.UnmarshalBinary(encoded) != nil {
		*finished.result = ComputeRef(finished.data)
		return
	}
	h.finisher.Write(finished.unhashed)
	h.finisher.Sum(finished.result[:0])
}
