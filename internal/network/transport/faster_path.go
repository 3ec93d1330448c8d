package transport

import (
	"context"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const (
	// A path is timed speedTestCount times with speedTestSize bytes. Together they stay below p2phost.MaxHandshakeSize.
	speedTestSize, speedTestCount = 384 << 10, 2
	speedTestTimeout              = 10 * time.Second
	// A link moves to a path that is minSpeedRatio times as fast, and saves minSpeedGain in the test.
	minSpeedRatio, minSpeedGain = 2, 5 * time.Millisecond
	// pathSearchDelay lets both ends of a new cable get their addresses, and spaces the searches of one link.
	pathSearchDelay   = 2 * time.Second
	leftRouteLifetime = 10 * time.Minute
)

// route is the pair of IPs of a connection.
type route struct{ local, remote netip.Addr }

func getRoute(conn network.Conn) route {
	socket := p2phost.GetSocket(conn)
	return route{local: socket.LocalAddress().Addr(), remote: socket.RemoteAddress().Addr()}
}

// routeSet holds routes for leftRouteLifetime each. The zero value is empty.
type routeSet struct {
	mutex    sync.Mutex
	addTimes map[route]time.Time
}

func (s *routeSet) addRoute(added route) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.addTimes == nil {
		s.addTimes = map[route]time.Time{}
	}
	maps.DeleteFunc(s.addTimes, func(_ route, addTime time.Time) bool { return time.Since(addTime) > leftRouteLifetime })
	s.addTimes[added] = time.Now()
}

func (s *routeSet) contains(candidate route) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.addTimes[candidate]) <= leftRouteLifetime
}

// requestPathSearch makes the dialer of a direct link look for a faster path on the LAN, such as a cable beside Wi-Fi.
func (l *Link) requestPathSearch() {
	isOnLAN := l.path == apitype.PathLAN || len(l.transport.discovered.getAddresses(l.remote)) > 0
	if !l.isOutbound || !l.isDirect() || l.isLoopback || !isOnLAN {
		return
	}
	if l.upgradeSignal.Notify(); !l.isSearchingPaths.Swap(true) {
		l.transport.tasks.Go(l.searchPaths)
	}
}

// listOtherAddresses returns the remote's addresses on the LAN that may lead through another interface of either device.
func (l *Link) listOtherAddresses() []netip.AddrPort {
	t, present := l.transport, getRoute(l.conn)
	addresses := slices.Clone(t.discovered.getAddresses(l.remote))
	if l.path == apitype.PathLAN { // Otherwise an equal subnet is another household's.
		addresses = append(addresses, t.selectLANAddresses(t.book.Lookup(l.remote).Addresses)...)
	}
	subnets, presentInterface := map[string][]netip.Prefix{}, ""
	_ = t.visitInterfacePrefixes(func(networkInterface net.Interface, prefix netip.Prefix) { // The next change tries again.
		subnets[networkInterface.Name] = append(subnets[networkInterface.Name], getSubnet(prefix))
		if prefix.Addr() == present.local.WithZone("") {
			presentInterface = networkInterface.Name
		}
	})
	leadsElsewhere := func(ip netip.Addr) bool {
		if needsZone(ip) {
			return ip.Zone() != presentInterface
		}
		for name, prefixes := range subnets {
			if name != presentInterface && slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(ip) }) {
				return true
			}
		}
		// An interface has several IPv6 addresses, but usually one of IPv4.
		return l.path != apitype.PathLAN || (ip.Is4() && present.remote.Is4() && ip != present.remote)
	}
	addresses = slices.DeleteFunc(addresses, func(address netip.AddrPort) bool { return !leadsElsewhere(address.Addr()) })
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return slices.Compact(addresses)
}

// searchPaths dials each other address once for each change of this device's interfaces.
func (l *Link) searchPaths() {
	t, dialed := l.transport, map[netip.AddrPort]int64{}
	for waitForSignal(l.ctx, l.upgradeSignal) == nil && waitForSignalOrDelay(l.ctx, nil, pathSearchDelay) == nil {
		for _, address := range l.listOtherAddresses() {
			changeCount := t.networkChangeCount.Load()
			if previous, wasDialed := dialed[address]; (wasDialed && previous == changeCount) || !l.isOpen() {
				continue
			}
			dialed[address] = changeCount
			if conn, err := t.host.DialDirect(l.ctx, l.remote, []netip.AddrPort{address}); err == nil {
				isFaster := l.isFaster(conn)
				if p2phost.Abort(conn); isFaster {
					l.moveTo(address)
				}
			}
		}
	}
}

// moveTo replaces the link with one to address. It dials again, because a connection gets only one stream before its
// admission. After a failure the link stays as it is.
func (l *Link) moveTo(address netip.AddrPort) {
	t := l.transport
	conn, err := t.host.DialDirect(l.ctx, l.remote, []netip.AddrPort{address})
	if err == nil {
		t.leftRoutes.addRoute(getRoute(l.conn))
		_, err = t.establishLink(conn, p2phost.HandshakeTimeout, l)
	}
	t.options.Logger.Debug("moved a link to a faster path", "device", l.remote, "address", address, "error", err)
}

// isFaster is false for a route that a link has just left: a transfer makes whichever route it uses seem slower.
func (l *Link) isFaster(conn network.Conn) bool {
	if found := getRoute(conn); found == getRoute(l.conn) || l.transport.leftRoutes.contains(found) {
		return false
	}
	ctx, cancel := context.WithTimeout(l.ctx, speedTestTimeout)
	defer cancel()
	candidate, err := measureSpeed(ctx, conn)
	if err != nil {
		return false
	}
	current, _ := measureSpeed(ctx, l.conn) // A path that fails or times out is slower.
	return current > max(minSpeedRatio*candidate, candidate+minSpeedGain)
}

// measureSpeed returns the shortest time in which the remote device has read speedTestSize bytes.
func measureSpeed(ctx context.Context, conn network.Conn) (best time.Duration, err error) {
	best = speedTestTimeout
	stream, err := p2phost.OpenStream(ctx, conn, speedProtocol)
	if err != nil {
		return best, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Reset() })()
	data := make([]byte, speedTestSize)
	for index := 0; index < speedTestCount && err == nil; index++ {
		startTime := time.Now()
		if _, err = stream.Write(data); err == nil {
			_, err = io.ReadFull(stream, data[:1])
		}
		if err == nil {
			best = min(best, time.Since(startTime))
		}
	}
	return best, err
}

// serveSpeedTest runs on a connection that is not admitted, for a device that has a link.
func (t *Transport) serveSpeedTest(stream network.Stream) {
	defer stream.Close()
	if t.links.findLink(getRemoteDevice(stream.Conn()), (*Link).isOpen) == nil {
		p2phost.Abort(stream.Conn())
		return
	}
	for range speedTestCount {
		if _, err := io.CopyN(io.Discard, stream, speedTestSize); err != nil {
			return
		}
		_, _ = stream.Write([]byte{0}) // The next read reports a failure.
	}
}
