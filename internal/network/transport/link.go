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
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
)

// Class is the priority of a message.
type Class = uplink.Class

const (
	// ClassControl is for claims and requests. Its messages are sent at once, and arrive in order.
	ClassControl = uplink.ClassControl
	// ClassEdit is for content that a user waits for. Only a queue that has been measured holds it back.
	ClassEdit = uplink.ClassEdit
	// ClassBulk is for all other content. It gets what edits leave, and keeps the queues on its path short.
	ClassBulk = uplink.ClassBulk

	classCount = uplink.ClassCount
	// maxLANRoundTrip separates a real LAN from a VPN or a bridged subnet that spans sites.
	maxLANRoundTrip = 10 * time.Millisecond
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
	isLoopback bool
	openTime   time.Time
	features   []string
	// observedAddress is this device's address as the remote device sees it.
	observedAddress  netip.AddrPort
	isSearchingPaths atomic.Bool
	// mayBeLocal is uplink.Path.MayBeLocal.
	mayBeLocal atomic.Bool
	// upgradeSignal makes a relayed link try a direct path now, and a direct one a faster path.
	upgradeSignal              workqueue.Signal
	uploadLimit, downloadLimit *rateLimit

	session         Session
	control         controlSender
	controlReceiver controlReceiver
	// The next two are unused at ClassControl.
	contentSenders                 [classCount]contentSender
	contentReceivers               [classCount]contentReceiver
	isBulkRequested, hasBulkStream atomic.Bool
	source                         *uplink.Source
	// bulkConn is nil unless the bulk stream has a connection of its own.
	bulkConn atomic.Pointer[network.Conn]
	// hasRemoteLoss is set while the remote's acknowledgments report heavy loss in its direction.
	hasRemoteLoss atomic.Bool
	callCount     atomic.Int64
	// idleCallStream, unless nil, has carried a call and awaits the next.
	idleCallStream atomic.Pointer[network.Stream]
	// The next three are durations.
	roundTrip, minRoundTrip, clockOffset atomic.Int64
	// The next six are nanoseconds since the link opened.
	lastBacklogProgress, throttleExpiry, lastHeard atomic.Int64
	lastWritten, heartbeatExpiry                   atomic.Int64
	lastReceived                                   [classCount]atomic.Int64
	// receiveWindow is the last value of announceReceiveWindow, and remoteReceiveWindow the remote's. 0 means no limit.
	receiveWindow, remoteReceiveWindow atomic.Int64

	ctx      context.Context
	cancel   context.CancelCauseFunc
	tasks    *workqueue.Group
	finished chan struct{} // Closed after Session.Close.
	liveness livenessState // Belongs to the sweeper.

	pathMutex     sync.Mutex
	scheduledPath uplink.Path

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
		l.isLoopback = l.RemoteAddress().Addr().IsLoopback()
		l.isInSubnet = !l.isLoopback
		l.uploadLimit, l.downloadLimit = &rateLimit{}, &rateLimit{}
	}
	l.roundTrip.Store(int64(h.roundTrip))
	// The kernel's round trip, where it is known, does not include the delays of a busy process.
	l.minRoundTrip.Store(int64(min(h.roundTrip, cmp.Or(h.socket.ReadTCPInfo().MinRoundTrip, h.roundTrip))))
	l.clockOffset.Store(int64(h.clockOffset))
	l.socket.DisableKeepAlive() // The link has its own pings.
	if l.IsSlow() {
		l.socket.PrepareForWAN()
		l.socket.AdaptToLoss()
	}
	l.control, l.controlReceiver = controlSender{link: l, stream: h.stream}, controlReceiver{link: l}
	for _, class := range contentClasses {
		l.contentSenders[class].link, l.contentReceivers[class].link, l.contentReceivers[class].class = l, l, class
	}
	edits, bulk := &l.contentSenders[ClassEdit], &l.contentSenders[ClassBulk]
	l.scheduledPath, l.source = l.describePath(), h.transport.downlink.NewSource(l.MinRoundTrip(), l.sendPause)
	l.mayBeLocal.Store(l.scheduledPath.MayBeLocal)
	edits.queue, bulk.queue = h.transport.scheduler.AddLink(l.scheduledPath, edits.startWriter, bulk.startWriter)
	edits.queue.Start()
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
		delete(t.links.outdatedTimes, link.remote)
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
	t.falseAlarms.recordNewLink(link)
	link.announceReceiveWindow()
	for _, other := range t.links.listLinksOf(link.remote) {
		if other != link {
			other.Ping() // Only a clone answers. After a restart the link is dead.
		}
	}
	link.requestPathSearch()
	switch link.path {
	case apitype.PathRelayed:
		t.tasks.Go(func() { t.upgradeLink(link) })
	case apitype.PathDirect:
		t.reachability.signal.Notify() // The neighbor may serve as a relay.
	}
}

func (l *Link) run(controlStream network.Stream) {
	t := l.transport
	l.controlReceiver.readStream(controlStream)
	p2phost.Abort(l.conn)
	l.tasks.Close()
	for _, class := range contentClasses {
		l.contentSenders[class].dropMessages()
	}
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

// Send queues a message, which must not change afterwards. It never blocks, and drops a message only if the link
// closes. A message above MaxMessageSize closes the link. The messages that it sends in one class arrive in order.
func (l *Link) Send(class Class, message []byte) {
	if class != ClassControl {
		l.contentSenders[class].enqueueMessage(message, Priority{Class: class}, func(bool) {})
	} else if err := checkMessageSize(uint64(len(message))); err != nil {
		l.Close(err)
	} else {
		l.sendFrame(frameMessage, message)
	}
}

func (l *Link) sendFrame(kind frameKind, payload []byte) {
	l.control.enqueueFrames(frame{kind: kind, payload: payload})
}

// IsSlow reports whether the link leaves the LAN, and so shares the uplink with other links.
func (l *Link) IsSlow() bool { return !l.isLoopback && !l.IsLAN() }

// IsLAN reports whether the remote is another machine on this LAN. It becomes true later if load delayed the first round trips.
func (l *Link) IsLAN() bool { return l.isInSubnet && l.MinRoundTrip() < maxLANRoundTrip }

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

// LastReceived returns when bytes of a class last arrived, or when the link opened.
func (l *Link) LastReceived(class Class) time.Time {
	return l.openTime.Add(time.Duration(l.lastReceived[class].Load()))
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
	sender := &l.control
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if len(sender.queue)+len(sender.probes) > maxFrameCount || sender.countQueuedLocked() > maxByteCount {
		return fmt.Errorf("the remote device has not read %d frames of %d bytes", len(sender.queue), sender.countQueuedLocked())
	}
	return nil
}
