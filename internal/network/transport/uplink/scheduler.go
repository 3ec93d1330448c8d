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

	// Bulk data should use this share of a link's rate. Edits reach a downlink unannounced, so they need more room there.
	expectedShare, expectedShareBesideEdits = 0.95, 0.85
)

// A delay that TCP does not see, in the send buffer, a busy process or for a retransmission, shrinks a window only beyond
// maxHostDelay. A small edit cannot overtake the send buffer, so edits have maxEditHostDelay on a link without losses.
const maxHostDelay, maxEditHostDelay = 300 * time.Millisecond, 60 * time.Millisecond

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
	household    householdLink
	// leastDelay is that of the links at delayTime. isDelayOfUplink is set if they lead to several households.
	leastDelay           time.Duration
	delayTime            time.Time
	isDelayOfUplink      bool
	editPacer, bulkPacer pacer
	// pauses has those for the edits that leave the household.
	pauses pauseClock
	// resumeTime is when limiter allows the next block, and wakeTime when timer fires.
	resumeTime, wakeTime time.Time
	probeTime            time.Time
	probeIndex           int
}

// NewScheduler returns a scheduler without links. It has a timer only while a message waits. notifyLAN passes a
// report to HandleReport on the other devices of the LAN, and must not block.
func NewScheduler(limiter Limiter, notifyLAN func(Report)) *Scheduler {
	s := &Scheduler{limiter: limiter, epoch: time.Now()}
	s.household = newHouseholdLink(notifyLAN, func(time.Time) int { return s.countBulkLinksLocked() })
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

// AddLink returns the queues of a new link. Each releases no block before its Start. Each startWriter must
// neither block nor call the scheduler.
func (s *Scheduler) AddLink(path Path, startEditWriter, startBulkWriter func()) (edits, bulk *Queue) {
	edits = &Queue{scheduler: s, class: ClassEdit, startWriter: startEditWriter}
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

// GetMeasuredRate returns a lower bound of the uplink's rate in bytes per second, and when the uplink last had a queue.
func (s *Scheduler) GetMeasuredRate() (rate int64, queueTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int64(s.household.meter.getMeasuredRate()), s.windows[ClassBulk].decreaseTime
}

// SetAnnouncedRate takes the upload rate of the device's profile, in bytes per second.
func (s *Scheduler) SetAnnouncedRate(rate int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.household.meter.setAnnouncedRate(rate)
}

// HandleReport takes the report of another device on the LAN.
func (s *Scheduler) HandleReport(report Report) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.household.recordReport(report, now)
	if report.Pause.Duration > 0 {
		s.pauses.addPause(report.Pause, now, now.Sub(s.epoch))
	}
}

// getResumeTime returns when the pauses and the pacing of the uplink let q send message.
func (s *Scheduler) getResumeTime(q *Queue, message *Message) time.Time {
	if !q.path.IsShared {
		return time.Time{}
	}
	pauseEnd := getLaterTime(q.link.pauses.getEnd(message), s.pauses.getEnd(message))
	if q.class == ClassEdit {
		return getLaterTime(pauseEnd, s.editPacer.nextTime)
	}
	return getLaterTime(pauseEnd, s.bulkPacer.nextTime)
}

// chargeEditLocked takes a block that q has released on the uplink.
func (s *Scheduler) chargeEditLocked(q *Queue, progress Progress, now time.Time) {
	capacity := s.household.meter.getCapacity()
	s.editPacer.addEditBlock(progress.Size, capacity, s.getUplinkDelay(now), q.delays.minRoundTrip, now)
	if pause := s.household.chargeEdit(progress, &q.link.prepaidSize, now); pause.Duration > 0 {
		s.pauses.addPause(Pause{Duration: pause.Duration, Slack: MaxSlack}, now, now.Sub(s.epoch))
	}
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
		q.isActive = len(q.messages) > 0 || len(q.sent) > 0 || q.hasControlTail || now.Sub(q.sampleTime) < sampleLifetime
		return !q.isActive
	})
	defer s.sendTailProbesLocked(now)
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
		progress := q.releaseData(message, s.chooseBlockSizeLocked(q, message), now)
		size := progress.Size
		if q.path.IsLimited {
			s.resumeTime = now.Add(s.limiter.ReserveBytes(size))
		}
		if !q.path.IsShared {
			continue
		}
		if load[ClassBulk] += float64(size) * q.getWeight(); class == ClassEdit {
			load[ClassEdit] += float64(size) * q.getWeight()
			s.chargeEditLocked(q, progress, now)
		} else if !message.isPadding() && q.window.competeEnd.IsZero() {
			s.bulkPacer.addUplinkBlock(size, s.household.meter.getCapacity(), s.getUplinkDelay(now), now)
		}
		if stallTime.IsZero() {
			stallTime = q.getStallTime()
		}
	}
}

