package store

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/pipeline"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// entry is a record on its way into a pack and the index.
type entry struct {
	Record
	location      location
	previous      location // the indexed location of Ref, which location replaces
	needsReadBack bool
	bypassesCache bool
	isDependent   bool // see recordHeader
	// isNewToOwners marks a claim that is indexed, but that the running rebuild of the owners has not reached.
	isNewToOwners bool
}

func (e *entry) isOpaque() bool {
	return recordHeader{kind: e.Kind, encoding: e.location.encoding}.isOpaque()
}

// isBlob reports whether the record gets a location. Compaction keeps all others.
func (e *entry) isBlob() bool { return e.Kind != KindDecision && !e.isOpaque() }

func (e *entry) isForIndexer() bool {
	return !e.isOpaque() && (e.Kind == KindDecision || e.isNewToOwners || (e.Kind == KindClaim && !e.previous.satisfies(KindClaim)))
}

// groupBlob is the state of one distinct blob of a group.
type groupBlob struct {
	ref        blob.Ref
	stored     location
	isLocal    bool // a local request includes it
	isDamaged  bool // the stored copy failed verification, or its disk is offline
	hasEntry   bool
	entryIndex int
}

// group is the set of requests that share one fsync. The groups of a lane are serial, so a lookup sees
// all earlier writes of that lane.
type group struct {
	writes      []*pendingWrite
	keys        []blobKey
	blobs       []groupBlob     // parallel to keys
	blobIndexes map[blobKey]int // like keys, immutable once the group is registered
	entries     []entry         // the records to append
	times       groupTimes

	needsSecondLookup atomic.Bool
	// removalEpoch precedes the lookup. It also changes when a quarantined blob is indexed again.
	removalEpoch uint64
}

func newGroup(writes []*pendingWrite) *group {
	recordCount := 0
	for _, write := range writes {
		recordCount += len(write.Records)
	}
	g := &group{
		writes: writes, keys: make([]blobKey, 0, recordCount), blobs: make([]groupBlob, 0, recordCount),
		blobIndexes: make(map[blobKey]int, recordCount), entries: make([]entry, 0, recordCount),
	}
	for _, write := range writes {
		for _, record := range write.Records {
			if record.Kind == KindDecision {
				continue
			}
			i, isKnown := g.blobIndexes[record.getKey()]
			if !isKnown {
				i = len(g.keys)
				g.blobIndexes[record.getKey()] = i
				g.keys, g.blobs = append(g.keys, record.getKey()), append(g.blobs, groupBlob{ref: record.Ref})
			}
			g.blobs[i].isLocal = g.blobs[i].isLocal || write.IsLocal
		}
	}
	return g
}

// activeGroups detects a blob that two lanes are writing at once. Neither waits for the other:
// both append it, the index keeps one location, and compaction frees the other copy.
type activeGroups struct {
	mutex  sync.Mutex
	groups map[*lane]*group
}

// register sets the group that a lane is committing, or nil.
func (a *activeGroups) register(target *lane, active *group) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if delete(a.groups, target); active == nil {
		return
	}
	for _, other := range a.groups {
		smaller, larger := active, other
		if len(smaller.keys) > len(larger.keys) {
			smaller, larger = larger, smaller
		}
		if slices.ContainsFunc(smaller.keys, larger.containsKey) {
			active.needsSecondLookup.Store(true)
			other.needsSecondLookup.Store(true)
		}
	}
	if a.groups == nil {
		a.groups = map[*lane]*group{}
	}
	a.groups[target] = active
}

func (g *group) containsKey(key blobKey) bool {
	_, isPresent := g.blobIndexes[key]
	return isPresent
}

