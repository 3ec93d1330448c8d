package network

import (
	"errors"
	"math"
	"net/netip"
	"slices"

	"github.com/google/nftables"
)

// unboundDialer stands for the sockets that were not bound before connecting, such as that of "pmesh join".
// Their source is 127.0.0.1 and their peer is unknown, so they reach no peer during a partition.
const unboundDialer = math.MaxInt32

// isolated gives each peer its own address in 127.1.0.0/16, which the peer also uses as the source
// of its outgoing connections, and filters by source and destination address.
type isolated struct {
	Loopback
	filter *packetFilter
}

// NewIsolated returns a network that can partition. The process must have been started by RunInNamespace.
func NewIsolated() (Network, error) {
	if !IsInNamespace() {
		return nil, errors.New("an isolated network needs a process started by RunInNamespace")
	}
	if err := EnableLoopback(); err != nil {
		return nil, err
	}
	filter, err := newPacketFilter(nftables.TypeIPAddr, nftables.TypeIPAddr)
	if err != nil {
		return nil, err
	}
	// A drop on the input hook is invisible to the sender.
	filter.addChain("input", nftables.ChainHookInput,
		filter.buildDropRule(loadAddress(localRegister, sourceAddressOffset), loadAddress(remoteRegister, destinationAddressOffset)),
	)
	if err := filter.commitRules(); err != nil {
		return nil, err
	}
	if err := filter.addPeer(unboundDialer, peerKeys{local: []byte{127, 0, 0, 1}, remote: make([]byte, registerSize)}); err != nil {
		return nil, errors.Join(err, filter.deleteTable())
	}
	return &isolated{filter: filter}, nil
}

// AllocateEndpoint derives the address from the port, which is unique among the namespace's networks.
func (n *isolated) AllocateEndpoint(peer int) (Endpoint, error) {
	endpoint, err := n.Loopback.AllocateEndpoint(peer)
	if err != nil {
		return Endpoint{}, err
	}
	port := endpoint.Listen.Port()
	address := netip.AddrFrom4([4]byte{127, 1, byte(port >> 8), byte(port)})
	endpoint.Listen = netip.AddrPortFrom(address, port)
	return endpoint, n.filter.addPeer(peer, peerKeys{local: address.AsSlice(), remote: address.AsSlice()})
}

func (n *isolated) Partition(groups [][]int) error {
	if len(groups) > 0 {
		groups = append(slices.Clone(groups), []int{unboundDialer})
	}
	return n.filter.setGroups(groups)
}

func (n *isolated) Close() error { return errors.Join(n.filter.deleteTable(), n.Loopback.Close()) }
