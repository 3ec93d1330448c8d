package p2phost

import (
	"net"
	"net/netip"

	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// toAddrPort returns an invalid result unless address is a TCP address.
func toAddrPort(address net.Addr) netip.AddrPort {
	tcpAddress, _ := address.(*net.TCPAddr)
	return netip.AddrPortFrom(tcpAddress.AddrPort().Addr().Unmap(), tcpAddress.AddrPort().Port())
}

// toMultiaddrs converts TCP addresses and skips invalid ones.
func toMultiaddrs(addresses []netip.AddrPort) []multiaddr.Multiaddr {
	var converted []multiaddr.Multiaddr
	for _, address := range addresses {
		if result, err := manet.FromNetAddr(net.TCPAddrFromAddrPort(address)); err == nil {
			converted = append(converted, result)
		}
	}
	return converted
}

// IsPublic reports whether ip is routable on the internet.
func IsPublic(ip netip.Addr) bool {
	address, err := manet.FromIP(ip.AsSlice())
	return err == nil && manet.IsPublicAddr(address)
}

func removeZone(address multiaddr.Multiaddr) multiaddr.Multiaddr {
	if address[0].Code() == multiaddr.P_IP6ZONE {
		return address[1:]
	}
	return address
}
