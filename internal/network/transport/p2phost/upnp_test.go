package p2phost

import (
	"context"
	"testing"

	"github.com/huin/goupnp/soap"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// mockGateway maps each external port to the local IP that has it. It grants only permanent leases.
type mockGateway map[uint16]string

func (mockGateway) GetNATRSIPStatusCtx(context.Context) (bool, bool, error) { return false, true, nil }

func (mockGateway) GetExternalIPAddressCtx(context.Context) (string, error) { return "192.0.2.1", nil }

func (g mockGateway) AddPortMappingCtx(_ context.Context, _ string, externalPort uint16, _ string, _ uint16, localIP string, _ bool, _ string, leaseSeconds uint32) error {
	if owner, isMapped := g[externalPort]; leaseSeconds != 0 || (isMapped && owner != localIP) {
		return &soap.SOAPFaultError{}
	}
	g[externalPort] = localIP
	return nil
}

func (g mockGateway) DeletePortMappingCtx(_ context.Context, _ string, externalPort uint16, _ string) error {
	delete(g, externalPort)
	return nil
}

func TestUPnPKeepsThePreviousPortUnlessAnotherDeviceHasIt(t *testing.T) {
	gateway := mockGateway{}
	mapPort := func(previousPort uint16) uint16 {
		mapping := &upnpMapping{gateway: gateway, localIP: "10.0.0.2", port: 7440, externalPort: previousPort}
		testutil.RequireNoError(t, mapping.acquirePort(t.Context()))
		address, err := mapping.RenewAddress()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "10.0.0.2", gateway[address.Port()])
		testutil.RequireNoError(t, mapping.Close())
		return address.Port()
	}
	first := mapPort(0)
	testutil.RequireEqual(t, first, mapPort(first))
	gateway[first] = "10.0.0.3"
	testutil.RequireEqual(t, false, mapPort(first) == first)
	testutil.RequireEqual(t, mockGateway{first: "10.0.0.3"}, gateway)
}

func TestUPnPMovesToARequestedPortOnceItIsFree(t *testing.T) {
	gateway := mockGateway{7440: "10.0.0.3"}
	mapping := &upnpMapping{gateway: gateway, localIP: "10.0.0.2", port: 7440, externalPort: 20_000}
	testutil.RequireNoError(t, mapping.acquirePort(t.Context()))
	mapping.RequestPort(7440)
	testutil.RequireEqual(t, mockGateway{7440: "10.0.0.3", 20_000: "10.0.0.2"}, gateway)
	delete(gateway, 7440)
	mapping.RequestPort(7440)
	testutil.RequireEqual(t, mockGateway{7440: "10.0.0.2"}, gateway)
}
