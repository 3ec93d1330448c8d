package fold

import (
	"iter"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxLockLookupCount is the number of lookups after which a view reads the set of locked permanodes instead.
const maxLockLookupCount = 8

// lockIndex lets a view of many files skip the lookups of those without a lock.
type lockIndex struct {
	lookupCount int
	// isLocked is nil until lookupCount exceeds maxLockLookupCount.
	isLocked map[blob.Ref]bool
}

func (r *reader) readLock(permanode blob.Ref) register {
	return r.decodeRegister(r.probeRow(r.buildNodeKey(tableLocks, permanode)))
}

func (t *transaction) applyLock(c *claim.Claim, operation *claim.Operation) {
	id := registerID{permanode: operation.Permanode, key: claim.KeyLock}
	if c.IsVersion1 || id.permanode.IsZero() || len(operation.Value) > MaxAttributeSize {
		return
	}
	if t.locks == nil {
		t.locks = map[blob.Ref]*register{}
	}
	if t.locks[id.permanode] == nil {
		t.locks[id.permanode] = new(t.readLock(id.permanode))
	}
	t.assignRegister(id, t.locks[id.permanode], c, operation)
}

func (t *transaction) writeLocks() {
	for permanode, lock := range t.locks {
		t.setRow(t.buildNodeKey(tableLocks, permanode), appendRegister(t.valueBuffer[:0], lock))
		if key := t.buildNodeKey(tableLockedNodes, permanode); lock.hasHeads() {
			t.setRow(key, nil)
		} else {
			t.deleteRow(key)
		}
	}
}

// ScanLocked yields the permanodes whose lock register has a head.
func (v *View) ScanLocked() iter.Seq[blob.Ref] { return v.scanPermanodes(v.startKey(tableLockedNodes)) }

// ListLockHeads is ListHeads for claim.KeyLock, at almost no cost for each of many files without a lock.
func (v *View) ListLockHeads(permanode blob.Ref) []Head {
	index := &v.lockIndex
	if index.lookupCount++; index.isLocked == nil && index.lookupCount > maxLockLookupCount {
		index.isLocked = map[blob.Ref]bool{}
		for locked := range v.ScanLocked() {
			index.isLocked[locked] = true
		}
	}
	if index.isLocked != nil && !index.isLocked[permanode] {
		return nil
	}
	return v.ListHeads(permanode, claim.KeyLock)
}

// GetLockLevel returns the greatest level of the versions of permanode that claims wrote, and at least 0.
func (v *View) GetLockLevel(permanode blob.Ref, claims []blob.Ref) (level claim.LockLevel) {
	if !v.loadNode(permanode).content.hasLockLevels {
		return 0
	}
	for _, claimRef := range claims {
		version, _ := v.GetVersion(permanode, claimRef)
		level = max(level, version.LockLevel)
	}
	return level
}
