package p2phost

import (
	"context"
	"crypto/rand"
	"errors"
	"net/netip"
	"strings"
	"sync"

	"github.com/libp2p/zeroconf/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const mdnsDomain = "local"

// DiscoveryHandler receives unauthenticated mDNS announcements, concurrently. It must not block.
type DiscoveryHandler func(device claim.DeviceID, addresses []netip.AddrPort)

// RunMDNS announces addresses, of which there must be one, and browses for serviceName on the interfaces that exist
// now. It returns when ctx ends, or with an error if neither IP version works.
func (h *Host) RunMDNS(ctx context.Context, serviceName string, addresses []netip.AddrPort, handler DiscoveryHandler) error {
	self, instance := ToDeviceID(h.ID()), strings.ToLower(rand.Text())
	texts := []string{"device=" + self.String()}
	for _, address := range addresses {
		texts = append(texts, "address="+address.String())
	}
	server, err := zeroconf.RegisterProxy(instance, serviceName, mdnsDomain, int(addresses[0].Port()), instance, []string{addresses[0].Addr().String()}, texts, nil)
	if err != nil {
		return err
	}
	defer server.Shutdown()
	// A browser of both IP versions fails if the system lacks one.
	var browsers sync.WaitGroup
	var errs [2]error
	for index, version := range []zeroconf.IPType{zeroconf.IPv4, zeroconf.IPv6} {
		browsers.Go(func() {
			errs[index] = browseService(ctx, serviceName, version, func(texts []string) {
				if device, addresses := parseAnnouncement(texts); device != self && device != (claim.DeviceID{}) {
					handler(device, addresses)
				}
			})
		})
	}
	if browsers.Wait(); errs[0] != nil && errs[1] != nil {
		return errors.Join(errs[:]...)
	}
	return nil
}

func browseService(ctx context.Context, serviceName string, version zeroconf.IPType, handleTexts func([]string)) error {
	entries, result := make(chan *zeroconf.ServiceEntry), make(chan error, 1)
	go func() {
		result <- zeroconf.Browse(ctx, serviceName, mdnsDomain, entries, zeroconf.SelectIPTraffic(version))
	}()
	for {
		select {
		case err := <-result: // Browse does not close entries if it fails to start.
			return err
		case entry, isOpen := <-entries:
			if !isOpen {
				return <-result
			}
			handleTexts(entry.Text)
		}
	}
}

// parseAnnouncement skips the texts that it cannot parse.
func parseAnnouncement(texts []string) (device claim.DeviceID, addresses []netip.AddrPort) {
	for _, text := range texts {
		key, value, _ := strings.Cut(text, "=")
		if address, err := netip.ParseAddrPort(value); err == nil && key == "address" {
			addresses = append(addresses, netip.AddrPortFrom(address.Addr().Unmap().WithZone(""), address.Port()))
		} else if key == "device" && device.UnmarshalText([]byte(value)) != nil {
			device = claim.DeviceID{}
		}
	}
	return device, addresses
}
