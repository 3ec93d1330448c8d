package completeness

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

var errResubscribed = errors.New("the project is subscribed again")

// ClaimRemoval describes the claims that RemoveClaims may drop.
type ClaimRemoval struct {
	Project claim.ProjectID
	// IsConfirmed reports whether other devices have confirmed a claim.
	IsConfirmed func(claimRef blob.Ref) (bool, error)
	// IsSubscribed and DeleteRows run while no claim is being indexed. The removal ends once IsSubscribed
	// returns true. DeleteRows is called if no claim remains.
	IsSubscribed func() bool
	DeleteRows   func(*pebble.Batch) error
	Guard        Guard
}

// RemoveClaims drops the confirmed claims of a dropped project and the rows that were derived from them.
// Call it after RemoveUnreferenced, and then compact the store. It keeps a claim whose bytes are a chunk of
// another project.
//
// Each step leaves a state in which the project can be subscribed again. (1) It deletes the content
// rows and requests a scan, which restores those of any remaining claims. (2) It removes the claims from
// the store and the claim set, like lost claims, whose effects the fold retains. (3) It calls DeleteRows.
func (t *Tracker) RemoveClaims(ctx context.Context, request ClaimRemoval) error {
	defer t.reindexer.RequestRun()
	t.reindexMutex.Lock()
	defer t.reindexMutex.Unlock()
	err := errNotReindexed
	for errors.Is(err, errNotReindexed) {
		err = t.removeClaimsLocked(ctx, request)
	}
	if errors.Is(err, errResubscribed) {
		return nil
	}
	// Each refresh deletes a fingerprint trie.
	return errors.Join(err, t.sets.GetClaimSet(request.Project).Refresh(ctx), t.sets.GetContentSet(request.Project).Refresh(ctx))
}

func (t *Tracker) removeClaimsLocked(ctx context.Context, request ClaimRemoval) error {
	project, err := t.loadProject(request.Project)
	if err := errors.Join(err, t.reindexProjectsLocked(ctx)); err != nil {
		return err
	}
	if err := t.commitIfUnsubscribed(request, func(tx *transaction) error { return t.deleteContentRows(tx, project) }); err != nil {
		return err
	}
	claimSet := t.sets.GetClaimSet(project.id)
	if err := scanSetPages(ctx, claimSet, func(ranks [][]byte) error { return t.removeClaimPage(ctx, request, project, ranks) }); err != nil {
		return err
	}
	return t.commitIfUnsubscribed(request, func(tx *transaction) error {
		hasClaims := false
		if err := claimSet.Scan(nil, func([]byte) bool { hasClaims = true; return false }); hasClaims || err != nil {
			return err
		}
		return request.DeleteRows(tx.batch)
	})
}

// commitIfUnsubscribed commits a transaction under the store's commit lock, which a new subscription needs too.
func (t *Tracker) commitIfUnsubscribed(request ClaimRemoval, build func(*transaction) error) error {
	return t.store.DropBlobs(store.KindClaim, func(*pebble.Batch) ([]blob.Ref, error) {
		if request.IsSubscribed() {
			return nil, errResubscribed
		}
		return nil, t.commitTransaction(t.index.NewBatch(), build)
	})
}

func (t *Tracker) deleteContentRows(tx *transaction, project *projectState) error {
	*tx.editUsage(project) = Usage{}
	tx.onCommit = append(tx.onCommit, func() { project.missingCount.Store(0) })
	err := errors.Join(t.sets.GetContentSet(project.id).RemoveAll(tx.batch), tx.requestScan(project))
	for _, table := range []byte{tableCompleteness, tableMissing, tableDeferred, tablePendingClaim} {
		err = errors.Join(err, deleteRows(tx.batch, table, project.id))
	}
	return err
}

func (t *Tracker) removeClaimPage(ctx context.Context, request ClaimRemoval, project *projectState, ranks [][]byte) error {
	ranksByRef := map[blob.Ref][]byte{}
	for _, rank := range ranks {
		ref := claim.DecodeRank([claim.RankSize]byte(rank)).Ref
		if isConfirmed, err := request.IsConfirmed(ref); err != nil {
			return err
		} else if isConfirmed {
			ranksByRef[ref] = rank
		}
	}
	addChanges := func(tx *transaction, removed []blob.Ref, _ []tree.Root) (err error) {
		if request.IsSubscribed() {
			return errResubscribed
		}
		for _, ref := range removed {
			err = errors.Join(err, t.sets.GetClaimSet(request.Project).Remove(tx.batch, ranksByRef[ref]))
		}
		return err
	}
	refsByScope, err := groupByScope(project.store, slices.Collect(maps.Keys(ranksByRef)))
	batchSize, sizeErr := t.computeRemovalBatchSize()
	err = errors.Join(err, sizeErr)
	for scope, refs := range refsByScope {
		for batch := range slices.Chunk(refs, batchSize) {
			if err == nil {
				err = t.removeFromScope(ctx, removal{kind: store.KindClaim, guard: request.Guard, ignoredProject: project, addChanges: addChanges}, scope, batch)
			}
		}
	}
	return err
}

// groupByScope lets a claim leave its set in the batch that removes it from the store. An absent one gets the first scope.
func groupByScope(blobs *store.Store, refs []blob.Ref) (map[store.Scope][]blob.Ref, error) {
	located, err := blobs.LocateBlobs(refs)
	refsByScope, firstScope := map[store.Scope][]blob.Ref{}, blobs.ListScopes()[0]
	for index, result := range located {
		scope := firstScope
		if result.IsPresent() {
			scope = result.Scope()
		}
		refsByScope[scope] = append(refsByScope[scope], refs[index])
	}
	return refsByScope, err
}
