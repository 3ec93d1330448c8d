package replica

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// recordGroup is one group of newly durable records, by consumer.
type recordGroup struct {
	catalogClaims []*claim.Claim
	fileClaims    []*claim.Claim
	decisions     []store.Record
	events        []event.Event
	// finishers run in order after the batch has committed or failed.
	finishers []func(error)
}

// indexRecords implements store.Indexer.
func (r *Replica) indexRecords(batch *pebble.Batch, records []store.Record) (func(error), error) {
	group := r.groupRecords(records)
	if err := r.indexGroup(batch, group); err != nil {
		group.finish(err)
		return nil, err
	}
	// The catalog must not lag behind its claim set: once that is reconciled, a project without known
	// subscribers counts as caught up. It follows indexGroup, after whose failure the store discards the group.
	r.notifyCatalog(group.catalogClaims)
	return group.finish, nil
}

func (g *recordGroup) finish(commitErr error) {
	for _, finisher := range g.finishers {
		finisher(commitErr)
	}
}

func (g *recordGroup) addFinisher(finisher func(error), err error) error {
	if finisher != nil {
		g.finishers = append(g.finishers, finisher)
	}
	return err
}

func (r *Replica) groupRecords(records []store.Record) *recordGroup {
	group := &recordGroup{fileClaims: make([]*claim.Claim, 0, len(records)), events: make([]event.Event, 0, len(records))}
	for _, record := range records {
		if record.Kind == store.KindDecision {
			group.decisions = append(group.decisions, record)
			continue
		}
		submitted, err := r.decodeRecord(record)
		switch {
		case err != nil:
			r.options.Logger.Error("skipping a stored claim that does not decode", "error", err)
		case submitted.claim.Project == r.options.CatalogID:
			group.catalogClaims = append(group.catalogClaims, submitted.claim)
		default:
			group.fileClaims = append(group.fileClaims, submitted.claim)
			group.events = append(group.events, newAppliedEvent(submitted))
		}
	}
	return group
}

func (r *Replica) decodeRecord(record store.Record) (submittedClaim, error) {
	r.submittedMutex.Lock()
	submitted, ok := r.submitted[record.Ref]
	r.submittedMutex.Unlock()
	if ok {
		return submitted, nil
	}
	// The store reuses the record's buffer, and the catalog retains parts of its claims.
	decoded, err := claim.DecodeWithRef(slices.Clone(record.Data), record.Ref)
	return submittedClaim{claim: decoded}, err
}

func newAppliedEvent(submitted submittedClaim) event.Event {
	signed := submitted.claim
	permanodes := make([]blob.Ref, len(signed.Operations))
	for index, operation := range signed.Operations {
		permanodes[index] = operation.Permanode
	}
	return event.Event{
		Type: event.Applied, Project: signed.Project, Claim: signed.Ref, Author: signed.Author,
		IsLocal: submitted.isLocal, Permanodes: slices.Compact(permanodes),
	}
}

func (r *Replica) indexGroup(batch *pebble.Batch, group *recordGroup) error {
	owners := r.selectOwners()
	if owners.hasClaimSets {
		if err := r.insertClaims(batch, slices.Concat(group.catalogClaims, group.fileClaims)); err != nil {
			return err
		}
	}
	if owners.hasFold {
		if err := r.foldClaims(batch, group); err != nil {
			return err
		}
	}
	if !owners.hasContent {
		return nil
	}
	// Applied events precede the Readable events that the content finisher publishes.
	group.finishers = append(group.finishers, func(commitErr error) {
		if commitErr == nil {
			r.options.Bus.Publish(group.events...)
		}
	})
	// Only the content index reads its own writes, and an indexed batch inserts each row in a skiplist.
	contentBatch := r.options.Store.Index().NewIndexedBatch()
	defer contentBatch.Close()
	if err := r.indexContent(contentBatch, group); err != nil {
		return err
	}
	return batch.Apply(contentBatch, nil)
}

func (r *Replica) foldClaims(batch *pebble.Batch, group *recordGroup) error {
	if len(group.fileClaims) == 0 {
		return nil
	}
	movedCycleRoots, finish, err := r.options.Fold.Apply(batch, group.fileClaims)
	for index := range group.events {
		applied := &group.events[index]
		applied.Permanodes = append(applied.Permanodes, movedCycleRoots[applied.Claim]...)
	}
	return group.addFinisher(finish, err)
}

// insertClaims adds claims, which it sorts, to their projects' claim sets.
func (r *Replica) insertClaims(batch *pebble.Batch, claims []*claim.Claim) error {
	slices.SortFunc(claims, func(a, b *claim.Claim) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	keysByProject, buffer := map[claim.ProjectID][][]byte{}, make([]byte, 0, len(claims)*claim.RankSize)
	for _, signed := range claims {
		buffer = claim.AppendRank(buffer, signed.Rank())
		keysByProject[signed.Project] = append(keysByProject[signed.Project], buffer[len(buffer)-claim.RankSize:])
	}
	for project, keys := range keysByProject {
		if err := r.options.Sets.GetClaimSet(project).InsertAll(batch, keys); err != nil {
			return err
		}
	}
	return nil
}

func (r *Replica) indexContent(batch *pebble.Batch, group *recordGroup) error {
	if len(group.fileClaims) > 0 {
		if err := group.addFinisher(r.options.Content.IndexClaims(batch, group.fileClaims)); err != nil {
			return err
		}
	}
	if len(group.decisions) > 0 {
		return group.addFinisher(r.options.Content.IndexDecisions(batch, group.decisions))
	}
	return nil
}

func (r *Replica) notifyCatalog(claims []*claim.Claim) {
	if len(claims) > 0 && r.options.ApplyCatalog != nil {
		r.options.ApplyCatalog(claims)
	}
}
