package fetch

import (
	"cmp"
	"math"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

const (
	// A source's window is what it delivers in a round trip plus windowDuration, within these bounds.
	windowDuration = 500 * time.Millisecond
	minWindowSize  = 256 << 10
	maxWindowSize  = 48 << 20
	// The window grows by one reply, but at most by what the source delivers in maxIdleRatio round trips.
	maxIdleRatio = 16
	// assumedLANRate, in bytes per second, stands for the rate of a source on this LAN until it is measured.
	assumedLANRate = 32 << 20
	// rateLife is how long a measured rate overrides the announced one.
	rateLife = 30 * time.Second
	// stallPenalty is how long other sources are preferred to one that left a request unanswered.
	stallPenalty = 5 * time.Second
)

// source is the downloading side of one link.
type source struct {
	downloader *Downloader
	link       Link

	lastID uint64
	// holders holds our watches by id. queue holds those that may yield a request.
	holders map[uint64]*holder
	queue   rankHeap[*holder]
	// isReady is set while the source is in Downloader.readySources.
	isReady bool
	// unsentWatches wait until burstCount is reset, or until sentWatchCount is below its limit.
	unsentWatches              []*holder
	burstCount, sentWatchCount int

	// calls holds our requests until their reply, also after a cancel.
	calls          map[uint64]*call
	requestedBytes [priorityCount]int
	batchCount     int
	// isLagging is set while a request has been open for far longer than the announced rates explain.
	isLagging bool
	// busyTimer runs from a busy message for busyPriority until the grant. isGranted is set while that is being used.
	busyTimer    *time.Timer
	busyPriority priority
	isGranted    bool
	// retainTimes holds when the link was last retained for each project.
	retainTimes map[claim.ProjectID]time.Time
	// deliveredBytes and deliverySeconds are decaying sums whose ratio is the source's speed.
	deliveredBytes, deliverySeconds float64
	lastReplyTime                   time.Time
	lastReplySize                   int
	// editStallTime and bulkStallTime are when a request of that class was last found overdue, unless content followed.
	editStallTime, bulkStallTime time.Time
}

func (q *Downloader) newSource(link Link) *source {
	return &source{downloader: q, link: link, holders: map[uint64]*holder{}, calls: map[uint64]*call{}, retainTimes: map[claim.ProjectID]time.Time{}}
}

func (s *source) close() {
	q := s.downloader
	q.mutex.Lock()
	defer q.unlock()
	for _, open := range s.calls {
		open.cancelLocked()
	}
	clear(s.calls)
	s.clearBusyLocked()
	delete(q.busySources, s)
	delete(q.blockedSources, s)
}

func (s *source) markReadyLocked() {
	if !s.isReady && len(s.queue) > 0 {
		s.isReady, s.downloader.readySources = true, append(s.downloader.readySources, s)
	}
}

func (s *source) getStallTime(class transport.Class) *time.Time {
	if class == transport.ClassEdit {
		return &s.editStallTime
	}
	return &s.bulkStallTime
}

func (s *source) isStalled(class transport.Class) bool {
	return time.Since(*s.getStallTime(class)) < stallPenalty
}

// recordDeliveryLocked updates the speed estimate. Short replies measure latency, not speed.
func (s *source) recordDeliveryLocked(byteCount int, sendTime time.Time) {
	const minSampleSize, decay = 64 << 10, 0.8
	if byteCount < minSampleSize {
		return
	}
	duration := min(time.Since(sendTime), time.Since(s.lastReplyTime))
	if !s.isMeasured() {
		s.deliveredBytes, s.deliverySeconds = 0, 0
	}
	if q := s.downloader; s.link.IsSlow() && duration > 0 {
		q.replyRate = math.Sqrt(cmp.Or(q.replyRate, assumedUploadRate) * float64(byteCount) / duration.Seconds())
	}
	s.lastReplyTime, s.lastReplySize = time.Now(), byteCount
	s.deliveredBytes = s.deliveredBytes*decay + float64(byteCount)
	s.deliverySeconds = s.deliverySeconds*decay + max(duration, time.Microsecond).Seconds()
}

func (s *source) isMeasured() bool { return time.Since(s.lastReplyTime) < rateLife }

// getRate returns the source's speed in bytes per second.
func (s *source) getRate() float64 {
	switch {
	case s.isMeasured():
		return s.deliveredBytes / s.deliverySeconds
	case s.link.IsLAN():
		return assumedLANRate
	case s.isRelayed():
		return float64(min(s.downloader.getUploadRate(s.link.Remote()), s.downloader.getUploadRate(s.link.Relay())))
	}
	return float64(s.downloader.getUploadRate(s.link.Remote()))
}

// outpacesDownlink reports whether the source announces a far higher rate than this device can receive.
func (s *source) outpacesDownlink() bool {
	q := s.downloader
	return q.getUploadRate(s.link.Remote()) >= fasterRatio*q.getDownloadRate(q.Self)
}

func (s *source) isRelayed() bool { return s.link.Relay() != claim.DeviceID{} }

// sharesUplink reports whether the replies of both sources leave through the uplink of one relay.
func (s *source) sharesUplink(other *source) bool {
	relay, otherRelay := s.link.Relay(), other.link.Relay()
	return (s.isRelayed() && relay == otherRelay) || relay == other.link.Remote() || otherRelay == s.link.Remote()
}

// countRequestedBytes returns the size of the open requests that one of priority limit would not overtake.
func (s *source) countRequestedBytes(limit priority) (total int) {
	for _, byteCount := range s.requestedBytes[:limit+1] {
		total += byteCount
	}
	return total
}

// estimateDuration returns how long the source would take to deliver byteCount more bytes.
func (s *source) estimateDuration(requestPriority priority, byteCount int) time.Duration {
	return s.link.RoundTrip() + time.Duration(float64(s.countRequestedBytes(requestPriority)+byteCount)/s.getRate()*float64(time.Second))
}

// getWindow returns the requested bytes below which another request may be sent. An announced rate does not count,
// because this device's downlink may be far slower.
func (s *source) getWindow() int {
	if !s.isMeasured() {
		return 2 * partSize
	}
	rate, roundTrip := s.getRate(), s.link.RoundTrip()
	// A request counts until its whole reply has arrived, so the source would idle for a round trip after each
	// chunk that exceeds the window. A slow source gets less than a chunk more, since it loses little by that.
	size := rate*(windowDuration+roundTrip).Seconds() + min(float64(s.lastReplySize), rate*maxIdleRatio*roundTrip.Seconds())
	return int(min(max(size, minWindowSize), maxWindowSize))
}

// hasRoomLocked reports whether the source's window and the peer's memory allow another request.
func (s *source) hasRoomLocked(requestPriority priority) bool {
	window, memoryLimit := s.getWindow(), content.DownloadMemory
	if requestPriority == priorityEdit {
		window = max(window, maxEditSize)
	}
	if s.countRequestedBytes(requestPriority) >= window || len(s.calls) >= maxOwnCallCount {
		return false
	}
	if requestPriority.isUrgent() {
		memoryLimit *= 2
	}
	if s.downloader.bufferedBytes >= memoryLimit {
		s.downloader.blockedSources[s] = struct{}{}
		return false
	}
	return true
}
