package main

import (
	"fmt"
	"testing"
)

// The run command exits with 1 on any violation, which fails the test.
func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		workload   string
		seed       int
		natPercent string
	}{{"faults", 1, "0"}, {"faults", 2, "0"}, {"faults", 3, "0"}, {"path-races", 1, "0"}, {"features", 1, "0"}, {"faults-uneven", 1, "60"}} {
		t.Run(fmt.Sprint(testCase.workload, "-", testCase.seed), func(t *testing.T) {
			t.Parallel()
			plan := runCluster(t, "", "generate", testCase.workload, "--seed", fmt.Sprint(testCase.seed), "--peers", "8", "--duration", "10")
			actual := decodeConvergedReport(t, runCluster(t, plan, "run", "-", "--nat", testCase.natPercent, "--output", t.ArtifactDir(), "--json"))
			if actual.AcknowledgedCount == 0 || actual.ReadCount == 0 {
				t.Errorf("expected writes and reads, actual:\n%s", actual.FormatSummary())
			}
		})
	}
}

// journal/fault-checks.md has the cause of each of these schedules' failure.
func TestSchedulesThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"wiped-peers-write", "follower-writes-last"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			decodeConvergedReport(t, runCluster(t, "", "run", "testdata/"+name+".jsonl", "--output", t.ArtifactDir(), "--json"))
		})
	}
}

func TestPoolKeepsItsCopiesUnderFaults(t *testing.T) {
	t.Parallel()
	plan := runCluster(t, "", "generate", "pool", "--seed", "1", "--peers", "12", "--duration", "10")
	runCluster(t, plan, "run", "-", "--output", t.ArtifactDir())
}
