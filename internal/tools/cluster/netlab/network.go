package netlab

import (
	"net/netip"
	"os/exec"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// MDNSSetting turns on mDNS, which the launcher turns off. In a lab, its packets stay inside the namespaces.
const MDNSSetting = "mdns = true"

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
		if !isBehindNAT(peer, natPercent) {
			return host, host.ConnectToInternet(uplink)
		}
		router, err := l.AddRouter(selectNAT((peer+1)*natPercent/100), uplink)
		if err != nil {
			return nil, err
		}
		return host, host.JoinLAN(router)
	})
}

// isBehindNAT selects natPercent of the peers, evenly spread but never peer 0.
func isBehindNAT(peer, natPercent int) bool {
	return peer != 0 && (peer+1)*natPercent/100 != peer*natPercent/100
}

// NewMixedNetwork makes every fifth peer public, starting with peer 0. Peers 1 to 3 share one router and peers 6 to 8
// another, and each other peer has its own. A quarter of the routers have a RandomNAT. The uplinks have 5 to 100 Mbit/s
// and queues of 1 s, and the round trips are 8 to 240 ms.
func (l *Lab) NewMixedNetwork() *Network {
	megabitRates, delaysMS := []int64{100, 20, 50, 10, 20, 40, 20, 5, 20}, []time.Duration{5, 10, 2, 20, 10, 5, 15, 10, 60, 5, 10}
	var mutex sync.Mutex
	routers := map[int]*Node{}
	return l.NewNetwork(func(peer int) (*Node, error) {
		host, err := l.AddHost()
		if err != nil {
			return nil, err
		}
		site := peer
		if peer < 10 && (peer%5 == 2 || peer%5 == 3) {
			site = peer - peer%5 + 1
		}
		uplink := Uplink{BitsPerSecond: 1e6 * megabitRates[site%len(megabitRates)], Delay: time.Millisecond * delaysMS[site%len(delaysMS)], HasModem: true}
		if site%5 == 0 {
			return host, host.ConnectToInternet(uplink)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if routers[site] == nil {
			if routers[site], err = l.AddRouter(selectNAT(site), uplink); err != nil {
				return nil, err
			}
		}
		return host, host.JoinLAN(routers[site])
	})
}

func selectNAT(routerIndex int) NAT {
	if routerIndex%4 == 0 {
		return RandomNAT
	}
	return PortPreservingNAT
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
		return launcher.StartAtNormalPriority(command.Start)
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
