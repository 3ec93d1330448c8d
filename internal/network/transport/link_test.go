package transport

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMessagesArriveIntactAndInOrder(t *testing.T) {
	a, b := startPeer(t, 0), startPeer(t, 1)
	link := a.connectTo(t, b)
	source := rand.NewChaCha8([32]byte{1})
	data := make([]byte, MaxMessageSize+1000)
	_, _ = source.Read(data)
	sizes := []int{0, 1, idleBufferSize - 3, idleBufferSize, burstBufferSize / 2, burstBufferSize, MaxMessageSize}
	for random := rand.New(source); len(sizes) < 1000; {
		sizes = append(sizes, random.IntN(1<<random.IntN(20)))
	}
	for index, size := range sizes {
		link.Send(ClassControl, data[index:][:size])
		link.Send(ClassBulk, data[index:][:size])
	}
	var receivedCounts [classCount]int
	for range 2 * len(sizes) {
		message := b.receiveMessage(t)
		index := receivedCounts[message.class]
		if !bytes.Equal(data[index:][:sizes[index]], message.data) {
			t.Fatalf("message %d of class %d differs", index, message.class)
		}
		receivedCounts[message.class]++
	}
	testutil.RequireIdentical(t, "queued bulk bytes", 0, link.QueuedBytes(ClassBulk))
}

func TestSimultaneousDialsOpenOneLink(t *testing.T) {
	a, b := startPeer(t, 0), startPeer(t, 1)
	a.learnAddress(t, b)
	b.learnAddress(t, a)
	for round := range int64(200) {
		var links [4]*Link
		var errs [4]error
		var dials sync.WaitGroup
		for index, pair := range [][2]*testPeer{{a, b}, {a, b}, {b, a}, {b, a}} {
			dials.Go(func() {
				time.Sleep(time.Duration(int64(index/2)^round%2) * time.Duration(round) * 20 * time.Microsecond)
				links[index], errs[index] = pair[0].Connect(t.Context(), pair[1].self)
			})
		}
		dials.Wait()
		testutil.RequireNoError(t, errors.Join(errs[:]...))
		testutil.RequireIdentical(t, "same link for each side", true, links[0] == links[1] && links[2] == links[3])
		testutil.RequireIdentical(t, "direction", !links[0].isOutbound, links[2].isOutbound)
		requireDelivery(t, links[0], b)
		requireDelivery(t, links[2], a)
		testutil.RequireIdentical(t, "sessions", 2*(round+1), a.openCount.Load()+b.openCount.Load())
		links[0].Close(nil)
		<-links[0].finished
		<-links[2].finished
	}
}

