package overlay

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRingWaitsForAsLongAsMostDialsTake(t *testing.T) {
	const millisecond = time.Millisecond
	var samples dialSamples
	now := time.Unix(1, 0)
	for _, duration := range []time.Duration{60, 640, 300, 620, 60, 640, 9000, 60} {
		samples.addSample(duration*millisecond, now)
	}
	for _, age := range []time.Duration{0, time.Hour} {
		if expected, actual := 800*millisecond, samples.computeSlowDialDelay(now.Add(age)); actual != expected {
			t.Errorf("after %s: expected a delay of %s, actual %s", age, expected, actual)
		}
	}
}

func TestLeasesShareOneDialWhileDialsAreSlow(t *testing.T) {
	for duration, expectedCount := range map[time.Duration]int{600 * time.Millisecond: 20, 3 * time.Second: maxCongestedDialCount} {
		selector, now := NewSelector(newDevice(0)), time.Unix(1, 0)
		addLeases := func(firstIndex, count int) Plan {
			for index := range count {
				selector.AddLease(Neighbor{Device: newDevice(firstIndex + index)}, now.Add(time.Hour))
			}
			return selector.ComputePlan(now)
		}
		finishDials := func(plan Plan) {
			now = now.Add(duration)
			for _, device := range plan.Dials {
				selector.MarkConnected(device)
				selector.FinishDial(device, now)
			}
		}
		finishDials(addLeases(1, overloadSampleCount))
		plan := addLeases(10, 20)
		testutil.RequireIdentical(t, "dials of leases", expectedCount, len(plan.Dials))
		selector.SetGroups([]Group{{Devices: []claim.DeviceID{newDevice(50)}}})
		testutil.RequireIdentical(t, "further dials, for the ring", 1, len(selector.ComputePlan(now).Dials))

		duration = time.Millisecond
		for dialCount := len(plan.Dials); dialCount < 20; dialCount += len(plan.Dials) {
			finishDials(plan)
			plan = selector.ComputePlan(now)
			testutil.RequireIdentical(t, "a lease is dialed once the last dial has ended", true, len(plan.Dials) > 0)
		}
		testutil.RequireIdentical(t, "congested after fast dials", false, selector.dialSamples.isCongested(now))
	}
}
