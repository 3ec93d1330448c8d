package p2phost

import (
	"errors"
	"io"
	"net/netip"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/discovery/mdns"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// DiscoveryHandler receives unauthenticated mDNS announcements, concurrently.
type DiscoveryHandler func(device claim.DeviceID, addresses []netip.AddrPort)

// HandlePeerFound implements mdns.Notifee.
func (handle DiscoveryHandler) HandlePeerFound(found peer.AddrInfo) {
	var addresses []netip.AddrPort
	for _, address := range found.Addrs {
		converted, _ := manet.ToNetAddr(address)
		if tcpAddress := toAddrPort(converted); tcpAddress.IsValid() {
			addresses = append(addresses, tcpAddress)
		}
	}
	handle(ToDeviceID(found.ID), addresses)
}

// StartMDNS announces addresses and browses for serviceName on the interfaces that exist now.
func (h *Host) StartMDNS(serviceName string, addresses []netip.AddrPort, handler DiscoveryHandler) (io.Closer, error) {
	announced := announcedHost{Host: h, network: announcedNetwork{Network: h.swarm, addresses: toMultiaddrs(addresses)}}
	service := mdns.NewMdnsService(announced, serviceName, handler)
	if err := service.Start(); err != nil {
		return nil, errors.Join(err, service.Close())
	}
	return service, nil
}

// announcedHost gives mDNS the current addresses. The swarm caches its own list for a minute.
type announcedHost struct {
	host.Host
	network announcedNetwork
}

func (h announcedHost) Network() network.Network { return h.network }

type announcedNetwork struct {
	network.Network
	addresses []multiaddr.Multiaddr
}

func (n announcedNetwork) InterfaceListenAddresses() ([]multiaddr.Multiaddr, error) {
	return n.addresses, nil
}
