package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// HasClaim reports whether the claim with the given rank is durable and visible in project.
func (r *Replica) HasClaim(project claim.ProjectID, rank claim.Rank) (bool, error) {
	return r.options.Sets.GetClaimSet(project).Contains(claim.AppendRank(nil, rank))
}

// FindStoredClaims returns the refs of the ranks, which it overwrites, that are durable and visible in project.
func (r *Replica) FindStoredClaims(project claim.ProjectID, ranks []claim.Rank) (map[blob.Ref]bool, error) {
	blobs := r.options.Store.ForProject(project)
	ranks = slices.DeleteFunc(ranks, func(rank claim.Rank) bool { return !blobs.MayContain(rank.Ref) })
	if len(ranks) == 0 {
		return nil, nil
	}
	slices.SortFunc(ranks, claim.Rank.Compare)
	keys := make([]byte, 0, len(ranks)*claim.RankSize)
	for _, rank := range ranks {
		keys = claim.AppendRank(keys, rank)
	}
	isStored := map[blob.Ref]bool{}
	return isStored, r.options.Sets.GetClaimSet(project).VisitContained(slices.Chunk(keys, claim.RankSize), func(key []byte) {
		isStored[claim.DecodeRank([claim.RankSize]byte(key)).Ref] = true
	})
}

// ReadClaim returns a stored claim of any project, or an error of class errcode.NotFound.
func (r *Replica) ReadClaim(ref blob.Ref) (*claim.Claim, error) {
	data, err := r.options.Store.InAllScopes().Read(ref)
	if err != nil {
		return nil, err
	}
	return claim.DecodeWithRef(data, ref)
}

// loadCatalog passes the indexed catalog claims to Options.ApplyCatalog.
func (r *Replica) loadCatalog() error {
	var claims []*claim.Claim
	err := r.scanClaimSet(r.options.CatalogID, func(rank claim.Rank) error {
		stored, err := r.ReadClaim(rank.Ref)
		if errors.Is(err, errcode.NotFound) {
			return nil // The store has reported the loss, so the claim is fetched again.
		}
		claims = append(claims, stored)
		return err
	})
	if err != nil {
		return fmt.Errorf("load the catalog: %w", err)
	}
	r.notifyCatalog(claims)
	return nil
}

// tablePrunedLossCount maps a project to the store's ClaimLossCount when its claim set was last pruned.
const tablePrunedLossCount = 0x60

// PruneLostClaims removes the claims whose blobs the store has lost from the claim set of project, so that
// reconciliation fetches them again. It first passes them to report. The fold retains their effects until
// the loss is accepted. It scans the set only once after each loss.
func (r *Replica) PruneLostClaims(project claim.ProjectID, report func(lost []claim.Rank) error) error {
	lossCount := r.options.Store.ClaimLossCount()
	if lossCount == 0 {
		return nil
	}
	index, key, encodedCount := r.options.Store.Index(), append([]byte{tablePrunedLossCount}, project[:]...), binary.AppendUvarint(nil, lossCount)
	if value, closer, err := index.Get(key); err == nil {
		if isPruned := bytes.Equal(value, encodedCount); closer.Close() == nil && isPruned {
			return nil
		}
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	var lost []claim.Rank
	err := r.scanClaimSet(project, func(rank claim.Rank) error {
		_, isPresent, err := r.options.Store.ForProject(project).Stat(rank.Ref)
		if !isPresent {
			lost = append(lost, rank)
		}
		return err
	})
	if err == nil && len(lost) > 0 {
		err = report(lost)
	}
	for ; len(lost) > 0 && err == nil; lost = lost[1:] {
		err = r.removeIfLost(project, lost[0])
	}
	if err != nil {
		return err
	}
	return index.Set(key, encodedCount, pebble.NoSync)
}

// removeIfLost excludes the indexer, which may be adding the claim again.
func (r *Replica) removeIfLost(project claim.ProjectID, rank claim.Rank) error {
	return r.options.Store.UpdateIndex(func(batch *pebble.Batch) (func(error), error) {
		if _, isPresent, err := r.options.Store.ForProject(project).Stat(rank.Ref); isPresent || err != nil {
			return nil, err
		}
		r.options.Store.AssignLostClaim(rank.Ref, store.ClaimScope(project))
		return nil, r.options.Sets.GetClaimSet(project).Remove(batch, claim.AppendRank(nil, rank))
	})
}

func (r *Replica) scanClaimSet(project claim.ProjectID, visit func(claim.Rank) error) error {
	var visitErr error
	err := r.options.Sets.GetClaimSet(project).Scan(nil, func(key []byte) bool {
		visitErr = visit(claim.DecodeRank([claim.RankSize]byte(key)))
		return visitErr == nil
	})
	return errors.Join(err, visitErr)
}

// ReadEncodedClaim returns a claim that is durable and visible in project, or an error of class errcode.NotFound.
func (r *Replica) ReadEncodedClaim(project claim.ProjectID, ref blob.Ref) ([]byte, error) {
	data, err := r.options.Store.ForProject(project).Read(ref)
	if err != nil {
		return nil, err
	}
	if _, rank, peekErr := claim.PeekRank(data); peekErr == nil {
		if isListed, err := r.HasClaim(project, rank); isListed || err != nil {
			return data, err
		}
	}
	return nil, errcode.NotFound.Errorf("blob %s is not a claim of project %s", ref, project)
}

// HasClaimWithRef is HasClaim for a claim whose timestamp is unknown. It reads the claim.
func (r *Replica) HasClaimWithRef(project claim.ProjectID, ref blob.Ref) (bool, error) {
	_, err := r.ReadEncodedClaim(project, ref)
	if errors.Is(err, errcode.NotFound) {
		return false, nil
	}
	return err == nil, err
}
