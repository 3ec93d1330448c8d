// Package netlab builds a small internet from Linux network namespaces: public hosts, home routers
// with nftables NAT, isolated LANs, slow uplinks and cuts. It needs the programs ip, tc and nft, and a
// process started by network.RunInNamespace, whose namespace becomes the internet's router. No
// packet can leave the lab, except to the listed machines of NewMachineHousehold.
package netlab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
)

// Lab owns the namespaces. It is safe for concurrent use, but one Node is not.
type Lab struct {
	internet  *Node
	nodeCount atomic.Int64
	hostsPath atomic.Pointer[string] // See SetHostName.
	ctx       context.Context
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
}

// Uplink describes the connection of a public host or a router. The zero value is fast.
type Uplink struct {
	// BitsPerSecond limits the upload, with a first-in, first-out buffer of QueueDelay (default 1 s).
	BitsPerSecond int64
	QueueDelay    time.Duration
	// Delay is added in each direction.
	Delay time.Duration
	// HasModem moves the buffer out of the node, whose kernel would otherwise see it fill and hold its
	// sockets back. It needs a Delay.
	HasModem bool
	// Jitter is the upper bound of a random extra delay for each uploaded packet. Packets stay in order.
	// LossRate is the fraction of uploaded packets that is dropped. Both need a Delay.
	Jitter   time.Duration
	LossRate float64
}

// Flow is the traffic from one public address to another.
type Flow struct{ Source, Destination netip.Addr }

// New returns an empty lab. The error is network.ErrNoPartitions if the machine cannot run one.
func New() (*Lab, error) {
	if !network.IsInNamespace() {
		return nil, errors.New("a network lab needs a process started by network.RunInNamespace")
	}
	return newLab(nil)
}

// NewNested is New with a namespace of its own as the internet's router. The process must be root, at least of a
// user namespace. Only uplinks with a Delay work in it.
func NewNested() (*Lab, error) {
	namespace, err := createNamespace()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", network.ErrNoPartitions, err)
	}
	lab, err := newLab(namespace)
	if err != nil {
		return nil, errors.Join(err, namespace.Close())
	}
	lab.addResource(namespace)
	return lab, nil
}

func checkPrograms() error {
	for _, program := range []string{"ip", "tc", "nft"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("%w: %w", network.ErrNoPartitions, err)
		}
	}
	return nil
}

func newLab(internetNamespace *os.File) (*Lab, error) {
	if err := checkPrograms(); err != nil {
		return nil, err
	}
	lab := &Lab{}
	lab.ctx, lab.cancel = context.WithCancel(context.Background())
	lab.internet = &Node{lab: lab, namespace: internetNamespace}
	return lab, errors.Join(
		lab.internet.runScript("ip", "link set lo up", "route replace blackhole default"),
		lab.internet.SetParameter("ipv4/ip_forward", "1"),
		lab.internet.runScript("nft",
			"add table ip lab",
			"add set ip lab cuts { type ipv4_addr . ipv4_addr; }",
			"add chain ip lab forward { type filter hook forward priority filter; }",
			"add rule ip lab forward ip saddr . ip daddr @cuts drop"))
}

// Close releases the namespaces, which disappear once their processes have ended.
func (l *Lab) Close() {
	l.cancel()
	l.tasks.Wait()
}

// addResource closes resource with the lab, unless release is called first.
func (l *Lab) addResource(resource io.Closer) (release func() bool) {
	return context.AfterFunc(l.ctx, func() { _ = resource.Close() })
}

// AddHost returns a node without any connection.
func (l *Lab) AddHost() (*Node, error) {
	namespace, err := createNamespace()
	if err != nil {
		return nil, err
	}
	l.addResource(namespace)
	node := &Node{lab: l, namespace: namespace, index: int(l.nodeCount.Add(1))}
	return node, node.runScript("ip", "link set lo up")
}

// ConnectToInternet gives the node a public address.
func (n *Node) ConnectToInternet(uplink Uplink) (err error) {
	gateway := getGatewayIP(n.index)
	n.PublicIP = gateway.Next()
	name := fmt.Sprint("node", n.index)
	if uplink.Delay > 0 {
		err = n.lab.addDelayLine(name, n, uplink)
	} else {
		err = n.lab.internet.addCable(name, n)
	}
	err = cmp.Or(err,
		n.lab.internet.runScript("ip", fmt.Sprintf("address add %s/30 dev %s", gateway, name), fmt.Sprintf("link set %s up", name)),
		n.configureUplink(netip.PrefixFrom(n.PublicIP, 30), gateway))
	if err != nil || uplink.BitsPerSecond == 0 || uplink.HasModem {
		return err
	}
	return n.LimitUplink(uplink.BitsPerSecond, cmp.Or(uplink.QueueDelay, time.Second))
}

// LimitUplink limits the upload of a connected node, with a buffer of queueDelay in the node's own kernel.
func (n *Node) LimitUplink(bitsPerSecond int64, queueDelay time.Duration) error {
	burstSize := max(bitsPerSecond/8/250, 3000) // 4 ms, or two packets.
	return n.runScript("tc", fmt.Sprintf("qdisc replace dev uplink root tbf rate %dbit burst %d latency %dms", bitsPerSecond, burstSize, queueDelay.Milliseconds()))
}

// configureUplink sets the node's address and, if gateway is valid, its default route.
func (n *Node) configureUplink(address netip.Prefix, gateway netip.Addr) error {
	lines := []string{fmt.Sprintf("address add %s dev uplink", address), "link set uplink up", "link show uplink"}
	if gateway.IsValid() {
		lines = append(lines, fmt.Sprint("route add default via ", gateway))
	}
	if err := n.runScript("ip", lines...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(n.lab.ctx, time.Minute)
	defer cancel()
	return launcher.WaitUntil(ctx, func() error { return n.RunInside(checkCarrier) })
}

// checkCarrier fails until the kernel reports that the uplink works, which can take a second.
func checkCarrier() error {
	uplink, err := net.InterfaceByName("uplink")
	if err == nil && uplink.Flags&net.FlagRunning == 0 {
		return errors.New("interface uplink has no carrier")
	}
	return err
}

// SetCuts silently drops the packets of flows, and replaces the previous cuts.
func (l *Lab) SetCuts(flows ...Flow) error {
	lines := []string{"flush set ip lab cuts"}
	var elements []string
	for _, flow := range flows {
		elements = append(elements, fmt.Sprintf("%s . %s", flow.Source, flow.Destination))
	}
	if len(elements) > 0 {
		lines = append(lines, "add element ip lab cuts { "+strings.Join(elements, ", ")+" }")
	}
	return l.internet.runScript("nft", lines...)
}

// blockInbound installs a firewall that drops new connections from the uplink.
func (n *Node) blockInbound() error {
	return n.runScript("nft",
		"add table ip firewall",
		"add chain ip firewall input { type filter hook input priority filter; }",
		"add rule ip firewall input iifname uplink ct state != { established, related } drop")
}
