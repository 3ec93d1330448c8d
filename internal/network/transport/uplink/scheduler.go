// Package uplink decides when each block of content leaves a device. It sends by priority across all links, and keeps
// the queues of the routers on the way short. It opens no sockets.
//
// Each link has a window for edits and one for bulk data, which follow the one-way queue delay of its whole path: the
// send buffer, this uplink, a relay and the receiver's downlink. The links outside the LAN also share two such
// windows, which follow the delay that all of them see. Those put the backlog in the scheduler, where it has an order.
package uplink

import (
	"slices"
	"sync"
	"time"
)

const (
	// The uplink's windows count bytes as if each link had referenceRoundTrip, and a queue of referenceQueueDelay.
	referenceRoundTrip, referenceQueueDelay = 40 * time.Millisecond, 20 * time.Millisecond
	// An edit of up to smallEditSize may fill twice a window, so it does not wait for the acknowledgments of a large one.
	smallEditSize = 32 << 10

	// The uplink's delay is the least of the links' last samples within sampleLifetime. While it may have a queue,
	// another link is probed in each probeInterval.
	sampleLifetime = 150 * time.Millisecond
	probeInterval  = 100 * time.Millisecond
	// editBurstDuration is how long the delay is attributed to this device's edits after they have filled the uplink.
	editBurstDuration = 50 * time.Millisecond
)

// hostDelayAllowances has, for each class, the delay outside the network that does not shrink a link's window. A small
// edit cannot overtake what waits in the send buffer of its connection, but bulk data has another.
var hostDelayAllowances = [ClassCount]time.Duration{ClassEdit: 60 * time.Millisecond, ClassBulk: 300 * time.Millisecond}

// Limiter is the user's upload limit.
type Limiter interface {
	// GetSliceSize returns how many of byteCount bytes to send at once.
	GetSliceSize(byteCount int) int
	// ReserveBytes counts sent bytes, and returns how long to wait before more.
	ReserveBytes(byteCount int) time.Duration
}

// Scheduler releases the blocks of all links of one device. It is safe for concurrent use.
type Scheduler struct {
	limiter Limiter
	epoch   time.Time
	timer   *time.Timer

	mutex sync.Mutex
	// queues holds the queue of ClassEdit of each link.
	queues []*Queue
	// active holds the queues that have messages, unacknowledged blocks or a recent sample.
	active       []*Queue
	lastSequence uint64
	windows      [ClassCount]window
	// deliveredBytes counts the acknowledged bytes of the shared links since takeTime.
	deliveredBytes int64
	takeTime       time.Time
	losses         lossDetector
	// resumeTime is when limiter allows the next block, and wakeTime when timer fires.
	resumeTime, wakeTime       time.Time
	editBurstEnd, bulkPauseEnd time.Time
	probeTime                  time.Time
	probeIndex                 int
}

// NewScheduler returns a scheduler without links. It has a timer only while a message waits.
func NewScheduler(limiter Limiter) *Scheduler {
	s := &Scheduler{limiter: limiter, epoch: time.Now()}
	s.windows[ClassEdit], s.windows[ClassBulk] = newWindow(uplinkSettings[ClassEdit]), newWindow(uplinkSettings[ClassBulk])
	s.timer = time.AfterFunc(time.Hour, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.wakeTime = time.Time{}
		s.dispatchLocked(time.Now())
	})
	s.timer.Stop()
	return s
}

// AddLink returns the queues of a new link. That of ClassBulk holds its messages until Start. Each startWriter must
// neither block nor call the scheduler.
func (s *Scheduler) AddLink(path Path, startEditWriter, startBulkWriter func()) (edits, bulk *Queue) {
	edits = &Queue{scheduler: s, class: ClassEdit, startWriter: startEditWriter, isStarted: true}
	bulk = &Queue{scheduler: s, class: ClassBulk, startWriter: startBulkWriter}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared := &link{edits: edits, bulk: bulk}
	for _, q := range []*Queue{edits, bulk} {
		q.link, q.delays = shared, newDelayEstimator(path.RoundTrip)
		q.setPathLocked(path)
	}
	s.queues = append(s.queues, edits)
	return edits, bulk
}

// TakeRate returns the rate of the shared links since its last call, in bytes per second, and whether the uplink had a
// queue in that time. Without one, the rate is only a lower bound of the uplink's.
func (s *Scheduler) TakeRate() (rate int64, isSaturated bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rate = int64(float64(s.deliveredBytes) / max(time.Since(s.takeTime), time.Second).Seconds())
	isSaturated = s.windows[ClassBulk].decreaseTime.After(s.takeTime)
	s.deliveredBytes, s.takeTime = 0, time.Now()
	return rate, isSaturated
}

// HasOverflowed reports whether the uplink has recently lost packets while it had a queue.
func (s *Scheduler) HasOverflowed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.losses.isBufferShort(time.Now())
}

