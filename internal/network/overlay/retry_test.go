package overlay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// dialSimulation runs the selector of device 0. A dial to an unreachable device fails after 3.5 s.
type dialSimulation struct {
	*Selector
	now         time.Time
	isReachable map[claim.DeviceID]bool
	failureTime map[claim.DeviceID]time.Time
	dialTimes   map[claim.DeviceID][]time.Time
}

// newDialSimulation has one project of all devices, and smallProjectCount projects of ten each.
func newDialSimulation(deviceCount, smallProjectCount int) *dialSimulation {
	s := &dialSimulation{
		Selector: NewSelector(newDevice(0)), now: time.Unix(1, 0), isReachable: map[claim.DeviceID]bool{},
		failureTime: map[claim.DeviceID]time.Time{}, dialTimes: map[claim.DeviceID][]time.Time{},
	}
	groups := []Group{{Devices: newSimulation(deviceCount, 0).devices}}
	for index := range smallProjectCount {
		group := Group{Project: claim.ProjectID{byte(1 + index)}}
		for offset := range 10 {
			group.Devices = append(group.Devices, newDevice(1+(7*index+13*offset)%(deviceCount-1)))
		}
		groups = append(groups, group)
	}
	s.SetGroups(groups)
	return s
}

// runFor returns the number of dials.
func (s *dialSimulation) runFor(duration time.Duration) (dialCount int) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(100 * time.Millisecond) {
		maps.DeleteFunc(s.failureTime, func(device claim.DeviceID, failureTime time.Time) bool {
			if s.now.Before(failureTime) {
				return false
			}
			s.FinishDial(device, s.now)
			return true
		})
		for _, device := range s.ComputePlan(s.now).Dials {
			dialCount++
			if s.dialTimes[device] = append(s.dialTimes[device], s.now); s.isReachable[device] {
				s.MarkConnected(device)
				s.FinishDial(device, s.now)
			} else {
				s.failureTime[device] = s.now.Add(3500 * time.Millisecond)
			}
		}
	}
	return dialCount
}

func TestRecentDeviceIsDialedFirstAfterARestart(t *testing.T) {
	before, running := newDialSimulation(600, 0), newDevice(417)
	before.isReachable[running] = true
	before.runFor(2 * time.Minute)
	for _, isRestored := range []bool{false, true} {
		after := newDialSimulation(600, 0)
		if after.isReachable[running] = true; isRestored {
			after.RestoreRecent(before.ListRecent())
		}
		after.runFor(600 * time.Millisecond)
		if actual := len(after.dialTimes[running]) > 0; actual != isRestored {
			t.Errorf("expected a dial within 600 ms: %t, actual %t", isRestored, actual)
		}
	}
}

func TestRecentDevicesAreNotDialedIfTheSuccessorsAnswer(t *testing.T) {
	s := newDialSimulation(600, 0)
	devices := newSimulation(600, 0).devices
	for _, device := range devices {
		s.isReachable[device] = true
	}
	s.RestoreRecent(devices[1:100])
	if actual := s.runFor(time.Minute); actual != RingCount {
		t.Errorf("expected %d dials, actual %d", RingCount, actual)
	}
	if actual := len(s.ListRecent()); actual != MaxRecentCount {
		t.Errorf("expected %d recent devices, actual %d", MaxRecentCount, actual)
	}
}

func TestAbsentDevicesShareABudgetAndEachIsDialedInTime(t *testing.T) {
	s := newDialSimulation(41, 20)
	s.runFor(10 * time.Minute)
	clear(s.dialTimes)
	if actual, limit := s.runFor(time.Hour), 2700; actual > limit {
		t.Errorf("expected at most %d dials in an hour, actual %d", limit, actual)
	}
	if len(s.dialTimes) != 40 {
		t.Fatalf("expected dials to 40 devices, actual %d", len(s.dialTimes))
	}
	for device, times := range s.dialTimes {
		for index := range times[1:] {
			if interval := times[index+1].Sub(times[index]); interval > 80*time.Second {
				t.Fatalf("device %d was not dialed for %v", getIndex(device), interval)
			}
		}
	}
}

func TestSaveOrReturningDeviceExpeditesTheFirstSuccessors(t *testing.T) {
	for name, trigger := range map[string]func(*dialSimulation){
		"save":             func(s *dialSimulation) { s.ExpediteProject(claim.ProjectID{}, s.now) },
		"returning device": func(s *dialSimulation) { s.MarkConnected(newDevice(57)) },
	} {
		s := newDialSimulation(100, 0)
		s.runFor(10 * time.Minute)
		clear(s.dialTimes)
		trigger(s)
		s.runFor(expeditedRetryDelay + 4*time.Second)
		for _, device := range SelectSuccessors(newDevice(0), newSimulation(100, 0).devices[1:]) {
			if actual := len(s.dialTimes[device]); actual != 1 {
				t.Errorf("%s: expected 1 dial of device %d, actual %d", name, getIndex(device), actual)
			}
		}
	}
}

func TestSetGroupsChangesOnlyTheNamedProjects(t *testing.T) {
	selector, first, second := NewSelector(newDevice(0)), claim.ProjectID{1}, claim.ProjectID{2}
	selector.SetGroups([]Group{{Project: first, Devices: []claim.DeviceID{newDevice(1)}}, {Project: second, Devices: []claim.DeviceID{newDevice(2)}}})
	selector.SetGroups([]Group{{Project: second, Devices: []claim.DeviceID{newDevice(3)}}})
	actual := slices.SortedFunc(slices.Values(selector.ComputePlan(time.Unix(1, 0)).Dials), claim.DeviceID.Compare)
	if expected := []claim.DeviceID{newDevice(1), newDevice(3)}; !slices.Equal(expected, actual) {
		t.Errorf("expected dials %v, actual %v", expected, actual)
	}
}

func TestLastNeighborIsRedialedInTimeWhileAllOthersAreOff(t *testing.T) {
	for _, outage := range []time.Duration{8 * time.Second, 5 * time.Minute} {
		s, running := newDialSimulation(600, 0), newDevice(417)
		s.isReachable[running] = true
		s.runFor(5 * time.Minute)
		s.isReachable[running] = false
		s.MarkDisconnected(running, true, s.now)
		s.runFor(outage)
		clear(s.dialTimes)
		if s.runFor(80 * time.Second); len(s.dialTimes[running]) == 0 {
			t.Errorf("expected a dial within 80 s of an outage of %v, actual none", outage)
		}
	}
}
