package transport

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
)

const (
	// blockHeaderSize holds the kind (1 byte), the block's length (3), the message's id (4) and size (4), the sender's
	// clock (5) and delay (1), and an edit's remaining size (2) and slack (2).
	blockHeaderSize = 22
	// The header's clock wraps after 3.5 years in units of blockClockUnit.
	blockClockUnit, slackUnit = 100 * time.Microsecond, 10 * time.Millisecond
	// delayedAckBit is in the byte of the kind.
	delayedAckBit     = 0x80
	remainingSizeUnit = 1 << 10
)

type blockHeader struct {
	kind         uplink.BlockKind
	id           uint32
	messageSize  int
	isAckDelayed bool
	uplink.Progress
}

func appendBlockHeader(buffer []byte, block uplink.Block) []byte {
	message := block.Message
	if message == nil {
		message = &uplink.Message{}
	}
	kind := byte(block.Kind) | selectBit(block.IsAckDelayed, delayedAckBit)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(kind)<<24|uint32(len(block.Data)))
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, message.ID), uint32(len(message.Data)))
	clock := uint64(block.SendClock / blockClockUnit)
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(clock>>32)), uint32(clock))
	buffer = append(buffer, byte(block.SenderDelay.Milliseconds()))
	remainingSize := min((block.RemainingSize+remainingSizeUnit-1)/remainingSizeUnit, math.MaxUint16)
	return appendSlack(binary.BigEndian.AppendUint16(buffer, uint16(remainingSize)), block.Slack)
}

func decodeBlockHeader(data *[blockHeaderSize]byte) blockHeader {
	return blockHeader{
		kind: uplink.BlockKind(data[0] &^ delayedAckBit), isAckDelayed: data[0]&delayedAckBit != 0,
		id: binary.BigEndian.Uint32(data[4:]), messageSize: int(binary.BigEndian.Uint32(data[8:])),
		Progress: uplink.Progress{
			Size:          int(binary.BigEndian.Uint32(data[:]) & (1<<24 - 1)),
			SendClock:     time.Duration(binary.BigEndian.Uint64(data[9:])&(1<<40-1)) * blockClockUnit,
			SenderDelay:   time.Duration(data[17]) * time.Millisecond,
			RemainingSize: int(binary.BigEndian.Uint16(data[18:])) * remainingSizeUnit,
			Slack:         decodeSlack(data[20:]),
		},
	}
}

// The bits of the first byte of a frameBlockAck.
const (
	ackBulkBit = 1 << iota
	ackSaturatedBit
	ackFullBit
	ackReturnLossBit
	ackRateUnit = 1 << 10
)

func selectBit(isSet bool, bit byte) byte {
	if isSet {
		return bit
	}
	return 0
}

func encodeBlockAck(class Class, ack uplink.Ack) []byte {
	status := ack.Downlink
	bits := selectBit(class == ClassBulk, ackBulkBit) | selectBit(ack.HasReturnLoss, ackReturnLossBit)
	bits |= selectBit(status.IsSaturated, ackSaturatedBit) | selectBit(status.IsFull, ackFullBit)
	payload := append(make([]byte, 0, 32), bits)
	for _, value := range [...]int64{
		ack.BlockCount, ack.Clock.Microseconds(), ack.HoldTime.Microseconds(),
		int64(status.SourceCount), status.Rate / ackRateUnit, status.RecentRate / ackRateUnit, status.PauseDelay.Microseconds(),
	} {
		payload = binary.AppendUvarint(payload, uint64(value))
	}
	return payload
}

func decodeBlockAck(payload []byte) (class Class, ack uplink.Ack, err error) {
	decoder := codec.NewDecoder(payload)
	bits, class := decoder.ReadUint8(), ClassEdit
	if bits&ackBulkBit != 0 {
		class = ClassBulk
	}
	ack = uplink.Ack{BlockCount: decoder.ReadBounded(1 << 50), Clock: readMicroseconds(decoder), HoldTime: readMicroseconds(decoder)}
	ack.HasReturnLoss = bits&ackReturnLossBit != 0
	ack.Downlink = uplink.DownlinkStatus{
		SourceCount: int(decoder.ReadBounded(1 << 20)), Rate: decoder.ReadBounded(1<<32) * ackRateUnit, RecentRate: decoder.ReadBounded(1<<32) * ackRateUnit,
		PauseDelay: readMicroseconds(decoder), IsSaturated: bits&ackSaturatedBit != 0, IsFull: bits&ackFullBit != 0,
	}
	return class, ack, decoder.Finish()
}

func appendSlack(buffer []byte, slack time.Duration) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(slack/slackUnit))
}

func decodeSlack(data []byte) time.Duration {
	return min(max(time.Duration(int16(binary.BigEndian.Uint16(data)))*slackUnit, -uplink.MaxSlack), uplink.MaxSlack)
}
