package uplink

import (
	"math"
	"time"
)

const (
	// After quietRoundCount round trips without a queue, the window grows by minGrowthRatio in a round trip. That
	// ratio doubles in every growthRoundCount further ones, up to 1.
	quietRoundCount, growthRoundCount = 4, 2
	minGrowthRatio                    = 0.125
	// maxIncrementRatio bounds the additive increase, which would be a long queue on a slow path.
	maxIncrementRatio = 0.2
	// maxOvershoot bounds the queue that one round trip of growth can add, once a window has found its limit.
	maxOvershoot     = 80 * time.Millisecond
	minDecreaseRatio = 0.5
	// minQueueDuration is how long every sample must exceed the target. Stalls of a process or a radio are shorter.
	minQueueDuration = 20 * time.Millisecond
	// A target also has the round trip divided by nearRoundTripDivisor, and up to maxBlockDelay for the time of a block.
	nearRoundTripDivisor, maxBlockDelay = 20, 30 * time.Millisecond
	// After a rest, the first sample without a queue takes a window to restartShare of its part of the path's rate.
	restartShare = 0.7
	// The queue of an edit leaves a paused window a share of that part, so that it fills the link soon afterwards.
	nearPausedShare, farPausedShare = 0.8, 0.9
	// In one round trip, all windows of a bottleneck together fill a share of the distance to the target.
	nearApproachShare, farApproachShare = 0.5, 0.8
	// A far link has few round trips between two edits. The shares change from near to far between these round trips.
	maxNearRoundTrip, minFarRoundTrip = 20 * time.Millisecond, 150 * time.Millisecond

	// A delay that stays above the target for foreignQueueDuration while a window is at its minimum is another program's
	// queue. The window then admits competingRate, in bytes per second, until the delay falls or the wall clock reaches
	// a multiple of competingPeriod. At that time all devices of the link yield together, to see whose queue it is.
	foreignQueueDuration, competingPeriod = 3 * time.Second, 20 * time.Second
	minForeignDelay                       = maxJitter * 4 / 5
	competingRate, maxCompetingSize       = 384 << 10, 384 << 10
)

// windowSettings are the constants of one use of a window.
type windowSettings struct {
	// The target of the queue delay is about targetDelay, but at least the round trip divided by roundTripDivisor.
	targetDelay      time.Duration
	roundTripDivisor time.Duration
	minSize, maxSize float64
	// increment is the additive increase in each round trip, which the windows of one bottleneck divide.
	increment float64
	// An unused window returns to restSize, by a factor of two in each halfLife.
	restSize   float64
	halfLife   time.Duration
	canCompete bool
}

// delaySample is what one acknowledgment says about a path.
type delaySample struct {
	now, sendTime time.Time
	// queueDelay is the one-way delay less that of the empty path, whose round trip is baseRoundTrip.
	queueDelay, baseRoundTrip time.Duration
	// ackedSize is in the window's units.
	ackedSize float64
	// shareCount is the number of windows that grow into the same bottleneck.
	shareCount int
	// pathRate, unless 0, is the expected rate of the bottleneck in bytes per second.
	pathRate float64
	// canDecrease is unset if the delay may have a cause that this window does not control.
	canDecrease bool
	// isPathFull is set if pmesh's own traffic fills the link of either household.
	isPathFull bool
	// noiseAllowance adds to the target.
	noiseAllowance time.Duration
	// networkDelay is the part of queueDelay that TCP sees too.
	networkDelay time.Duration
	// isPaused is set if the window has paused for an edit since sendTime.
	isPaused bool
}

// getFairSize returns the size at which a window has its part of the path's rate, or 0 if that is unknown.
func (s delaySample) getFairSize(target time.Duration) float64 {
	return s.pathRate * (s.baseRoundTrip + target).Seconds() / float64(s.shareCount)
}

func (s delaySample) interpolateByDistance(near, far float64) float64 {
	position := float64(s.baseRoundTrip-maxNearRoundTrip) / float64(minFarRoundTrip-maxNearRoundTrip)
	return near + (far-near)*min(max(position, 0), 1)
}

// window bounds the bytes in flight, by additive increase and multiplicative decrease on the queue delay.
// journal/link-controller.md has the alternatives.
type window struct {
	windowSettings
	size float64
	// isRested is set until the first sample of a new or long unused window.
	isRested bool

	// limitTime is when the window last held a block back, and restTime when size last moved towards restSize.
	limitTime, restTime time.Time
	// queueTime is when a sample last exceeded half of the target.
	queueTime    time.Time
	decreaseTime time.Time
	// Every sample since excessStart has been at least minExcessDelay, which exceeds the target.
	excessStart    time.Time
	minExcessDelay time.Duration
	// yieldTime is when the window began to yield to the present queue, which had yieldDelay. It competes until competeEnd.
	yieldTime, competeEnd time.Time
	yieldDelay            time.Duration
}

func newWindow(settings windowSettings) window {
	return window{windowSettings: settings, size: settings.restSize, isRested: true}
}

// hasRoom reports whether another block may start, and records that the window is the limit if not.
func (w *window) hasRoom(inFlight float64, now time.Time) bool {
	if inFlight >= w.size/2 && w.size > w.restSize {
		w.restTime = now
	}
	w.applyRest(now)
	if inFlight >= w.size {
		w.markLimited(now)
	}
	return inFlight < w.size
}

func (w *window) markLimited(now time.Time) { w.limitTime, w.restTime = now, now }

