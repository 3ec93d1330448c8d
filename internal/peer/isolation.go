package peer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	minProbeInterval = 2 * time.Second
	maxProbeInterval = time.Minute
	probeDeviceCount = 3
	// minNeighborCount is the number of linked members from which a device is not isolated.
	minNeighborCount = 2
)

// probeWhileIsolated dials a few known devices, with backoff, while this device has too few neighbors.
// The handshake exchanges addresses and recovery statements, which ends two states that the overlay
// cannot: the only neighbor was revoked elsewhere and so never relays that revocation, or a stolen
// administrator has revoked every device that the overlay could select.
func (p *Peer) probeWhileIsolated(ctx context.Context, revocationsChanged workqueue.Signal) {
	for interval := minProbeInterval; ctx.Err() == nil; {
		select {
		case <-time.After(interval):
			var dials sync.WaitGroup
			for _, device := range p.selectProbeTargets() {
				dials.Go(func() {
					_, err := p.transport.Connect(ctx, device)
					p.recordRefusal(device, err)
				})
			}
			dials.Wait()
			p.clearRefusalIfLinked()
			interval = min(2*interval, maxProbeInterval)
		case <-revocationsChanged:
			interval = minProbeInterval
		case <-ctx.Done():
		}
	}
}

// selectProbeTargets includes revoked devices only if this device is revoked or has no neighbor,
// because a dial discloses its address and proof.
func (p *Peer) selectProbeTargets() []claim.DeviceID {
	neighbors := map[claim.DeviceID]bool{}
	for _, link := range p.transport.ListLinks() {
		neighbors[link.Remote()] = true
	}
	isRevoked := !p.catalog.IsMember(p.DeviceID())
	if len(neighbors) >= minNeighborCount && !isRevoked {
		return nil
	}
	includesRevoked := isRevoked || len(neighbors) == 0
	targets := slices.DeleteFunc(p.transport.ListKnownDevices(), func(device claim.DeviceID) bool {
		return neighbors[device] || (!includesRevoked && !p.catalog.IsMember(device))
	})
	rand.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	return targets[:min(probeDeviceCount, len(targets))]
}
