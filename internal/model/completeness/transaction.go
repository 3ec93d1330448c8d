package completeness

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
)

// transaction is a batch that is built and committed under Tracker.commitMutex, with the effects
// in memory that follow its commit.
type transaction struct {
	batch    *pebble.Batch
	events   []event.Event
	onCommit []func()
	// addedRows holds the rows that IndexClaims adds to content sets. It is nil in other transactions.
	addedRows map[claim.ProjectID][][]byte
	usages    []projectUsage
	// missingCounts is nil once the transaction has taken effect.
	missingCounts []missingCountChange
}

// missingCountChange counts the rows of tableMissing that a transaction changes in one project.
type missingCountChange struct {
	project                  *projectState
	addedCount, removedCount int64
}

// editMissingCount returns a pointer that is valid until the next call.
func (tx *transaction) editMissingCount(project *projectState) *missingCountChange {
	index := slices.IndexFunc(tx.missingCounts, func(change missingCountChange) bool { return change.project == project })
	if index < 0 {
		index, tx.missingCounts = len(tx.missingCounts), append(tx.missingCounts, missingCountChange{project: project})
	}
	return &tx.missingCounts[index]
}

func (tx *transaction) buildBatch(build func(*transaction) error) error {
	if err := build(tx); err != nil {
		return err
	}
	return tx.writeUsages()
}

// commitTransaction commits what build adds to batch, and closes batch.
func (t *Tracker) commitTransaction(batch *pebble.Batch, build func(*transaction) error) error {
	t.backgroundMutex.Lock()
	defer t.backgroundMutex.Unlock()
	return t.commitForSave(batch, build)
}

// commitFunc is commitTransaction or commitForSave.
type commitFunc func(batch *pebble.Batch, build func(*transaction) error) error

// commitForSave is commitTransaction ahead of the transactions that are waiting.
func (t *Tracker) commitForSave(batch *pebble.Batch, build func(*transaction) error) error {
	t.commitMutex.Lock()
	defer t.commitMutex.Unlock()
	return t.commitTransactionLocked(batch, build)
}

func (t *Tracker) commitTransactionLocked(batch *pebble.Batch, build func(*transaction) error) error {
	defer batch.Close()
	tx := &transaction{batch: batch}
	defer tx.abortUnlessCommitted()
	if err := tx.buildBatch(build); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	t.applyEffects(tx)
	return nil
}

// joinIndexerBatch runs build on a batch that the store commits, and holds commitMutex until finish.
// Resolve therefore either precedes the batch, which then sees its node states, or follows it and sees its rows.
func (t *Tracker) joinIndexerBatch(batch *pebble.Batch, build func(*transaction) error) (finish func(commitErr error), err error) {
	if t.indexerDepth++; t.indexerDepth == 1 {
		t.commitMutex.Lock()
	}
	tx := &transaction{batch: batch}
	finish = func(commitErr error) {
		if commitErr == nil {
			t.applyEffects(tx)
		}
		tx.abortUnlessCommitted()
		if t.indexerDepth--; t.indexerDepth == 0 {
			t.commitMutex.Unlock()
		}
	}
	if err := tx.buildBatch(build); err != nil {
		finish(err)
		return nil, err
	}
	return finish, nil
}

func (t *Tracker) applyEffects(tx *transaction) {
	for index := range tx.usages {
		tx.usages[index].project.usage.Store(&tx.usages[index].Usage)
	}
	for _, change := range tx.missingCounts {
		change.project.missingCount.Add(-change.removedCount)
		change.project.missingRevision.Add(1)
	}
	tx.missingCounts = nil
	for _, apply := range tx.onCommit {
		apply()
	}
	t.bus.Publish(tx.events...)
}

func (tx *transaction) abortUnlessCommitted() {
	for _, change := range tx.missingCounts {
		change.project.missingCount.Add(-change.addedCount)
	}
}
