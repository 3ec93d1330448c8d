package completeness

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// UpdatePolicy commits a change of the policy's rows that no decision record causes. It waits for a running reindex,
// which would otherwise act on what the policy said before.
func (t *Tracker) UpdatePolicy(change func(Update) error) error {
	t.reindexMutex.Lock()
	defer t.reindexMutex.Unlock()
	return t.commitTransaction(t.index.NewIndexedBatch(), func(tx *transaction) error { return change(Update{t, tx}) })
}

// ForgetVersions deletes the root rows and the incomplete rows of versions, which are distinct and for which
// Policy.IsErasedReference has become true. They then neither keep a blob nor count as missing.
func (u Update) ForgetVersions(id claim.ProjectID, versions []Version) error {
	t, tx := u.tracker, u.tx
	project, err := t.loadProject(id)
	if err != nil {
		return err
	}
	rows, _ := listRootRows(versions)
	visitErr := t.sets.GetContentSet(id).VisitContained(slices.Values(rows), func(row []byte) {
		err = errors.Join(err, t.removeRow(tx, project, row), t.insertIntoContentSet(tx, id, slices.Clone(row[:blob.RefSize])))
	})
	for _, version := range versions {
		row, hasRow, readErr := findIncompleteRow(tx.batch, project, version)
		if err = errors.Join(err, readErr); err != nil || !hasRow || row.isMove {
			continue
		}
		if row.isCounted {
			_, err = tx.adjustPendingClaim(project, row.Claim, -1)
		}
		err = errors.Join(err, tx.deleteIncompleteRow(project, row))
	}
	return errors.Join(err, visitErr)
}

// removeErased returns those references of source that are not erased, in place.
func (t *Tracker) removeErased(reader pebble.Reader, source *claim.Claim, references []claim.Reference) (remaining []claim.Reference, err error) {
	remaining = slices.DeleteFunc(references, func(reference claim.Reference) bool {
		isErased, policyErr := t.policy.IsErasedReference(reader, source.Project, source.Ref, reference)
		err = errors.Join(err, policyErr)
		return isErased
	})
	return remaining, err
}

// IsReferenced reports whether a complete or incomplete version of the project has the tree root. Moves do not count.
func (t *Tracker) IsReferenced(id claim.ProjectID, root tree.Root) (isReferenced bool, err error) {
	project, err := t.loadProject(id)
	if err != nil {
		return false, err
	}
	t.commitMutex.Lock() // A transaction replaces one kind of row by the other.
	defer t.commitMutex.Unlock()
	rows, err := listIncompleteRows(t.index, project, root)
	isReferenced = slices.ContainsFunc(rows, func(row missingRow) bool { return !row.isMove })
	visitErr := t.sets.GetContentSet(id).VisitRows([][]byte{root.Ref[:]}, func(_ int, row []byte) bool {
		isReferenced = isReferenced || decodeReferrer(row).isVersion
		return !isReferenced
	})
	return isReferenced, errors.Join(err, visitErr)
}

// ContainingVersions is a set of complete versions of one project.
type ContainingVersions struct{ rootRows map[string]bool }

// IsEmpty reports whether the set has no version.
func (c ContainingVersions) IsEmpty() bool { return len(c.rootRows) == 0 }

// RemoveVersion does nothing if the set lacks version.
func (c ContainingVersions) RemoveVersion(version Version) {
	delete(c.rootRows, string(encodeRootRow(version.Claim, claim.Reference{Root: version.Root, Permanode: version.Permanode})))
}

// FindContainingVersions returns the complete versions whose trees contain the blob ref. Moves do not count.
func (t *Tracker) FindContainingVersions(project claim.ProjectID, ref blob.Ref) (versions ContainingVersions, err error) {
	versions.rootRows = map[string]bool{}
	isVisited := map[referrer]bool{}
	for prefixes := [][]byte{ref[:]}; len(prefixes) > 0 && err == nil; {
		var parents [][]byte
		err = t.sets.GetContentSet(project).VisitRows(prefixes, func(_ int, row []byte) bool {
			if source := decodeReferrer(row); source.isVersion {
				versions.rootRows[string(row)] = true
			} else if source.kind == referrerParent && !isVisited[source] {
				isVisited[source], parents = true, append(parents, source.parentPrefix[:])
			}
			return true
		})
		prefixes = parents
	}
	return versions, err
}