func (s *Scheduler) sendTailProbesLocked(now time.Time) {
	for _, q := range s.active {
		if probeTime := q.getTailProbeTime(now); !probeTime.IsZero() && !now.Before(probeTime) {
			q.tailProbeCount++
			q.releaseLocked(Block{Kind: BlockProbe}, now)
		}
		s.scheduleWakeLocked(q.getTailProbeTime(now), now)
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
		case now.Before(s.getResumeTime(q, message)):
			s.scheduleWakeLocked(s.getResumeTime(q, message), now)
		case !q.hasRoom(message, now):
		case q.path.IsLimited && now.Before(s.resumeTime):
			s.scheduleWakeLocked(s.resumeTime, now)
		case now.Before(q.pacer.nextTime):
			if q.class == ClassBulk { // Its pace follows from its window.
				q.window.markLimited(now)
			}
			s.scheduleWakeLocked(q.pacer.nextTime, now)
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
		pathSize := min(q.getPathRate()*blockDuration.Seconds(), windowSize/minBlocksPerWindow)
		size = min(max(int(windowSize/blocksPerWindow), int(pathSize), minBlockSize), maxSharedBlockSize)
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
		now: now, sendTime: last.sendTime, queueDelay: max(q.networkDelay, q.queueDelay-maxHostDelay), baseRoundTrip: q.delays.minRoundTrip,
		ackedSize: float64(ackedBytes), shareCount: 1, networkDelay: q.networkDelay,
		isPathFull:  q.link.downlink.IsFull || s.household.meter.isFull(now),
		canDecrease: float64(q.inFlight) > max(q.window.minSize, float64(q.link.bulk.inFlight)/2),
	}
	if q.class == ClassEdit && !q.isLossy(now) {
		sample.queueDelay = max(q.networkDelay, q.queueDelay-maxEditHostDelay)
	}
	if q.class == ClassBulk && q.path.IsShared {
		sample.shareCount, sample.pathRate, sample.canDecrease = max(q.sourceCount, s.countBulkLinksLocked()+s.household.countOtherLinks(now), 1), q.getPathRate(), true
		sample.isPaused = getLaterTime(q.link.pauses.bulkEnd, s.pauses.bulkEnd).After(last.sendTime)
		s.measureJitterLocked(q, sample)
		sample.noiseAllowance = q.link.noise.addSample(sample.queueDelay-q.link.jitter.allowance-q.window.getTarget(sample), s.measureShortfall(q, now), now)
		// While the uplink's window is the limit, its queue must not shrink this one, or the first transfer could not use all of it.
		if uplink := &s.windows[ClassBulk]; uplink.limitTime.After(last.sendTime) {
			sample.queueDelay -= min(s.getUplinkDelay(now), uplink.getTarget(sample))
		}
	}
	sample.queueDelay, sample.baseRoundTrip = max(sample.queueDelay-q.link.jitter.allowance, 0), sample.baseRoundTrip+q.link.jitter.allowance
	q.window.addSample(sample, q.countInFlight())
	if !q.path.IsShared {
		return
	}
	load, _ := s.measureLoadLocked(now)
	delay, isOfUplink := s.leastDelay, s.isDelayOfUplink
	sample.queueDelay, sample.shareCount, sample.pathRate, sample.ackedSize = delay, 1, s.household.meter.getRate(), sample.ackedSize*q.getWeight()
	sample.canDecrease = isOfUplink && q.class == ClassBulk
	s.windows[ClassBulk].addSample(sample, load[ClassBulk])
	if q.class == ClassEdit {
		sample.canDecrease = isOfUplink && load[ClassEdit] > max(s.windows[ClassEdit].minSize, load[ClassBulk]/2)
		s.windows[ClassEdit].addSample(sample, load[ClassEdit])
	}
	if load[ClassBulk] > 0 && delay > s.windows[ClassBulk].targetDelay/2 {
		s.probeOtherLinkLocked(q, now)
	}
}

