package completeness

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// reindexState records how much of the store's history of removals a project's rows reflect.
type reindexState struct {
	// epoch is the removal epoch at which the last finished reindex began.
	epoch uint64
	// needsScan is set while trees may be incomplete without being recorded as missing.
	needsScan bool
}

// projectState caches a project's rows. It changes only under Tracker.commitMutex.
type projectState struct {
	id claim.ProjectID
	// store and trees are the views of the project.
	store *store.Store
	trees *content.Manager
	// reindex is nil until the project has a row in tableProject.
	reindex      atomic.Pointer[reindexState]
	missingCount atomic.Int64
	arrivals     arrivalTally
	// missingRevision rises after each transaction that changes tableMissing.
	missingRevision atomic.Uint64
	mayHaveDeferred atomic.Bool
	usage           atomic.Pointer[Usage]
	// scanRequestCount is positive while reindex.needsScan is set.
	scanRequestCount atomic.Int64
}

func (p *projectState) isReindexed(epoch uint64) bool {
	reindex := p.reindex.Load()
	return reindex != nil && *reindex == reindexState{epoch: epoch}
}

func decodeProjectRow(value []byte) (claim.ProjectID, reindexState) {
	decoder := codec.NewDecoder(value)
	return claim.ProjectID(decoder.ReadRef()), reindexState{epoch: decoder.ReadUvarint(), needsScan: decoder.ReadBool()}
}

func (t *Tracker) loadProject(id claim.ProjectID) (*projectState, error) {
	t.projectsMutex.Lock()
	defer t.projectsMutex.Unlock()
	if project := t.projects[id]; project != nil {
		return project, nil
	}
	project := &projectState{id: id, store: t.store.ForProject(id), trees: t.GetTrees(id)}
	hasDeferred, err := indexrow.Exists(t.index, id.AppendIndexPrefix(nil, tableDeferred))
	project.mayHaveDeferred.Store(hasDeferred)
	usage, _, usageErr := indexrow.Read(t.index, id.AppendIndexPrefix(nil, tableUsage))
	project.usage.Store(new(decodeUsage(usage)))
	needsScan, legacyErr := indexrow.Exists(t.index, id.AppendIndexPrefix(nil, tableLegacyScan))
	if err := errors.Join(
		indexrow.Scan(t.index, id.AppendIndexPrefix(nil, tableProject), func(_, value []byte) bool {
			_, reindex := decodeProjectRow(value)
			needsScan = needsScan || reindex.needsScan
			reindex.needsScan = needsScan
			project.reindex.Store(&reindex)
			return false
		}),
		indexrow.Scan(t.index, id.AppendIndexPrefix(nil, tableMissing), func(_, _ []byte) bool {
			project.missingCount.Add(1)
			return true
		}),
		err, usageErr, legacyErr,
	); err != nil {
		return nil, err
	}
	if needsScan {
		project.scanRequestCount.Store(1)
	}
	t.projects[id] = project
	return project, nil
}

// IsReindexed reports whether the rows of a project reflect every removal of a blob so far.
func (t *Tracker) IsReindexed(project claim.ProjectID) bool {
	state, err := t.loadProject(project)
	return err == nil && state.isReindexed(t.store.RemovalEpoch())
}

// IsReindexDue reports whether versions of a project may be incomplete without being recorded as missing yet.
func (t *Tracker) IsReindexDue(project claim.ProjectID) bool {
	state, err := t.loadProject(project)
	return err != nil || (state.reindex.Load() != nil && !state.isReindexed(t.store.RemovalEpoch()))
}

// GetMissingRevision returns a number that rises whenever the missing trees of a project have changed.
func (t *Tracker) GetMissingRevision(project claim.ProjectID) (uint64, error) {
	state, err := t.loadProject(project)
	if err != nil {
		return 0, err
	}
	return state.missingRevision.Load(), nil
}

// ListProjects returns the projects that have content or claims that reference content.
func (t *Tracker) ListProjects() (projects []claim.ProjectID, err error) {
	err = indexrow.Scan(t.index, []byte{tableProject}, func(_, value []byte) bool {
		id, _ := decodeProjectRow(value)
		projects = append(projects, id)
		return true
	})
	return projects, err
}

// registerProject gives a new project its row. The caller read epoch before it looked at any blob.
func (tx *transaction) registerProject(project *projectState, epoch uint64) error {
	if project.reindex.Load() != nil {
		return nil
	}
	if tx.batch.Indexed() {
		if _, isPresent, err := indexrow.Read(tx.batch, project.id.AppendIndexPrefix(nil, tableProject)); isPresent || err != nil {
			return err
		}
	}
	return tx.setReindexState(project, reindexState{epoch: epoch})
}

func (tx *transaction) setReindexState(project *projectState, reindex reindexState) error {
	tx.onCommit = append(tx.onCommit, func() { project.reindex.Store(&reindex) })
	value := codec.AppendBool(binary.AppendUvarint(project.id[:], reindex.epoch), reindex.needsScan)
	return tx.batch.Set(project.id.AppendIndexPrefix(nil, tableProject), value, nil)
}
