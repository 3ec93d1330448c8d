package transport

import (
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
)

// A relay uploads all that it carries, at the cost of its own content. So fast devices are preferred.
const (
	relayCandidateCount = 3
	// A device is a fast relay if it announces sufficientRelayRate, in bytes per second, or half of the highest rate.
	sufficientRelayRate = 8 << 20
	// A relay is replaced if a fast one has at least minRelayGain times its rate.
	minRelayGain = 4
	// The delay between two checks of the relays' rates doubles within these bounds. New devices announce a rate late.
	minRelayCheckDelay, maxRelayCheckDelay = 5 * time.Second, dialBackInterval
)

// findFastRelayRate returns the upload rate from which a device is a fast relay, or 0 if no candidate has announced one.
func (r *reachability) findFastRelayRate() (rate int64) {
	t := r.transport
	for _, device := range t.ListKnownDevices() {
		if candidateRate := min(t.GetProfile(device).UploadRate/2, sufficientRelayRate); candidateRate > rate && r.isPublicCandidate(device) {
			rate = candidateRate
		}
	}
	return rate
}

func (r *reachability) isPublicCandidate(device claim.DeviceID) bool {
	return r.isEligible(device) && r.transport.book.MatchLocation(device, isPublicLocation)
}

// chooseCandidates returns random members that announce at least minRate and need no relay themselves: a neighbor that
// this device reached at a published address outside the LAN, or else other devices with a public address.
func (r *reachability) chooseCandidates(minRate int64) (candidates []claim.DeviceID) {
	t := r.transport
	for _, link := range t.ListLinks() {
		location := t.book.Lookup(link.remote)
		isAtPublishedAddress := slices.Contains(location.Addresses, link.RemoteAddress()) || (link.isOutbound && hasPublicEndpoint(location))
		needsNoRelay := link.path == apitype.PathDirect && len(location.Relays) == 0 && isAtPublishedAddress
		if needsNoRelay && r.isEligible(link.remote) && t.GetProfile(link.remote).UploadRate >= minRate {
			candidates = append(candidates, link.remote)
		}
	}
	if len(candidates) > 0 {
		return shuffleDevices(candidates)[:1]
	}
	return r.sampleDevices(minRate, isPublicLocation)
}

// sampleDevices returns up to relayCandidateCount random eligible devices that announce at least minRate, and whose
// location isMatch accepts.
func (r *reachability) sampleDevices(minRate int64, isMatch func(addressbook.Location) bool) (candidates []claim.DeviceID) {
	t := r.transport
	for _, device := range shuffleDevices(t.ListKnownDevices()) {
		if t.GetProfile(device).UploadRate < minRate || !r.isEligible(device) || !t.book.MatchLocation(device, isMatch) {
			continue
		}
		if candidates = append(candidates, device); len(candidates) == relayCandidateCount {
			break
		}
	}
	return candidates
}

// replaceSlowRelays does nothing before the next check is due. Open circuits stay on a replaced relay.
func (r *reachability) replaceSlowRelays() {
	t := r.transport
	if len(r.relayLinks) == 0 || time.Now().Before(r.rateCheckTime) {
		return
	}
	r.rateCheckDelay = min(max(2*r.rateCheckDelay, minRelayCheckDelay), maxRelayCheckDelay)
	r.rateCheckTime = time.Now().Add(r.rateCheckDelay)
	for index, current := range r.relayLinks {
		rate := t.GetProfile(current.remote).UploadRate
		if rate == 0 || rate >= sufficientRelayRate {
			continue
		}
		var attempts []attempt[*Link]
		for _, device := range r.chooseCandidates(max(r.findFastRelayRate(), minRelayGain*rate)) {
			attempts = append(attempts, func(ctx context.Context) (*Link, error) { return t.connectDirect(ctx, device) })
		}
		if link, err := raceAttempts(t.ctx, attempts...); err == nil && link.path == apitype.PathDirect {
			link.setFlag(flagRelay, true)
			current.setFlag(flagRelay, false)
			r.relayLinks[index] = link
			r.publishRelays()
		}
	}
}