// selectEntries sets g.entries to the records that are not stored intact, and refuses the requests that do not fit.
func (s *Store) selectEntries(g *group, target *packDisk) error {
	s.deduplicationMutex.RLock()
	g.removalEpoch = s.RemovalEpoch()
	found, err := s.locations.findLocations(g.keys)
	s.deduplicationMutex.RUnlock()
	if err != nil {
		return err
	}
	for i := range g.blobs {
		g.blobs[i].stored, g.blobs[i].isDamaged = found[i], s.findOfflineDisk(found[i]) != nil
	}
	if err := s.verifyDuplicates(g); err != nil {
		return err
	}
	freeBytes := target.space.getFreeBytes()
	for _, write := range g.writes {
		byteCount, floor := int64(0), int64(math.MinInt64)
		for _, record := range write.Records {
			if g.isNew(record) {
				byteCount += getEncodedSize(record)
				floor = max(floor, target.space.getFloor(&write.WriteRequest, record.Kind))
			}
		}
		if write.MayUseReserve && floor == target.space.reserve && target.reserveShares.take(write.Project, byteCount, freeBytes, floor) {
			floor = target.space.editFloor
		}
		if freeBytes-byteCount < floor {
			write.err = errcode.DiskFull.Errorf("disk is full: the write needs %d bytes, %d are free and %d must stay free", byteCount, freeBytes, floor)
			continue
		}
		freeBytes -= byteCount
		followsNewContent := false
		for _, record := range write.Records {
			g.addRecord(record, write.BypassesCache, record.Kind == KindClaim && followsNewContent)
			if write.IsLocal && record.Kind == KindContent && g.blobs[g.blobIndexes[record.getKey()]].hasEntry {
				followsNewContent = true
			}
		}
	}
	g.removeReplacedEntries()
	return s.dropReplacedClaims(g.entries)
}

// dropReplacedClaims reports the loss of each damaged claim whose bytes are written again only as content.
func (s *Store) dropReplacedClaims(entries []entry) error {
	for i := range entries {
		if entry := &entries[i]; entry.Kind == KindContent && entry.previous.kind == KindClaim {
			if _, err := s.dropDamagedBlob(entry.Ref, entry.previous); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifyDuplicates reads the stored blobs that local requests rely on. One that cannot be read intact is written again.
func (s *Store) verifyDuplicates(g *group) error {
	var duplicates []*groupBlob
	var byteCount int64
	// A cached handle can read a pack that has been deleted.
	isDeleted := map[packID]bool{}
	for i := range g.blobs {
		state := &g.blobs[i]
		if !state.isLocal || !state.stored.isPresent() || state.isDamaged {
			continue
		}
		if _, isKnown := isDeleted[state.stored.pack]; !isKnown {
			row, _ := s.locations.getPack(state.stored.pack)
			_, err := s.getDirectory(row.name).getPackIdentity(row.name)
			isDeleted[state.stored.pack] = errors.Is(err, fs.ErrNotExist)
		}
		if state.isDamaged = isDeleted[state.stored.pack]; !state.isDamaged {
			duplicates = append(duplicates, state)
			byteCount += int64(state.stored.getPlainSize())
		}
	}
	return pipeline.ProcessInParallel(duplicates, int(byteCount/hashBytesPerWorker), func(part []*groupBlob) error {
		for _, state := range part {
			if state.isDamaged = s.verifyStoredRecord(state.ref, state.stored) != nil; state.isDamaged {
				s.eraseTable(state.stored.pack)
			}
		}
		return nil
	})
}

func (g *group) isNew(record Record) bool {
	if record.Kind == KindDecision {
		return true
	}
	state := &g.blobs[g.blobIndexes[record.getKey()]]
	if state.hasEntry {
		return record.Kind == KindClaim && g.entries[state.entryIndex].Kind != KindClaim
	}
	return state.isDamaged || !state.stored.satisfies(record.Kind)
}

func (g *group) addRecord(record Record, bypassesCache, isDependent bool) {
	if record.Kind == KindDecision {
		record.Ref = blob.ComputeRef(record.Data)
		g.entries = append(g.entries, entry{Record: record, needsReadBack: true})
		return
	}
	if !g.isNew(record) {
		return
	}
	state := &g.blobs[g.blobIndexes[record.getKey()]]
	if state.stored.isPresent() {
		g.needsSecondLookup.Store(true) // the stored copy can be dropped or moved before the commit
	}
	state.hasEntry, state.entryIndex = true, len(g.entries)
	g.entries = append(g.entries, entry{Record: record, previous: state.stored, needsReadBack: state.isLocal, bypassesCache: bypassesCache, isDependent: isDependent})
}

// removeReplacedEntries removes content that a later claim with the same bytes made redundant.
func (g *group) removeReplacedEntries() {
	kept := g.entries[:0]
	for i, entry := range g.entries {
		if entry.Kind != KindContent || g.blobs[g.blobIndexes[entry.getKey()]].entryIndex == i {
			kept = append(kept, entry)
		}
	}
	g.entries = kept
}
