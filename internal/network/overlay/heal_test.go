package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

func TestHealCancelsAWideSearchAndDialsOnlyTheFirstSuccessors(t *testing.T) {
	s := newSimulation(600, 1)
	selector := s.selectors[0]
	s.runFor(time.Second)
	successors := SelectSuccessors(s.devices[0], s.devices[1:])
	for _, device := range successors {
		selector.MarkDisconnected(device, true, s.now)
	}
	var pending []claim.DeviceID
	for range 50 {
		s.now = s.now.Add(100 * time.Millisecond)
		pending = append(pending, selector.ComputePlan(s.now).Dials...)
	}
	farDevice := pending[len(pending)/2]
	selector.MarkConnected(farDevice)
	selector.FinishDial(farDevice, s.now)

	canceled := selector.ComputePlan(s.now).CanceledDials
	if len(pending) < maxFarDialCount || len(canceled) != len(pending)-1 {
		t.Fatalf("expected all other dials of a wide search to be canceled, actual %d of %d", len(canceled), len(pending))
	}
	for _, device := range canceled {
		selector.FinishDial(device, s.now)
	}
	plan := selector.ComputePlan(s.now)
	if len(plan.Dials) != len(successors) || slices.ContainsFunc(plan.Dials, func(device claim.DeviceID) bool { return !slices.Contains(successors, device) }) {
		t.Fatalf("expected dials to %v, actual %v", successors, plan.Dials)
	}
	if later := selector.ComputePlan(s.now.Add(restartLead)); len(later.Dials) == 0 || len(later.CanceledDials) > 0 {
		t.Fatalf("expected the search to widen again, actual %+v", later)
	}
}

func TestBatchOfAddressRecordsCausesOneDialForEachRing(t *testing.T) {
	s := newSimulation(200, 1)
	for index := 1; index < 197; index++ {
		s.sides[index] = 1 // The address is unknown.
	}
	s.runFor(5 * time.Second)
	selector := s.selectors[0]
	for _, device := range s.devices[1:] {
		selector.HintReachable(device)
	}
	dials := selector.ComputePlan(s.now).Dials
	dials = append(dials, selector.ComputePlan(s.now.Add(slowDialDelay/2)).Dials...)
	expected := SelectSuccessors(s.devices[0], s.devices[1:197])
	slices.SortFunc(dials, claim.DeviceID.Compare)
	slices.SortFunc(expected, claim.DeviceID.Compare)
	if !slices.Equal(expected, dials) {
		t.Errorf("expected dials of %v, actual %v", expected, dials)
	}
	if later := selector.ComputePlan(s.now.Add(slowDialDelay)).Dials; len(later) == 0 || len(later) > RingCount {
		t.Errorf("after slowDialDelay: expected up to %d further dials, actual %d", RingCount, len(later))
	}
}
