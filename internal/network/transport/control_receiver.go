package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// controlReceiver is the incoming half of a link's control stream.
type controlReceiver struct {
	link *Link
	// stream and reader belong to the reading goroutine.
	stream io.Reader
	reader *frameReader

	isBusy        atomic.Bool // The reading goroutine is not waiting for the network.
	isAckForced   atomic.Bool
	receivedBytes atomic.Int64
	ackedBytes    atomic.Int64
	partialBytes  atomic.Int64 // Those of receivedBytes that belong to an unfinished frame.
}

// readStream delivers the frames of stream until the link closes.
func (r *controlReceiver) readStream(stream io.Reader) {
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

// Read counts bytes as they arrive, so acknowledgments advance inside a long message.
func (r *controlReceiver) Read(buffer []byte) (int, error) {
	if partialBytes := int64(r.reader.partialSize); partialBytes > 0 {
		r.countReceived(partialBytes - r.partialBytes.Swap(partialBytes))
	}
	r.isBusy.Store(false)
	count, err := r.stream.Read(buffer[:r.link.downloadLimit.GetSliceSize(len(buffer))])
	r.isBusy.Store(true)
	if count > 0 {
		r.link.recordArrival()
		r.link.recordReceivedBytes(ClassControl, count)
	}
	return count, err
}

// recordReceivedBytes updates LastReceived, and waits for the download limit.
func (l *Link) recordReceivedBytes(class Class, byteCount int) {
	l.lastReceived[class].Store(int64(time.Since(l.openTime)))
	l.waitForDownloadLimit(class, byteCount)
}

func (r *controlReceiver) countReceived(byteCount int64) {
	if byteCount == 0 {
		return
	}
	r.link.transport.sweeper.requestSweep()
	window := int64(controlWindow)
	if announced := r.link.receiveWindow.Load(); announced > 0 {
		window = min(window, announced)
	}
	if r.receivedBytes.Add(byteCount)-r.ackedBytes.Load() >= window/acksPerWindow {
		r.link.control.enqueueFrames()
	}
}

func (r *controlReceiver) deliverFrames(frames []frame) error {
	if err := r.link.checkRemote(); err != nil {
		return err
	}
	var messages [][]byte
	var byteCount int64
	for index, received := range frames {
		byteCount += received.getAcknowledgedSize()
		if received.kind != frameMessage {
			if err := r.link.handleFrame(received); err != nil {
				return err
			}
			continue
		}
		if messages == nil {
			messages = make([][]byte, 0, len(frames)-index)
		}
		messages = append(messages, received.payload)
	}
	r.countReceived(byteCount - r.partialBytes.Swap(0))
	if len(messages) == 0 {
		return nil
	}
	return r.link.session.HandleMessages(ClassControl, messages)
}

// handleFrame handles a control frame other than a message. Unknown kinds are ignored.
func (l *Link) handleFrame(received frame) error {
	switch received.kind {
	case frameAck:
		return l.control.handleAck(received.payload)
	case frameBlockAck:
		return l.handleBlockAck(received.payload)
	case frameBulkRequest:
		if l.isOutbound {
			l.requestBulkStream()
		}
		return nil
	case frameHouseholdReport:
		return l.handleHouseholdReport(received.payload)
	case frameHeartbeatRequest:
		l.transport.heartbeats.addLink(l)
		return nil
	case framePause:
		return l.handlePause(received.payload)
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

// appendAck appends an acknowledgment of control bytes if one is pending. The control sender's lock is held.
func (r *controlReceiver) appendAck(frames []frame) []frame {
	if !r.isAckForced.Swap(false) && !r.hasPendingAck() {
		return frames
	}
	receivedBytes := r.receivedBytes.Load()
	r.ackedBytes.Store(receivedBytes)
	return append(frames, frame{kind: frameAck, payload: binary.AppendUvarint(nil, uint64(receivedBytes))})
}

func (r *controlReceiver) hasPendingAck() bool { return r.receivedBytes.Load() != r.ackedBytes.Load() }
