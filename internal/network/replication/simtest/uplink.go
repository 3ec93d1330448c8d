package simtest

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// Household is a set of nodes on one LAN. What they send to other nodes in the content classes shares one uplink.
type Household struct {
	profile transport.Profile
	uplink  uplink
}

// CreateHousehold links nodes by a LAN, and gives them an uplink of bytesPerSecond, which they announce.
func (m *Mesh) CreateHousehold(bytesPerSecond int, nodes ...*Node) *Household {
	created := &Household{profile: transport.Profile{
		Household: transport.HouseholdID(1 + slices.Index(m.Nodes, nodes[0])), UploadRate: int64(bytesPerSecond),
	}}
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
	for next := u.selectMessage(); next != nil; next = u.selectMessage() {
		if u.sendBlock(next) && next.onDone != nil {
			next.onDone()
		}
	}
}

// selectMessage prefers the messages that were canceled, which take no time.
func (u *uplink) selectMessage() *contentMessage {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isSending = len(u.messages) > 0; !u.isSending {
		return nil
	}
	return slices.MinFunc(u.messages, func(left, right *contentMessage) int {
		return cmp.Or(cmp.Compare(min(left.remainingSize, 1), min(right.remainingSize, 1)), cmp.Compare(left.class, right.class), left.deadline.Compare(right.deadline))
	})
}

// sendBlock reports whether the message has left the queue.
func (u *uplink) sendBlock(m *contentMessage) (isDone bool) {
	const minBlockSize, maxBlockSize, blocksPerSecond = 64, 32 << 10, 100
	conditions := m.link.local.mesh.getConditions(m.link.local, m.link.remote)
	rate := conditions.BytesPerSecond
	if home := m.link.findHousehold(); home != nil {
		rate = int(home.profile.UploadRate)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	blockSize := m.remainingSize
	if rate > 0 && blockSize > 0 {
		blockSize = min(blockSize, max(rate/blocksPerSecond, minBlockSize), maxBlockSize)
		u.mutex.Unlock()
		_ = timing.Sleep(m.link.ctx, time.Duration(blockSize)*time.Second/time.Duration(rate)) // The link's state is checked below.
		u.mutex.Lock()
	}
	if m.link.ctx.Err() != nil {
		m.remainingSize = 0
	} else if m.remainingSize > 0 {
		arrived := queuedMessage{size: blockSize, arrivalTime: time.Now().Add(conditions.Delay)}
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
