package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

// Class is the priority of a message. Messages of one class arrive in order.
type Class uint8

const (
	// ClassControl is for claims, requests and small content. It is sent at once.
	ClassControl Class = iota
	// ClassBulk is for large content. It is paced, so that it delays the control class little.
	ClassBulk

	classCount = 2
)

var (
	errLinkClosed = errors.New("link is closed")
	errReplaced   = errors.New("link is replaced by a newer one")
)

// Link is an authenticated connection to one process of a member. It is safe for concurrent use.
type Link struct {
	transport      *Transport
	conn           network.Conn
	socket         *p2phost.Socket
	remote         claim.DeviceID
	remoteInstance uint64
	remoteSequence uint64
	isOutbound     bool
	path           apitype.Path
	// isInSubnet is set if the remote is another machine in a subnet of this one.
	isInSubnet bool
	openTime   time.Time
	features   []string
	// observedAddress is this device's address as the remote device sees it.
	observedAddress netip.AddrPort
	// upgradeSignal makes a relayed link try a direct path now.
	upgradeSignal              workqueue.Signal
	uploadLimit, downloadLimit *rateLimit

	session     Session
	senders     [classCount]sender
	receivers   [classCount]receiver
	isAckForced atomic.Bool
	callCount   atomic.Int64
	// The next three are durations.
	roundTrip, minRoundTrip, clockOffset atomic.Int64
	// The next two are nanoseconds since the link opened.
	lastBacklogProgress, throttleExpiry atomic.Int64
	// receiveWindow is the last value of announceReceiveWindow.
	receiveWindow atomic.Int64

	ctx      context.Context
	cancel   context.CancelCauseFunc
	tasks    *workqueue.Group
	finished chan struct{} // Closed after Session.Close.
	liveness livenessState // Belongs to the sweeper.

	mutex                   sync.Mutex // Taken before a sender's mutex.
	localFlags, remoteFlags linkFlags
	hasStartedExchange      bool
	rates                   rateSample
	pingTime                time.Time // When the unanswered ping was sent, or zero.
	answeredPingTime        time.Time // When the last answered ping was sent.
	probeTime               time.Time // When the last ping or pong arrived.
}

func newLink(h *handshake) *Link {
	l := &Link{
		transport: h.transport, conn: h.stream.Conn(), socket: h.socket, remote: h.device,
		remoteInstance: h.remoteHello.instance, remoteSequence: h.accepted.sequence, isOutbound: h.isOutbound,
		path: h.path, openTime: time.Now(), observedAddress: h.remoteHello.observedAddress,
		tasks: workqueue.NewGroup(), finished: make(chan struct{}),
	}
	l.features = slices.DeleteFunc(h.remoteHello.features, func(name string) bool { return !slices.Contains(h.transport.options.Features, name) })
	l.ctx, l.cancel = context.WithCancelCause(h.transport.ctx)
	l.probeTime, l.upgradeSignal = l.openTime, workqueue.NewSignal()
	l.rates.sampleTime = l.openTime
	l.uploadLimit, l.downloadLimit = &h.transport.uploadLimit, &h.transport.downloadLimit
	if l.path == apitype.PathLAN {
		l.isInSubnet = !l.RemoteAddress().Addr().IsLoopback()
		l.uploadLimit, l.downloadLimit = &rateLimit{}, &rateLimit{}
	}
	l.roundTrip.Store(int64(h.roundTrip))
	l.minRoundTrip.Store(int64(h.roundTrip))
	l.clockOffset.Store(int64(h.clockOffset))
	l.senders = [classCount]sender{
		{link: l, class: ClassControl, stream: h.stream, window: sendWindow{size: controlWindow, minSize: controlWindow}},
		{link: l, class: ClassBulk, window: sendWindow{size: max(h.minWindow, initialWindow), minSize: h.minWindow}},
	}
	if l.IsSlow() {
		l.senders[ClassBulk].window.pacer = &h.transport.pacer
	}
	l.receivers = [classCount]receiver{
		{link: l, class: ClassControl, ackInterval: controlWindow / acksPerWindow},
		{link: l, class: ClassBulk, ackInterval: h.accepted.minWindow / acksPerWindow},
	}
	return l
}

// startLink turns a successful handshake into a link with a session.
func (t *Transport) startLink(h *handshake) *Link {
	link := newLink(h)
	context.AfterFunc(link.ctx, func() { p2phost.Abort(link.conn) })
	for _, previous := range t.links.listLinksOf(link.remote) {
		if previous.remoteInstance == link.remoteInstance || !previous.isOpen() {
			previous.Close(errReplaced)
			<-previous.finished
		}
	}
	if err := t.gossip.mergeRecords(link, h.remoteHello.addressRecord); err != nil {
		link.Close(err)
	}
	link.session = t.handler.OpenSession(link)
	t.links.updateNeighbor(link.remote, func(entry *neighbor) {
		entry.links, entry.dialError, entry.search = append(entry.links, link), nil, relaySearch{}
		entry.isOutdated = false
	})
	// A revocation or a pause during the handshake did not see the link.
	if err := cmp.Or(t.checkMember(link.remote), t.checkNotPaused()); err != nil {
		link.Close(err)
	} else {
		link.socket.Admit()
	}
	t.handleNewLink(link)
	if !t.tasks.Go(func() { link.run(h.stream) }) {
		link.run(h.stream) // The transport is closing, so this only closes the session.
	}
	return link
}

