package push

import (
	"encoding/binary"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Every message starts with its type and its project. docs/protocol.md has the layouts.
const (
	typeSubscribe byte = 0x1a
	typeBlock     byte = 0x1b
)

const (
	// blockSize is the length of each block of a body but the last.
	blockSize = 16 << 10
	// maxHeaderSize bounds a message without its data.
	maxHeaderSize = 2*blob.RefSize + 4*binary.MaxVarintLen64
)

// IsMessage reports whether message belongs to this package.
func IsMessage(message []byte) bool { return len(message) > 0 && message[0] >= typeSubscribe }

// HandleMessage processes a message for which IsMessage holds. An error means that the remote violated the protocol.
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

// block is one piece of a body. One without data announces the push.
type block struct {
	key             Key
	bodySize, index int
	data            []byte
}

func (b block) encode() []byte {
	message := tree.AppendRoot(startMessage(typeBlock, b.key.Project, len(b.data)), b.key.Root)
	message = binary.AppendUvarint(binary.AppendUvarint(message, uint64(b.bodySize)), uint64(b.index))
	return append(message, b.data...)
}

func readBlock(decoder *codec.Decoder) block {
	b := block{key: Key{Project: claim.ProjectID(decoder.ReadRef()), Root: tree.ReadRoot(decoder)}}
	b.bodySize = int(decoder.ReadBounded(MaxBodySize))
	b.index = int(decoder.ReadBounded(int64(b.bodySize / blockSize)))
	b.data = decoder.ReadFixed(decoder.Len())
	if b.bodySize == 0 || (len(b.data) > 0 && len(b.data) != min(blockSize, b.bodySize-b.index*blockSize)) {
		decoder.Fail("a pushed block has the wrong length")
	}
	return b
}
