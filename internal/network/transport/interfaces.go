package transport

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

// maxLinkLocalCount bounds the interfaces on which IPv6 link-local addresses are announced and dialed.
const maxLinkLocalCount = 6

func needsZone(ip netip.Addr) bool { return ip.Is6() && ip.IsLinkLocalUnicast() }

// visitInterfacePrefixes leaves out loopback interfaces and those without a carrier.
func (t *Transport) visitInterfacePrefixes(visit func(net.Interface, netip.Prefix)) error {
	if t.isLoopback() {
		return nil
	}
	interfaces, err := net.Interfaces()
	if err != nil {
		return fmt.Errorf("list network interfaces: %w", err)
	}
	for _, networkInterface := range interfaces {
		if networkInterface.Flags&(net.FlagRunning|net.FlagLoopback) != net.FlagRunning {
			continue
		}
		addresses, _ := networkInterface.Addrs() // It fails if the interface was removed meanwhile.
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil {
				visit(networkInterface, prefix)
			}
		}
	}
	return nil
}

// listInterfacePrefixes returns the addresses that need no zone. If a record cannot hold them all, the first are the
// public ones and those of the default route's interface.
func (t *Transport) listInterfacePrefixes() (prefixes []netip.Prefix, err error) {
	interfaceIndexes := map[netip.Prefix]int{}
	err = t.visitInterfacePrefixes(func(networkInterface net.Interface, prefix netip.Prefix) {
		if ip := prefix.Addr(); ip.IsGlobalUnicast() || (ip.Is4() && ip.IsLinkLocalUnicast()) {
			prefixes, interfaceIndexes[prefix] = append(prefixes, prefix), networkInterface.Index
		}
	})
	slices.SortFunc(prefixes, func(a, b netip.Prefix) int { return a.Addr().Compare(b.Addr()) })
	if len(prefixes) >= addressbook.MaxAddressCount {
		uplink, _, _ := p2phost.FindDefaultRoute() // Without one, only the public addresses have priority.
		getRank := func(prefix netip.Prefix) int {
			if p2phost.IsPublic(prefix.Addr()) || uplink != nil && interfaceIndexes[prefix] == uplink.Index {
				return 0
			}
			return 1
		}
		slices.SortStableFunc(prefixes, func(a, b netip.Prefix) int { return cmp.Compare(getRank(a), getRank(b)) })
	}
	return prefixes, err
}

// listLinkLocalIPs returns, with their zones, the IPv6 link-local addresses on which the listener accepts connections.
// Only mDNS announces them. It omits the host's ends of containers' interfaces.
func (t *Transport) listLinkLocalIPs() (ips []netip.Addr) {
	if !t.host.ListenAddress().Addr().IsUnspecified() {
		return nil
	}
	_ = t.visitInterfacePrefixes(func(networkInterface net.Interface, prefix netip.Prefix) { // The next poll tries again.
		if needsZone(prefix.Addr()) && networkInterface.Flags&net.FlagBroadcast != 0 && !strings.HasPrefix(networkInterface.Name, "veth") {
			ips = append(ips, prefix.Addr().WithZone(networkInterface.Name))
		}
	})
	if len(ips) > maxLinkLocalCount { // Built-in ports come first, and an adapter that was just plugged in comes last.
		ips = slices.Delete(ips, maxLinkLocalCount/2, len(ips)-maxLinkLocalCount/2)
	}
	return ips
}

// getSubnet returns the on-link subnet of an interface address. DHCPv6 assigns an address without its prefix length.
func getSubnet(prefix netip.Prefix) netip.Prefix {
	if prefix.Bits() == 128 {
		return netip.PrefixFrom(prefix.Addr(), 64)
	}
	return prefix
}
