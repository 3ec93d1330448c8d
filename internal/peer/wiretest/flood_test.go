package wiretest_test

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	// floodSize is well above maxHeapGrowth, so a peer that retains a flood fails.
	floodSize     = 192 << 20
	maxHeapGrowth = 96 << 20
)

func measureLiveHeap() int64 {
	runtime.GC()
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// sendFlood sends floodSize bytes, or until the link closes, and bounds the heap of the whole process.
// Tests that call it must therefore not be parallel.
func sendFlood(t *testing.T, member *wiretest.Member, encode func(index int) []byte) {
	t.Helper()
	const roundCount = 2
	link, initialHeap, growth, index := member.Connect(t), measureLiveHeap(), int64(0), 0
	for range roundCount {
		var flood sync.WaitGroup
		flood.Go(func() {
			for byteCount := 0; byteCount < floodSize/roundCount && link.WaitForCapacity(t.Context(), transport.ClassControl) == nil; index++ {
				message := encode(index)
				link.Send(transport.ClassControl, message)
				byteCount += max(len(message), 512)
			}
		})
		member.RequireReplication()
		flood.Wait()
		growth = max(growth, measureLiveHeap()-initialHeap)
	}
	t.Logf("%d messages grew the heap by %d KiB; link error: %v", index, growth>>10, link.Err())
	if growth > maxHeapGrowth {
		t.Fatalf("expected the heap to grow by at most %d bytes, actual %d", maxHeapGrowth, growth)
	}
}

func TestEndlessMessagesNeedBoundedMemory(t *testing.T) {
	type encoder func(project claim.ProjectID, index int) []byte
	encodeList := func(messageType byte, itemSize int) encoder {
		return func(project claim.ProjectID, index int) []byte {
			return wiretest.EncodeWithProject(messageType, project, testutil.GenerateBytes(index, 4096*itemSize)...)
		}
	}
	encoders := map[string]encoder{
		"announcements":  encodeList(wiretest.TypeAnnounce, claim.RankSize),
		"claim requests": encodeList(wiretest.TypeRequestClaims, blob.RefSize),
		"unknown authors": func(project claim.ProjectID, _ int) []byte {
			return wiretest.EncodePush(signAsNonMember(t, project, strings.Repeat("x", 512<<10)))
		},
		"selections": func(_ claim.ProjectID, index int) []byte {
			return wiretest.EncodeWithProject(wiretest.TypeSelect, claim.ProjectID(testutil.GenerateBytes(index, blob.RefSize)), 1)
		},
		"digests": func(project claim.ProjectID, _ int) []byte {
			return wiretest.EncodeWithProject(wiretest.TypeDigest, project)
		},
		"exchanges": func(_ claim.ProjectID, index int) []byte {
			return wiretest.EncodeWithID(wiretest.TypeExchangeStart, uint64(2*index+1), make([]byte, 64))
		},
		"watches": func(project claim.ProjectID, index int) []byte {
			return wiretest.EncodeWithID(wiretest.TypeWatch, uint64(index), wiretest.EncodeTreeKey(project, tree.Root{Size: int64(index)}), []byte{2, 0})
		},
		"watches of one tree": func(project claim.ProjectID, index int) []byte {
			return wiretest.EncodeWithID(wiretest.TypeWatch, uint64(index%30_000), wiretest.EncodeTreeKey(project, tree.Root{Size: 1}), []byte{2, 0})
		},
		"first blocks of pushes": func(project claim.ProjectID, index int) []byte {
			key, sizeAndIndex := wiretest.EncodeTreeKey(project, tree.Root{Size: int64(index)}), []byte{0x80, 0x80, 0x40, 0, 0, 0, 0}
			return slices.Concat([]byte{wiretest.TypePush}, key, sizeAndIndex, make([]byte, 16<<10))
		},
	}
	for name, encode := range encoders {
		t.Run(name, func(t *testing.T) {
			member := wiretest.NewMember(t)
			sendFlood(t, member, func(index int) []byte { return encode(member.Project, index) })
		})
	}
}

// stopReading blocks the stream of its message until the link closes or the test ends.
func stopReading(t *testing.T) wiretest.Handler {
	return func(link *transport.Link, _ *codec.Decoder) {
		select {
		case <-link.Done():
		case <-t.Context().Done():
		}
	}
}

func TestRequestsWhoseRepliesAreNotReadNeedBoundedMemory(t *testing.T) {
	member, data := wiretest.NewMember(t), testutil.GenerateBytes(1, 60<<10)
	root := tree.ComputeChunkRoot(data)
	pushFile(member, member.Connect(t), "file", root, data)
	member.Target.WaitForFile(member.Project, "file", data)
	member.SetHandler(wiretest.TypeReply, stopReading(t))
	sendFlood(t, member, func(index int) []byte {
		return wiretest.EncodeWithID(wiretest.TypeRequestTree, uint64(index), wiretest.EncodeTreeKey(member.Project, root), []byte{2, 0, 0})
	})
}

// Each selection makes the target send a watch for each of its missing trees.
func TestLinkThatIsNotReadIsClosed(t *testing.T) {
	const missingCount = 500
	member := wiretest.NewMember(t)
	link := member.Connect(t)
	// The author is the neighbor, because the target itself selects the author of a missing tree.
	var bodies []claim.Body
	for index := range missingCount {
		bodies = append(bodies, wiretest.BuildFileBody(member.Project, fmt.Sprint(index), tree.Root{Ref: blob.ComputeRef(fmt.Append(nil, index)), Size: 1 << 20}))
	}
	_, err := member.Neighbor.Replica().CommitLocal(t.Context(), bodies...)
	testutil.RequireNoError(t, err)
	member.WaitForMessages(wiretest.TypeWatch, missingCount)
	member.SetHandler(wiretest.TypeWatch, stopReading(t))
	targetLink, err := member.Target.Transport().Connect(t.Context(), claim.GetDeviceID(member.Key))
	testutil.RequireNoError(t, err)
	for index := range 4000 {
		link.Send(transport.ClassControl, wiretest.EncodeWithProject(wiretest.TypeSelect, member.Project, byte(index%2)))
	}
	testutil.WaitUntil(t, func() error {
		link.Send(transport.ClassControl, wiretest.EncodeWithID(wiretest.TypeUnwatch, 0)) // The link must not close for silence.
		if targetLink.Err() == nil {
			return fmt.Errorf("the link is open with %d queued bytes", targetLink.QueuedBytes(transport.ClassControl))
		}
		return nil
	})
	if limit, actual := 40<<20, targetLink.QueuedBytes(transport.ClassControl); actual > limit {
		t.Fatalf("expected at most %d queued bytes, actual %d; the link closed with: %v", limit, actual, targetLink.Err())
	}
	member.RequireReplication()
}

// An offer creates state for its project, so it is made only for the projects of the target.
func TestWatchInUnknownProjectGetsNoOffer(t *testing.T) {
	t.Parallel()
	member, data, offeredIDs := wiretest.NewMember(t), []byte("text"), make(chan uint64, 2)
	member.Target.PutFile(member.Project, "file", data)
	member.SetHandler(wiretest.TypeOffer, func(_ *transport.Link, decoder *codec.Decoder) { offeredIDs <- decoder.ReadUvarint() })
	link := member.Connect(t)
	for watchID, project := range []claim.ProjectID{{1}, member.Project} {
		sendWatch(link, watchID, project, data)
	}
	member.WaitForMessages(wiretest.TypeOffer, 1)
	testutil.RequireEqual(t, 1, <-offeredIDs)
}

func TestSecondWatchOfATreeReplacesTheFirst(t *testing.T) {
	t.Parallel()
	member, awaited, stored := wiretest.NewMember(t), []byte("awaited"), []byte("stored")
	member.Target.PutFile(member.Project, "stored", stored)
	offeredIDs, link := make(chan uint64, 8), member.Connect(t)
	member.SetHandler(wiretest.TypeOffer, func(_ *transport.Link, decoder *codec.Decoder) { offeredIDs <- decoder.ReadUvarint() })
	for watchID, data := range [][]byte{awaited, awaited, stored} {
		sendWatch(link, watchID, member.Project, data)
	}
	member.WaitForMessages(wiretest.TypeOffer, 1)
	member.Target.PutFile(member.Project, "awaited", awaited)
	member.WaitForMessages(wiretest.TypeOffer, 2)
	testutil.RequireEqual(t, []uint64{2, 1}, []uint64{<-offeredIDs, <-offeredIDs})
}

func sendWatch(link *transport.Link, watchID int, project claim.ProjectID, chunk []byte) {
	link.Send(transport.ClassControl, wiretest.EncodeWithID(wiretest.TypeWatch, uint64(watchID), wiretest.EncodeTreeKey(project, tree.ComputeChunkRoot(chunk)), []byte{2, 0}))
}
