package bench

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold/foldtest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/report"
)

const hotDirectoryPath = projectName + "/" + hotDirectoryName

// startDirectoryReads repeats a stat of the busiest file and, concurrently, a listing of the first page.
// The returned function ends them and returns the greater of their p99 latencies in milliseconds.
func startDirectoryReads(ctx context.Context, t *Trial, reader *launcher.Peer) func() (float64, error) {
	reads := []struct {
		path       string
		childCount int
		latencies  []float64
	}{{path: hotDirectoryPath + "/" + formatHotFileName(0)}, {path: hotDirectoryPath, childCount: initialFileCount}}
	var isStopped atomic.Bool
	var readers errgroup.Group
	for index := range reads {
		readers.Go(func() error {
			for read := &reads[index]; len(read.latencies) == 0 || !isStopped.Load(); time.Sleep(time.Millisecond) {
				start := time.Now()
				entry, err := reader.Client().GetEntry(ctx, read.path, client.ListOptions{Limit: initialFileCount})
				read.latencies = append(read.latencies, time.Since(start).Seconds()*1000)
				if err != nil {
					return err
				}
				if entry.Name != path.Base(read.path) || len(entry.Entries) != read.childCount {
					return fmt.Errorf("%s is named %q and has %d children, expected %d", read.path, entry.Name, len(entry.Entries), read.childCount)
				}
			}
			return nil
		})
	}
	return func() (float64, error) {
		isStopped.Store(true)
		err := readers.Wait()
		stat, page := report.SummarizeSamples(reads[0].latencies), report.SummarizeSamples(reads[1].latencies)
		t.options.Cluster.Logger.Info("read latencies", "stat_p50_ms", formatNumber(stat.P50), "stat_p99_ms", formatNumber(stat.P99),
			"page_p50_ms", formatNumber(page.P50), "page_p99_ms", formatNumber(page.P99))
		return max(stat.P99, page.P99), err
	}
}

// verifyDirectory compares the directory and all its children on receiver with the reference fold of the generated claims.
func (g *claimGenerator) verifyDirectory(ctx context.Context, receiver *launcher.Peer) error {
	claims := make(map[blob.Ref]*claim.Claim, len(g.claims))
	for _, signed := range g.claims {
		claims[signed.Ref] = signed
	}
	expected := foldtest.FoldClaims(claims).ListEntries()
	delete(expected, "")
	directory, err := receiver.Client().GetEntry(ctx, hotDirectoryPath, client.ListOptions{Limit: 1})
	if err != nil {
		return err
	}
	if err := removeEqualEntry(expected, hotDirectoryName, directory); err != nil {
		return err
	}
	for child, err := range receiver.Client().ListEntries(ctx, hotDirectoryPath, client.ListOptions{}) {
		if err != nil {
			return err
		}
		if err := removeEqualEntry(expected, hotDirectoryName+"/"+child.Name, child); err != nil {
			return err
		}
	}
	if len(expected) > 0 {
		return fmt.Errorf("%s lacks %d entries of %s", receiver.Name, len(expected), hotDirectoryPath)
	}
	return nil
}

// removeEqualEntry removes entryPath from entries, and fails unless actual is complete and equal to it.
func removeEqualEntry(entries map[string]foldtest.Entry, entryPath string, actual apitype.Entry) error {
	expected, isExpected := entries[entryPath]
	delete(entries, entryPath)
	isEqual := isExpected && actual.Complete && actual.Permanode == expected.Permanode.String() && actual.Conflict == expected.IsConflict &&
		strings.Join(slices.Sorted(slices.Values(actual.Tags)), ",") == expected.Tags
	if !expected.Claim.IsZero() {
		isEqual = isEqual && actual.Claim == expected.Claim.String() && actual.Ref == expected.Content.String()
	}
	if !isEqual {
		return fmt.Errorf("entry %s is %+v, expected %+v", entryPath, actual, expected)
	}
	return nil
}
