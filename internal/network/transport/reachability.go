package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const (
	dialBackService = "transport.dialback"
	dialBackTimeout = 5 * time.Second
	// dialBackInterval is how long the result of a dial-back is trusted on an unchanged network.
	dialBackInterval = 30 * time.Minute
	// inconclusiveTestLifetime applies to a failure at a public address, which may be a transient fault.
	inconclusiveTestLifetime = 3 * time.Minute

	publishedRelayCount = 2
	// candidateDelay is the lead of the published relays over new ones, which need a new record, and of fast ones over the rest.
	candidateDelay  = 500 * time.Millisecond
	minRelayBackoff = time.Second
	maxRelayBackoff = time.Minute
)

// reachability keeps this device reachable from outside its LAN. It asks a member outside the LAN
// to dial back. Unless that succeeds, it keeps links to publishedRelayCount members that accept
// connections, and names them in the address record.
type reachability struct {
	transport *Transport
	signal    workqueue.Signal

	isReachable  atomic.Bool
	isTestNeeded atomic.Bool

	// The remaining fields belong to the goroutine of run.
	relayLinks   []*Link
	testTime     time.Time
	testLifetime time.Duration
	// wasTestedOnLAN is set if the last test had no link that leaves the LAN, and so could not succeed.
	wasTestedOnLAN bool
	rateCheckTime  time.Time
	rateCheckDelay time.Duration
}

// requestTest repeats the dial-back, after a change of the network or the port mapping.
func (r *reachability) requestTest() {
	r.isTestNeeded.Store(true)
	r.signal.Notify()
}

func (r *reachability) run() {
	for delay, backoff := time.Duration(0), minRelayBackoff; waitForSignalOrDelay(r.transport.ctx, r.signal, delay) == nil; {
		if r.updateRelays() {
			delay, backoff = time.Until(r.testTime.Add(r.testLifetime)), minRelayBackoff
			if len(r.relayLinks) > 0 {
				delay = min(delay, time.Until(r.rateCheckTime))
			}
		} else {
			delay, backoff = backoff, min(2*backoff, maxRelayBackoff)
		}
	}
}

// updateRelays reports whether the device is reachable or has all of its relays.
func (r *reachability) updateRelays() (isComplete bool) {
	if r.isTestNeeded.Swap(false) || time.Since(r.testTime) >= r.testLifetime {
		r.testTime = time.Time{}
		r.setReachable(false)
	}
	r.relayLinks = slices.DeleteFunc(r.relayLinks, func(link *Link) bool { return !link.isOpen() })
	for !r.isReachable.Load() && len(r.relayLinks) < publishedRelayCount && r.addRelay() {
		// A device that is probably reachable waits for the test, so that its record stays the same.
		if !r.testTime.IsZero() || !r.transport.location.hasPublishedIP(r.relayLinks[0].observedAddress.Addr()) {
			r.publishRelays()
		} else {
			r.testReachability()
		}
	}
	if r.wasTestedOnLAN && r.findTestLink() != nil {
		r.testTime = time.Time{}
	}
	if r.testTime.IsZero() && len(r.relayLinks) > 0 {
		r.testReachability()
	}
	r.replaceSlowRelays()
	return r.isReachable.Load() || (len(r.relayLinks) == publishedRelayCount && !r.testTime.IsZero())
}

func (r *reachability) setReachable(isReachable bool) {
	t := r.transport
	r.isReachable.Store(isReachable)
	t.host.SetPortReuse(!isReachable && !t.location.hasPublicIPv4())
}

// addRelay links to one more relay, and reports whether it found one.
func (r *reachability) addRelay() bool {
	t := r.transport
	var attempts []attempt[*Link]
	var delay time.Duration
	groups := [][]claim.DeviceID{t.location.getPublished().Relays}
	if fastRate := r.findFastRelayRate(); fastRate > 0 {
		groups = append(groups, r.chooseCandidates(fastRate))
	}
	for _, candidates := range append(groups, r.chooseCandidates(0)) {
		startDelay := delay
		for _, device := range candidates {
			if !r.isEligible(device) {
				continue
			}
			delay = startDelay + candidateDelay
			attempts = append(attempts, func(ctx context.Context) (*Link, error) {
				if err := timing.Sleep(ctx, startDelay); err != nil {
					return nil, err
				}
				return t.connectDirect(ctx, device)
			})
		}
	}
	link, err := raceAttempts(t.ctx, attempts...)
	if err != nil {
		link, err = raceAttempts(t.ctx, r.listFallbackAttempts()...)
	}
	if err != nil {
		return false
	}
	link.setFlag(flagRelay, true)
	r.relayLinks, r.rateCheckTime, r.rateCheckDelay = append(r.relayLinks, link), time.Now().Add(minRelayCheckDelay), minRelayCheckDelay
	return true
}

