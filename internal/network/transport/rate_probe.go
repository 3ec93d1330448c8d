package transport

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
)

const (
	// A rate probe uses up to maxRateProbeLinkCount links in turn. With fewer than minRateProbeLinkCount, the mesh has
	// too few households to rank.
	minRateProbeLinkCount, maxRateProbeLinkCount = 3, 3
	// On each link it sends bursts of doubling size, until one takes maxBurstDelay longer than two round trips.
	minBurstSize, maxBurstSize = 128 << 10, 2 << 20
	maxBurstDelay              = 150 * time.Millisecond
	burstTimeout               = 10 * time.Second
	// sufficientRate, in bytes per second, ends a probe, because no edit gains from more.
	sufficientRate = 28 << 20
	// maxRateProbeDelay spreads the probes of a household's devices, of which only the first probingDeviceCount send.
	maxRateProbeDelay  = 5 * time.Second
	probingDeviceCount = 2
)

// listRateProbeLinks returns the direct links outside the LAN on which a burst should pass soonest.
func (t *Transport) listRateProbeLinks() []*Link {
	links := slices.DeleteFunc(t.ListLinks(), func(link *Link) bool {
		return link.uploadLimit != &t.uploadLimit || !link.isDirect() || link.remoteReceiveWindow.Load() > 0
	})
	getCost := func(link *Link) float64 {
		const unknownRate = 6 << 20
		return link.MinRoundTrip().Seconds() + maxBurstSize/float64(cmp.Or(t.GetProfile(link.remote).UploadRate, unknownRate))
	}
	slices.SortFunc(links, func(a, b *Link) int { return cmp.Compare(getCost(a), getCost(b)) })
	return links
}

// needsRateProbe reports whether other devices rank this one, or its bulk data has yielded to a delay. Only a known
// rate shows that such a delay is jitter.
func (t *Transport) needsRateProbe() bool {
	links := t.listRateProbeLinks()
	hasYielded := func(link *Link) bool { return link.contentSenders[ClassBulk].queue.GetStatus().HasYielded }
	return len(links) >= minRateProbeLinkCount || slices.ContainsFunc(links, hasYielded)
}

// probeUploadRate returns a lower bound of the uplink's rate, or the household's if enough of its devices have one.
func (t *Transport) probeUploadRate() (rate int64) {
	if timing.Sleep(t.ctx, rand.N(maxRateProbeDelay)) != nil {
		return 0
	}
	if householdRate, deviceCount := t.book.LookupHouseholdRate(t.GetProfile(t.self).Household); deviceCount >= probingDeviceCount {
		return householdRate
	}
	padding := make([]byte, maxBurstSize)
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
		used, rate = append(used, links[0]), max(rate, links[0].measureBursts(padding))
	}
	return rate
}

// measureBursts returns the highest rate at which a burst passed. Each rate is a lower bound, whatever delays the burst.
func (l *Link) measureBursts(padding []byte) (rate int64) {
	l.requestBulkStream()
	for size := minBurstSize; size <= maxBurstSize; size *= 2 {
		duration, err := l.sendBurst(padding[:size])
		if err != nil {
			break
		}
		// The second term bounds the error of a round trip that was measured under load.
		rate = max(rate, int64(float64(size)/max(duration-l.MinRoundTrip(), duration/3).Seconds()))
		// The first burst includes the opening of the stream and TCP's slow start.
		if size > minBurstSize && duration > 2*l.MinRoundTrip()+maxBurstDelay {
			break
		}
	}
	return rate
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
