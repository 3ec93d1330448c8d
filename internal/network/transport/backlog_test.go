package transport

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// connectOutsideLAN returns two peers and the link from a to b, to which rate limits apply.
func connectOutsideLAN(t *testing.T) (a, b *testPeer, link *Link) {
	a, b, relay := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2)
	cutDirectPaths(t, a, b)
	a.connectTo(t, relay)
	b.connectTo(t, relay)
	link = a.connectTo(t, b)
	link.SetNeeded(true)
	return a, b, link
}

func TestUnfinishedControlMessageIsProgressAtBothEnds(t *testing.T) {
	t.Parallel()
	a, b, link := connectOutsideLAN(t)
	a.SetLimits(16_000, 0)
	link.Send(ClassControl, make([]byte, MaxMessageSize))
	for _, end := range []*Link{link, b.waitForLink(t, a)} {
		startTime := time.Now()
		waitUntil(t, "progress", func() bool { return end.LastBacklogProgress().After(startTime) })
	}
	a.SetLimits(0, 0)
	testutil.RequireIdentical(t, "message size", MaxMessageSize, len(b.receiveMessage(t).data))
	waitUntil(t, "the last acknowledgment", func() bool {
		return !link.control.isUnacknowledged()
	})
	testutil.RequireNoError(t, link.Err())
}

func TestControlMessagesStayWithinTheDownloadLimit(t *testing.T) {
	t.Parallel()
	const limit, messageSize, messageCount = 20_000, 3000, 1000
	a, b, link := connectOutsideLAN(t)
	reverse := b.waitForLink(t, a)
	b.SetLimits(0, limit)
	requireDelivery(t, reverse, a)
	startTime := time.Now()
	_, initialBytes := reverse.Stats()
	for range messageCount {
		link.Send(ClassControl, make([]byte, messageSize))
	}
	waitUntil(t, "the limit to slow the link", reverse.IsThrottled)
	_, receivedBytes := reverse.Stats()
	if maxBytes := int64(limit * (time.Since(startTime) + 2*controlAdvance).Seconds()); receivedBytes-initialBytes > maxBytes {
		t.Errorf("expected at most %d received bytes, actual %d", maxBytes, receivedBytes-initialBytes)
	}
	link.Ping()
	waitUntil(t, "a ping to overtake the messages", func() bool { return link.hasAnsweredPingAfter(startTime) })
	b.SetLimits(0, 0)
	for range messageCount {
		b.receiveMessage(t)
	}
}
