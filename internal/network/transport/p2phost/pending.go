package p2phost

import (
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// Limits of all inbound connections that are not admitted yet.
const (
	maxPendingCount = 512
	maxPendingBytes = 24 << 20
)

// pendingTable bounds the descriptors and memory of inbound connections, from their accept until their admission.
// Over a limit it closes a connection of the source that uses the most. Refusing new connections instead
// would let a stranger's idle ones exclude members. The zero value is empty.
type pendingTable struct {
	mutex     sync.Mutex
	entries   []*pendingConn // Oldest first.
	byteCount int64
}

type pendingConn struct {
	conn net.Conn
	// closer is conn, and later its Socket.
	closer io.Closer
	// source is an IPv4 address or an IPv6 subnet. All relay circuits have the zero value.
	source    netip.Prefix
	byteCount int64
}

func getSource(conn net.Conn) netip.Prefix {
	const subnetBits = 64
	ip := toAddrPort(conn.RemoteAddr()).Addr()
	return netip.PrefixFrom(ip, min(ip.BitLen(), subnetBits)).Masked()
}

// addConn registers conn, or replaces its closer if it is registered.
func (p *pendingTable) addConn(conn net.Conn, closer io.Closer) {
	p.updateEntries(func() {
		if index := p.findLocked(conn); index >= 0 {
			p.entries[index].closer = closer
		} else {
			p.entries = append(p.entries, &pendingConn{conn: conn, closer: closer, source: getSource(conn)})
		}
	})
}

// setByteCount records the memory that conn can hold, unless it was removed.
func (p *pendingTable) setByteCount(conn net.Conn, byteCount int64) {
	p.updateEntries(func() {
		if index := p.findLocked(conn); index >= 0 {
			p.byteCount += byteCount - p.entries[index].byteCount
			p.entries[index].byteCount = byteCount
		}
	})
}

func (p *pendingTable) removeConn(conn net.Conn) {
	p.updateEntries(func() {
		if index := p.findLocked(conn); index >= 0 {
			p.removeLocked(index)
		}
	})
}

// updateEntries runs change under the lock, and then restores the limits.
func (p *pendingTable) updateEntries(change func()) {
	var evicted []io.Closer
	p.mutex.Lock()
	change()
	for len(p.entries) > maxPendingCount {
		evicted = append(evicted, p.evictLocked(func(*pendingConn) int64 { return 1 }))
	}
	for p.byteCount > maxPendingBytes {
		evicted = append(evicted, p.evictLocked(func(entry *pendingConn) int64 { return entry.byteCount }))
	}
	p.mutex.Unlock()
	for _, closer := range evicted {
		_ = closer.Close()
	}
}

// evictLocked removes the costliest connection of the costliest source, and among equal ones the oldest.
func (p *pendingTable) evictLocked(getCost func(*pendingConn) int64) io.Closer {
	totals := map[netip.Prefix]int64{}
	for _, entry := range p.entries {
		totals[entry.source] += getCost(entry)
	}
	selected := 0
	for index, entry := range p.entries {
		best := p.entries[selected]
		if excess := totals[entry.source] - totals[best.source]; excess > 0 || (excess == 0 && getCost(entry) > getCost(best)) {
			selected = index
		}
	}
	closer := p.entries[selected].closer
	p.removeLocked(selected)
	return closer
}

func (p *pendingTable) findLocked(conn net.Conn) int {
	return slices.IndexFunc(p.entries, func(entry *pendingConn) bool { return entry.conn == conn })
}

func (p *pendingTable) removeLocked(index int) {
	p.byteCount -= p.entries[index].byteCount
	p.entries = slices.Delete(p.entries, index, index+1)
}
