package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

// receiver is the incoming half of one class of a link.
type receiver struct {
	link   *Link
	class  Class
	stream io.Reader
	// ackInterval is the number of unacknowledged bytes that are acknowledged without delay.
	ackInterval int64
	// reader belongs to the reading goroutine.
	reader *frameReader

	hasStream     atomic.Bool
	isBusy        atomic.Bool // The reading goroutine is not waiting for the network.
	receivedBytes atomic.Int64
	ackedBytes    atomic.Int64
	lastReceived  atomic.Int64 // Nanoseconds since the link opened.
	partialBytes  atomic.Int64 // Those of receivedBytes that belong to an unfinished control frame.
}

func (t *Transport) acceptBulkStream(stream network.Stream) {
	link := t.links.findLinkOn(stream.Conn())
	if link == nil || !link.tasks.Go(func() { link.receivers[ClassBulk].readStream(stream) }) {
		_ = stream.Reset()
	}
}

// readStream delivers the frames of stream until the link closes.
func (r *receiver) readStream(stream io.Reader) {
	if r.hasStream.Swap(true) {
		r.link.Close(errors.New("the remote device opened a second bulk stream"))
		return
	}
	r.stream, r.reader = stream, &frameReader{source: r}
	var storage [8]frame
	for r.link.isOpen() {
		frames, err := r.reader.readFrames(storage[:0])
		if err == nil {
			err = r.deliverFrames(frames)
		}
		if err != nil {
			r.link.Close(fmt.Errorf("receive: %w", err))
		}
		clear(storage[:])
	}
}

// Read counts bytes as they arrive, so the sender's window moves inside a long message.
func (r *receiver) Read(buffer []byte) (int, error) {
	if partialBytes := int64(r.reader.partialSize); r.class == ClassControl && partialBytes > 0 {
		r.countReceived(partialBytes-r.partialBytes.Swap(partialBytes), false)
	}
	r.isBusy.Store(false)
	count, err := r.stream.Read(buffer[:r.link.downloadLimit.getSliceSize(len(buffer))])
	r.isBusy.Store(true)
	if count > 0 {
		r.lastReceived.Store(int64(time.Since(r.link.openTime)))
		r.link.transport.sweeper.requestSweep()
		r.link.waitForDownloadLimit(r.class, count)
		if r.class == ClassBulk {
			r.countReceived(int64(count), false)
		}
	}
	return count, err
}

func (r *receiver) countReceived(byteCount int64, isAckPrompt bool) {
	if byteCount == 0 {
		return
	}
	r.link.transport.sweeper.requestSweep()
	ackInterval := r.ackInterval
	if window := r.link.receiveWindow.Load(); r.class == ClassControl && window > 0 {
		ackInterval = min(ackInterval, window/acksPerWindow)
	}
	if r.receivedBytes.Add(byteCount)-r.ackedBytes.Load() >= ackInterval || isAckPrompt {
		r.link.senders[ClassControl].enqueueFrames()
	}
}

func (r *receiver) deliverFrames(frames []frame) error {
	if err := r.link.checkRemote(); err != nil {
		return err
	}
	var messages [][]byte
	var byteCount int64
	for index, received := range frames {
		byteCount += received.getAcknowledgedSize()
		switch {
		case received.kind == frameMessage:
			if messages == nil {
				messages = make([][]byte, 0, len(frames)-index)
			}
			messages = append(messages, received.payload)
		case r.class == ClassBulk:
			return fmt.Errorf("%w: frame of kind %d on the bulk stream", codec.ErrMalformed, received.kind)
		default:
			if err := r.link.handleFrame(received); err != nil {
				return err
			}
		}
	}
	if r.class == ClassControl {
		r.countReceived(byteCount-r.partialBytes.Swap(0), byteCount >= minPromptAckSize)
	}
	if len(messages) == 0 {
		return nil
	}
	return r.link.session.HandleMessages(r.class, messages)
}

// handleFrame handles a control frame other than a message. Unknown kinds are ignored.
func (l *Link) handleFrame(received frame) error {
	switch received.kind {
	case frameAck:
		return l.handleAck(received.payload)
	case framePing, framePong:
		return l.handleProbe(received)
	case frameFlags:
		return l.handleFlags(received.payload)
	case frameAddressExchange:
		return l.transport.gossip.stepExchange(l, received.payload)
	case frameAddressRecords:
		return l.transport.gossip.mergeRecords(l, received.payload)
	case frameClone:
		return l.transport.clones.handleReport(l, received.payload)
	case frameReceiveWindow:
		return l.handleReceiveWindow(received.payload)
	default:
		return nil
	}
}

// appendAck appends an acknowledgment if one is pending. The control sender's lock is held.
func (l *Link) appendAck(frames []frame) []frame {
	if !l.isAckForced.Swap(false) && !l.hasPendingAck() {
		return frames
	}
	var payload []byte
	for class := range l.receivers {
		receivedBytes := l.receivers[class].receivedBytes.Load()
		l.receivers[class].ackedBytes.Store(receivedBytes)
		payload = binary.AppendUvarint(payload, uint64(receivedBytes))
	}
	return append(frames, frame{kind: frameAck, payload: payload})
}

func (l *Link) hasPendingAck() bool {
	control, bulk := &l.receivers[ClassControl], &l.receivers[ClassBulk]
	return control.receivedBytes.Load() != control.ackedBytes.Load() || bulk.receivedBytes.Load() != bulk.ackedBytes.Load()
}

func (l *Link) handleAck(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	controlBytes, bulkBytes := decoder.ReadBounded(math.MaxInt64), decoder.ReadBounded(math.MaxInt64)
	if err := decoder.Finish(); err != nil {
		return err
	}
	minRoundTrip := time.Duration(l.minRoundTrip.Load())
	return errors.Join(l.senders[ClassControl].recordAck(controlBytes, minRoundTrip), l.senders[ClassBulk].recordAck(bulkBytes, minRoundTrip))
}
