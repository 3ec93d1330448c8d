package workload

import (
	"cmp"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// drawRunningPeers returns up to count peers that have no outage.
func (b *builder) drawRunningPeers(count int) (peers []int) {
	for _, peer := range b.drawPeers(len(b.Peers)) {
		if len(peers) < count && len(b.outages[peer]) == 0 {
			peers = append(peers, peer)
		}
	}
	return peers
}

// addKeptProject adds a project with up to keeperCount keepers, and returns one that has no outage if possible.
func (b *builder) addKeptProject(name string, keeperCount int) (writer int) {
	keepers := b.drawRunningPeers(keeperCount)
	if len(keepers) < 2 {
		keepers = b.drawPeers(keeperCount)
	}
	b.addProject(name, keepers)
	return keepers[0]
}

// buildSequentialSaves adds one client that saves image frames to shoot-week.
func buildSequentialSaves(b *builder) {
	const project, keeperCount, fileSize, filesPerSecond = "frames", 12, 12 << 10, 600
	buildShootWeek(b)
	writer := b.addKeptProject(project, keeperCount)
	for index := range int(b.options.Duration.Seconds() * filesPerSecond) {
		b.addPut(float64(index*1000/filesPerSecond), writer, project, fmt.Sprintf("shot-%03d/frame-%07d.jpg", index/1000, index), fileSize)
	}
}

// buildCardOffloads replaces the footage of shoot-week with cards that each arrive within a twelfth of their interval.
func buildCardOffloads(b *builder) {
	const intervalMS, burstFactor, clipCount, sidecarCount = 12000, 12, 24, 3
	bytesPerCard := cmp.Or(b.options.ChunkRate, b.scaleValue(3000)) * chunkSize * intervalMS / 1000
	b.addEditing()
	b.addAnnouncements()
	for startMS := min(intervalMS/4, b.DurationMS/4); startMS < b.DurationMS; startMS += intervalMS {
		project := fmt.Sprintf("card-%03.0f", startMS/intervalMS)
		writer := b.addKeptProject(project, footageKeeperCount)
		for clip := range clipCount {
			timeMS := min(b.DurationMS, startMS+float64(clip*intervalMS/burstFactor/clipCount))
			b.addPut(timeMS, writer, project, fmt.Sprintf("clip-%02d.mov", clip), int64(bytesPerCard/clipCount))
			for sidecar := range sidecarCount {
				b.addPut(timeMS, writer, project, fmt.Sprintf("clip-%02d-%d.xml", clip, sidecar), b.drawEditSize())
			}
		}
	}
}

// buildCutOffGroup has edits only among a few peers, which are cut off together from the start until the end.
func buildCutOffGroup(b *builder) {
	const groupSize = 5
	b.addProject(sharedProject, b.drawPeers(len(b.Peers)))
	group := b.drawPeers(min(groupSize, len(b.Peers)-1))
	b.splits = []split{{interval{0, b.DurationMS}, [][]int{group}}}
	b.addPut(schedule.SetupTimeMS, group[0], sharedProject, "README.txt", chunkSize)
	for index, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, 1)) {
		b.addPut(timeMS, group[index%len(group)], sharedProject, fmt.Sprintf("note-%04d.txt", index), chunkSize)
	}
}
