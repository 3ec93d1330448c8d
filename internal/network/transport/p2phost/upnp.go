package p2phost

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
)

const (
	// maxPortAttemptCount bounds the external ports that are requested from one gateway.
	maxPortAttemptCount            = 4
	minRandomPort, randomPortCount = 10_000, 50_000
	upnpRequestTimeout             = 5 * time.Second
)

// upnpGateway is what the connection services of an Internet Gateway Device have in common.
type upnpGateway interface {
	GetNATRSIPStatusCtx(ctx context.Context) (hasRSIP, hasNAT bool, err error)
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string, port uint16, localIP string, isEnabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
}

// upnpMapping does not use libp2p's client, which always requests a random external port.
type upnpMapping struct {
	gateway            upnpGateway
	localIP            string
	port, externalPort uint16
}

func mapByUPnP(ctx context.Context, port, previousPort uint16) (*upnpMapping, error) {
	failure := errors.New("no UPnP gateway maps a port")
	// Some routers answer only a search for the root device.
	for _, target := range []string{
		internetgateway2.URN_WANConnectionDevice_1, internetgateway2.URN_WANConnectionDevice_2,
		"urn:schemas-upnp-org:device:InternetGatewayDevice:1", "upnp:rootdevice",
	} {
		devices, err := searchUPnP(ctx, target)
		failure = errors.Join(failure, err)
		for _, device := range devices {
			for _, gateway := range listGateways(device.root) {
				mapping := &upnpMapping{gateway: gateway, localIP: device.localIP, port: port, externalPort: previousPort}
				if err = mapping.acquirePort(ctx); err == nil {
					return mapping, nil
				}
				failure = errors.Join(failure, err)
			}
		}
	}
	return nil, failure
}

func listGateways(root *goupnp.RootDevice) (gateways []upnpGateway) {
	root.Device.VisitServices(func(service *goupnp.Service) {
		client := goupnp.ServiceClient{SOAPClient: service.NewSOAPClient(), RootDevice: root, Service: service}
		switch service.ServiceType {
		case internetgateway2.URN_WANIPConnection_1:
			gateways = append(gateways, &internetgateway2.WANIPConnection1{ServiceClient: client})
		case internetgateway2.URN_WANIPConnection_2:
			gateways = append(gateways, &internetgateway2.WANIPConnection2{ServiceClient: client})
		case internetgateway2.URN_WANPPPConnection_1:
			gateways = append(gateways, &internetgateway2.WANPPPConnection1{ServiceClient: client})
		}
	})
	return gateways
}

// acquirePort maps externalPort, or a random port if that is 0 or the gateway refuses it.
func (m *upnpMapping) acquirePort(ctx context.Context) error {
	if _, hasNAT, err := m.gateway.GetNATRSIPStatusCtx(ctx); err != nil || !hasNAT {
		return errors.Join(errors.New("the UPnP service reports no NAT"), err)
	}
	if _, err := m.readExternalIP(ctx); err != nil { // A router also lists the services that are not connected.
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		if m.externalPort == 0 || attemptCount > 1 {
			m.externalPort = minRandomPort + rand.N[uint16](randomPortCount)
		}
		var refusal *soap.SOAPFaultError
		if err := m.addMapping(ctx); !errors.As(err, &refusal) || attemptCount == maxPortAttemptCount {
			return err
		}
	}
}

func (m *upnpMapping) addMapping(ctx context.Context) error {
	addLease := func(leaseSeconds uint32) error {
		return m.gateway.AddPortMappingCtx(ctx, "", m.externalPort, "TCP", m.port, m.localIP, true, "pmesh", leaseSeconds)
	}
	var refusal *soap.SOAPFaultError
	err := addLease(uint32(mappingLifetime.Seconds()))
	if errors.As(err, &refusal) { // Some routers grant only permanent leases.
		return addLease(0)
	}
	return err
}

func (m *upnpMapping) readExternalIP(ctx context.Context) (netip.Addr, error) {
	text, err := m.gateway.GetExternalIPAddressCtx(ctx)
	if err != nil {
		return netip.Addr{}, err
	}
	ip, err := netip.ParseAddr(text)
	if err != nil || ip.IsUnspecified() {
		return netip.Addr{}, fmt.Errorf("the UPnP gateway reports the external IP %.80q", text)
	}
	return ip.Unmap(), nil
}

func (m *upnpMapping) RenewAddress() (netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(context.Background(), upnpRequestTimeout)
	defer cancel()
	ip, err := m.readExternalIP(ctx)
	if err == nil {
		err = m.addMapping(ctx)
	}
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(ip, m.externalPort), nil
}

func (m *upnpMapping) RequestPort(externalPort uint16) {
	ctx, cancel := context.WithTimeout(context.Background(), upnpRequestTimeout)
	defer cancel()
	moved := *m
	if moved.externalPort = externalPort; moved.addMapping(ctx) == nil {
		_ = m.Close() // A remaining mapping leads to the listener too.
		*m = moved
	}
}

func (m *upnpMapping) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), upnpRequestTimeout)
	defer cancel()
	return m.gateway.DeletePortMappingCtx(ctx, "", m.externalPort, "TCP")
}
