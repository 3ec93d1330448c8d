package transport

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// useManualSweeps leaves the sweeps to the test.
func useManualSweeps(options *Options) { options.sweepInterval = time.Hour }

func (p *testPeer) runSweeps(count int) {
	p.sweepMutex.Lock()
	defer p.sweepMutex.Unlock()
	for range count {
		p.sweeper.sweepLinks(0)
	}
}

// sweepAndWaitForAck sweeps the receiver, and the sender once that has made bytes arrive.
func sweepAndWaitForAck(t *testing.T, sender *testPeer, link *Link, receiver *testPeer) {
	t.Helper()
	_, before := link.Stats()
	waitUntil(t, "an acknowledgment", func() bool {
		receiver.runSweeps(1)
		_, after := link.Stats()
		return after > before
	})
	sender.runSweeps(1)
}

// startPeerWithSuspendedSweeps returns a peer whose fast sweeps start with resumeSweeps. Earlier, they
// would take a scheduling delay of 150 ms for silence.
func startPeerWithSuspendedSweeps(t *testing.T, keyIndex int) *testPeer {
	peer := newPeer(t, keyIndex, useFastSweeps)
	peer.sweeper.isRequested.Store(true)
	peer.sweeper.timer.Stop()
	testutil.RequireNoError(t, peer.Start(peer))
	return peer
}

func (p *testPeer) resumeSweeps() { p.sweeper.scheduleSweep(fastSweepInterval) }

func TestSilentLinkCloses(t *testing.T) {
	triggers := map[string]func(*Link){
		"control message": func(link *Link) { link.Send(ClassControl, []byte{1}) },
		"bulk message":    func(link *Link) { link.Send(ClassBulk, []byte{1}) },
		"call":            func(link *Link) { _, _ = link.callService(context.Background(), "test", nil) },
		"heartbeats":      (*Link).KeepAlive,
		"idle probe":      func(*Link) {},
	}
	for name, trigger := range triggers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := startPeerWithSuspendedSweeps(t, 0), startPeerWithSuspendedSweeps(t, 1)
			proxy := a.routeThroughProxy(t, b)
			link := a.connectTo(t, b)
			requireDelivery(t, link, b)
			requireDelivery(t, b.waitForLink(t, a), a)
			proxy.isCut.Store(true)
			a.resumeSweeps()
			b.resumeSweeps()
			trigger(link)
			waitUntilClosed(t, link)
			testutil.RequireIdentical(t, "closed for silence", true, errors.Is(link.Err(), errNoResponse))
		})
	}
}

func TestLateSweepsDoNotCountAsSilence(t *testing.T) {
	a, b := startPeer(t, 0, useManualSweeps), startPeer(t, 1, useManualSweeps)
	proxy := a.routeThroughProxy(t, b)
	link := a.connectTo(t, b)
	requireDelivery(t, b.waitForLink(t, a), a)
	proxy.isCut.Store(true)
	link.Send(ClassControl, []byte{1})
	for range 100 {
		a.sweeper.sweepLinks(time.Hour)
	}
	testutil.RequireNoError(t, link.Err())
	a.runSweeps(2 * (silentSweepLimit + 1))
	testutil.RequireIdentical(t, "closed for silence", true, errors.Is(link.Err(), errNoResponse))
}

func TestSlowUplinkIsNotSilence(t *testing.T) {
	a, b := startPeer(t, 0, useManualSweeps), startPeer(t, 1, useManualSweeps)
	proxy := a.routeThroughProxy(t, b)
	link := a.connectTo(t, b)
	requireDelivery(t, link, b)
	proxy.chunkDelay.Store(int64(100 * time.Millisecond))
	link.Send(ClassBulk, make([]byte, 4<<20))
	for range 2 * silentSweepLimit { // These sweeps pass inside the first yamux frame.
		sweepAndWaitForAck(t, a, link, b)
	}
	proxy.chunkDelay.Store(0)
	testutil.RequireIdentical(t, "message size", 4<<20, len(b.receiveMessage(t).data))
}

func TestBlockedSessionIsNotSilence(t *testing.T) {
	a, b := startPeer(t, 0, useManualSweeps), startPeer(t, 1, useManualSweeps)
	link := a.connectTo(t, b)
	requireDelivery(t, link, b)
	for range 2 * cap(b.messages) {
		link.Send(ClassControl, make([]byte, 64<<10))
	}
	for range 3 * silentSweepLimit {
		sweepAndWaitForAck(t, a, link, b)
	}
	testutil.RequireNoError(t, link.Err())
}

