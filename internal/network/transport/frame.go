package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// MaxMessageSize is the size limit of a message, and of a call's request and response.
const MaxMessageSize = blob.MaxSize + 64<<10

type frameKind uint8

const (
	frameMessage frameKind = iota
	frameAck
	framePing
	framePong
	frameFlags
	frameAddressExchange
	frameAddressRecords
	frameClone
	frameReceiveWindow
	frameBlockAck
	frameBulkRequest
	framePause
	frameHouseholdReport
	frameHeartbeatRequest

	frameKindBits = 4
)

// frame is the unit of a link's control stream: a varint of length<<frameKindBits|kind, then the payload.
type frame struct {
	kind    frameKind
	payload []byte
}

func (f frame) appendHeader(buffer []byte) []byte {
	return binary.AppendUvarint(buffer, uint64(len(f.payload))<<frameKindBits|uint64(f.kind))
}

func (k frameKind) isAcknowledged() bool {
	return k != frameAck && k != frameBlockAck && k != framePause && k != frameHouseholdReport && k != framePing && k != framePong
}

// getAcknowledgedSize returns the number of bytes that the receiver acknowledges for the frame.
func (f frame) getAcknowledgedSize() int64 {
	if !f.kind.isAcknowledged() {
		return 0
	}
	var header [binary.MaxVarintLen64]byte
	return int64(len(f.appendHeader(header[:0])) + len(f.payload))
}

const (
	idleBufferSize  = 2 << 10
	burstBufferSize = 128 << 10
	// minPooledSize is the size from which a message comes from the buffer pool.
	minPooledSize = 512 << 10
)

// frameReader splits a stream into frames. It waits with a small buffer and borrows a large one
// while data is known to follow.
type frameReader struct {
	source     io.Reader
	idleBuffer [idleBufferSize]byte
	// burst is nil, or a pooled buffer that holds the start of the next frame.
	burst []byte
	// partialSize is valid during a read of source. It counts the received bytes of an unfinished frame of an
	// acknowledged kind, once all earlier frames have been returned.
	partialSize int
}

// readFrames appends at least one frame to frames, and does not wait once it has one, except for
// the rest of a frame that did not fit the idle buffer. The caller owns each payload.
func (r *frameReader) readFrames(frames []frame) ([]frame, error) {
	for {
		header, headerSize, _ := parseHeader(r.burst)
		if r.partialSize = 0; len(frames) == 0 && headerSize > 0 && getFrameKind(header).isAcknowledged() {
			r.partialSize = len(r.burst)
		}
		if headerSize > 0 && header>>frameKindBits > burstBufferSize/2 {
			if len(frames) > 0 {
				return frames, nil
			}
			return r.readLargeFrame(frames, header, headerSize)
		}
		buffer := r.burst
		if buffer == nil {
			buffer = r.idleBuffer[:0]
		}
		count, err := r.source.Read(buffer[len(buffer):cap(buffer)])
		if count == 0 && err != nil {
			return nil, err
		}
		var rest []byte
		if frames, rest, err = parseFrames(frames, buffer[:len(buffer)+count]); err != nil {
			return nil, err
		}
		hasOverflowed := r.burst == nil && count == idleBufferSize && len(rest) > 0
		r.keepRest(rest)
		if len(frames) > 0 && !hasOverflowed {
			return frames, nil
		}
	}
}

func (r *frameReader) keepRest(rest []byte) {
	if len(rest) == 0 {
		pool.Put(r.burst)
		r.burst = nil
		return
	}
	if r.burst == nil {
		r.burst = pool.Get(burstBufferSize)
	}
	r.burst = append(r.burst[:0], rest...)
}

// readLargeFrame reads the rest of a frame directly into its payload.
func (r *frameReader) readLargeFrame(frames []frame, header uint64, headerSize int) ([]frame, error) {
	payload := AllocateMessage(int(header >> frameKindBits))
	copied := copy(payload, r.burst[headerSize:])
	r.keepRest(nil)
	for copied < len(payload) {
		count, err := r.source.Read(payload[copied:])
		if count == 0 && err != nil {
			return nil, err
		}
		if copied += count; getFrameKind(header).isAcknowledged() {
			r.partialSize += count
		}
	}
	return append(frames, frame{kind: getFrameKind(header), payload: payload}), nil
}

// AllocateMessage returns size bytes with arbitrary content. A large buffer comes from a pool, which
// saves clearing it, its page faults and garbage collections.
func AllocateMessage(size int) []byte {
	if size < minPooledSize {
		return make([]byte, size)
	}
	return pool.Get(size)
}

// ReleaseMessage lets AllocateMessage reuse a received message, to which no reference may remain.
// Calling it is optional.
func ReleaseMessage(message []byte) {
	if cap(message) >= minPooledSize {
		pool.Put(message)
	}
}

func getFrameKind(header uint64) frameKind { return frameKind(header & (1<<frameKindBits - 1)) }

// parseHeader returns a headerSize of 0 if data ends inside the header.
func parseHeader(data []byte) (header uint64, headerSize int, err error) {
	header, headerSize = binary.Uvarint(data)
	if headerSize < 0 {
		return 0, 0, fmt.Errorf("%w: frame header overflows", codec.ErrMalformed)
	}
	return header, headerSize, checkMessageSize(header >> frameKindBits)
}

func checkMessageSize(size uint64) error {
	if size > MaxMessageSize {
		return errcode.TooLarge.Errorf("message of %d bytes exceeds the maximum %d", size, MaxMessageSize)
	}
	return nil
}

// parseFrames appends the complete frames of data, and returns the remaining bytes.
func parseFrames(frames []frame, data []byte) ([]frame, []byte, error) {
	for {
		header, headerSize, err := parseHeader(data)
		end := headerSize + int(header>>frameKindBits)
		if err != nil || headerSize == 0 || end > len(data) {
			return frames, data, err
		}
		frames = append(frames, frame{kind: getFrameKind(header), payload: bytes.Clone(data[headerSize:end])})
		data = data[end:]
	}
}
