package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

// The lead of a direct dial over the device's own relays, and over a search for another relay.
const (
	publishedRelayDelay = 100 * time.Millisecond
	searchDelay         = 750 * time.Millisecond
)

// duplicateRetryDelay is how long a dialer that was refused as a duplicate first waits for the remote device's handshake.
const duplicateRetryDelay = time.Second

var errNoResponse = errors.New("no response")

// Connect returns the link to device, and opens one if there is none. Concurrent calls, on either
// side, give one link. It has no backoff: the caller schedules retries.
func (t *Transport) Connect(ctx context.Context, device claim.DeviceID) (link *Link, err error) {
	if link := t.links.findLink(device, (*Link).isOpen); link != nil {
		return link, nil
	}
	if device == t.self {
		return nil, errcode.Invalid.Errorf("device %s is this device", device)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(t.ctx, func() { cancel(ErrClosed) })()
	if err := cmp.Or(t.checkNotPaused(), t.waitUntilStarted(ctx)); err != nil {
		return nil, err
	}
	link, err = t.links.beginDial(ctx, device, dialAny)
	if link != nil || err != nil {
		return link, err
	}
	link, err = t.dialAnyPath(ctx, device)
	t.links.updateNeighbor(device, func(entry *neighbor) {
		if inbound := entry.findLink((*Link).isOpen); err != nil && inbound != nil {
			link, err = inbound, nil
		}
		entry.isDialing[dialAny] = false
		if !errors.Is(err, context.Canceled) {
			entry.dialError = err
		}
		if errors.Is(err, p2phost.ErrOutdatedPeer) {
			t.links.outdatedTimes[device] = time.Now()
		}
	})
	return link, err
}

// GetDialError returns why the last Connect to device failed, or nil if a link has opened since.
func (t *Transport) GetDialError(device claim.DeviceID) error {
	t.links.mutex.Lock()
	defer t.links.mutex.Unlock()
	entry := t.links.getNeighborLocked(device)
	if !t.links.outdatedTimes[device].IsZero() { // That explains more than a failed dial.
		return cmp.Or(t.checkNotPaused(), p2phost.ErrOutdatedPeer)
	}
	return cmp.Or(t.checkNotPaused(), entry.dialError)
}

// FindPermissionError returns the error of a failed dial on the LAN that names a privacy setting of the system. It
// returns nil while a link on the LAN shows that the permission is granted.
func (t *Transport) FindPermissionError() error {
	if slices.ContainsFunc(t.ListLinks(), func(link *Link) bool { return link.path == apitype.PathLAN }) {
		return nil
	}
	t.links.mutex.Lock()
	defer t.links.mutex.Unlock()
	for _, entry := range t.links.neighbors {
		if err, ok := errors.AsType[p2phost.PermissionError](entry.dialError); ok {
			return err
		}
	}
	return nil
}

// dialAnyPath races the paths to device, in the order of preference. A relayed link that wins is
// upgraded later. The race also ends if the device opens a link itself.
func (t *Transport) dialAnyPath(ctx context.Context, device claim.DeviceID) (*Link, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.tasks.Go(func() {
		_, _ = t.links.waitForLink(ctx, device, (*Link).isOpen)
		cancel()
	})
	// A device that answers directly and then refuses the link would refuse a relayed one too.
	relayCtx, cancelRelays := context.WithCancelCause(ctx)
	defer cancelRelays(nil)
	directFailure := make(chan struct{})
	var runningRelayCount atomic.Int32
	connectDirect := func(ctx context.Context) (*Link, error) {
		conn, err := t.dialDirect(ctx, device)
		if err != nil {
			close(directFailure)
		}
		// A silent relay takes several times as long to fail, and the direct path may heal meanwhile.
		for err != nil && runningRelayCount.Load() > 0 && timing.Sleep(ctx, searchDelay) == nil && runningRelayCount.Load() > 0 {
			conn, err = t.dialDirect(ctx, device)
		}
		if err == nil || errors.Is(err, p2phost.ErrOutdatedPeer) || (t.isLoopback() && platform.IsConnectionRefused(err)) {
			cancelRelays(errSkipped)
		}
		if err != nil {
			return nil, err
		}
		return t.openLinkOrRedial(ctx, conn, duplicateRetryDelay)
	}
	connectRelayed := func(delay time.Duration, chooseRelays func() []claim.DeviceID) attempt[*Link] {
		return func(ctx context.Context) (*Link, error) {
			defer context.AfterFunc(ctx, func() { cancelRelays(errSkipped) })()
			if err := waitForSignalOrDelay(relayCtx, directFailure, delay); err != nil {
				return nil, errSkipped
			}
			runningRelayCount.Add(1)
			defer runningRelayCount.Add(-1)
			conn, err := t.dialRelayed(relayCtx, device, chooseRelays())
			if err != nil {
				return nil, cmp.Or(context.Cause(relayCtx), err)
			}
			return t.openLinkOn(ctx, conn)
		}
	}
	publishedRelays := t.book.Lookup(device).Relays
	return raceAttempts(ctx, connectDirect,
		connectRelayed(publishedRelayDelay, func() []claim.DeviceID { return publishedRelays }),
		connectRelayed(searchDelay, func() []claim.DeviceID { return t.chooseSearchCandidates(device, publishedRelays) }))
}

// connectDirect is Connect without relays.
func (t *Transport) connectDirect(ctx context.Context, device claim.DeviceID) (*Link, error) {
	if link, err := t.links.beginDial(ctx, device, dialDirectOnly); link != nil || err != nil {
		return link, err
	}
	defer t.links.updateNeighbor(device, func(entry *neighbor) { entry.isDialing[dialDirectOnly] = false })
	conn, err := t.dialDirect(ctx, device)
	if err != nil {
		return nil, err
	}
	return t.openLinkOn(ctx, conn)
}

func (t *Transport) listDialAddresses(device claim.DeviceID) []netip.AddrPort {
	published := t.book.Lookup(device).Addresses
	addresses := slices.Concat(t.discovered.getAddresses(device), published)
	// Without a network, mDNS cannot find a peer on this machine, such as that of a drive. The last address has the
	// listening port.
	if len(published) > 0 && !t.isLoopback() && len(t.location.getState().prefixes) == 0 {
		if port := published[len(published)-1].Port(); port != t.host.ListenAddress().Port() {
			addresses = append(addresses, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port))
		}
	}
	return addresses
}

