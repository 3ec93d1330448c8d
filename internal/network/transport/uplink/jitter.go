package uplink

import (
	"slices"
	"time"
)

const (
	// An epoch lasts for jitterEpochRoundCount round trips, and at least for minJitterEpochDuration.
	minJitterEpochDuration, jitterEpochRoundCount = 400 * time.Millisecond, 3
	minJitterSampleCount, maxJitterSampleCount    = 4, 256
	// maxJitter bounds the allowance. A longer delay is left to window.compete.
	maxJitter = 150 * time.Millisecond
	// A trial succeeds if the rate rises by minTrialGain within trialEpochCount epochs.
	minTrialGain, trialEpochCount = 1.4, 3
	// The result of a trial lasts for minVerdictDuration, and twice as long as the last one if that was the same.
	minVerdictDuration, maxVerdictDuration = 20 * time.Second, 80 * time.Second
)

// jitterEstimator finds the part of a link's delay that is no queue of its own, such as that of a radio. Packets stay in
// order, so the samples alone cannot tell. It therefore makes a trial: if the delay holds bulk data back while neither
// household's link is full, it allows that delay, and keeps the allowance only if more data then passes.
// The zero value allows none.
type jitterEstimator struct {
	allowance time.Duration

	epochStart    time.Time
	delays        []time.Duration
	ackedSize     int
	hasOtherLimit bool
	// suspectedDelay and suspectedRate are those of the last epoch if it was held back, and otherwise 0.
	suspectedDelay time.Duration
	suspectedRate  float64
	// remainingEpochCount is positive during a trial, which began with the three base values, whose rates are in bytes per second.
	remainingEpochCount int
	baseRate            float64
	baseRates           householdRates
	baseAllowance       time.Duration
	verdictEnd          time.Time
	verdictDuration     time.Duration
	wasConfirmed        bool
}

// jitterSample is an acknowledgment of bulk data, whose delay includes the allowance.
type jitterSample struct {
	delaySample
	target time.Duration
	// isWindowLimited is set if a window has held the link back although neither household's link is full.
	isWindowLimited bool
	rates           householdRates
}

// householdRates are the recent ones of the two ends of a link, in bytes per second.
type householdRates struct{ uplink, downlink float64 }

func (e *jitterEstimator) addSample(sample jitterSample) (startsTrial bool) {
	if e.epochStart.IsZero() {
		e.epochStart = sample.now
	}
	duration := sample.now.Sub(e.epochStart)
	epochDuration := max(minJitterEpochDuration, jitterEpochRoundCount*sample.baseRoundTrip)
	if e.ackedSize += int(sample.ackedSize); len(e.delays) < maxJitterSampleCount && !sample.isPaused {
		e.delays = append(e.delays, sample.queueDelay)
	}
	if e.hasOtherLimit = e.hasOtherLimit || !sample.isWindowLimited; duration < epochDuration || len(e.delays) < minJitterSampleCount {
		return false
	}
	slices.Sort(e.delays)
	rate, highDelay := float64(e.ackedSize)/duration.Seconds(), e.delays[len(e.delays)*9/10]
	isHeldBack := !e.hasOtherLimit && e.delays[len(e.delays)*3/4] > sample.target+e.allowance && highDelay < maxJitter
	// Jitter delays most blocks, unlike a burst of other traffic.
	isHeldBack = isHeldBack && e.delays[len(e.delays)/3] > highDelay/4
	e.epochStart, e.delays, e.ackedSize, e.hasOtherLimit = sample.now, e.delays[:0], 0, false

	previousDelay, previousRate := e.suspectedDelay, e.suspectedRate
	e.suspectedDelay, e.suspectedRate = 0, 0
	switch {
	case e.remainingEpochCount > 0:
		e.advanceTrial(rate, sample.rates, sample.now)
	case e.allowance > 0 && sample.now.After(e.verdictEnd):
		e.allowance = 0
	case !isHeldBack || (!e.wasConfirmed && sample.now.Before(e.verdictEnd)):
	case previousDelay == 0:
		e.suspectedDelay, e.suspectedRate = highDelay, rate
	default:
		e.baseAllowance, e.baseRate, e.baseRates = e.allowance, max(rate, previousRate), sample.rates
		e.allowance, e.remainingEpochCount = min(highDelay, previousDelay), trialEpochCount
		return true
	}
	return false
}

func (e *jitterEstimator) advanceTrial(rate float64, rates householdRates, now time.Time) {
	// What a link takes from the others of either household is no gain.
	householdGain := min(rates.uplink-e.baseRates.uplink, rates.downlink-e.baseRates.downlink)
	isConfirmed := rate >= minTrialGain*e.baseRate && householdGain >= (rate-e.baseRate)/2
	if e.remainingEpochCount--; !isConfirmed && e.remainingEpochCount > 0 {
		return
	}
	if isConfirmed != e.wasConfirmed {
		e.verdictDuration = 0
	}
	e.verdictDuration = min(max(2*e.verdictDuration, minVerdictDuration), maxVerdictDuration)
	e.remainingEpochCount, e.wasConfirmed, e.verdictEnd = 0, isConfirmed, now.Add(e.verdictDuration)
	if !isConfirmed {
		e.allowance = e.baseAllowance
	}
}
