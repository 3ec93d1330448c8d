package store

import (
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/crashpoint"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ownerRebuild passes the claims and decisions that the index covers in one pack of the small pack class to the
// Indexer again, for the owners whose tables Open has cleared. It changes no location, except that it drops
// damaged claims: each claim that stays indexed reaches the Indexer exactly once.
type ownerRebuild struct {
	store     *Store
	pack      packName
	gaps      []span // in which the index may locate claims
	entries   []entry
	byteCount int
}

func (s *Store) rebuildOwners(row packRow) error {
	rebuild := ownerRebuild{store: s, pack: row.name}
	err := s.openReplayWindow(row.name, row.cursor).scanSpans(packHeaderSize, rebuild.addSpan)
	if err == nil {
		err = s.getSalvageReader(row.name).checkReadable()
	}
	if isUnreadable(err) {
		// The pack leaves the index, so that its claims can be stored again and the next start replays it.
		removed := map[packID]bool{row.name.id: true}
		if err = errors.Join(s.recordLostClaims(removed), s.skipUnreadablePack(row.name, err), s.lost.save()); err == nil {
			err = s.locations.removePacks(removed)
		}
		return err
	}
	if err == nil {
		err = rebuild.addClaimsInGaps()
	}
	if err != nil {
		return err
	}
	return rebuild.commit()
}

func (r *ownerRebuild) addSpan(current *span) error {
	switch header := current.header; {
	case current.isGap:
		r.gaps = append(r.gaps, *current)
	case header.kind == KindContent || header.isOpaque():
	case current.isIntact():
		return r.addRecord(current.cloneRecord(), current.getLocation(r.pack.id))
	case header.kind == KindDecision:
		r.store.recovery.report.addDamage(header.describeDamage())
	default:
		return r.dropClaim(header.ref, current.getLocation(r.pack.id))
	}
	return nil
}

func (r *ownerRebuild) dropClaim(ref blob.Ref, damaged location) error {
	isDropped, err := r.store.dropDamagedBlob(ref, damaged)
	if isDropped {
		r.store.recovery.report.MayLackClaims = true
		r.store.recovery.report.addDamage(Damage{ref, KindClaim, damaged.scope})
	}
	return err
}

// addClaimsInGaps reads the claims whose record headers are damaged. Only a scan of all locations finds them.
func (r *ownerRebuild) addClaimsInGaps() error {
	if len(r.gaps) == 0 {
		return nil
	}
	return r.store.locations.scanLocations(context.Background(), func(ref blob.Ref, stored location) error {
		isInGap := func(gap span) bool { return gap.start <= stored.offset && stored.offset < gap.end }
		if stored.pack != r.pack.id || stored.kind != KindClaim || !slices.ContainsFunc(r.gaps, isInGap) {
			return nil
		}
		payload := make([]byte, stored.size)
		if r.store.readPayload(r.store.handles, payload, ref, stored) != nil {
			return r.dropClaim(ref, stored)
		}
		return r.addRecord(Record{Kind: KindClaim, Ref: ref, Data: payload, Scope: stored.scope}, stored)
	})
}

func (r *ownerRebuild) addRecord(record Record, stored location) error {
	r.entries = append(r.entries, entry{Record: record, location: stored})
	if r.byteCount += len(record.Data); len(r.entries) < maxReplayClaimCount && r.byteCount < maxReplayClaimBytes {
		return nil
	}
	return r.commit()
}

func (r *ownerRebuild) commit() error {
	s := r.store
	if err := s.index.waitForCapacity(); err != nil {
		return err
	}
	if err := findPreviousLocations(s.locations, r.entries); err != nil {
		return err
	}
	var records []Record
	for _, scanned := range r.entries {
		if scanned.Kind == KindDecision || scanned.previous == scanned.location {
			records = append(records, scanned.Record)
		}
	}
	r.entries, r.byteCount = r.entries[:0], 0
	crashpoint.Reach()
	s.indexedOwners = s.recovery.staleOwners
	defer func() { s.indexedOwners = nil }()
	return s.commitIndexed(records, nil, func(*locationUpdate) error { return nil })
}
