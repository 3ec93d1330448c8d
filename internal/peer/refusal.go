package peer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// refusalFileName holds this device's id and its refusal while a member refuses it as revoked. Members send it no
// claims, so a device that was offline during its revocation cannot learn of it from the catalog.
const refusalFileName = "refused"

// refusal is a member's statement that this device is revoked. A link to another device does not refute it, because
// that one may be revoked too.
type refusal struct {
	// device is zero in a file of format 2, which any link refutes.
	device claim.DeviceID
	// claimCount is the result of Catalog.CountReinstatingClaims before the dial.
	claimCount int
}

// IsRevoked reports whether the catalog lists this device as revoked, or a member refuses it as revoked.
func (p *Peer) IsRevoked() bool {
	return p.Device().IsRevoked || p.isRefusalCurrent(p.refusal.Load())
}

// isRefusalCurrent accepts nil.
func (p *Peer) isRefusalCurrent(r *refusal) bool {
	switch {
	case r == nil:
		return false
	case r.device == claim.DeviceID{}:
		return len(p.listLinks()) == 0
	}
	isLinked := slices.ContainsFunc(p.listLinks(), func(link *transport.Link) bool { return link.Remote() == r.device })
	return !isLinked && p.catalog.IsMember(r.device) && p.catalog.CountReinstatingClaims() <= r.claimCount
}

// listLinks also works for a stopped peer.
func (p *Peer) listLinks() []*transport.Link {
	if p.transport == nil {
		return nil
	}
	return p.transport.ListLinks()
}

func (p *Peer) loadRefusal() {
	data, _ := os.ReadFile(filepath.Join(p.directory, refusalFileName)) // Without the file, the next dial restores the state.
	fields, isOwn := strings.CutPrefix(string(data), p.DeviceID().String())
	if !isOwn {
		return
	}
	var stored refusal
	var deviceText []byte
	if _, err := fmt.Sscan(fields, &deviceText, &stored.claimCount); err != nil || stored.device.UnmarshalText(deviceText) != nil {
		stored = refusal{}
	}
	p.refusal.Store(&stored)
}

func isRefusal(dialErr error) bool {
	_, isRevoked := errors.AsType[transport.RevokedError](dialErr)
	return isRevoked
}

// findRefusingDevices includes those that have refused a dial of the overlay, possibly before a recovery.
func (p *Peer) findRefusingDevices() map[claim.DeviceID]bool {
	hasRefused := map[claim.DeviceID]bool{}
	for _, device := range p.replication.ListUnreachable() {
		hasRefused[device] = isRefusal(p.transport.GetDialError(device))
	}
	if current := p.refusal.Load(); current != nil {
		hasRefused[current.device] = true
	}
	return hasRefused
}

// connectOrRecordRefusal dials device, and records if that member refuses this device as revoked.
func (p *Peer) connectOrRecordRefusal(ctx context.Context, device claim.DeviceID) (*transport.Link, error) {
	proposed := &refusal{device: device, claimCount: p.catalog.CountReinstatingClaims()}
	link, err := p.transport.Connect(ctx, device)
	p.refusalMutex.Lock()
	defer p.refusalMutex.Unlock()
	previous := p.refusal.Load()
	if isRefusal(err) && p.isRefusalCurrent(proposed) && !p.isRefusalCurrent(previous) {
		p.logger.Error("a member refuses this device as revoked", "member_device", p.formatDevice(device))
		data := fmt.Appendf(nil, "%s %s %d", p.DeviceID(), device, proposed.claimCount)
		p.logFailure("save "+refusalFileName, atomicfile.Write(filepath.Join(p.directory, refusalFileName), data))
		p.refusal.Store(proposed)
	}
	return link, err
}

func (p *Peer) clearOutdatedRefusal() {
	p.refusalMutex.Lock()
	defer p.refusalMutex.Unlock()
	if current := p.refusal.Load(); current != nil && !p.isRefusalCurrent(current) {
		p.refusal.Store(nil)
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
