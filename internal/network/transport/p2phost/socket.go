package p2phost

import (
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-yamux/v5"
)

// MaxHandshakeSize is the number of bytes read from a connection before it is admitted.
const MaxHandshakeSize = 1 << 20

const (
	minReadAheadSize = 32 << 10
	// tlsOverhead is more than the headers of the records of MaxWriteSize bytes.
	tlsOverhead = 4 << 10
)

type byteCounters struct{ sent, received atomic.Int64 }

// Socket is the byte stream under TLS: a TCP connection or a relay circuit. It counts bytes, joins
// the TLS records of one write into one system call, and holds the admission state.
type Socket struct {
	net.Conn
	stream   io.ReadWriter
	counters byteCounters
	totals   *byteCounters
	session  *yamux.Session
	adopted  chan network.Conn // Receives the connection once the swarm has it.

	admissionTimer *time.Timer
	endHandshake   func() // Idempotent. Removes the connection from the pendingTable.
	// chargeBytes reports the memory that an inbound connection can hold. The reader clears it after the admission.
	chargeBytes func(int64)
	admit       func()
	markClosed  func()
	admitted    chan struct{}
	closed      chan struct{}

	// crypto/tls reads one record at a time. While the reader waits for expectedSize bytes of a large
	// frame, one system call fills the pooled readAhead instead.
	expectedSize      int
	readAhead, unread []byte

	writeMutex sync.Mutex
	batch      []byte // Not nil between startBatch and flushBatch.
	writeQueue writeQueue

	loss lossMeter
}

func newSocket(conn net.Conn, totals *byteCounters, endHandshake func()) *Socket {
	s := &Socket{Conn: conn, stream: newSocketStream(conn), totals: totals, adopted: make(chan network.Conn, 1), admitted: make(chan struct{}), closed: make(chan struct{})}
	if s.IsRelayed() {
		s.totals = &byteCounters{} // The TCP connection to the relay counts these bytes.
	}
	s.writeQueue.write, s.writeQueue.changed.L = s.writeConn, &s.writeQueue.mutex
	s.endHandshake = sync.OnceFunc(endHandshake)
	s.admit = sync.OnceFunc(func() { close(s.admitted) })
	s.markClosed = sync.OnceFunc(func() { close(s.closed) })
	s.admissionTimer = time.AfterFunc(2*HandshakeTimeout, func() { _ = s.closeConn() })
	return s
}

// GetSocket returns the socket of a connection of a Host.
func GetSocket(conn network.Conn) (socket *Socket) {
	conn.As(&socket)
	return socket
}

// Abort closes conn without waiting for unsent data.
func Abort(conn network.Conn) {
	_ = GetSocket(conn).Close()
	_ = conn.Close()
}

// Admit lifts the limits on time, bytes and streams, and gives access to all protocols.
func (s *Socket) Admit() {
	s.admissionTimer.Stop()
	s.endHandshake()
	s.admit()
}

func (s *Socket) isAdmitted() bool {
	select {
	case <-s.admitted:
		return true
	default:
		return false
	}
}

func (s *Socket) waitUntilAdmitted() error {
	if s.isAdmitted() {
		return nil
	}
	select {
	case <-s.admitted:
		return nil
	case <-s.closed:
		return net.ErrClosed
	}
}

// RemoteAddress returns the other end of a TCP connection. It is invalid for a relay circuit.
func (s *Socket) RemoteAddress() netip.AddrPort { return toAddrPort(s.RemoteAddr()) }

// LocalAddress returns this end of a TCP connection. It is invalid for a relay circuit.
func (s *Socket) LocalAddress() netip.AddrPort {
	if s.IsRelayed() {
		return netip.AddrPort{}
	}
	return toAddrPort(s.LocalAddr())
}

// IsRelayed reports whether the socket is a relay circuit.
func (s *Socket) IsRelayed() bool { return !s.RemoteAddress().IsValid() }

// DisableKeepAlive ends TCP's own probes, which Go sends after 15 s of silence. It does nothing on a relay circuit.
func (s *Socket) DisableKeepAlive() {
	if conn, isTCP := s.Conn.(interface{ SetKeepAlive(bool) error }); isTCP {
		_ = conn.SetKeepAlive(false) // A failure only costs packets.
	}
}

// RoundTrip returns the time that yamux measured at the start, or 0 if it has no reply yet.
func (s *Socket) RoundTrip() time.Duration { return s.session.RTT() }

// CountBytes returns the bytes sent and received, TLS overhead included.
func (s *Socket) CountBytes() (sentBytes, receivedBytes int64) {
	return s.counters.sent.Load(), s.counters.received.Load()
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.admissionTimer.Stop()
	return s.closeConn()
}

func (s *Socket) closeConn() error {
	s.endHandshake()
	s.markClosed()
	err := s.Conn.Close()
	_ = s.writeQueue.waitUntilEmpty() // Queued writes fail on the closed connection.
	return err
}

func (s *Socket) Read(buffer []byte) (int, error) {
	if s.chargeBytes != nil {
		// yamux allocates a frame's stated size before it reads the payload.
		s.chargeBytes(s.counters.received.Load() + int64(s.expectedSize))
		if s.isAdmitted() {
			s.chargeBytes = nil
		}
	}
	if s.counters.received.Load() >= MaxHandshakeSize {
		if err := s.waitUntilAdmitted(); err != nil {
			return 0, err
		}
	}
	if s.readAhead == nil && s.expectedSize < max(minReadAheadSize, len(buffer)) {
		return s.readConn(buffer)
	}
	var err error
	if s.readAhead == nil {
		var readCount int
		s.readAhead = pool.Get(MaxWriteSize + tlsOverhead)
		readCount, err = s.readConn(s.readAhead)
		s.unread = s.readAhead[:readCount]
	}
	count := copy(buffer, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		pool.Put(s.readAhead)
		s.readAhead, s.unread = nil, nil
	}
	return count, err
}

func (s *Socket) readConn(buffer []byte) (int, error) {
	count, err := s.stream.Read(buffer)
	s.counters.received.Add(int64(count))
	s.totals.received.Add(int64(count))
	return count, err
}

func (s *Socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch != nil {
		s.batch = append(s.batch, data...)
		return len(data), nil
	}
	if err := s.writeQueue.waitUntilEmpty(); err != nil {
		return 0, err
	}
	return s.writeConn(data)
}

func (s *Socket) writeConn(data []byte) (int, error) {
	count, err := s.stream.Write(data)
	s.counters.sent.Add(int64(count))
	s.totals.sent.Add(int64(count))
	return count, err
}

// startBatch collects the TLS records of plaintextSize bytes until flushBatch.
func (s *Socket) startBatch(plaintextSize int) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.batch = pool.Get(plaintextSize + min(plaintextSize/16+64, tlsOverhead))[:0]
}

func (s *Socket) flushBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.writeQueue.writeBatch(s.batch, len(s.batch) >= MaxWriteSize && !s.IsRelayed())
	s.batch = nil
	return err
}
