// Package bench measures the performance targets on real peer processes, alternately with other programs.
//
// A Benchmark has one function for each program that can do its job. Run calls each of them once a
// round with a new Trial. The function generates its input, times the job, checks the result and
// calls Trial.RecordValue. To add a benchmark, define it in a new file and name it in ListBenchmarks.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// MeasureFunc runs one trial. It fails if the program gives a wrong answer.
type MeasureFunc func(context.Context, *Trial) error

// Benchmark is one job. The function of a program that cannot do the job is nil.
type Benchmark struct {
	Name string
	// Targets has the ids, such as "T5", that select the benchmark.
	Targets     []string
	Description string

	Pmesh, Syncthing, Restic MeasureFunc
	// Disk measures the limit that the disk sets for the job.
	Disk MeasureFunc
}

// ListBenchmarks returns all benchmarks.
func ListBenchmarks() []Benchmark {
	return slices.Concat(
		listWorkloadBenchmarks(),
		listTransferBenchmarks(),
		listClaimBenchmarks(),
		listRejoinBenchmarks(),
		listSleepingMeshBenchmarks(),
		listFolderBenchmarks(),
		listHomeBenchmarks(),
		listCompressionBenchmarks(),
		listFolderCostBenchmarks(),
		listReadCostBenchmarks(),
		listSharedLinkBenchmarks(),
		listPoolBenchmarks(),
		listGrowthBenchmarks(),
		listCommandBenchmarks(),
		listMergeBenchmarks(),
		listLargeProjectBenchmarks(),
	)
}

// SelectBenchmarks returns the benchmarks that have one of selectors as their name or among their
// targets. No selector selects all.
func SelectBenchmarks(selectors []string) ([]Benchmark, error) {
	benchmarks := ListBenchmarks()
	for _, selector := range selectors {
		if !slices.ContainsFunc(benchmarks, func(b Benchmark) bool { return b.matchesSelector(selector) }) {
			return nil, fmt.Errorf("%q is neither a target nor the name of a benchmark", selector)
		}
	}
	return slices.DeleteFunc(benchmarks, func(b Benchmark) bool {
		return len(selectors) > 0 && !slices.ContainsFunc(selectors, b.matchesSelector)
	}), nil
}

func (b Benchmark) matchesSelector(selector string) bool {
	isEqual := func(name string) bool { return strings.EqualFold(name, strings.TrimSpace(selector)) }
	return isEqual(b.Name) || slices.ContainsFunc(b.Targets, isEqual)
}

// Options configure Run.
type Options struct {
	// Cluster has the pmesh binary, the peers' settings and the logger. Its Directory must exist and
	// receives the data of the current trial.
	Cluster launcher.Options
	// RunnerBinary is the path of pmesh-cluster, which replays the workloads.
	RunnerBinary string
	// BaselineBinaries are other builds of pmesh to compare with.
	BaselineBinaries, SyncthingBinaries, ResticBinaries []string
	// RunCount is the number of rounds.
	RunCount int
	// Scale multiplies the peer counts, item counts, sizes and durations. The targets are defined at 1.
	Scale float64
	// TrialTimeout limits one trial, including its setup.
	TrialTimeout time.Duration
	// ProfileDirectory, if set, receives CPU profiles.
	ProfileDirectory string
}

// Run measures benchmarks. A failed trial is listed in the results and contributes no value.
func Run(ctx context.Context, benchmarks []Benchmark, options Options) (*Results, error) {
	programs, err := listPrograms(ctx, options)
	if err != nil {
		return nil, err
	}
	results := newResults(options)
	for _, benchmark := range benchmarks {
		for round := 1; round <= options.RunCount; round++ {
			// On virtual machines the first program of a round is up to 15% slower, so the builds of pmesh take turns.
			ordered := slices.Clone(programs)
			if round%2 == 0 {
				slices.Reverse(ordered[:1+len(options.BaselineBinaries)])
			}
			for _, program := range ordered {
				measure := program.selectFunction(benchmark)
				if measure == nil {
					continue
				}
				trial := &Trial{Binary: program.binary, Round: round, benchmark: benchmark.Name, program: program.name, options: options}
				results.addTrial(trial, trial.runMeasurement(ctx, measure))
				if ctx.Err() != nil {
					return results, context.Cause(ctx)
				}
			}
		}
	}
	return results, nil
}

func (t *Trial) runMeasurement(ctx context.Context, measure MeasureFunc) (err error) {
	t.options.Cluster.Logger.Info("starting trial", "benchmark", t.benchmark, "program", t.program, "round", t.Round)
	if t.Directory, err = os.MkdirTemp(t.options.Cluster.Directory, "trial-"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, t.options.TrialTimeout, fmt.Errorf("trial timeout of %s expired", t.options.TrialTimeout))
	defer cancel()
	err = measure(ctx, t)
	err = errors.Join(err, t.profiles.Wait())
	for _, closer := range slices.Backward(t.closers) {
		err = errors.Join(err, closer.Close())
	}
	return errors.Join(err, os.RemoveAll(t.Directory))
}
