package transport

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
)

// contentReceiver assembles the messages of ClassEdit or ClassBulk from their blocks.
type contentReceiver struct {
	link      *Link
	class     Class
	hasStream atomic.Bool
	isBusy    atomic.Bool // The reading goroutine is not waiting for the network.

	// The next three belong to the reading goroutine.
	stream      io.Reader
	partial     map[uint32]*partialMessage
	partialCost int

	mutex                  sync.Mutex
	blockCount, ackedCount int64
	blockTime              time.Time
	downlinkStatus         uplink.DownlinkStatus
}

type partialMessage struct {
	data         []byte
	receivedSize int
}

func (t *Transport) acceptEditStream(stream network.Stream) {
	link := t.links.findLinkOn(stream.Conn())
	if link == nil || !link.tasks.Go(func() { link.contentReceivers[ClassEdit].readStream(stream) }) {
		_ = stream.Reset()
	}
}

// readStream delivers the messages of stream until the link closes.
func (r *contentReceiver) readStream(stream io.Reader) {
	if r.hasStream.Swap(true) {
		r.link.Close(errSecondStream)
		return
	}
	r.stream, r.partial = stream, map[uint32]*partialMessage{}
	for header := new([blockHeaderSize]byte); r.link.isOpen(); {
		if err := r.readBlock(header); err != nil {
			r.link.Close(fmt.Errorf("receive: %w", err))
		}
	}
}

func (r *contentReceiver) readBlock(buffer *[blockHeaderSize]byte) error {
	if err := r.readFull(ClassControl, buffer[:]); err != nil {
		return err
	}
	header := decodeBlockHeader(buffer)
	switch {
	case header.kind == uplink.BlockData:
		return r.readData(header)
	case header.kind == uplink.BlockPadding:
		if err := r.discardPadding(header.Size); err != nil {
			return err
		}
	case header.kind > uplink.BlockPadding || header.Size > 0:
		return fmt.Errorf("%w: block of kind %d with %d bytes", codec.ErrMalformed, header.kind, header.Size)
	case header.kind == uplink.BlockCancel:
		r.removePartial(header.id)
	}
	r.acknowledgeBlock(header)
	return nil
}

func (r *contentReceiver) readData(header blockHeader) error {
	message, err := r.findMessage(header)
	if err != nil {
		return err
	}
	if header.Size > len(message.data)-message.receivedSize {
		return fmt.Errorf("%w: block of %d bytes exceeds its message of %d", codec.ErrMalformed, header.Size, len(message.data))
	}
	if err := r.readFull(r.class, message.data[message.receivedSize:][:header.Size]); err != nil {
		return err
	}
	r.acknowledgeBlock(header)
	if message.receivedSize += header.Size; message.receivedSize < len(message.data) {
		return nil
	}
	r.removePartial(header.id)
	if err := r.link.checkRemote(); err != nil {
		return err
	}
	return r.link.session.HandleMessages(r.class, [][]byte{message.data})
}

func (r *contentReceiver) discardPadding(length int) error {
	buffer := pool.Get(length)
	defer pool.Put(buffer)
	return r.readFull(ClassControl, buffer)
}

// findMessage returns the message that a block continues, or a new one.
func (r *contentReceiver) findMessage(header blockHeader) (*partialMessage, error) {
	if message := r.partial[header.id]; message != nil {
		return message, nil
	}
	if err := checkMessageSize(uint64(header.messageSize)); err != nil {
		return nil, err
	}
	if header.Size >= header.messageSize {
		return &partialMessage{data: AllocateMessage(header.messageSize)}, nil
	}
	if r.partialCost += uplink.GetPartialCost(header.messageSize); r.partialCost > uplink.MaxPartialSize {
		return nil, fmt.Errorf("%w: unfinished messages exceed %d bytes", codec.ErrMalformed, uplink.MaxPartialSize)
	}
	r.partial[header.id] = &partialMessage{data: AllocateMessage(header.messageSize)}
	return r.partial[header.id], nil
}

func (r *contentReceiver) removePartial(id uint32) {
	if message := r.partial[id]; message != nil {
		r.partialCost -= uplink.GetPartialCost(len(message.data))
		delete(r.partial, id)
	}
}

// readFull reads bytes of class, within the download limit. Block headers and padding count as ClassControl.
func (r *contentReceiver) readFull(class Class, buffer []byte) error {
	for len(buffer) > 0 {
		r.isBusy.Store(false)
		count, err := r.stream.Read(buffer[:r.link.downloadLimit.GetSliceSize(len(buffer))])
		r.isBusy.Store(true)
		if count == 0 && err != nil {
			return err
		}
		if r.link.recordArrival(); class != ClassControl {
			r.link.recordReceivedBytes(class, count)
		}
		buffer = buffer[count:]
	}
	return nil
}

func (r *contentReceiver) acknowledgeBlock(header blockHeader) {
	var status uplink.DownlinkStatus
	if r.link.IsSlow() && !r.link.mayBeLocal.Load() {
		status = r.link.source.HandleBlock(r.class, header.Progress)
	}
	r.mutex.Lock()
	r.blockCount, r.blockTime, r.downlinkStatus = r.blockCount+1, time.Now(), status
	r.mutex.Unlock()
	if !header.isAckDelayed {
		r.link.control.enqueueFrames()
	}
}

func (r *contentReceiver) hasPendingAck() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.ackedCount != r.blockCount
}

// appendAck appends an acknowledgment of blocks if one is pending.
func (r *contentReceiver) appendAck(frames []frame) []frame {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ackedCount == r.blockCount {
		return frames
	}
	r.ackedCount = r.blockCount
	ack := uplink.Ack{BlockCount: r.blockCount, Clock: time.Since(r.link.openTime), HoldTime: time.Since(r.blockTime), Downlink: r.downlinkStatus}
	ack.HasReturnLoss = r.link.socket.HasHeavyLoss()
	return append(frames, frame{kind: frameBlockAck, payload: encodeBlockAck(r.class, ack)})
}

func (l *Link) handleBlockAck(payload []byte) error {
	class, ack, err := decodeBlockAck(payload)
	if err != nil {
		return err
	}
	l.hasRemoteLoss.Store(ack.HasReturnLoss)
	socket := l.socket
	if conn := l.bulkConn.Load(); class == ClassBulk && conn != nil {
		socket = p2phost.GetSocket(*conn)
	}
	// Bulk blocks on the link's own connection delay its edits, so they get no allowance for the send buffer.
	if l.IsSlow() {
		info := socket.AdaptToLoss()
		if ack.LossCount, ack.SendWindow = info.LossCount, info.SendWindow; class == ClassEdit || socket != l.socket {
			ack.KernelRoundTrip = info.RoundTrip
		}
	}
	return l.contentSenders[class].queue.HandleAck(ack)
}
