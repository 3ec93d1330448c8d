package overlay

import (
	"slices"
	"testing"
	"time"
)

func TestHubsHaveFewLinksAndKeepEveryPartitionConnected(t *testing.T) {
	const deviceCount, hubCount = 7, 3
	s := newSimulation(deviceCount, deviceCount)
	for _, selector := range s.selectors {
		selector.SetHubs(slices.Clone(s.devices[:hubCount]))
		selector.SetGroups([]Group{{Devices: s.devices}})
	}
	for mask := range 1 << deviceCount {
		var sideSizes [2]int
		for index := range s.sides {
			s.sides[index] = mask >> index & 1
			sideSizes[s.sides[index]]++
		}
		s.runFor(80 * time.Second)
		for index, side := range s.sides {
			if actual, _ := s.measureReach(index); actual != sideSizes[side] {
				t.Fatalf("sides %v: expected device %d to reach %d devices, actual %d", s.sides, index, sideSizes[side], actual)
			}
		}
	}
	// The last mask has all devices on one side.
	for hub := range hubCount {
		if others := slices.DeleteFunc(s.neighbors[hub], func(index int) bool { return index < hubCount }); len(others) != 1 {
			t.Errorf("expected hub %d to have one neighbor that is no hub, actual %v", hub, others)
		}
	}
}
