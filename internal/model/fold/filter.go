package fold

import (
	"iter"
	"math"

	"github.com/permanode-mesh/pmesh/internal/base/bloom"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// filterWordCount gives a filter of 1 MiB.
	filterWordCount   = 1 << 17
	maxFilterKeyCount = bloom.MaxKeysPerWord * filterWordCount
	// scanKeysPerMiss is about how many keys a scan reads in the time of one lookup.
	scanKeysPerMiss = 16
	// maxScanKeyCount bounds a scan, for which a commit waits.
	maxScanKeyCount = 64 << 10
	// minScanMissCount keeps a peer with little traffic from allocating the filter.
	minScanMissCount = 512
)

// keyFilter is an in-memory Bloom filter of the keys that transactions look up. Most of those are
// absent: a new permanode, its location, a new operation. Pebble proves absence with a seek in the
// batch, in each memtable and in the filter of each level; this filter reads one word.
//
// The filter has every key of a covered project. Keys are never removed, so a failed batch or a
// deletion only adds false positives. A project becomes covered by a scan, whose length is limited in
// proportion to the lookups that the filter would have saved. A full filter starts again, empty.
type keyFilter struct {
	hasher   keyHasher
	words    bloom.Filter
	keyCount int
	projects map[claim.ProjectID]*filterCoverage
}

type filterCoverage struct {
	isCovered bool
	// isCached is set if the last transaction needed too few lookups for prefetching to pay.
	isCached bool
	// missCount counts the lookups of absent keys. The next scan is due when it reaches nextScanCount.
	missCount, nextScanCount int
}

func (f *keyFilter) addKey(id fingerprint) {
	if f.words.Add(id[0]) {
		f.keyCount++
	}
}

func (f *keyFilter) mayContainKey(id fingerprint) bool { return f.words.MayContain(id[0]) }

// prepareProject returns the coverage of the project that index reads, after a scan if one is due.
func (f *keyFilter) prepareProject(index *reader) *filterCoverage {
	if f.projects == nil || f.keyCount > maxFilterKeyCount {
		*f = keyFilter{hasher: f.hasher, projects: map[claim.ProjectID]*filterCoverage{}}
	}
	coverage := f.projects[index.project]
	if coverage == nil {
		coverage = &filterCoverage{nextScanCount: minScanMissCount}
		f.projects[index.project] = coverage
	}
	if !coverage.isCovered && coverage.missCount >= coverage.nextScanCount {
		coverage.nextScanCount = 2 * coverage.missCount
		limit := min(scanKeysPerMiss*coverage.missCount, maxScanKeyCount)
		if coverage.isCovered = f.loadKeys(index, limit); limit == maxScanKeyCount {
			coverage.nextScanCount = math.MaxInt
		}
	}
	return coverage
}

// loadKeys adds the project's keys if there are at most limit of them.
func (f *keyFilter) loadKeys(index *reader, limit int) (isLoaded bool) {
	for range index.scanLookupKeys() {
		if limit--; limit < 0 {
			return false
		}
	}
	if f.words == nil {
		f.words = make(bloom.Filter, filterWordCount)
	}
	for key := range index.scanLookupKeys() {
		f.addKey(f.hasher.computeFingerprint(key))
	}
	return index.err == nil
}

// scanLookupKeys yields the keys of the tables in which transactions look up rows.
func (r *reader) scanLookupKeys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, table := range []byte{tableNodes, tableMetadata, tableRecords, tableChildren} {
			for suffix := range r.scanRows(r.startKey(table), nil) {
				if !yield(append(r.startKey(table), suffix...)) {
					return
				}
			}
		}
	}
}
