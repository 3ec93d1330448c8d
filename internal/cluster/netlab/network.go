package netlab

import (
	"net/netip"
	"os/exec"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/cluster/schedule"
)

// Network runs each peer of a cluster on its own host of a lab. It implements network.Network.
type Network struct {
	lab        *Lab
	createHost func(peer int) (*Node, error)
	ports      network.Loopback

	mutex sync.Mutex
	hosts map[int]*Node
}

// NewNetwork returns a network that calls createHost once for each peer, and that closes the lab.
func (l *Lab) NewNetwork(createHost func(peer int) (*Node, error)) *Network {
	return &Network{lab: l, createHost: createHost, hosts: map[int]*Node{}}
}

// NewHomeNetwork puts natPercent of the peers, evenly spread but never peer 0, each behind a router
// of its own. Every fourth router has a RandomNAT, and none maps ports. The other peers are public.
func (l *Lab) NewHomeNetwork(natPercent int, uplink Uplink) *Network {
	return l.NewNetwork(func(peer int) (*Node, error) {
		host, err := l.AddHost()
		if err != nil {
			return nil, err
		}
		routerCount := (peer + 1) * natPercent / 100
		if peer == 0 || routerCount == peer*natPercent/100 {
			return host, host.ConnectToInternet(uplink)
		}
		nat := PortPreservingNAT
		if routerCount%4 == 0 {
			nat = RandomNAT
		}
		router, err := l.AddRouter(nat, uplink)
		if err != nil {
			return nil, err
		}
		return host, host.JoinLAN(router)
	})
}

// AllocateEndpoint implements network.Network. Peers listen on all addresses, as by default.
func (n *Network) AllocateEndpoint(peer int) (network.Endpoint, error) {
	host, err := n.createHost(peer)
	if err != nil {
		return network.Endpoint{}, err
	}
	n.mutex.Lock()
	n.hosts[peer] = host
	n.mutex.Unlock()
	endpoint, err := n.ports.AllocateEndpoint(peer)
	if err != nil {
		return network.Endpoint{}, err
	}
	endpoint.Listen = netip.AddrPortFrom(netip.IPv4Unspecified(), endpoint.Listen.Port())
	return endpoint, host.ForwardPort(endpoint.API)
}

// GetPublicIP returns the address of a peer whose endpoint is allocated.
func (n *Network) GetPublicIP(peer int) netip.Addr {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.hosts[peer].PublicIP
}

// StartProcess implements network.Network.
func (n *Network) StartProcess(peer int, command *exec.Cmd) error {
	n.mutex.Lock()
	host := n.hosts[peer]
	n.mutex.Unlock()
	return host.RunInside(func() error {
		if path := n.lab.hostsPath.Load(); path != nil {
			if err := mountHostsFile(*path); err != nil {
				return err
			}
		}
		return command.Start()
	})
}

// Partition implements network.Network. It cannot separate hosts of one LAN.
func (n *Network) Partition(groups [][]int) error {
	groupIDs := schedule.IndexGroups(groups)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var flows []Flow
	for source, sourceHost := range n.hosts {
		for destination, destinationHost := range n.hosts {
			if groupIDs[source] != groupIDs[destination] {
				flows = append(flows, Flow{Source: sourceHost.PublicIP, Destination: destinationHost.PublicIP})
			}
		}
	}
	return n.lab.SetCuts(flows...)
}

// Close implements network.Network.
func (n *Network) Close() error {
	n.lab.Close()
	return n.ports.Close()
}
