package peer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// UnsentChanges describes the claims that a rejoin would bring into the mesh: those that the issuer lacks, by this
// device's keys or by any other device that is no member there.
type UnsentChanges struct {
	// UnsentPaths holds the sorted remote paths that they change.
	UnsentPaths []string
	// UnsentCatalogChanges describes their admissions, revocations, purges, cancels of purges and settings of copies.
	UnsentCatalogChanges []string
}

func (p *Peer) listUnsentChanges(ctx context.Context, issuer issuerClient) (changes UnsentChanges, err error) {
	isTrusted := map[claim.DeviceID]bool{p.catalog.Mesh().RecoveryKey: true}
	for devices := range slices.Chunk(p.catalog.ListDevices(), maxQueryRankCount) {
		var query rejoinQuery
		for _, device := range devices {
			query.devices = append(query.devices, device.ID)
		}
		answer, err := issuer.sendQuery(ctx, query)
		if err != nil {
			return changes, err
		}
		for index, device := range devices {
			isTrusted[device.ID] = answer.isMember[index] && !device.IsRevoked && device.ID != p.DeviceID()
		}
	}
	err = p.visitUnsentClaims(ctx, issuer, p.catalog.ProjectID(), isTrusted, func(unsent *claim.Claim) error {
		if description := p.catalog.DescribeSharedChange(unsent); description != "" {
			changes.UnsentCatalogChanges = append(changes.UnsentCatalogChanges, description)
		}
		return nil
	})
	if err != nil {
		return changes, err
	}
	paths := map[string]bool{}
	for _, project := range p.catalog.ListSubscribedProjects() {
		err := p.visitUnsentClaims(ctx, issuer, project.ID, isTrusted, func(unsent *claim.Claim) error {
			for _, operation := range unsent.Operations {
				relativePath, _, err := p.fold.GetPath(project.ID, operation.Permanode)
				if err != nil {
					return err
				}
				paths[path.Join(project.Name, relativePath)] = true
			}
			return nil
		})
		if err != nil {
			return changes, err
		}
	}
	changes.UnsentPaths = slices.Sorted(maps.Keys(paths))
	return changes, nil
}

// visitUnsentClaims visits the claims of project that issuer lacks, except those by trusted authors.
func (p *Peer) visitUnsentClaims(ctx context.Context, issuer issuerClient, project claim.ProjectID, isTrusted map[claim.DeviceID]bool, visit func(*claim.Claim) error) error {
	untrustedRanks, err := p.listUntrustedRanks(project, isTrusted)
	if err != nil {
		return err
	}
	for ranks := range slices.Chunk(untrustedRanks, maxQueryRankCount) {
		answer, err := issuer.sendQuery(ctx, rejoinQuery{project: project, ranks: ranks})
		if err != nil {
			return err
		}
		for index, rank := range ranks {
			if answer.hasClaim[index] {
				continue
			}
			unsent, err := p.replica.ReadClaim(rank.Ref)
			if err == nil {
				err = visit(unsent)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// listUntrustedRanks reads every claim of project, because the claim set does not index authors.
func (p *Peer) listUntrustedRanks(project claim.ProjectID, isTrusted map[claim.DeviceID]bool) (ranks []claim.Rank, err error) {
	var readErr error
	err = p.sets.GetClaimSet(project).Scan(nil, func(key []byte) bool {
		rank := claim.DecodeRank([claim.RankSize]byte(key))
		if stored, err := p.replica.ReadClaim(rank.Ref); err == nil && !isTrusted[stored.Author] {
			ranks = append(ranks, rank)
		} else if !errors.Is(err, errcode.NotFound) { // A lost claim is never sent.
			readErr = err
		}
		return readErr == nil
	})
	return ranks, cmp.Or(err, readErr)
}
