package workload

import (
	"cmp"
	"fmt"
	"math"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// buildCooperative is meant for a mixed network, in which peer 0 is a relay. The second half of the peers is paused
// until the end, and the load starts after a quarter of the time. Each project gets a clip just before half time,
// when peer 0 is killed.
func buildCooperative(b *builder) {
	const projectCount, clipSize, clipIntervalShare = 4, 48 << 20, 0.02
	b.ChunkSize = 2 << 20
	runningCount := (len(b.Peers) + 1) / 2
	b.outages[0] = []outage{{interval{b.DurationMS / 2, b.DurationMS}, schedule.Kill}}
	var pausedPeers []int
	for peer := runningCount; peer < len(b.Peers); peer++ {
		b.outages[peer], pausedPeers = []outage{{interval{0, b.DurationMS}, schedule.Pause}}, append(pausedPeers, peer)
	}
	var projects []*editingProject
	for rank := 1; rank <= projectCount; rank++ {
		keeperCount := max(2, runningCount/rank)
		project := b.addEditingProject(fmt.Sprint("film-", rank), b.random.Perm(runningCount)[:keeperCount])
		for _, peer := range b.drawSubset(pausedPeers, keeperCount) {
			b.Peers[peer].Keeps.Projects = append(b.Peers[peer].Keeps.Projects, project.name)
		}
		timeMS := math.Floor(b.DurationMS * (0.5 - clipIntervalShare*float64(rank)))
		b.addPut(timeMS, b.drawWriter(project.keepers, b.DurationMS/2), project.name, "clip.mov", clipSize)
		projects = append(projects, project)
	}
	for _, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, 4)) {
		if timeMS >= b.DurationMS/4 {
			b.addEdit(projects[b.drawZipf(projectCount)], timeMS)
		}
	}
}
