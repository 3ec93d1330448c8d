package retention

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// The index tables. Except in tableVersionSets, every key continues with the project's prefix.
const (
	tableArrivalTimes = 0x1f // claim -> Unix time in nanoseconds at which this device first indexed it. No index owner clears it.
	tableEvictedRoots = 0x24 // root -> ; the evictions of storage format 1, until they are converted
	tableDropped      = 0x25 // -> project id
	tableEvicted      = 0x2a // version key, or the move key of an evicted version ->
	tableHolds        = 0x2b // version key -> Class
	tableSettings     = 0x2c // settingCaching -> ; or settingPin, owner, path -> pin
	tableReadTimes    = 0x2d // root -> Unix time of the last read in nanoseconds
	tableVersionSets  = 0x2e // set number, root, permanode, claim -> author
	tableErasures     = 0x2f // see erasure.go
	tablePooled       = 0x28 // root -> ; the trees that are held for the pool. Storage format 1 may have left a row without a project.
)

// The kinds of rows in tableSettings.
const (
	settingCaching = iota
	settingPin
)

func encodePrefix(table byte, project claim.ProjectID) []byte {
	return project.AppendIndexPrefix(make([]byte, 0, 96), table)
}

func encodeRootKey(table byte, project claim.ProjectID, root tree.Root) []byte {
	return tree.AppendRoot(encodePrefix(table, project), root)
}

func encodeVersionKey(table byte, project claim.ProjectID, version versionKey) []byte {
	return version.appendTo(encodePrefix(table, project))
}

func encodeSettingKey(project claim.ProjectID, kind byte) []byte {
	return append(encodePrefix(tableSettings, project), kind)
}

func deleteRows(batch *pebble.Batch, project claim.ProjectID, tables ...byte) (err error) {
	for _, table := range tables {
		err = errors.Join(err, indexrow.DeletePrefix(batch, encodePrefix(table, project)))
	}
	return err
}

// IndexDecision implements completeness.Policy. Applying a record twice in a row equals applying it once.
func (p *Policy) IndexDecision(update completeness.Update, mark store.Record) error {
	decision, err := decodeRecord(mark.Data)
	if err != nil {
		p.options.Logger.Warn("ignoring an unknown mark record", "ref", mark.Ref, "error", err)
		return nil
	}
	state, err := p.loadProject(decision.project)
	if err != nil {
		return err
	}
	update.OnCommit(func() { p.reloadSettings(state) })
	batch, project := update.Batch(), decision.project
	switch decision.action {
	case actionDropProject:
		return errors.Join(batch.Set(encodePrefix(tableDropped, project), project[:], nil), deleteRows(batch, project, tableHolds, tableSettings))
	case actionRetainProject:
		return errors.Join(deleteRows(batch, project, tableDropped, tableEvicted, tableEvictedRoots), update.ReclassifyProject(project))
	case actionEndRootEvictions:
		// An index of storage format 1 has no rows for evicted versions, which the reindex adds.
		return errors.Join(deleteRows(batch, project, tableEvictedRoots), update.ReclassifyProject(project))
	case actionStartCaching:
		return batch.Set(encodeSettingKey(project, settingCaching), nil, nil)
	case actionStopCaching:
		return batch.Delete(encodeSettingKey(project, settingCaching), nil)
	case actionHoldPooled, actionReleasePooled:
		return state.indexPooled(batch, decision)
	case actionAddPin:
		return batch.Set(decision.pin.encodeKey(project), decision.pin.appendTo(nil), nil)
	case actionRemovePin:
		return batch.Delete(decision.pin.encodeKey(project), nil)
	}
	roots := map[tree.Root]bool{}
	for _, version := range decision.versions {
		roots[version.root], err = true, errors.Join(err, state.indexVersion(batch, decision.action, version))
	}
	return errors.Join(err, update.ReclassifyTrees(project, slices.SortedFunc(maps.Keys(roots), compareRoots)))
}

func (s *projectState) indexPooled(batch *pebble.Batch, decision record) (err error) {
	s.mayHavePooled.Store(true)
	for _, version := range decision.versions {
		if key := encodeRootKey(tablePooled, s.id, version.root); decision.action == actionHoldPooled {
			err = errors.Join(err, batch.Set(key, nil, nil))
		} else {
			err = errors.Join(err, batch.Delete(key, nil))
		}
	}
	return err
}

func compareRoots(left, right tree.Root) int { return left.Ref.Compare(right.Ref) }

func (s *projectState) indexVersion(batch *pebble.Batch, effect action, version versionKey) (err error) {
	holdKey, rootKey := encodeVersionKey(tableHolds, s.id, version), encodeRootKey(tableEvictedRoots, s.id, version.root)
	evictedKey, moveKey := encodeVersionKey(tableEvicted, s.id, version), encodeVersionKey(tableEvicted, s.id, version.getMoveKey())
	switch effect {
	case actionEvictRoots:
		s.mayHaveRootEvictions.Store(true)
		return batch.Set(rootKey, nil, nil)
	case actionRetainRoots:
		return batch.Delete(rootKey, nil)
	case actionEvict:
		s.mayHaveEvictions.Store(true)
		return errors.Join(batch.Set(evictedKey, nil, nil), batch.Set(moveKey, nil, nil), batch.Delete(holdKey, nil))
	case actionRelease:
		return batch.Delete(holdKey, nil)
	case actionRequire:
		err = batch.Set(holdKey, []byte{byte(ClassRequired)}, nil)
	case actionPinVersions:
		err = batch.Set(holdKey, []byte{byte(ClassPinned)}, nil)
	}
	if s.mayHaveRootEvictions.Load() {
		err = errors.Join(err, batch.Delete(rootKey, nil))
	}
	if s.mayHaveEvictions.Load() {
		err = errors.Join(err, batch.Delete(evictedKey, nil), batch.Delete(moveKey, nil))
	}
	return err
}
