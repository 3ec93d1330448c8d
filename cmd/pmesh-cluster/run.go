package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/runner"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// binaryVariable holds the path of pmesh in the copy of this process that runs in a network namespace.
// That copy reads the schedule from stdin, because the original path may be a pipe.
const binaryVariable = "PMESH_CLUSTER_CHILD_BINARY"

type runFlags struct {
	cluster    *clusterFlags
	report     reportFlags
	hosts      hostFlags
	nat        natFlags
	links      linkFlags
	options    runner.Options
	isProfiled bool
	attachPath string
}

func newRunCommand(cluster *clusterFlags) *cobra.Command {
	flags := &runFlags{cluster: cluster}
	command := &cobra.Command{
		Use:   "run SCHEDULE --output DIR",
		Short: "Replay a schedule (- is stdin) and write history.jsonl and report.json; exit 1 on a violation",
		Args:  cobra.ExactArgs(1),
		RunE:  flags.runSchedule,
	}
	flags.report.registerFlags(command)
	flags.hosts.registerFlags(command)
	flags.nat.registerFlags(command)
	flags.links.registerFlags(command)
	command.Flags().DurationVar(&flags.options.Timeout, "timeout", 0,
		"time to wait for any further response after the last step, and for convergence (default 90s, plus the links' time for the footage of households)")
	command.Flags().IntVar(&flags.options.ReadLimit, "read-limit", 100, "children that a read step lists; 0 lists all")
	command.Flags().DurationVar(&flags.options.IdleDuration, "idle", 0, "after convergence, wait this long and then measure the idle peers as long")
	command.Flags().BoolVar(&flags.isProfiled, "profile", false, "write the peers' merged cpu.pprof and heap.pprof")
	command.Flags().StringVar(&flags.attachPath, "attach", "", "drive the running peers in `FILE`, one HOST:PORT TOKEN a line, and record their outages")
	return command
}

func (f *runFlags) validateFlags(command *cobra.Command) error {
	switch {
	case f.report.outputDirectory == "":
		return errors.New("--output DIR is required")
	case f.options.Timeout <= 0 && command.Flags().Changed("timeout"):
		return fmt.Errorf("--timeout is %s, expected a positive duration", f.options.Timeout)
	case f.options.ReadLimit < 0:
		return fmt.Errorf("--read-limit is %d, expected at least 0", f.options.ReadLimit)
	case f.options.IdleDuration < 0:
		return fmt.Errorf("--idle is %s, expected at least 0", f.options.IdleDuration)
	case f.attachPath != "" && (f.hosts.isEnabled() || f.nat.isEnabled() || f.isProfiled):
		return errors.New("--attach excludes --hosts, --nat, the uplink flags and --profile")
	}
	return cmp.Or(f.nat.validateFlags(), f.hosts.validateFlags())
}

func (f *runFlags) runSchedule(command *cobra.Command, arguments []string) error {
	if err := f.validateFlags(command); err != nil {
		return usageError{err}
	}
	plan, err := readSchedule(command, arguments[0])
	if err != nil {
		return fmt.Errorf("schedule %s: %w", arguments[0], err)
	}
	if err := f.validateNetworkFlags(command, plan); err != nil {
		return usageError{err}
	}
	if f.attachPath != "" {
		return f.runAttached(command, plan)
	}
	if err := errors.Join(f.cluster.requireEmptyDirectory(), f.hosts.resolveLayout(command.Context(), plan.Header)); err != nil {
		return err
	}
	if err := f.hosts.removeStaleFiles(f.report.outputDirectory); err != nil {
		return err
	}
	return f.cluster.runWithOptions(command, func(options launcher.Options) error {
		f.options.Cluster = options
		return f.runLocalPeers(command, plan)
	})
}

