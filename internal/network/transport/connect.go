package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const (
	reportService = "transport.report"
	// resolveDelay is the lead of a device's known addresses over a new lookup of its host name.
	resolveDelay   = 250 * time.Millisecond
	resolveTimeout = 5 * time.Second
)

// resolveEndpoint looks the host up each time, so that a changed DNS record takes effect at the next dial.
func resolveEndpoint(ctx context.Context, target endpoint.Endpoint) (addresses []netip.AddrPort, err error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", target.Host)
	for _, ip := range ips[:min(len(ips), addressbook.MaxAddressCount)] {
		addresses = append(addresses, netip.AddrPortFrom(ip.Unmap(), target.Port))
	}
	return addresses, err
}

// dialLocation dials addresses. Once that fails or has taken resolveDelay, it also dials what endpoints resolve to.
func dialLocation(ctx context.Context, host *p2phost.Host, device claim.DeviceID, addresses []netip.AddrPort, endpoints []endpoint.Endpoint) (network.Conn, error) {
	dialAddresses := func(ctx context.Context, addresses []netip.AddrPort) (network.Conn, error) {
		conn, err := host.DialDirect(ctx, device, addresses)
		if errors.Is(err, context.DeadlineExceeded) {
			return nil, fmt.Errorf("%w from %v", errNoResponse, addresses)
		}
		return conn, err
	}
	if len(endpoints) == 0 {
		return dialAddresses(ctx, addresses)
	}
	failure := make(chan struct{})
	attempts := []attempt[network.Conn]{func(ctx context.Context) (network.Conn, error) {
		conn, err := dialAddresses(ctx, addresses)
		if err != nil {
			close(failure)
		}
		return conn, err
	}}
	for _, target := range endpoints {
		attempts = append(attempts, func(ctx context.Context) (network.Conn, error) {
			if waitForSignalOrDelay(ctx, failure, resolveDelay) != nil {
				return nil, errSkipped
			}
			resolved, err := resolveEndpoint(ctx, target)
			resolved = slices.DeleteFunc(resolved, func(address netip.AddrPort) bool { return slices.Contains(addresses, address) })
			if len(resolved) == 0 {
				return nil, cmp.Or(err, errSkipped)
			}
			return dialAddresses(ctx, resolved)
		})
	}
	return raceAttempts(ctx, attempts...)
}

// ConnectEndpoint links to the member that answers at target. That member adds target to its own signed address
// record, which is how this device remembers it and how the others learn it.
func (t *Transport) ConnectEndpoint(ctx context.Context, target endpoint.Endpoint) (*Link, error) {
	if err := cmp.Or(t.checkNotPaused(), t.waitUntilStarted(ctx)); err != nil {
		return nil, err
	}
	addresses, err := resolveEndpoint(ctx, target)
	if err != nil {
		return nil, err
	}
	link, err := t.connectAddresses(ctx, addresses, target)
	if errors.Is(err, ErrCallInterrupted) { // The device still had a link, at its previous address.
		link, err = t.connectAddresses(ctx, addresses, target)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, errNoResponse
	}
	return link, err
}

func (t *Transport) connectAddresses(ctx context.Context, addresses []netip.AddrPort, target endpoint.Endpoint) (*Link, error) {
	conn, err := t.host.DialAnyDevice(ctx, addresses)
	if err != nil {
		return nil, err
	}
	if getRemoteDevice(conn) == t.self {
		p2phost.Abort(conn)
		return nil, errcode.Invalid.Errorf("this device itself answers at that address")
	}
	link, err := t.openLinkOn(ctx, conn)
	if err != nil {
		return nil, err
	}
	link.Ping()
	record, err := link.callOrDetectClose(ctx, reportService, []byte(target.String()))
	if err != nil {
		return nil, err
	}
	return link, t.gossip.mergeRecords(link, record)
}

// serveEndpointReport publishes the endpoint at which a member has reached this device, and returns the new record.
func (t *Transport) serveEndpointReport(_ context.Context, _ claim.DeviceID, request []byte) ([]byte, error) {
	target, err := endpoint.Parse(string(request))
	if err != nil {
		return nil, err
	}
	if !slices.Contains(t.location.getPublished().ListTexts(), target.String()) {
		t.location.updateState(func(state *locationState) { state.reportedEndpoint = target })
		t.saveAddresses()
	}
	return t.book.EncodeRecords(t.self), nil
}
