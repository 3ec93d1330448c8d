package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/report"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/workload"
)

const (
	workloadPeerCount    = 1000
	oneProjectPeerCount  = 50
	cooperativePeerCount = 60
	minWorkloadPeers     = 5
)

func listWorkloadBenchmarks() []Benchmark {
	return []Benchmark{
		{Name: "shoot-week", Targets: []string{"T1", "T2", "T12", "T13"}, Description: "the main job at 1,000 peers", Pmesh: measureShootWeek},
		{Name: "mass-kill", Targets: []string{"T1"}, Description: "the main job while 20% of the peers die at once", Pmesh: measureMassKill},
		{Name: "three-way", Targets: []string{"T2"}, Description: "convergence after a three-way partition", Pmesh: newConvergenceMeasurement("three-way", "9 s")},
		{Name: "hot-folder", Targets: []string{"T2"}, Description: "convergence of 300 writers in one directory", Pmesh: newConvergenceMeasurement("hot-folder", "20 s")},
		{Name: "hot-folder-split", Targets: []string{"T2"}, Description: "the same with the third cut off together", Pmesh: newConvergenceMeasurement("hot-folder-split", "20 s")},
		newLatencyBenchmark("cut-off-group", "T19", "edits among five of 1,000 peers that are cut off together", "3000 ms"),
		newLatencyBenchmark("sequential-saves", "T20", "one of 1,000 peers saves 600 files a second in sequence", "1000 ms"),
		newLatencyBenchmark("hot-folder-uneven", "T20", "a hot folder in which one client makes a fifth of the changes", "1000 ms"),
		newLatencyBenchmark("card-offloads", "T20", "offloads that burst to 12 times the mean rate", "1000 ms"),
		{Name: "cooperative", Description: "60 peers on mixed home links, half of them paused, and a relay killed at the peak", Pmesh: measureCooperative},
		{Name: "chunk-rate", Targets: []string{"T3"}, Description: "search for the highest rate of new chunks", Pmesh: measureChunkRate, Disk: measureDiskChunkRate},
		{Name: "one-project", Targets: []string{"T4"}, Description: "4 KiB edits among 50 peers", Pmesh: measureOneProject, Syncthing: measureSyncthingEdits},
	}
}

func (t *Trial) getWorkloadOptions(nominalPeerCount int) workload.Options {
	return workload.Options{
		Seed: uint64(t.Round), PeerCount: t.ScaleCount(nominalPeerCount, minWorkloadPeers), Duration: time.Duration(t.ScaleCount(60, 2)) * time.Second,
	}
}

// runWorkload replays a workload with "pmesh-cluster run", which includes the checker. A violation is an error.
func (t *Trial) runWorkload(ctx context.Context, name string, options workload.Options, flags ...string) (*report.Report, error) {
	plan, err := workload.Generate(name, options)
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	if err := plan.Encode(&encoded); err != nil {
		return nil, err
	}
	// The output is outside t.Directory so that it outlasts a failed trial.
	outputDirectory, err := os.MkdirTemp(t.options.Cluster.Directory, name+"-")
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, t.options.RunnerBinary, append(t.listRunArguments(outputDirectory), flags...)...)
	command.Stdin = &encoded
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, time.Minute
	if err := t.flushFileSystem(); err != nil {
		return nil, err
	}
	if _, err := runCommand(command); err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	if t.options.ProfileDirectory != "" {
		if err := os.Rename(filepath.Join(outputDirectory, "cpu.pprof"), t.formatProfilePath(name)); err != nil {
			return nil, err
		}
	}
	data, err := os.ReadFile(filepath.Join(outputDirectory, "report.json"))
	if err != nil {
		return nil, err
	}
	var result report.Report
	return &result, errors.Join(json.Unmarshal(data, &result), os.RemoveAll(outputDirectory))
}

func (t *Trial) listRunArguments(outputDirectory string) []string {
	arguments := []string{"run", "-", "--output", outputDirectory, "--pmesh", t.Binary, fmt.Sprintf("--profile=%t", t.options.ProfileDirectory != "")}
	for _, variable := range t.options.Cluster.Environment {
		arguments = append(arguments, "--env", variable)
	}
	for _, setting := range t.options.Cluster.Settings {
		arguments = append(arguments, "--config", setting)
	}
	return arguments
}

// recordOptional records a figure that a report omits if it has no sample, as in a very small run.
func (t *Trial) recordOptional(metric Metric, value *float64) {
	if value != nil {
		t.RecordValue(metric, *value)
	}
}

func (t *Trial) recordConvergence(name, goal string, result *report.Report) {
	t.RecordValue(Metric{"T2", "Convergence of " + name, "s", goal, ""}, max(result.ClaimConvergenceSeconds, result.ContentConvergenceSeconds))
}

