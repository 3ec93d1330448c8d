package transport

import (
	"net/netip"
	"testing"
	"time"
)

func TestUnknownDeviceThatWasDiscoveredDuringAPauseIsDialedAfterIt(t *testing.T) {
	paused, unknown := startPeer(t, 0), startPeer(t, 1)
	paused.revoked.Store(unknown.self, true) // That makes it a non-member.
	// Discovery ignores loopback addresses, and Linux connects the unspecified address to loopback.
	ip := netip.IPv4Unspecified()
	paused.location.updateState(func(state *locationState) { state.prefixes = []netip.Prefix{netip.PrefixFrom(ip, 32)} })
	paused.SetPaused(true)
	paused.handleDiscovery(unknown.self, []netip.AddrPort{netip.AddrPortFrom(ip, unknown.host.ListenAddress().Port())})
	time.Sleep(100 * time.Millisecond) // The first dial fails meanwhile.
	paused.SetPaused(false)
	waitUntil(t, "a handshake", func() bool { return unknown.verifyCount.Load() > 0 })
}
