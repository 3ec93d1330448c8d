package completeness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// The suffix of a content set's row names what refers to the blob, so that RemoveUnreferenced can tell whether a
// blob is shared without marking from all trees. A blob without a suffix is the top of a resolved tree
// that no indexed claim referenced at the time. A new blob costs one row and no lookup, with any suffix.
//
// Invariants, for a project that is reindexed at the current removal epoch:
//   - Each reference of a claim to a well-formed tree has a root row, or a row in tableMissing or
//     tableDeferred. The exceptions are an erased version, and a move of a tree that was released or erased.
//   - Each blob below a root row has a parent row for each of its parents in that tree.
//
// See journal/eviction.md for the alternatives.
const (
	// referrerRoot is followed by the tree's depth and size and, except for a move, by a version tag.
	referrerRoot = 1 + iota
	// referrerParent is followed by a prefix of the parent's ref. The row counts while a blob with that
	// prefix is in the set, so a collision can only keep a blob.
	referrerParent
)

const (
	parentPrefixSize = 5
	versionTagSize   = 8
	maxRootRowSize   = blob.RefSize + 2 + binary.MaxVarintLen64 + versionTagSize
)

type parentRow [blob.RefSize + 1 + parentPrefixSize]byte

func encodeParentRow(child, parent blob.Ref) (row parentRow) {
	copy(row[:], child[:])
	row[blob.RefSize] = referrerParent
	copy(row[blob.RefSize+1:], parent[:])
	return row
}

func encodeRootRow(claimRef blob.Ref, reference claim.Reference) []byte {
	root := reference.Root
	row := append(append(make([]byte, 0, maxRootRowSize), root.Ref[:]...), referrerRoot, root.Depth)
	if row = binary.AppendUvarint(row, uint64(root.Size)); reference.IsMove {
		return row
	}
	return binary.BigEndian.AppendUint64(row, binary.BigEndian.Uint64(claimRef[:])^binary.BigEndian.Uint64(reference.Permanode[:]))
}

// referrer is a decoded suffix. Its kind is 0 for a row without one.
type referrer struct {
	kind         byte
	root         tree.Root
	isVersion    bool
	parentPrefix [parentPrefixSize]byte
}

func decodeReferrer(row []byte) (decoded referrer) {
	decoder := codec.NewDecoder(row)
	ref := decoder.ReadRef()
	if decoder.Len() == 0 {
		return decoded
	}
	if decoded.kind = decoder.ReadUint8(); decoded.kind == referrerParent {
		copy(decoded.parentPrefix[:], decoder.ReadFixed(parentPrefixSize))
		return decoded
	}
	decoded.root = tree.Root{Ref: ref, Depth: decoder.ReadUint8(), Size: decoder.ReadBounded(tree.MaxFileSize)}
	decoded.isVersion = decoder.Len() == versionTagSize
	return decoded
}

// addRootRow records that a reference of a claim, which has no root row yet, is complete.
func (t *Tracker) addRootRow(tx *transaction, project *projectState, claimRef blob.Ref, reference claim.Reference) error {
	if !reference.IsMove {
		tx.addUsage(project, 1, reference.Root)
	}
	row := encodeRootRow(claimRef, reference)
	if tx.addedRows == nil {
		return t.insertIntoContentSet(tx, project.id, row)
	}
	tx.addedRows[project.id] = append(tx.addedRows[project.id], row)
	return nil
}

// removeRow removes an existing row from the project's content set.
func (t *Tracker) removeRow(tx *transaction, project *projectState, row []byte) error {
	if decoded := decodeReferrer(row); decoded.isVersion {
		tx.addUsage(project, -1, decoded.root)
	}
	return t.sets.GetContentSet(project.id).Remove(tx.batch, row)
}

// removeRootRows removes the root rows that references of one claim have. Their blobs stay in the content set.
func (t *Tracker) removeRootRows(tx *transaction, project *projectState, claimRef blob.Ref, references []claim.Reference) error {
	hasRow, err := t.findRootRows(project.id, claimRef, references)
	for reference := range hasRow {
		err = errors.Join(err, t.removeRow(tx, project, encodeRootRow(claimRef, reference)), t.insertIntoContentSet(tx, project.id, reference.Root.Ref[:]))
	}
	return err
}

// removeFromContentSet removes all rows of the refs in keys, and returns the keys that had one.
func (t *Tracker) removeFromContentSet(tx *transaction, project *projectState, keys [][]byte) (removed [][]byte, err error) {
	visitErr := t.sets.GetContentSet(project.id).VisitRows(keys, func(index int, row []byte) bool {
		if len(removed) == 0 || !bytes.Equal(removed[len(removed)-1], keys[index]) {
			removed = append(removed, keys[index])
		}
		err = t.removeRow(tx, project, row)
		return err == nil
	})
	return removed, errors.Join(err, visitErr)
}

// findRootRows returns the references of a claim that have a root row.
func (t *Tracker) findRootRows(project claim.ProjectID, claimRef blob.Ref, references []claim.Reference) (map[claim.Reference]bool, error) {
	rows, referencesByRow := make([][]byte, len(references)), make(map[string]claim.Reference, len(references))
	for index, reference := range references {
		rows[index] = encodeRootRow(claimRef, reference)
		referencesByRow[string(rows[index])] = reference
	}
	slices.SortFunc(rows, bytes.Compare)
	hasRow := map[claim.Reference]bool{}
	return hasRow, t.sets.GetContentSet(project).VisitContained(slices.Values(rows), func(row []byte) { hasRow[referencesByRow[string(row)]] = true })
}

// findReferenced returns the keys that are the root of a complete version of the project, or the child of a node in its content set.
func (t *Tracker) findReferenced(project *projectState, keys [][]byte) (isReferenced map[blob.Ref]bool, err error) {
	isReferenced, isLive := map[blob.Ref]bool{}, map[referrer]bool{{}: false}
	visitErr := t.sets.GetContentSet(project.id).VisitRows(keys, func(index int, row []byte) bool {
		decoded := decodeReferrer(row)
		if _, isChecked := isLive[decoded]; !isChecked && err == nil {
			isLive[decoded], err = t.checkReferrer(project, decoded)
		}
		if isLive[decoded] {
			isReferenced[blob.Ref(keys[index])] = true
		}
		return !isLive[decoded] && err == nil
	})
	return isReferenced, errors.Join(err, visitErr)
}

func (t *Tracker) checkReferrer(project *projectState, source referrer) (isLive bool, err error) {
	if source.kind == referrerRoot {
		return true, nil
	}
	err = t.sets.GetContentSet(project.id).VisitRows([][]byte{source.parentPrefix[:]}, func(int, []byte) bool {
		isLive = true
		return false
	})
	return isLive, err
}
