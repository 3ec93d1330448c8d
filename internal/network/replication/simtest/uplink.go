package simtest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// Household is a set of nodes on one LAN. What they send to other nodes in the content classes shares one uplink,
// and what they receive shares a downlink of the same rate.
type Household struct {
	profile transport.Profile
	uplink  uplink
	// uplinkRate and downlinkRate are the real rates, in bytes per second.
	uplinkRate, downlinkRate atomic.Int64

	mutex sync.Mutex
	// downlinkIdleTime is when the blocks that are on their way have passed the downlink, less their latency.
	downlinkIdleTime time.Time
	receivedBytes    int64
	// queueTime is when a block last waited for the downlink for as long as senders let bulk data wait.
	queueTime time.Time
}

// withheldRetryDelay is the mean time after which an uplink checks the downlinks again.
const withheldRetryDelay = 2 * time.Millisecond

// maxDownlinkDelays has the queue from which senders withhold each class, as the transport's windows make them do.
var maxDownlinkDelays = [classCount]time.Duration{transport.ClassEdit: 50 * time.Millisecond, transport.ClassBulk: 20 * time.Millisecond}

// ReceivedBytes returns the size of the content that has entered the household.
func (h *Household) ReceivedBytes() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.receivedBytes
}

// addBlock returns how long the downlink delays a block whose first byte was sent at startTime.
func (h *Household) addBlock(byteCount int, startTime time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.downlinkIdleTime.Before(startTime) {
		h.downlinkIdleTime = startTime
	}
	h.downlinkIdleTime = h.downlinkIdleTime.Add(time.Duration(byteCount) * time.Second / time.Duration(h.downlinkRate.Load()))
	h.receivedBytes += int64(byteCount)
	if time.Until(h.downlinkIdleTime) >= maxDownlinkDelays[transport.ClassBulk] {
		h.queueTime = time.Now()
	}
	return max(time.Until(h.downlinkIdleTime), 0)
}

func (l *link) IsDownlinkFull() bool {
	const recentDuration = 300 * time.Millisecond
	home := l.findHousehold()
	if home == nil {
		return false
	}
	home.mutex.Lock()
	defer home.mutex.Unlock()
	return time.Since(home.queueTime) < recentDuration
}

// findDestination returns the household whose downlink the message takes, or nil.
func (m *contentMessage) findDestination() *Household {
	if m.link.findHousehold() == nil {
		return nil
	}
	return m.link.remote.household.Load()
}

func (m *contentMessage) isWithheld() bool {
	destination := m.findDestination()
	if destination == nil || m.remainingSize == 0 {
		return false
	}
	destination.mutex.Lock()
	defer destination.mutex.Unlock()
	return time.Until(destination.downlinkIdleTime) > maxDownlinkDelays[m.class]
}

// CreateHousehold links nodes by a LAN, and gives them an uplink of bytesPerSecond, which they announce.
func (m *Mesh) CreateHousehold(bytesPerSecond int, nodes ...*Node) *Household {
	created := &Household{profile: transport.Profile{
		Household: transport.HouseholdID(1 + slices.Index(m.Nodes, nodes[0])), UploadRate: int64(bytesPerSecond),
	}}
	created.SetRates(bytesPerSecond, bytesPerSecond)
	for _, node := range nodes {
		node.household.Store(created)
		m.profiles.Store(node.ID, created.profile)
		for _, other := range nodes {
			if other != node {
				m.SetConditions(node, other, Conditions{Delay: 100 * time.Microsecond, IsLAN: true})
			}
		}
	}
	return created
}

// SetRates changes the bytes per second that the link carries, but not the announced rate.
func (h *Household) SetRates(uplinkRate, downlinkRate int) {
	h.uplinkRate.Store(int64(uplinkRate))
	h.downlinkRate.Store(int64(downlinkRate))
}

// SentBytes returns the size of the content that has left the household.
func (h *Household) SentBytes() int64 {
	h.uplink.mutex.Lock()
	defer h.uplink.mutex.Unlock()
	return h.uplink.sentBytes
}

