package transport

import (
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCloneConnectsAfterItsNeighborHasDialedTheOriginal(t *testing.T) {
	listener, clone := startPeer(t, 0), startPeer(t, 1)
	if listener.self.Compare(clone.self) > 0 {
		listener, clone = clone, listener
	}
	// The listener's handshake with the original, which the clone never sees.
	listener.links.updateNeighbor(clone.self, func(entry *neighbor) { entry.isHandshaking = true })
	clone.learnAddress(t, listener)
	var dial errgroup.Group
	dial.Go(func() error {
		_, err := clone.Connect(t.Context(), listener.self)
		return err
	})
	testutil.RequireNoError(t, clone.links.waitUntil(t.Context(), listener.self, func(entry *neighbor) bool {
		return clone.links.sequence > 0 && !entry.isHandshaking
	}))
	listener.links.updateNeighbor(clone.self, func(entry *neighbor) { entry.isHandshaking = false })
	testutil.RequireNoError(t, dial.Wait())
	requireDelivery(t, clone.waitForLink(t, listener), listener)
}

func TestRestartedPeerThatAnswersAPingIsNotAClone(t *testing.T) {
	before, neighbor := startPeer(t, 0), startPeer(t, 1, useManualSweeps)
	proxy := before.routeThroughProxy(t, neighbor)
	before.connectTo(t, neighbor)
	staleLink := neighbor.waitForLink(t, before)
	proxy.isCut.Store(true)
	testutil.RequireNoError(t, before.Close())

	after := startPeer(t, 0, useManualSweeps)
	outboundLink := after.connectTo(t, neighbor)
	link := neighbor.waitForLink(t, after)
	probeTime := link.getProbeTime()
	link.Ping()
	waitUntil(t, "the pong", func() bool { return link.getProbeTime().After(probeTime) })
	requireDelivery(t, outboundLink, neighbor)
	testutil.RequireIdentical(t, "whether the stale link is open", true, staleLink.isOpen())
	testutil.RequireIdentical(t, "clone count", 0, len(neighbor.ListClonedDevices()))
}
