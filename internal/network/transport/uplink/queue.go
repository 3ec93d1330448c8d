package uplink

import (
	"container/heap"
	"fmt"
	"slices"
	"time"
)

const (
	// MaxPartialSize bounds the sum of GetPartialCost over the unfinished messages of one link.
	MaxPartialSize = 80 << 20
	minPartialCost = 64 << 10

	// A block is a fraction of its window, within these sizes. minBlockSize fills two packets.
	minBlockSize, minEditBlockSize = 2800, 16<<10 - 64
	maxSharedBlockSize             = 128 << 10
	blocksPerWindow                = 12
	// It may be larger, which saves packets, as long as it passes the slower end of its path in blockDuration.
	blockDuration, minBlocksPerWindow = 3 * time.Millisecond, 2
	// On a link that does not share the uplink, the first maxDelayedAckSize bytes in flight need no prompt acknowledgment.
	maxDelayedAckSize = 512 << 10
	// localBlockSize is the size of the blocks on a link that does not share the uplink.
	localBlockSize = 992 << 10

	// Bulk blocks are spaced at bulkPacingGain times the window's rate.
	bulkPacingGain = 1.15
	// A link whose oldest block is older than two round trips plus stallDelay does not count against the uplink's windows.
	stallDelay = 150 * time.Millisecond
	// The minimum and the rest size of a window for bulk data are divided among more than maxUnscaledSourceCount senders.
	maxUnscaledSourceCount = 3
	// A link counts as lossy for lossyDuration after TCP has lost a segment.
	lossyDuration = 15 * time.Second
	// On such a link, up to maxTailProbeCount probes follow the last edit or control message, at least minTailProbeDelay apart.
	maxTailProbeCount, minTailProbeDelay = 4, 10 * time.Millisecond
	// kernelDelayMargin covers the time that a block spends outside TCP in an idle process.
	kernelDelayMargin = 4 * time.Millisecond
	// statusLifetime is how long a receiver's report of other traffic applies.
	statusLifetime = 10 * time.Second
	// peakHalfLife is the decay of Status.PeakRoundTrip.
	peakHalfLife = 30 * time.Second
)

// GetPartialCost returns what an unfinished message of size bytes counts against MaxPartialSize.
func GetPartialCost(size int) int { return max(size, minPartialCost) }

// Path describes a link to the scheduler.
type Path struct {
	// IsShared is set if the link leaves the LAN, and IsLimited if the user's rate limit applies to it.
	IsShared, IsLimited bool
	// MayBeLocal is set if a shared link ends in this household, so that a router or a relay on the LAN may carry it. Its
	// rate then says nothing about the uplink.
	MayBeLocal bool
	// Household, unless 0, is equal for the receivers that share a downlink.
	Household uint64
	// RoundTrip is the shortest one that the link has measured.
	RoundTrip time.Duration
	// MaxInFlight, unless 0, is a bound that the receiver has set.
	MaxInFlight int64
}

// sentBlock is a released block that is not acknowledged yet.
type sentBlock struct {
	size         int
	sendTime     time.Time
	isAckDelayed bool
	// acked, unless nil, is closed by the acknowledgment.
	acked chan struct{}
}

// link is what the two queues of a link share.
type link struct {
	edits, bulk *Queue
	// pauses has those that the receiver has sent, and downlink its last status, which arrived at downlinkTime.
	pauses       pauseClock
	downlink     DownlinkStatus
	downlinkTime time.Time
	jitter       jitterEstimator
	noise        noiseAllowance
	// prepaidSize is for the uplink's pauseDebt.
	prepaidSize int
}