// applyRest moves size towards restSize for the time in which the window was not in use, because its estimate of
// the path ages.
func (w *window) applyRest(now time.Time) {
	elapsed := now.Sub(w.restTime)
	if elapsed < w.halfLife {
		return
	}
	factor := math.Exp2(min(float64(elapsed/w.halfLife), 32))
	w.size, w.restTime = min(max(w.restSize, w.size/factor), w.size*factor), now
	w.isRested = true
}

func (w *window) getTarget(sample delaySample) time.Duration {
	target := max(w.targetDelay+sample.baseRoundTrip/nearRoundTripDivisor, sample.baseRoundTrip/w.roundTripDivisor)
	if sample.pathRate > 0 { // On a slow path, the delay of one block behind another is no sign of a standing queue.
		target += min(getTransferTime(minBlockSize, sample.pathRate), maxBlockDelay)
	}
	return target + sample.noiseAllowance
}

// addSample adjusts the window. inFlight is its use before the acknowledgment.
func (w *window) addSample(sample delaySample, inFlight float64) {
	target := w.getTarget(sample)
	if sample.queueDelay > target/2 && sample.canDecrease {
		w.queueTime = sample.now
	}
	if w.isRested && w.canCompete && sample.ackedSize > 0 {
		if w.isRested = false; sample.queueDelay <= target {
			w.size = min(max(w.size, restartShare*sample.getFairSize(target)), w.maxSize)
		}
	}
	switch {
	case sample.queueDelay <= target:
		w.excessStart, w.yieldTime, w.competeEnd = time.Time{}, time.Time{}, time.Time{}
		w.increase(sample, target)
	case w.canCompete && w.compete(sample):
	case !sample.canDecrease || !sample.sendTime.After(w.decreaseTime):
	default:
		w.decrease(sample, target, inFlight)
	}
}

// compete takes a sample above the target, and reports whether the window keeps a share beside another program.
func (w *window) compete(sample delaySample) bool {
	// If the delay has tripled, the link is too slow for competingRate.
	if !w.competeEnd.IsZero() && (sample.now.After(w.competeEnd) || sample.networkDelay > 3*w.yieldDelay) {
		w.size, w.yieldTime, w.competeEnd = w.minSize, time.Time{}, time.Time{}
	}
	if w.competeEnd.IsZero() && (w.yieldTime.IsZero() || sample.queueDelay < w.yieldDelay/2) { // A queue that shrinks is this window's.
		w.yieldTime, w.yieldDelay = sample.now, sample.queueDelay
	}
	size := min(competingRate*(sample.baseRoundTrip+sample.queueDelay).Seconds(), maxCompetingSize) / float64(sample.shareCount)
	isForeign := sample.now.Sub(w.yieldTime) > foreignQueueDuration && sample.queueDelay > minForeignDelay && !sample.isPathFull && !sample.isPaused
	if w.competeEnd.IsZero() && isForeign && w.size < size/4 {
		w.yieldDelay = sample.queueDelay
		// Truncate discards the monotonic clock, which the result needs to be immune to a step of the wall clock.
		w.competeEnd = sample.now.Add(competingPeriod - sample.now.Sub(sample.now.Truncate(competingPeriod)))
	}
	if w.competeEnd.IsZero() {
		return false
	}
	w.size = max(size, w.minSize) // The rate stays the same while the other program's queue grows and shrinks.
	return true
}

func (w *window) increase(sample delaySample, target time.Duration) {
	if w.limitTime.Before(sample.sendTime) {
		return
	}
	increment := min(w.increment/float64(sample.shareCount), w.size*maxIncrementRatio)
	roundTrip := sample.baseRoundTrip + w.targetDelay/2
	approachShare := sample.interpolateByDistance(nearApproachShare, farApproachShare)
	increment += w.size * approachShare * float64(target-sample.queueDelay) / float64(roundTrip)
	if roundCount := float64(sample.now.Sub(w.queueTime))/float64(roundTrip) - quietRoundCount; roundCount > 0 {
		ratio := min(minGrowthRatio*math.Exp2(roundCount/growthRoundCount), 1)
		if !w.decreaseTime.IsZero() {
			ratio = min(ratio, float64(maxOvershoot)/float64(roundTrip))
		}
		increment = max(increment, w.size*ratio)
	}
	w.size = min(w.size+increment*min(sample.ackedSize/w.size, 1), w.maxSize)
}

// decrease leaves a queue of half of the target, if all windows of the bottleneck do the same.
func (w *window) decrease(sample delaySample, target time.Duration, inFlight float64) {
	if w.excessStart.IsZero() {
		w.excessStart, w.minExcessDelay = sample.now, sample.queueDelay
	}
	w.minExcessDelay = min(w.minExcessDelay, sample.queueDelay)
	if sample.now.Sub(w.excessStart) < minQueueDuration {
		return
	}
	remaining := sample.baseRoundTrip + target/2
	ratio := max(float64(remaining)/float64(sample.baseRoundTrip+w.minExcessDelay), minDecreaseRatio)
	minSize := w.minSize
	if sample.isPaused {
		pausedShare := sample.interpolateByDistance(nearPausedShare, farPausedShare)
		minSize = max(minSize, min(w.size, pausedShare*sample.getFairSize(target)))
	}
	w.size = max(min(w.size, 2*inFlight)*ratio, minSize)
	w.decreaseTime, w.restTime, w.excessStart = sample.now, sample.now, time.Time{}
}
