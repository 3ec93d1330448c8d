package workload

import (
	"cmp"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const mirrorProject = "mirror"

// buildPowerCuts adds no fault, because the power is cut from outside. Each peer is the only keeper of
// one project, where no other peer can supply a claim that it lost, and shares one with its successor.
func buildPowerCuts(b *builder) {
	everyPeer := b.drawPeers(len(b.Peers))
	projects := []*faultProject{b.addContendedProject("shared", everyPeer, nil)}
	for peer := range b.Peers {
		projects = append(projects, b.addContendedProject(fmt.Sprintf("single-%03d", peer), []int{peer}, nil))
		if peer%2 == 1 && peer+1 < len(b.Peers) {
			projects = append(projects, b.addContendedProject(fmt.Sprintf("pair-%03d", peer), []int{peer, peer + 1}, nil))
		}
	}
	for _, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, 12*float64(len(b.Peers)))) {
		project := projects[b.random.IntN(len(projects))]
		b.addFaultEdit(project, b.drawSubscriber(project), timeMS)
		b.addFaultRead(project, b.drawSubscriber(project), timeMS+float64(b.random.IntN(20)))
	}
	b.addMirrorProject(everyPeer)
}

// addMirrorProject adds a project to which only the founder writes. If the founder keeps its power, the
// final claim count is known exactly, so the checker finds any edit that a synced folder publishes.
func (b *builder) addMirrorProject(keepers []int) {
	const fileCount, editRate = 60, 10
	b.addProject(mirrorProject, keepers)
	for _, timeMS := range b.drawTimes(editRate) {
		index := b.random.IntN(fileCount)
		if path := fmt.Sprintf("reel-%d/clip-%02d", index%3, index); b.random.IntN(4) > 0 {
			b.addPut(timeMS, founderPeer, mirrorProject, path, 1+b.random.Int64N(16*chunkSize))
		} else {
			b.addStep(schedule.Step{TimeMS: timeMS, Operation: schedule.Delete, Peer: founderPeer, Project: mirrorProject, Path: path})
		}
	}
}
