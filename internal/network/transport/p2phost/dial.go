package p2phost

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Dials go to libp2p's transports directly, and the swarm adopts the result. Swarm.DialPeer would
// back off, mix the addresses of concurrent dials, and return an existing connection, which the
// other side may be closing as the spare one of a simultaneous dial.

// publicDialDelay lets a LAN address win against a public address of the same device, and then IPv4 against
// IPv6: a dial-back and a hole punch need an IPv4 link.
const publicDialDelay = 100 * time.Millisecond

// linkLocalDialDelay lets a LAN's IPv4 address win before a link-local one is dialed on each interface.
const linkLocalDialDelay = publicDialDelay / 2

// DialDirect returns a new connection to the first of addresses at which device answers.
func (h *Host) DialDirect(ctx context.Context, device claim.DeviceID, addresses []netip.AddrPort) (network.Conn, error) {
	addresses = slices.Compact(slices.SortedFunc(slices.Values(addresses), netip.AddrPort.Compare))
	return h.dialAny(ctx, ToPeerID(device), toMultiaddrs(addresses))
}

// DialAnyDevice is DialDirect for whichever device answers.
func (h *Host) DialAnyDevice(ctx context.Context, addresses []netip.AddrPort) (network.Conn, error) {
	return h.dialAny(ctx, anyPeer, toMultiaddrs(addresses))
}

// PermissionError is a failed dial on the LAN that the system's privacy controls may have refused. Its text names
// the setting.
type PermissionError struct{ error }

func (e PermissionError) Unwrap() error { return e.error }

func isIPv4(address multiaddr.Multiaddr) bool { return address[0].Code() == multiaddr.P_IP4 }

func chooseDialDelay(address multiaddr.Multiaddr, all []multiaddr.Multiaddr) (delay time.Duration) {
	if manet.IsIP6LinkLocal(address) && slices.ContainsFunc(all, isIPv4) {
		return linkLocalDialDelay
	}
	if !manet.IsPublicAddr(address) {
		return 0
	}
	if slices.ContainsFunc(all, manet.IsPrivateAddr) {
		delay += publicDialDelay
	}
	if !isIPv4(address) && slices.ContainsFunc(all, isIPv4) {
		delay += publicDialDelay
	}
	return delay
}

// PunchHole is DialDirect from the listening port, while device does the same. isClient must be
// true on exactly one side.
func (h *Host) PunchHole(ctx context.Context, device claim.DeviceID, addresses []netip.AddrPort, isClient bool) (network.Conn, error) {
	return h.DialDirect(network.WithSimultaneousConnect(ctx, isClient, "hole punch"), device, addresses)
}

type dialResult struct {
	conn libp2ptransport.CapableConn
	err  error
}

func (h *Host) dialAny(ctx context.Context, id peer.ID, addresses []multiaddr.Multiaddr) (network.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	results := make(chan dialResult)
	for _, address := range addresses {
		h.dials.Go(func() { h.dialAddress(ctx, id, address, chooseDialDelay(address, addresses), results) })
	}
	err := errors.New("no address is known")
	for index := range addresses {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case result := <-results:
			if result.err == nil {
				return h.adopter.adoptConn(result.conn)
			}
			if index > 0 {
				result.err = fmt.Errorf("%w; %w", err, result.err)
			}
			err = result.err
		}
	}
	return nil, err
}

func (h *Host) dialAddress(ctx context.Context, id peer.ID, address multiaddr.Multiaddr, delay time.Duration, results chan<- dialResult) {
	if delay > 0 && timing.Sleep(ctx, delay) != nil {
		return
	}
	conn, err := libp2ptransport.CapableConn(nil), net.ErrClosed
	// The TCP transport dials an address with a zone, but claims only one without.
	if transport := h.swarm.TransportForDialing(removeZone(address)); transport != nil {
		conn, err = transport.Dial(ctx, address, id)
	}
	if operation, ok := errors.AsType[*net.OpError](err); ok {
		err = fmt.Errorf("%v: %w", operation.Addr, operation.Err)
		// An explanation wraps err, so err matches the result only if there is none.
		if explained := platform.ExplainPrivacyError(err); manet.IsPrivateAddr(address) && !errors.Is(err, explained) {
			err = PermissionError{explained}
		}
	}
	select {
	case results <- dialResult{conn, err}:
	case <-ctx.Done():
		if err == nil {
			_ = conn.Close()
		}
	}
}

// adopter is a libp2p transport whose listener accepts the connections that this host has dialed.
type adopter struct {
	conns     chan libp2ptransport.CapableConn
	closed    chan struct{}
	closeOnce sync.Once
}

func (h *Host) addAdopter() error {
	h.adopter = &adopter{conns: make(chan libp2ptransport.CapableConn), closed: make(chan struct{})}
	h.swarm.Notify(&network.NotifyBundle{ConnectedF: func(_ network.Network, conn network.Conn) { GetSocket(conn).adopted <- conn }})
	return errors.Join(h.swarm.AddTransport(h.adopter), h.swarm.Listen(h.adopter.Multiaddr()))
}

func (a *adopter) adoptConn(conn libp2ptransport.CapableConn) (network.Conn, error) {
	var socket *Socket
	conn.As(&socket)
	select {
	case a.conns <- conn:
	case <-a.closed:
		_ = conn.Close()
	}
	select {
	case adopted := <-socket.adopted:
		return adopted, nil
	case <-socket.closed:
		return nil, net.ErrClosed
	}
}

func (a *adopter) Accept() (libp2ptransport.CapableConn, error) {
	select {
	case conn := <-a.conns:
		return conn, nil
	case <-a.closed:
		return nil, libp2ptransport.ErrListenerClosed
	}
}

func (a *adopter) Close() error {
	a.closeOnce.Do(func() { close(a.closed) })
	return nil
}

func (*adopter) Dial(context.Context, multiaddr.Multiaddr, peer.ID) (libp2ptransport.CapableConn, error) {
	return nil, errors.ErrUnsupported
}

func (a *adopter) Listen(multiaddr.Multiaddr) (libp2ptransport.Listener, error) { return a, nil }
func (*adopter) CanDial(multiaddr.Multiaddr) bool                               { return false }
func (*adopter) Protocols() []int                                               { return []int{multiaddr.P_MEMORY} }
func (*adopter) Proxy() bool                                                    { return false }
func (*adopter) Addr() net.Addr                                                 { return &net.TCPAddr{} }
func (*adopter) Multiaddr() multiaddr.Multiaddr                                 { return multiaddr.StringCast("/memory/0") }
