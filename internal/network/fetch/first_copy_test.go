package fetch_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Each clip has two hosts of its own, so only the author can order the clips.
func TestSmallClipLeavesItsAuthorBeforeALargeOne(t *testing.T) {
	const rate, keeperCount, hostsPerClip = homeRate / 4, 6, 2
	sizes := []int{20 << 20, 16 << 20, 6 << 20}
	for name, fastKeeperCount := range map[string]int{"one fast keeper": 1, "only slow keepers": 0} {
		t.Run(name, func(t *testing.T) {
			simtest.RunWithChunkSize(t, keeperCount+hostsPerClip*len(sizes), tree.DefaultMeanChunkSize/4, func(t *testing.T, mesh *simtest.Mesh) {
				author, keepers, hosts := mesh.Nodes[0], mesh.Nodes[:keeperCount], mesh.Nodes[keeperCount:]
				home := mesh.CreateHousehold(rate, author)
				for _, node := range mesh.Nodes[1 : keeperCount-fastKeeperCount] {
					mesh.CreateHousehold(rate, node)
				}
				for _, node := range mesh.Nodes[keeperCount-fastKeeperCount:] {
					mesh.CreateHousehold(8*rate, node)
				}
				project := mesh.CreateProject("film", keepers...)
				for _, host := range hosts {
					host.Subscribe("film", catalog.ModeFollow)
				}
				mesh.WaitUntilSynced(project, mesh.Nodes...)
				var smallest completeness.Version
				for index, size := range sizes {
					entry := author.PutFile(project, strconv.Itoa(index), testutil.GenerateBytes(index, size))
					smallest = completeness.Version{Author: author.ID, Permanode: entry.Permanode, Root: entry.Content.Root}
					for _, host := range hosts[index*hostsPerClip:][:hostsPerClip] {
						testutil.RequireNoError(t, host.Engine.SubmitDownload(t.Context(), fetch.Request{Project: project, Version: smallest, Class: fetch.ClassHostCopy}))
					}
					mesh.Advance(2 * time.Second)
				}
				elapsed := 2*time.Second + mesh.WaitUntil(2*time.Minute, "the smallest clip has a copy", func() bool {
					return slices.ContainsFunc(mesh.Nodes[1:], func(node *simtest.Node) bool {
						isComplete, err := node.Content.IsComplete(project, smallest.Root)
						return isComplete && err == nil
					})
				})
				total := mesh.WaitUntil(3*time.Minute, "the keepers have all clips", func() bool {
					return !slices.ContainsFunc(keepers, func(keeper *simtest.Node) bool { return keeper.Content.CountMissing(project) > 0 })
				})
				timeRatio, copyCount := elapsed.Seconds()*rate/float64(smallest.Root.Size), float64(home.SentBytes())/float64(sizes[0]+sizes[1]+sizes[2])
				// The three clips together take seven times as long as the smallest.
				requireAtMost(t, "time of the smallest clip over that of its upload", 3.2, timeRatio)
				requireAtMost(t, "copies from the author", 1.15, copyCount)
				requireAtMost(t, "time of all clips", 95*time.Second, total+elapsed)
			})
		})
	}
}
