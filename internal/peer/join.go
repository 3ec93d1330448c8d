package peer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// JoinOptions are the parameters of Join.
type JoinOptions struct {
	Directory  string
	Invite     string
	DeviceName string
	// Config is not used for a directory that holds a revoked device.
	Config config.Config
	// IsConfirmed readmits a revoked device although it has unsent changes.
	IsConfirmed bool
}

// JoinResult describes the new device.
type JoinResult struct {
	MeshID     blob.Ref
	DeviceID   claim.DeviceID
	MemberName string
	// IsReadmitted means that the directory held a revoked device.
	IsReadmitted bool
	UnsentChanges
}

// Join redeems an invite with its issuer, which must be running, and creates a peer directory. It refuses
// a directory that holds a peer, unless that is a stopped, revoked device of the mesh, which gets a new key.
// After a failure at most the pending key remains, and repeating the call takes no further use of the invite.
func Join(ctx context.Context, options JoinOptions) (JoinResult, error) {
	token, err := parseInviteToken(options.Invite)
	if err != nil {
		return JoinResult{}, err
	}
	if options.DeviceName, err = catalog.NormalizeName("device name", options.DeviceName); err != nil {
		return JoinResult{}, err
	}
	if err := options.Config.Validate(); err != nil {
		return JoinResult{}, err
	}
	if HasPeer(options.Directory) {
		return rejoinMesh(ctx, token, options)
	}
	pending, err := beginSetup(options.Directory)
	if err != nil {
		return JoinResult{}, err
	}
	issuer := issuerClient{token: token, key: pending.key, isResumed: pending.isResumed, directory: options.Directory}
	admitted, err := issuer.requestAdmission(ctx, options.DeviceName)
	if err == nil {
		err = pending.commit(admitted.catalog.GetCredentials(), options.Config, nil)
	}
	if err != nil {
		pending.abort(!errors.Is(err, errcode.Unauthorized))
		return JoinResult{}, err
	}
	return admitted.describeJoin(), nil
}

func (i identity) describeJoin() JoinResult {
	device := i.describeDevice()
	return JoinResult{MeshID: i.catalog.MeshID(), DeviceID: device.ID, MemberName: device.MemberName}
}

// issuerClient calls the issuer of an invite with the new device's key.
type issuerClient struct {
	token inviteToken
	key   ed25519.PrivateKey
	// isResumed means that key is that of an earlier attempt.
	isResumed bool
	// directory gets the issuer's address book.
	directory string
}

func (c issuerClient) sendRequest(ctx context.Context, payload []byte) ([]byte, error) {
	response, err := transport.RedeemInvite(ctx, transport.InviteRequest{
		Key: c.key, MeshID: c.token.meshID, Issuer: c.token.issuer, Addresses: c.token.addresses, Directory: c.directory, Payload: payload,
	})
	if err != nil && errcode.Classify(err) == errcode.Internal {
		err = fmt.Errorf("%w; the issuer must be running, and be on this LAN or accept connections from the internet", err)
	}
	if err != nil {
		return nil, fmt.Errorf("redeem invite: %w", err)
	}
	return response, nil
}

func (c issuerClient) sendQuery(ctx context.Context, query rejoinQuery) (rejoinAnswer, error) {
	query.secret = c.token.secret
	response, err := c.sendRequest(ctx, query.encode())
	if err != nil {
		return rejoinAnswer{}, err
	}
	return decodeRejoinAnswer(response, query)
}

// selectUsableKey replaces the pending key if an earlier attempt admitted it and it has since been revoked.
func (c issuerClient) selectUsableKey(ctx context.Context) (ed25519.PrivateKey, error) {
	if !c.isResumed {
		return c.key, nil
	}
	answer, err := c.sendQuery(ctx, rejoinQuery{devices: []claim.DeviceID{claim.GetDeviceID(c.key)}})
	if err != nil || !answer.isRevoked[0] {
		return c.key, err
	}
	key := generateKey()
	return key, writeKey(filepath.Join(c.directory, pendingKeyFileName), key)
}

func (c issuerClient) requestAdmission(ctx context.Context, deviceName string) (_ identity, err error) {
	if c.key, err = c.selectUsableKey(ctx); err != nil {
		return identity{}, err
	}
	response, err := c.sendRequest(ctx, encodeJoinRequest(c.token.secret, deviceName))
	if err != nil {
		return identity{}, err
	}
	credentials, err := catalog.DecodeCredentials(response)
	if err != nil {
		return identity{}, err
	}
	if meshID := credentials.Mesh.ID(); meshID != c.token.meshID {
		return identity{}, errcode.Invalid.Errorf("issuer sent credentials of mesh %s for an invite to mesh %s", meshID, c.token.meshID)
	}
	admitted, err := catalog.New(claim.GetDeviceID(c.key), credentials)
	return identity{key: c.key, catalog: admitted}, err
}
