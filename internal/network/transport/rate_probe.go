package transport

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
)

const (
	// A rate probe uses up to maxRateProbeLinkCount links in turn. With fewer than minRateProbeLinkCount, the mesh has
	// too few households to rank.
	minRateProbeLinkCount, maxRateProbeLinkCount = 3, 3
	// On each link it sends bursts of doubling size, until one takes maxBurstDelay longer than two round trips.
	minBurstSize, maxBurstSize = 128 << 10, 2 << 20
	maxBurstDelay              = 150 * time.Millisecond
	// The result exceeds the rate of the largest burst, which loses packets in a short buffer, by at most maxBurstGain.
	maxBurstGain = 1.25
	burstTimeout = 10 * time.Second
	// sufficientRate, in bytes per second, ends a probe, because no edit gains from more.
	sufficientRate = 28 << 20
	// The first maxTurnCount devices of a household take turns of turnDuration, until probingDeviceCount have probed.
	turnDuration                     = 6 * time.Second
	maxTurnCount, probingDeviceCount = 6, 2
	// A probe is repeated up to maxRepeatCount times: after once to twice firstRepeatDelay, and then four times as late.
	maxRepeatCount, firstRepeatDelay = 3, 8 * time.Second
)

// listRateProbeLinks returns the direct links outside the LAN on which a burst should pass soonest.
func (t *Transport) listRateProbeLinks() []*Link {
	links := slices.DeleteFunc(t.ListLinks(), func(link *Link) bool {
		return link.uploadLimit != &t.uploadLimit || !link.isDirect() || link.remoteReceiveWindow.Load() > 0 || link.isInOwnHousehold()
	})
	getCost := func(link *Link) float64 {
		const unknownRate = 6 << 20
		return link.MinRoundTrip().Seconds() + maxBurstSize/float64(cmp.Or(t.GetProfile(link.remote).DownloadRate, unknownRate))
	}
	slices.SortFunc(links, func(a, b *Link) int { return cmp.Compare(getCost(a), getCost(b)) })
	return links
}

// needsRateProbe reports whether other devices rank this one, or its bulk data has yielded to a delay. Only a known
// rate shows that such a delay is jitter.
func (t *Transport) needsRateProbe() bool {
	if t.hasEnoughProbers() {
		return false
	}
	links := t.listRateProbeLinks()
	hasYielded := func(link *Link) bool { return link.contentSenders[ClassBulk].queue.GetStatus().HasYielded }
	return len(links) >= minRateProbeLinkCount || slices.ContainsFunc(links, hasYielded)
}

// rateProber times bursts of padding. Each result is only a lower bound, since the receiver or a busy moment may have
// been the limit. So it repeats the probe until a faster receiver has confirmed the rate. Only the sweeper uses it.
type rateProber struct {
	// rate is the highest result in bytes per second, or 0.
	rate        int64
	repeatCount int
	// repeatTime is zero unless a repetition is due from then on.
	repeatTime time.Time
	// results is not nil while a probe runs.
	results chan probeResult
}

type probeResult struct {
	// rate is 0 if other devices of the household have probed meanwhile.
	rate int64
	// receiverRate is the announced download rate of the receiver of a repetition.
	receiverRate int64
}

// advanceProbe takes a result, or starts a probe if one is due. own is the device's profile, and household has the
// highest rates of its household.
func (p *rateProber) advanceProbe(t *Transport, own, household Profile) {
	select {
	case result := <-p.results:
		p.recordResult(result, household.UploadRate, time.Now())
	default:
	}
	isKnown := own.UploadRate > 0 || p.rate > 0 || t.uploadLimit.getRate() > 0
	switch {
	case p.results != nil || own.Household == 0:
	case !isKnown && t.needsRateProbe():
		p.startProbe(t, t.runFirstProbe)
	case !p.repeatTime.IsZero() && time.Now().After(p.repeatTime) && household.UploadRate < sufficientRate:
		if link := t.selectRepeatLink(household.UploadRate); link != nil {
			p.repeatCount++
			p.startProbe(t, func() probeResult {
				return probeResult{rate: link.measureBursts(), receiverRate: t.GetProfile(link.remote).DownloadRate}
			})
		}
	}
}

func (p *rateProber) startProbe(t *Transport, probe func() probeResult) {
	results := make(chan probeResult, 1)
	p.results = results
	t.tasks.Go(func() {
		results <- probe()
		t.sweeper.requestSweep()
	})
}

func (p *rateProber) recordResult(result probeResult, announcedRate int64, now time.Time) {
	p.results, p.repeatTime, p.rate = nil, time.Time{}, max(p.rate, result.rate)
	isConfirmed := result.receiverRate > announcedRate && result.rate > 0 && raiseRate(announcedRate, result.rate, uploadHysteresis) == announcedRate
	if p.rate > 0 && !isConfirmed && p.repeatCount < maxRepeatCount {
		delay := firstRepeatDelay << (2 * p.repeatCount)
		p.repeatTime = now.Add(delay + rand.N(delay))
	}
}

