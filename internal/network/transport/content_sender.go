package transport

import (
	"cmp"
	"fmt"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
)

const (
	// maxJoinedSize bounds the blocks that share one write, because the remote process reads none of a write before
	// all of it has arrived.
	maxJoinedSize = 16 << 10
	// A block above maxCopiedSize is written apart from its header, which saves a copy.
	maxCopiedSize = 128 << 10
	// tuneInterval bounds the system calls of tuneSocket.
	tuneInterval = 200 * time.Millisecond
)

var contentClasses = [...]Class{ClassEdit, ClassBulk}

// Priority ranks a message of ClassEdit or ClassBulk among all that this device sends.
type Priority = uplink.Priority

// SendContent queues a message and takes ownership of its buffer. It never blocks. The message is sent in blocks, between
// which any message of a higher priority passes.
//
// onDone, unless nil, runs once on another goroutine: when the last block has been written, or the message was dropped
// by cancel or by the end of the link. It must not block. After cancel, the receiver gets the message whole or not at all.
func (l *Link) SendContent(message []byte, priority Priority, onDone func()) (cancel func()) {
	priority.Class = cmp.Or(priority.Class, ClassEdit)
	return l.contentSenders[priority.Class].enqueueMessage(message, priority, func(isSent bool) {
		if isSent {
			ReleaseMessage(message)
		}
		if onDone != nil {
			onDone()
		}
	})
}

// contentSender writes the blocks that the scheduler releases for one class of a link. A goroutine exists only while there are some.
type contentSender struct {
	link  *Link
	queue *uplink.Queue
	// stream belongs to the writing goroutine. The first block of ClassEdit opens it, and for ClassBulk it is set before
	// the queue starts.
	stream network.Stream
	// tuneTime and pathCapacity are those of the last tuneSocket, and belong to the writing goroutine.
	tuneTime     time.Time
	pathCapacity int64
}

func (s *contentSender) enqueueMessage(data []byte, priority Priority, onDone func(isSent bool)) (cancel func()) {
	if err := checkMessageSize(uint64(len(data))); err != nil {
		s.link.Close(err)
	}
	if priority.Class == ClassBulk {
		s.link.requestBulkStream()
	}
	message := &uplink.Message{Data: data, Priority: priority, OnDone: onDone}
	if !s.link.isOpen() || !s.queue.Enqueue(message) {
		go onDone(false)
		return func() {}
	}
	return func() {
		if s.queue.Cancel(message) {
			go onDone(false)
		}
	}
}

// startWriter leaves the blocks to dropMessages once the link has closed.
func (s *contentSender) startWriter() {
	s.link.tasks.Go(func() {
		s.link.transport.sweeper.requestSweep()
		for blocks := s.queue.TakeBlocks(); len(blocks) > 0; blocks = s.queue.TakeBlocks() {
			err := s.writeBlocks(blocks)
			if err != nil {
				s.link.Close(fmt.Errorf("send: %w", err))
			}
			for _, block := range blocks {
				if block.IsLast {
					block.Message.OnDone(err == nil)
				}
			}
		}
	})
}

// dropMessages runs after the last writer has ended.
func (s *contentSender) dropMessages() {
	for _, message := range s.queue.Close() {
		message.OnDone(false)
	}
}

func (s *contentSender) writeBlocks(blocks []uplink.Block) (err error) {
	if err := s.link.checkRemote(); err != nil {
		return err
	}
	if s.stream == nil {
		if s.stream, err = p2phost.OpenStream(s.link.ctx, s.link.conn, editProtocol); err != nil {
			return err
		}
	}
	if s.stream.Conn() == s.link.conn {
		s.link.recordWrite()
	}
	if last := blocks[len(blocks)-1]; s.link.IsSlow() && last.Size > 0 {
		s.tuneSocket(last.Message.Priority.Class)
	}
	for len(blocks) > 0 {
		count, size := 1, blockHeaderSize+len(blocks[0].Data)
		for ; count < len(blocks) && size+blockHeaderSize+len(blocks[count].Data) <= maxJoinedSize; count++ {
			size += blockHeaderSize + len(blocks[count].Data)
		}
		if err := s.writeJoined(blocks[:count], size); err != nil {
			return err
		}
		blocks = blocks[count:]
	}
	return nil
}

// tuneSocket keeps TCP from holding back what the scheduler has released, and from sending it faster than the path
// carries it. While bulk data loses packets, its TCP connection keeps its own limits, unless the other direction loses
// as many: this traffic is then not the cause, and BBR's estimate would decay to nothing.
func (s *contentSender) tuneSocket(class Class) {
	isDue := time.Since(s.tuneTime) >= tuneInterval
	if !isDue && s.pathCapacity == 0 {
		return
	}
	socket, status := p2phost.GetSocket(s.stream.Conn()), s.queue.GetStatus()
	// A bound that has become too low must not wait for tuneInterval.
	if isBoundValid := status.PathCapacity > 0 && status.PathCapacity < s.pathCapacity*9/8; !isDue && isBoundValid {
		return
	}
	if class == ClassEdit && status.PathCapacity != s.pathCapacity {
		s.pathCapacity = status.PathCapacity
		socket.SetMaxRate(uplink.GetMaxSocketRate(status.PathCapacity))
	}
	hasRandomLoss := socket.HasHeavyLoss() && s.link.hasRemoteLoss.Load()
	needsReset := class == ClassEdit || !status.IsLossy || hasRandomLoss
	if isPostponed := needsReset && socket.ResetRateEstimate(hasRandomLoss); !isPostponed {
		s.tuneTime = time.Now()
	}
}

// writeJoined writes blocks, which have size bytes with their headers.
func (s *contentSender) writeJoined(blocks []uplink.Block, size int) error {
	if len(blocks[0].Data) > maxCopiedSize {
		if _, err := s.stream.Write(appendBlockHeader(nil, blocks[0])); err != nil {
			return err
		}
		_, err := s.stream.Write(blocks[0].Data)
		return err
	}
	buffer := pool.Get(size)[:0]
	defer pool.Put(buffer)
	for _, block := range blocks {
		buffer = append(appendBlockHeader(buffer, block), block.Data...)
	}
	_, err := s.stream.Write(buffer)
	return err
}

// updatePath tells the scheduler what the link has learned about its path.
func (l *Link) updatePath() {
	l.pathMutex.Lock()
	defer l.pathMutex.Unlock()
	if path := l.describePath(); path != l.scheduledPath {
		l.scheduledPath = path
		l.mayBeLocal.Store(path.MayBeLocal)
		for _, class := range contentClasses {
			l.contentSenders[class].queue.SetPath(path)
		}
	}
}

func (l *Link) describePath() uplink.Path {
	t := l.transport
	// The receiver's window is meant for receiveWindowDuration, to which the bytes on the wire add.
	window := l.remoteReceiveWindow.Load()
	window += int64(float64(window) * l.MinRoundTrip().Seconds() / receiveWindowDuration.Seconds())
	path := uplink.Path{IsShared: l.IsSlow(), IsLimited: l.uploadLimit == &t.uploadLimit, RoundTrip: l.MinRoundTrip(), MaxInFlight: window}
	if path.IsShared {
		path.Household, path.MayBeLocal = uint64(t.GetProfile(l.remote).Household), l.isInOwnHousehold()
	}
	return path
}
