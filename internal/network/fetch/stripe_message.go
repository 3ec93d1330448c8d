package fetch

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// stripeCount divides evenly among most small numbers of neighbors.
	stripeCount = 24
	// minStripedSize is the size of the shortest reply that is striped. Less takes TCP at most two round trips.
	minStripedSize = 32 << 10
)

// stripeSet is a bit set of stripe indexes.
type stripeSet uint32

const allStripes stripeSet = 1<<stripeCount - 1

func (s stripeSet) countStripes() int { return bits.OnesCount32(uint32(s)) }

// selectFirst returns the lowest count stripes of s.
func (s stripeSet) selectFirst(count int) stripeSet {
	rest := s
	for ; rest != 0 && count > 0; count-- {
		rest &= rest - 1
	}
	return s &^ rest
}

// getBounds returns the byte range of the lowest stripe of s in a body of bodySize bytes.
func (s stripeSet) getBounds(bodySize int) (start, end int) {
	index := bits.TrailingZeros32(uint32(s))
	return index * bodySize / stripeCount, (index + 1) * bodySize / stripeCount
}

// computeStripeID returns the id under which all peers exchange the stripes of the reply to r.
func (r treeRequest) computeStripeID() uint64 {
	digest := sha256.Sum256(tree.AppendRoot(appendTreeKey(nil, r.key), r.base))
	return binary.BigEndian.Uint64(digest[:])
}

// stripeMessage offers stripes, requests them, or carries the data of one.
type stripeMessage struct {
	id       uint64
	bodySize int
	stripes  stripeSet
	data     []byte
}

func (m stripeMessage) encode(messageType byte) []byte {
	message := binary.AppendUvarint(startMessage(messageType, m.id, 2*binary.MaxVarintLen32+len(m.data)), uint64(m.bodySize))
	return append(binary.AppendUvarint(message, uint64(m.stripes)), m.data...)
}

func readStripeMessage(messageType byte, id uint64, decoder *codec.Decoder) stripeMessage {
	message := stripeMessage{id: id, bodySize: int(decoder.ReadBounded(maxSmallReplySize)), stripes: stripeSet(decoder.ReadBounded(int64(allStripes)))}
	switch {
	case message.bodySize < minStripedSize:
		decoder.Fail("a striped reply is too short")
	case messageType != typeStripe:
	case message.stripes.countStripes() != 1:
		decoder.Fail("a stripe has more or less than one index")
	default:
		start, end := message.stripes.getBounds(message.bodySize)
		message.data = decoder.ReadFixed(end - start)
	}
	return message
}
