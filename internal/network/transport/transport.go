// Package transport connects the members of a mesh. It turns a device id into an authenticated
// Link that carries messages in three classes, and it owns admission, liveness and addresses. The
// caller decides whom to connect to and when to retry. docs/transport.md has the wire formats.
package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"golang.org/x/time/rate"

	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ErrClosed is the cause of everything that ends because of Transport.Close.
var ErrClosed = errors.New("transport is closed")

// Authenticator decides who is a member. Its methods are called concurrently.
type Authenticator interface {
	// GetProof returns the proof of this device's admission.
	GetProof() []byte
	// VerifyProof admits remote, after which IsMember is true. The error's text and class are sent to
	// remote. The class is CodeRevoked if remote is revoked.
	VerifyProof(remote claim.DeviceID, proof []byte) error
	// IsMember reports whether a device is admitted and not revoked.
	IsMember(claim.DeviceID) bool
	// RedeemInvite answers the InviteRequest.Payload of a device that is not a member yet.
	RedeemInvite(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error)
}

// Handler is the protocol that runs on links.
type Handler interface {
	// OpenSession is called once for each link, before any message and before Connect returns it.
	// A device has more than one link while several processes use its key.
	OpenSession(*Link) Session
}

// Session receives the messages of one link.
type Session interface {
	// HandleMessages gets all messages that one read produced, in order, and owns the slices. Each
	// class has its own goroutine. It may block briefly. An error closes the link.
	HandleMessages(class Class, messages [][]byte) error
	// Close is called once, after the last HandleMessages.
	Close()
}

// Options configures a Transport.
type Options struct {
	Key    ed25519.PrivateKey
	MeshID blob.Ref
	// ListenAddress is HOST:PORT. An empty host means all addresses, and port 0 any free port.
	ListenAddress string
	// Directory holds the address cache.
	Directory string
	// PublicAddress is optional: the external address of a port that is forwarded by hand.
	PublicAddress endpoint.Endpoint
	// Features names the optional features of this build. A link has those that both ends list.
	Features []string
	// EnableMDNS has no effect on loopback, and EnablePortMapping none on a listener with one IP.
	EnableMDNS, EnablePortMapping bool
	Authenticator                 Authenticator
	// AnswerQuery, if set, answers QueryDevice. The remote device need not be a member.
	AnswerQuery CallHandler
	// Now is the clock that is compared with the neighbors' clocks. The default is time.Now.
	Now    func() time.Time
	Logger *slog.Logger

	// sweepInterval replaces defaultSweepInterval, and so scales all liveness timeouts.
	sweepInterval time.Duration
	// maxInboundCount replaces defaultMaxInboundCount.
	maxInboundCount int
}

// Transport holds the links of one device. It is safe for concurrent use.
type Transport struct {
	options Options
	self    claim.DeviceID
	// instance tells this process from others with the same key.
	instance uint64
	host     *p2phost.Host
	book     *addressbook.Book
	gossip   *gossip
	location *ownLocation
	links    *linkTable
	sweeper  *sweeper
	clones   *cloneDetector

	reachability        *reachability
	discovered          discoveredAddresses
	searchLimiter       *rate.Limiter
	absentSearchLimiter *rate.Limiter
	portMappingMutex    sync.Mutex
	// networkChangeCount counts the changes of the interfaces' addresses.
	networkChangeCount atomic.Int64
	leftRoutes         routeSet

	uploadLimit, downloadLimit rateLimit
	isPaused                   atomic.Bool
	scheduler                  *uplink.Scheduler
	downlink                   *uplink.Downlink
	reportFlood                reportFlood
	heartbeats                 heartbeats
	falseAlarms                falseAlarms
	profiler                   profiler

	ctx      context.Context
	cancel   context.CancelCauseFunc
	started  chan struct{}
	isClosed atomic.Bool
	handler  Handler // Set before started is closed.
	tasks    *workqueue.Group

	mutex               sync.Mutex
	services            map[string]CallHandler
	reachabilityHandler func(claim.DeviceID)
}

// New binds the listening port. Connections wait until Start.
func New(options Options) (*Transport, error) {
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	self := claim.GetDeviceID(options.Key)
	book, err := addressbook.Open(options.Directory, func(device claim.DeviceID) bool { return device == self || options.Authenticator.IsMember(device) })
	if err != nil {
		return nil, err
	}
	host, err := p2phost.New(options.Key)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		options: options, self: self, instance: rand.Uint64(), host: host, book: book,
		started: make(chan struct{}), tasks: workqueue.NewGroup(), searchLimiter: rate.NewLimiter(rate.Every(searchInterval), searchBurst),
	}
	t.services = map[string]CallHandler{
		relayService: t.serveRelayRequest, reserveService: t.serveReserveRequest, punchService: t.servePunchRequest,
		dialBackService: t.serveDialBack, inviteService: t.redeemSealedInvite, reportService: t.serveEndpointReport,
	}
	t.absentSearchLimiter = rate.NewLimiter(rate.Every(absentSearchInterval), searchBurst)
	t.clones = &cloneDetector{transport: t, reportTimes: map[claim.DeviceID]time.Time{}}
	t.reachability = &reachability{transport: t, signal: workqueue.NewSignal()}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.links, t.sweeper = newLinkTable(t.self), newSweeper(t)
	t.gossip, t.location = &gossip{transport: t}, &ownLocation{transport: t}
	t.profiler = profiler{transport: t}
	t.reportFlood.origin, t.reportFlood.self = t.instance, [reachedPrefixSize]byte(self[:])
	t.scheduler = uplink.NewScheduler(&t.uploadLimit, func(report uplink.Report) { t.reportFlood.startFlood(directionUp, report) })
	t.downlink = uplink.NewDownlink(func(report uplink.Report) { t.reportFlood.startFlood(directionDown, report) })
	if err := t.listen(); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

