package workload

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

func generateSchedule(t *testing.T, name string, seed uint64, peerCount int) *schedule.Schedule {
	t.Helper()
	plan, err := Generate(name, Options{Seed: seed, PeerCount: peerCount, Duration: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func checkValue(t *testing.T, name string, expected, actual int, tolerance float64) {
	t.Helper()
	if math.Abs(float64(actual-expected)) > tolerance*float64(expected) {
		t.Errorf("%s: expected %d, actual %d", name, expected, actual)
	}
}

func TestWorkloadsAreValidAndDeterministic(t *testing.T) {
	for _, workload := range ListWorkloads() {
		for _, peerCount := range []int{minPeerCount, 20} {
			plan := generateSchedule(t, workload.Name, 1, peerCount)
			if !reflect.DeepEqual(plan, generateSchedule(t, workload.Name, 1, peerCount)) || reflect.DeepEqual(plan, generateSchedule(t, workload.Name, 2, peerCount)) {
				t.Errorf("%s: the seed does not determine the schedule", workload.Name)
			}
			var encoded bytes.Buffer
			if err := plan.Encode(&encoded); err != nil {
				t.Fatal(err)
			}
			if _, err := schedule.Parse(&encoded); err != nil {
				t.Errorf("%s with %d peers: %v", workload.Name, peerCount, err)
			}
		}
	}
}

func TestShootWeekHasItsNominalShape(t *testing.T) {
	plan := generateSchedule(t, "shoot-week", 1, fullPeerCount)
	subscribers := plan.ListSubscribers()
	checkValue(t, "projects", 201, len(plan.Projects), 0)
	checkValue(t, "keepers of the first project", 202, len(subscribers["edit-001"].Keepers), 0.01)
	checkValue(t, "keepers of the announcements", 1000, len(subscribers["announcements"].Keepers), 0)

	var editCount, copiedChunks int
	var newChunks [2]int
	var faults schedule.FaultState
	for index, step := range plan.Steps {
		faults.ApplyStep(step)
		switch {
		case strings.HasPrefix(step.Project, "edit-") && !step.IsSetup():
			editCount++
		case strings.HasPrefix(step.Path, "clip-"):
			newChunks[int(step.TimeMS)/footagePeriodMS%2] += int(step.Size / chunkSize)
		case strings.HasPrefix(step.Path, "copy-"):
			copiedChunks += int(step.Size / chunkSize)
		case step.Project == "announcements" && plan.Steps[index+1].TimeMS > step.TimeMS:
			downCount := fullPeerCount - len(faults.FilterRunning(subscribers[step.Project].Keepers))
			checkValue(t, "unavailable peers", 100, downCount+len(faults.Groups), 0)
		}
	}
	checkValue(t, "small edits", 3000, editCount, 0)
	checkValue(t, "chunks/s in the low periods", 1000, newChunks[0]/30, 0.2)
	checkValue(t, "chunks/s in the high periods", 5000, newChunks[1]/30, 0.05)
	checkValue(t, "copied chunks/s", 300, copiedChunks/60, 0.1)
}

func TestHotFolderHasItsNominalShape(t *testing.T) {
	plan := generateSchedule(t, "hot-folder", 1, fullPeerCount)
	counts := map[schedule.Operation]int{}
	for _, step := range plan.Steps {
		counts[step.Operation] += max(1, len(step.Groups))
	}
	checkValue(t, "keepers", 300, len(plan.ListSubscribers()[hotProject].Keepers), 0)
	checkValue(t, "mutations", 50000, counts[schedule.Tag]+counts[schedule.Untag]+counts[schedule.Put]+counts[schedule.Delete], 0.001)
	checkValue(t, "tag changes", 40000, counts[schedule.Tag]+counts[schedule.Untag], 0.01)
	checkValue(t, "cut-off peers", 100, counts[schedule.Partition], 0)
	checkValue(t, "wrong clocks", 75, len(slices.DeleteFunc(plan.Peers, func(peer schedule.Peer) bool { return peer.ClockOffsetMS == 0 })), 0)
}

func TestSplitHotFolderHasOneCutOffGroup(t *testing.T) {
	steps := generateSchedule(t, "hot-folder-split", 1, fullPeerCount).Steps
	groups := steps[slices.IndexFunc(steps, func(step schedule.Step) bool { return step.Operation == schedule.Partition })].Groups
	checkValue(t, "groups", 1, len(groups), 0)
	checkValue(t, "cut-off peers", 100, len(groups[0]), 0)
}

func TestFaultsHasEveryOperation(t *testing.T) {
	for _, peerCount := range []int{20, fullPeerCount} {
		plan := generateSchedule(t, "faults", 1, peerCount)
		for _, expected := range []schedule.Operation{
			schedule.Put, schedule.Tag, schedule.Untag, schedule.Move, schedule.Delete, schedule.Read, schedule.Kill, schedule.Restart,
			schedule.Pause, schedule.Resume, schedule.WipeDisk, schedule.SnapshotDisk, schedule.RestoreDisk, schedule.Partition, schedule.Heal,
		} {
			if !slices.ContainsFunc(plan.Steps, func(step schedule.Step) bool { return step.Operation == expected }) {
				t.Errorf("%d peers: expected a step with the operation %s", peerCount, expected)
			}
		}
	}
}
