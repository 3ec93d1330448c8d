package p2phost

import (
	"context"
	"fmt"
	"math"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/multiformats/go-multiaddr"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const relayBufferSize = 64 << 10

// EnableRelay lets the host use circuits, and relay between admitted connections without limits.
// All bytes that it relays, in both directions, pass through a result of wrapStream.
func (h *Host) EnableRelay(wrapStream func(network.Stream) network.Stream) (err error) {
	if err := client.AddTransport(h, h.upgrader); err != nil {
		return err
	}
	h.relay, err = relay.New(relayHost{Host: h, wrapStream: wrapStream}, relay.WithResources(relay.Resources{
		ReservationTTL: disabledTimeout, BufferSize: relayBufferSize, MaxCircuits: math.MaxInt32,
		MaxReservations: math.MaxInt32, MaxReservationsPerIP: math.MaxInt32, MaxReservationsPerASN: math.MaxInt32,
	}))
	return err
}

type relayHost struct {
	*Host
	wrapStream func(network.Stream) network.Stream
}

func (h relayHost) SetStreamHandler(id protocol.ID, handler network.StreamHandler) {
	h.Host.SetStreamHandler(id, func(stream network.Stream) { handler(h.wrapStream(stream)) })
}

// Addrs leaves addresses out of reservations, since address records carry them.
func (relayHost) Addrs() []multiaddr.Multiaddr { return nil }

// ReserveRelay lets a connected relay open circuits to this host until they disconnect.
func (h *Host) ReserveRelay(ctx context.Context, relay claim.DeviceID) error {
	_, err := client.Reserve(network.WithNoDial(ctx, "reservation"), h, peer.AddrInfo{ID: ToPeerID(relay)})
	return err
}

// DialRelayed returns a new connection to device through a connected relay.
func (h *Host) DialRelayed(ctx context.Context, device, relay claim.DeviceID) (network.Conn, error) {
	address, err := multiaddr.NewMultiaddr(fmt.Sprintf("/p2p/%s/p2p-circuit", ToPeerID(relay)))
	if err != nil {
		return nil, err
	}
	return h.dialAny(ctx, ToPeerID(device), []multiaddr.Multiaddr{address})
}

// GetRelay returns the device that relays conn, or the zero id.
func GetRelay(conn network.Conn) claim.DeviceID {
	for _, component := range conn.RemoteMultiaddr() {
		if component.Code() == multiaddr.P_P2P {
			return ToDeviceID(peer.ID(component.RawValue()))
		}
	}
	return claim.DeviceID{}
}
