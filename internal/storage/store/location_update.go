package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// locationUpdate collects the changes of one batch and keeps the counts in the pack rows consistent with them.
type locationUpdate struct {
	table        *locationTable
	batch        *pebble.Batch
	rows         []packRow
	changes      []locationChange
	hasRemoval   bool
	hasClaimLoss bool
	// isDrop is set if the removals were requested, and so are no losses.
	isDrop bool
	buffer [128]byte
	err    error
}

// commitUpdate runs apply while no other update can change a location, and commits batch with its
// changes. A nil batch stands for a new one.
func (t *locationTable) commitUpdate(batch *pebble.Batch, apply func(*locationUpdate) error) error {
	if err := t.index.getFailure(); err != nil {
		return err
	}
	if batch == nil {
		batch = t.index.db.NewBatch()
		defer batch.Close()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update := &locationUpdate{table: t, batch: batch}
	if err := apply(update); err != nil || update.err != nil {
		return errors.Join(err, update.err)
	}
	for _, row := range update.rows {
		if err := errors.Join(update.writeRow(row), update.recordPackDisk(row)); err != nil {
			return err
		}
	}
	epoch := update.advanceCounter(tableRemovalEpoch, t.removalEpoch.Load(), update.hasRemoval)
	lossEpoch := update.advanceCounter(tableLossEpoch, t.lossEpoch.Load(), update.hasRemoval && !update.isDrop)
	claimLossCount := update.advanceCounter(tableClaimLossCount, t.claimLossCount.Load(), update.hasClaimLoss)
	if update.err != nil {
		return update.err
	}
	t.updateFilterLocked(update.changes)
	t.recent.removeLocations(update.changes)
	if err := t.index.commitBatch(batch); err != nil {
		return err
	}
	t.lost.removeStored(update.changes)
	t.removalEpoch.Store(epoch)
	t.lossEpoch.Store(lossEpoch)
	t.claimLossCount.Store(claimLossCount)
	t.publishRows(update.rows...)
	t.recent.addLocations(update.changes)
	return nil
}

// advanceCounter returns the value that the counter in table has after the commit.
func (u *locationUpdate) advanceCounter(table byte, current uint64, isIncremented bool) uint64 {
	if !isIncremented {
		return current
	}
	u.err = errors.Join(u.err, u.batch.Set([]byte{table}, binary.AppendUvarint(nil, current+1), nil))
	return current + 1
}

func (u *locationUpdate) writeRow(row packRow) error {
	key := appendPackKey(u.buffer[:0], row.name)
	if row.isDeleted {
		return u.batch.Delete(key, nil)
	}
	return u.batch.Set(key, appendPackRow(key[len(key):], row), nil)
}

// editRow returns the row that the update will write. The pointer is valid until the next call.
func (u *locationUpdate) editRow(id packID) *packRow {
	for i := range u.rows {
		if u.rows[i].name.id == id {
			return &u.rows[i]
		}
	}
	row, isPresent := u.table.getPack(id)
	if !isPresent {
		u.err = u.table.reportUnknownPack(id)
	}
	u.rows = append(u.rows, row)
	return &u.rows[len(u.rows)-1]
}

func (t *locationTable) reportUnknownPack(id packID) error {
	t.index.markCorrupt(fmt.Errorf("a location refers to the unknown pack %d, generation %d", id.sequence, id.generation))
	return t.index.getFailure()
}

// setLocation replaces previous, which is the current location of ref, by next. Either may be absent.
func (u *locationUpdate) setLocation(ref blob.Ref, previous, next location) {
	if previous.isPresent() {
		row := u.editRow(previous.pack)
		row.blobCount--
		row.blobBytes -= previous.getCountedSize()
	}
	change := locationChange{blobKey{previous.scope, ref}, next, previous.isPresent()}
	if next.isPresent() {
		change.scope = next.scope
	}
	u.changes = append(u.changes, change)
	key := appendLocationKey(u.buffer[:0], change.blobKey)
	if !next.isPresent() {
		u.hasRemoval = true
		u.err = errors.Join(u.err, u.batch.Delete(key, nil))
		return
	}
	row := u.editRow(next.pack)
	row.blobCount++
	row.blobBytes += next.getCountedSize()
	u.err = errors.Join(u.err, u.batch.Set(key, appendLocation(key[len(key):], next), nil))
}

// maxRemovalBatchSize bounds the batches of removePacks.
const maxRemovalBatchSize = 16384

// removePacks removes all locations in packs, and then their rows. Nothing may add a location to packs meanwhile.
func (t *locationTable) removePacks(packs map[packID]bool) error {
	var removals []entry
	commit := func(isLast bool) error {
		if err := t.index.waitForCapacity(); err != nil {
			return err
		}
		return t.commitUpdate(nil, func(update *locationUpdate) error {
			if err := findPreviousLocations(t, removals); err != nil {
				return err
			}
			for _, removal := range removals {
				if !update.endQuarantine(removal.Ref, removal.location) && removal.previous.position == removal.location.position {
					update.setLocation(removal.Ref, removal.location, location{})
				}
				update.hasClaimLoss = update.hasClaimLoss || removal.location.kind == KindClaim
			}
			if removals = removals[:0]; isLast {
				for id := range packs {
					update.editRow(id).isDeleted = true
				}
			}
			return nil
		})
	}
	addRemoval := func(ref blob.Ref, stored location) error {
		if packs[stored.pack] {
			removals = append(removals, entry{Record: Record{Ref: ref, Scope: stored.scope}, location: stored})
		}
		if len(removals) < maxRemovalBatchSize {
			return nil
		}
		return commit(false)
	}
	if err := errors.Join(t.scanLocations(context.Background(), addRemoval), t.scanQuarantine(context.Background(), nil, addRemoval)); err != nil {
		return err
	}
	return commit(true)
}