// removalSimulation computes what RemoveUnreferenced would remove if some root rows of one project were gone.
type removalSimulation struct {
	tracker      *Tracker
	project      claim.ProjectID
	releasedRows map[string]Version
	// isRemoved has the referrer that each removed blob is as a parent.
	isRemoved map[referrer]bool
}

// MeasureExclusive returns the stored bytes of the blobs that only versions refer to. It disregards the parts
// of other versions that are incomplete.
func (t *Tracker) MeasureExclusive(ctx context.Context, project claim.ProjectID, versions []Version) (byteCount int64, err error) {
	simulation := removalSimulation{tracker: t, project: project, isRemoved: map[referrer]bool{}}
	_, simulation.releasedRows = listRootRows(versions)
	isQueued := map[blob.Ref]bool{}
	var queue []tree.Root
	addCandidate := func(root tree.Root) {
		if !isQueued[root.Ref] {
			isQueued[root.Ref], queue = true, append(queue, root)
		}
	}
	for _, version := range versions {
		addCandidate(version.Root)
	}
	// A blob that stays is examined again in each round, because its other parents may have gone.
	for removedCount := -1; removedCount < len(simulation.isRemoved); {
		candidates := queue
		removedCount, queue = len(simulation.isRemoved), nil
		slices.SortFunc(candidates, func(a, b tree.Root) int { return a.Ref.Compare(b.Ref) })
		for page := range slices.Chunk(candidates, maxBatchBlobs) {
			isReferenced, referrerErr := simulation.findReferenced(page)
			located, err := t.store.ForProject(project).LocateBlobs(tree.ListRefs(page))
			if err := errors.Join(err, referrerErr, ctx.Err()); err != nil {
				return 0, err
			}
			for index, root := range page {
				if isReferenced[index] {
					queue = append(queue, root)
				} else if located[index].IsPresent() {
					byteCount += located[index].StoredSize()
					simulation.isRemoved[referrer{kind: referrerParent, parentPrefix: [parentPrefixSize]byte(root.Ref[:])}] = true
					for _, child := range t.listStoredChildren(project, root) {
						addCandidate(child)
					}
				}
			}
		}
	}
	return byteCount, nil
}

// listStoredChildren returns the children of root, or none if it is a chunk or an unreadable node.
func (t *Tracker) listStoredChildren(project claim.ProjectID, root tree.Root) (children []tree.Root) {
	if root.Depth > 0 {
		children, _ = t.GetTrees(project).ReadChildren(root)
	}
	return children
}

func (s *removalSimulation) findReferenced(roots []tree.Root) ([]bool, error) {
	keys, isReferenced := make([][]byte, len(roots)), make([]bool, len(roots))
	for index := range roots {
		keys[index] = roots[index].Ref[:]
	}
	ids, err := s.tracker.ListProjects()
	for _, id := range ids {
		project, loadErr := s.tracker.loadProject(id)
		if err := errors.Join(err, loadErr); err != nil {
			return nil, err
		}
		if !project.store.SharesScopeWith(s.tracker.store.ForProject(s.project)) {
			continue
		}
		visitErr := s.tracker.sets.GetContentSet(id).VisitRows(keys, func(index int, row []byte) bool {
			_, isReleased := s.releasedRows[string(row)]
			if source := decodeReferrer(row); !isReferenced[index] && source.kind != 0 && !s.isRemoved[source] && (!isReleased || id != s.project) && err == nil {
				isReferenced[index], err = s.tracker.checkReferrer(project, source)
			}
			return !isReferenced[index] && err == nil
		})
		err = errors.Join(err, visitErr)
	}
	return isReferenced, err
}
