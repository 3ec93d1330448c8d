package fold

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Whether a purge is in force depends on the catalog, so the caller applies and withdraws its lists with SetPurged.
//
// A purge covers the operations that it names, the moves that have the rank of a named version, and the merge records
// with a named input. A covered head is taken out of its register as if it were superseded, and the node remembers it
// until an operation does supersede it. A prune changes no register.

// The kinds of rows in tablePurges.
const (
	purgeNamed    byte = iota // claim, permanode, purge: whether the purge is a prune
	purgeApplied              // purge, list: whether the purge is a prune
	purgeRevision             // (empty): the last claim that may have changed what the applied lists cover
	purgeDeleted              // purge, device: (empty)
)

// PurgeList is one list claim of a purge.
type PurgeList struct {
	Purge, List blob.Ref
	IsPrune     bool
}

// naming says which kinds of purges name a version. A greater value includes the lesser one's effect.
type naming uint8

const (
	namedByNone naming = iota
	namedByPrune
	namedByPurge
)

// hiddenHead is an operation that would be a head if it were not purged.
type hiddenHead struct {
	claim  blob.Ref
	isMove bool
}

func (h hiddenHead) getKey() claim.Key {
	if h.isMove {
		return claim.KeyMovedContent
	}
	return claim.KeyContent
}

func appendHiddenHeads(buffer []byte, heads []hiddenHead) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(heads)))
	for _, head := range heads {
		buffer = codec.AppendBool(append(buffer, head.claim[:]...), head.isMove)
	}
	return buffer
}

func readHiddenHeads(decoder *codec.Decoder) (heads []hiddenHead) {
	for range decoder.ReadCount(blob.RefSize + 1) {
		heads = append(heads, hiddenHead{claim: decoder.ReadRef(), isMove: decoder.ReadBool()})
	}
	return heads
}

func (r *reader) buildPurgeKey(kind byte, refs ...blob.Ref) []byte {
	return appendRefs(append(r.startKey(tablePurges), kind), refs)
}

// findNaming disregards the purge with the id ignored.
func (r *reader) findNaming(permanode, claimRef, ignored blob.Ref) (result naming) {
	for purge, value := range r.scanRows(r.buildPurgeKey(purgeNamed, claimRef, permanode), nil) {
		if blob.Ref(purge) != ignored {
			result = max(result, namedByPurge-naming(value[0]))
		}
	}
	return result
}

// findCoverage is findNaming for an operation on the register key.
func (r *reader) findCoverage(permanode blob.Ref, key claim.Key, head *Head, ignored blob.Ref) naming {
	result := r.findNaming(permanode, head.Claim, ignored)
	if key == claim.KeyMovedContent {
		result = max(result, r.findNaming(permanode, head.Rank.Ref, ignored))
	}
	if slices.ContainsFunc(head.Inputs, func(input blob.Ref) bool { return r.findNaming(permanode, input, ignored) == namedByPurge }) {
		return namedByPurge
	}
	return result
}

// SetPurged adds to batch the effect of applying or withdrawing a list, which names files. The caller treats
// batch and finish as for Apply.
func (f *Fold) SetPurged(batch *pebble.Batch, project claim.ProjectID, list PurgeList, files []claim.PurgedFile, isPurged bool) (finish func(commitErr error), err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	t := f.startTransaction(project, nil, nil)
	var value []byte
	if isPurged {
		value = codec.AppendBool(nil, list.IsPrune)
	}
	t.appendRow(t.buildPurgeKey(purgeApplied, list.Purge, list.List), value)
	for _, file := range files {
		for _, claimRef := range file.Claims {
			t.appendRow(t.buildPurgeKey(purgeNamed, claimRef, file.Permanode, list.Purge), value)
		}
		n := t.modifyNode(file.Permanode)
		switch n.hasPurges = true; {
		case list.IsPrune:
		case isPurged:
			t.hideNamed(n, file.Claims)
		default:
			t.restoreHeads(n, list.Purge)
		}
	}
	if err := t.writeRows(batch); err != nil {
		f.cache = newRowCache()
		return nil, fmt.Errorf("fold list %s of purge %s: %w", list.List, list.Purge, err)
	}
	return f.finishCommit, nil
}

func (t *transaction) hideNamed(n *node, claims []blob.Ref) {
	for _, claimRef := range claims {
		t.hideHead(n, hiddenHead{claim: claimRef})
	}
	t.hideMoves(n, claims)
}

