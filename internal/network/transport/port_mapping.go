package transport

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const (
	minGatewayBackoff = 10 * time.Second
	maxGatewayBackoff = 30 * time.Minute
	// mappedPortFileName holds the external port that was granted last. Devices that were offline since know no other.
	mappedPortFileName = "mapped-port"
)

// runPortMapping asks the router, by UPnP or NAT-PMP, to forward a port until ctx ends.
func (t *Transport) runPortMapping(ctx context.Context) {
	if !t.options.EnablePortMapping || !t.host.ListenAddress().Addr().IsUnspecified() || t.location.hasPublicIPv4() {
		return
	}
	// The previous run must have removed its mapping, which has the same port.
	t.portMappingMutex.Lock()
	defer t.portMappingMutex.Unlock()
	for backoff := minGatewayBackoff; ctx.Err() == nil; backoff = min(2*backoff, maxGatewayBackoff) {
		if err := t.maintainMapping(ctx); err != nil {
			t.options.Logger.Debug("the router does not map a port", "error", err)
		}
		_ = timing.Sleep(ctx, backoff)
	}
}

func (t *Transport) maintainMapping(ctx context.Context) error {
	mapping, err := t.host.MapPort(ctx, t.loadMappedPort())
	if err != nil {
		return err
	}
	defer mapping.Close()
	for err == nil {
		var address netip.AddrPort
		address, err = mapping.RenewAddress()
		t.location.updateState(func(state *locationState) {
			if ctx.Err() == nil && address != state.mappedAddress {
				state.mappedAddress, state.confirmedAddress = address, netip.AddrPort{}
				t.reachability.requestTest()
			}
		})
		if err == nil {
			t.saveMappedPort(address.Port())
			err = timing.Sleep(ctx, p2phost.MappingRenewalInterval)
		}
	}
	return err
}

// loadMappedPort returns 0 if the file is absent or damaged.
func (t *Transport) loadMappedPort() uint16 {
	data, _ := os.ReadFile(filepath.Join(t.options.Directory, mappedPortFileName))
	port, err := strconv.ParseUint(string(data), 10, 16)
	if err != nil {
		return 0
	}
	return uint16(port)
}

func (t *Transport) saveMappedPort(port uint16) {
	if port == t.loadMappedPort() {
		return
	}
	if err := atomicfile.Write(filepath.Join(t.options.Directory, mappedPortFileName), strconv.AppendUint(nil, uint64(port), 10)); err != nil {
		t.options.Logger.Warn("saving the mapped port failed; it may change at the next start", "port", port, "error", err)
	}
}
