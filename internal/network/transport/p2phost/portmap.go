package p2phost

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
	"github.com/libp2p/go-netroute"
)

const (
	natPMPTimeout = time.Second
	upnpTimeout   = 15 * time.Second
	// MappingRenewalInterval is how often PortMapping.RenewAddress must be called. A restarted router has lost its
	// mappings, and one for an earlier LAN address occupies its port until it expires, so both durations are below 90 s.
	MappingRenewalInterval = 20 * time.Second
	mappingLifetime        = 3 * MappingRenewalInterval
)

// PortMapping is a port that the router forwards to the listener.
type PortMapping interface {
	// RenewAddress extends the mapping and returns its external address.
	RenewAddress() (netip.AddrPort, error)
	// RequestPort moves the mapping to externalPort if the router grants that. RenewAddress must follow.
	RequestPort(externalPort uint16)
	// Close removes the mapping.
	Close() error
}

// MapPort asks the router to forward a port, by NAT-PMP or else by UPnP. It requests previousPort first, unless that is 0.
func (h *Host) MapPort(ctx context.Context, previousPort uint16) (PortMapping, error) {
	port := h.listenAddress.Port()
	mapping, natPMPErr := mapByNATPMP(int(port), int(cmp.Or(previousPort, port)))
	if natPMPErr == nil {
		return mapping, nil
	}
	ctx, cancel := context.WithTimeout(ctx, upnpTimeout)
	defer cancel()
	granted, err := mapByUPnP(ctx, port, previousPort)
	if err != nil {
		return nil, errors.Join(natPMPErr, err)
	}
	return granted, nil
}

// natPMPClient is implemented by natpmp.Client.
type natPMPClient interface {
	GetExternalAddress() (*natpmp.GetExternalAddressResult, error)
	AddPortMapping(protocol string, port, externalPort, lifetimeSeconds int) (*natpmp.AddPortMappingResult, error)
}

// natPMPMapping does not use libp2p's client, which in v0.52 cannot find the gateway on Linux and
// ignores the port that the router grants.
type natPMPMapping struct {
	client             natPMPClient
	port, externalPort int
}

func mapByNATPMP(port, externalPort int) (*natPMPMapping, error) {
	_, gateway, err := FindDefaultRoute()
	if err != nil || gateway == nil {
		return nil, errors.Join(errors.New("there is no default gateway"), err)
	}
	mapping := &natPMPMapping{client: natpmp.NewClientWithTimeout(gateway, natPMPTimeout), port: port, externalPort: externalPort}
	_, err = mapping.RenewAddress()
	return mapping, err
}

func (m *natPMPMapping) RenewAddress() (netip.AddrPort, error) {
	external, err := m.client.GetExternalAddress()
	if err != nil {
		return netip.AddrPort{}, err
	}
	if external.ExternalIPAddress == [4]byte{} {
		return netip.AddrPort{}, errors.New("the NAT-PMP gateway has no external IP yet")
	}
	granted, err := m.client.AddPortMapping("tcp", m.port, m.externalPort, int(mappingLifetime.Seconds()))
	if err != nil {
		return netip.AddrPort{}, err
	}
	m.externalPort = int(granted.MappedExternalPort)
	return netip.AddrPortFrom(netip.AddrFrom4(external.ExternalIPAddress), granted.MappedExternalPort), nil
}

// RequestPort removes the mapping first, because a gateway answers with the existing one of an internal port (RFC 6886, 3.3).
func (m *natPMPMapping) RequestPort(externalPort uint16) {
	if !m.isPortFree(externalPort) || m.Close() != nil {
		return
	}
	if granted, err := m.client.AddPortMapping("tcp", m.port, int(externalPort), int(mappingLifetime.Seconds())); err == nil && granted.MappedExternalPort == externalPort {
		m.externalPort = int(externalPort)
	} else {
		_ = m.Close() // RenewAddress then requests the previous port again.
	}
}

// isPortFree requests externalPort for a temporary listener, because a gateway need not grant the port of a removed mapping again.
func (m *natPMPMapping) isPortFree(externalPort uint16) bool {
	listener, err := net.ListenTCP("tcp4", nil) // It keeps the mapping from leading to another program.
	if err != nil {
		return false
	}
	defer listener.Close()
	probe := natPMPMapping{client: m.client, port: int(toAddrPort(listener.Addr()).Port()), externalPort: int(externalPort)}
	address, err := probe.RenewAddress()
	return errors.Join(err, probe.Close()) == nil && address.Port() == externalPort
}

func (m *natPMPMapping) Close() error {
	_, err := m.client.AddPortMapping("tcp", m.port, 0, 0)
	return err
}

// FindDefaultRoute returns the interface and the gateway of the IPv4 default route.
func FindDefaultRoute() (*net.Interface, net.IP, error) {
	routes, err := netroute.New()
	if err != nil {
		return nil, nil, err
	}
	uplink, gateway, _, err := routes.Route(net.IPv4(192, 0, 2, 1)) // Any remote address finds the default route.
	return uplink, gateway, err
}
