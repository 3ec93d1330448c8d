package netlab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// householdTable is the nftables table of a household's router.
const householdTable = "ip pmesh_household"

// HouseholdOptions configure the routers and links of a HouseholdNetwork.
type HouseholdOptions struct {
	// BasePort is the listen port of each household's first peer. Its other peers use the following ports.
	BasePort uint16
	// NATPercent is the share of the peers, evenly spread but never peer 0, to which no port is forwarded.
	NATPercent int
	// QueueDelay is the size of the buffer of each emulated uplink and downlink.
	QueueDelay time.Duration
	// LossRate is the fraction of the packets between emulated households that is dropped.
	LossRate float64
}

// HouseholdNetwork runs each peer on its own host, on the LAN of its household. The router forwards the peers'
// ports, and has no hairpin NAT. It implements network.Network, but cannot partition a household.
type HouseholdNetwork struct {
	*Network
	header         schedule.Header
	options        HouseholdOptions
	householdPeers [][]int
	// wireIPs has the address of each household on the network between the routers.
	wireIPs []netip.Addr
	// routers is indexed by household and peerHosts by peer. Both are nil for other machines.
	routers, peerHosts []*Node
	// internet is nil if the households are on separate machines.
	internet *emulatedInternet

	partitionMutex sync.Mutex
}

// getHouseholdIP returns the public address that the peers see, whatever network is between the routers.
func getHouseholdIP(household int) netip.Addr { return getGatewayIP(household).Next() }

func newHouseholdNetwork(header schedule.Header, options HouseholdOptions) *HouseholdNetwork {
	lab := &Lab{}
	lab.ctx, lab.cancel = context.WithCancel(context.Background())
	n := &HouseholdNetwork{
		header: header, options: options, householdPeers: header.ListHouseholdPeers(),
		routers: make([]*Node, len(header.Households)), peerHosts: make([]*Node, len(header.Peers)),
	}
	n.Network = lab.NewNetwork(func(peer int) (*Node, error) { return n.peerHosts[peer], nil })
	return n
}

