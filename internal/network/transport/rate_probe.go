package transport

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
)

const (
	// A rate probe sends rateProbeSize bytes of padding on each of up to maxRateProbeLinkCount links, for at most
	// rateProbeDuration. With fewer than minRateProbeLinkCount links, the mesh has too few households to rank.
	rateProbeSize                                = 1 << 20
	minRateProbeLinkCount, maxRateProbeLinkCount = 3, 4
	rateProbeDuration                            = 3 * time.Second
	// maxRateProbeDelay spreads the probes of a household's devices, so that most take the result of the first.
	maxRateProbeDelay = 4 * time.Second
)

// listRateProbeLinks returns the direct links outside the LAN on which a window grows fastest and furthest.
func (t *Transport) listRateProbeLinks() []*Link {
	links := slices.DeleteFunc(t.ListLinks(), func(link *Link) bool {
		return !link.IsSlow() || !link.isDirect() || link.remoteReceiveWindow.Load() > 0
	})
	getCost := func(link *Link) float64 {
		const unknownRate = 8 << 20
		return link.MinRoundTrip().Seconds() + rateProbeSize/float64(cmp.Or(t.GetProfile(link.remote).UploadRate, unknownRate))
	}
	slices.SortFunc(links, func(a, b *Link) int { return cmp.Compare(getCost(a), getCost(b)) })
	return links[:min(len(links), maxRateProbeLinkCount)]
}

// probeUploadRate loads the uplink with padding of the lowest priority, so that the scheduler measures its rate. It
// sends nothing if another device of the household has announced a rate, and returns that.
func (t *Transport) probeUploadRate() (householdRate int64) {
	if timing.Sleep(t.ctx, rand.N(maxRateProbeDelay)) != nil {
		return 0
	}
	for _, device := range t.book.ListHousehold(t.GetProfile(t.self).Household) {
		householdRate = max(householdRate, t.GetProfile(device).UploadRate)
	}
	if householdRate > 0 {
		return householdRate
	}
	padding := make([]byte, rateProbeSize)
	for _, link := range t.listRateProbeLinks() {
		message := &uplink.Message{Data: padding, IsPadding: true, Priority: Priority{Class: ClassBulk, Size: 1 << 40}, OnDone: func(bool) {}}
		link.requestBulkStream()
		link.contentSenders[ClassBulk].queue.Enqueue(message)
		defer link.contentSenders[ClassBulk].queue.Cancel(message)
	}
	_ = timing.Sleep(t.ctx, rateProbeDuration) // The result is unused once the transport has closed.
	return 0
}
