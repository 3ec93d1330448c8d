package completeness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Version is the tree that one claim assigns to one file.
type Version struct {
	Root             tree.Root
	Permanode, Claim blob.Ref
	Author           claim.DeviceID
}

// MissingTree is a version whose tree is neither complete locally nor deferred.
type MissingTree = Version

// NewVersion returns the version of one reference of source.
func NewVersion(source *claim.Claim, reference claim.Reference) Version {
	return Version{Root: reference.Root, Permanode: reference.Permanode, Claim: source.Ref, Author: source.Author}
}

// missingRow is a row of tableMissing or, with isDeferred, of tableDeferred.
type missingRow struct {
	Version
	isDeferred bool
	// isCounted is false for the only row of a claim, which saves it a row in tablePendingClaim.
	isCounted bool
	isMove    bool
}

func (r missingRow) getReference() claim.Reference {
	return claim.Reference{Permanode: r.Permanode, Root: r.Root, IsMove: r.isMove}
}

func (r missingRow) encodeKey(project claim.ProjectID) []byte {
	table := byte(tableMissing)
	if r.isDeferred {
		table = tableDeferred
	}
	return append(append(encodeTreeKey(table, project, r.Root), r.Claim[:]...), r.Permanode[:]...)
}

func encodePendingClaimKey(project claim.ProjectID, claimRef blob.Ref) []byte {
	return append(project.AppendIndexPrefix(nil, tablePendingClaim), claimRef[:]...)
}

func decodeMissingRow(key, value []byte) (row missingRow) {
	decoder := codec.NewDecoder(key[1+claim.ProjectKeySize:])
	row.Root, row.Claim, row.Permanode = tree.ReadRoot(decoder), decoder.ReadRef(), decoder.ReadRef()
	row.isDeferred, decoder = key[0] == tableDeferred, codec.NewDecoder(value)
	row.Author, row.isCounted, row.isMove = claim.DeviceID(decoder.ReadRef()), decoder.ReadBool(), decoder.ReadBool()
	return row
}

// CountMissing returns the number of file versions of the project whose tree is missing and not deferred.
func (t *Tracker) CountMissing(project claim.ProjectID) int64 {
	state, err := t.loadProject(project)
	if err != nil {
		t.logger.Error("cannot count missing trees", "project", project, "error", err)
		return 1 // Zero would report the project as complete.
	}
	return state.missingCount.Load()
}

// ScanMissing visits each missing tree of the project once, in the order of Root.Ref and starting
// at from, until visit returns false. It omits deferred trees. visit may call Resolve.
func (t *Tracker) ScanMissing(project claim.ProjectID, from blob.Ref, visit func(MissingTree) bool) error {
	prefix := project.AppendIndexPrefix(nil, tableMissing)
	iterator, err := t.index.NewIter(&pebble.IterOptions{UpperBound: codec.ComputeUpperBound(prefix), LowerBound: append(prefix, from[:]...)})
	if err != nil {
		return err
	}
	visitMissingTrees(iterator, project, visit)
	return iterator.Close()
}

// ScanMissingVersions is ScanMissing for every version of each tree. isMove is as in claim.Reference.
func (t *Tracker) ScanMissingVersions(project claim.ProjectID, from blob.Ref, visit func(version Version, isMove bool) bool) error {
	// The count saves stepping over tombstones.
	if t.CountMissing(project) == 0 {
		return nil
	}
	return t.scanIncompleteRows(tableMissing, project, from, visit)
}

// ScanDeferredVersions is ScanMissingVersions for all deferred versions.
func (t *Tracker) ScanDeferredVersions(project claim.ProjectID, visit func(version Version, isMove bool) bool) error {
	return t.scanIncompleteRows(tableDeferred, project, blob.Ref{}, visit)
}

func (t *Tracker) scanIncompleteRows(table byte, project claim.ProjectID, from blob.Ref, visit func(version Version, isMove bool) bool) error {
	prefix := project.AppendIndexPrefix(nil, table)
	iterator, err := t.index.NewIter(&pebble.IterOptions{UpperBound: codec.ComputeUpperBound(prefix), LowerBound: append(prefix, from[:]...)})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; {
		row := decodeMissingRow(iterator.Key(), iterator.Value())
		isValid = visit(row.Version, row.isMove) && iterator.Next()
	}
	return iterator.Close()
}

