package network

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
)

// HostLayout distributes the peers of one mesh over several machines: peer i runs on host i mod N, where N
// is the number of shared hosts.
type HostLayout struct {
	// Hosts has the IPv4 address of each machine, in the same order on all of them.
	Hosts []netip.Addr
	// BasePort is the listen port of the first peer of each host. Its other peers use the following ports,
	// and the APIs of all peers those after them.
	BasePort  uint16
	PeerCount int
	// DedicatedPeers each run alone, on the last hosts. At least one host must remain to be shared.
	DedicatedPeers []int
}

// ListPeers returns the peers that run on the host with hostIndex, in ascending order.
func (l HostLayout) ListPeers(hostIndex int) []int {
	var peers []int
	for peer := range l.PeerCount {
		if actual, _ := l.locatePeer(peer); actual == hostIndex {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (l HostLayout) locatePeer(peer int) (hostIndex, portOffset int) {
	sharedCount := len(l.Hosts) - len(l.DedicatedPeers)
	if index := slices.Index(l.DedicatedPeers, peer); index >= 0 {
		return sharedCount + index, 0
	}
	return peer % sharedCount, peer / sharedCount
}

func (l HostLayout) getListenAddress(peer int) netip.AddrPort {
	hostIndex, portOffset := l.locatePeer(peer)
	return netip.AddrPortFrom(l.Hosts[hostIndex], l.BasePort+uint16(portOffset))
}

// NewMultiHost returns this machine's part of layout. With needsPartitions it adds a table to the
// machine's own nftables rule set until Close, which needs root.
func NewMultiHost(layout HostLayout, needsPartitions bool) (Network, error) {
	if layout.BasePort == 0 || int(layout.BasePort)+2*layout.PeerCount > math.MaxUint16 {
		return nil, fmt.Errorf("base port %d is out of range for %d peers on %d hosts", layout.BasePort, layout.PeerCount, len(layout.Hosts))
	}
	network := &multiHost{layout: layout}
	if needsPartitions {
		return addHostFilter(network)
	}
	return network, nil
}

type multiHost struct {
	Loopback
	layout HostLayout
}

func (m *multiHost) AllocateEndpoint(peer int) (Endpoint, error) {
	api := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), m.layout.BasePort+uint16(m.layout.PeerCount+peer))
	return Endpoint{Listen: m.layout.getListenAddress(peer), API: api}, nil
}
