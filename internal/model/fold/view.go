package fold

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// These limits bound the memory of a view that visits a whole project.
const (
	maxCachedNodes = 1024
	maxCachedLinks = 16384
)

// parentLink is the part of a node that the paths of its descendants need.
type parentLink struct {
	claim.Location
	isFile bool
}

// View is a snapshot of one project, for one goroutine. The zero permanode is the root directory.
// Returned slices are read-only.
//
// After an index error every method reports absence. Close returns that error; a caller that acts on
// results earlier checks Err first.
type View struct {
	reader
	nodes map[blob.Ref]*node
	links map[blob.Ref]parentLink

	lockIndex lockIndex
}

// Err returns the first index error.
func (v *View) Err() error { return v.err }

// Close releases the snapshot and returns the first index error.
func (v *View) Close() error {
	if err := errors.Join(v.closeIterators(), v.source.Close()); err != nil {
		return fmt.Errorf("read the index of project %s: %w", v.project, err)
	}
	return nil
}

func (v *View) loadNode(permanode blob.Ref) *node {
	n := v.nodes[permanode]
	if n == nil {
		if v.nodes == nil || len(v.nodes) == maxCachedNodes {
			v.nodes = map[blob.Ref]*node{}
		}
		n = v.readNode(permanode)
		v.nodes[permanode] = n
	}
	return n
}

func (v *View) loadRegister(id registerID) register {
	if isMetadataKey(id.key) {
		return v.decodeRegister(v.readRow(v.buildMetadataKey(id)))
	}
	if id.key == claim.KeyLock {
		return v.readLock(id.permanode)
	}
	if r := v.loadNode(id.permanode).findRegister(id.key); r != nil {
		return *r
	}
	return register{}
}

// ListHeads returns the heads of a register, primary first.
func (v *View) ListHeads(permanode blob.Ref, key claim.Key) []Head {
	return v.ListGreatestHeads(permanode, key, math.MaxInt)
}

// ListGreatestHeads returns the first limit results of ListHeads.
func (v *View) ListGreatestHeads(permanode blob.Ref, key claim.Key, limit int) []Head {
	id := registerID{permanode: permanode, key: key}
	r := v.loadRegister(id)
	count := min(limit, r.countHeads())
	if count <= len(r.inline) {
		return r.inline[:count:count]
	}
	return v.appendOverflow(append(make([]Head, 0, count), r.inline...), id, &r.inline[len(r.inline)-1], count-len(r.inline))
}

// GetOperation returns the operation of a claim on a register, whether or not it is a head.
func (v *View) GetOperation(permanode blob.Ref, key claim.Key, claimRef blob.Ref) (Head, bool) {
	id := registerID{permanode: permanode, key: key}
	r := v.loadRegister(id)
	if index := r.findInline(claimRef); index >= 0 {
		return r.inline[index], true
	}
	if r.hasRecords {
		if record := v.readRow(v.buildRecordKey(id, claimRef)); len(record) > 0 {
			return v.decodeHeadBody(claimRef, record[1:]), true
		}
	}
	return Head{}, false
}

// ScanHistory yields every operation on a register, including tombstones, in no particular order.
func (v *View) ScanHistory(permanode blob.Ref, key claim.Key) iter.Seq[Head] {
	return func(yield func(Head) bool) {
		id := registerID{permanode: permanode, key: key}
		r := v.loadRegister(id)
		for _, head := range r.inline {
			if !yield(head) {
				return
			}
		}
		if !r.hasRecords {
			return
		}
		for claimRef, record := range v.scanRows(v.buildRegisterPrefix(tableRecords, id), nil) {
			if len(record) == 0 {
				continue
			}
			if head := v.decodeHeadBody(blob.Ref(claimRef), record[1:]); r.findInline(head.Claim) < 0 && !yield(head) {
				return
			}
		}
	}
}

// ListUnappliedPredecessors returns the claims that an operation on the register supersedes, and of
// which the register has no operation. One that has not arrived may in turn supersede a current head.
func (v *View) ListUnappliedPredecessors(permanode blob.Ref, key claim.Key) (claims []blob.Ref) {
	for claimRef, record := range v.scanRows(v.buildRegisterPrefix(tableRecords, registerID{permanode: permanode, key: key}), nil) {
		if len(record) == 0 {
			claims = append(claims, blob.Ref(claimRef))
		}
	}
	return claims
}

// Primary is the primary head of a register.
type Primary struct {
	Head
	HasOtherHeads bool
}

