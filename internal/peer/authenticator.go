package peer

import (
	"errors"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// authenticator implements transport.Authenticator.
type authenticator struct{ peer *Peer }

// GetProof returns this device's proof of admission.
func (a authenticator) GetProof() []byte { return a.peer.catalog.GetProof() }

// IsMember reports whether device is admitted and not revoked.
func (a authenticator) IsMember(device claim.DeviceID) bool { return a.peer.catalog.IsMember(device) }

// VerifyProof checks the proof of remote and stores the claims in it that were new.
func (a authenticator) VerifyProof(remote claim.DeviceID, proof []byte) error {
	p := a.peer
	newClaims, err := p.catalog.VerifyProof(remote, proof)
	if len(newClaims) > 0 {
		p.logFailure("store the claims of a proof", p.replica.ImportClaims(p.tasks.Context(), newClaims))
	}
	if errors.Is(err, catalog.ErrRevoked) {
		return transport.CodeRevoked.Errorf("%w", err)
	}
	return err
}
