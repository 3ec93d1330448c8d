package transport

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"golang.org/x/time/rate"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// cutDirectPaths makes dials between a and b hang, and returns the proxies towards b and towards a.
func cutDirectPaths(t *testing.T, a, b *testPeer) (towardsB, towardsA *faultProxy) {
	towardsB, towardsA = a.routeThroughProxy(t, b), b.routeThroughProxy(t, a)
	towardsB.isCut.Store(true)
	towardsA.isCut.Store(true)
	return towardsB, towardsA
}

func TestRelayedLinkIsUpgradedByTheOtherSide(t *testing.T) {
	t.Parallel()
	a, b, relay := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2)
	_, towardsA := cutDirectPaths(t, a, b)
	a.connectTo(t, relay)
	relay.learnAddress(t, b) // The relay has no link to b yet.
	link := a.connectTo(t, b)
	testutil.RequireIdentical(t, "path", apitype.PathRelayed, link.Path())
	testutil.RequireIdentical(t, "relay of the dialer", relay.self, link.Relay())
	testutil.RequireIdentical(t, "relay of the listener", relay.self, b.waitForLink(t, a).Relay())
	link.Send(ClassBulk, make([]byte, MaxMessageSize))
	testutil.RequireIdentical(t, "message size", MaxMessageSize, len(b.receiveMessage(t).data))

	towardsA.isCut.Store(false)
	waitUntilClosed(t, link)
	link = a.waitForLink(t, b)
	testutil.RequireIdentical(t, "path", apitype.PathLAN, link.Path())
	requireDelivery(t, link, b)
}

func TestAbsentDevicesShareTheSearchesForARelay(t *testing.T) {
	t.Parallel()
	a, absent, relay := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2)
	a.connectTo(t, relay)
	a.learnAddress(t, absent)
	a.searchLimiter.SetLimit(rate.Inf)
	setAbsent := func(entry *neighbor) { entry.search = relaySearch{firstTime: time.Now().Add(-absenceThreshold)} }
	for index := range searchBurst + 1 {
		a.links.updateNeighbor(absent.self, setAbsent)
		testutil.RequireIdentical(t, "search is allowed", index < searchBurst, len(a.chooseSearchCandidates(absent.self, nil)) > 0)
	}
	a.handleNetworkChange()
	testutil.RequireIdentical(t, "candidates after a network change", 1, len(a.chooseSearchCandidates(absent.self, nil)))
}

func TestDeadRelayIsReplaced(t *testing.T) {
	t.Parallel()
	a, b := startPeer(t, 0), startPeer(t, 1)
	cutDirectPaths(t, a, b)
	for index := range 2 {
		relay := startPeer(t, 2+index)
		a.connectTo(t, relay)
		b.connectTo(t, relay)
		link := a.connectTo(t, b)
		testutil.RequireIdentical(t, "relay", relay.self, link.Relay())
		requireDelivery(t, link, b)
		testutil.RequireNoError(t, relay.Close())
		waitUntilClosed(t, link)
	}
}

func TestRevokedDeviceGetsNoCircuit(t *testing.T) {
	t.Parallel()
	revoked, member, relay := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2)
	cutDirectPaths(t, revoked, member)
	revoked.connectTo(t, relay)
	member.connectTo(t, relay)
	link := revoked.connectTo(t, member)
	relay.revoked.Store(revoked.self, true)
	relay.CloseUnauthorizedLinks()
	waitUntilClosed(t, link)
	waitUntil(t, "all links to close", func() bool { return len(revoked.ListLinks()) == 0 })
	testutil.RequireErrorText(t, "revoked", revoked.callDirect(t.Context(), relay.self, relayService, member.self[:]))
	testutil.RequireErrorText(t, "not a member", member.callDirect(t.Context(), relay.self, relayService, revoked.self[:]))
}