func TestSlowReceiverBlocksWaitForCapacity(t *testing.T) {
	for class := range Class(classCount) {
		a, b := startPeer(t, 0), startPeer(t, 1)
		link := a.connectTo(t, b)
		const messageCount = 400
		message := make([]byte, 64<<10)
		for range messageCount {
			link.Send(class, message)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		testutil.RequireIdentical(t, "result before the receiver reads", context.DeadlineExceeded, link.WaitForCapacity(ctx, class))
		cancel()
		for range messageCount {
			b.receiveMessage(t)
		}
		testutil.RequireNoError(t, link.WaitForCapacity(t.Context(), class))
		link.Close(nil)
		testutil.RequireIdentical(t, "result on a closed link", errLinkClosed, link.WaitForCapacity(t.Context(), class))
	}
}

func TestCall(t *testing.T) {
	a, b := startPeer(t, 0), startPeer(t, 1)
	a.learnAddress(t, b)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	canceled := make(chan struct{})
	b.HandleCalls("test", func(handlerCtx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
		switch string(request) {
		case "fail":
			return nil, errcode.DiskFull.Errorf("no\x1b space")
		case "block":
			cancel()
			<-handlerCtx.Done()
			close(canceled)
		}
		return append(remote[:], request...), nil
	})
	response, err := a.Call(ctx, b.self, "test", []byte("echo"))
	testutil.RequireNoError(t, err)
	testutil.RequireIdentical(t, "response", string(a.self[:])+"echo", string(response))
	_, err = a.Call(ctx, b.self, "test", []byte("fail"))
	testutil.RequireIdentical(t, "class", errcode.DiskFull, errcode.Classify(err))
	testutil.RequireIdentical(t, "text without control characters", "no  space", err.Error())
	_, err = a.Call(ctx, b.self, "absent", nil)
	testutil.RequireIdentical(t, "class", errcode.NotFound, errcode.Classify(err))
	_, err = a.Call(ctx, b.self, "test", []byte("block"))
	testutil.RequireIdentical(t, "error", context.Canceled, err)
	<-canceled
}

func TestCallsShareOneStreamWhileTheLinkIsNeeded(t *testing.T) {
	a, b := startPeer(t, 0, useManualSweeps), startPeer(t, 1, useManualSweeps)
	link := a.connectTo(t, b)
	b.HandleCalls("test", func(_ context.Context, _ claim.DeviceID, request []byte) ([]byte, error) { return request, nil })
	listCallStreamIDs := func() (ids []string) {
		for _, stream := range b.waitForLink(t, a).conn.GetStreams() {
			if stream.Protocol() == callProtocol {
				ids = append(ids, stream.ID())
			}
		}
		return ids
	}
	_, err := a.Call(t.Context(), b.self, "absent", nil)
	testutil.RequireIdentical(t, "class", errcode.NotFound, errcode.Classify(err))
	firstIDs := listCallStreamIDs()
	testutil.RequireIdentical(t, "call streams", 1, len(firstIDs))
	for index := range byte(100) {
		response, err := a.Call(t.Context(), b.self, "test", []byte{index})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, []byte{index}, response)
	}
	testutil.RequireEqual(t, firstIDs, listCallStreamIDs())
	link.SetNeeded(false)
	a.runSweeps(1)
	waitUntil(t, "the end of the call stream", func() bool { return len(listCallStreamIDs()) == 0 })
}

func TestRequestBeforeThePreviousAnswerCancelsTheCall(t *testing.T) {
	a, b := startPeer(t, 0, useManualSweeps), startPeer(t, 1, useManualSweeps)
	canceled := make(chan struct{})
	b.HandleCalls("test", func(ctx context.Context, _ claim.DeviceID, _ []byte) ([]byte, error) {
		<-ctx.Done()
		close(canceled) // A second call would panic.
		return nil, nil
	})
	stream, err := p2phost.OpenStream(t.Context(), a.connectTo(t, b).conn, callProtocol)
	testutil.RequireNoError(t, err)
	request := codec.AppendBytes(nil, "test")
	_, err = stream.Write(appendPacket(appendPacket(nil, request), request))
	testutil.RequireNoError(t, err)
	<-canceled
}

func TestRedeemInvite(t *testing.T) {
	issuer, other := startPeer(t, 0), startPeer(t, 1)
	issuer.learnAddress(t, other)
	request := InviteRequest{Key: createKey(2), Issuer: issuer.self, Addresses: issuer.ListAddresses(), Directory: t.TempDir()}
	_, err := RedeemInvite(t.Context(), request)
	testutil.RequireIdentical(t, "class", errcode.Unauthorized, errcode.Classify(err))
	request.Payload = make([]byte, maxInviteRequestSize)
	_, err = RedeemInvite(t.Context(), request)
	testutil.RequireIdentical(t, "class", errcode.TooLarge, errcode.Classify(err))

	request.Payload = []byte(validInvite)
	response, err := RedeemInvite(t.Context(), request)
	testutil.RequireNoError(t, err)
	joined := startPeer(t, 2, func(options *Options) { options.Directory = request.Directory })
	testutil.RequireIdentical(t, "response", string(issuer.self[:])+string(joined.self[:]), string(response))
	_, err = joined.Connect(t.Context(), other.self)
	testutil.RequireNoError(t, err)
	testutil.RequireIdentical(t, "sessions of the issuer", 0, issuer.openCount.Load())
}
