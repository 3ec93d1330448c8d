package bench_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/bench"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// The benchmark checks every count of differences, and the reads after each SIGKILL.
func TestChunkGrowthAtASmallScale(t *testing.T) {
	benchmarks, err := bench.SelectBenchmarks([]string{"chunk-growth"})
	if err != nil {
		t.Fatal(err)
	}
	cluster := launcher.Options{Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	results, err := bench.Run(t.Context(), benchmarks, bench.Options{Cluster: cluster, RunCount: 1, Scale: 0.0001, TrialTimeout: 5 * time.Minute})
	if err != nil || len(results.Failures) > 0 || len(results.Rows) == 0 {
		t.Fatalf("expected rows and no failure, actual %+v with error %v", results, err)
	}
}
