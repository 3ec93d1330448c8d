package completeness

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Policy is the owner of the decisions about what a device holds.
type Policy interface {
	// IsDeferred reports whether an incomplete version is left out of the missing trees. It reads its rows from reader.
	IsDeferred(reader pebble.Reader, project claim.ProjectID, claimRef blob.Ref, reference claim.Reference) (bool, error)
	// IsErasedReference reports whether a reference gets no row at all. See Update.ForgetVersions.
	IsErasedReference(reader pebble.Reader, project claim.ProjectID, claimRef blob.Ref, reference claim.Reference) (bool, error)
	// IndexClaim is called for each claim of IndexClaims.
	IndexClaim(update Update, source *claim.Claim) error
	// IndexMissing is called for each version that a reindex records as missing. isLost is set if it was complete
	// or erased before, and is no move.
	IndexMissing(update Update, project claim.ProjectID, version Version, isLost bool) error
	// IndexDecision applies a decision record. It reports each change of IsDeferred to update.
	IndexDecision(update Update, record store.Record) error
	// BeginRead is called when a reader is opened, and its result whenever that is closed.
	BeginRead(project claim.ProjectID, root tree.Root) (endRead func())
	// WaitForSpace precedes the write of each full request of a writer. It may block until byteCount bytes fit on the disk.
	WaitForSpace(ctx context.Context, byteCount int64)
	// BeginWrite is called when a writer is opened, and its result whenever that is closed. isAborted is set if the writer
	// may have left chunks that no claim references.
	BeginWrite() (endWrite func(isAborted bool))
}

type noPolicy struct{}

func (noPolicy) IsDeferred(pebble.Reader, claim.ProjectID, blob.Ref, claim.Reference) (bool, error) {
	return false, nil
}

func (noPolicy) IsErasedReference(pebble.Reader, claim.ProjectID, blob.Ref, claim.Reference) (bool, error) {
	return false, nil
}
func (noPolicy) BeginWrite() func(bool)                                    { return func(bool) {} }
func (noPolicy) WaitForSpace(context.Context, int64)                       {}
func (noPolicy) IndexClaim(Update, *claim.Claim) error                     { return nil }
func (noPolicy) IndexMissing(Update, claim.ProjectID, Version, bool) error { return nil }
func (noPolicy) IndexDecision(Update, store.Record) error                  { return nil }
func (noPolicy) BeginRead(claim.ProjectID, tree.Root) func()               { return func() {} }

// Update is the transaction in which a decision record takes effect.
type Update struct {
	tracker *Tracker
	tx      *transaction
}

// IndexDecisions runs in the store's indexer and passes decision records to the policy, in order. batch must be
// indexed. Like IndexClaims, it blocks Resolve until finish.
func (t *Tracker) IndexDecisions(batch *pebble.Batch, records []store.Record) (finish func(commitErr error), err error) {
	return t.joinIndexerBatch(batch, func(tx *transaction) error {
		for _, record := range records {
			if err := t.policy.IndexDecision(Update{t, tx}, record); err != nil {
				return err
			}
		}
		return nil
	})
}

// Batch returns the transaction's batch, which reads its own writes.
func (u Update) Batch() *pebble.Batch { return u.tx.batch }

// OnCommit adds a function that runs once the batch has committed.
func (u Update) OnCommit(apply func()) { u.tx.onCommit = append(u.tx.onCommit, apply) }

// ReclassifyTrees asks the policy again about the incomplete versions of roots, which are distinct.
func (u Update) ReclassifyTrees(id claim.ProjectID, roots []tree.Root) error {
	t, tx := u.tracker, u.tx
	project, err := t.loadProject(id)
	if err != nil {
		return err
	}
	rows, err := listIncompleteRows(tx.batch, project, roots...)
	var missing []projectTree
	for _, row := range rows {
		isDeferred, policyErr := t.policy.IsDeferred(tx.batch, id, row.Claim, row.getReference())
		if err = errors.Join(err, policyErr); err != nil || isDeferred == row.isDeferred {
			continue
		}
		err = tx.deleteIncompleteRow(project, row)
		if row.isDeferred = isDeferred; !isDeferred {
			t.Observer().QueueTree(row.Root)
			missing = append(missing, projectTree{project, row.Version})
		}
		err = errors.Join(err, tx.insertIncompleteRow(project, row))
	}
	if len(missing) > 0 {
		u.OnCommit(func() { t.reportNewMissingTrees(t.recheckMissingLocked(missing)) })
	}
	return err
}

// ReclassifyProject is ReclassifyTrees for all versions of a project. It takes effect in the next reindex.
func (u Update) ReclassifyProject(id claim.ProjectID) error {
	project, err := u.tracker.loadProject(id)
	if err != nil {
		return err
	}
	err = u.tx.requestScan(project)
	u.OnCommit(u.tracker.reindexer.RequestRun)
	return err
}
