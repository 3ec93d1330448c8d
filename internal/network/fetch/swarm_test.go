package fetch_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Every uplink is as slow as the author's, so the footage spreads at its rate only if nearly all are busy.
func TestEqualLinksShareFootage(t *testing.T) {
	for name, test := range map[string]struct {
		// The first lanCount nodes share the household of the author.
		nodeCount, lanCount        int
		fileCount, fileSize        int
		minRateShare, maxCopyCount float64
		// scale divides the rates and the chunks, which saves processor time.
		scale int
	}{
		"backlog":           {13, 1, 60, 1_200_000, 0.7, 1.2, 1},
		"author on the LAN": {21, 3, 1, 16 << 20, 0.6, 1.2, 4},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunWithChunkSize(t, test.nodeCount, tree.DefaultMeanChunkSize/test.scale, func(t *testing.T, mesh *simtest.Mesh) {
				for _, source := range mesh.Nodes {
					for _, destination := range mesh.Nodes {
						mesh.SetConditions(source, destination, simtest.Conditions{Delay: 20 * time.Millisecond})
					}
				}
				rate := homeRate / test.scale
				lan := mesh.CreateHousehold(rate, mesh.Nodes[:test.lanCount]...)
				for _, node := range mesh.Nodes[test.lanCount:] {
					mesh.CreateHousehold(rate, node)
				}
				project := mesh.CreateProject("film")
				for index := range test.fileCount {
					mesh.Nodes[0].PutFile(project, strconv.Itoa(index), testutil.GenerateBytes(index, test.fileSize))
				}
				startTime := time.Now()
				mesh.Advance(time.Second)
				mesh.WaitUntil(5*time.Minute, "all keepers have the footage", func() bool {
					return !slices.ContainsFunc(mesh.Nodes, func(keeper *simtest.Node) bool { return keeper.Content.CountMissing(project) > 0 })
				})
				totalSize := float64(test.fileCount * test.fileSize)
				rateShare := totalSize / float64(rate) / time.Since(startTime).Seconds()
				inbound, outbound := float64(lan.ReceivedBytes())/totalSize, float64(lan.SentBytes())/totalSize
				requireAtMost(t, "time over that of one upload", 1/test.minRateShare, 1/rateShare)
				requireAtMost(t, "copies on the link of the first household", test.maxCopyCount, max(inbound, outbound))
			})
		})
	}
}
