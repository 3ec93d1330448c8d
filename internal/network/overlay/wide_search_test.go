package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// measureReconnection cuts the first islandSize of 600 devices off, and returns when an edit of the first one has reached
// the others. A dial takes 200 ms, or fails after 3.5 s. The seed changes the devices' positions.
func measureReconnection(seed, islandSize int) time.Duration {
	const step, dialDuration, dialTimeout = 50 * time.Millisecond, 200 * time.Millisecond, 3500 * time.Millisecond
	s := newSimulation(600, 0)
	s.devices = slices.Concat(s.devices[seed*islandSize:], s.devices[:seed*islandSize])
	type dial struct{ source, target int }
	dialEnds, hasEdit, isLinked := map[dial]time.Time{}, map[int]bool{0: true}, map[dial]bool{}
	for _, device := range s.devices[:islandSize] {
		selector := NewSelector(device)
		selector.SetGroups([]Group{{Devices: s.devices}})
		for _, successor := range selector.ComputePlan(s.now).Dials {
			selector.MarkConnected(successor)
			selector.FinishDial(successor, s.now)
			selector.MarkDisconnected(successor, true, s.now)
		}
		s.selectors = append(s.selectors, selector)
	}
	startTime := s.now
	for ; len(hasEdit) < islandSize; s.now = s.now.Add(step) {
		for source, selector := range s.selectors {
			if hasEdit[source] {
				selector.ExpediteProject(claim.ProjectID{}, s.now)
			}
			for target, device := range s.devices {
				if end, isRunning := dialEnds[dial{source, target}]; isRunning && !s.now.Before(end) {
					if delete(dialEnds, dial{source, target}); target < islandSize {
						isLinked[dial{source, target}] = true
						selector.MarkConnected(device)
						s.selectors[target].MarkConnected(s.devices[source])
					}
					selector.FinishDial(device, s.now)
				}
			}
			for _, device := range selector.ComputePlan(s.now).Dials {
				target := slices.Index(s.devices, device)
				if dialEnds[dial{source, target}] = s.now.Add(dialTimeout); target < islandSize {
					dialEnds[dial{source, target}] = s.now.Add(dialDuration)
				}
			}
		}
		for link := range isLinked {
			if hasEdit[link.source] || hasEdit[link.target] {
				hasEdit[link.source], hasEdit[link.target] = true, true
			}
		}
	}
	return s.now.Sub(startTime)
}

// With maxFarDialCount dials at a time, it takes 11 to 36 s.
func TestDevicesThatAreCutOffTogetherFindEachOther(t *testing.T) {
	const maxDuration = 8 * time.Second
	for seed := range 8 {
		if duration := measureReconnection(seed, 5); duration > maxDuration {
			t.Errorf("seed %d: expected at most %v of simulated time, actual %v", seed, maxDuration, duration)
		}
	}
}

func TestSlowDialsDoNotWidenTheSearchAfterASave(t *testing.T) {
	s, dialCount := newSimulation(1000, 1), 0
	for step := range 100 {
		now := s.now.Add(time.Duration(step) * time.Second)
		s.selectors[0].ExpediteProject(claim.ProjectID{}, now)
		dialCount += len(s.selectors[0].ComputePlan(now).Dials)
	}
	if dialCount != maxFarDialCount {
		t.Fatalf("expected %d concurrent dials, actual %d", maxFarDialCount, dialCount)
	}
}