func (f *runFlags) runLocalPeers(command *cobra.Command, plan *schedule.Schedule) error {
	needsNamespace := hasPartitions(plan) || f.nat.isEnabled() || plan.HasHouseholds()
	if needsNamespace && !f.hosts.isEnabled() && !network.IsInNamespace() {
		return rerunInNamespace(command, plan, f.options.Cluster.Binary)
	}
	if err := f.recordHistory(command, plan); err != nil {
		return err
	}
	if f.hosts.isEnabled() {
		command.PrintErrln(`Pass the history.jsonl of every machine to "pmesh-cluster check" for the report.`)
		return nil
	}
	return f.report.checkHistories(command, []string{f.getOutputPath(historyFileName)})
}

func readSchedule(command *cobra.Command, path string) (*schedule.Schedule, error) {
	if path == "-" || os.Getenv(binaryVariable) != "" {
		return schedule.Parse(command.InOrStdin())
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return schedule.Parse(file)
}

func hasPartitions(plan *schedule.Schedule) bool {
	return slices.ContainsFunc(plan.Steps, func(step schedule.Step) bool { return step.Operation == schedule.Partition })
}

func rerunInNamespace(command *cobra.Command, plan *schedule.Schedule, binary string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	var encoded bytes.Buffer
	if err := plan.Encode(&encoded); err != nil {
		return err
	}
	child := exec.CommandContext(command.Context(), executable, os.Args[1:]...)
	child.Cancel = func() error { return child.Process.Signal(os.Interrupt) }
	child.Env = append(os.Environ(), binaryVariable+"="+binary)
	child.Stdin, child.Stdout, child.Stderr = &encoded, command.OutOrStdout(), command.ErrOrStderr()
	err = network.RunInNamespace(child)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return exitCode(exit.ExitCode())
	}
	return err
}

// removePeerDirectories is os.RemoveAll with the subdirectories removed in parallel.
func removePeerDirectories(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	err = launcher.RunParallel(context.Background(), entries, func(_ context.Context, entry fs.DirEntry) error {
		return os.RemoveAll(filepath.Join(directory, entry.Name()))
	})
	return errors.Join(err, os.Remove(directory))
}

func (f *runFlags) getOutputPath(name string) string {
	return filepath.Join(f.report.outputDirectory, name)
}

func (f *runFlags) recordHistory(command *cobra.Command, plan *schedule.Schedule) (err error) {
	options := f.options
	options.Cluster.LogDirectory = f.getOutputPath("logs")
	if err := os.MkdirAll(options.Cluster.LogDirectory, 0o755); err != nil {
		return err
	}
	// A failed run must not leave the report of an earlier one.
	if err := os.Remove(f.getOutputPath(reportFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if f.cluster.directory == "" {
		// The system's temporary directory may be in memory, where an fsync costs nothing.
		if options.Cluster.Directory, err = os.MkdirTemp(f.report.outputDirectory, "peers-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, removePeerDirectories(options.Cluster.Directory)) }()
	}
	if f.isProfiled {
		options.ProfileDirectory = f.report.outputDirectory
	}
	output, err := os.Create(f.getOutputPath(historyFileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, output.Close()) }()

	if f.hosts.isEnabled() {
		f.hosts.configureShard(&options, f.getOutputPath(""))
	}
	if f.hosts.coordinatorPort != 0 {
		closeServer, connectErr := f.hosts.connectCoordinator(command.Context(), &options)
		if connectErr != nil {
			return connectErr
		}
		defer func() { err = errors.Join(err, closeServer()) }()
	}
	switch {
	case plan.HasHouseholds():
		return f.runInHouseholds(command, plan, output, options)
	case f.nat.isEnabled():
		return f.runInLab(command, plan, output, options)
	case f.hosts.isEnabled():
		options.Cluster.Network, err = network.NewMultiHost(f.hosts.layout, hasPartitions(plan))
	case hasPartitions(plan):
		options.Cluster.Network, err = network.NewIsolated()
	}
	if err != nil {
		return err
	}
	return runner.Run(command.Context(), plan, output, options)
}
