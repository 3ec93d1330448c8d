package retention

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// The index tables. Except in tableVersionSets, every key continues with the project's prefix.
const (
	tableArrivalTimes = 0x1f // claim -> Unix time in nanoseconds at which this device first indexed it. No index owner clears it.
	tableEvictedRoots = 0x24 // root -> ; the evictions of storage format 1, until they are converted
	tableDropped      = 0x25 // -> project id
	tableEvicted      = 0x2a // version key, or the move key of an evicted version -> nothing, or one byte after actionEvictUnpinned
	tableHolds        = 0x2b // version key -> the union of ClassPinned, ClassRequired and holdDemoted, as bits
	tableSettings     = 0x2c // settingCaching or settingHostedDrop -> ; settingPin, owner, path -> pin; or settingCopyCount, ref -> count
	tableReadTimes    = 0x2d // root -> Unix time of the last read in nanoseconds
	tableVersionSets  = 0x2e // set number, root, permanode, claim -> author
	tableErasures     = 0x2f // see erasure.go
	tablePooled       = 0x28 // root -> ; the trees that are held for the pool. Storage format 1 may have left a row without a project.
)

// The kinds of rows in tableSettings.
const (
	settingCaching = iota
	settingPin
	settingHostedDrop
	settingCopyCount
)

// holdDemoted is the bit of tableHolds that ends reasonWritten.
const holdDemoted Class = 4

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
	if bytes.Equal(mark.Data, separatorRecord) {
		return nil
	}
	decision, err := decodeRecord(mark.Data)
	if err != nil {
		p.options.Logger.Warn("ignoring an unknown mark record", "ref", mark.Ref, "error", err)
		return nil
	}
	state, err := p.loadProject(decision.project)
	if err != nil {
		return err
	}
	update.OnCommit(func() {
		p.reloadSettings(state)
		p.changeCount.Add(1)
	})
	batch, project := update.Batch(), decision.project
	switch decision.action {
	case actionDropProject:
		return errors.Join(batch.Set(encodePrefix(tableDropped, project), project[:], nil), deleteRows(batch, project, tableHolds, tableSettings))
	case actionRetainProject:
		return errors.Join(deleteRows(batch, project, tableDropped, tableEvicted, tableEvictedRoots), batch.Delete(encodeSettingKey(project, settingHostedDrop), nil),
			indexrow.DeletePrefix(batch, encodeErasureKey(project, erasureLeftovers, nil)), update.ReclassifyProject(project))
	case actionDropHosted:
		return errors.Join(batch.Set(encodeSettingKey(project, settingHostedDrop), nil, nil), indexrow.DeletePrefix(batch, encodeSettingKey(project, settingPin)),
			state.endFetchedHolds(batch))
	case actionEndRootEvictions:
		// An index of storage format 1 has no rows for evicted versions, which the reindex adds.
		return errors.Join(deleteRows(batch, project, tableEvictedRoots), update.ReclassifyProject(project))
	case actionStartCaching:
		return batch.Set(encodeSettingKey(project, settingCaching), nil, nil)
	case actionStopCaching:
		return batch.Delete(encodeSettingKey(project, settingCaching), nil)
	case actionHoldPooled, actionReleasePooled:
		return errors.Join(state.indexPooled(batch, decision), p.options.PoolQueue.AddHoldChanges(update, project, decision.listRoots()))
	case actionRequestCopies:
		for _, version := range decision.versions {
			err = errors.Join(err, batch.Set(encodeCopyCountKey(project, version.root.Ref), binary.AppendUvarint(nil, uint64(decision.copyCount)), nil))
		}
		return err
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

// endFetchedHolds spares the required versions. The eviction before it has ended the holds of those that were confirmed.
func (s *projectState) endFetchedHolds(batch *pebble.Batch) (err error) {
	scanErr := indexrow.Scan(batch, encodePrefix(tableHolds, s.id), func(key, value []byte) bool {
		if hold := Class(value[0]) &^ ClassPinned; hold == 0 {
			err = batch.Delete(key, nil)
		} else {
			err = batch.Set(key, []byte{byte(hold)}, nil)
		}
		return err == nil
	})
	return errors.Join(err, scanErr)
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
	case actionEvict, actionEvictUnpinned:
		s.mayHaveEvictions.Store(true)
		var value []byte
		if effect == actionEvictUnpinned {
			value = []byte{1}
		}
		return errors.Join(batch.Set(evictedKey, value, nil), batch.Set(moveKey, value, nil), batch.Delete(holdKey, nil))
	case actionRelease:
		return batch.Delete(holdKey, nil)
	case actionDemote:
		return s.updateHold(batch, version, holdDemoted, ClassRequired|ClassPinned)
	case actionUnpinVersions:
		return s.updateHold(batch, version, 0, ClassPinned)
	case actionRequire:
		err = s.updateHold(batch, version, ClassRequired, 0)
	case actionPinVersions:
		err = s.updateHold(batch, version, ClassPinned, 0)
	}
	if s.mayHaveRootEvictions.Load() {
		err = errors.Join(err, batch.Delete(rootKey, nil))
	}
	if s.mayHaveEvictions.Load() {
		err = errors.Join(err, batch.Delete(evictedKey, nil), batch.Delete(moveKey, nil))
	}
	return err
}

// readHold returns the value of a version in tableHolds, or 0.
func (s *projectState) readHold(reader pebble.Reader, version versionKey) (Class, error) {
	if !s.mayHaveHolds.Load() {
		return 0, nil
	}
	value, hasHold, err := indexrow.Read(reader, encodeVersionKey(tableHolds, s.id, version))
	if !hasHold {
		return 0, err
	}
	return Class(value[0]), nil
}

func (s *projectState) updateHold(batch *pebble.Batch, version versionKey, added, removed Class) error {
	s.mayHaveHolds.Store(true)
	hold, err := s.readHold(batch, version)
	if hold = (hold | added) &^ removed; hold == 0 {
		return errors.Join(err, batch.Delete(encodeVersionKey(tableHolds, s.id, version), nil))
	}
	return errors.Join(err, batch.Set(encodeVersionKey(tableHolds, s.id, version), []byte{byte(hold)}, nil))
}

// IndexMissing implements completeness.Policy. A follower fetches a version that it wrote only if this store has lost it,
// and not after a wipe or a drop, because it may have written far more than fits its disk.
func (p *Policy) IndexMissing(update completeness.Update, project claim.ProjectID, version completeness.Version, isLost bool) error {
	state, err := p.loadProject(project)
	if err != nil {
		return err
	}
	update.OnCommit(func() {
		if watch := state.watch.Load(); watch != nil {
			watch.requestFullWalk()
		}
	})
	if !isLost {
		return nil
	}
	if version.Author == p.options.Self && state.settings.Load().isCaching {
		var hold Class
		if hold, err = state.readHold(update.Batch(), newVersionKey(version)); hold&holdDemoted == 0 && err == nil {
			err = state.updateHold(update.Batch(), newVersionKey(version), ClassRequired, 0)
		}
	}
	return errors.Join(err, p.recordLoss(update))
}
