package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/report"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const everyOperationPath = "testdata/every-operation.jsonl"

// decodeConvergedReport fails the test unless the run converged and was read back.
func decodeConvergedReport(t *testing.T, text string) (result report.Report) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &result); err != nil {
		t.Fatal(err)
	}
	if result.ContentConvergenceSeconds == report.NeverEnded || result.Audit.FileCount == 0 {
		t.Errorf("expected a converged run, actual:\n%s", result.FormatSummary())
	}
	return result
}

func TestWorkloadsConverge(t *testing.T) {
	t.Parallel()
	for _, workload := range []string{"shoot-week", "hot-folder", "reorganize"} {
		t.Run(workload, func(t *testing.T) {
			t.Parallel()
			plan := runCluster(t, "", "generate", workload, "--seed", "1", "--peers", "12", "--duration", "4")
			result := decodeConvergedReport(t, runCluster(t, plan, "run", "-", "--output", t.TempDir(), "--json"))
			if actual := result.Latencies["small_edit_readable"]; actual.Count == 0 || actual.Max == report.NeverEnded {
				t.Errorf("expected samples that all ended, actual %+v", actual)
			}
		})
	}
}

func TestEveryOperationTakesEffect(t *testing.T) {
	t.Parallel()
	outputDirectory := t.TempDir()
	runCluster(t, "", "run", everyOperationPath, "--output", outputDirectory, "--profile")
	checkEveryOperation(t, filepath.Join(outputDirectory, historyFileName))
	for _, name := range []string{reportFileName, "cpu.pprof", "heap.pprof"} {
		if _, err := os.Stat(filepath.Join(outputDirectory, name)); err != nil {
			t.Error(err)
		}
	}
}

func TestTwoHostsReplayOneSchedule(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		testutil.RequirePrerequisite(t, errors.New("partitions between hosts need root"))
	}
	clustertest.RunIsolated(t, func(t *testing.T) {
		var invite []byte
		var historyPaths []string
		// The runners bound their setup themselves, so the waits for their files end when one of them fails.
		runners, ctx := errgroup.WithContext(t.Context())
		waitForFile := func(historyPath, name string) (data []byte) {
			testutil.RequireNoError(t, launcher.WaitUntil(ctx, func() (err error) {
				data, err = os.ReadFile(filepath.Join(filepath.Dir(historyPath), name))
				return err
			}))
			return data
		}
		for hostIndex := range 2 {
			outputDirectory := t.TempDir()
			command := newClusterCommand(t, "run", everyOperationPath, "--output", outputDirectory, "--hosts", "127.0.0.2,127.0.0.3",
				"--host-index", fmt.Sprint(hostIndex), "--invite", string(invite), "--timeout", "15s")
			command.Stderr = t.Output()
			runners.Go(command.Run)
			historyPaths = append(historyPaths, filepath.Join(outputDirectory, historyFileName))
			invite = waitForFile(historyPaths[0], inviteFileName)
		}
		for _, historyPath := range historyPaths {
			waitForFile(historyPath, readyFileName)
		}
		startTime := time.Now().Add(5*time.Second).AppendFormat(nil, time.RFC3339Nano)
		for _, historyPath := range historyPaths {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(filepath.Dir(historyPath), startFileName), startTime, 0o600))
		}
		if err := runners.Wait(); err != nil {
			t.Error(err)
		}
		checkEveryOperation(t, historyPaths...)
	})
}

func checkEveryOperation(t *testing.T, historyPaths ...string) {
	t.Helper()
	result := decodeConvergedReport(t, runCluster(t, "", append([]string{"check", "--json"}, historyPaths...)...))
	if expected, actual := [2]int{9, 1}, [2]int{result.AcknowledgedCount, result.RejectedCount}; actual != expected {
		t.Errorf("acknowledged and rejected mutations: expected %v, actual %v", expected, actual)
	}
	recorded, err := history.ReadFiles(historyPaths...)
	if err != nil {
		t.Fatal(err)
	}
	findRequest := func(peer int, operation schedule.Operation) *history.Request {
		return recorded.Requests[slices.IndexFunc(recorded.Requests, func(r *history.Request) bool { return r.Peer == peer && r.Operation == operation })]
	}
	if read := findRequest(1, schedule.Read); read.Code != apitype.CodeNotFound {
		t.Errorf("read across the partition: expected not_found, actual %+v", read)
	}
	if read := findRequest(0, schedule.Read); len(read.Children) != 2 || !slices.Equal(read.Entry.Tags, []string{"raw"}) {
		t.Errorf("read of a directory: expected two children and the tag raw, actual %+v", read)
	}
	if put := findRequest(2, schedule.Put); put.Start.Sub(put.Scheduled) < 2*time.Second {
		t.Errorf("put on a killed peer: expected a start after the restart, actual %+v", put)
	}
	if actual := findRequest(1, schedule.Overwrite).Entry.ModTime; time.Since(actual) < 23*time.Hour {
		t.Errorf("mtime on the peer with a clock offset: expected a day ago, actual %s", actual)
	}
}

func TestPeersThatNeverReturn(t *testing.T) {
	t.Parallel()
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot pause a process")
	}
	// The schedule takes a snapshot of peer 3, after which this wrapper fails its restart.
	wrapperPath, err := filepath.Abs("testdata/pmesh-until-snapshot")
	testutil.RequireNoError(t, err)
	var stdout strings.Builder
	command := newClusterCommand(t, "run", "testdata/no-return.jsonl", "--output", t.ArtifactDir(), "--json")
	command.Args = append(command.Args, "--pmesh", wrapperPath)
	command.Env = append(command.Env, "PMESH_TEST_BINARY="+clustertest.BuildBinary(t))
	command.Stdout, command.Stderr = &stdout, t.Output()
	if err := command.Run(); command.ProcessState.ExitCode() != exitFailure {
		t.Errorf("expected exit code 1, actual %v", err)
	}
	var result report.Report
	if err := json.Unmarshal([]byte(stdout.String()), &result); err != nil {
		t.Fatal(err)
	}
	if expected, actual := [3]int{1, 1, 2}, [3]int{result.AcknowledgedCount, result.IndeterminateCount, result.UnsentCount}; actual != expected {
		t.Errorf("acknowledged, indeterminate and unsent mutations: expected %v, actual %v", expected, actual)
	}
	if !slices.ContainsFunc(result.Violations, func(violation report.Violation) bool { return violation.Promise == "crash" }) {
		t.Errorf("expected a crash, actual violations %v", result.Violations)
	}
}
