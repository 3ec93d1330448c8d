package purge_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/purge"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// measureEdits saves a small file every 10 ms until isFinished, and reports the time until each save is readable on reader.
func measureEdits(b *testing.B, label string, project claim.ProjectID, writer, reader *peertest.Node, isFinished func() bool) {
	var latencies []time.Duration
	for index := 0; !isFinished(); index++ {
		content, startTime := fmt.Append(nil, label, index), time.Now()
		writer.PutFile(project, "edit", content)
		testutil.RequireNoError(b, timing.PollUntil(b.Context(), time.Millisecond, time.Millisecond, func() bool {
			actual, _ := reader.ReadFile(project, "edit")
			return bytes.Equal(content, actual)
		}))
		latencies = append(latencies, time.Since(startTime))
		time.Sleep(10 * time.Millisecond)
	}
	slices.Sort(latencies)
	for name, index := range map[string]int{"p50": len(latencies) / 2, "p99": len(latencies) * 99 / 100, "max": len(latencies) - 1} {
		b.ReportMetric(1000*latencies[index].Seconds(), label+"-"+name+"-ms")
	}
}

// BenchmarkPruneBesideEdits prunes 100,000 versions of 2 kB, each with its own claim, from three keepers. Run it with -benchtime 1x.
func BenchmarkPruneBesideEdits(b *testing.B) {
	const versionCount = 100_000
	for _, fileCount := range []int{10, 1000} {
		b.Run(fmt.Sprint("files=", fileCount), func(b *testing.B) {
			b.StopTimer()
			mesh := peertest.NewMesh(b, 3)
			for _, node := range mesh.Nodes {
				node.Stop()
				testutil.RequireNoError(b, config.Update(node.Options.Directory, func(settings *config.Config) { settings.PurgeDelay = 2 * time.Second }))
				node.Start()
			}
			id, author := mesh.CreateProject("film"), mesh.Nodes[0]
			var writers errgroup.Group
			writers.SetLimit(64)
			for file := range fileCount {
				writers.Go(func() (err error) {
					for version := 0; version <= versionCount/fileCount && err == nil; version++ {
						content := bytes.NewReader(testutil.GenerateBytes(version*fileCount+file, 2000))
						_, err = author.Namespace().PutFile(b.Context(), id, fmt.Sprint("autosaves/", file), content, namespace.PutOptions{})
					}
					return err
				})
			}
			testutil.RequireNoError(b, writers.Wait())
			for _, node := range mesh.Nodes {
				testutil.RequireNoError(b, node.Replication().SyncProject(b.Context(), id))
			}
			time.Sleep(3 * time.Second)
			startTime := time.Now()
			measureEdits(b, "idle", id, author, mesh.Nodes[1], func() bool { return time.Since(startTime) > 10*time.Second })

			b.StartTimer()
			var command errgroup.Group
			var plan apitype.PurgePlan
			var commandDuration time.Duration
			command.Go(func() (err error) {
				project, _ := author.Catalog().GetProject(id)
				startTime := time.Now()
				plan, err = author.Purges().PrunePath(b.Context(), project, "autosaves", purge.Policy{}, true)
				commandDuration = time.Since(startTime)
				return err
			})
			measureEdits(b, "prune", id, author, mesh.Nodes[1], func() bool {
				return !slices.ContainsFunc(mesh.Nodes, func(node *peertest.Node) bool {
					purges := node.Purges().ListPurges(id)
					return len(purges) == 0 || purges[0].State != apitype.PurgeDeleted
				})
			})
			testutil.RequireNoError(b, command.Wait())
			b.StopTimer()
			testutil.RequireEqual(b, [2]int64{versionCount, 2000 * versionCount}, [2]int64{plan.VersionCount, plan.FreedBytes})
			b.ReportMetric(commandDuration.Seconds(), "command-s")
		})
	}
}
