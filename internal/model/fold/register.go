package fold

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// maxInlineHeads bounds the size of a register's row, and so the cost of one operation.
	maxInlineHeads = 6
	// refillHeadCount leaves room after a refill, so that heads do not move back and forth.
	refillHeadCount = maxInlineHeads / 2
)

type registerID struct {
	permanode blob.Ref
	key       claim.Key
}

// register holds the heads of one (permanode, key) pair. Invariants:
//
//   - inline has the greatest heads, in descending order, and is empty only if there is no head. The
//     other heads are rows of tableOverflow.
//   - Every applied operation is inline or has a record in tableRecords. That makes a second delivery
//     detectable, and the history is their union. A value that never leaves inline costs no record.
//   - An operation that is superseded before it arrives has an empty record, and never becomes a head.
//     If lacksRecords is set, an ancestry row may stand in for that record.
//
// A non-empty record is one byte, which is 1 if the operation is an overflow head, and the operation
// without its claim.
type register struct {
	inline        []Head
	overflowCount int
	// hasRecords is false while a lookup in tableRecords can be skipped.
	hasRecords bool
	// lacksRecords is set once a claim above claim.MaxWork has superseded operations of the register.
	lacksRecords bool
	// hasRemovals is set once isRemoval has held for an operation.
	hasRemovals bool
	// hasSeveralRemovals is set once it has held for two.
	hasSeveralRemovals bool
	// supersedesInitialState is set once an operation has superseded the zero ref. See ListLostRemovals.
	supersedesInitialState bool
	// hasLockLevels is set once a value has had a lock level other than 0.
	hasLockLevels bool
}

const (
	registerHasRecords = 1 << iota
	registerLacksRecords
	registerHasRemovals
	registerHasSeveralRemovals
	registerSupersedesInitialState
	registerHasLockLevels
)

func (r *register) hasHeads() bool { return len(r.inline) > 0 }

func (r *register) countHeads() int { return len(r.inline) + r.overflowCount }

// getPrimaryValue returns nil if there is no head.
func (r *register) getPrimaryValue() []byte {
	if !r.hasHeads() {
		return nil
	}
	return r.inline[0].Value
}

func (r *register) findInline(claimRef blob.Ref) int {
	for index := range r.inline {
		if r.inline[index].Claim == claimRef {
			return index
		}
	}
	return -1
}

func appendRegister(buffer []byte, r *register) []byte {
	buffer = append(buffer, selectFlag(registerHasRecords, r.hasRecords)|selectFlag(registerLacksRecords, r.lacksRecords)|selectFlag(registerHasRemovals, r.hasRemovals)|
		selectFlag(registerHasSeveralRemovals, r.hasSeveralRemovals)|selectFlag(registerSupersedesInitialState, r.supersedesInitialState)|
		selectFlag(registerHasLockLevels, r.hasLockLevels))
	buffer = binary.AppendUvarint(buffer, uint64(r.overflowCount))
	buffer = append(buffer, byte(len(r.inline)))
	for index := range r.inline {
		buffer = appendHead(buffer, &r.inline[index])
	}
	return buffer
}

// readRegisterHeader returns a register without its inline heads, and their number.
func readRegisterHeader(decoder *codec.Decoder) (register, int) {
	flags := decoder.ReadUint8()
	r := register{hasRecords: flags&registerHasRecords != 0, lacksRecords: flags&registerLacksRecords != 0, hasRemovals: flags&registerHasRemovals != 0}
	r.hasSeveralRemovals, r.supersedesInitialState = flags&registerHasSeveralRemovals != 0, flags&registerSupersedesInitialState != 0
	r.hasLockLevels = flags&registerHasLockLevels != 0
	r.overflowCount = int(decoder.ReadBounded(math.MaxInt32))
	return r, decoder.ReadCount(minHeadSize)
}

// decodePrimary returns a copy of the primary head of an encoded register, without decoding the others.
func (r *reader) decodePrimary(encoded []byte) (primary Primary, hasHeads bool) {
	decoder := codec.NewDecoder(encoded)
	if header, headCount := readRegisterHeader(decoder); headCount > 0 {
		primary, hasHeads = Primary{Head: readHead(decoder), HasOtherHeads: headCount+header.overflowCount > 1}, true
		primary.Value, primary.ancestry = slices.Clone(primary.Value), nil
	}
	r.recordError(decoder.Err())
	return primary, hasHeads
}

func readRegister(decoder *codec.Decoder) register {
	r, headCount := readRegisterHeader(decoder)
	if headCount > 0 {
		r.inline = make([]Head, 0, headCount+1)
	}
	for range headCount {
		r.inline = append(r.inline, readHead(decoder))
	}
	if r.overflowCount > 0 && !r.hasHeads() {
		decoder.Fail("register has overflow heads but no inline head")
		return register{}
	}
	return r
}