// uplink sends content messages block by block, in the order of transport.Priority.
type uplink struct {
	mutex     sync.Mutex
	messages  []*contentMessage
	isSending bool
	sentBytes int64
}

type contentMessage struct {
	link     *link
	data     []byte
	class    transport.Class
	deadline time.Time
	onDone   func()
	// remainingSize is 0 once the message is sent or canceled.
	remainingSize int
}

// findHousehold returns the household whose uplink the link's messages take, or nil.
func (l *link) findHousehold() *Household {
	if home := l.local.household.Load(); home != l.remote.household.Load() {
		return home
	}
	return nil
}

func (l *link) SendContent(message []byte, priority transport.Priority, onDone func()) (cancel func()) {
	const agingRate = 512 << 10
	u := &l.uplink
	if home := l.findHousehold(); home != nil {
		u = &home.uplink
	}
	queued := &contentMessage{
		link: l, data: l.filterMessage(message), class: priority.Class, onDone: onDone,
		deadline: cmp.Or(priority.Start, time.Now()).Add(time.Duration(priority.Size) * (time.Second / agingRate)),
	}
	queued.remainingSize = len(queued.data)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.messages = append(u.messages, queued); !u.isSending {
		u.isSending = true
		go u.sendMessages()
	}
	return func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		queued.remainingSize = 0
	}
}

func (u *uplink) sendMessages() {
	for next, isEmpty := u.selectMessage(); !isEmpty; next, isEmpty = u.selectMessage() {
		if next == nil {
			time.Sleep(withheldRetryDelay/2 + rand.N(withheldRetryDelay))
		} else if u.sendBlock(next) && next.onDone != nil {
			next.onDone()
		}
	}
}

// selectMessage prefers the messages that were canceled, which take no time. It returns nil if all are withheld.
func (u *uplink) selectMessage() (selected *contentMessage, isEmpty bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isSending = len(u.messages) > 0
	for _, next := range u.messages {
		if next.remainingSize == 0 || next.link.ctx.Err() != nil {
			return next, false
		}
		if (selected == nil || cmp.Or(cmp.Compare(next.class, selected.class), next.deadline.Compare(selected.deadline)) < 0) && !next.isWithheld() {
			selected = next
		}
	}
	return selected, !u.isSending
}

// sendBlock reports whether the message has left the queue.
func (u *uplink) sendBlock(m *contentMessage) (isDone bool) {
	const minBlockSize, maxBlockSize, blocksPerSecond = 64, 32 << 10, 100
	conditions := m.link.local.mesh.getConditions(m.link.local, m.link.remote)
	rate := conditions.BytesPerSecond
	if home := m.link.findHousehold(); home != nil {
		rate = int(home.uplinkRate.Load())
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	blockSize, startTime := m.remainingSize, time.Now()
	if rate > 0 && blockSize > 0 {
		blockSize = min(blockSize, max(rate/blocksPerSecond, minBlockSize), maxBlockSize)
		u.mutex.Unlock()
		_ = timing.Sleep(m.link.ctx, time.Duration(blockSize)*time.Second/time.Duration(rate)) // The link's state is checked below.
		u.mutex.Lock()
	}
	if m.link.ctx.Err() != nil {
		m.remainingSize = 0
	} else if m.remainingSize > 0 {
		arrived := queuedMessage{size: blockSize, arrivalTime: time.Now().Add(conditions.Delay + conditions.QueueDelay)}
		if destination := m.findDestination(); destination != nil {
			arrived.arrivalTime = arrived.arrivalTime.Add(destination.addBlock(blockSize, startTime))
		}
		if m.remainingSize, u.sentBytes = m.remainingSize-blockSize, u.sentBytes+int64(blockSize); m.remainingSize == 0 {
			arrived.data = m.data
		}
		arrived.firstByteTime = arrived.arrivalTime
		m.link.enqueueMessage(m.class, arrived)
	}
	if m.remainingSize == 0 {
		u.messages = slices.DeleteFunc(u.messages, func(other *contentMessage) bool { return other == m })
	}
	return m.remainingSize == 0
}
