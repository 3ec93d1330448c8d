package transport

import (
	"strings"
	"testing"
)

func TestInboundLinksAreLimitedAndOutboundLinksAreNot(t *testing.T) {
	listener := startPeer(t, 0, func(options *Options) { options.maxInboundCount = 1 })
	first, second, third := startPeer(t, 1), startPeer(t, 2), startPeer(t, 3)
	first.connectTo(t, listener).SetNeeded(true)
	accepted := listener.waitForLink(t, first)

	second.learnAddress(t, listener)
	if _, err := second.Connect(t.Context(), listener.self); err == nil || !strings.Contains(err.Error(), "limit of 1 inbound links") {
		t.Fatalf("expected a refusal that names the limit, actual %v", err)
	}
	requireDelivery(t, listener.connectTo(t, third), third)

	accepted.Close(errUnneeded)
	requireDelivery(t, second.connectTo(t, listener), listener)
}