// decodeRegister returns the empty register for an absent row. The result aliases encoded.
func (r *reader) decodeRegister(encoded []byte) (decoded register) {
	if encoded != nil {
		decoder := codec.NewDecoder(encoded)
		decoded = readRegister(decoder)
		r.recordError(decoder.Finish())
	}
	return decoded
}

// assignRegister applies an operation of c, unless the register already has one of that claim.
func (t *transaction) assignRegister(id registerID, r *register, c *claim.Claim, operation *claim.Operation) {
	if r.findInline(c.Ref) >= 0 {
		return
	}
	head := &Head{Claim: c.Ref, Author: c.Author, Timestamp: c.Timestamp, WriteTime: c.WriteTime(), Rank: c.Rank(), Value: operation.Value}
	if operation.Rank != nil {
		head.Rank = *operation.Rank
	}
	if id.key.HasContentValue() && head.Value != nil {
		head.LockLevel = claim.GetLockLevel(head.Value)
		r.hasLockLevels = r.hasLockLevels || head.LockLevel != 0
	}
	if id.key == claim.KeyMerge && head.Value != nil {
		head.Inputs = operation.Repeats
	}
	head.IsRepeat = !head.IsMerge() && (operation.Rank != nil || len(operation.Repeats) > 0)
	if r.overflowCount > 0 {
		t.modifyOverflow(id, r)
	}
	record := t.readRecord(id, r, head.Claim)
	if len(record) > 0 {
		return
	}
	if isRemoval(c, operation) {
		r.hasRemovals, r.hasSeveralRemovals = true, r.hasRemovals
		r.supersedesInitialState = r.supersedesInitialState || slices.Contains(operation.Supersedes, blob.Ref{})
	}
	isCurrent := record == nil && head.Value != nil && !t.isSupersededWithoutRecord(id, r, head.Claim)
	if t.writeAncestry(id, r, head, operation); !isCurrent {
		t.writeRecord(id, r, head, false)
	} else {
		t.insertHead(id, r, head)
	}
	for _, claimRef := range operation.Supersedes {
		t.supersedeHead(id, r, claimRef)
	}
	t.refillIfShort(id, r)
}

func (t *transaction) refillIfShort(id registerID, r *register) {
	if r.overflowCount > 0 && (!r.hasHeads() || r.countHeads() <= refillHeadCount) {
		t.refillRegister(id, r)
	}
}

func (t *transaction) insertHead(id registerID, r *register, head *Head) {
	index := 0
	for index < len(r.inline) && r.inline[index].Compare(head) > 0 {
		index++
	}
	r.inline = slices.Insert(r.inline, index, *head)
	// A head below all inline heads may also be below an overflow head, so it cannot stay inline.
	if last := len(r.inline) - 1; last == maxInlineHeads || (index == last && r.overflowCount > 0) {
		t.addOverflow(id, r, r.inline[last])
		r.inline = r.inline[:last]
	}
}

func (t *transaction) supersedeHead(id registerID, r *register, claimRef blob.Ref) {
	if index := r.findInline(claimRef); index >= 0 {
		t.writeRecord(id, r, &r.inline[index], false)
		r.inline = slices.Delete(r.inline, index, index+1)
		return
	}
	if t.isAboveWorkLimit && r.overflowCount == 0 {
		return
	}
	if record := t.readRecord(id, r, claimRef); record == nil && !t.isAboveWorkLimit {
		r.hasRecords = true
		t.queueReadableRow(t.buildRecordKey(id, claimRef), []byte{})
	} else if isOverflowRecord(record) {
		t.removeOverflow(id, r, t.decodeHeadBody(claimRef, record[1:]))
	}
}

func isOverflowRecord(record []byte) bool { return len(record) > 0 && record[0] == 1 }

func (t *transaction) readRecord(id registerID, r *register, claimRef blob.Ref) []byte {
	if !r.hasRecords {
		return nil
	}
	return t.readQueuedRow(t.buildRecordKey(id, claimRef))
}

func (t *transaction) writeRecord(id registerID, r *register, head *Head, isOverflow bool) {
	r.hasRecords = true
	record := appendHeadBody(codec.AppendBool(t.valueBuffer[:0], isOverflow), head)
	t.queueReadableRow(t.buildRecordKey(id, head.Claim), record)
	if id.key == claim.KeyLocation && head.Value != nil {
		t.setRow(t.buildAncestryKey(registerID{permanode: blob.Ref(head.Value), key: keyFormerChild}, id.permanode), nil)
	}
}
