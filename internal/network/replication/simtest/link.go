package simtest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	classCount = 3
	// queueCapacity is the queue length in bytes from which WaitForCapacity blocks.
	queueCapacity = 256 << 10
	// idleTimeout is how long a connection stays open while neither side needs it.
	idleTimeout       = 10 * time.Second
	keepAliveDuration = 30 * time.Second
)

// Conditions describe the path from one node to another.
type Conditions struct {
	// Delay is the one-way latency. A dial takes four times the dialer's Delay.
	Delay time.Duration
	// QueueDelay is a further latency of content, which the round trip does not show.
	QueueDelay time.Duration
	// BytesPerSecond limits the control messages, and apart from them the content. 0 means no limit.
	BytesPerSecond int
	// IsThrottled makes the destination see its own download limit as the cause of BytesPerSecond.
	IsThrottled bool
	// IsLAN makes the destination see the path as one within its LAN.
	IsLAN bool
	// Relay is the device that the destination sees as the relay of the path.
	Relay claim.DeviceID
	// Filter, if set, returns the message to deliver instead, or nil to drop it. It may modify message.
	Filter func(message []byte) []byte
}

// connection is a pair of links.
type connection struct {
	ends   [2]*link
	ctx    context.Context
	cancel context.CancelCauseFunc
	// finished is closed after both sessions.
	finished chan struct{}
	// mutex guards the mutable fields of both links.
	mutex sync.Mutex
}

// link implements replication.Link.
type link struct {
	*connection
	local, remote *Node
	session       transport.Session
	queues        [classCount]sendQueue
	lastReceived  [classCount]time.Time
	isNeeded      bool
	neededTime    time.Time
	// keepAliveTime is that of the last KeepAlive, and pongTime is when the last Ping is answered.
	keepAliveTime, pongTime time.Time
	receivedBytes           atomic.Int64
	// uplink sends the content of a node without a household.
	uplink uplink
}

type sendQueue struct {
	messages  []queuedMessage
	byteCount int
	// idleTime is when the path has transmitted all queued messages.
	idleTime time.Time
	// backlogEndTime is the last idleTime that was a second or more ahead when it was set.
	backlogEndTime time.Time
	// firstByteTime is when the message in transit starts to arrive, or zero.
	firstByteTime time.Time
	added         workqueue.Signal
	// drained is closed and replaced whenever byteCount decreases.
	drained chan struct{}
}

// queuedMessage is a message, or a block of one. Only the last block has data.
type queuedMessage struct {
	data                       []byte
	size                       int
	firstByteTime, arrivalTime time.Time
}

func openConnection(first, second *Node) *connection {
	c := &connection{finished: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	now := time.Now()
	c.ends = [2]*link{{connection: c, local: first, remote: second}, {connection: c, local: second, remote: first}}
	for _, end := range c.ends {
		end.lastReceived, end.neededTime = [classCount]time.Time{now, now, now}, now
		for class := range end.queues {
			end.queues[class] = sendQueue{added: workqueue.NewSignal(), drained: make(chan struct{})}
		}
	}
	for _, end := range c.ends {
		end.session = end.local.Engine.AttachLink(end)
	}
	go c.run()
	return c
}

func (c *connection) run() {
	var deliveries sync.WaitGroup
	for index, end := range c.ends {
		for class := range transport.Class(classCount) {
			deliveries.Go(func() { end.deliverMessages(class, c.ends[1-index]) })
		}
	}
	for timing.Sleep(c.ctx, idleTimeout/4) == nil {
		c.mutex.Lock()
		isUsed := slices.ContainsFunc(c.ends[:], func(end *link) bool { return end.isNeeded || time.Since(end.neededTime) < idleTimeout })
		c.mutex.Unlock()
		if !isUsed {
			c.cancel(errors.New("neither side needs the link"))
		}
	}
	deliveries.Wait()
	for _, end := range c.ends {
		end.session.Close()
	}
	close(c.finished)
}

func (l *link) deliverMessages(class transport.Class, receiver *link) {
	queue := &l.queues[class]
	for l.ctx.Err() == nil {
		l.mutex.Lock()
		pending := queue.messages
		queue.messages = nil
		l.mutex.Unlock()
		for _, message := range pending {
			l.mutex.Lock()
			queue.firstByteTime = message.firstByteTime
			l.mutex.Unlock()
			if timing.SleepUntil(l.ctx, message.arrivalTime) != nil {
				return
			}
			l.mutex.Lock()
			queue.byteCount -= message.size
			close(queue.drained)
			queue.drained, queue.firstByteTime, receiver.lastReceived[class] = make(chan struct{}), time.Time{}, time.Now()
			l.mutex.Unlock()
			receiver.receivedBytes.Add(int64(message.size))
			receiver.local.receivedBytes.Add(int64(message.size))
			if message.data == nil {
				continue
			}
			if err := receiver.session.HandleMessages(class, [][]byte{message.data}); err != nil {
				l.Close(err)
			}
		}
		select {
		case <-queue.added:
		case <-l.ctx.Done():
		}
	}
}

// filterMessage returns the copy of message to deliver, or nil.
func (l *link) filterMessage(message []byte) []byte {
	filter := l.local.mesh.getConditions(l.local, l.remote).Filter
	if l.local.isAsleep.Load() || l.remote.isAsleep.Load() {
		return nil
	} else if filter != nil {
		return filter(slices.Clone(message))
	}
	return slices.Clone(message)
}

func (l *link) enqueueMessage(class transport.Class, message queuedMessage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queues[class].addMessage(message)
}

func (q *sendQueue) addMessage(message queuedMessage) {
	q.messages, q.byteCount = append(q.messages, message), q.byteCount+message.size
	q.added.Notify()
}

func (l *link) Send(class transport.Class, message []byte) {
	conditions := l.local.mesh.getConditions(l.local, l.remote)
	if message = l.filterMessage(message); message == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := &l.queues[class]
	if now := time.Now(); queue.idleTime.Before(now) {
		queue.idleTime = now
	}
	firstByteTime := queue.idleTime.Add(conditions.Delay)
	if conditions.BytesPerSecond > 0 {
		queue.idleTime = queue.idleTime.Add(time.Duration(len(message)) * time.Second / time.Duration(conditions.BytesPerSecond))
	}
	if time.Until(queue.idleTime) >= time.Second {
		queue.backlogEndTime = queue.idleTime
	}
	queue.addMessage(queuedMessage{message, len(message), firstByteTime, queue.idleTime.Add(conditions.Delay)})
}

func (l *link) KeepAlive() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.keepAliveTime = time.Now()
}

