package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

// Bulk blocks of both directions share one stream, which the link's dialer opens for the first bulk message of either
// side. Outside the LAN it gets a TCP connection of its own if possible. TCP takes the rate to which the scheduler
// holds bulk data for the path's, and would hold edits on the same connection to it. A lost bulk packet would also
// stall the claims and edits behind it. journal/link-controller.md has the measurements.

// bulkDialTimeout bounds the attempt at a second connection, after which the stream opens on the link's own.
const bulkDialTimeout = 4 * time.Second

var errSecondStream = errors.New("the remote device opened a second stream of one class")

// requestBulkStream has the bulk stream opened, unless that has begun.
func (l *Link) requestBulkStream() {
	switch {
	case l.isBulkRequested.Load() || l.isBulkRequested.Swap(true):
	case l.isOutbound:
		l.tasks.Go(l.runBulkStream)
	default:
		l.sendFrame(frameBulkRequest, nil)
	}
}

func (l *Link) runBulkStream() {
	l.Ping() // It closes a dead link sooner than the timeouts below.
	stream, err := l.dialBulkStream()
	if err != nil {
		stream, err = l.openBulkStream(l.ctx, l.conn)
	}
	if err != nil {
		l.Close(fmt.Errorf("open the bulk stream: %w", err))
		return
	}
	l.useBulkStream(stream)
}

// dialBulkStream opens the stream on a second connection to the address of the first. A hole-punched address admits none.
func (l *Link) dialBulkStream() (network.Stream, error) {
	location := l.transport.book.Lookup(l.remote)
	acceptsDials := len(location.Relays) == 0 || slices.Contains(location.Addresses, l.RemoteAddress())
	if !l.IsSlow() || !l.isDirect() || !acceptsDials {
		return nil, errSkipped
	}
	ctx, cancel := context.WithTimeout(l.ctx, bulkDialTimeout+4*l.RoundTrip())
	defer cancel()
	conn, err := l.transport.host.DialDirect(ctx, l.remote, []netip.AddrPort{l.RemoteAddress()})
	if err != nil {
		return nil, err
	}
	stream, err := l.openBulkStream(ctx, conn)
	if err != nil {
		p2phost.Abort(conn)
	}
	return stream, err
}

// openBulkStream names the link by this process's instance id, and waits for the listener's consent.
func (l *Link) openBulkStream(ctx context.Context, conn network.Conn) (network.Stream, error) {
	stream, err := p2phost.OpenStream(ctx, conn, bulkProtocol)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = stream.Reset() })
	if _, err = stream.Write(binary.BigEndian.AppendUint64(nil, l.transport.instance)); err == nil {
		_, err = io.ReadFull(stream, make([]byte, 1))
	}
	if !stop() {
		return nil, context.Cause(ctx)
	}
	return stream, err
}

// acceptBulkStream may run on a connection that is not admitted. TLS has shown that its device is that of the link.
func (t *Transport) acceptBulkStream(stream network.Stream) {
	link, err := t.findBulkLink(stream)
	if err == nil && link.hasBulkStream.Swap(true) {
		err = errSecondStream
	}
	if err == nil {
		_ = stream.SetDeadline(time.Time{})
		link.isBulkRequested.Store(true)
		_, _ = stream.Write([]byte{0}) // The first read reports a failure.
		if link.tasks.Go(func() { link.useBulkStream(stream) }) {
			return
		}
	}
	t.options.Logger.Debug("bulk stream is refused", "device", getRemoteDevice(stream.Conn()), "error", err)
	p2phost.Abort(stream.Conn())
}

func (t *Transport) findBulkLink(stream network.Stream) (*Link, error) {
	_ = stream.SetDeadline(time.Now().Add(p2phost.HandshakeTimeout))
	request := make([]byte, 8)
	if _, err := io.ReadFull(stream, request); err != nil {
		return nil, err
	}
	device, instance := getRemoteDevice(stream.Conn()), codec.NewDecoder(request).ReadUint64()
	if err := t.checkMember(device); err != nil {
		return nil, err
	}
	// The dialer's link opens before the listener has read its verdict.
	ctx, cancel := context.WithTimeout(t.ctx, p2phost.HandshakeTimeout)
	defer cancel()
	return t.links.waitForLink(ctx, device, func(link *Link) bool { return !link.isOutbound && link.remoteInstance == instance })
}

// useBulkStream starts to send on stream, and reads it until the link closes.
func (l *Link) useBulkStream(stream network.Stream) {
	if conn := stream.Conn(); conn != l.conn {
		p2phost.GetSocket(conn).Admit()
		p2phost.GetSocket(conn).PrepareForWAN()
		l.bulkConn.Store(&conn)
		context.AfterFunc(l.ctx, func() { p2phost.Abort(conn) })
	}
	l.contentSenders[ClassBulk].stream = stream
	l.contentSenders[ClassBulk].queue.Start()
	l.contentReceivers[ClassBulk].readStream(stream)
}

// listConns returns the link's connection, and that of its bulk stream if it has its own.
func (l *Link) listConns() []network.Conn {
	if conn := l.bulkConn.Load(); conn != nil {
		return []network.Conn{l.conn, *conn}
	}
	return []network.Conn{l.conn}
}

// Stats returns the bytes sent and received on the link's connections, TLS overhead included.
func (l *Link) Stats() (sentBytes, receivedBytes int64) {
	sentBytes, receivedBytes = l.socket.CountBytes()
	if conn := l.bulkConn.Load(); conn != nil {
		bulkSent, bulkReceived := p2phost.GetSocket(*conn).CountBytes()
		sentBytes, receivedBytes = sentBytes+bulkSent, receivedBytes+bulkReceived
	}
	return sentBytes, receivedBytes
}
