package fold

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The ancestry of an operation is the claims that it repeats, as a counted list, then those that it
// supersedes, sorted and distinct. A short one is part of the head, and a long one is a row of tableAncestry.
//
// A superseded claim that has not arrived normally gets an empty record. A version 1 claim above
// claim.MaxWork can name a million of those, so its ancestry rows stand in for the records, and every
// later operation on such a register searches them.
const (
	maxInlineAncestryCount = 4
	// authorKeySize is the number of bytes of a device id in a key of tableAuthors.
	authorKeySize = 16
)

// Operation is an operation in the history of a register, with the claims that it names.
type Operation struct {
	Head
	// Repeats is claim.Operation.ListRepeated, or nil for a merge record. Supersedes is sorted.
	Repeats, Supersedes []blob.Ref
}

// ListParents returns what the operation descends from: the claims that it repeats or, for an edit, supersedes.
func (o *Operation) ListParents() []blob.Ref {
	if len(o.Repeats) > 0 {
		return o.Repeats
	}
	return o.Supersedes
}

// ClaimSet is a set of claim refs.
type ClaimSet map[blob.Ref]struct{}

// Contains reports whether claimRef is in the set.
func (s ClaimSet) Contains(claimRef blob.Ref) bool {
	_, isMember := s[claimRef]
	return isMember
}

// CollectSuperseded returns the claims that one of operations supersedes.
func CollectSuperseded(operations []Operation) ClaimSet {
	superseded := ClaimSet{}
	for index := range operations {
		for _, claimRef := range operations[index].Supersedes {
			superseded[claimRef] = struct{}{}
		}
	}
	return superseded
}

// ComputeClosure returns starts and all claims that listNext leads to from them.
func ComputeClosure(starts []blob.Ref, listNext func(blob.Ref) []blob.Ref) ClaimSet {
	closure := ClaimSet{}
	for pending := slices.Clone(starts); len(pending) > 0; {
		next := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; !closure.Contains(next) {
			closure[next], pending = struct{}{}, append(pending, listNext(next)...)
		}
	}
	return closure
}

func appendRefs(buffer []byte, refs []blob.Ref) []byte {
	for index := range refs {
		buffer = append(buffer, refs[index][:]...)
	}
	return buffer
}

func decodeRefs(encoded []byte) (refs []blob.Ref) {
	for ; len(encoded) >= blob.RefSize; encoded = encoded[blob.RefSize:] {
		refs = append(refs, blob.Ref(encoded))
	}
	return refs
}

func (r *reader) splitAncestry(ancestry []byte) (repeats, supersedes []byte) {
	decoder := codec.NewDecoder(ancestry)
	repeats, supersedes = decoder.ReadFixed(blob.RefSize*decoder.ReadCount(blob.RefSize)), decoder.ReadFixed(decoder.Len())
	r.recordError(decoder.Finish())
	return repeats, supersedes
}

// writeAncestry stores the ancestry of operation in head or in a row.
func (t *transaction) writeAncestry(id registerID, r *register, head *Head, operation *claim.Operation) {
	repeats, supersedes := operation.ListRepeated(), operation.Supersedes
	if head.IsMerge() {
		repeats = nil // The head has them as its inputs.
	}
	if len(repeats)+len(supersedes) == 0 {
		return
	}
	if len(supersedes) > 1 {
		t.refBuffer = append(t.refBuffer[:0], supersedes...)
		slices.SortFunc(t.refBuffer, blob.Ref.Compare)
		supersedes = slices.Compact(t.refBuffer)
	}
	t.valueBuffer = appendRefs(appendRefs(binary.AppendUvarint(t.valueBuffer[:0], uint64(len(repeats))), repeats), supersedes)
	if len(repeats)+len(supersedes) <= maxInlineAncestryCount && !t.isAboveWorkLimit {
		head.ancestry = t.copyBytes(t.valueBuffer)
		return
	}
	head.ancestry = []byte{}
	t.setRow(t.buildAncestryKey(id, head.Claim), t.valueBuffer)
	if t.isAboveWorkLimit {
		r.lacksRecords = true
		t.addedAncestries[id] = append(t.addedAncestries[id], t.queuedRows[len(t.queuedRows)-1].value)
	}
}

// isSupersededWithoutRecord reports whether an ancestry row of the register supersedes claimRef.
func (t *transaction) isSupersededWithoutRecord(id registerID, r *register, claimRef blob.Ref) bool {
	if !r.lacksRecords {
		return false
	}
	supersedesClaim := func(ancestry []byte) bool {
		_, refs := t.splitAncestry(ancestry)
		_, isFound := sort.Find(len(refs)/blob.RefSize, func(index int) int { return bytes.Compare(claimRef[:], refs[index*blob.RefSize:][:blob.RefSize]) })
		return isFound
	}
	for _, ancestry := range t.scanRows(t.buildRegisterPrefix(tableAncestry, id), nil) {
		if supersedesClaim(ancestry) {
			return true
		}
	}
	return slices.ContainsFunc(t.addedAncestries[id], supersedesClaim)
}

// ListOperations returns the result of ScanHistory with the ancestry of each operation.
func (v *View) ListOperations(permanode blob.Ref, key claim.Key) (operations []Operation) {
	for head := range v.ScanHistory(permanode, key) {
		operation, ancestry := Operation{Head: head}, head.ancestry
		if ancestry != nil {
			if len(ancestry) == 0 {
				ancestry = v.readRow(v.buildAncestryKey(registerID{permanode: permanode, key: key}, head.Claim))
			}
			repeats, supersedes := v.splitAncestry(ancestry)
			operation.Repeats, operation.Supersedes = decodeRefs(repeats), decodeRefs(supersedes)
		}
		operations = append(operations, operation)
	}
	return operations
}

// ScanAuthorClaims yields the write time and the ref of each claim of author from the write time since on,
// in ascending order.
func (v *View) ScanAuthorClaims(author claim.DeviceID, since int64) iter.Seq2[int64, blob.Ref] {
	return func(yield func(int64, blob.Ref) bool) {
		for key := range v.scanRows(v.buildAuthorPrefix(author), claim.AppendRank(nil, claim.Rank{Timestamp: since})) {
			if written := claim.DecodeRank([claim.RankSize]byte(key)); !yield(written.Timestamp, written.Ref) {
				return
			}
		}
	}
}
