package peer

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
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
	issuer := issuerClient{token: token, directory: options.Directory, isResumed: true}
	if issuer.key, err = ReadKey(pendingKeyPath); errors.Is(err, fs.ErrNotExist) {
		issuer.key, issuer.isResumed = generateKey(), false
	} else if err != nil {
		return result, err
	}
	if isRevoked, err := p.queryIsRevoked(ctx, issuer); err != nil {
		return result, err
	} else if !isRevoked && !p.IsRevoked() {
		return result, newHoldsPeerError(options.Directory, "a device that is not revoked, as far as it and the invite's issuer know")
	}
	unsent, err := p.listUnsentChanges(ctx, issuer)
	if err != nil {
		return result, err
	}
	if len(unsent.UnsentPaths)+len(unsent.UnsentCatalogChanges) > 0 && !options.IsConfirmed {
		return JoinResult{UnsentChanges: unsent}, ErrUnsentChanges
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
	result.IsReadmitted, result.UnsentChanges = true, unsent
	return result, p.replaceIdentity(successor)
}

// queryIsRevoked asks whether the issuer would refuse this device as revoked. If it does not know this device, that depends
// on the nearest one in the chain of admissions that it knows.
func (p *Peer) queryIsRevoked(ctx context.Context, issuer issuerClient) (bool, error) {
	chain := p.catalog.ListChainDevices()
	answer, err := issuer.sendQuery(ctx, rejoinQuery{devices: chain})
	for index := 0; index < len(chain) && err == nil; index++ {
		if answer.isMember[index] || answer.isRevoked[index] {
			return answer.isRevoked[index], nil
		}
	}
	return false, err
}
