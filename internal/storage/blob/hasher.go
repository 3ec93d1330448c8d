package blob

import (
	"crypto/sha256"
	"encoding"
	"hash"
	"sync/atomic"
)

const (
	// maxStepSize bounds the bytes of a blob in one call of the assembly, which cannot be preempted.
	maxStepSize = 64 << 10
	// minPairedSize is the number of unhashed bytes from which the saving is worth two goroutine wake-ups.
	minPairedSize = 4 * maxStepSize
)

// Hasher hashes the large blobs of concurrent callers in pairs, which takes little more time than one blob. No caller
// waits for a partner: it starts alone, as the host, and a later caller joins between two steps. When either blob
// ends, the caller of the other continues by itself. The zero value is ready.
// journal/data-path.md has the measurements.
type Hasher struct {
	// host is nil or a caller that may still take a partner.
	host atomic.Pointer[host]
}

type host struct {
	// partner is set once: by the caller that joins, or by the host to its own hash when it takes none.
	partner atomic.Pointer[partialHash]
	// pairEnded is closed when the partner may use its hash again.
	pairEnded chan struct{}
}

type resumableHash interface {
	hash.Hash
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// partialHash is a blob of which digest has consumed a multiple of the block size.
type partialHash struct {
	digest         resumableHash
	data, unhashed []byte
}

// ComputeRefs returns the ref of each of blobs.
func (h *Hasher) ComputeRefs(blobs ...[]byte) []Ref {
	if len(blobs) != 1 || len(blobs[0]) < minPairedSize || !hasParallelLanes() {
		return ComputeRefs(blobs)
	}
	own := &partialHash{digest: sha256.New().(resumableHash), data: blobs[0], unhashed: blobs[0]}
	for len(own.unhashed) >= minPairedSize {
		if other := h.host.Swap(nil); other != nil && other.partner.CompareAndSwap(nil, own) {
			<-other.pairEnded
		} else {
			h.hashAsHost(own)
		}
	}
	own.digest.Write(own.unhashed)
	return []Ref{Ref(own.digest.Sum(nil))}
}

// hashAsHost returns at once if another caller has just become the host.
func (h *Hasher) hashAsHost(own *partialHash) {
	self := &host{pairEnded: make(chan struct{})}
	if !h.host.CompareAndSwap(nil, self) {
		return
	}
	for hasPartner := false; !hasPartner && len(own.unhashed) >= minPairedSize; hasPartner = self.partner.Load() != nil {
		own.digest.Write(own.unhashed[:maxStepSize])
		own.unhashed = own.unhashed[maxStepSize:]
	}
	h.host.CompareAndSwap(self, nil)
	if !self.partner.CompareAndSwap(nil, own) {
		hashPair(own, self.partner.Load())
		close(self.pairEnded)
	}
}