// ListMetadataKeys returns the keys of the tags and attributes that permanode has ever had.
func (v *View) ListMetadataKeys(permanode blob.Ref) (keys []claim.Key) {
	for key := range v.scanRows(v.buildNodeKey(tableMetadata, permanode), nil) {
		keys = append(keys, claim.Key(key))
	}
	return keys
}

// ScanMetadata yields the key and the primary head of each tag and attribute, ordered by key.
func (v *View) ScanMetadata(permanode blob.Ref) iter.Seq2[claim.Key, Primary] {
	return func(yield func(claim.Key, Primary) bool) {
		for key, value := range v.scanRows(v.buildNodeKey(tableMetadata, permanode), nil) {
			if primary, ok := v.decodePrimary(value); ok && !yield(claim.Key(key), primary) {
				return
			}
		}
	}
}

// SearchMetadata yields the permanodes that have a tag or an attribute. If value is not nil, it
// omits nearly all whose attribute has another value.
func (v *View) SearchMetadata(key claim.Key, value []byte) iter.Seq[blob.Ref] {
	return v.scanPermanodes(v.buildMetadataIndexPrefix(key, value))
}

// ScanMetadataKeys yields the key of each tag and attribute that some permanode has, at one seek each.
func (v *View) ScanMetadataKeys() iter.Seq[claim.Key] {
	return func(yield func(claim.Key) bool) {
		for from := []byte{}; from != nil; {
			rows := v.scanRows(v.startKey(tableMetadataIndex), from)
			from = nil
			for suffix := range rows {
				key := claim.Key(codec.NewDecoder(suffix).ReadBytes())
				if from = codec.ComputeUpperBound(codec.AppendBytes(nil, key)); !yield(key) {
					return
				}
				break
			}
		}
	}
}

// GetHeightBound returns at least the number of levels below permanode, up to MaxDepth. The excess depends
// on the arrival order.
func (v *View) GetHeightBound(permanode blob.Ref) int { return int(v.loadNode(permanode).height) }

// ScanConflictCandidates yields every orphan and cycle root, every listed permanode with several content heads,
// locations or values of an attribute, every permanode that was deleted during a move or changed during
// a transfer, every one with a result of ListLostRemovals, FindUnseenMetadata or IsDeletedRepeatedly,
// every child of the root with a descendant below MaxDepth, and at least one of the listed
// permanodes that share a parent and a name. It may yield others, which depend on the arrival order.
func (v *View) ScanConflictCandidates() iter.Seq[blob.Ref] {
	return v.scanPermanodes(v.startKey(tableConflictCandidates))
}

// scanPermanodes yields the permanode that ends each key with prefix.
func (v *View) scanPermanodes(prefix []byte) iter.Seq[blob.Ref] {
	rows := v.scanRows(prefix, nil)
	return func(yield func(blob.Ref) bool) {
		for key := range rows {
			if !yield(blob.Ref(key[len(key)-blob.RefSize:])) {
				return
			}
		}
	}
}

// IsDeletedDuringMove reports whether permanode is a directory whose delete did not see its move.
func (v *View) IsDeletedDuringMove(permanode blob.Ref) bool {
	return v.loadNode(permanode).isDeletedDuringMove()
}

// GetChild returns a permanode as a scan of its parent does.
func (v *View) GetChild(permanode blob.Ref) Child {
	n := v.loadNode(permanode)
	state := n.computeRowState()
	child := Child{Permanode: permanode, Name: state.location.Name, flags: state.flags, tags: state.tags}
	if primary := n.getPrimaryVersion(); primary != nil {
		child.Primary = *primary
	}
	return child
}

// GetPath is Fold.GetPath on this snapshot.
func (v *View) GetPath(permanode blob.Ref) (path string, isListed bool) {
	if permanode.IsZero() {
		return "", true
	}
	n := v.loadNode(permanode)
	if isListed = n.isListed(); !isListed && !n.location.hasHeads() {
		return "", false
	}
	names := []string{n.getListedLocation().Name}
	for parent := n.parent; !parent.IsZero(); {
		if len(names) == MaxDepth {
			return "", false
		}
		link := v.loadLink(parent)
		names, parent, isListed = append(names, link.Name), link.Parent, isListed && !link.isFile
	}
	slices.Reverse(names)
	return strings.Join(names, "/"), isListed
}

func (v *View) loadLink(permanode blob.Ref) parentLink {
	link, isCached := v.links[permanode]
	if !isCached {
		if v.links == nil || len(v.links) == maxCachedLinks {
			v.links = map[blob.Ref]parentLink{}
		}
		n := v.loadNode(permanode)
		link = parentLink{Location: n.getListedLocation(), isFile: n.getPrimaryVersion() != nil}
		v.links[permanode] = link
	}
	return link
}
