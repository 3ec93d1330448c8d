package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const (
	// controlWindow is the number of unacknowledged control bytes that QueuedBytes does not count.
	controlWindow = 512 << 10
	// acksPerWindow is the number of acknowledgments that a receiver sends for a window of control bytes.
	acksPerWindow = 4
)

// controlSender is the outgoing half of a link's control stream. A goroutine exists only while frames are
// queued, and it writes everything that is queued at once.
type controlSender struct {
	link   *Link
	stream network.Stream

	mutex     sync.Mutex
	queue     []frame
	isWriting bool
	// probes holds the pings and pongs that overtake queue, while the remote has a receive window.
	probes []frame
	// The next three are totals of the frames' acknowledged sizes.
	enqueuedBytes, sentBytes, ackedBytes int64
	progress                             chan struct{} // Closed when bytes are sent or acknowledged; nil without waiters.
}

// enqueueFrames starts a write. With no frames, it writes only the pending acknowledgments.
func (s *controlSender) enqueueFrames(frames ...frame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.link.isOpen() {
		return
	}
	if !s.isWriting {
		s.isWriting = s.link.tasks.Go(s.drainQueue)
	}
	for _, queued := range frames {
		if s.link.remoteReceiveWindow.Load() > 0 && !queued.kind.isAcknowledged() {
			s.probes = append(s.probes, queued)
		} else {
			s.queue, s.enqueuedBytes = append(s.queue, queued), s.enqueuedBytes+queued.getAcknowledgedSize()
		}
	}
	if s.enqueuedBytes > s.ackedBytes {
		s.link.transport.sweeper.requestSweep()
	}
}

func (s *controlSender) drainQueue() {
	for frames := s.takeQueue(); len(frames) > 0; frames = s.takeQueue() {
		if err := s.writeFrames(frames); err != nil {
			s.link.Close(fmt.Errorf("send: %w", err))
			return
		}
	}
}

// takeQueue returns the queued frames that the remote's receive window admits and the pending acknowledgments, or
// ends the write.
func (s *controlSender) takeQueue() []frame {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frames, receiveWindow := s.queue, s.link.remoteReceiveWindow.Load()
	s.queue = nil
	for index, queued := range frames {
		if receiveWindow > 0 && s.sentBytes-s.ackedBytes >= receiveWindow {
			frames, s.queue = frames[:index:index], frames[index:]
			break
		}
		s.sentBytes += queued.getAcknowledgedSize()
	}
	frames, s.probes = append(frames, s.probes...), nil
	frames = s.link.controlReceiver.appendAck(frames)
	for _, class := range contentClasses {
		frames = s.link.contentReceivers[class].appendAck(frames)
	}
	s.signalProgressLocked()
	s.isWriting = len(frames) > 0
	return frames
}

// writeFrames copies small frames into one write, and passes the rest of a large payload as it is.
func (s *controlSender) writeFrames(frames []frame) error {
	if err := s.link.checkRemote(); err != nil {
		return err
	}
	s.link.recordWrite()
	isMessage := func(queued frame) bool { return queued.kind == frameMessage }
	if s.link.IsSlow() && slices.ContainsFunc(frames, isMessage) && s.link.socket.HasFrequentLoss() {
		defer s.link.contentSenders[ClassEdit].queue.RecordControlMessage()
	}
	totalSize := 0
	for _, queued := range frames {
		totalSize += binary.MaxVarintLen64 + len(queued.payload)
	}
	capacity := min(totalSize, p2phost.MaxWriteSize)
	buffer := pool.Get(capacity + binary.MaxVarintLen64)[:0]
	defer pool.Put(buffer)
	for index, queued := range frames {
		frames[index] = frame{} // A long queue must not retain the messages that it has sent.
		buffer = queued.appendHeader(buffer)
		payload := queued.payload
		if len(buffer)+len(payload) > capacity {
			fitCount := max(capacity-len(buffer), 0)
			if err := s.writeBytes(append(buffer, payload[:fitCount]...)); err != nil {
				return err
			}
			tailIndex := len(payload) - (len(payload)-fitCount)%capacity
			if err := s.writeBytes(payload[fitCount:tailIndex]); err != nil {
				return err
			}
			buffer, payload = buffer[:0], payload[tailIndex:]
		}
		buffer = append(buffer, payload...)
	}
	return s.writeBytes(buffer)
}

func (s *controlSender) writeBytes(data []byte) error {
	for len(data) > 0 {
		count := s.link.uploadLimit.GetSliceSize(len(data))
		if s.link.IsSlow() {
			count = min(count, maxJoinedSize)
		}
		if _, err := s.stream.Write(data[:count]); err != nil {
			return err
		}
		s.link.uploadLimit.waitForBytes(s.link.ctx, ClassControl, count)
		data = data[count:]
	}
	return nil
}

// checkCapacity returns nil if little is queued, and otherwise a channel that closes after progress.
func (s *controlSender) checkCapacity() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.countQueuedLocked() <= controlWindow/2 {
		return nil
	}
	if s.progress == nil {
		s.progress = make(chan struct{})
	}
	return s.progress
}

func (s *controlSender) signalProgressLocked() {
	if s.progress != nil {
		close(s.progress)
		s.progress = nil
	}
}

// countQueuedLocked counts the bytes that are unsent or beyond controlWindow.
func (s *controlSender) countQueuedLocked() int64 {
	return s.enqueuedBytes - min(s.sentBytes, s.ackedBytes+controlWindow)
}

func (s *controlSender) handleAck(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ackedBytes := decoder.ReadBounded(s.sentBytes)
	if ackedBytes < s.ackedBytes {
		decoder.Fail(fmt.Sprintf("acknowledgment of %d bytes is outside %d to %d", ackedBytes, s.ackedBytes, s.sentBytes))
	}
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.ackedBytes = ackedBytes
	s.signalProgressLocked()
	if len(s.queue) > 0 && !s.isWriting {
		s.isWriting = s.link.tasks.Go(s.drainQueue)
	}
	return nil
}

func (s *controlSender) isUnacknowledged() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.enqueuedBytes > s.ackedBytes
}

// QueuedBytes returns the number of bytes of a class that wait for the network.
func (l *Link) QueuedBytes(class Class) int {
	if class != ClassControl {
		return l.contentSenders[class].queue.GetStatus().QueuedBytes
	}
	l.control.mutex.Lock()
	defer l.control.mutex.Unlock()
	return int(l.control.countQueuedLocked())
}

// WaitForCapacity returns once little of a class is queued. It fails if the link is closed.
func (l *Link) WaitForCapacity(ctx context.Context, class Class) error {
	for l.isOpen() {
		var progress <-chan struct{}
		if class == ClassControl {
			progress = l.control.checkCapacity()
		} else {
			progress = l.contentSenders[class].queue.CheckCapacity()
		}
		if progress == nil {
			return nil
		}
		select {
		case <-progress:
		case <-l.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return l.Err()
}
