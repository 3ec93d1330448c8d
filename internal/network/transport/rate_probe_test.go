package transport

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// shapedPath is a token bucket, which refills between bursts.
type shapedPath struct {
	bytesPerSecond, bucketSize float64
	roundTrip                  time.Duration
	// The burst with stalledIndex, counted from 1, takes a second longer.
	stalledIndex, burstCount int
}

func (p *shapedPath) sendBurst(size int) (time.Duration, error) {
	duration := p.roundTrip + time.Duration(max(float64(size)-p.bucketSize, 0)/p.bytesPerSecond*float64(time.Second))
	if p.burstCount++; p.burstCount == p.stalledIndex {
		duration += time.Second
	}
	return duration, nil
}

func TestRateProbeFindsTheClassOfALink(t *testing.T) {
	const near, far = 20 * time.Millisecond, 150 * time.Millisecond
	cases := map[string]struct {
		path         shapedPath
		expectedRate int64
	}{
		"20 Mbit/s":                 {shapedPath{bytesPerSecond: 2.4e6, roundTrip: near}, 2 << 20},
		"20 Mbit/s, far":            {shapedPath{bytesPerSecond: 2.4e6, roundTrip: far}, 2 << 20},
		"20 Mbit/s behind a shaper": {shapedPath{bytesPerSecond: 2.4e6, bucketSize: 256 << 10, roundTrip: near}, 4 << 20},
		"100 Mbit/s":                {shapedPath{bytesPerSecond: 12e6, roundTrip: near}, 8 << 20},
		"100 Mbit/s with a stall":   {shapedPath{bytesPerSecond: 12e6, roundTrip: near, stalledIndex: 2}, 8 << 20},
		"500 Mbit/s, far":           {shapedPath{bytesPerSecond: 60e6, roundTrip: far}, 32 << 20},
		"500 Mbit/s, a late stall":  {shapedPath{bytesPerSecond: 55e6, roundTrip: near, stalledIndex: 5}, 32 << 20},
	}
	for name, c := range cases {
		rate := measureSustainedRate(c.path.roundTrip, c.path.sendBurst)
		testutil.RequireIdentical(t, name, c.expectedRate, raiseRate(0, rate, uploadHysteresis))
	}
}

func TestRateProbeIsRepeatedUntilAFasterReceiverConfirmsIt(t *testing.T) {
	const announcedRate = 2 << 20
	cases := map[string]struct {
		result      probeResult
		repeatCount int
		isRepeated  bool
	}{
		"first probe":      {probeResult{rate: 2.3e6}, 0, true},
		"equal receiver":   {probeResult{rate: 2.3e6, receiverRate: announcedRate}, 1, true},
		"faster receiver":  {probeResult{rate: 2.3e6, receiverRate: 8 << 20}, 1, false},
		"a higher rate":    {probeResult{rate: 11e6, receiverRate: 8 << 20}, 1, true},
		"last repetition":  {probeResult{rate: 2.3e6, receiverRate: announcedRate}, maxRepeatCount, false},
		"others have done": {probeResult{}, 0, false},
	}
	for name, c := range cases {
		prober := rateProber{repeatCount: c.repeatCount}
		prober.recordResult(c.result, announcedRate, time.Now())
		testutil.RequireIdentical(t, name, c.isRepeated, !prober.repeatTime.IsZero())
	}
}
