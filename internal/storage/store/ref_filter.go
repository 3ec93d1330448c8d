package store

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/permanode-mesh/pmesh/internal/base/bloom"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// filterWordCount gives a filter of 256 KiB.
	filterWordCount   = 1 << 15
	maxFilterRefCount = bloom.MaxKeysPerWord * filterWordCount
	// filterLoadCount is the number of new blobs after which the filter is loaded, so a peer with little traffic has none.
	filterLoadCount = 1024
	// maxFilterScanCount bounds the scan that loads the filter, for which one commit waits.
	maxFilterScanCount = 64 << 10
)

// refFilter is an in-memory Bloom filter of the blobs of a small store. It proves the absence of a new
// blob with one word, where Pebble seeks in each memtable and in the filter of each level.
//
// Invariant: while words is not nil, it has the bits of every indexed blob. Under locationTable.mutex,
// an update adds its refs before its commit. Bits are never cleared, and a full filter is discarded.
type refFilter struct {
	words atomic.Pointer[bloom.Filter]
	// addedCount counts the new blobs since the start. It is guarded by locationTable.mutex.
	addedCount int
}

func getFilterHash(key blobKey) uint64 {
	return binary.BigEndian.Uint64(key.ref[:]) ^ binary.BigEndian.Uint64(key.scope[:])
}

func (f *refFilter) mayContain(key blobKey) bool {
	words := f.words.Load()
	return words == nil || words.MayContain(getFilterHash(key))
}

// MayContain is false only for an absent blob. It reads only memory.
func (s *Store) MayContain(ref blob.Ref) bool {
	return slices.ContainsFunc(s.ListScopes(), func(scope Scope) bool { return s.locations.filter.mayContain(blobKey{scope, ref}) })
}

// updateFilterLocked precedes the commit of changes.
func (t *locationTable) updateFilterLocked(changes []locationChange) {
	for _, change := range changes {
		if change.wasPresent {
			continue
		}
		switch t.filter.addedCount++; t.filter.addedCount {
		case filterLoadCount:
			t.loadFilterLocked(changes)
		case maxFilterRefCount:
			t.filter.words.Store(nil)
		}
		if words := t.filter.words.Load(); words != nil {
			words.Add(getFilterHash(change.blobKey))
		}
	}
}

// loadFilterLocked leaves lookups to the index if the store is large or the scan fails.
func (t *locationTable) loadFilterLocked(uncommitted []locationChange) {
	if t.getStats().BlobCount > maxFilterScanCount {
		return
	}
	words := make(bloom.Filter, filterWordCount)
	for _, change := range uncommitted {
		words.Add(getFilterHash(change.blobKey))
	}
	err := t.scanLocations(context.Background(), func(ref blob.Ref, stored location) error {
		words.Add(getFilterHash(blobKey{stored.scope, ref}))
		return nil
	})
	if err == nil {
		t.filter.words.Store(&words)
	}
}
