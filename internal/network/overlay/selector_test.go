package overlay

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// simulation runs one selector for each device on a simulated clock. A dial ends within its step.
type simulation struct {
	devices   []claim.DeviceID
	selectors []*Selector
	sides     []int
	neighbors [][]int
	now       time.Time
}

func newDevice(index int) (device claim.DeviceID) {
	binary.BigEndian.PutUint32(device[:], uint32(index+1))
	return device
}

func getIndex(device claim.DeviceID) int { return int(binary.BigEndian.Uint32(device[:])) - 1 }

func newSimulation(deviceCount, selectorCount int) *simulation {
	s := &simulation{sides: make([]int, deviceCount), now: time.Unix(1, 0)}
	for index := range deviceCount {
		s.devices = append(s.devices, newDevice(index))
	}
	for _, device := range s.devices[:selectorCount] {
		selector := NewSelector(device)
		selector.SetGroups([]Group{{Devices: s.devices}})
		s.selectors = append(s.selectors, selector)
	}
	return s
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(250 * time.Millisecond) {
		s.neighbors = make([][]int, len(s.devices))
		for index, selector := range s.selectors {
			plan := selector.ComputePlan(s.now)
			for _, device := range plan.Dials {
				if s.sides[index] == s.sides[getIndex(device)] {
					selector.MarkConnected(device)
				}
				selector.FinishDial(device, s.now)
			}
			for neighbor := range plan.Neighbors {
				if other := getIndex(neighbor.Device); s.sides[index] != s.sides[other] {
					selector.MarkDisconnected(neighbor.Device, true, s.now)
				} else {
					s.neighbors[index], s.neighbors[other] = append(s.neighbors[index], other), append(s.neighbors[other], index)
				}
			}
		}
	}
}

// measureReach returns the number of devices that origin reaches, and the greatest hop count.
func (s *simulation) measureReach(origin int) (deviceCount, hopCount int) {
	hops := map[int]int{origin: 0}
	for queue := []int{origin}; len(queue) > 0; queue = queue[1:] {
		hopCount = hops[queue[0]]
		for _, other := range s.neighbors[queue[0]] {
			if _, ok := hops[other]; !ok {
				hops[other], queue = hopCount+1, append(queue, other)
			}
		}
	}
	return len(hops), hopCount
}

func TestRingsCloseOnEachSideOfAPartitionAndMergeAfterIt(t *testing.T) {
	s := newSimulation(999, 999)
	s.runFor(time.Second)
	if deviceCount, hopCount := s.measureReach(0); deviceCount != 999 || hopCount > 6 {
		t.Fatalf("reached %d devices in %d hops", deviceCount, hopCount)
	}
	for index := range s.sides {
		s.sides[index] = index % 3
	}
	s.runFor(3 * time.Second)
	for side := range 3 {
		if deviceCount, _ := s.measureReach(side); deviceCount != 333 {
			t.Fatalf("side %d connects %d of 333 devices", side, deviceCount)
		}
	}
	clear(s.sides)
	s.runFor(2 * time.Second)
	if deviceCount, hopCount := s.measureReach(0); deviceCount != 999 || hopCount > 6 {
		t.Fatalf("reached %d devices in %d hops after the heal", deviceCount, hopCount)
	}
	if linkEndCount := len(slices.Concat(s.neighbors...)); linkEndCount > 2*RingCount*999 {
		t.Fatalf("%d link ends remain after the heal", linkEndCount)
	}
}

func TestIsolatedDeviceFindsTheOnlyReachableOne(t *testing.T) {
	s := newSimulation(600, 1)
	s.sides[0], s.sides[417] = 1, 1
	s.runFor(10 * time.Second)
	if expected := []int{417}; !slices.Equal(expected, s.neighbors[0]) {
		t.Fatalf("expected neighbors %v, actual %v", expected, s.neighbors[0])
	}
	if len(s.selectors[0].ListUnreachable()) == 0 {
		t.Fatal("no skipped successor is listed as unreachable")
	}
}

func TestDialsThatNeverEndAreBounded(t *testing.T) {
	s, dialCount := newSimulation(1000, 1), 0
	for step := range 100 {
		dialCount += len(s.selectors[0].ComputePlan(s.now.Add(time.Duration(step) * time.Second)).Dials)
	}
	if dialCount != maxFarDialCount {
		t.Fatalf("expected %d concurrent dials, actual %d", maxFarDialCount, dialCount)
	}
}

func TestLeaseSelectsANeighborUntilItExpires(t *testing.T) {
	selector, now, neighbor := NewSelector(newDevice(0)), time.Unix(1, 0), Neighbor{Device: newDevice(1)}
	selector.AddLease(neighbor, now.Add(time.Minute))
	if actual := selector.ComputePlan(now).Dials; !slices.Equal(actual, []claim.DeviceID{neighbor.Device}) {
		t.Fatalf("unexpected dials %v", actual)
	}
	selector.MarkConnected(neighbor.Device)
	selector.FinishDial(neighbor.Device, now)
	plan := selector.ComputePlan(now)
	if !plan.Neighbors[neighbor] || selector.ComputePlan(plan.NextUpdate).Neighbors[neighbor] {
		t.Fatalf("the lease does not end at NextUpdate in %+v", plan)
	}
}

// On a starved machine every dial is slow, and each further one slows the others.
func TestSlowDialsThatSucceedCauseNoFurtherDials(t *testing.T) {
	const dialDuration = 3 * time.Second
	s := newSimulation(600, 1)
	selector := s.selectors[0]
	countDials := func(group Group, isReachable func(dialIndex int) bool) (dialCount int) {
		selector.SetGroups([]Group{group})
		endTimes, succeeds := map[claim.DeviceID]time.Time{}, map[claim.DeviceID]bool{}
		for end := s.now.Add(10 * time.Second); s.now.Before(end); s.now = s.now.Add(100 * time.Millisecond) {
			for device, endTime := range endTimes {
				if s.now.Equal(endTime) {
					if succeeds[device] {
						selector.MarkConnected(device)
					}
					selector.FinishDial(device, s.now)
				}
			}
			for _, device := range selector.ComputePlan(s.now).Dials {
				endTimes[device], succeeds[device] = s.now.Add(dialDuration), isReachable(dialCount)
				dialCount++
			}
		}
		return dialCount
	}
	countDials(Group{Devices: s.devices[1:200]}, func(int) bool { return true })
	if actual := countDials(Group{Devices: s.devices[200:400]}, func(int) bool { return true }); actual > RingCount {
		t.Fatalf("expected at most %d dials, actual %d", RingCount, actual)
	}
	countDials(Group{Devices: s.devices[400:]}, func(dialIndex int) bool { return dialIndex >= RingCount })
	if len(selector.ComputePlan(s.now).Neighbors) == 0 {
		t.Fatal("expected neighbors behind the unreachable successors")
	}
}
