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
