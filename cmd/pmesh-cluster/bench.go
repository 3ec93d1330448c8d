package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/bench"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const maxBenchScale = 5

type benchFlags struct {
	options         bench.Options
	outputDirectory string
	printsJSON      bool
	isProfiled      bool
}

func newBenchCommand(cluster *clusterFlags) *cobra.Command {
	var f benchFlags
	const summary = "Measure the performance targets, alternately with Syncthing and restic"
	description := summary + ".\nAn argument is a target or the name of a benchmark. The default is all of them.\n\nBenchmarks:"
	for _, benchmark := range bench.ListBenchmarks() {
		description += fmt.Sprintf("\n  %-20s %-14s %s", benchmark.Name, strings.Join(benchmark.Targets, " "), benchmark.Description)
	}
	command := &cobra.Command{
		Use: "bench [TARGET...]", Short: summary, Long: description,
		RunE: func(command *cobra.Command, arguments []string) error {
			benchmarks, err := bench.SelectBenchmarks(arguments)
			if err = errors.Join(err, f.validateRanges(cluster)); err != nil {
				return usageError{err}
			}
			if err := f.findPrograms(command, benchmarks); err != nil {
				return err
			}
			return cluster.runWithOptions(command, func(options launcher.Options) error { return f.runBenchmarks(command, benchmarks, options) })
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.outputDirectory, "output", "bench-results", "write bench.md and bench.json to `DIR`, whose disk is the one measured")
	flags.BoolVar(&f.printsJSON, "json", false, "print every value as JSON instead of the table")
	flags.BoolVar(&f.isProfiled, "profile", false, "write CPU profiles of the peers to the output directory")
	flags.IntVar(&f.options.RunCount, "runs", 3, "runs of each benchmark with each program")
	flags.Float64Var(&f.options.Scale, "scale", 1, "multiply peer counts, file counts, sizes and durations by `FACTOR`")
	flags.DurationVar(&f.options.TrialTimeout, "timeout", 2*time.Hour, "time limit of one run, including its setup")
	flags.StringArrayVar(&f.options.BaselineBinaries, "baseline", nil, "also run the pmesh binary at `PATH`; repeatable")
	flags.StringArrayVar(&f.options.SyncthingBinaries, "syncthing", nil, "`PATH` of Syncthing 1.30 or 2.0; repeatable (default: the installed one)")
	flags.StringArrayVar(&f.options.ResticBinaries, "restic", nil, "`PATH` of restic; repeatable (default: the installed one)")
	return command
}

func (f *benchFlags) validateRanges(cluster *clusterFlags) error {
	isScaleValid := f.options.Scale > 0 && f.options.Scale <= maxBenchScale
	switch {
	case cluster.directory != "":
		return errors.New("bench does not take --dir: it keeps its data below --output")
	case f.options.RunCount < 1:
		return fmt.Errorf("--runs is %d, expected at least 1", f.options.RunCount)
	case !isScaleValid:
		return fmt.Errorf("--scale is %v, expected more than 0 and at most %d", f.options.Scale, maxBenchScale)
	case f.options.TrialTimeout <= 0:
		return fmt.Errorf("--timeout is %s, expected a positive duration", f.options.TrialTimeout)
	}
	return nil
}

// findPrograms makes the paths of all binaries absolute, and searches PATH for the competitors that no flag names.
func (f *benchFlags) findPrograms(command *cobra.Command, benchmarks []bench.Benchmark) (err error) {
	addDefault := func(paths *[]string, name string, isUsed func(bench.Benchmark) bool) {
		if len(*paths) > 0 || !slices.ContainsFunc(benchmarks, isUsed) {
			return
		}
		if path, err := exec.LookPath(name); err == nil {
			*paths = []string{path}
		} else {
			command.PrintErrf("Skipping the comparison with %s: it is not on PATH, and --%[1]s is not set.\n", name)
		}
	}
	addDefault(&f.options.SyncthingBinaries, "syncthing", func(b bench.Benchmark) bool { return b.Syncthing != nil })
	addDefault(&f.options.ResticBinaries, "restic", func(b bench.Benchmark) bool { return b.Restic != nil })
	for _, paths := range [][]string{f.options.BaselineBinaries, f.options.SyncthingBinaries, f.options.ResticBinaries} {
		for index, path := range paths {
			if path, err = exec.LookPath(path); err != nil {
				return err
			}
			if paths[index], err = filepath.Abs(path); err != nil {
				return err
			}
		}
	}
	f.options.RunnerBinary, err = os.Executable()
	return err
}

func (f *benchFlags) runBenchmarks(command *cobra.Command, benchmarks []bench.Benchmark, cluster launcher.Options) (err error) {
	if cluster.Directory, err = filepath.Abs(f.outputDirectory); err != nil {
		return err
	}
	if err := os.MkdirAll(cluster.Directory, 0o755); err != nil {
		return err
	}
	f.options.Cluster = cluster
	if f.isProfiled {
		f.options.ProfileDirectory = cluster.Directory
	}
	results, err := bench.Run(command.Context(), benchmarks, f.options)
	if results == nil {
		return err
	}
	if err = errors.Join(err, f.writeResults(command, results)); err == nil && len(results.Failures) > 0 {
		return exitCode(exitFailure)
	}
	return err
}

func (f *benchFlags) writeResults(command *cobra.Command, results *bench.Results) error {
	encoded, err := json.MarshalIndent(results, "", "  ")
	if err != nil {
		return err
	}
	encoded = append(encoded, '\n')
	table := []byte(results.FormatMarkdown())
	printed := table
	if f.printsJSON {
		printed = encoded
	}
	_, err = command.OutOrStdout().Write(printed)
	return errors.Join(err,
		os.WriteFile(filepath.Join(f.outputDirectory, "bench.json"), encoded, 0o644),
		os.WriteFile(filepath.Join(f.outputDirectory, "bench.md"), table, 0o644))
}
