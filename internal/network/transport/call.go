package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

// addressSweepCount is the number of sweep intervals for which a call waits for an unknown address.
const addressSweepCount = 4

// ErrCallInterrupted means that the connection closed during a call, which the handler may have received.
var ErrCallInterrupted = errors.New("the link closed during the call")

// CallHandler answers a request of a member. ctx ends when it returns, the caller cancels or the link closes.
// The caller receives the error's text and errcode class.
type CallHandler = func(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error)

// HandleCalls sets the handler of a service. Calls run concurrently.
func (t *Transport) HandleCalls(service string, handler CallHandler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.services[service] = handler
}

// Call connects to device, sends a request to one of its services and returns the response.
func (t *Transport) Call(ctx context.Context, device claim.DeviceID, service string, request []byte) ([]byte, error) {
	t.waitForAddress(ctx, device)
	link, err := t.Connect(ctx, device)
	if err != nil {
		return nil, err
	}
	return link.callOrDetectClose(ctx, service, request)
}

// callOrDetectClose is callService with ErrCallInterrupted.
func (l *Link) callOrDetectClose(ctx context.Context, service string, request []byte) ([]byte, error) {
	response, err := l.callService(ctx, service, request)
	if err != nil && ctx.Err() == nil && l.conn.IsClosed() {
		_ = waitForSignal(ctx, l.ctx.Done()) // The next call must not find this link.
		return nil, fmt.Errorf("%w: %w", ErrCallInterrupted, err)
	}
	return response, err
}

// waitForAddress waits for a limited time until device has a link or an address. The claims of a device
// that has just joined are pushed at once, but its address record moves one hop in each sweep.
func (t *Transport) waitForAddress(ctx context.Context, device claim.DeviceID) {
	ctx, cancel := context.WithTimeout(ctx, addressSweepCount*t.sweeper.interval)
	defer cancel()
	_ = t.links.waitUntil(ctx, device, func(entry *neighbor) bool { // The dial reports a missing address.
		return entry.findLink((*Link).isOpen) != nil || len(t.listDialAddresses(device)) > 0
	})
}

// callService reuses the stream of an earlier call if it can. Opening and closing one takes three times the writes of the call.
func (l *Link) callService(ctx context.Context, service string, request []byte) ([]byte, error) {
	l.callCount.Add(1)
	defer l.callCount.Add(-1)
	l.transport.sweeper.requestSweep()
	request = append(codec.AppendBytes(nil, service), request...)
	if err := cmp.Or(checkMessageSize(uint64(len(request))), context.Cause(ctx)); err != nil {
		return nil, err
	}
	stream := l.idleCallStream.Swap(nil)
	if stream == nil {
		opened, err := p2phost.OpenStream(ctx, l.conn, callProtocol)
		if err != nil {
			return nil, err
		}
		stream = &opened
	}
	result, err := exchangePackets(ctx, *stream, request)
	if err != nil || !l.hasFlag(flagNeeded|flagRelay) || !l.idleCallStream.CompareAndSwap(nil, stream) {
		_ = (*stream).Reset()
	}
	if err != nil {
		return nil, err
	}
	return decodeResult(result)
}

// closeIdleCallStream lets both sides see that no call needs the link.
func (l *Link) closeIdleCallStream() {
	if stream := l.idleCallStream.Swap(nil); stream != nil {
		l.tasks.Go(func() { _ = (*stream).Reset() }) // It may wait for the socket.
	}
}

// exchangePackets sends request and returns the packet that comes back. stream is reusable only after a success.
func exchangePackets(ctx context.Context, stream network.Stream, request []byte) (response []byte, err error) {
	stopReset := context.AfterFunc(ctx, func() { _ = stream.Reset() })
	if _, err = stream.Write(appendPacket(nil, request)); err == nil {
		response, err = readPacket(stream, MaxMessageSize)
	}
	if !stopReset() || err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return response, nil
}

// sendRequest sends one packet on a new stream, and returns the result that comes back.
func sendRequest(ctx context.Context, conn network.Conn, id protocol.ID, request []byte) ([]byte, error) {
	if err := checkMessageSize(uint64(len(request))); err != nil {
		return nil, err
	}
	stream, err := p2phost.OpenStream(ctx, conn, id)
	if err != nil {
		return nil, err
	}
	defer func() { _ = stream.Reset() }()
	result, err := exchangePackets(ctx, stream, request)
	if err != nil {
		return nil, err
	}
	return decodeResult(result)
}

// serveRequests answers up to maxCount requests in turn. It returns once the caller has closed stream, or has sent a
// request before the previous answer.
func (t *Transport) serveRequests(stream network.Stream, maxSize int64, maxCount int, answer CallHandler) {
	ctx, cancel := context.WithCancel(t.ctx)
	var answering sync.WaitGroup
	defer answering.Wait()
	defer stream.Close()
	defer cancel()
	var isHandlerRunning atomic.Bool
	for range maxCount {
		request, err := readPacket(stream, maxSize)
		if isHandlerRunning.Load() {
			return
		}
		if answering.Wait(); err != nil {
			_, _ = stream.Write(appendPacket(nil, encodeResult(nil, err))) // The caller may have gone.
			break
		}
		isHandlerRunning.Store(true)
		answering.Go(func() {
			handlerCtx, cancelHandler := context.WithCancel(ctx)
			defer cancelHandler()
			result := encodeResult(answer(handlerCtx, getRemoteDevice(stream.Conn()), request))
			isHandlerRunning.Store(false)
			_, _ = stream.Write(appendPacket(nil, result)) // The next read fails too.
		})
	}
	_, _ = io.Copy(io.Discard, stream)
}

func (t *Transport) serveCall(stream network.Stream) {
	t.serveRequests(stream, MaxMessageSize, math.MaxInt, func(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
		decoder := codec.NewDecoder(request)
		service := string(decoder.ReadBytes())
		if err := cmp.Or(decoder.Err(), t.checkMember(remote)); err != nil {
			return nil, err
		}
		t.mutex.Lock()
		handler := t.services[service]
		t.mutex.Unlock()
		if handler == nil {
			return nil, errcode.NotFound.Errorf("service %.64q is unknown", service)
		}
		return handler(ctx, remote, decoder.ReadFixed(decoder.Len()))
	})
}
