package transport

import (
	"context"
	"net/netip"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const (
	minGatewayBackoff = 10 * time.Second
	maxGatewayBackoff = 30 * time.Minute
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
	mapping, err := t.host.MapPort(ctx)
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
			err = timing.Sleep(ctx, p2phost.MappingRenewalInterval)
		}
	}
	return err
}
