package fold

import (
	"fmt"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// overflowChanges holds a transaction's changes to the overflow heads of one register. A head that
// the same transaction adds and removes costs no row, and leaves no Pebble tombstone for scans to skip.
type overflowChanges struct {
	// added holds the heads that have no row yet, greatest first.
	added *btreemap.BTreeMap[*Head, struct{}]
	// removed holds the claims of the stored heads whose rows are being deleted.
	removed map[blob.Ref]struct{}
	// readAhead is a run of the stored heads, of which all greater ones are removed. The next run
	// starts after lastRead.
	readAhead []Head
	lastRead  Head
}

// modifyOverflow must precede the first change of a register that has overflow heads, so that its
// least inline head still bounds the stored ones.
func (t *transaction) modifyOverflow(id registerID, r *register) *overflowChanges {
	changes := t.overflows[id]
	if changes == nil {
		changes = &overflowChanges{
			added:   btreemap.NewWithFreeList(8, func(a, b *Head) int { return b.Compare(a) }, btreemap.NewFreeList[*Head, struct{}](0)),
			removed: map[blob.Ref]struct{}{}, lastRead: r.inline[len(r.inline)-1],
		}
		t.overflows[id] = changes
	}
	return changes
}

func (t *transaction) addOverflow(id registerID, r *register, head Head) {
	t.modifyOverflow(id, r).added.ReplaceOrInsert(&head, struct{}{})
	t.writeRecord(id, r, &head, true)
	r.overflowCount++
}

func (t *transaction) removeOverflow(id registerID, r *register, head Head) {
	changes := t.overflows[id]
	if _, _, wasAdded := changes.added.Delete(&head); !wasAdded {
		changes.removed[head.Claim] = struct{}{}
		t.deleteRow(t.buildOverflowKey(id, &head))
	}
	t.writeRecord(id, r, &head, false)
	r.overflowCount--
}

// refillRegister moves the greatest overflow heads inline.
func (t *transaction) refillRegister(id registerID, r *register) {
	changes := t.overflows[id]
	for range min(r.overflowCount, refillHeadCount) {
		greatest, _, _ := changes.added.Min()
		if stored := t.findGreatestStored(id, r.overflowCount-changes.added.Len()); stored != nil && (greatest == nil || stored.Compare(greatest) > 0) {
			greatest = stored
		}
		if greatest == nil {
			t.recordError(fmt.Errorf("register %s of permanode %s lacks %d overflow heads", id.key, id.permanode, r.overflowCount))
			return
		}
		t.removeOverflow(id, r, *greatest)
		r.inline = append(r.inline, *greatest)
	}
}

// findGreatestStored returns the greatest of the storedCount stored heads that are not removed, or nil.
func (t *transaction) findGreatestStored(id registerID, storedCount int) *Head {
	for changes := t.overflows[id]; storedCount > 0; changes.readAhead = changes.readAhead[1:] {
		if len(changes.readAhead) == 0 {
			if changes.readAhead = t.appendOverflow(nil, id, &changes.lastRead, min(storedCount, maxInlineHeads)); len(changes.readAhead) == 0 {
				break
			}
			changes.lastRead = changes.readAhead[len(changes.readAhead)-1]
		}
		if _, isRemoved := changes.removed[changes.readAhead[0].Claim]; !isRemoved {
			return &changes.readAhead[0]
		}
	}
	return nil
}

// writeAddedOverflow follows writeQueuedRows, because a head may have been removed and added again.
func (t *transaction) writeAddedOverflow(batch *pebble.Batch) {
	for id, changes := range t.overflows {
		for head := range changes.added.Ascend(btreemap.Min[*Head](), btreemap.Max[*Head]()) {
			t.recordError(batch.Set(t.buildOverflowKey(id, head), appendHeadBody(t.valueBuffer[:0], head), nil))
		}
	}
}

// appendOverflow appends the count greatest overflow heads that are below bound. The bound and the
// count keep the scan off the Pebble tombstones on either side of those heads.
func (r *reader) appendOverflow(heads []Head, id registerID, bound *Head, count int) []Head {
	for key, value := range r.scanRows(r.buildRegisterPrefix(tableOverflow, id), append(appendHeadOrder(nil, bound), 0)) {
		heads = append(heads, r.decodeHeadBody(r.decodeOrderedClaim(key), value))
		if count--; count == 0 {
			break
		}
	}
	return heads
}

func (r *reader) buildOverflowKey(id registerID, head *Head) []byte {
	return appendHeadOrder(r.buildRegisterPrefix(tableOverflow, id), head)
}

// appendHeadOrder appends bytes that sort greater heads first: the inverse of the precedence, of how the
// claim compares with the rank's ref, and of the claim if it differs.
func appendHeadOrder(key []byte, head *Head) []byte {
	start, order := len(key), head.Claim.Compare(head.Rank.Ref)
	if key = append(AppendPrecedence(key, head.Precedence()), byte(1+order)); order != 0 {
		key = append(key, head.Claim[:]...)
	}
	invertBytes(key[start:])
	return key
}

// decodeOrderedClaim returns the claim in the result of appendHeadOrder.
func (r *reader) decodeOrderedClaim(encoded []byte) blob.Ref {
	decoder := codec.NewDecoder(encoded)
	claimRef := ReadPrecedence(decoder).Rank.Ref
	if decoder.ReadUint8(); decoder.Len() > 0 {
		claimRef = decoder.ReadRef()
	}
	r.recordError(decoder.Finish())
	invertBytes(claimRef[:])
	return claimRef
}

func invertBytes(data []byte) {
	for index := range data {
		data[index] = ^data[index]
	}
}
