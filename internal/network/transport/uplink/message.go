package uplink

import (
	"time"
)

// Class is the coarse priority of a message. A lower value is sent first.
type Class uint8

// ClassControl bypasses the scheduler, which takes the other two.
const (
	ClassControl Class = iota
	ClassEdit
	ClassBulk

	ClassCount = 3
)

// ageingRate, in bytes per second, converts a waiting time to a size: a message that has waited for one second
// ranks like a new one that is smaller by this much.
const ageingRate = 512 << 10

// MaxSenderDelay is the Progress.SenderDelay of a block whose delay says nothing about the receiver's downlink.
const MaxSenderDelay = 255 * time.Millisecond

// MaxSlack bounds the magnitude of Progress.Slack.
const MaxSlack = 5 * time.Minute

// Priority ranks a message: by Class, and then by the least Size, with ageing. Messages of one link with equal
// priorities are sent in order.
type Priority struct {
	Class Class
	// Size is the number of bytes of the whole transfer to which the message belongs.
	Size int64
	// Start is when the transfer began to wait. The zero value means now.
	Start time.Time
}

// Message is a queued or partly sent message.
type Message struct {
	// ID distinguishes the unfinished messages of one link.
	ID       uint32
	Data     []byte
	Priority Priority
	// PaddingAcked, unless nil, makes the message padding, which no window holds back and the receiver discards. It is
	// closed when the last block is acknowledged.
	PaddingAcked chan struct{}
	// OnDone belongs to the caller.
	OnDone func(isSent bool)

	sequence uint64
	// deadline is Priority.Start plus the size in units of ageingRate, as an offset from the scheduler's epoch.
	deadline  time.Duration
	sentSize  int
	heapIndex int // -1 once the message has left its queue.
}

func convertSizeToDuration(size int64) time.Duration {
	return time.Duration(min(size, 1<<42)) * (time.Second / ageingRate)
}

func (m *Message) isPadding() bool { return m.PaddingAcked != nil }

func (m *Message) precedes(other *Message) bool {
	if m.Priority.Class != other.Priority.Class {
		return m.Priority.Class < other.Priority.Class
	}
	if m.deadline != other.deadline {
		return m.deadline < other.deadline
	}
	return m.sequence < other.sequence
}

// messageHeap implements heap.Interface, with the first message to send at index 0.
type messageHeap []*Message

func (h messageHeap) Len() int           { return len(h) }
func (h messageHeap) Less(i, j int) bool { return h[i].precedes(h[j]) }

func (h messageHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *messageHeap) Push(value any) {
	message := value.(*Message)
	message.heapIndex, *h = len(*h), append(*h, message)
}

func (h *messageHeap) Pop() any {
	last := len(*h) - 1
	message := (*h)[last]
	(*h)[last], *h, message.heapIndex = nil, (*h)[:last], -1
	return message
}

// BlockKind says what a Block carries.
type BlockKind uint8

// The values are part of the wire format.
const (
	// BlockProbe is empty. Its acknowledgment measures the delay and shows that the remote process runs.
	BlockProbe BlockKind = iota
	// BlockData continues its message, or starts it.
	BlockData
	// BlockCancel discards the earlier blocks of its message.
	BlockCancel
	// BlockPadding is BlockData of a message that only loads the path.
	BlockPadding
)

// Block is the unit that the scheduler releases to a link. The receiver counts them in its acknowledgments.
type Block struct {
	Kind BlockKind
	// Message is nil for BlockProbe.
	Message *Message
	// Data is a part of Message.Data.
	Data []byte
	// IsLast is set on the BlockData that completes its message.
	IsLast bool
	// IsAckDelayed lets the receiver acknowledge the block with its next frame, within a second.
	IsAckDelayed bool
	Progress
}

// Progress is what the receiver learns from a block, besides its data.
type Progress struct {
	// Size is the length of the data.
	Size int
	// SendClock is the sender's monotonic time at the release.
	SendClock time.Duration
	// SenderDelay estimates the wait in the sender's socket and on its uplink. It is at most MaxSenderDelay.
	SenderDelay time.Duration
	// For ClassEdit, RemainingSize is the number of bytes of the transfer that follow. Slack is the time from the release
	// to the transfer's deadline, so the edit with the least Slack ranks first.
	RemainingSize int
	Slack         time.Duration
}
