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

func TestReturningLaptopGetsMissedEditsBeforeItsFootage(t *testing.T) {
	const rate, clipCount, clipSize = homeRate / 8, 6, 8 << 20
	for name, lanCount := range map[string]int{"alone": 1, "beside a device that returns with it": 2} {
		t.Run(name, func(t *testing.T) {
			simtest.RunWithChunkSize(t, 2+lanCount, tree.DefaultMeanChunkSize/8, func(_ *testing.T, mesh *simtest.Mesh) {
				author, laptops := mesh.Nodes[0], mesh.Nodes[2:]
				mesh.CreateHousehold(cableRate, author)
				mesh.CreateHousehold(cableRate, mesh.Nodes[1])
				mesh.CreateHousehold(rate, laptops...)
				project := mesh.CreateProject("film")
				for index := range clipCount {
					author.PutFile(project, "clip"+strconv.Itoa(index), testutil.GenerateBytes(index, clipSize))
				}
				mesh.Advance(5 * time.Second)
				for _, laptop := range laptops {
					laptop.SetOffline(true)
				}
				mesh.Advance(time.Minute)
				var roots []tree.Root
				for index, size := range []int{10_000, 100_000, 300_000, 1_000_000} {
					roots = append(roots, author.PutFile(project, "edit"+strconv.Itoa(index), testutil.GenerateBytes(100+index, size)).Content.Root)
				}
				mesh.Advance(10 * time.Second)
				for _, laptop := range laptops {
					laptop.SetOffline(false)
				}
				mesh.WaitUntil(time.Minute, "a laptop knows of the edits", func() bool { return laptops[0].Content.CountMissing(project) > clipCount })
				// The edits take 4.5 s of the downlink, and the footage 160 s.
				mesh.WaitUntil(12*time.Second, "the laptops have the edits", func() bool {
					return !slices.ContainsFunc(laptops, func(laptop *simtest.Node) bool {
						isComplete, err := laptop.Content.AreComplete(project, roots)
						return err != nil || slices.Contains(isComplete, false)
					})
				})
			})
		})
	}
}

func TestReturningLaptopGetsReplacedEditsBeforeTheFootageOfAnotherProject(t *testing.T) {
	simtest.RunWithChunkSize(t, 2, tree.DefaultMeanChunkSize/8, func(_ *testing.T, mesh *simtest.Mesh) {
		author, laptop := mesh.Nodes[0], mesh.Nodes[1]
		mesh.CreateHousehold(cableRate, author)
		mesh.CreateHousehold(homeRate/16, laptop)
		film, notes := mesh.CreateProject("film"), mesh.CreateProject("notes")
		laptop.SetOffline(true)
		author.PutFile(film, "clip", testutil.GenerateBytes(100, 16<<20))
		for index := range 12 {
			author.PutFile(notes, "draft", testutil.GenerateBytes(index, []int{10_000, 100_000, 300_000}[index%3]))
		}
		mesh.Advance(time.Minute)
		laptop.SetOffline(false)
		mesh.WaitUntil(time.Minute, "the laptop knows of the edits", func() bool { return laptop.Content.CountMissing(notes) > 0 })
		// The edits take 10 s of the downlink, and the footage 107 s.
		mesh.WaitUntil(30*time.Second, "the laptop has all versions", func() bool { return laptop.Content.CountMissing(notes) == 0 })
	})
}