func TestInviteIsForwardedToTheIssuer(t *testing.T) {
	issuer, relay := startPeer(t, 0), startPeer(t, 1)
	issuer.connectTo(t, relay)
	request := InviteRequest{
		Key: createKey(2), Issuer: issuer.self, Directory: t.TempDir(),
		Addresses: []string{fmt.Sprintf("%s@%s", relay.self, relay.host.ListenAddress())},
	}
	_, err := RedeemInvite(t.Context(), request)
	testutil.RequireErrorText(t, "invite has expired", err)
	request.Payload = []byte(validInvite)
	response, err := RedeemInvite(t.Context(), request)
	testutil.RequireNoError(t, err)
	testutil.RequireIdentical(t, "issuer and new device", string(issuer.self[:])+string(request.Key[32:]), string(response))
}

func TestPauseClosesAndRefusesLinks(t *testing.T) {
	a, b := startPeer(t, 0), startPeer(t, 1)
	link := a.connectTo(t, b)
	b.SetPaused(true)
	waitUntilClosed(t, link)
	_, err := a.Connect(t.Context(), b.self)
	testutil.RequireErrorText(t, "refused by the remote device: syncing is paused", err)
	_, err = b.Connect(t.Context(), a.self)
	testutil.RequireIdentical(t, "error", ErrPaused, err)
	b.SetPaused(false)
	requireDelivery(t, a.connectTo(t, b), b)
}

// The limits give a lower bound on the time, which no slow machine can break.
func TestLimitsApplyOutsideTheLAN(t *testing.T) {
	t.Parallel()
	const limit, messageSize = 1 << 20, 512 << 10
	a, b, relay := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2)
	cutDirectPaths(t, a, b)
	lanLink := a.connectTo(t, relay)
	b.connectTo(t, relay)
	link := a.connectTo(t, b)
	for _, test := range []struct {
		peer             *testPeer
		upload, download int64
	}{{a, limit, 0}, {b, 0, limit}, {relay, limit, 0}} {
		test.peer.SetLimits(test.upload, test.download)
		start := time.Now()
		link.Send(ClassBulk, make([]byte, messageSize))
		b.receiveMessage(t)
		if elapsed := time.Since(start); elapsed < 300*time.Millisecond {
			t.Errorf("%d bytes took %s with limits %d and %d", messageSize, elapsed, test.upload, test.download)
		}
		test.peer.SetLimits(0, 0)
	}

	a.SetLimits(10_000, 0) // MaxMessageSize would take half an hour.
	lanLink.Send(ClassBulk, make([]byte, MaxMessageSize))
	relay.receiveMessage(t)
	link.Send(ClassBulk, make([]byte, MaxMessageSize))
	link.Send(ClassControl, nil)
	testutil.RequireIdentical(t, "first class to arrive", ClassControl, b.receiveMessage(t).class)
	a.SetLimits(0, 0)
	testutil.RequireIdentical(t, "class after the limit is lifted", ClassBulk, b.receiveMessage(t).class)
}

func TestRelayKeepsItsKeyAfterAConnectionFromItsClone(t *testing.T) {
	t.Parallel()
	relay, clone, member := startPeer(t, 0), startPeer(t, 0), startPeer(t, 1)
	// The swarm delivers the notifications of one connection in no order, but it holds a read lock
	// during all of them, for which StopNotify waits.
	disconnected := make(chan struct{})
	observer := &network.NotifyBundle{DisconnectedF: func(network.Network, network.Conn) { close(disconnected) }}
	relay.host.Network().Notify(observer)
	conn, err := clone.host.DialDirect(t.Context(), relay.self, []netip.AddrPort{relay.host.ListenAddress()})
	testutil.RequireNoError(t, err)
	waitUntil(t, "the connection", func() bool { return len(relay.host.Network().Conns()) == 1 })
	p2phost.Abort(conn)
	<-disconnected
	relay.host.Network().StopNotify(observer)
	member.connectTo(t, relay)
	testutil.RequireNoError(t, member.host.ReserveRelay(t.Context(), relay.self))
}
