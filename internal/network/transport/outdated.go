package transport

import (
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

// outdatedProtocols has the ids with which a peer of an earlier protocol opens a link or redeems an invite.
var outdatedProtocols = []protocol.ID{"/pmesh/link/1", "/pmesh/invite/1", "/pmesh/link/2", "/pmesh/invite/2", "/pmesh/link/3", "/pmesh/invite/3", "/pmesh/link/4", "/pmesh/invite/4", "/pmesh/link/5", "/pmesh/invite/5", "/pmesh/link/6", "/pmesh/invite/6"}

// outdatedDuration is how long a refused device counts as running. A ring's first successors are dialed more often.
const outdatedDuration = 3 * time.Minute

// ListOutdatedDevices returns the members that are running and in reach, but cannot link because of their earlier protocol.
func (t *Transport) ListOutdatedDevices() (devices []claim.DeviceID) {
	t.links.mutex.Lock()
	for device, refusalTime := range t.links.outdatedTimes {
		if time.Since(refusalTime) < outdatedDuration {
			devices = append(devices, device)
		}
	}
	t.links.mutex.Unlock()
	return slices.DeleteFunc(devices, func(device claim.DeviceID) bool { return !t.options.Authenticator.IsMember(device) })
}

// refuseOutdatedPeer sends a refusal, whose encoding is the same in all versions, and parses nothing.
func (t *Transport) refuseOutdatedPeer(stream network.Stream) {
	defer p2phost.Abort(stream.Conn())
	h := t.newHandshake(stream, false)
	if t.options.Authenticator.IsMember(h.device) {
		t.links.updateNeighbor(h.device, func(*neighbor) { t.links.outdatedTimes[h.device] = time.Now() })
	}
	_ = stream.SetDeadline(time.Now().Add(p2phost.HandshakeTimeout))
	h.sendRefusal(errcode.Unauthorized.Errorf("it uses pmesh protocol 7 and this device an earlier one: upgrade pmesh on this device"), refusedDialerTimeout)
}
