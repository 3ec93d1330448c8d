package transport

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
)

const (
	punchService         = "transport.punch"
	punchTimeout         = 5 * time.Second
	maxPunchAddressCount = 3

	minUpgradeBackoff = time.Second
	maxUpgradeBackoff = 5 * time.Minute
)

// upgradeLink tries to replace a relayed link with a direct one until the link closes. Both sides
// dial, since often only one direction works, and the outbound side also starts hole punches.
func (t *Transport) upgradeLink(link *Link) {
	attempts := []attempt[*Link]{func(ctx context.Context) (*Link, error) { return t.connectDirect(ctx, link.remote) }}
	if link.isOutbound {
		attempts = append(attempts, func(ctx context.Context) (*Link, error) { return t.punchHole(ctx, link) })
	}
	for backoff := minUpgradeBackoff; link.isOpen(); backoff = min(2*backoff, maxUpgradeBackoff) {
		if _, err := raceAttempts(link.ctx, attempts...); err != nil && link.isOpen() {
			t.options.Logger.Debug("link stays relayed", "device", link.remote, "error", err)
		}
		_ = waitForSignalOrDelay(link.ctx, link.upgradeSignal, backoff)
	}
	if relayLink := t.links.findLink(link.Relay(), (*Link).isOpen); relayLink != nil {
		relayLink.Ping() // The relay's death may be what closed the link.
	}
}

// punchHole exchanges public addresses over link. Both sides then dial from their listening ports
// at the same time, so each NAT sees an outgoing connection.
func (t *Transport) punchHole(ctx context.Context, link *Link) (*Link, error) {
	ownAddresses := t.encodePunchAddresses()
	if len(ownAddresses) == 0 {
		return nil, errSkipped
	}
	ctx, cancel := context.WithTimeoutCause(ctx, punchTimeout, errNoResponse)
	defer cancel()
	response, err := link.callService(ctx, punchService, ownAddresses)
	if err != nil {
		return nil, err
	}
	addresses, err := decodePunchAddresses(response)
	if err != nil {
		return nil, err
	}
	if len(addresses) == 0 {
		return nil, errSkipped
	}
	conn, err := t.host.PunchHole(ctx, link.remote, addresses, true)
	if err != nil {
		return nil, err
	}
	return t.openLinkOn(ctx, conn)
}

func (t *Transport) servePunchRequest(_ context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
	addresses, err := decodePunchAddresses(request)
	link, ownAddresses := t.links.findLink(remote, (*Link).isOpen), t.encodePunchAddresses()
	if err != nil || link == nil || len(ownAddresses) == 0 {
		return nil, err
	}
	t.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(link.ctx, punchTimeout)
		defer cancel()
		// The caller dials when the response arrives, and it starts the handshake.
		if timing.Sleep(ctx, link.RoundTrip()/2) == nil {
			_, _ = t.host.PunchHole(ctx, remote, addresses, false)
		}
	})
	return ownAddresses, nil
}

// encodePunchAddresses returns the public addresses at which neighbors see the listening port. It
// returns none if this device accepts connections.
func (t *Transport) encodePunchAddresses() (encoded []byte) {
	if t.reachability.isReachable.Load() {
		return nil
	}
	var observed, guessed []netip.AddrPort
	port := t.host.ListenAddress().Port()
	for _, link := range t.ListLinks() {
		if link.path == apitype.PathDirect && link.socket.LocalAddress().Port() == port {
			observed = append(observed, link.observedAddress)
		}
		guessed = append(guessed, netip.AddrPortFrom(link.observedAddress.Addr(), port))
	}
	if len(observed) == 0 {
		observed = guessed // Right for a NAT that preserves ports.
	}
	addresses := append(t.location.listBoundAddresses(), observed...)
	addresses = slices.DeleteFunc(addresses, func(address netip.AddrPort) bool { return !isPublicAddress(address) })
	slices.SortFunc(addresses, netip.AddrPort.Compare) // IPv4 first.
	addresses = slices.Compact(addresses)
	for _, address := range addresses[:min(len(addresses), maxPunchAddressCount)] {
		encoded = addressbook.AppendAddress(encoded, address)
	}
	return encoded
}

func decodePunchAddresses(data []byte) (addresses []netip.AddrPort, err error) {
	decoder := codec.NewDecoder(data)
	for decoder.Len() > 0 && len(addresses) < maxPunchAddressCount {
		addresses = append(addresses, addressbook.ReadAddress(decoder))
	}
	return addresses, decoder.Finish()
}