func (t *Transport) listen() error {
	t.host.SetHandshakeHandler(linkProtocol, t.trackHandler(t.acceptLink))
	t.host.SetHandshakeHandler(inviteProtocol, t.trackHandler(t.serveInvite))
	for _, id := range outdatedProtocols {
		t.host.SetHandshakeHandler(id, t.trackHandler(t.refuseOutdatedPeer))
	}
	t.host.SetHandshakeHandler(speedProtocol, t.trackHandler(t.serveSpeedTest))
	t.host.SetHandshakeHandler(bulkProtocol, t.trackHandler(t.acceptBulkStream))
	t.host.SetStreamHandler(editProtocol, t.trackHandler(t.acceptEditStream))
	t.host.SetStreamHandler(callProtocol, t.trackHandler(t.serveCall))
	if err := t.host.Listen(t.options.ListenAddress); err != nil {
		return fmt.Errorf("listen for peers on %q (listen in config.toml): %w", t.options.ListenAddress, err)
	}
	if err := errors.Join(t.host.EnableRelay(t.limitRelayedStream), t.location.restoreState()); err != nil {
		return err
	}
	t.reachability.setReachable(false)
	return nil
}

// Start lets links open, and gives each to handler. It must be called once.
func (t *Transport) Start(handler Handler) error {
	t.handler = handler
	close(t.started)
	if !t.tasks.Go(t.sweeper.run) {
		return ErrClosed
	}
	if !t.isLoopback() {
		t.tasks.Go(t.monitorNetwork)
		t.tasks.Go(t.reachability.run)
	}
	return nil
}

// Close closes all links and waits for their sessions to close.
func (t *Transport) Close() error {
	if t.isClosed.Swap(true) {
		return nil
	}
	t.cancel(ErrClosed)
	err := t.host.Close()
	t.tasks.Close()
	t.saveAddresses()
	return err
}

// trackHandler delays handler until Start, and makes Close wait for it.
func (t *Transport) trackHandler(handler network.StreamHandler) network.StreamHandler {
	return func(stream network.Stream) {
		if t.waitUntilStarted(t.ctx) == nil {
			t.tasks.Go(func() { handler(stream) })
		}
	}
}

func (t *Transport) waitUntilStarted(ctx context.Context) error { return waitForSignal(ctx, t.started) }

// ListLinks returns the open links.
func (t *Transport) ListLinks() []*Link { return t.links.listLinks() }

// CloseUnauthorizedLinks closes the links of devices that are no longer members.
func (t *Transport) CloseUnauthorizedLinks() {
	for _, link := range t.ListLinks() {
		if err := t.checkMember(link.remote); err != nil {
			link.Close(err)
		}
	}
}

func (t *Transport) checkMember(device claim.DeviceID) error {
	if !t.options.Authenticator.IsMember(device) {
		return errcode.Unauthorized.Errorf("device %s is not a member", device)
	}
	return nil
}

// Stats returns the bytes sent and received on all sockets since New, TLS overhead included.
func (t *Transport) Stats() (sentBytes, receivedBytes int64) { return t.host.CountBytes() }

// ListKnownDevices returns the other devices that have a saved address record, revoked ones included.
func (t *Transport) ListKnownDevices() []claim.DeviceID {
	return slices.DeleteFunc(t.book.ListDevices(), func(device claim.DeviceID) bool { return device == t.self })
}

// SetReachabilityHandler sets the function that is told when a dial to a device is worth retrying.
// The zero id means all devices: this device's network changed, or it woke. It must not block.
func (t *Transport) SetReachabilityHandler(handler func(claim.DeviceID)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reachabilityHandler = handler
}

func (t *Transport) reportReachability(device claim.DeviceID) {
	t.resetAbsence(device)
	t.links.wakeWaiters(device)
	if link := t.links.findLink(device, (*Link).isOpen); link != nil {
		link.upgradeSignal.Notify()
		link.requestPathSearch()
	}
	t.mutex.Lock()
	handler := t.reachabilityHandler
	t.mutex.Unlock()
	if handler != nil && device != t.self {
		handler(device)
	}
}

// handleNetworkChange finds the links that a sleep or a new address broke, and triggers dials.
func (t *Transport) handleNetworkChange() {
	for _, link := range t.ListLinks() {
		link.Ping()
	}
	t.reportReachability(claim.DeviceID{})
}

func (t *Transport) saveAddresses() {
	if err := t.book.Save(); err != nil {
		t.options.Logger.Warn("address cache is not saved", "error", err)
	}
}
