package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/pipeline"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// lookupsPerWorker is the number of lookups that is worth a goroutine.
const lookupsPerWorker = 128

// locationTable holds the location rows and the pack rows, which change together.
type locationTable struct {
	index *index
	lost  *lostClaims
	disks *diskSet
	// mutex serializes updates. No callback runs under it, so a Read inside the Indexer can drop a blob.
	mutex                   sync.Mutex
	removalEpoch, lossEpoch atomic.Uint64
	claimLossCount          atomic.Uint64
	recent                  recentLocations
	filter                  refFilter
	// scopes is sorted, and starts with the open scope.
	scopes atomic.Pointer[[]Scope]

	// The pack rows are also in memory. A pack is in packs before any location refers to it.
	packsMutex       sync.RWMutex
	packs            map[packID]packRow
	stats            Stats
	quarantinedCount int64
}

func loadLocationTable(x *index, lost *lostClaims, disks *diskSet) (*locationTable, error) {
	table := &locationTable{index: x, lost: lost, disks: disks, packs: map[packID]packRow{}}
	err := errors.Join(table.loadCounter(tableRemovalEpoch, &table.removalEpoch), table.loadCounter(tableLossEpoch, &table.lossEpoch),
		table.loadCounter(tableClaimLossCount, &table.claimLossCount))
	scopes, scopesErr := table.listScopes()
	if err := errors.Join(err, scopesErr); err != nil {
		return nil, err
	}
	table.scopes.Store(&scopes)
	return table, table.scanRows(context.Background(), tablePacks, func(key, value []byte) error {
		row, err := decodePackRow(key, value)
		table.publishRows(row)
		return err
	})
}

func (t *locationTable) loadCounter(table byte, counter *atomic.Uint64) error {
	return t.scanRows(context.Background(), table, func(_, value []byte) error {
		decoder := codec.NewDecoder(value)
		counter.Store(decoder.ReadUvarint())
		return decoder.Finish()
	})
}

func (t *locationTable) publishRows(rows ...packRow) {
	t.packsMutex.Lock()
	defer t.packsMutex.Unlock()
	for _, row := range rows {
		previous := t.packs[row.name.id]
		t.stats.BlobCount += row.blobCount - previous.blobCount
		t.stats.StoredBytes += row.blobBytes - previous.blobBytes
		t.quarantinedCount += row.quarantinedCount - previous.quarantinedCount
		t.packs[row.name.id] = row
		if row.isDeleted {
			delete(t.packs, row.name.id)
		}
	}
}

// registerPack adds an empty row in memory. The first update of the pack writes it to the index.
func (t *locationTable) registerPack(pack packName) { t.publishRows(packRow{name: pack}) }

func (t *locationTable) unregisterPack(id packID) {
	t.packsMutex.Lock()
	defer t.packsMutex.Unlock()
	delete(t.packs, id)
}

func (t *locationTable) getPack(id packID) (row packRow, isPresent bool) {
	t.packsMutex.RLock()
	defer t.packsMutex.RUnlock()
	row, isPresent = t.packs[id]
	return row, isPresent
}

// listPacks returns the pack rows in pack order.
func (t *locationTable) listPacks() []packRow {
	t.packsMutex.RLock()
	rows := slices.Collect(maps.Values(t.packs))
	t.packsMutex.RUnlock()
	slices.SortFunc(rows, func(left, right packRow) int { return comparePackNames(left.name, right.name) })
	return rows
}

func (t *locationTable) getStats() Stats {
	t.packsMutex.RLock()
	defer t.packsMutex.RUnlock()
	return t.stats
}

func (t *locationTable) findLocation(key blobKey) (location, error) {
	var found [1]location
	keys := []blobKey{key}
	err := t.seekLocations(keys, t.findInMemory(keys, found[:]), found[:])
	return found[0], err
}

// findLocations returns the location of each key. It seeks in key order, so that adjacent lookups share
// open tables.
func (t *locationTable) findLocations(keys []blobKey) ([]location, error) {
	found := make([]location, len(keys))
	order := t.findInMemory(keys, found)
	slices.SortFunc(order, func(left, right int) int { return keys[left].compare(keys[right]) })
	return found, pipeline.ProcessInParallel(order, len(order)/lookupsPerWorker, func(part []int) error {
		return t.seekLocations(keys, part, found)
	})
}

// findInMemory sets found[i] for each cached keys[i], and returns the indexes that need a seek.
func (t *locationTable) findInMemory(keys []blobKey, found []location) []int {
	return slices.DeleteFunc(t.recent.findLocations(keys, found), func(i int) bool { return !t.filter.mayContain(keys[i]) })
}

// seekLocations sets found[i] for each i in order. It uses an iterator because pebble.DB.Get skips the
// Bloom filters of the last level, which answer almost every lookup of a new blob.
func (t *locationTable) seekLocations(keys []blobKey, order []int, found []location) (err error) {
	if len(order) == 0 {
		return nil
	}
	iterator, err := t.index.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	key := make([]byte, 0, 1+ScopeSize+blob.RefSize)
	for _, i := range order {
		if iterator.SeekPrefixGE(appendLocationKey(key, keys[i])) {
			if found[i], err = decodeLocation(iterator.Value()); err != nil {
				t.index.markCorrupt(err)
				return err
			}
			found[i].scope = keys[i].scope
		} else if err := iterator.Error(); err != nil {
			return err
		}
	}
	return nil
}

func (t *locationTable) scanRows(ctx context.Context, table byte, visit func(key, value []byte) error) error {
	return t.scanPrefix(ctx, []byte{table}, visit)
}

func (t *locationTable) scanPrefix(ctx context.Context, prefix []byte, visit func(key, value []byte) error) error {
	iterator, err := t.index.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: []byte{prefix[0] + 1}})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil && bytes.HasPrefix(iterator.Key(), prefix); isValid = iterator.Next() {
		if err = ctx.Err(); err == nil {
			err = visit(iterator.Key(), iterator.Value())
		}
	}
	return errors.Join(err, iterator.Close())
}

// scanLocations visits a snapshot of the locations of each scope, in ref order.
func (t *locationTable) scanLocations(ctx context.Context, visit func(blob.Ref, location) error) error {
	if err := t.scanLocationRows(ctx, []byte{tableLocations}, visit); err != nil {
		return err
	}
	return t.scanLocationRows(ctx, []byte{tableScopedLocations}, visit)
}

func (t *locationTable) scanLocationRows(ctx context.Context, prefix []byte, visit func(blob.Ref, location) error) error {
	return t.scanPrefix(ctx, prefix, func(key, value []byte) error {
		found, err := decodeLocation(value)
		decoded, isWellFormed := decodeLocationKey(key)
		if err != nil || !isWellFormed {
			return t.reportMalformedRow(key)
		}
		found.scope = decoded.scope
		return visit(decoded.ref, found)
	})
}

func (t *locationTable) reportMalformedRow(key []byte) error {
	t.index.markCorrupt(fmt.Errorf("malformed location row with key %x", key))
	return t.index.getFailure()
}