// NewEmulatedHouseholds builds all households of header, and the links between them, in a process that
// network.RunInNamespace has started.
func NewEmulatedHouseholds(ctx context.Context, header schedule.Header, options HouseholdOptions) (*HouseholdNetwork, error) {
	if !network.IsInNamespace() {
		return nil, errors.New("emulated households need a process started by network.RunInNamespace")
	}
	n := newHouseholdNetwork(header, options)
	n.internet = &emulatedInternet{lossRate: options.LossRate, links: make([]*accessLink, len(header.Households))}
	var households []int
	for household := range header.Households {
		households, n.wireIPs = append(households, household), append(n.wireIPs, getHouseholdIP(household))
	}
	err := cmp.Or(checkPrograms(), (&Node{}).runScript("ip", "link set lo up"))
	if err == nil {
		err = launcher.RunParallel(ctx, households, func(_ context.Context, household int) error { return n.addEmulatedHousehold(household) })
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	for links := range slices.Chunk(n.internet.links, linksPerPoller) {
		n.lab.tasks.Go(func() { n.internet.carryPackets(n.lab.ctx, links) })
	}
	return n, nil
}

func (n *HouseholdNetwork) addEmulatedHousehold(household int) error {
	router, err := n.lab.AddHost()
	if err != nil {
		return err
	}
	// Offloads cut the cost of each byte. They would turn one random loss into that of many segments.
	tunnel, err := router.addTunnel("uplink", tunnelOptions{isPolled: true, hasOffloadHeader: true, hasSegmentOffload: n.options.LossRate == 0})
	if err != nil {
		return err
	}
	n.internet.links[household] = newAccessLink(n.header, household, tunnel, n.options.QueueDelay)
	address := getHouseholdIP(household)
	if err := cmp.Or(router.configureUplink(netip.PrefixFrom(address, 30), address.Prev()), router.blockInbound()); err != nil {
		return err
	}
	return n.addHousehold(household, router, nil)
}

// NewMachineHousehold makes this machine the router of one household. machineIPs has the IPv4 address of each
// household's machine, and the network between those sets the rates and delays. The router itself limits an uplink
// that is slower than its downlink. It needs root. It turns on IP forwarding, and adds a bridge and an
// nftables table until Close.
func NewMachineHousehold(header schedule.Header, options HouseholdOptions, machineIPs []netip.Addr, household int) (*HouseholdNetwork, error) {
	return newMachineHousehold(header, options, machineIPs, household, nil)
}

// newMachineHousehold takes the machine's namespace, or nil for that of this process.
func newMachineHousehold(header schedule.Header, options HouseholdOptions, machineIPs []netip.Addr, household int, namespace *os.File) (*HouseholdNetwork, error) {
	if err := checkPrograms(); err != nil {
		return nil, err
	}
	n := newHouseholdNetwork(header, options)
	n.wireIPs = machineIPs
	var toMachine, toPublic []string
	for index, machineIP := range machineIPs {
		toMachine = append(toMachine, fmt.Sprintf("%s : %s", getHouseholdIP(index), machineIP))
		toPublic = append(toPublic, fmt.Sprintf("%s : %s", machineIP, getHouseholdIP(index)))
	}
	lastPort := int(options.BasePort) + len(n.householdPeers[household]) - 1
	machine := &Node{lab: n.lab, namespace: namespace}
	removeRouter(machine)
	err := n.addHousehold(household, machine, []string{
		fmt.Sprintf("add rule %s prerouting iifname %s dnat to ip daddr map { %s }", householdTable, lanInterface, strings.Join(toMachine, ", ")),
		fmt.Sprintf("add rule %s postrouting oifname %s snat to ip saddr map { %s }", householdTable, lanInterface, strings.Join(toPublic, ", ")),
		fmt.Sprintf("add chain %s input { type filter hook input priority filter; }", householdTable),
		fmt.Sprintf("add rule %s input iifname != %s tcp dport %d-%d drop", householdTable, lanInterface, options.BasePort, lastPort),
	})
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// removeRouter removes what NewMachineHousehold has added to the machine, also in a process that was killed.
func removeRouter(machine *Node) {
	// A cable outlasts its host's processes while the kernel still retransmits on their sockets.
	var interfaces []net.Interface
	_ = machine.RunInside(func() (err error) {
		interfaces, err = net.Interfaces()
		return err
	})
	// Each deletion fails if its object is already gone.
	for _, link := range interfaces {
		if strings.HasPrefix(link.Name, interfacePrefix) {
			_ = machine.runScript("ip", "link delete "+link.Name)
		}
	}
	_ = machine.runScript("nft", "delete table "+householdTable)
}

// addHousehold gives a router that can reach the other routers its rules, including extraRules, its LAN and its hosts.
func (n *HouseholdNetwork) addHousehold(household int, router *Node, extraRules []string) error {
	n.routers[household], router.PublicIP = router, getHouseholdIP(household)
	lanIP := netip.AddrFrom4([4]byte{192, 168, byte(1 + household%250), 1})
	var err error
	if link := n.header.Households[household]; n.internet == nil && link.UploadMbit < link.DownloadMbit {
		err = router.addShapedLAN(lanIP, link.UploadMbit, n.options.QueueDelay)
	} else {
		err = router.addBridge(lanIP)
	}
	if err := cmp.Or(err, router.SetParameter("ipv4/ip_forward", "1")); err != nil {
		return err
	}
	outbound := fmt.Sprintf("iifname %s oifname != %s", lanInterface, lanInterface)
	rules := append([]string{
		"add table " + householdTable,
		fmt.Sprintf("add set %s reachable { type ipv4_addr; }", householdTable),
		fmt.Sprintf("add chain %s prerouting { type nat hook prerouting priority dstnat; }", householdTable),
		fmt.Sprintf("add chain %s postrouting { type nat hook postrouting priority srcnat; }", householdTable),
		fmt.Sprintf("add chain %s forward { type filter hook forward priority filter; }", householdTable),
		fmt.Sprintf("add rule %s postrouting %s snat to %s", householdTable, outbound, n.wireIPs[household]),
		fmt.Sprintf("add rule %s forward %s ip daddr != @reachable drop", householdTable, outbound),
	}, extraRules...)
	for _, peer := range n.householdPeers[household] {
		host, err := n.lab.AddHost()
		if err != nil {
			return err
		}
		if err := host.JoinLAN(router); err != nil {
			return err
		}
		if n.peerHosts[peer] = host; !isBehindNAT(peer, n.options.NATPercent) {
			rules = append(rules, fmt.Sprintf("add rule %s prerouting iifname != %s ip daddr %s tcp dport %d dnat to %s",
				householdTable, lanInterface, n.wireIPs[household], n.getListenPort(peer), router.lastLeasedIP))
		}
	}
	return router.runScript("nft", append(rules, n.listReachabilityRules(household, nil)...)...)
}

// listReachabilityRules returns the commands that let a household send to those of its group, and to nothing else.
func (n *HouseholdNetwork) listReachabilityRules(household int, groupIDs map[int]int) []string {
	var addresses []string
	for other, address := range n.wireIPs {
		if groupIDs[n.householdPeers[other][0]] == groupIDs[n.householdPeers[household][0]] {
			addresses = append(addresses, address.String())
		}
	}
	return []string{
		fmt.Sprintf("flush set %s reachable", householdTable),
		fmt.Sprintf("add element %s reachable { %s }", householdTable, strings.Join(addresses, ", ")),
	}
}

func (n *HouseholdNetwork) getListenPort(peer int) uint16 {
	return n.options.BasePort + uint16(slices.Index(n.householdPeers[n.header.Peers[peer].Household], peer))
}

// AllocateEndpoint implements network.Network.
func (n *HouseholdNetwork) AllocateEndpoint(peer int) (network.Endpoint, error) {
	endpoint, err := n.Network.AllocateEndpoint(peer)
	endpoint.Listen = netip.AddrPortFrom(netip.IPv4Unspecified(), n.getListenPort(peer))
	if !isBehindNAT(peer, n.options.NATPercent) {
		endpoint.Forwarded = netip.AddrPortFrom(n.peerHosts[peer].PublicIP, endpoint.Listen.Port())
	}
	return endpoint, err
}

// Partition implements network.Network.
func (n *HouseholdNetwork) Partition(groups [][]int) error {
	groupIDs := schedule.IndexGroups(groups)
	for household, peers := range n.householdPeers {
		if slices.ContainsFunc(peers, func(peer int) bool { return groupIDs[peer] != groupIDs[peers[0]] }) {
			return fmt.Errorf("the partition separates the peers %v of household %d", peers, household)
		}
	}
	n.partitionMutex.Lock()
	defer n.partitionMutex.Unlock()
	return launcher.RunParallel(n.lab.ctx, n.listLocalHouseholds(), func(_ context.Context, household int) error {
		return n.routers[household].runScript("nft", n.listReachabilityRules(household, groupIDs)...)
	})
}

func (n *HouseholdNetwork) listLocalHouseholds() (households []int) {
	for household, router := range n.routers {
		if router != nil {
			households = append(households, household)
		}
	}
	return households
}

// ReadLinkTraffic returns the counters of the households of this machine.
func (n *HouseholdNetwork) ReadLinkTraffic() ([]history.LinkTraffic, error) {
	var result []history.LinkTraffic
	for _, household := range n.listLocalHouseholds() {
		traffic := history.LinkTraffic{Household: household}
		err := n.routers[household].RunInside(func() (err error) {
			// What the router receives from the LAN is what the household sends.
			traffic.SentBytes, traffic.ReceivedBytes, err = readInterfaceBytes(lanInterface)
			return err
		})
		if err != nil {
			return nil, err
		}
		result = append(result, traffic)
	}
	return result, nil
}

// DescribeEmulation returns the packet counts of a result of NewEmulatedHouseholds.
func (n *HouseholdNetwork) DescribeEmulation() string { return n.internet.String() }

// Close implements network.Network.
func (n *HouseholdNetwork) Close() error {
	if n.internet == nil {
		removeRouter(n.routers[n.listLocalHouseholds()[0]])
	}
	return n.Network.Close()
}
