package push

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Every message starts with its type and its project. docs/protocol.md has the layouts.
const (
	typeNotice    byte = 0x18
	typeOverload  byte = 0x19
	typeSubscribe byte = 0x1a
	typeBlock     byte = 0x1b
)

const (
	// blockSize is the length of each block of a body but the last.
	blockSize = 16 << 10
	// maxHeaderSize bounds a message without its data.
	maxHeaderSize = 2*blob.RefSize + 6*binary.MaxVarintLen64 + 4*maxCoreSize
	// maxQueueTime keeps the differences of stamps from overflowing.
	maxQueueTime = 100 * 365 * 24 * time.Hour
)

// HandleMessage processes a message that package fetch does not know. An error means that the remote violated the protocol.
func (p *Pusher) HandleMessage(sender *Edge, message []byte) error {
	decoder := codec.NewDecoder(message)
	switch messageType := decoder.ReadUint8(); messageType {
	case typeSubscribe:
		if received := readSubscription(decoder); decoder.Finish() == nil {
			return p.handleSubscription(sender, received.project, received.isSubscribed)
		}
	case typeBlock:
		if received := readBlock(decoder); decoder.Finish() == nil {
			p.handleBlock(sender, received)
		}
	case typeNotice:
		if received := readNotice(decoder); decoder.Finish() == nil {
			p.handleNotice(sender, received)
		}
	case typeOverload:
		if project := claim.ProjectID(decoder.ReadRef()); decoder.Finish() == nil {
			p.handleOverload(sender, project)
		}
	default:
		return fmt.Errorf("unknown message type %#x", messageType)
	}
	return decoder.Finish()
}

func startMessage(messageType byte, project claim.ProjectID, dataSize int) []byte {
	return append(append(transport.AllocateMessage(maxHeaderSize + dataSize)[:0], messageType), project[:]...)
}

// subscription tells a parent whether to push the edits of project to the sender.
type subscription struct {
	project      claim.ProjectID
	isSubscribed bool
}

func (s subscription) encode() []byte {
	return codec.AppendBool(startMessage(typeSubscribe, s.project, 0), s.isSubscribed)
}

func readSubscription(decoder *codec.Decoder) subscription {
	return subscription{project: claim.ProjectID(decoder.ReadRef()), isSubscribed: decoder.ReadBool()}
}

func startKeyMessage(messageType byte, key Key, dataSize int) []byte {
	return tree.AppendRoot(startMessage(messageType, key.Project, dataSize), key.Root)
}

func readKey(decoder *codec.Decoder) Key {
	return Key{Project: claim.ProjectID(decoder.ReadRef()), Root: tree.ReadRoot(decoder)}
}

// stamp describes the sender's queue when a block entered it.
type stamp struct {
	// queueTime is the sender's monotonic clock.
	queueTime time.Duration
	// backlogBytes includes the block itself.
	backlogBytes int
}

// block is one piece of a body. One without data announces the push.
type block struct {
	key             Key
	bodySize, index int
	stamp           stamp
	coverage        coverage
	data            []byte
}

func (b block) encode() []byte {
	message := startKeyMessage(typeBlock, b.key, len(b.data))
	for _, value := range [...]int64{int64(b.bodySize), int64(b.index), b.stamp.queueTime.Milliseconds(), int64(b.stamp.backlogBytes)} {
		message = binary.AppendUvarint(message, uint64(value))
	}
	message = append(message, byte(len(b.coverage)))
	for _, device := range b.coverage {
		message = binary.BigEndian.AppendUint32(message, device)
	}
	return append(message, b.data...)
}

func readBlock(decoder *codec.Decoder) block {
	b := block{key: readKey(decoder), bodySize: int(decoder.ReadBounded(MaxBodySize))}
	b.index = int(decoder.ReadBounded(int64(b.bodySize / blockSize)))
	b.stamp.queueTime = time.Duration(decoder.ReadBounded(maxQueueTime.Milliseconds())) * time.Millisecond
	b.stamp.backlogBytes = int(decoder.ReadBounded(math.MaxInt32))
	for device := range slices.Chunk(decoder.ReadFixed(4*int(decoder.ReadBounded(maxCoreSize))), 4) {
		b.coverage = append(b.coverage, binary.BigEndian.Uint32(device))
	}
	b.data = decoder.ReadFixed(decoder.Len())
	if b.bodySize == 0 || (len(b.data) > 0 && len(b.data) != min(blockSize, b.bodySize-b.index*blockSize)) {
		decoder.Fail("a pushed block has the wrong length")
	}
	return b
}

type noticeKind uint8

const (
	// noticeOffer says that the sender has the whole body, of value bytes.
	noticeOffer noticeKind = iota
	// noticeRequest answers an offer, and asks for the blocks from index value on.
	noticeRequest
	// noticeDecline asks for no further block.
	noticeDecline
	// noticeAbort says that no further block follows.
	noticeAbort
)

// notice is a control message about one push.
type notice struct {
	key   Key
	kind  noticeKind
	value int
}

func (n notice) encode() []byte {
	return binary.AppendUvarint(append(startKeyMessage(typeNotice, n.key, 0), byte(n.kind)), uint64(n.value))
}

func readNotice(decoder *codec.Decoder) notice {
	n := notice{key: readKey(decoder), kind: noticeKind(decoder.ReadBounded(int64(noticeAbort)))}
	maxValues := [...]int64{noticeOffer: MaxBodySize, noticeRequest: MaxBodySize / blockSize, noticeDecline: 0, noticeAbort: 0}
	if n.value = int(decoder.ReadBounded(maxValues[n.kind])); n.kind == noticeOffer && n.value == 0 {
		decoder.Fail("an offered body is empty")
	}
	return n
}
