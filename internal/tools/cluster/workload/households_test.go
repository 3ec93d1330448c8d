package workload

import (
	"reflect"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestHouseholdsHasItsNominalShape(t *testing.T) {
	plan, err := Generate(householdsName, Options{Seed: 1, PeerCount: nominalPeerCount})
	testutil.RequireNoError(t, err)
	subscribers := plan.ListSubscribers()
	checkValue(t, "households", 140, len(plan.Households), 0)
	checkValue(t, "projects", 61, len(plan.Projects), 0)
	checkValue(t, "largest crew", 60, len(subscribers["film-01"].Keepers)+len(subscribers["film-01"].Followers), 0)

	var editCount, sampleCount, footageMB, downCount int
	var faults schedule.FaultState
	for _, step := range plan.Steps {
		faults.ApplyStep(step)
		switch {
		case step.Operation.HasContent() && faults.IsDown(step.Peer):
			t.Fatalf("peer %d writes at %v ms while it is down", step.Peer, step.TimeMS)
		case step.Operation == schedule.Overwrite:
			editCount, sampleCount = editCount+1, sampleCount+len(subscribers[step.Project].Keepers)-1
		case step.Size > schedule.MaxEditSize:
			footageMB += int(step.Size / 1e6)
		case step.Operation == schedule.Partition:
			downCount = nominalPeerCount - len(faults.FilterRunning(subscribers[membersProject].Keepers))
		}
	}
	checkValue(t, "edits", 6000, editCount, 0.02)
	checkValue(t, "pairs of an edit and a keeper", 170_000, sampleCount, 0.1)
	checkValue(t, "MB of footage", 10_800, footageMB, 0.02)
	checkValue(t, "laptops that are down at half time", 100, downCount, 0.25)
	if len(faults.Groups) != 1 || len(faults.FilterRunning(faults.Groups[0])) > 0 {
		t.Errorf("expected one household that is cut off and down, actual groups %v", faults.Groups)
	}
}

func TestHouseholdOptionsChangeOnlyTheirOwnSteps(t *testing.T) {
	generate := func(options HouseholdOptions) *schedule.Schedule {
		plan, err := Generate(householdsName, Options{Seed: 1, PeerCount: 150, Households: options})
		testutil.RequireNoError(t, err)
		return plan
	}
	expected, actual := generate(HouseholdOptions{}), generate(HouseholdOptions{DocumentRate: 1, SlowDownloadMbit: 100})
	readCount := 0
	actual.Steps = slices.DeleteFunc(actual.Steps, func(step schedule.Step) bool {
		if step.Operation == schedule.Read && slices.Contains(actual.Peers[step.Peer].Follows, step.Project) {
			readCount++
			return true
		}
		return step.Operation == schedule.Overwrite && step.Size >= 1e6
	})
	if readCount == 0 || !reflect.DeepEqual(expected.Steps, actual.Steps) {
		t.Errorf("expected the default steps beside documents and followers' reads, actual %d other steps and %d reads", len(actual.Steps), readCount)
	}
	if slices.ContainsFunc(actual.Households, func(household schedule.Household) bool { return household.DownloadMbit < 100 }) {
		t.Errorf("expected downlinks of at least 100 Mbit/s, actual %v", actual.Households)
	}
}
