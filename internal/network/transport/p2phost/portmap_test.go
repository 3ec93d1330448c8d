package p2phost

import (
	"testing"

	natpmp "github.com/jackpal/go-nat-pmp"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// mockNATPMPGateway grants a request for freePort, and otherwise a port that it has not granted before.
type mockNATPMPGateway struct {
	externalPorts      map[int]uint16
	freePort, lastPort uint16
}

func (*mockNATPMPGateway) GetExternalAddress() (*natpmp.GetExternalAddressResult, error) {
	return &natpmp.GetExternalAddressResult{ExternalIPAddress: [4]byte{192, 0, 2, 1}}, nil
}

func (g *mockNATPMPGateway) AddPortMapping(_ string, port, externalPort, lifetime int) (*natpmp.AddPortMappingResult, error) {
	switch {
	case lifetime == 0:
		delete(g.externalPorts, port)
	case g.externalPorts[port] != 0:
	case externalPort == int(g.freePort):
		g.externalPorts[port] = g.freePort
	default:
		g.lastPort++
		g.externalPorts[port] = g.lastPort
	}
	return &natpmp.AddPortMappingResult{MappedExternalPort: g.externalPorts[port]}, nil
}

func TestNATPMPKeepsItsMappingUntilTheRequestedPortIsFree(t *testing.T) {
	const port, knownPort, substitutePort = 7440, 5000, 6001
	gateway := &mockNATPMPGateway{externalPorts: map[int]uint16{port: substitutePort}, lastPort: substitutePort}
	mapping := &natPMPMapping{client: gateway, port: port, externalPort: substitutePort}
	for _, expected := range []uint16{substitutePort, knownPort} {
		mapping.RequestPort(knownPort)
		address, err := mapping.RenewAddress()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expected, address.Port())
		testutil.RequireEqual(t, map[int]uint16{port: expected}, gateway.externalPorts)
		gateway.freePort = knownPort
	}
}
