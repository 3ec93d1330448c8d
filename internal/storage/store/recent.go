package store

import (
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/recent"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// recentGenerationSize bounds recentLocations to about 20 MiB.
const recentGenerationSize = 100_000

// maxChangesPerLock bounds how long a large commit blocks lookups.
const maxChangesPerLock = 256

// locationChange is a change of one location row.
type locationChange struct {
	blobKey
	next location
	// wasPresent is false for a new blob, which cannot be cached yet.
	wasPresent bool
}

// recentLocations caches the locations of the last written blobs, which are about to be checked for
// completeness and sent to neighbors. It grows with the writes, and has one scope of each ref.
//
// Invariant: a cached location is the indexed one. Under locationTable.mutex, an update removes its
// refs from the cache before its commit and adds them afterwards. Lookups add nothing.
type recentLocations struct {
	mutex   sync.RWMutex
	entries recent.Map[blob.Ref, location]
}

// findLocations sets found[i] for each cached keys[i], and returns the indexes of the others.
func (r *recentLocations) findLocations(keys []blobKey, found []location) (missedIndexes []int) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for i, key := range keys {
		if cached, _ := r.entries.Get(key.ref); cached.isPresent() && cached.scope == key.scope {
			found[i] = cached
		} else {
			missedIndexes = append(missedIndexes, i)
		}
	}
	return missedIndexes
}

func (r *recentLocations) removeLocations(changes []locationChange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, change := range changes {
		if change.wasPresent {
			r.entries.Delete(change.ref)
		}
	}
}

func (r *recentLocations) addLocations(changes []locationChange) {
	if len(changes) > recentGenerationSize {
		return // A compaction has moved a whole pack.
	}
	for part := range slices.Chunk(changes, maxChangesPerLock) {
		r.addPart(part)
	}
}

func (r *recentLocations) addPart(changes []locationChange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, change := range changes {
		if change.next.isPresent() {
			r.entries.Put(change.ref, change.next, recentGenerationSize)
		} else {
			r.entries.Delete(change.ref) // An earlier change of this update may have added it.
		}
	}
}