// Queue is the scheduler's state of one class of one link. It is safe for concurrent use.
type Queue struct {
	scheduler *Scheduler
	class     Class
	link      *link
	// startWriter makes the link call TakeBlocks. It runs under the scheduler's lock, which guards the other fields.
	startWriter         func()
	path                Path
	isStarted, isClosed bool
	isActive            bool // The scheduler's active list has the queue.

	messages    messageHeap
	queuedBytes int
	// partial holds the messages that have started and not ended.
	partial     []*Message
	partialCost int
	// transfers has the bytes released so far of each unfinished edit.
	transfers map[Priority]int64
	lastID    uint32
	released  []Block
	isWriting bool
	progress  chan struct{} // Closed when queuedBytes falls; nil without waiters.

	sent         []sentBlock
	ackedCount   int64
	inFlight     int
	window       window
	burstStart   time.Time
	burstSize    int
	pacer        pacer
	lastSendTime time.Time
	// tailTime is that of the last block or control message, and tailProbeCount counts the probes since the last data.
	tailTime       time.Time
	tailProbeCount int
	// hasControlTail is set while no block has followed a control message.
	hasControlTail bool
	// lossCount is TCP's total of lost segments, which last rose at lossTime.
	lossCount int64
	lossTime  time.Time
	// sendWindow is TCP's at the last acknowledgment, or 0 if unknown.
	sendWindow  int64
	sourceCount int
	delays      delayEstimator
	// networkDelay is the part of queueDelay that TCP sees too: not the send buffer, a retransmission or a busy process.
	queueDelay, networkDelay time.Duration
	sampleTime               time.Time
	peakRoundTrip            time.Duration
	peakTime                 time.Time
}

// SetPath replaces the description of the link.
func (q *Queue) SetPath(path Path) {
	s := q.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q.setPathLocked(path)
	s.dispatchLocked(time.Now())
}

func (q *Queue) setPathLocked(path Path) {
	hasMoved := path.IsShared != q.path.IsShared || q.window.size == 0
	q.path, q.delays.minRoundTrip = path, min(q.delays.minRoundTrip, path.RoundTrip)
	if settings := q.chooseSettings(); hasMoved {
		q.window = newWindow(settings)
	} else {
		q.window.windowSettings = settings
	}
}

func (q *Queue) chooseSettings() windowSettings {
	if !q.path.IsShared {
		return localSettings
	}
	settings := linkSettings[q.class]
	if q.class == ClassEdit { // Its minimum is a rate.
		settings.minSize = min(settings.minSize/min(q.getWeight(), 1), settings.restSize)
	}
	if q.class == ClassBulk && q.sourceCount > maxUnscaledSourceCount { // The floors of all senders add up on the receiver's downlink.
		share := float64(maxUnscaledSourceCount) / float64(q.sourceCount)
		settings.minSize, settings.restSize = settings.minSize*max(share, 1.0/8), settings.restSize*share
	}
	return settings
}

// Start lets the queue release blocks, and so call its startWriter.
func (q *Queue) Start() {
	q.scheduler.mutex.Lock()
	defer q.scheduler.mutex.Unlock()
	q.isStarted = true
	q.scheduler.dispatchLocked(time.Now())
}

// AddPause takes a pause from the receiver, which applies to both queues of the link.
func (q *Queue) AddPause(pause Pause) {
	s, now := q.scheduler, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previousEnd := getLaterTime(q.link.pauses.bulkEnd, now)
	q.link.pauses.addPause(pause, now, now.Sub(s.epoch))
	// The pacer's time stands still. Otherwise a slow source would lose nothing, and all would resume in one burst.
	bulkPacer := &q.link.bulk.pacer
	bulkPacer.nextTime = getLaterTime(bulkPacer.nextTime, now).Add(q.link.pauses.bulkEnd.Sub(previousEnd))
}

