package blob

import (
	"sync/atomic"
	"time"
)

const (
	// minPairedSize is the blob size from which the saving is worth a wait of up to maxPairingDelay.
	minPairedSize   = 1 << 20
	maxPairingDelay = 2 * time.Millisecond
)

// Hasher pairs the large blobs of concurrent callers for ComputeRefs, which saves CPU time. Sequential
// callers do not wait. The zero value is ready, and nil pairs nothing.
// journal/large-file-transfer.md has the measurements.
type Hasher struct {
	callerCount atomic.Int32
	// wasPaired is the outcome of the last wait for a partner.
	wasPaired atomic.Bool
	// waiting is nil or a blob without a partner. Whoever removes it must hash it.
	waiting atomic.Pointer[waitingBlob]
}

type waitingBlob struct {
	data   []byte
	result chan []Ref
}

// ComputeRefs returns the ref of each of blobs.
func (h *Hasher) ComputeRefs(blobs ...[]byte) []Ref {
	if h == nil || len(blobs) != 1 || len(blobs[0]) < minPairedSize || !hasParallelLanes() {
		return ComputeRefs(blobs)
	}
	defer h.callerCount.Add(-1)
	if h.callerCount.Add(1) == 1 && !h.wasPaired.Load() {
		return ComputeRefs(blobs)
	}
	own := &waitingBlob{data: blobs[0], result: make(chan []Ref, 1)}
	for !h.waiting.CompareAndSwap(nil, own) {
		if partner := h.waiting.Swap(nil); partner != nil {
			h.wasPaired.Store(true)
			refs := ComputeRefs([][]byte{own.data, partner.data})
			partner.result <- refs[1:]
			return refs[:1:1]
		}
	}
	select {
	case refs := <-own.result:
		return refs
	case <-time.After(maxPairingDelay):
	}
	if h.waiting.CompareAndSwap(own, nil) {
		h.wasPaired.Store(false)
		return ComputeRefs(blobs)
	}
	return <-own.result
}