func (t *Transport) handleNewLink(link *Link) {
	t.sweeper.requestSweep()
	link.announceReceiveWindow()
	for _, other := range t.links.listLinksOf(link.remote) {
		if other != link {
			other.sendPing() // Only a clone answers. After a restart the link is dead.
		}
	}
	switch link.path {
	case apitype.PathRelayed:
		t.tasks.Go(func() { t.upgradeLink(link) })
	case apitype.PathDirect:
		t.reachability.signal.Notify() // The neighbor may serve as a relay.
	}
}

func (l *Link) run(controlStream network.Stream) {
	t := l.transport
	l.receivers[ClassControl].readStream(controlStream)
	p2phost.Abort(l.conn)
	l.tasks.Close()
	l.session.Close()
	t.links.updateNeighbor(l.remote, func(entry *neighbor) {
		entry.links = slices.DeleteFunc(entry.links, func(link *Link) bool { return link == l })
	})
	close(l.finished)
	if l.hasFlag(flagRelay) {
		t.reachability.signal.Notify()
	}
	t.options.Logger.Debug("link closed", "device", l.remote, "path", l.path, "cause", l.Err())
}

// Send queues a message, which must not change afterwards. It never blocks, and drops a message
// only if the link closes. A message above MaxMessageSize closes the link.
func (l *Link) Send(class Class, message []byte) {
	l.sendMessageFrame(class, frame{kind: frameMessage, payload: message})
}

// SendAndRelease is Send for a message to which the caller keeps no reference. Its buffer is reused.
func (l *Link) SendAndRelease(class Class, message []byte) {
	l.sendMessageFrame(class, frame{kind: frameMessage, payload: message, isOwned: true})
}

func (l *Link) sendMessageFrame(class Class, message frame) {
	if err := checkMessageSize(uint64(len(message.payload))); err != nil {
		l.Close(err)
		return
	}
	l.senders[class].enqueueFrames(message)
}

func (l *Link) sendFrame(kind frameKind, payload []byte) {
	l.senders[ClassControl].enqueueFrames(frame{kind: kind, payload: payload})
}

// QueuedBytes returns the number of bytes of a class that wait for the network.
func (l *Link) QueuedBytes(class Class) int {
	sender := &l.senders[class]
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	return int(sender.countQueuedLocked())
}

// WaitForCapacity returns once little of a class is queued. It fails if the link is closed.
func (l *Link) WaitForCapacity(ctx context.Context, class Class) error {
	return l.senders[class].waitUntil(ctx, l.senders[class].hasCapacityLocked)
}

// Remote returns the device at the other end.
func (l *Link) Remote() claim.DeviceID { return l.remote }

// HasFeature reports whether both ends list name in Options.Features.
func (l *Link) HasFeature(name string) bool { return slices.Contains(l.features, name) }

// Path returns how the link reaches the remote device.
func (l *Link) Path() apitype.Path { return l.path }

// RemoteAddress returns the other end of the TCP connection. It is invalid for a relayed link.
func (l *Link) RemoteAddress() netip.AddrPort { return l.socket.RemoteAddress() }

// Relay returns the device that relays the link, or the zero id.
func (l *Link) Relay() claim.DeviceID { return p2phost.GetRelay(l.conn) }

// RoundTrip returns the last measured round-trip time.
func (l *Link) RoundTrip() time.Duration { return time.Duration(l.roundTrip.Load()) }

// MinRoundTrip returns the shortest round trip so far, which is about that of the path without queues.
func (l *Link) MinRoundTrip() time.Duration { return time.Duration(l.minRoundTrip.Load()) }

// ClockOffset returns how far the remote clock is ahead of Options.Now.
func (l *Link) ClockOffset() time.Duration { return time.Duration(l.clockOffset.Load()) }

// Stats returns the bytes sent and received on the link's connection, TLS overhead included.
func (l *Link) Stats() (sentBytes, receivedBytes int64) { return l.socket.CountBytes() }

// LastReceived returns when bytes of a class last arrived, or when the link opened.
func (l *Link) LastReceived(class Class) time.Time {
	return l.openTime.Add(time.Duration(l.receivers[class].lastReceived.Load()))
}

// Done is closed when the link is.
func (l *Link) Done() <-chan struct{} { return l.ctx.Done() }

// Err returns why the link closed, or nil while it is open.
func (l *Link) Err() error { return context.Cause(l.ctx) }

// Close closes the link without waiting, and drops queued messages. cause may be nil.
func (l *Link) Close(cause error) {
	if cause == nil {
		cause = errLinkClosed
	}
	l.cancel(cause)
}

// checkRemote precedes each batch of frames in either direction, because a revocation is visible to
// clients before CloseUnauthorizedLinks runs.
func (l *Link) checkRemote() error { return l.transport.checkMember(l.remote) }

func (l *Link) isOpen() bool   { return l.ctx.Err() == nil }
func (l *Link) isDirect() bool { return l.path != apitype.PathRelayed }

// CheckControlBacklog returns an error if too many replies are queued for a device that reads none. It
// is called for each frame or message that may be answered without waiting for capacity.
func (l *Link) CheckControlBacklog() error {
	const maxFrameCount, maxByteCount = 1 << 18, 2 * MaxMessageSize
	sender := &l.senders[ClassControl]
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if len(sender.queue)+len(sender.probes) > maxFrameCount || sender.countQueuedLocked() > maxByteCount {
		return fmt.Errorf("the remote device has not read %d frames of %d bytes", len(sender.queue), sender.countQueuedLocked())
	}
	return nil
}
