package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	minProbeInterval = 2 * time.Second
	maxProbeInterval = time.Minute
	// fallbackProbeDelay is the lead of a round's first dials over its further ones.
	fallbackProbeDelay = 2 * time.Second
	// minNeighborCount is the number of linked members from which a device is not isolated.
	minNeighborCount = 2
)

// probeWhileIsolated syncs the catalog with a member beyond the neighbors, at intervals that grow to a minute. A device
// cannot tell from its links that it is isolated: its neighbors may all have been revoked elsewhere, and so never relay
// that revocation, or a stolen administrator may have revoked every other device that it can dial.
func (p *Peer) probeWhileIsolated(ctx context.Context, revocationsChanged workqueue.Signal) {
	history, timer := probeHistory{}, time.NewTimer(minProbeInterval)
	defer timer.Stop()
	for interval := minProbeInterval; ctx.Err() == nil; {
		select {
		case startTime := <-timer.C:
			if interval = min(2*interval, maxProbeInterval); p.runProbeRound(ctx, history) {
				interval = maxProbeInterval
			}
			timer.Reset(max(minProbeInterval, interval-time.Since(startTime)))
		case <-revocationsChanged:
			if interval > minProbeInterval {
				interval = minProbeInterval
				timer.Reset(interval)
			}
		case <-ctx.Done():
		}
	}
}

// runProbeRound reports whether this device has enough neighbors and has reached a further member. It dials revoked
// devices, whose proof may hold a recovery statement, unless it reaches a public member outside its LAN. A recovered
// device can dial that member, and a dial discloses this device's address and proof.
func (p *Peer) runProbeRound(ctx context.Context, history probeHistory) bool {
	candidates, neighborCount := p.listProbeCandidates()
	isIsolated := neighborCount < minNeighborCount || p.IsRevoked()
	var dials sync.WaitGroup
	var hasReachedMember, hasReachedPublic atomic.Bool
	dialEnded := workqueue.NewSignal()
	startDials := func(targets []probeCandidate) (hasStarted bool) {
		for _, target := range targets {
			dials.Go(func() {
				defer dialEnded.Notify()
				if link, err := p.connectOrRecordRefusal(ctx, target.device); err == nil {
					p.clearOutdatedRefusal()
					p.replication.LinkDevices(p.catalog.ProjectID(), target.device)
					if hasReachedMember.Store(true); target.isPublic && link.Path() != apitype.PathLAN {
						hasReachedPublic.Store(true)
					}
				}
			})
		}
		return len(targets) > 0
	}
	round := history.startRound(candidates)
	if startDials(round.selectFirstTargets()) && !isIsolated {
		select {
		case <-dialEnded:
		case <-time.After(fallbackProbeDelay):
		}
	}
	if isIsolated || !hasReachedMember.Load() {
		startDials(round.selectFurtherMembers(isIsolated))
	}
	if isIsolated || !hasReachedPublic.Load() {
		startDials(round.selectRevokedDevices())
	}
	dials.Wait()
	p.clearOutdatedRefusal()
	return hasReachedMember.Load() && !isIsolated
}

// listProbeCandidates returns the known devices that have no link.
func (p *Peer) listProbeCandidates() (candidates []probeCandidate, neighborCount int) {
	isNeighbor, hasNeighbor, isRelay := map[claim.DeviceID]bool{}, map[string]bool{}, map[claim.DeviceID]bool{}
	for _, link := range p.transport.ListLinks() {
		device, _ := p.catalog.GetDevice(link.Remote())
		isNeighbor[link.Remote()], hasNeighbor[device.MemberName] = true, true
	}
	for _, id := range p.transport.GetLocation().Relays {
		isRelay[id] = true
	}
	hasRefused := p.findRefusingDevices()
	for _, id := range p.transport.ListKnownDevices() {
		if device, isKnown := p.catalog.GetDevice(id); !isNeighbor[id] {
			candidates = append(candidates, probeCandidate{
				device: id, isMember: isKnown && !device.IsRevoked, isPublic: p.transport.IsPublic(id), isRelay: isRelay[id],
				hasRefused: hasRefused[id], isOfNeighborMember: hasNeighbor[device.MemberName],
			})
		}
	}
	return candidates, len(isNeighbor)
}
