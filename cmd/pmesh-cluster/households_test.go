package main

import (
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/report"
)

// The run command exits with 1 on any violation, which fails the test.
func TestHouseholdsGetTheirEditsAndFootage(t *testing.T) {
	t.Parallel()
	plan := runCluster(t, "", "generate", "households", "--seed", "1", "--peers", "21", "--duration", "10", "--document-rate", "0.5")
	result := decodeConvergedReport(t, runCluster(t, plan, "run", "-", "--output", t.ArtifactDir(), "--json"))
	for _, name := range []string{"edit", "clip_first_copy", "clip_on_three_hosts"} {
		if actual := result.Households.FindPhase(name).Measured; actual.Count == 0 || actual.P50 == report.NeverEnded {
			t.Errorf("%s: expected samples that ended, actual:\n%s", name, result.FormatSummary())
		}
	}
	if clips := result.Households.FindPhase("clip_first_copy"); clips.Measured.Max < clips.Limit.Max || result.Households.LinkBytesPerUsefulByte < 1 {
		t.Errorf("expected all bytes to pass the emulated links, actual:\n%s", result.FormatSummary())
	}
}

func TestFlagsThatDoNotFitTheScheduleAreRefused(t *testing.T) {
	t.Parallel()
	plans := map[string]string{}
	for _, workload := range []string{"households", "faults"} {
		plans[workload] = runCluster(t, "", "generate", workload, "--duration", "1")
	}
	for _, testCase := range []struct{ workload, flags, expected string }{
		{"households", "--loss 100", "--loss is 100"},
		{"households", "--mixed-network", "excludes --mixed-network"},
		{"households", "--hosts 127.0.0.1", "one for each of the 5 households"},
		{"faults", "--loss 5", "need a schedule with households"},
	} {
		command := newClusterCommand(t, append([]string{"run", "-", "--output", t.TempDir()}, strings.Fields(testCase.flags)...)...)
		command.Stdin = strings.NewReader(plans[testCase.workload])
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != exitUsage || !strings.Contains(string(output), testCase.expected) {
			t.Errorf("%s: expected exit code 2 and %q, actual %s and %q", testCase.flags, testCase.expected, command.ProcessState, output)
		}
	}
}