func measureShootWeek(ctx context.Context, t *Trial) error {
	result, err := t.runWorkload(ctx, "shoot-week", t.getWorkloadOptions(workloadPeerCount), "--idle", fmt.Sprintf("%ds", t.ScaleCount(30, 1)))
	if err != nil {
		return err
	}
	if result.Idle == nil {
		return errors.New(`report.json has no field "idle"`)
	}
	t.recordOptional(Metric{"T1", "Small edit, save to readable, p50", "ms", "100 ms", ""}, result.SmallEditP50MS)
	t.recordOptional(Metric{"T1", "Small edit, save to readable, p99", "ms", "500 ms", ""}, result.SmallEditP99MS)
	t.recordConvergence("shoot-week", "9 s", result)
	t.RecordValue(Metric{"T12", "Median idle peer, PSS", "MiB", "20 MiB", ""}, result.MedianPSSBytes/mebibyte)
	t.RecordValue(Metric{"T12", "Median idle peer, share of a core", "%", "0.1 %", ""}, result.Idle.MedianCPUPercent)
	t.RecordValue(Metric{"T12", "Median idle peer, payload sent", "B/s", "100 B/s", ""}, result.Idle.MedianBytesPerSecond)
	t.RecordValue(Metric{"T12", "Mean links of an idle peer", "", "20", ""}, result.Idle.MeanLinkCount)
	t.RecordValue(Metric{"T13", "Bytes received per missing byte", "", "1.25", ""}, result.ReceivedBytesPerMissingByte)
	return nil
}

func measureCooperative(ctx context.Context, t *Trial) error {
	options := t.getWorkloadOptions(cooperativePeerCount)
	options.Duration *= 2
	result, err := t.runWorkload(ctx, "cooperative", options, "--mixed-network", "--timeout", "10m")
	if err == nil {
		t.recordOptional(Metric{Name: "Mixed network: small edit, save to readable, p50", Unit: "ms"}, result.SmallEditP50MS)
		t.recordOptional(Metric{Name: "Mixed network: small edit, save to readable, p99", Unit: "ms"}, result.SmallEditP99MS)
		t.RecordValue(Metric{Name: "Mixed network: convergence of claims", Unit: "s"}, result.ClaimConvergenceSeconds)
		t.RecordValue(Metric{Name: "Mixed network: convergence of content", Unit: "s"}, result.ContentConvergenceSeconds)
	}
	return err
}

func measureMassKill(ctx context.Context, t *Trial) error {
	result, err := t.runWorkload(ctx, "mass-kill", t.getWorkloadOptions(workloadPeerCount))
	if err == nil {
		t.recordOptional(Metric{"T1", "p99 in the 5 s after 20% of the peers die", "ms", "1000 ms", ""}, result.MassKillP99MS)
	}
	return err
}

func newLatencyBenchmark(name, target, description, goal string) Benchmark {
	return Benchmark{Name: name, Targets: []string{target}, Description: description, Pmesh: func(ctx context.Context, t *Trial) error {
		result, err := t.runWorkload(ctx, name, t.getWorkloadOptions(workloadPeerCount))
		if err == nil {
			t.recordOptional(Metric{target, "Small edit in " + name + ", p99", "ms", goal, ""}, result.SmallEditP99MS)
		}
		return err
	}}
}

func newConvergenceMeasurement(name, goal string) MeasureFunc {
	return func(ctx context.Context, t *Trial) error {
		result, err := t.runWorkload(ctx, name, t.getWorkloadOptions(workloadPeerCount))
		if err == nil {
			t.recordConvergence(name, goal, result)
		}
		return err
	}
}

// listOneProjectCases returns T4's workloads and their metrics.
func listOneProjectCases() (names []string, metrics []Metric) {
	const goal = "ratio 0.5 to idle Syncthing"
	const note = "Syncthing is idle in both rows and gets 2 edits/s, pmesh 10. " + ordinaryFilesNote
	return []string{"one-project", "one-project-busy"}, []Metric{
		{"T4", "4 KiB edit among 50 peers, p99", "ms", goal, note}, {"T4", "The same beside 300 new files/s", "ms", goal, note},
	}
}

func measureOneProject(ctx context.Context, t *Trial) error {
	names, metrics := listOneProjectCases()
	for index, name := range names {
		result, err := t.runWorkload(ctx, name, t.getWorkloadOptions(oneProjectPeerCount))
		if err != nil {
			return err
		}
		edits := result.Latencies["small_edit_readable_overwrite"]
		if edits.Count == 0 {
			return fmt.Errorf("the report of %s has no sample of an overwrite", name)
		}
		t.RecordValue(metrics[index], edits.P99)
	}
	return nil
}

func measureSyncthingEdits(ctx context.Context, t *Trial) error {
	mesh, err := startSyncthing(ctx, t, t.ScaleCount(oneProjectPeerCount, minWorkloadPeers))
	if err != nil {
		return err
	}
	latencies, err := measureFolderEdits(ctx, t, mesh, t.ScaleCount(50, 4), 500*time.Millisecond)
	_, metrics := listOneProjectCases()
	for _, metric := range metrics {
		t.RecordValue(metric, latencies.P99)
	}
	return err
}
