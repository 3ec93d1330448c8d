package netlab

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
)

// ChangePublicIP gives a public host or a router an address that nobody had before, as a home connection gets one.
// Packets to the previous address are dropped.
func (n *Node) ChangePublicIP() error {
	previous, gateway := n.PublicIP, getGatewayIP(int(n.lab.nodeCount.Add(1)))
	n.PublicIP = gateway.Next()
	return cmp.Or(
		n.runScript("ip", fmt.Sprintf("address delete %s/30 dev uplink", previous)),
		n.lab.internet.runScript("ip",
			fmt.Sprintf("address add %s/30 dev node%d", gateway, n.index), fmt.Sprintf("route add blackhole %s/32", previous)),
		n.configureUplink(netip.PrefixFrom(n.PublicIP, 30), gateway))
}

// The range 11.0.0.0/8 stands in for the internet, because peers do not treat the documentation ranges as public.
func getGatewayIP(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{11, byte(index >> 8), byte(index), 1})
}

// AddIPv6 gives a public host a global IPv6 address.
func (n *Node) AddIPv6() error {
	subnet := fmt.Sprintf("2a00:%x::", n.index)
	return cmp.Or(
		n.lab.internet.SetParameter("ipv6/conf/all/forwarding", "1"),
		n.lab.internet.runScript("ip", fmt.Sprintf("address add %s1/64 dev node%d nodad", subnet, n.index)),
		n.runScript("ip", fmt.Sprintf("address add %s2/64 dev uplink nodad", subnet), fmt.Sprintf("route add default via %s1", subnet)))
}

// RemoveIPv4 removes the IPv4 address of a public host.
func (n *Node) RemoveIPv4() error {
	return n.runScript("ip", fmt.Sprintf("address delete %s/30 dev uplink", n.PublicIP))
}

// AddPortForward makes a router forward a TCP port to the host that joined its LAN last.
func (n *Node) AddPortForward(externalPort, internalPort uint16) error {
	return n.runScript("nft", fmt.Sprintf("add rule ip router inbound iifname uplink tcp dport %d dnat to %s:%d", externalPort, n.lastLeasedIP, internalPort))
}

// SetHostName makes name the only host name, and ip its address, for the processes that the lab's nodes start from
// its first call on. It writes their /etc/hosts to path, which must be the same in each call.
func (l *Lab) SetHostName(path, name string, ip netip.Addr) error {
	l.hostsPath.Store(&path)
	return os.WriteFile(path, fmt.Appendf(nil, "%s %s\n", ip, name), 0o600)
}