// Ping gets an answer after a round trip, unless the remote is asleep.
func (l *link) Ping() {
	if !l.remote.isAsleep.Load() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.pongTime = time.Now().Add(l.RoundTrip())
	}
}

// LastHeard returns when a message or the answer to a ping last arrived. With KeepAlive it is the current time while
// the link is open and the remote awake.
func (l *link) LastHeard() (heardTime time.Time) {
	for class := range transport.Class(classCount) {
		if received := l.LastReceived(class); received.After(heardTime) {
			heardTime = received
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.keepAliveTime) < keepAliveDuration && l.ctx.Err() == nil && !l.remote.isAsleep.Load() {
		return time.Now()
	}
	if endTime := l.keepAliveTime.Add(keepAliveDuration); endTime.After(heardTime) && l.ctx.Err() == nil && !l.remote.isAsleep.Load() {
		heardTime = endTime
	}
	if l.pongTime.After(heardTime) && !l.pongTime.After(time.Now()) {
		return l.pongTime
	}
	return heardTime
}

// IsSlow reports whether the path from the remote has a rate limit.
func (l *link) IsSlow() bool {
	return l.findHousehold() != nil || l.local.mesh.getConditions(l.remote, l.local).BytesPerSecond > 0
}

func (l *link) IsLAN() bool { return l.local.mesh.getConditions(l.remote, l.local).IsLAN }

func (l *link) WaitForCapacity(ctx context.Context, class transport.Class) error {
	for l.ctx.Err() == nil {
		l.mutex.Lock()
		byteCount, drained := l.queues[class].byteCount, l.queues[class].drained
		l.mutex.Unlock()
		if byteCount < queueCapacity {
			return nil
		}
		select {
		case <-drained:
		case <-l.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return context.Cause(l.ctx)
}

func (l *link) QueuedBytes(class transport.Class) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queues[class].byteCount
}

func (l *link) LastReceived(class transport.Class) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sender := l.ends[1-slices.Index(l.ends[:], l)]
	if firstByteTime := sender.queues[class].firstByteTime; !firstByteTime.IsZero() && time.Now().After(firstByteTime) {
		return time.Now()
	}
	return l.lastReceived[class]
}

func (l *link) LastBacklogProgress() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	age := min(time.Since(l.ends[0].queues[transport.ClassControl].backlogEndTime), time.Since(l.ends[1].queues[transport.ClassControl].backlogEndTime))
	return time.Now().Add(-max(age, 0))
}

func (l *link) IsThrottled() bool {
	const recentDuration = 100 * time.Millisecond
	isReceiving := slices.ContainsFunc([]transport.Class{transport.ClassControl, transport.ClassEdit, transport.ClassBulk}, func(class transport.Class) bool {
		return time.Since(l.LastReceived(class)) < recentDuration
	})
	return isReceiving && l.local.mesh.getConditions(l.remote, l.local).IsThrottled
}

func (l *link) SetNeeded(isNeeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isNeeded, l.neededTime = isNeeded, time.Now()
}

func (l *link) Relay() claim.DeviceID { return l.local.mesh.getConditions(l.remote, l.local).Relay }

func (l *link) RoundTrip() time.Duration {
	return l.local.mesh.getConditions(l.local, l.remote).Delay + l.local.mesh.getConditions(l.remote, l.local).Delay
}

// Stats counts only received bytes.
func (l *link) Stats() (sentBytes, receivedBytes int64) { return 0, l.receivedBytes.Load() }

func (l *link) MinRoundTrip() time.Duration { return l.RoundTrip() }

func (l *link) Remote() claim.DeviceID     { return l.remote.ID }
func (l *link) Close(cause error)          { l.cancel(cause) }
func (l *link) CheckControlBacklog() error { return nil }
func (l *link) SetGossip(bool)             {}
