package transport

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const interfacePollInterval = 2 * time.Second

var errNetworkChanged = errors.New("the local network changed")

// monitorNetwork restarts mDNS and port mapping, and repairs the links, whenever the interfaces
// change or the machine wakes. It does not run on loopback.
func (t *Transport) monitorNetwork() {
	for t.ctx.Err() == nil {
		ctx, cancel := context.WithCancel(t.ctx)
		t.tasks.Go(func() { t.runMDNS(ctx) })
		t.tasks.Go(func() { t.runPortMapping(ctx) })
		prefixes, hasChanged := t.waitForNetworkChange()
		cancel()
		if hasChanged {
			t.applyInterfaces(prefixes)
		}
	}
}

// waitForNetworkChange returns the current interface addresses, or false once the transport closes.
func (t *Transport) waitForNetworkChange() (prefixes []netip.Prefix, hasChanged bool) {
	if !t.host.ListenAddress().Addr().IsUnspecified() {
		<-t.ctx.Done() // A listener on one IP cannot use another network.
	}
	for {
		deadline := time.Now().Add(interfacePollInterval)
		if timing.Sleep(t.ctx, interfacePollInterval) != nil {
			return nil, false
		}
		// The listing can wait seconds for a lock of the kernel, while other programs change interfaces.
		hasSlept := measureLateness(deadline) > wakeThreshold
		prefixes, err := t.listInterfacePrefixes()
		if err == nil && (hasSlept || !slices.Equal(prefixes, t.location.getState().prefixes)) {
			return prefixes, true
		}
	}
}

func (t *Transport) applyInterfaces(prefixes []netip.Prefix) {
	t.location.updateState(func(state *locationState) {
		if !slices.Equal(prefixes, state.prefixes) {
			*state = locationState{prefixes: prefixes, relays: state.relays, reportedEndpoint: state.reportedEndpoint, profile: state.profile}
		}
	})
	t.discovered.clearAddresses()
	t.networkChangeCount.Add(1)
	for _, link := range t.ListLinks() {
		ip := link.socket.LocalAddress().Addr()
		isRemoved := ip.IsValid() && !ip.IsLoopback() && !needsZone(ip) && !slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Addr() == ip })
		// A link that opened on the new LAN before this poll has the wrong path, and so has rate limits.
		if isRemoved || link.path != t.location.classifyPath(link.RemoteAddress().Addr()) {
			link.Close(errNetworkChanged)
		} else {
			link.requestPathSearch()
		}
	}
	t.reachability.requestTest()
	t.handleNetworkChange()
}