// FindIncomplete returns the missing and the deferred versions that one claim gives the tree root. A move of a
// tree that was released has no row, so the versions of the moved file stand for it.
func (t *Tracker) FindIncomplete(project claim.ProjectID, claimRef blob.Ref, root tree.Root) (missing, deferred []Version, err error) {
	collectRows := func(suffix []byte) error {
		prefixes := [][]byte{append(encodeTreeKey(tableMissing, project, root), suffix...), append(encodeTreeKey(tableDeferred, project, root), suffix...)}
		return indexrow.ScanPrefixes(t.index, prefixes, func(key, value []byte) {
			if row := decodeMissingRow(key, value); row.isDeferred {
				deferred = append(deferred, row.Version)
			} else {
				missing = append(missing, row.Version)
			}
		})
	}
	if err := collectRows(claimRef[:]); len(missing)+len(deferred) > 0 || err != nil {
		return missing, deferred, err
	}
	if err := collectRows(nil); len(missing)+len(deferred) == 0 || err != nil {
		return nil, nil, err
	}
	source, err := t.readClaim(project, claimRef)
	if source == nil {
		return nil, nil, err
	}
	references := source.ListReferences()
	isOtherFile := func(version Version) bool {
		return !slices.Contains(references, claim.Reference{Permanode: version.Permanode, Root: root, IsMove: true})
	}
	return slices.DeleteFunc(missing, isOtherFile), slices.DeleteFunc(deferred, isOtherFile), nil
}

// FindMissing returns the missing trees of the project whose root blob is one of refs. It is fastest for
// ascending refs. Unlike ScanMissing, it does not step over the tombstones of other, completed trees.
func (t *Tracker) FindMissing(project claim.ProjectID, refs []blob.Ref) (trees []MissingTree, err error) {
	iterator, err := t.index.NewIter(nil)
	if err != nil {
		return nil, err
	}
	for _, ref := range refs {
		prefix := append(project.AppendIndexPrefix(nil, tableMissing), ref[:]...)
		iterator.SetBounds(prefix, codec.ComputeUpperBound(prefix))
		visitMissingTrees(iterator, project, func(missing MissingTree) bool {
			trees = append(trees, missing)
			return true
		})
		if iterator.Error() != nil {
			break
		}
	}
	return trees, iterator.Close()
}

func visitMissingTrees(iterator *pebble.Iterator, project claim.ProjectID, visit func(MissingTree) bool) {
	for isValid := iterator.First(); isValid; {
		row := decodeMissingRow(iterator.Key(), iterator.Value())
		isValid = visit(row.Version) && iterator.Next()
		if rootKey := encodeTreeKey(tableMissing, project, row.Root); isValid && bytes.HasPrefix(iterator.Key(), rootKey) {
			isValid = iterator.SeekGE(codec.ComputeUpperBound(rootKey))
		}
	}
}

// newMissingRow returns the row that the policy selects for an incomplete reference of a claim.
func (t *Tracker) newMissingRow(tx *transaction, project *projectState, version Version, isMove bool) (row missingRow, err error) {
	row = missingRow{Version: version, isMove: isMove}
	row.isDeferred, err = t.policy.IsDeferred(tx.batch, project.id, row.Claim, row.getReference())
	return row, err
}

func (tx *transaction) insertIncompleteRow(project *projectState, row missingRow) error {
	if row.isDeferred {
		project.mayHaveDeferred.Store(true)
	} else {
		// The count rises before the commit, so a reader that sees the claim never finds the project complete.
		if project.missingCount.Add(1) == 1 {
			project.arrivals.startTransfer()
		}
		tx.editMissingCount(project).addedCount++
	}
	return tx.batch.Set(row.encodeKey(project.id), codec.AppendBool(codec.AppendBool(row.Author[:], row.isCounted), row.isMove), nil)
}

func (tx *transaction) deleteIncompleteRow(project *projectState, row missingRow) error {
	if !row.isDeferred {
		tx.editMissingCount(project).removedCount++
		project.arrivals.addBytes(row.Root.Size)
	}
	return tx.batch.Delete(row.encodeKey(project.id), nil)
}