// Enqueue takes a message of the queue's class whose Data, Priority and OnDone are set. It returns false if the queue is closed.
func (q *Queue) Enqueue(message *Message) bool {
	s, now := q.scheduler, time.Now()
	if message.Priority.Start.IsZero() {
		message.Priority.Start = now
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if message.heapIndex = -1; q.isClosed {
		return false
	}
	q.lastID++
	s.lastSequence++
	message.ID, message.sequence = q.lastID, s.lastSequence
	message.deadline = message.Priority.Start.Sub(s.epoch) + convertSizeToDuration(message.Priority.Size)
	heap.Push(&q.messages, message)
	q.queuedBytes += len(message.Data)
	s.activateLocked(q)
	s.dispatchLocked(now)
	return true
}

// Cancel drops the rest of a message. It returns false if all of it has been released, or was dropped before.
func (q *Queue) Cancel(message *Message) bool {
	s, now := q.scheduler, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if message.heapIndex < 0 {
		return false
	}
	if message.sentSize > 0 {
		q.releaseLocked(Block{Kind: BlockCancel, Message: message}, now)
	}
	q.queuedBytes -= len(message.Data) - message.sentSize
	q.removeLocked(message)
	q.signalProgressLocked()
	s.dispatchLocked(now)
	return true
}

// Close returns the messages whose last block TakeBlocks has not returned. The queue then takes no more.
func (q *Queue) Close() (dropped []*Message) {
	s := q.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, block := range q.released {
		if block.IsLast {
			dropped = append(dropped, block.Message)
		}
	}
	for len(q.messages) > 0 {
		dropped = append(dropped, heap.Pop(&q.messages).(*Message))
	}
	q.isClosed, q.hasControlTail, q.released, q.partial, q.sent = true, false, nil, nil, nil
	q.inFlight, q.queuedBytes = 0, 0
	s.queues = slices.DeleteFunc(s.queues, func(other *Queue) bool { return other == q })
	s.dispatchLocked(time.Now())
	return dropped
}

// TakeBlocks returns the released blocks. After an empty result, the next release calls startWriter.
func (q *Queue) TakeBlocks() []Block {
	q.scheduler.mutex.Lock()
	defer q.scheduler.mutex.Unlock()
	blocks := q.released
	q.released, q.isWriting = nil, len(blocks) > 0
	return blocks
}

// sendProbeLocked releases a BlockProbe, unless the link has stalled or has sent a block within minInterval.
func (q *Queue) sendProbeLocked(minInterval time.Duration, now time.Time) bool {
	isAckOverdue := len(q.sent) > 0 && q.isStalled(now) && !q.sent[len(q.sent)-1].isAckDelayed
	isDue := q.isStarted && !q.isClosed && now.Sub(q.lastSendTime) >= minInterval && !isAckOverdue
	if isDue {
		q.releaseLocked(Block{Kind: BlockProbe}, now)
	}
	return isDue
}

// RecordControlMessage tells a queue of ClassEdit that a control message has been written to its connection.
func (q *Queue) RecordControlMessage() {
	s, now := q.scheduler, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if q.isLossy(now) && !q.isClosed {
		q.tailTime, q.tailProbeCount, q.hasControlTail = now, 0, true
		s.activateLocked(q)
		s.scheduleWakeLocked(q.getTailProbeTime(now), now)
	}
}

// HandleAck takes the receiver's report.
func (q *Queue) HandleAck(ack Ack) error {
	s, now := q.scheduler, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := ack.BlockCount - q.ackedCount
	if count == 0 || q.isClosed {
		return nil
	}
	if count < 0 || count > int64(len(q.sent)) {
		return fmt.Errorf("acknowledgment of %d blocks is outside %d to %d", ack.BlockCount, q.ackedCount, q.ackedCount+int64(len(q.sent)))
	}
	acked := q.sent[:count]
	last := acked[count-1]
	q.sourceCount, q.sampleTime, q.sendWindow = ack.Downlink.SourceCount, now, ack.SendWindow
	q.link.downlink, q.link.downlinkTime = ack.Downlink, now
	q.window.windowSettings = q.chooseSettings()
	q.queueDelay = q.delays.measureQueueDelay(ack, now.Sub(s.epoch), now.Sub(last.sendTime))
	if q.networkDelay = q.queueDelay; ack.LossCount > q.lossCount {
		q.lossCount, q.lossTime = ack.LossCount, now
	}
	if excess := max(ack.KernelRoundTrip-q.delays.minRoundTrip, 0); ack.KernelRoundTrip > 0 {
		if !q.isLossy(now) { // TCP's average lags behind a growing queue.
			excess = 2*excess + kernelDelayMargin
		}
		q.networkDelay = min(q.queueDelay, excess)
	}
	if roundTrip := now.Sub(acked[0].sendTime); roundTrip >= q.getPeakRoundTrip(now) && !acked[0].isAckDelayed {
		q.peakRoundTrip, q.peakTime = roundTrip, now
	}
	ackedBytes := 0
	for _, block := range acked {
		if ackedBytes += block.size; block.acked != nil {
			close(block.acked)
		}
	}
	if q.path.IsShared {
		s.updateUplinkDelayLocked(now)
	}
	if q.path.IsShared && !q.path.MayBeLocal && ackedBytes > 0 {
		for _, block := range acked {
			s.household.recordBlock(block.size, block.sendTime, last.sendTime.Add(q.queueDelay), s.getUplinkDelay(now), now)
		}
	}
	s.adjustWindowsLocked(q, last, ackedBytes, now)
	q.inFlight -= ackedBytes
	q.sent, q.ackedCount = q.sent[count:], ack.BlockCount
	s.dispatchLocked(now)
	return nil
}

func (q *Queue) getPeakRoundTrip(now time.Time) time.Duration {
	return q.peakRoundTrip >> min(now.Sub(q.peakTime)/peakHalfLife, 62)
}

// Status is a snapshot of a Queue.
type Status struct {
	QueuedBytes int
	// IsWaiting is set while a released block has no acknowledgment, or a message waits for Start.
	IsWaiting       bool
	AckedBlockCount int64
	// PauseEnd is when the receiver's last pause of bulk data ends or ended.
	PauseEnd time.Time
	// HasYielded is set once a delay has shrunk the window.
	HasYielded bool
	// IsLossy is set if the connection has recently lost a segment.
	IsLossy bool
	// PathCapacity is the rate of the slower end in bytes per second, or 0 unless traffic has filled one.
	PathCapacity int64
	// PeakRoundTrip is the longest recent time from a block's release to its acknowledgment.
	PeakRoundTrip time.Duration
}

// GetStatus returns the current state.
func (q *Queue) GetStatus() Status {
	q.scheduler.mutex.Lock()
	defer q.scheduler.mutex.Unlock()
	now := time.Now()
	return Status{
		QueuedBytes: q.queuedBytes, IsWaiting: len(q.sent) > 0 || (!q.isStarted && len(q.messages) > 0), AckedBlockCount: q.ackedCount,
		PauseEnd: q.link.pauses.bulkEnd, IsLossy: q.isLossy(now), HasYielded: !q.window.decreaseTime.IsZero(),
		PathCapacity: q.getPathCapacity(), PeakRoundTrip: q.getPeakRoundTrip(now),
	}
}

// CheckCapacity returns nil if little is queued, and otherwise a channel that closes when that amount falls.
func (q *Queue) CheckCapacity() <-chan struct{} {
	q.scheduler.mutex.Lock()
	defer q.scheduler.mutex.Unlock()
	if q.hasCapacityLocked() {
		return nil
	}
	if q.progress == nil {
		q.progress = make(chan struct{})
	}
	return q.progress
}

func (q *Queue) hasCapacityLocked() bool {
	const minCapacity, maxCapacity = 64 << 10, 1 << 20
	return float64(q.queuedBytes) <= min(max(q.window.size/2, minCapacity), maxCapacity)
}

func (q *Queue) signalProgressLocked() {
	if q.progress != nil {
		close(q.progress)
		q.progress = nil
	}
}

// selectMessage returns the next message to send, or nil.
func (q *Queue) selectMessage() *Message {
	if len(q.messages) == 0 || !q.isStarted {
		return nil
	}
	first := q.messages[0]
	if first.sentSize > 0 || q.partialCost+GetPartialCost(len(first.Data)) <= MaxPartialSize {
		return first
	}
	return q.partial[len(q.partial)-1]
}

// countInFlight returns the bytes that count against the queue's window: its own, and those of the link's edits.
func (q *Queue) countInFlight() float64 {
	if q.class == ClassEdit {
		return float64(q.inFlight)
	}
	return float64(q.inFlight + q.link.edits.inFlight)
}

// hasRoom applies the link's own limits to the next block of message.
func (q *Queue) hasRoom(message *Message, now time.Time) bool {
	if message.isPadding() {
		return true
	}
	if q.path.MaxInFlight > 0 && q.countInFlight() >= float64(q.path.MaxInFlight) {
		return false
	}
	return q.window.hasRoom(q.countInFlight()*getLoadFactor(message), now)
}

// getStallTime returns when the link stops counting against the uplink's windows. It must have an unacknowledged block.
func (q *Queue) getStallTime() time.Time {
	return q.sent[0].sendTime.Add(2*q.delays.minRoundTrip + stallDelay)
}

func (q *Queue) isStalled(now time.Time) bool { return !now.Before(q.getStallTime()) }

// getWeight converts the link's bytes in flight to the units of the uplink's windows. At one rate, a link with a
// longer round trip has more bytes in flight.
func (q *Queue) getWeight() float64 {
	return float64(referenceRoundTrip+referenceQueueDelay) / float64(q.delays.minRoundTrip+referenceQueueDelay)
}

// releaseData releases up to maxSize bytes of message, and describes that block.
func (q *Queue) releaseData(message *Message, maxSize int, now time.Time) Progress {
	rest := message.Data[message.sentSize:]
	size := min(len(rest), maxSize)
	block := Block{Kind: BlockData, Message: message, Data: rest[:size], IsLast: size == len(rest), Progress: Progress{Size: size}}
	if q.class == ClassEdit {
		block.RemainingSize = max(q.countRemaining(message.Priority, size), len(rest)-size)
		block.Slack = min(max(message.deadline-now.Sub(q.scheduler.epoch), -MaxSlack), MaxSlack)
	}
	block.IsAckDelayed = !q.path.IsShared && q.path.MaxInFlight == 0 && q.inFlight+size < maxDelayedAckSize
	if message.isPadding() {
		block.IsAckDelayed = false
		block.Kind = BlockPadding
	}
	if block.IsLast {
		q.removeLocked(message)
	} else {
		if message.sentSize == 0 {
			q.partial, q.partialCost = append(q.partial, message), q.partialCost+GetPartialCost(len(message.Data))
		}
		message.sentSize += size
		message.deadline -= convertSizeToDuration(int64(size))
		heap.Fix(&q.messages, message.heapIndex)
	}
	if q.queuedBytes -= size; q.progress != nil && q.hasCapacityLocked() {
		q.signalProgressLocked()
	}
	if q.path.IsShared && !message.isPadding() {
		q.paceBlock(size, now)
	}
	q.releaseLocked(block, now)
	return block.Progress
}

func (q *Queue) paceBlock(size int, now time.Time) {
	if q.class == ClassEdit {
		delay := subtractSenderDelay(q.getRecentDelay(now), q.scheduler.getUplinkDelay(now))
		q.pacer.addEditBlock(q.weighEditBlock(size, delay, now), float64(q.link.downlink.getCapacity()), delay, q.delays.minRoundTrip, now)
		return
	}
	roundTrip := q.delays.minRoundTrip + referenceQueueDelay/2
	q.pacer.addBlock(getTransferTime(size, bulkPacingGain*q.window.size/roundTrip.Seconds()), now)
}

// weighEditBlock returns the size for which the pacer is charged.
func (q *Queue) weighEditBlock(size int, queueDelay time.Duration, now time.Time) int {
	if now.Sub(getLaterTime(q.pacer.nextTime, q.link.pauses.editEnd)) > burstGap {
		q.burstStart, q.burstSize = now, 0
	}
	q.burstSize += size
	isOverlapping := now.Sub(q.burstStart) < q.link.downlink.PauseDelay && now.Sub(q.link.downlinkTime) < statusLifetime
	if q.burstSize > unscheduledSize && isOverlapping {
		return size * overlapDivisor
	}
	if queueDelay > contendedQueueDelay {
		return size * max(q.sourceCount, 1)
	}
	return size
}

// estimateSenderDelay returns the Progress.SenderDelay of the next block. The receiver cannot tell a wait for TCP's
// windows or pacing from a queue, and would take the rate of a slow start for its capacity. So a delay counts only
// while TCP's own round trip shows a queue.
func (q *Queue) estimateSenderDelay(now time.Time) time.Duration {
	isSampleRecent := now.Sub(q.sampleTime) < sampleLifetime
	hasNetworkQueue := isSampleRecent && q.networkDelay >= minSaturationDelay
	if q.ackedCount == 0 || (q.sendWindow > 0 && (int64(q.inFlight) >= q.sendWindow || !hasNetworkQueue)) {
		return MaxSenderDelay
	}
	delay := q.scheduler.getUplinkDelay(now)
	if isSampleRecent && !q.isLossy(now) {
		delay += q.queueDelay - q.networkDelay
	}
	return min(delay, MaxSenderDelay)
}

func (q *Queue) sharesDownlinkWith(other *Queue) bool {
	return q.link == other.link || (q.path.Household != 0 && q.path.Household == other.path.Household)
}

func (q *Queue) isLossy(now time.Time) bool { return now.Sub(q.lossTime) < lossyDuration }

func (q *Queue) getPathCapacity() int64 {
	upload, download := int64(q.scheduler.household.meter.getCapacity()), q.link.downlink.getCapacity()
	if upload == 0 || download == 0 {
		return max(upload, download)
	}
	return min(upload, download)
}

// getPathRate returns the measured or else the announced rate of the slower end, or 0 if one is unknown.
func (q *Queue) getPathRate() float64 {
	return min(q.scheduler.household.meter.getRate(), float64(q.link.downlink.Rate))
}

// getTailProbeTime returns when a probe should follow the unacknowledged edits, or the zero time. TCP finds a lost
// segment once a later one is acknowledged, and otherwise only by a timeout.
func (q *Queue) getTailProbeTime(now time.Time) time.Time {
	if q.class != ClassEdit || !q.isLossy(now) || (len(q.sent) == 0 && !q.hasControlTail) || q.tailProbeCount >= maxTailProbeCount {
		return time.Time{}
	}
	return q.tailTime.Add(max(minTailProbeDelay, q.delays.minRoundTrip/4) << min(q.tailProbeCount, 2))
}

// getRecentDelay returns networkDelay without the link's jitter, or 0 if that is out of date.
func (q *Queue) getRecentDelay(now time.Time) time.Duration {
	if now.Sub(q.sampleTime) >= sampleLifetime {
		return 0
	}
	return max(q.networkDelay-q.link.jitter.allowance, 0)
}

// countRemaining counts size more bytes of the transfer with priority, and returns how many it has left.
func (q *Queue) countRemaining(priority Priority, size int) int {
	const maxTransferCount = 64 // Canceled transfers never end.
	sentSize := q.transfers[priority] + int64(size)
	if sentSize >= priority.Size {
		delete(q.transfers, priority)
		return 0
	}
	if q.transfers == nil || len(q.transfers) >= maxTransferCount {
		q.transfers = map[Priority]int64{}
	}
	q.transfers[priority] = sentSize
	return int(min(priority.Size-sentSize, maxWindowSize))
}

func (q *Queue) removeLocked(message *Message) {
	heap.Remove(&q.messages, message.heapIndex)
	if index := slices.Index(q.partial, message); index >= 0 {
		q.partial, q.partialCost = slices.Delete(q.partial, index, index+1), q.partialCost-GetPartialCost(len(message.Data))
	}
}

func (q *Queue) releaseLocked(block Block, now time.Time) {
	s := q.scheduler
	block.SendClock, block.SenderDelay = now.Sub(s.epoch), q.estimateSenderDelay(now)
	sent := sentBlock{size: len(block.Data), sendTime: now, isAckDelayed: block.IsAckDelayed}
	if block.IsLast {
		sent.acked = block.Message.PaddingAcked
	}
	if q.tailTime, q.hasControlTail = now, false; sent.size > 0 {
		q.tailProbeCount = 0
	}
	q.inFlight += sent.size
	q.sent, q.released, q.lastSendTime = append(q.sent, sent), append(q.released, block), now
	s.activateLocked(q)
	if !q.isWriting {
		q.isWriting = true
		q.startWriter()
	}
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