// hideMoves hides the covered inline moves, which include the only one that can be listed. The rows of added are not written yet.
func (t *transaction) hideMoves(n *node, added []blob.Ref) {
	isCovered := func(move Head) bool {
		return slices.Contains(added, move.Claim) || slices.Contains(added, move.Rank.Ref) ||
			t.findCoverage(n.ref, claim.KeyMovedContent, &move, blob.Ref{}) == namedByPurge
	}
	for index := slices.IndexFunc(n.movedContent.inline, isCovered); index >= 0; index = slices.IndexFunc(n.movedContent.inline, isCovered) {
		t.hideHead(n, hiddenHead{claim: n.movedContent.inline[index].Claim, isMove: true})
	}
}

// changeHeads runs change on a register of n, and repairs what depends on its heads.
func (t *transaction) changeHeads(n *node, key claim.Key, change func(registerID, *register)) {
	id, r, wasListed := registerID{permanode: n.ref, key: key}, n.findRegister(key), n.isListed()
	if r.overflowCount > 0 {
		t.modifyOverflow(id, r)
	}
	change(id, r)
	t.refillIfShort(id, r)
	if n.hasVersionChange = true; n.isListed() != wasListed {
		t.countListedChild(n.parent, !wasListed)
	}
}

// hideHead does nothing unless the operation is a head.
func (t *transaction) hideHead(n *node, hidden hiddenHead) {
	t.changeHeads(n, hidden.getKey(), func(id registerID, r *register) {
		if r.findInline(hidden.claim) >= 0 || (r.overflowCount > 0 && isOverflowRecord(t.readRecord(id, r, hidden.claim))) {
			t.supersedeHead(id, r, hidden.claim)
			n.hiddenHeads = append(n.hiddenHeads, hidden)
		}
	})
}

// restoreHeads makes those hidden operations heads again that no purge but withdrawn covers.
func (t *transaction) restoreHeads(n *node, withdrawn blob.Ref) {
	n.hiddenHeads = slices.DeleteFunc(n.hiddenHeads, func(hidden hiddenHead) (isRestored bool) {
		t.changeHeads(n, hidden.getKey(), func(id registerID, r *register) {
			// The row cache has only the first byte of such a record.
			head := t.decodeHeadBody(hidden.claim, bytes.TrimPrefix(t.readRow(t.buildRecordKey(id, hidden.claim)), []byte{0}))
			if isRestored = t.findCoverage(n.ref, id.key, &head, withdrawn) != namedByPurge && t.err == nil; isRestored {
				t.insertHead(id, r, &head)
			}
		})
		return isRestored
	})
}

// applyToPurged follows the assignment of an operation with a content value to a node that has purges.
func (t *transaction) applyToPurged(n *node, c *claim.Claim, operation *claim.Operation, wasListedByMove bool) {
	n.hiddenHeads = slices.DeleteFunc(n.hiddenHeads, func(hidden hiddenHead) bool {
		return hidden.getKey() == operation.Key && slices.Contains(operation.Supersedes, hidden.claim)
	})
	head := Head{Claim: c.Ref, Rank: *cmp.Or(operation.Rank, new(c.Rank()))}
	if operation.Key == claim.KeyMerge {
		head.Inputs = operation.Repeats
	}
	coverage := t.findCoverage(n.ref, operation.Key, &head, blob.Ref{})
	// A move may have listed a pruned version until now.
	if coverage != namedByNone || wasListedByMove {
		t.setRow(t.buildPurgeKey(purgeRevision), c.Ref[:])
	}
	if coverage == namedByPurge && operation.Key == claim.KeyContent {
		t.hideHead(n, hiddenHead{claim: c.Ref})
	} else if operation.Key == claim.KeyMovedContent {
		t.hideMoves(n, nil)
	}
}

// IsPurged reports whether an operation on the register key is a version that is purged, or that is pruned and not listed.
func (v *View) IsPurged(permanode blob.Ref, key claim.Key, head *Head) bool {
	if head.Value == nil || !v.loadNode(permanode).hasPurges {
		return false
	}
	coverage := v.findCoverage(permanode, key, head, blob.Ref{})
	return coverage == namedByPurge || (coverage == namedByPrune && !v.IsListedVersion(permanode, head.Claim, head.Content().Root))
}

// IsHidden is IsPurged without the prunes.
func (v *View) IsHidden(permanode blob.Ref, key claim.Key, head *Head) bool {
	return key.HasContentValue() && v.loadNode(permanode).hasPurges && v.findCoverage(permanode, key, head, blob.Ref{}) == namedByPurge
}

