package netlab

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"
)

// NAT is the way in which a router maps ports. Each value is an nftables statement.
type NAT string

const (
	// PortPreservingNAT keeps the source port where it can, so hole punching works.
	PortPreservingNAT NAT = "masquerade"
	// RandomNAT picks a new port for each connection, so hole punching fails.
	RandomNAT NAT = "masquerade fully-random"
)

// AddLAN returns the switch of a new subnet that has no other connectivity.
func (l *Lab) AddLAN() (*Node, error) {
	node, err := l.AddHost()
	if err != nil {
		return nil, err
	}
	return node, node.addBridge(netip.AddrFrom4([4]byte{10, byte(node.index >> 8), byte(node.index), 1}))
}

// interfacePrefix starts the names of the bridge of a switch or router, and of its cables to the hosts.
const (
	interfacePrefix = "pmesh-"
	lanInterface    = interfacePrefix + "lan"
)

func (n *Node) addBridge(lanIP netip.Addr) error {
	n.lanIP, n.lastLeasedIP = lanIP, lanIP
	return n.runScript("ip", fmt.Sprintf("link add %s type bridge mcast_snooping 0", lanInterface),
		fmt.Sprintf("address add %s/24 dev %s", lanIP, lanInterface), fmt.Sprintf("link set %s up", lanInterface))
}

// addShapedLAN is addBridge with the bridge in a namespace of its own, whose cable to the router carries uploadMbit Mbit/s.
func (n *Node) addShapedLAN(lanIP netip.Addr, uploadMbit float64, queueDelay time.Duration) (err error) {
	if n.lanSwitch, err = n.lab.AddHost(); err != nil {
		return err
	}
	n.lanIP, n.lastLeasedIP = lanIP, lanIP
	return cmp.Or(n.addCable(lanInterface, n.lanSwitch),
		n.runScript("ip", fmt.Sprintf("address add %s/24 dev %s", lanIP, lanInterface), fmt.Sprintf("link set %s up", lanInterface)),
		n.lanSwitch.runScript("ip", fmt.Sprintf("link add %s type bridge mcast_snooping 0", lanInterface),
			fmt.Sprintf("link set %s up", lanInterface), fmt.Sprintf("link set uplink master %s up", lanInterface)),
		n.lanSwitch.LimitUplink(int64(uploadMbit*1e6), queueDelay))
}

// AddRouter returns a home router: a LAN with NAT and a firewall towards the internet.
func (l *Lab) AddRouter(nat NAT, uplink Uplink) (*Node, error) {
	router, err := l.AddLAN()
	if err != nil {
		return nil, err
	}
	return router, cmp.Or(router.ConnectToInternet(uplink), router.SetParameter("ipv4/ip_forward", "1"), router.blockInbound(),
		router.runScript("nft",
			"add table ip router",
			"add chain ip router inbound { type nat hook prerouting priority dstnat; }",
			"add chain ip router outbound { type nat hook postrouting priority srcnat; }",
			"add rule ip router outbound oifname uplink "+string(nat)))
}

// JoinLAN connects a host to a result of AddLAN or AddRouter, with an address that nobody had before.
func (n *Node) JoinLAN(router *Node) error {
	router.lastLeasedIP = router.lastLeasedIP.Next()
	n.PublicIP = router.PublicIP
	var gateway netip.Addr
	if router.PublicIP.IsValid() {
		gateway = router.lanIP
	}
	name := fmt.Sprint(interfacePrefix, n.index)
	lanSwitch := cmp.Or(router.lanSwitch, router)
	return cmp.Or(lanSwitch.addCable(name, n), lanSwitch.runScript("ip", fmt.Sprintf("link set %s master %s up", name, lanInterface)),
		n.configureUplink(netip.PrefixFrom(router.lastLeasedIP, 24), gateway))
}

// Unplug removes a host's interface and address.
func (n *Node) Unplug() error { return n.runScript("ip", "link delete uplink") }

// The part of NAT-PMP that a client needs to map a TCP port.
const (
	natPMPPort         = 5351
	natPMPGetAddress   = 0
	natPMPMapTCP       = 2
	natPMPResponseFlag = 128
)

// portMappings holds the LAN address to which a router forwards each external port.
type portMappings struct {
	mutex   sync.Mutex
	targets map[uint16]netip.AddrPort
}

// EnablePortMapping makes a router forward TCP ports on NAT-PMP requests. Mappings never expire.
func (n *Node) EnablePortMapping() error {
	if err := n.runScript("nft", "add chain ip router mapped", "add rule ip router inbound jump mapped"); err != nil {
		return err
	}
	n.mappings = &portMappings{targets: map[uint16]netip.AddrPort{}}
	return n.RunInside(func() error {
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(n.lanIP, natPMPPort)))
		if err != nil {
			return err
		}
		n.lab.addResource(socket)
		n.lab.tasks.Go(func() {
			for n.lab.ctx.Err() == nil {
				var request [12]byte
				if _, client, err := socket.ReadFromUDPAddrPort(request[:]); err == nil {
					_, _ = socket.WriteToUDPAddrPort(n.answerPortMapping(client.Addr(), request), client)
				}
			}
		})
		return nil
	})
}

func (n *Node) answerPortMapping(client netip.Addr, request [12]byte) []byte {
	const resultIndex, resultRefused = 3, 2
	response := []byte{0, request[1] | natPMPResponseFlag, 0, 0, 0, 0, 0, 0}
	if request[1] == natPMPGetAddress {
		return append(response, n.PublicIP.AsSlice()...)
	}
	internalPort, externalPort, lifetime := binary.BigEndian.Uint16(request[4:]), binary.BigEndian.Uint16(request[6:]), request[8:]
	target := netip.AddrPortFrom(client, internalPort)
	err := n.updatePortMappings(func(targets map[uint16]netip.AddrPort) {
		for port, mapped := range targets {
			if mapped == target {
				externalPort = port
			}
		}
		// A router may grant another port than the requested one.
		for externalPort == internalPort || (targets[externalPort].IsValid() && targets[externalPort] != target) {
			externalPort = 1024 + rand.N[uint16](9000)
		}
		if targets[externalPort] = target; binary.BigEndian.Uint32(lifetime) == 0 {
			delete(targets, externalPort)
		}
	})
	if request[1] != natPMPMapTCP || err != nil {
		response[resultIndex] = resultRefused
	}
	response = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(response, internalPort), externalPort)
	return append(response, lifetime...)
}

// ClearPortMappings makes a router forget its mappings, as a restart does.
func (n *Node) ClearPortMappings() error {
	return n.updatePortMappings(func(targets map[uint16]netip.AddrPort) { clear(targets) })
}

func (n *Node) updatePortMappings(update func(targets map[uint16]netip.AddrPort)) error {
	n.mappings.mutex.Lock()
	defer n.mappings.mutex.Unlock()
	update(n.mappings.targets)
	rules := []string{"flush chain ip router mapped"}
	for port, target := range n.mappings.targets {
		rules = append(rules, fmt.Sprintf("add rule ip router mapped iifname uplink tcp dport %d dnat to %s", port, target))
	}
	return n.runScript("nft", rules...)
}
