package bench

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/fold/foldtest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

func newTestOptions(t *testing.T, binary string) Options {
	return Options{
		Cluster:  launcher.Options{Binary: binary, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)},
		RunCount: 1, Scale: 0.005, TrialTimeout: 3 * time.Minute,
	}
}

func TestSelectorsMatchTargetsAndNames(t *testing.T) {
	benchmarks, err := SelectBenchmarks([]string{" t5", "Rejoin", "small-files"})
	var actual []string
	for _, benchmark := range benchmarks {
		actual = append(actual, benchmark.Name)
	}
	if expected := []string{"small-files", "small-files-local", "rejoin"}; err != nil || !slices.Equal(expected, actual) {
		t.Errorf("expected %v, actual %v with error %v", expected, actual, err)
	}
	if _, err := SelectBenchmarks([]string{"T5", "T99"}); err == nil || !strings.Contains(err.Error(), "T99") {
		t.Errorf("expected an error that names T99, actual %v", err)
	}
}

func TestRunAlternatesProgramsAndDiscardsFailedTrials(t *testing.T) {
	var order []string
	measure := func(_ context.Context, trial *Trial) error {
		order = append(order, trial.Binary)
		trial.RecordValue(Metric{"T5", "Job", "s", "1 s", "The jobs differ."}, float64(len(order)))
		if len(order) == 6 {
			return errors.New("wrong bytes")
		}
		return nil
	}
	options := newTestOptions(t, "new")
	options.BaselineBinaries, options.RunCount = []string{"old"}, 3
	results, err := Run(t.Context(), []Benchmark{{Name: "job", Pmesh: measure}}, options)
	if expected := []string{"new", "old", "old", "new", "new", "old"}; err != nil || !slices.Equal(expected, order) {
		t.Fatalf("expected the order %v, actual %v with error %v", expected, order, err)
	}
	for _, expected := range []string{
		"| T5 | Job [1] | 1 s | 4.00 s (1.00-5.00) | baseline 1: 2.50 s (2.00-3.00), ratio 1.60 |",
		"[1] The jobs differ.", "FAILED: job, baseline 1, round 3: wrong bytes",
	} {
		if actual := results.FormatMarkdown(); !strings.Contains(actual, expected) {
			t.Errorf("expected %q in:\n%s", expected, actual)
		}
	}
	if entries, _ := os.ReadDir(options.Cluster.Directory); len(entries) > 0 {
		t.Errorf("expected no remaining trial directory, actual %v", entries)
	}
}

func TestRateSearchReturnsTheHighestPassedProbe(t *testing.T) {
	for limit, expected := range map[float64]float64{100: 0, 4000: 3750, 8000: 7500, 1e6: 48000} {
		actual, err := searchHighestRate(6000, 4, func(rate float64) (bool, error) { return rate <= limit, nil })
		if err != nil || actual != expected {
			t.Errorf("limit %v: expected %v, actual %v with error %v", limit, expected, actual, err)
		}
	}
}

func TestBenchmarksRunOnRealPeers(t *testing.T) {
	for _, name := range []string{"small-files", "large-file", "insertion", "rejoin", "claims-merged", "claims-heads", "folder-small-files", "small-change", "range-read", "evict-versions", "large-project"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			benchmarks, err := SelectBenchmarks([]string{name})
			if err != nil {
				t.Fatal(err)
			}
			results, err := Run(t.Context(), benchmarks, newTestOptions(t, clustertest.BuildBinary(t)))
			if err != nil || len(results.Failures) > 0 || len(results.Rows) == 0 || results.Rows[0].Series[0].Values[0] <= 0 {
				t.Fatalf("expected positive values, actual %+v with error %v", results, err)
			}
		})
	}
}

func TestFileChecksRejectWrongContent(t *testing.T) {
	cluster := clustertest.Start(t, 1, launcher.Options{})
	cluster.CreateProject(projectName)
	directory, files, wrongContent := t.TempDir(), listSmallFiles(1), make([]byte, smallFileSize)
	cluster.PutFile(0, projectName+"/"+files[0].path, wrongContent)
	err := errors.Join(writeRandomFiles(t.Context(), directory, files), os.WriteFile(filepath.Join(directory, files[0].path), wrongContent, 0o644))
	if err != nil {
		t.Fatal(err)
	}
	if verifyLocalFiles(t.Context(), directory, files) == nil || verifyRemoteFiles(t.Context(), cluster.Peer(0), files) == nil {
		t.Fatal("expected both checks to fail")
	}
}

func TestEntryCheckRejectsWrongTags(t *testing.T) {
	for tag, expected := range map[string]bool{"final": true, "draft": false} {
		entry := apitype.Entry{Permanode: blob.Ref{}.String(), Tags: []string{tag}, Complete: true}
		if actual := removeEqualEntry(map[string]foldtest.Entry{"hot": {Tags: "final"}}, "hot", entry) == nil; actual != expected {
			t.Errorf("tag %s: expected equality %t, actual %t", tag, expected, actual)
		}
	}
}
