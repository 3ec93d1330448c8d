package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const singlePutSchedule = `{"duration_ms":0,"chunk_size":4096,"projects":["film"],"peers":[{"peer":0,"keeps":"all"}]}
{"time_ms":100,"operation":"put","peer":0,"project":"film","path":"cut.xml","size":9,"content_seed":1}`

// The duration of the setup is unknown, so the test doubles the delay until it suffices. Each earlier run must be refused.
func TestLoadStartsAtStartTime(t *testing.T) {
	t.Parallel()
	clustertest.RunIsolated(t, func(t *testing.T) {
		outputDirectory := t.TempDir()
		for delay := 50 * time.Millisecond; delay < time.Minute; delay *= 2 {
			startTime := time.Now().Add(delay).In(time.FixedZone("", 2*3600))
			command := newClusterCommand(t, "run", "-", "--output", outputDirectory, "--hosts", "127.0.0.1", "--timeout", "1s",
				"--start-time", startTime.Format(time.RFC3339Nano))
			command.Stdin = strings.NewReader(singlePutSchedule)
			output, err := command.CombinedOutput()
			if err == nil {
				checkLoadStart(t, filepath.Join(outputDirectory, historyFileName), history.ConvertTime(startTime))
				return
			}
			if !regexp.MustCompile(`--start-time \S+ is in the past|setup ended \S+ after the start time`).Match(output) {
				t.Fatalf("expected a refusal of the start time, actual %v:\n%s", err, output)
			}
		}
		t.Fatal("every start time was refused")
	})
}

func TestCoordinatorStartsTwoHostsTogether(t *testing.T) {
	t.Parallel()
	clustertest.RunIsolated(t, func(t *testing.T) {
		const plan = `{"duration_ms":100,"chunk_size":4096,"projects":["film"],"peers":[{"peer":0,"keeps":"all"},{"peer":1,"keeps":"all"}]}`
		var runs errgroup.Group
		outputDirectories := []string{t.TempDir(), t.TempDir()}
		for hostIndex, outputDirectory := range outputDirectories {
			command := newClusterCommand(t, "run", "-", "--output", outputDirectory, "--hosts", "127.0.0.2,127.0.0.3",
				"--host-index", strconv.Itoa(hostIndex), "--coordinator-port", "9001", "--timeout", "1s")
			command.Stdin, command.Stderr = strings.NewReader(plan), t.Output()
			runs.Go(command.Run)
		}
		testutil.RequireNoError(t, runs.Wait())
		var startTimes []history.Time
		for _, outputDirectory := range outputDirectories {
			recorded, err := history.ReadFiles(filepath.Join(outputDirectory, historyFileName))
			testutil.RequireNoError(t, err)
			startTimes = append(startTimes, recorded.GetPhaseStart(history.PhaseLoad))
		}
		testutil.RequireIdentical(t, "start of the load", startTimes[0], startTimes[1])
	})
}

func checkLoadStart(t *testing.T, historyPath string, expected history.Time) {
	t.Helper()
	recorded, err := history.ReadFiles(historyPath)
	testutil.RequireNoError(t, err)
	testutil.RequireIdentical(t, "start of the load", expected, recorded.GetPhaseStart(history.PhaseLoad))
	testutil.RequireIdentical(t, "the setup precedes the load", true, recorded.GetPhaseStart(history.PhaseSetup) <= expected)
	put := recorded.Requests[0]
	testutil.RequireIdentical(t, "scheduled time of the put", expected.Add(100*time.Millisecond), put.Scheduled)
	testutil.RequireIdentical(t, "the put follows the start time", true, put.Start >= expected)
}

func TestFilesOfAnEarlierRunAreRemoved(t *testing.T) {
	outputDirectory := t.TempDir()
	for _, name := range []string{readyFileName, inviteFileName} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(outputDirectory, name), nil, 0o600))
	}
	var output strings.Builder
	arguments := []string{"run", everyOperationPath, "--output", outputDirectory, "--hosts", "127.0.0.1", "--pmesh", filepath.Join(outputDirectory, "absent")}
	testutil.RequireEqual(t, exitFailure, executeCommand(t.Context(), arguments, &output, &output))
	testutil.RequireContains(t, output.String(), "find the pmesh binary")
	entries, err := os.ReadDir(outputDirectory)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, len(entries))
}
