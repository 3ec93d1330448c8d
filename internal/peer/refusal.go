package peer

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// refusalFileName holds this device's id while members refuse it as revoked. They send it no claims, so a
// device that was offline during its revocation cannot learn of it from the catalog.
const refusalFileName = "refused"

// IsRevoked reports whether the catalog lists this device as revoked, or a member has refused it as revoked
// and it has had no link since.
func (p *Peer) IsRevoked() bool {
	return p.Device().IsRevoked || (p.isRefused.Load() && (p.transport == nil || len(p.transport.ListLinks()) == 0))
}

func (p *Peer) loadRefusal() {
	data, _ := os.ReadFile(filepath.Join(p.directory, refusalFileName)) // Without the file, the next dial restores the state.
	p.isRefused.Store(string(data) == p.DeviceID().String())
}

// recordRefusal records dialErr, the result of a dial of device, if that member refused this device as revoked.
func (p *Peer) recordRefusal(device claim.DeviceID, dialErr error) {
	_, isRevoked := errors.AsType[transport.RevokedError](dialErr)
	if isRevoked && p.catalog.IsMember(device) && !p.isRefused.Swap(true) {
		p.logger.Error("a member refuses this device as revoked", "member_device", p.formatDevice(device))
		p.logFailure("save "+refusalFileName, atomicfile.Write(filepath.Join(p.directory, refusalFileName), []byte(p.DeviceID().String())))
	}
}

func (p *Peer) clearRefusalIfLinked() {
	if len(p.transport.ListLinks()) > 0 && p.isRefused.Swap(false) {
		p.logFailure("remove "+refusalFileName, os.RemoveAll(filepath.Join(p.directory, refusalFileName)))
	}
}

// RevokedAdvice says how a revoked device returns.
const RevokedAdvice = `stop it and run "pmesh join" in its directory with a new invite`

func (p *Peer) checkNotRevoked() error {
	if p.IsRevoked() {
		return errcode.Conflict.Errorf("this device (%q) is revoked, so it cannot admit or revoke devices: %s", p.DeviceName(), RevokedAdvice)
	}
	return nil
}