// listFallbackAttempts dials members that have a public address and still name relays. A device stops naming them
// only after a dial-back, which the last device that accepts connections, or several on one LAN, can never get.
func (r *reachability) listFallbackAttempts() (attempts []attempt[*Link]) {
	var candidates []claim.DeviceID
	// Most public IPv6 addresses are behind a firewall, so IPv4 has a sample of its own.
	for _, isPublic := range []func(netip.AddrPort) bool{isPublicIPv4, isPublicAddress} {
		candidates = append(candidates, r.sampleDevices(0, func(location addressbook.Location) bool {
			return len(location.Relays) > 0 && hasPublicAddress(location, isPublic)
		})...)
	}
	slices.SortFunc(candidates, claim.DeviceID.Compare)
	isFirstRelay := len(r.relayLinks) == 0
	for _, device := range slices.Compact(candidates) {
		attempts = append(attempts, func(ctx context.Context) (*Link, error) {
			// An existing link may have been opened by the device, or by a hole punch, so it proves nothing.
			conn, err := r.transport.dialDirect(ctx, device)
			if err != nil {
				return nil, err
			}
			link, err := r.transport.openLinkOn(ctx, conn)
			// A link on the LAN shows nothing about the firewall in front of a public IPv6 address, and little about an IPv4 one.
			if err == nil && link.path != apitype.PathDirect && (!isFirstRelay || !link.isDirect() || !hasPublicAddress(r.transport.book.Lookup(device), isPublicIPv4)) {
				return nil, errSkipped
			}
			return link, err
		})
	}
	return attempts
}

func (r *reachability) isEligible(device claim.DeviceID) bool {
	isInUse := slices.ContainsFunc(r.relayLinks, func(link *Link) bool { return link.remote == device })
	return !isInUse && r.transport.options.Authenticator.IsMember(device)
}

func isPublicLocation(location addressbook.Location) bool {
	return len(location.Relays) == 0 && hasPublicAddress(location, isPublicAddress)
}

func hasPublicAddress(location addressbook.Location, isPublic func(netip.AddrPort) bool) bool {
	return slices.ContainsFunc(location.Addresses, isPublic) || hasPublicEndpoint(location)
}

// hasPublicEndpoint assumes that a host name resolves to a public address.
func hasPublicEndpoint(location addressbook.Location) bool {
	return slices.ContainsFunc(location.ListEndpoints(), func(target endpoint.Endpoint) bool {
		return !target.AddrPort().IsValid() || isPublicAddress(target.AddrPort())
	})
}

// publishRelays keeps a lost relay in the record until another one replaces it.
func (r *reachability) publishRelays() {
	var relays []claim.DeviceID
	for _, link := range r.relayLinks {
		relays = append(relays, link.remote)
	}
	r.transport.location.updateState(func(state *locationState) {
		for _, previous := range state.relays {
			if len(relays) < publishedRelayCount && !slices.Contains(relays, previous) {
				relays = append(relays, previous)
			}
		}
		slices.SortFunc(relays, claim.DeviceID.Compare)
		state.relays = relays
	})
}

// findTestLink returns a link on which a dial-back can succeed, or nil. A relay in this household can carry circuits,
// but does not see the public address.
func (r *reachability) findTestLink() *Link {
	for _, link := range slices.Backward(r.relayLinks) {
		if link.path == apitype.PathDirect && link.isOpen() {
			return link
		}
	}
	t := r.transport
	for _, link := range t.ListLinks() {
		if link.path == apitype.PathDirect && link.isOutbound && slices.Contains(t.book.Lookup(link.remote).Addresses, link.RemoteAddress()) {
			return link
		}
	}
	return nil
}

func (r *reachability) testReachability() {
	t := r.transport
	ctx, cancel := context.WithTimeout(t.ctx, 2*dialBackTimeout)
	defer cancel()
	testLink := cmp.Or(r.findTestLink(), r.relayLinks[len(r.relayLinks)-1])
	r.wasTestedOnLAN = testLink.path != apitype.PathDirect
	response, err := testLink.callService(ctx, dialBackService, binary.AppendUvarint(nil, uint64(t.location.getExternalPort())))
	decoder := codec.NewDecoder(response)
	address := addressbook.ReadAddress(decoder)
	if errors.Join(err, decoder.Finish()) != nil {
		r.publishRelays()
		return
	}
	r.testTime, r.testLifetime = time.Now(), dialBackInterval
	if !address.IsValid() && t.location.hasPublishedIP(testLink.observedAddress.Addr()) {
		r.testLifetime = inconclusiveTestLifetime
	}
	if address.Addr().Is6() && !t.location.acceptsIPv4() {
		address = netip.AddrPort{} // Devices without IPv6 still need the relays.
	}
	r.setReachable(address.IsValid())
	t.location.updateState(func(state *locationState) {
		if state.confirmedAddress = address; address.IsValid() {
			state.relays = nil
		}
	})
	if address.IsValid() {
		for _, link := range r.relayLinks {
			link.setFlag(flagRelay, false)
		}
		r.relayLinks = nil
	}
	r.publishRelays()
}

// serveDialBack returns the caller's public IP with the requested port if the caller accepts
// connections there, and an empty address otherwise. It dials no other IP.
func (t *Transport) serveDialBack(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	port := uint16(decoder.ReadBounded(math.MaxUint16))
	link := t.links.findLink(remote, func(link *Link) bool { return link.path == apitype.PathDirect })
	if err := decoder.Finish(); err != nil || link == nil {
		return addressbook.AppendAddress(nil, netip.AddrPort{}), err
	}
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	address := netip.AddrPortFrom(link.RemoteAddress().Addr(), port)
	if conn, err := t.host.DialDirect(ctx, remote, []netip.AddrPort{address}); err == nil {
		p2phost.Abort(conn)
	} else {
		address = netip.AddrPort{}
	}
	return addressbook.AppendAddress(nil, address), nil
}
