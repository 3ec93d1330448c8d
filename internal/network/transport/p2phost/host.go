// Package p2phost assembles a libp2p host from TCP, TLS 1.3 and yamux, and keeps a connection from
// doing anything but a handshake until it is admitted.
//
// The host has no resource manager, connection manager, dial backoff or identify service:
// the overlay decides which connections exist, and admission bounds what a stranger can use.
package p2phost

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/multiformats/go-multistream"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// HandshakeTimeout bounds the TLS handshake, and then the admission handshake.
const HandshakeTimeout = 10 * time.Second

// Host is a libp2p host whose connections have a Socket.
type Host struct {
	host.Host
	swarm    *swarm.Swarm
	upgrader libp2ptransport.Upgrader
	security *security
	adopter  *adopter
	dials    *workqueue.Group
	relay    *relay.Relay
	// listenAddress is invalid on a host that only dials.
	listenAddress netip.AddrPort
	reusesPort    atomic.Bool
	sourcePorts   sourcePorts
}

// New returns a host that can dial. It accepts connections after Listen.
func New(key ed25519.PrivateKey) (*Host, error) {
	privateKey, err := crypto.UnmarshalEd25519PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("load device key: %w", err)
	}
	muxers := []upgrader.StreamMuxer{{ID: yamux.ID, Muxer: newMultiplexer()}}
	identity, err := newIdentity(privateKey)
	if err != nil {
		return nil, err
	}
	id := ToPeerID(claim.GetDeviceID(key))
	h := &Host{security: &security{local: id, identity: identity}, dials: workqueue.NewGroup()}
	h.upgrader, err = upgrader.New([]sec.SecureTransport{h.security}, muxers, nil, nil, nil,
		upgrader.WithAcceptTimeout(HandshakeTimeout))
	if err != nil {
		return nil, err
	}
	if err := h.createSwarm(privateKey, id); err != nil {
		return nil, err
	}
	if err := errors.Join(h.addTCP(), h.addAdopter()); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

func (h *Host) createSwarm(privateKey crypto.PrivKey, id peer.ID) error {
	peers, err := pstoremem.NewPeerstore()
	if err != nil {
		return err
	}
	if err := peers.AddPrivKey(id, privateKey); err != nil {
		return errors.Join(err, peers.Close())
	}
	bus := eventbus.NewBus()
	h.swarm, err = swarm.NewSwarm(id, peers, bus)
	if err != nil {
		return errors.Join(err, peers.Close())
	}
	h.swarm.Notify(&network.NotifyBundle{DisconnectedF: func(_ network.Network, conn network.Conn) {
		// The swarm stores the public key of every stranger. A clone has this host's id, whose entry
		// holds the private key with which the relay signs reservations.
		if conn.RemotePeer() != id {
			peers.RemovePeer(conn.RemotePeer())
		}
	}})
	blank := blankhost.NewBlankHost(h.swarm, blankhost.WithEventBus(bus))
	if blank == nil {
		return errors.Join(errors.New("create libp2p host"), h.swarm.Close(), peers.Close())
	}
	h.Host = blank
	return nil
}

// Close closes the listeners and all connections.
func (h *Host) Close() (err error) {
	defer h.dials.Close()
	if h.relay != nil {
		err = h.relay.Close()
	}
	return errors.Join(err, h.Host.Close(), h.Peerstore().Close())
}

// CountBytes returns the bytes sent and received on all TCP connections, TLS overhead included.
func (h *Host) CountBytes() (sentBytes, receivedBytes int64) {
	return h.security.totals.sent.Load(), h.security.totals.received.Load()
}

// SetHandshakeHandler serves a protocol to connections that are not admitted yet.
func (h *Host) SetHandshakeHandler(id protocol.ID, handler network.StreamHandler) {
	h.Host.SetStreamHandler(id, handler)
}

// SetStreamHandler serves a protocol to admitted connections only. A stream that arrives earlier
// waits for the result of the handshake.
func (h *Host) SetStreamHandler(id protocol.ID, handler network.StreamHandler) {
	h.Host.SetStreamHandler(id, func(stream network.Stream) {
		if GetSocket(stream.Conn()).waitUntilAdmitted() == nil {
			handler(stream)
		}
	})
}

// OpenStream opens a stream on conn. The protocol is negotiated with the first write, which saves
// a round trip.
func OpenStream(ctx context.Context, conn network.Conn, id protocol.ID) (network.Stream, error) {
	stream, err := conn.NewStream(ctx)
	if err != nil {
		return nil, err
	}
	return &lazyStream{Stream: stream, negotiator: multistream.NewMSSelect(stream, id)}, stream.SetProtocol(id)
}

type lazyStream struct {
	network.Stream
	negotiator multistream.LazyConn
}

func (s *lazyStream) Read(buffer []byte) (int, error) { return s.negotiator.Read(buffer) }
func (s *lazyStream) Write(data []byte) (int, error)  { return s.negotiator.Write(data) }

// peerIDPrefix precedes an Ed25519 key in a peer id: an identity multihash of 36 bytes, which hold
// the protobuf fields "key type 1" and "32 bytes of data".
const peerIDPrefix = "\x00\x24\x08\x01\x12\x20"

// ToPeerID returns the libp2p id of a device.
func ToPeerID(device claim.DeviceID) peer.ID { return peer.ID(peerIDPrefix + string(device[:])) }

// ToDeviceID returns the device with a libp2p id. The result is meaningful only for an Ed25519
// key, and connections with any other key are refused.
func ToDeviceID(id peer.ID) (device claim.DeviceID) {
	copy(device[:], id[min(len(id), len(peerIDPrefix)):])
	return device
}