// PauseBulk releases no bulk data on the shared links for duration.
func (s *Scheduler) PauseBulk(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bulkPauseEnd = getLaterTime(s.bulkPauseEnd, time.Now().Add(duration))
}

func (s *Scheduler) getPauseEnd(q *Queue) time.Time {
	if q.class == ClassBulk && q.path.IsShared {
		return getLaterTime(q.pauseEnd, s.bulkPauseEnd)
	}
	return q.pauseEnd
}

func (s *Scheduler) activateLocked(q *Queue) {
	if !q.isActive {
		q.isActive, s.active = true, append(s.active, q)
	}
}

func getLoadFactor(message *Message) float64 {
	if message.Priority.Class == ClassEdit && max(message.Priority.Size, int64(len(message.Data))) <= smallEditSize {
		return 0.5
	}
	return 1
}

// dispatchLocked releases every block that the windows admit, in the order of priority.
func (s *Scheduler) dispatchLocked(now time.Time) {
	s.active = slices.DeleteFunc(s.active, func(q *Queue) bool {
		q.isActive = len(q.messages) > 0 || len(q.sent) > 0 || now.Sub(q.sampleTime) < sampleLifetime
		return !q.isActive
	})
	load, stallTime := s.measureLoadLocked(now)
	for isUplinkFull := false; ; {
		q, message := s.selectQueueLocked(isUplinkFull, now)
		if q == nil {
			return
		}
		class := message.Priority.Class
		if q.path.IsShared && !message.isPadding() && !s.windows[class].hasRoom(load[class]*getLoadFactor(message), now) {
			isUplinkFull = true
			s.scheduleWakeLocked(stallTime, now)
			continue
		}
		size := q.releaseData(message, s.chooseBlockSizeLocked(q, message), now)
		if q.path.IsLimited {
			s.resumeTime = now.Add(s.limiter.ReserveBytes(size))
		}
		if !q.path.IsShared {
			continue
		}
		if load[ClassBulk] += float64(size) * q.getWeight(); class == ClassEdit {
			load[ClassEdit] += float64(size) * q.getWeight()
		}
		if stallTime.IsZero() {
			stallTime = q.getStallTime()
		}
		if load[ClassEdit] > max(s.windows[ClassBulk].size, smallEditSize) {
			s.editBurstEnd = now.Add(editBurstDuration)
		}
	}
}

// measureLoadLocked returns the use of the uplink's windows, and when the first link that counts will have stalled.
func (s *Scheduler) measureLoadLocked(now time.Time) (load [ClassCount]float64, stallTime time.Time) {
	for _, q := range s.active {
		if !q.path.IsShared || len(q.sent) == 0 || q.isStalled(now) {
			continue
		}
		if load[ClassBulk] += float64(q.inFlight) * q.getWeight(); q.class == ClassEdit {
			load[ClassEdit] += float64(q.inFlight) * q.getWeight()
		}
		if stallTime.IsZero() || q.getStallTime().Before(stallTime) {
			stallTime = q.getStallTime()
		}
	}
	return load, stallTime
}

// selectQueueLocked returns the first message in the order of priority that its own link admits.
func (s *Scheduler) selectQueueLocked(isUplinkFull bool, now time.Time) (selected *Queue, first *Message) {
	for _, q := range s.active {
		message := q.selectMessage()
		switch {
		case message == nil || (isUplinkFull && q.path.IsShared) || (first != nil && first.precedes(message)):
		case now.Before(s.getPauseEnd(q)):
			s.scheduleWakeLocked(s.getPauseEnd(q), now)
		case !q.hasRoom(message, now):
		case q.path.IsLimited && now.Before(s.resumeTime):
			s.scheduleWakeLocked(s.resumeTime, now)
		case now.Before(q.nextSendTime):
			q.window.markLimited(now)
			s.scheduleWakeLocked(q.nextSendTime, now)
		default:
			selected, first = q, message
		}
	}
	return selected, first
}

func (s *Scheduler) chooseBlockSizeLocked(q *Queue, message *Message) int {
	size, class := localBlockSize, q.class
	if q.path.IsShared && !message.isPadding() {
		windowSize := min(q.window.size, s.windows[class].size/q.getWeight())
		size = min(max(int(windowSize/blocksPerWindow), minBlockSize), maxSharedBlockSize)
		if class == ClassEdit {
			size = max(size/2, minEditBlockSize)
		}
	}
	if q.path.MaxInFlight > 0 {
		size = min(size, max(int(q.path.MaxInFlight/4), minBlockSize))
	}
	if q.path.IsLimited {
		size = s.limiter.GetSliceSize(size)
	}
	return size
}

func (s *Scheduler) scheduleWakeLocked(wakeTime, now time.Time) {
	if !wakeTime.IsZero() && (s.wakeTime.IsZero() || wakeTime.Before(s.wakeTime)) {
		s.wakeTime = wakeTime
		s.timer.Reset(wakeTime.Sub(now))
	}
}

