package peer

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ErrUnsentChanges is the error of a Join that changed nothing, because the revoked device has unsent changes
// and JoinOptions.IsConfirmed is not set. The result lists them.
var ErrUnsentChanges = errors.New("the revoked device has changes that the invite's issuer lacks")

// rejoinMesh gives the revoked device in options.Directory a new key. Its claims under the old key stay
// valid, and are sent like any others.
func rejoinMesh(ctx context.Context, token inviteToken, options JoinOptions) (result JoinResult, err error) {
	p, err := openStopped(options.Directory)
	if errors.Is(err, errcode.Conflict) {
		return result, errcode.Conflict.Errorf("directory %s already holds a peer; if its device is revoked, stop it first: %w", options.Directory, err)
	} else if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	if p.catalog.MeshID() != token.meshID {
		return result, newHoldsPeerError(options.Directory, "a device of another mesh")
	}
	pendingKeyPath := filepath.Join(options.Directory, pendingKeyFileName)
	issuer := issuerClient{token: token, directory: options.Directory}
	if issuer.key, err = ReadKey(pendingKeyPath); errors.Is(err, fs.ErrNotExist) {
		issuer.key = generateKey()
	} else if err != nil {
		return result, err
	}
	if answer, err := issuer.sendQuery(ctx, rejoinQuery{device: p.DeviceID()}); err != nil {
		return result, err
	} else if answer.isMember && !p.IsRevoked() {
		return result, newHoldsPeerError(options.Directory, "a device that is not revoked")
	}
	unsentPaths, err := p.listUnsentPaths(ctx, issuer)
	if err != nil {
		return result, err
	}
	if len(unsentPaths) > 0 && !options.IsConfirmed {
		return JoinResult{UnsentPaths: unsentPaths}, ErrUnsentChanges
	}
	if err := writeKey(pendingKeyPath, issuer.key); err != nil {
		return result, err
	}
	successor, err := issuer.requestAdmission(ctx, options.DeviceName)
	if errors.Is(err, errcode.Unauthorized) {
		return result, errors.Join(err, os.Remove(pendingKeyPath))
	} else if err != nil {
		return result, err
	}
	result = successor.describeJoin()
	result.IsReadmitted, result.UnsentPaths = true, unsentPaths
	return result, p.replaceIdentity(successor)
}

// listUnsentPaths returns the sorted remote paths that this device changed in claims that issuer lacks.
func (p *Peer) listUnsentPaths(ctx context.Context, issuer issuerClient) ([]string, error) {
	paths := map[string]bool{}
	for _, project := range p.catalog.ListSubscribedProjects() {
		ownRanks, err := p.listOwnRanks(project.ID)
		if err != nil {
			return nil, err
		}
		for ranks := range slices.Chunk(ownRanks, maxQueryRankCount) {
			answer, err := issuer.sendQuery(ctx, rejoinQuery{project: project.ID, ranks: ranks})
			for index := 0; index < len(ranks) && err == nil; index++ {
				if !answer.hasClaim[index] {
					err = p.addChangedPaths(paths, project, ranks[index].Ref)
				}
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return slices.Sorted(maps.Keys(paths)), nil
}

// listOwnRanks reads every claim of project, because the claim set does not index authors.
func (p *Peer) listOwnRanks(project claim.ProjectID) (ranks []claim.Rank, err error) {
	self := p.DeviceID()
	var readErr error
	err = p.sets.GetClaimSet(project).Scan(nil, func(key []byte) bool {
		rank := claim.DecodeRank([claim.RankSize]byte(key))
		if stored, err := p.replica.ReadClaim(rank.Ref); err == nil && stored.Author == self {
			ranks = append(ranks, rank)
		} else if !errors.Is(err, errcode.NotFound) { // A lost claim is never sent.
			readErr = err
		}
		return readErr == nil
	})
	return ranks, cmp.Or(err, readErr)
}

func (p *Peer) addChangedPaths(paths map[string]bool, project catalog.Project, ref blob.Ref) error {
	stored, err := p.replica.ReadClaim(ref)
	if err != nil {
		return err
	}
	for _, operation := range stored.Operations {
		relativePath, _, err := p.fold.GetPath(project.ID, operation.Permanode)
		if err != nil {
			return err
		}
		paths[path.Join(project.Name, relativePath)] = true
	}
	return nil
}
