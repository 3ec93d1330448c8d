package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEditOvertakesAStartedBulkMessage(t *testing.T) {
	t.Parallel()
	a, b, link := connectOutsideLAN(t)
	a.SetLimits(100_000, 0)
	bulk := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(bulk)
	link.Send(ClassBulk, bulk)
	waitUntil(t, "the first block", func() bool { return link.QueuedBytes(ClassBulk) < len(bulk) })
	link.SendContent(make([]byte, 60_000), Priority{Class: ClassEdit, Size: 30_000_000}, nil)
	link.SendContent(make([]byte, 100), Priority{Class: ClassEdit, Size: 100}, nil)
	testutil.RequireIdentical(t, "first message", 100, len(b.receiveMessage(t).data))
	testutil.RequireIdentical(t, "second message", 60_000, len(b.receiveMessage(t).data))
	a.SetLimits(0, 0)
	testutil.RequireIdentical(t, "bulk message is intact", true, bytes.Equal(bulk, b.receiveMessage(t).data))
}

func TestEachMessageIsDoneOnceWhetherSentCanceledOrDropped(t *testing.T) {
	t.Parallel()
	a, b, link := connectOutsideLAN(t)
	a.SetLimits(100_000, 0)
	var doneCounts [4]atomic.Int64
	send := func(index, size int) (cancel func()) {
		return link.SendContent(make([]byte, size), Priority{Class: ClassBulk}, func() { doneCounts[index].Add(1) })
	}
	cancelStarted := send(0, MaxMessageSize)
	waitUntil(t, "the first block", func() bool { return link.QueuedBytes(ClassBulk) < MaxMessageSize })
	cancelSent := send(1, 10)
	cancelStarted()
	cancelStarted()
	testutil.RequireIdentical(t, "message after the canceled one", 10, len(b.receiveMessage(t).data))
	cancelSent()
	cancelDropped := send(2, MaxMessageSize)
	link.Close(nil)
	<-link.finished
	cancelDropped()
	send(3, 10)
	for index := range doneCounts {
		waitUntil(t, "onDone", func() bool { return doneCounts[index].Load() > 0 })
		testutil.RequireIdentical(t, "calls of onDone", 1, doneCounts[index].Load())
	}
}

func TestMalformedBlockClosesTheLink(t *testing.T) {
	encodeHeader := func(kind uplink.BlockKind, length, id, size uint32) []byte {
		data := binary.BigEndian.AppendUint32(nil, uint32(kind)<<24|length)
		return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, id), size), make([]byte, blockHeaderSize-12)...)
	}
	var manyStarts []byte
	for id := range uint32(2000) {
		manyStarts = append(manyStarts, encodeHeader(uplink.BlockData, 0, id, 1)...)
	}
	tests := map[string]struct {
		data     []byte
		expected error
	}{
		"unknown kind":        {encodeHeader(9, 0, 1, 0), codec.ErrMalformed},
		"block above message": {encodeHeader(uplink.BlockData, 5, 1, 4), codec.ErrMalformed},
		"oversized message":   {encodeHeader(uplink.BlockData, 5, 1, MaxMessageSize+1), errcode.TooLarge},
		"unfinished messages": {manyStarts, codec.ErrMalformed},
	}
	peer := startPeer(t, 0)
	for name, test := range tests {
		faulty := startPeer(t, 1)
		link := faulty.connectTo(t, peer)
		remoteLink := peer.waitForLink(t, faulty)
		// The faulty side must not close the link for acknowledgments of blocks that its queue has not sent.
		link.contentSenders[ClassEdit].queue.Close()
		stream, err := p2phost.OpenStream(t.Context(), link.conn, editProtocol)
		testutil.RequireNoError(t, err)
		_, _ = stream.Write(test.data) // The link may close before the write ends.
		waitUntilClosed(t, remoteLink)
		testutil.RequireIdentical(t, name, true, errors.Is(remoteLink.Err(), test.expected))
	}
}

func TestKeepAliveOfEitherSideStartsHeartbeatsThatNeedNoAnswer(t *testing.T) {
	t.Parallel()
	for side := range 2 {
		a, b := startPeer(t, 0, useManualSweeps), startPeer(t, 1, useManualSweeps)
		ends := []*Link{a.connectTo(t, b), b.waitForLink(t, a)}
		ends[side].KeepAlive()
		waitForHeartbeats := func() (sentBytes int64) {
			for range 3 {
				startTime := time.Now()
				waitUntil(t, "a heartbeat", func() bool { return ends[side].LastHeard().After(startTime) })
			}
			sentBytes, _ = ends[side].Stats()
			return sentBytes
		}
		// The first intervals may include the end of the handshake.
		waitUntil(t, "heartbeats without an answer", func() bool {
			sentBytes := waitForHeartbeats()
			return waitForHeartbeats() == sentBytes
		})
	}
}

func TestProfileReachesNeighborsAndSurvivesARestart(t *testing.T) {
	expected := Profile{Household: 7, UploadRate: 4 << 20, DownloadRate: 16 << 20}
	a, b := startPeer(t, 0, useManualSweeps), startPeer(t, 1, useManualSweeps)
	a.location.updateState(func(state *locationState) { state.profile = expected })
	b.location.updateState(func(state *locationState) { state.profile.Household = expected.Household })
	b.connectTo(t, a)
	testutil.RequireEqual(t, expected, b.GetProfile(a.self))
	testutil.RequireEqual(t, []string{a.self.String()}, []string{b.ListLANDevices()[0].String()})
	testutil.RequireNoError(t, a.Close())
	restarted := startPeer(t, 0, func(options *Options) { options.Directory = a.options.Directory })
	restarted.runSweeps(1)
	testutil.RequireEqual(t, expected, restarted.GetProfile(a.self))
}

func TestHouseholdDependsOnTheSubnetAndTheExternalAddress(t *testing.T) {
	compute := func(local, external string) HouseholdID {
		return computeHousehold(netip.MustParsePrefix(local), netip.MustParseAddr(external))
	}
	home := compute("192.168.1.5/24", "203.0.113.1")
	testutil.RequireIdentical(t, "same router", home, compute("192.168.1.9/24", "203.0.113.1"))
	testutil.RequireIdentical(t, "another router", false, home == compute("192.168.1.5/24", "203.0.113.2"))
	testutil.RequireIdentical(t, "another subnet", false, home == compute("192.168.2.5/24", "203.0.113.1"))
	testutil.RequireIdentical(t, "IPv6 without NAT", compute("2001:db8::1/64", "2001:db8::1"), compute("2001:db8::2/128", "2001:db8::2"))
}