// selectRepeatLink returns a link whose receiver announces at least rate, or nil. It spreads the probes over the fastest.
func (t *Transport) selectRepeatLink(rate int64) *Link {
	links := t.listRateProbeLinks()
	for _, minRate := range []int64{sufficientRate, rate + 1, rate} {
		suitable := slices.DeleteFunc(slices.Clone(links), func(link *Link) bool { return t.GetProfile(link.remote).DownloadRate < minRate })
		if len(suitable) > 0 {
			return suitable[rand.N(min(len(suitable), maxRateProbeLinkCount))]
		}
	}
	return nil
}

func (t *Transport) hasEnoughProbers() bool {
	return t.book.CountAnnouncedRates(t.GetProfile(t.self).Household) >= probingDeviceCount
}

// waitForProbeTurn orders the household's devices by their ids. It learns of further ones while it waits.
func (t *Transport) waitForProbeTurn() error {
	err := timing.Sleep(t.ctx, rand.N(turnDuration/3))
	for turn := 0; err == nil && turn < maxTurnCount; turn++ {
		earlier := slices.DeleteFunc(t.listHouseholdMembers(), func(device claim.DeviceID) bool { return device.Compare(t.self) > 0 })
		if len(earlier) <= turn {
			break
		}
		err = timing.Sleep(t.ctx, turnDuration)
	}
	return err
}

// runFirstProbe tries links to several households in turn.
func (t *Transport) runFirstProbe() probeResult {
	if t.waitForProbeTurn() != nil || t.hasEnoughProbers() {
		return probeResult{}
	}
	rate := int64(minAnnouncedRate)
	var used []*Link
	for len(used) < maxRateProbeLinkCount && rate < sufficientRate {
		links := slices.DeleteFunc(t.listRateProbeLinks(), func(link *Link) bool {
			household := t.GetProfile(link.remote).Household
			return slices.ContainsFunc(used, func(other *Link) bool {
				return other == link || (household != 0 && household == t.GetProfile(other.remote).Household)
			})
		})
		if len(links) == 0 {
			break
		}
		used, rate = append(used, links[0]), max(rate, links[0].measureBursts())
	}
	return probeResult{rate: rate}
}

func (l *Link) measureBursts() int64 {
	l.requestBulkStream()
	padding := make([]byte, maxBurstSize)
	var durations []time.Duration
	rate := measureSustainedRate(l.MinRoundTrip(), func(size int) (time.Duration, error) {
		duration, err := l.sendBurst(padding[:size])
		durations = append(durations, duration.Round(time.Millisecond))
		return duration, err
	})
	l.transport.options.Logger.Debug("rate probe", "device", l.remote, "rate", rate, "round_trip", l.MinRoundTrip(), "durations", durations)
	return rate
}

// measureSustainedRate returns the rate of the fastest burst, unless the largest one was much slower: a shaper lets small
// bursts pass at the rate of the cable. sendBurst returns the time until size bytes are acknowledged.
func measureSustainedRate(roundTrip time.Duration, sendBurst func(size int) (time.Duration, error)) int64 {
	var highestRate, largestBurstRate float64
	hasRetried := false
	for size := minBurstSize; size <= maxBurstSize; {
		duration, err := sendBurst(size)
		if err != nil {
			break
		}
		// The second term bounds the error of a round trip that was measured under load.
		rate := float64(size) / max(duration-roundTrip, duration/3).Seconds()
		isRising := size == maxBurstSize && rate > 1.5*highestRate // TCP's slow start was the limit.
		highestRate, largestBurstRate = max(highestRate, rate), max(largestBurstRate, rate)
		// The first burst includes the opening of the stream and TCP's slow start.
		isLast := size == maxBurstSize || (size > minBurstSize && duration > 2*roundTrip+maxBurstDelay)
		switch {
		case !isLast:
			size, largestBurstRate = 2*size, 0
		case !hasRetried && (highestRate > 2*rate || (isRising && rate < sufficientRate)): // Neither a stall nor that recurs.
			hasRetried = true
		default:
			return int64(min(highestRate, maxBurstGain*largestBurstRate))
		}
	}
	return int64(min(highestRate, maxBurstGain*largestBurstRate))
}

// sendBurst returns the time until padding is acknowledged.
func (l *Link) sendBurst(padding []byte) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(l.ctx, burstTimeout)
	defer cancel()
	startTime, acked, queue := time.Now(), make(chan struct{}), l.contentSenders[ClassBulk].queue
	message := &uplink.Message{Data: padding, PaddingAcked: acked, Priority: Priority{Class: ClassBulk, Start: l.openTime}, OnDone: func(bool) {}}
	queue.Enqueue(message)
	defer queue.Cancel(message)
	err := waitForSignal(ctx, acked)
	return time.Since(startTime), err
}