func TestLinkThatTakesNoContentClosesAndReleasesItsMessages(t *testing.T) {
	a, b := startPeer(t, 0, useManualSweeps), startPeer(t, 1, useManualSweeps)
	link := a.connectTo(t, b)
	requireDelivery(t, link, b)
	for range 2 * cap(b.messages) {
		link.Send(ClassEdit, []byte{1})
	}
	done := make(chan struct{})
	link.SendContent(make([]byte, MaxMessageSize), Priority{Class: ClassEdit}, func() { close(done) })
	waitUntil(t, "the session to block", func() bool {
		b.runSweeps(1)
		return link.contentSenders[ClassEdit].queue.GetStatus().AckedBlockCount > int64(cap(b.messages))
	})
	for range blockedSweepLimit {
		sweepAndWaitForAck(t, a, link, b)
	}
	testutil.RequireNoError(t, link.Err())
	a.runSweeps(2)
	testutil.RequireIdentical(t, "closed as blocked", true, errors.Is(link.Err(), errBlocked))
	<-done
}

func TestLinkClosesOnceNeitherSideNeedsIt(t *testing.T) {
	a, b := startPeer(t, 0, useManualSweeps), startPeer(t, 1, useManualSweeps)
	link := a.connectTo(t, b)
	remoteLink := b.waitForLink(t, a)
	requireDelivery(t, link, b)
	b.runSweeps(2 * unneededSweepLimit)
	testutil.RequireNoError(t, remoteLink.Err())

	link.SetNeeded(false)
	requireDelivery(t, link, b)
	b.HandleCalls("sweep", func(context.Context, claim.DeviceID, []byte) ([]byte, error) {
		b.runSweeps(2 * unneededSweepLimit)
		return nil, remoteLink.Err()
	})
	_, err := a.Call(t.Context(), b.self, "sweep", nil)
	testutil.RequireNoError(t, err)
	waitUntil(t, "the link to close", func() bool {
		b.runSweeps(1)
		return !remoteLink.isOpen()
	})
	testutil.RequireIdentical(t, "cause", errUnneeded, remoteLink.Err())
}

func TestClockOffset(t *testing.T) {
	const offset = 365 * 24 * time.Hour
	a := startPeer(t, 0)
	b := startPeer(t, 1, func(options *Options) { options.Now = func() time.Time { return time.Now().Add(offset) } })
	link := a.connectTo(t, b)
	testutil.RequireIdentical(t, "offset from the handshake", offset, link.ClockOffset().Round(time.Hour))
	link.Ping()
	requireDelivery(t, link, b)
	testutil.RequireIdentical(t, "offset from a ping", -offset, b.waitForLink(t, a).ClockOffset().Round(time.Hour))
}

func TestCloneIsReportedAndKeepsItsLink(t *testing.T) {
	original, clone := startPeer(t, 0), startPeer(t, 0)
	shared, other := startPeer(t, 1), startPeer(t, 2)
	original.connectTo(t, other)
	originalLink, cloneLink := original.connectTo(t, shared), clone.connectTo(t, shared)
	for _, peer := range []*testPeer{original, clone, shared, other} {
		waitUntil(t, "the clone report", func() bool { return slices.Equal(peer.ListClonedDevices(), []claim.DeviceID{original.self}) })
	}
	requireDelivery(t, originalLink, shared)
	requireDelivery(t, cloneLink, shared)
	requireDelivery(t, shared.waitForLink(t, original), original)
	requireDelivery(t, shared.waitForLink(t, clone), clone)
}

func TestRestartBehindSilentLinkIsNotAClone(t *testing.T) {
	before, neighbor := startPeer(t, 0), startPeer(t, 1)
	proxy := before.routeThroughProxy(t, neighbor)
	before.connectTo(t, neighbor)
	staleLink := neighbor.waitForLink(t, before)
	proxy.isCut.Store(true)
	testutil.RequireNoError(t, before.Close())

	link := startPeer(t, 0).connectTo(t, neighbor)
	waitUntilClosed(t, staleLink)
	requireDelivery(t, link, neighbor)
	testutil.RequireIdentical(t, "clone count", 0, len(neighbor.ListClonedDevices()))
}

func TestFalseAlarmLengthensTheTimeoutForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var alarms falseAlarms
		slow, dead, restarted := &Link{remoteInstance: 1}, &Link{remoteInstance: 2}, &Link{remoteInstance: 3}
		alarms.recordTimeout(dead)
		alarms.recordNewLink(restarted)
		time.Sleep(falseAlarmDelay + time.Second)
		alarms.recordNewLink(dead)
		testutil.RequireIdentical(t, "after a restart and an outage", 0, alarms.countExtraSweeps())
		for range 10 {
			alarms.recordTimeout(slow)
			alarms.recordNewLink(slow)
		}
		testutil.RequireIdentical(t, "after false alarms", maxFalseAlarmSweeps, alarms.countExtraSweeps())
		time.Sleep(5 * falseAlarmHalfLife)
		testutil.RequireIdentical(t, "later", 0, alarms.countExtraSweeps())
	})
}
