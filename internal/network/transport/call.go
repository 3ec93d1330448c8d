package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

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

// CallHandler answers a request of a member. ctx ends when the caller cancels or the link closes.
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

func (l *Link) callService(ctx context.Context, service string, request []byte) ([]byte, error) {
	l.callCount.Add(1)
	defer l.callCount.Add(-1)
	l.transport.sweeper.requestSweep()
	return sendRequest(ctx, l.conn, callProtocol, append(codec.AppendBytes(nil, service), request...))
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
	resetStream := func() { _ = stream.Reset() }
	defer resetStream()
	defer context.AfterFunc(ctx, resetStream)()
	if _, err := stream.Write(appendPacket(nil, request)); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	response, err := readResult(stream, MaxMessageSize)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return response, nil
}

// serveRequest answers sendRequest, and returns once the caller has closed the stream.
func (t *Transport) serveRequest(stream network.Stream, maxSize int64, answer CallHandler) {
	defer stream.Close()
	request, err := readPacket(stream, maxSize)
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	t.tasks.Go(func() {
		_, _ = io.Copy(io.Discard, stream)
		cancel()
	})
	var response []byte
	if err == nil {
		response, err = answer(ctx, getRemoteDevice(stream.Conn()), request)
	}
	if _, err := stream.Write(appendPacket(nil, encodeResult(response, err))); err == nil {
		<-ctx.Done()
	}
}

func (t *Transport) serveCall(stream network.Stream) {
	t.serveRequest(stream, MaxMessageSize, func(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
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
