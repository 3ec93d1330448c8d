package p2phost

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/ssdp"
)

const (
	upnpSearchTimeout   = 2 * time.Second
	upnpSearchSendCount = 3
)

// upnpDevice is a root device that answered a search from localIP.
type upnpDevice struct {
	root    *goupnp.RootDevice
	localIP string
}

// searchUPnP searches on each interface by itself, and returns all answers beside any errors. goupnp's own search
// discards them if one interface cannot send.
func searchUPnP(ctx context.Context, target string) (devices []upnpDevice, err error) {
	localIPs, err := listMulticastIPs()
	found, failures := make([][]upnpDevice, len(localIPs)), make([]error, len(localIPs))
	var searches sync.WaitGroup
	for index, localIP := range localIPs {
		searches.Go(func() { found[index], failures[index] = searchUPnPFrom(ctx, localIP, target) })
	}
	searches.Wait()
	return slices.Concat(found...), errors.Join(append(failures, err)...)
}

func listMulticastIPs() (ips []string, err error) {
	interfaces, err := net.Interfaces()
	for _, networkInterface := range interfaces {
		if networkInterface.Flags&(net.FlagUp|net.FlagMulticast|net.FlagLoopback) != net.FlagUp|net.FlagMulticast {
			continue
		}
		addresses, _ := networkInterface.Addrs() // It fails if the interface was removed meanwhile.
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().Is4() {
				ips = append(ips, prefix.Addr().String())
			}
		}
	}
	return ips, err
}

func searchUPnPFrom(ctx context.Context, localIP, target string) (devices []upnpDevice, failure error) {
	client, err := httpu.NewHTTPUClientAddr(localIP)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	searchCtx, cancel := context.WithTimeout(ctx, upnpSearchTimeout)
	defer cancel()
	responses, failure := ssdp.RawSearch(searchCtx, client, target, upnpSearchSendCount) //nolint:bodyclose // A datagram has no connection.
	for _, response := range responses {
		location, err := response.Location()
		if err == nil {
			var root *goupnp.RootDevice
			if root, err = goupnp.DeviceByURLCtx(ctx, location); err == nil {
				devices = append(devices, upnpDevice{root: root, localIP: localIP})
			}
		}
		failure = errors.Join(failure, err)
	}
	return devices, failure
}
