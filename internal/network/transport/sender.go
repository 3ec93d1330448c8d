package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

// maxCapacity is the most that WaitForCapacity lets a caller queue ahead of the window.
const maxCapacity = 1 << 20

// sender is the outgoing half of one class of a link. A goroutine exists only while frames are
// queued, and it writes everything that is queued at once.
type sender struct {
	link  *Link
	class Class
	// stream belongs to the writing goroutine. The bulk stream is opened by its first message.
	stream network.Stream
	// isUrgent belongs to that goroutine too, and is set while its frames include an urgent one.
	isUrgent bool

	mutex     sync.Mutex
	queue     []frame
	isWriting bool
	// probes holds the pings and pongs that overtake queue, while there is a receiveWindow.
	probes []frame
	// receiveWindow is the number of unacknowledged control bytes from which no further frame starts. 0 means no limit.
	receiveWindow int64
	// enqueuedBytes is the acknowledged size of all frames so far.
	enqueuedBytes int64
	window        sendWindow
	progress      chan struct{} // Closed when bytes are sent or acknowledged; nil without waiters.
}

// enqueueFrames starts a write. With no frames, it writes only a pending acknowledgment.
func (s *sender) enqueueFrames(frames ...frame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.link.isOpen() {
		return
	}
	s.startWriterLocked()
	for _, queued := range frames {
		if s.receiveWindow > 0 && !queued.kind.isAcknowledged() {
			s.probes = append(s.probes, queued)
		} else {
			s.queue, s.enqueuedBytes = append(s.queue, queued), s.enqueuedBytes+queued.getAcknowledgedSize()
		}
	}
	if s.enqueuedBytes > s.window.ackedBytes {
		s.link.transport.sweeper.requestSweep()
	}
}

func (s *sender) startWriterLocked() {
	if !s.isWriting {
		s.isWriting = s.link.tasks.Go(s.drainQueue)
	}
}

func (s *sender) drainQueue() {
	for frames := s.takeQueue(); len(frames) > 0; frames = s.takeQueue() {
		if err := s.writeFrames(frames); err != nil {
			s.link.Close(fmt.Errorf("send: %w", err))
			return
		}
	}
}

// takeQueue returns the queued frames that receiveWindow admits and any pending acknowledgment, or ends the write.
func (s *sender) takeQueue() []frame {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frames := s.queue
	s.queue = nil
	if s.class == ClassControl {
		for index, queued := range frames {
			if s.receiveWindow > 0 && s.window.sentBytes-s.window.ackedBytes >= s.receiveWindow {
				frames, s.queue = frames[:index:index], frames[index:]
				break
			}
			s.window.sentBytes += queued.getAcknowledgedSize()
		}
		frames, s.probes = s.link.appendAck(append(frames, s.probes...)), nil
		s.signalProgressLocked()
	}
	s.isWriting = len(frames) > 0
	return frames
}

// writeFrames copies small frames into one write, and passes the rest of a large payload as it is.
func (s *sender) writeFrames(frames []frame) error {
	if err := s.link.checkRemote(); err != nil {
		return err
	}
	totalSize := 0
	s.isUrgent = slices.ContainsFunc(frames, func(queued frame) bool { return queued.isUrgent })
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
		if queued.isOwned {
			ReleaseMessage(queued.payload)
		}
	}
	return s.writeBytes(buffer)
}

func (s *sender) writeBytes(data []byte) (err error) {
	if s.stream == nil {
		if s.stream, err = p2phost.OpenStream(s.link.ctx, s.link.conn, bulkProtocol); err != nil {
			return err
		}
	}
	for len(data) > 0 {
		count := s.link.uploadLimit.getSliceSize(len(data))
		if s.class == ClassBulk {
			s.link.waitForResume()
			if count, err = s.reserveBulk(count); err != nil {
				return err
			}
		} else if s.link.IsSlow() {
			if count = min(count, maxSlowWriteSize); s.isUrgent {
				count = s.link.waitForBurstSlot(count, true)
			}
		}
		if _, err := s.stream.Write(data[:count]); err != nil {
			return err
		}
		s.link.uploadLimit.waitForBytes(s.link.ctx, s.class, count)
		data = data[count:]
	}
	return nil
}

// reserveBulk waits until some of byteCount bytes may be sent, and returns how many.
func (s *sender) reserveBulk(byteCount int) (count int, err error) {
	// Only this goroutine changes resumeTime.
	if delay := time.Until(s.window.resumeTime); delay > 0 {
		_ = timing.Sleep(s.link.ctx, delay) // waitUntil fails once the link has closed.
	}
	err = s.waitUntil(s.link.ctx, func() bool {
		if s.link.IsLAN() {
			s.window.pacer, s.window.timedWrites = nil, nil
		}
		if count = s.window.reserveBytes(byteCount, time.Now()); count > 0 && s.hasCapacityLocked() {
			s.signalProgressLocked()
		}
		return count > 0
	})
	s.link.transport.sweeper.requestSweep()
	return count, err
}

// waitUntil runs condition under the lock, now and after each progress, until it returns true.
func (s *sender) waitUntil(ctx context.Context, condition func() bool) error {
	for s.link.isOpen() {
		s.mutex.Lock()
		if condition() {
			s.mutex.Unlock()
			return nil
		}
		if s.progress == nil {
			s.progress = make(chan struct{})
		}
		progress := s.progress
		s.mutex.Unlock()
		select {
		case <-progress:
		case <-s.link.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return s.link.Err()
}

func (s *sender) signalProgressLocked() {
	if s.progress != nil {
		close(s.progress)
		s.progress = nil
	}
}

// countQueuedLocked counts the bytes that are unsent or, for the control class, beyond the window.
func (s *sender) countQueuedLocked() int64 {
	return s.enqueuedBytes - min(s.window.sentBytes, s.window.ackedBytes+s.window.size)
}

func (s *sender) hasCapacityLocked() bool {
	return s.countQueuedLocked() <= min(s.window.size/2, maxCapacity)
}

func (s *sender) recordAck(ackedBytes int64, minRoundTrip time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ackedBytes < s.window.ackedBytes || ackedBytes > s.window.sentBytes {
		return fmt.Errorf("%w: acknowledgment of %d bytes is outside %d to %d",
			codec.ErrMalformed, ackedBytes, s.window.ackedBytes, s.window.sentBytes)
	}
	if ackedBytes > s.window.ackedBytes {
		var kernelRoundTrip time.Duration
		if s.window.pacer != nil {
			kernelRoundTrip = s.link.socket.ReadKernelRoundTrip()
		}
		s.window.recordAck(ackedBytes, minRoundTrip, kernelRoundTrip, time.Now())
		s.signalProgressLocked()
		if len(s.queue) > 0 {
			s.startWriterLocked()
		}
	}
	return nil
}

// getDeliveryState reports whether bytes are unacknowledged, and the last round trip of a full window.
func (s *sender) getDeliveryState() (isUnacknowledged bool, roundDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Queued bulk data may wait for the upload limit, which is no fault of the remote device.
	isWaiting := s.window.sentBytes > s.window.ackedBytes || (s.class == ClassControl && s.enqueuedBytes > s.window.ackedBytes)
	return isWaiting, s.window.lastRoundDuration
}