// adjustWindowsLocked gives the acknowledgment of q's blocks up to last to its own window and the uplink's.
func (s *Scheduler) adjustWindowsLocked(q *Queue, last sentBlock, ackedBytes int, now time.Time) {
	sample := delaySample{
		now: now, sendTime: last.sendTime, queueDelay: max(q.networkDelay, q.queueDelay-hostDelayAllowances[q.class]), baseRoundTrip: q.delays.minRoundTrip,
		ackedSize: float64(ackedBytes), shareCount: 1,
		canDecrease: float64(q.inFlight) > max(q.window.minSize, float64(q.link.bulk.inFlight)/2),
	}
	// Bulk data has paused during a burst of this device's edits, so the delay says nothing about its windows.
	isBulkSample := q.class == ClassBulk && !last.isInEditBurst
	if q.class == ClassBulk {
		sample.shareCount, sample.canDecrease = max(q.sourceCount, s.countBulkLinksLocked(), 1), isBulkSample
		sample.pathRate = float64(q.path.getRate())
	}
	if q.link.losses.isLossRandom() { // Blocks wait for retransmissions, however few are in flight.
		sample.queueDelay = max(q.networkDelay, q.queueDelay-hostDelayAllowances[ClassBulk])
	}
	q.window.addSample(sample, q.countInFlight())
	if !q.path.IsShared {
		return
	}
	s.deliveredBytes += int64(ackedBytes)
	load, _ := s.measureLoadLocked(now)
	delay, isOfSeveralLinks := s.measureUplinkDelayLocked(now)
	sample.queueDelay, sample.shareCount, sample.pathRate, sample.ackedSize = delay, 1, 0, sample.ackedSize*q.getWeight()
	sample.canDecrease = isOfSeveralLinks && isBulkSample
	s.windows[ClassBulk].addSample(sample, load[ClassBulk])
	if q.class == ClassEdit {
		sample.canDecrease = isOfSeveralLinks && load[ClassEdit] > max(s.windows[ClassEdit].minSize, load[ClassBulk]/2)
		s.windows[ClassEdit].addSample(sample, load[ClassEdit])
	}
	if load[ClassBulk] > 0 && delay > s.windows[ClassBulk].targetDelay/2 {
		s.probeOtherLinkLocked(now)
	}
}

// recordLossesLocked takes the segments that q's connection has lost since its last acknowledgment.
func (s *Scheduler) recordLossesLocked(q *Queue, lossCount int64, now time.Time) {
	if lossCount > 0 {
		q.link.losses.classifyLosses(q.networkDelay)
	}
	isOverflow := q.link.losses.addLosses(lossCount, now)
	if delay, isOfSeveralLinks := s.measureUplinkDelayLocked(now); isOfSeveralLinks && delay > maxRandomLossDelay {
		s.losses.addLosses(lossCount, now)
	}
	for _, queue := range [...]*Queue{q.link.edits, q.link.bulk} {
		class := queue.class
		queue.window.applySettings(queue.chooseSettings(now))
		s.windows[class].windowSettings = uplinkSettings[class]
		if q.path.UploadRate < FastRate && (q.path.IsUplinkBufferShort || s.losses.isBufferShort(now)) {
			s.windows[class].windowSettings = adaptToShortBuffer(uplinkSettings[class], class)
		}
	}
	if isOverflow && q.class == ClassEdit && q.window.isPaced {
		q.window.decreaseForLoss(float64(q.inFlight), q.delays.minRoundTrip, now)
	}
}

func (s *Scheduler) countBulkLinksLocked() (count int) {
	for _, q := range s.active {
		if q.path.IsShared && q.class == ClassBulk && q.inFlight > 0 {
			count++
		}
	}
	return count
}

// measureUplinkDelayLocked returns the least recent delay, and whether several links have one. The delay of a
// single link may arise anywhere on its path.
func (s *Scheduler) measureUplinkDelayLocked(now time.Time) (delay time.Duration, isOfSeveralLinks bool) {
	var first *Queue
	for _, q := range s.active {
		if !q.path.IsShared || now.Sub(q.sampleTime) >= sampleLifetime {
			continue
		}
		if first == nil {
			first, delay = q, q.networkDelay
		}
		delay, isOfSeveralLinks = min(delay, q.networkDelay), isOfSeveralLinks || q.link != first.link
	}
	return delay, isOfSeveralLinks
}

// probeOtherLinkLocked probes the idle links in turn, which tells a queue on the uplink from those of the receivers.
func (s *Scheduler) probeOtherLinkLocked(now time.Time) {
	if now.Sub(s.probeTime) < probeInterval {
		return
	}
	s.probeTime = now
	for range s.queues {
		s.probeIndex = (s.probeIndex + 1) % len(s.queues)
		if q := s.queues[s.probeIndex]; q.path.IsShared && q.sendProbeLocked(probeInterval/2, now) {
			return
		}
	}
}