// recordIncomplete inserts rows, which belong to one claim and are all of its distinct incomplete references.
func (tx *transaction) recordIncomplete(project *projectState, rows []missingRow) (err error) {
	for _, row := range rows {
		row.isCounted = len(rows) > 1
		err = errors.Join(err, tx.insertIncompleteRow(project, row))
	}
	if len(rows) < 2 {
		return err
	}
	return errors.Join(err, tx.batch.Set(encodePendingClaimKey(project.id, rows[0].Claim), binary.AppendUvarint(nil, uint64(len(rows))), nil))
}

// findIncompleteRow returns the row of a version from either table.
func findIncompleteRow(reader pebble.Reader, project *projectState, version Version) (row missingRow, hasRow bool, err error) {
	for _, isDeferred := range []bool{false, true} {
		key := missingRow{Version: version, isDeferred: isDeferred}.encodeKey(project.id)
		if value, hasRow, err := indexrow.Read(reader, key); hasRow || err != nil {
			return decodeMissingRow(key, value), hasRow, err
		}
	}
	return row, false, nil
}

// listIncompleteRows returns the missing and deferred rows of roots, which are distinct.
func listIncompleteRows(reader pebble.Reader, project *projectState, roots ...tree.Root) (rows []missingRow, err error) {
	prefixes := make([][]byte, 0, len(roots))
	for _, table := range []byte{tableMissing, tableDeferred} {
		for index := 0; index < len(roots) && (table == tableMissing || project.mayHaveDeferred.Load()); index++ {
			prefixes = append(prefixes, encodeTreeKey(table, project.id, roots[index]))
		}
	}
	err = indexrow.ScanPrefixes(reader, prefixes, func(key, value []byte) { rows = append(rows, decodeMissingRow(key, value)) })
	return rows, err
}

// removeMissing deletes and returns the missing and deferred rows of root. Their claims do not become readable.
func (tx *transaction) removeMissing(project *projectState, root tree.Root) (rows []missingRow, err error) {
	rows, err = listIncompleteRows(tx.batch, project, root)
	for _, row := range rows {
		err = errors.Join(err, tx.deleteIncompleteRow(project, row))
	}
	return rows, err
}

// completeTree replaces the missing and deferred rows of root by root rows, and reports whether it had any.
func (t *Tracker) completeTree(tx *transaction, project *projectState, root tree.Root) (wasMissing bool, err error) {
	rows, err := tx.removeMissing(project, root)
	if len(rows) == 0 || err != nil {
		return false, err
	}
	for _, row := range rows {
		err = errors.Join(err, t.addRootRow(tx, project, row.Claim, row.getReference()))
	}
	return true, errors.Join(err, tx.queueCompletionEvents(project, root, rows))
}

func (tx *transaction) queueCompletionEvents(project *projectState, root tree.Root, rows []missingRow) (err error) {
	permanodes := make([]blob.Ref, len(rows))
	for index, row := range rows {
		permanodes[index] = row.Permanode
	}
	tx.events = append(tx.events, event.Event{Type: event.TreeComplete, Project: project.id, Root: root, Permanodes: removeDuplicates(permanodes)})
	for _, row := range rows {
		isLast := !row.isCounted
		if row.isCounted {
			if isLast, err = tx.adjustPendingClaim(project, row.Claim, -1); err != nil {
				return err
			}
		}
		if isLast {
			tx.events = append(tx.events, event.Event{Type: event.Readable, Project: project.id, Claim: row.Claim, Author: row.Author})
		}
	}
	return nil
}

func (tx *transaction) adjustPendingClaim(project *projectState, claimRef blob.Ref, difference int) (isZero bool, err error) {
	key := encodePendingClaimKey(project.id, claimRef)
	value, _, err := indexrow.Read(tx.batch, key)
	if err != nil {
		return false, err
	}
	if rowCount, _ := binary.Uvarint(value); int(rowCount)+difference > 0 {
		return false, tx.batch.Set(key, binary.AppendUvarint(nil, uint64(int(rowCount)+difference)), nil)
	}
	return true, tx.batch.Delete(key, nil)
}