// measureShortfall returns the share of its known rate by which the busier end of q's link is below its expected use, or
// 0 if a rate is unknown.
func (s *Scheduler) measureShortfall(q *Queue, now time.Time) float64 {
	meter, downlink, downlinkShare := &s.household.meter, q.link.downlink, expectedShare
	if meter.getRate() == 0 || downlink.Rate == 0 {
		return 0
	}
	if now.Sub(q.link.pauses.bulkEnd) < statusLifetime {
		downlinkShare = expectedShareBesideEdits
	}
	return min(expectedShare-meter.getRecentRate(now)/meter.getRate(), downlinkShare-float64(downlink.RecentRate)/float64(downlink.Rate))
}

func (s *Scheduler) measureJitterLocked(q *Queue, sample delaySample) {
	meter := &s.household.meter
	sample.queueDelay -= min(s.getUplinkDelay(sample.now), s.windows[ClassBulk].getTarget(sample))
	isLimited := getLaterTime(q.window.limitTime, s.windows[ClassBulk].limitTime).After(sample.sendTime.Add(-sample.baseRoundTrip))
	startsTrial := q.link.jitter.addSample(jitterSample{
		delaySample: sample, target: q.window.getTarget(sample),
		rates:           householdRates{meter.getRecentRate(sample.now), float64(q.link.downlink.RecentRate)},
		isWindowLimited: (isLimited || sample.isPaused) && !sample.isPathFull,
	})
	q.window.isRested = q.window.isRested || startsTrial
}

func (s *Scheduler) countBulkLinksLocked() (count int) {
	for _, q := range s.active {
		if q.path.IsShared && q.class == ClassBulk && q.inFlight > 0 {
			count++
		}
	}
	return count
}

// updateUplinkDelayLocked finds the least recent delay. That of a single receiver may arise anywhere on its path.
func (s *Scheduler) updateUplinkDelayLocked(now time.Time) {
	var first *Queue
	s.delayTime, s.isDelayOfUplink = now, false
	for _, q := range s.active {
		if !q.path.IsShared || now.Sub(q.sampleTime) >= sampleLifetime {
			continue
		}
		if first == nil {
			first, s.leastDelay = q, q.getRecentDelay(now)
		}
		s.leastDelay, s.isDelayOfUplink = min(s.leastDelay, q.getRecentDelay(now)), s.isDelayOfUplink || !q.sharesDownlinkWith(first)
	}
}

// getUplinkDelay returns the delay of the uplink's queue, or 0 if that is unknown.
func (s *Scheduler) getUplinkDelay(now time.Time) time.Duration {
	if !s.isDelayOfUplink || now.Sub(s.delayTime) >= sampleLifetime {
		return 0
	}
	return s.leastDelay
}

// probeOtherLinkLocked probes the idle links in turn, which tells a queue on the uplink from those of the receivers.
func (s *Scheduler) probeOtherLinkLocked(sampled *Queue, now time.Time) {
	if now.Sub(s.probeTime) < probeInterval {
		return
	}
	s.probeTime = now
	for range s.queues {
		s.probeIndex = (s.probeIndex + 1) % len(s.queues)
		if q := s.queues[s.probeIndex]; q.path.IsShared && !q.sharesDownlinkWith(sampled) && q.sendProbeLocked(probeInterval/2, now) {
			return
		}
	}
}
