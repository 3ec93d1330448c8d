package transport

import (
	"cmp"
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const (
	minGatewayBackoff = 10 * time.Second
	maxGatewayBackoff = 30 * time.Minute
	// After knownPortTimeout, a substitute for the known port becomes permanent once a link can spread it.
	knownPortTimeout = 10 * time.Minute
	// mappedPortFileName holds the external port that other devices know. Those that were offline since know no other.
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
		if t.loadMappedPort() != 0 { // Other devices may depend on the mapping, and the router may be restarting.
			backoff = min(backoff, p2phost.MappingRenewalInterval)
		}
		_ = timing.Sleep(ctx, backoff)
	}
}

// maintainMapping keeps requesting the port that other devices know while the router grants another one.
func (t *Transport) maintainMapping(ctx context.Context) error {
	savedPort, startTime := t.loadMappedPort(), time.Now()
	mapping, err := t.host.MapPort(ctx, cmp.Or(savedPort, t.options.PublicAddress.Port))
	if err != nil {
		return err
	}
	defer mapping.Close()
	for knownPort := cmp.Or(t.options.PublicAddress.Port, savedPort); err == nil; {
		var address netip.AddrPort
		if address, err = mapping.RenewAddress(); err == nil && knownPort != 0 && address.Port() != knownPort {
			mapping.RequestPort(knownPort)
			address, err = mapping.RenewAddress()
		}
		hasOutsideLink := slices.ContainsFunc(t.ListLinks(), func(link *Link) bool { return link.path != apitype.PathLAN })
		if knownPort == 0 || (hasOutsideLink && time.Since(startTime) > knownPortTimeout) {
			knownPort = address.Port()
		}
		if err == nil && (savedPort == 0 || address.Port() == knownPort) {
			t.saveMappedPort(address.Port()) // It is durable before another device learns it.
		}
		t.location.updateState(func(state *locationState) {
			if ctx.Err() == nil && address != state.mappedAddress {
				state.mappedAddress, state.confirmedAddress = address, netip.AddrPort{}
				t.reachability.requestTest()
			}
		})
		if err == nil {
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