// IsVersionPurged is IsPurged for the result of GetVersion.
func (v *View) IsVersionPurged(permanode, claimRef blob.Ref) bool {
	return v.testVersion(permanode, claimRef, v.IsPurged)
}

func (v *View) testVersion(permanode, claimRef blob.Ref, test func(blob.Ref, claim.Key, *Head) bool) bool {
	return v.loadNode(permanode).hasPurges && slices.ContainsFunc([]claim.Key{claim.KeyContent, claim.KeyMovedContent, claim.KeyMerge}, func(key claim.Key) bool {
		head, _ := v.GetOperation(permanode, key, claimRef)
		return head.Value != nil && test(permanode, key, &head)
	})
}

// IsPurged is View.IsVersionPurged.
func (f *Fold) IsPurged(project claim.ProjectID, permanode, claimRef blob.Ref) (isPurged bool, err error) {
	err = f.Read(project, func(view *View) error {
		isPurged = view.IsVersionPurged(permanode, claimRef)
		return nil
	})
	return isPurged, err
}

// IsHidden is IsPurged without the prunes.
func (f *Fold) IsHidden(project claim.ProjectID, permanode, claimRef blob.Ref) (isHidden bool, err error) {
	err = f.Read(project, func(view *View) error {
		isHidden = view.testVersion(permanode, claimRef, view.IsHidden)
		return nil
	})
	return isHidden, err
}

// IsListedVersion reports whether the version of a claim, which has the tree root, is a content head, a listed merge,
// or what a listed move shows.
func (v *View) IsListedVersion(permanode, claimRef blob.Ref, root tree.Root) bool {
	n, hasClaim := v.loadNode(permanode), func(head Head) bool { return head.Claim == claimRef }
	switch {
	case !n.content.hasHeads():
		return n.movedContent.hasHeads() && n.movedContent.inline[0].Content().Root == root
	case n.content.findInline(claimRef) >= 0, n.derived != nil && slices.ContainsFunc(v.ListVersions(permanode), hasClaim):
		return true
	}
	return n.content.overflowCount > 0 && isOverflowRecord(v.readRow(v.buildRecordKey(registerID{permanode: permanode, key: claim.KeyContent}, claimRef)))
}

// HasHiddenHead reports whether canceling a purge could make the version of a claim, which has the tree root, listed.
func (v *View) HasHiddenHead(permanode, claimRef blob.Ref, root tree.Root) bool {
	return slices.ContainsFunc(v.loadNode(permanode).hiddenHeads, func(hidden hiddenHead) bool {
		if !hidden.isMove {
			return hidden.claim == claimRef
		}
		move, _ := v.GetOperation(permanode, claim.KeyMovedContent, hidden.claim)
		return move.Content().Root == root
	})
}

// MayHavePurged is false if no purge or prune names a version of the claim.
func (v *View) MayHavePurged(claimRef blob.Ref) bool {
	for range v.scanRows(v.buildPurgeKey(purgeNamed, claimRef), nil) {
		return true
	}
	return false
}

// ListHidingPurges returns the ids of the purges, without the prunes, that name the operation of a claim on permanode.
func (v *View) ListHidingPurges(permanode, claimRef blob.Ref) (ids []blob.Ref) {
	for purge, value := range v.scanRows(v.buildPurgeKey(purgeNamed, claimRef, permanode), nil) {
		if isPrune := value[0] == 1; !isPrune {
			ids = append(ids, blob.Ref(purge))
		}
	}
	return ids
}

// ListAppliedPurges returns the lists that SetPurged has applied.
func (v *View) ListAppliedPurges() map[PurgeList]bool {
	lists := map[PurgeList]bool{}
	for key, value := range v.scanRows(v.buildPurgeKey(purgeApplied), nil) {
		lists[PurgeList{Purge: blob.Ref(key), List: blob.Ref(key[blob.RefSize:]), IsPrune: value[0] == 1}] = true
	}
	return lists
}

// GetPurgeRevision returns a value that changes when a claim adds to what the applied lists cover. It depends on the arrival order.
func (v *View) GetPurgeRevision() (revision blob.Ref) {
	copy(revision[:], v.readRow(v.buildPurgeKey(purgeRevision)))
	return revision
}

// ListPurgeDeleters returns the devices that have stated that they have deleted the bytes of a purge.
func (v *View) ListPurgeDeleters(purge blob.Ref) map[claim.DeviceID]bool {
	devices := map[claim.DeviceID]bool{}
	for device := range v.scanRows(v.buildPurgeKey(purgeDeleted, purge), nil) {
		devices[claim.DeviceID(device)] = true
	}
	return devices
}
