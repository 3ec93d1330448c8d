package transport

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReportIsAcceptedOnceAndSentOnlyToDevicesThatItHasNotReached(t *testing.T) {
	t.Parallel()
	peer, reached, other := startPeer(t, 0, useManualSweeps), startPeer(t, 1, useManualSweeps), startPeer(t, 2, useManualSweeps)
	reachedLink, otherLink := peer.connectTo(t, reached), peer.connectTo(t, other)
	peer.reportFlood.lanLinks = []*Link{reachedLink, otherLink}
	// A frame that the remote cannot decode closes its link, which shows where the report went.
	report := floodedReport{direction: directionDown + 1, sequence: 7, reached: [][reachedPrefixSize]byte{reached.reportFlood.self}}
	testutil.RequireIdentical(t, "first copy is new", true, peer.reportFlood.forwardReport(report))
	testutil.RequireIdentical(t, "second copy is new", false, peer.reportFlood.forwardReport(report))
	waitUntilClosed(t, otherLink)
	requireDelivery(t, reachedLink, reached)
}

func TestReportsAndBlockHeadersSurviveEncoding(t *testing.T) {
	const millisecond = time.Millisecond
	report := uplink.Report{Pause: uplink.Pause{Duration: 30 * millisecond, Slack: -time.Second}, Origin: 1 << 60, LinkCount: 3, Size: 70_000, Age: 90 * millisecond, QueueDelay: 4 * millisecond, Clock: time.Hour}
	flooded := floodedReport{Report: report, direction: directionDown, sequence: 9, reached: [][reachedPrefixSize]byte{{1, 2, 3, 4}}}
	decodedReport, err := decodeFloodedReport(flooded.encode())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, flooded, decodedReport)
	progress := uplink.Progress{Size: 3, SendClock: 1000 * time.Hour, SenderDelay: 9 * millisecond, RemainingSize: 5 << 10, Slack: -20 * millisecond}
	block := uplink.Block{Kind: uplink.BlockData, Message: &uplink.Message{ID: 8, Data: make([]byte, 10)}, Data: make([]byte, 3), Progress: progress, IsAckDelayed: true}
	expected := blockHeader{isAckDelayed: true, kind: uplink.BlockData, id: 8, messageSize: 10, Progress: progress}
	status := uplink.DownlinkStatus{SourceCount: 2, Rate: 3 << 20, RecentRate: 1 << 20, IsFull: true, PauseDelay: 75 * millisecond}
	ack := uplink.Ack{BlockCount: 5, Clock: time.Hour, HoldTime: millisecond, Downlink: status}
	class, decoded, err := decodeBlockAck(encodeBlockAck(ClassBulk, ack))
	testutil.RequireNoError(t, err)
	testutil.RequireIdentical(t, "class", ClassBulk, class)
	testutil.RequireIdentical(t, "acknowledgment", ack, decoded)
	testutil.RequireIdentical(t, "header", expected, decodeBlockHeader((*[blockHeaderSize]byte)(appendBlockHeader(nil, block))))
}

func TestReceivedEditPausesTheBulkDataOfAnotherSource(t *testing.T) {
	t.Parallel()
	_, receiver, editLink := connectOutsideLAN(t)
	source := startPeer(t, 3)
	cutDirectPaths(t, source, receiver)
	source.learnAddress(t, receiver)
	relay := receiver.links.findLink(editLink.Relay(), (*Link).isOpen)
	testutil.RequireNoError(t, source.gossip.mergeRecords(nil, receiver.book.EncodeRecords(relay.remote)))
	relayLink, err := source.Connect(t.Context(), relay.remote)
	testutil.RequireNoError(t, err)
	relayLink.SetNeeded(true)
	bulkLink := source.connectTo(t, receiver)
	// Another device on the LAN has filled the downlink for a second.
	var origin uint64
	waitUntil(t, "a measured rate", func() bool {
		const clock = 30 * time.Millisecond
		origin++
		receiver.downlink.HandleReport(uplink.Report{Origin: origin, Size: 1})
		time.Sleep(clock) // Only a later report shows that the first was prompt.
		receiver.downlink.HandleReport(uplink.Report{Origin: origin, Clock: clock, Size: 1, Age: time.Second})
		receiver.downlink.HandleReport(uplink.Report{Origin: origin, Clock: clock, Size: 1 << 20, Age: time.Second / 2, QueueDelay: time.Second})
		return receiver.downlink.GetMeasuredRate() > 1000
	})
	waitUntil(t, "a pause", func() bool {
		bulkLink.Send(ClassBulk, []byte{1})
		receiver.receiveMessage(t)
		editLink.SendContent(make([]byte, 200_000), Priority{Class: ClassEdit, Size: 200_000}, nil)
		receiver.receiveMessage(t)
		return !bulkLink.contentSenders[ClassBulk].queue.GetStatus().PauseEnd.IsZero()
	})
}