func (t *Transport) dialDirect(ctx context.Context, device claim.DeviceID) (network.Conn, error) {
	if err := t.checkNotPaused(); err != nil {
		return nil, err
	}
	return dialLocation(ctx, t.host, device, t.listDialAddresses(device), t.book.Lookup(device).ListEndpoints())
}

// openLinkOrRedial is openLinkOn for a direct dial. After a refusal as a duplicate it dials again, with
// doubling delays, because the remote device's handshake may have gone to a clone of this device.
func (t *Transport) openLinkOrRedial(ctx context.Context, conn network.Conn, delay time.Duration) (*Link, error) {
	link, err := t.openLinkWithTimeout(ctx, conn, delay)
	if !errors.Is(err, errRemoteIsDialing) || 2*delay > p2phost.HandshakeTimeout {
		return link, err
	}
	if conn, err = t.dialDirect(ctx, getRemoteDevice(conn)); err != nil {
		return nil, err
	}
	return t.openLinkOrRedial(ctx, conn, 2*delay)
}

// openLinkOn keeps conn open for a whole handshake of the remote device, which uses it too after a hole punch.
func (t *Transport) openLinkOn(ctx context.Context, conn network.Conn) (*Link, error) {
	return t.openLinkWithTimeout(ctx, conn, p2phost.HandshakeTimeout)
}

// openLinkWithTimeout waits for establishLink. The handshake continues if ctx ends, because the remote
// device may be waiting for it in place of its own.
func (t *Transport) openLinkWithTimeout(ctx context.Context, conn network.Conn, duplicateTimeout time.Duration) (*Link, error) {
	var link *Link
	var linkErr error
	done := make(chan struct{})
	isStarted := t.tasks.Go(func() {
		defer close(done)
		link, linkErr = t.establishLink(conn, duplicateTimeout, nil)
	})
	if !isStarted {
		return nil, ErrClosed
	}
	if err := waitForSignal(ctx, done); err != nil {
		return nil, err
	}
	return link, linkErr
}

// establishLink opens a link on conn, unless a link with an equal or better path opens first. It
// closes conn if no link uses it afterwards. duplicateTimeout bounds the wait after a refusal as a duplicate.
// replaced, unless nil, is a link whose path is worse.
func (t *Transport) establishLink(conn network.Conn, duplicateTimeout time.Duration, replaced *Link) (*Link, error) {
	ctx, cancel := context.WithTimeoutCause(t.ctx, p2phost.HandshakeTimeout, errNoResponse)
	defer cancel()
	defer func() {
		if t.links.findLinkOn(conn) == nil {
			p2phost.Abort(conn)
		}
	}()
	device, isRelayed := getRemoteDevice(conn), p2phost.GetSocket(conn).IsRelayed()
	isUsable := func(link *Link) bool { return link != replaced && (isRelayed || link.isDirect()) }
	link, sequence, err := t.links.beginOutbound(ctx, device, isUsable)
	if link != nil || err != nil {
		return link, err
	}
	link, err = t.initiateHandshake(ctx, conn, sequence)
	t.links.updateNeighbor(device, func(entry *neighbor) { entry.isHandshaking = false })
	if errors.Is(err, errRemoteIsDialing) {
		waitCtx, cancelWait := context.WithTimeoutCause(ctx, duplicateTimeout, err)
		defer cancelWait()
		link, err = t.links.waitForLink(waitCtx, device, isUsable)
	}
	if err != nil {
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return link, nil
}

func getRemoteDevice(conn network.Conn) claim.DeviceID { return p2phost.ToDeviceID(conn.RemotePeer()) }
