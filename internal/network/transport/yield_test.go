package transport

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPauseFollowsTheEditsProgressAndEndsItsFlood(t *testing.T) {
	const millisecond = time.Millisecond
	var pause pauseState
	now := time.Now()
	testutil.RequireIdentical(t, "pause after one block", 40*millisecond, pause.extend(40*millisecond, 120*millisecond, now))
	testutil.RequireIdentical(t, "pause after a second block", 80*millisecond, pause.extend(40*millisecond, 115*millisecond, now))
	testutil.RequireIdentical(t, "pause that the edit's rest bounds", 110*millisecond, pause.extend(40*millisecond, 110*millisecond, now))
	testutil.RequireIdentical(t, "report of a neighbor's echo", 0, pause.extend(110*millisecond, 110*millisecond, now.Add(millisecond)))
	testutil.RequireIdentical(t, "pause of a document", maxPause, pause.extend(time.Second, time.Second, now))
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
	receiver.location.updateState(func(state *locationState) { state.profile.UploadRate = 256 << 10 })
	waitUntil(t, "a pause", func() bool {
		bulkLink.Send(ClassBulk, []byte{1})
		receiver.receiveMessage(t)
		editLink.SendContent(make([]byte, 200_000), Priority{Class: ClassEdit, Size: 200_000}, nil)
		receiver.receiveMessage(t)
		return !bulkLink.contentSenders[ClassBulk].queue.GetStatus().PauseEnd.IsZero()
	})
}
