package workload

import (
	"cmp"
	"fmt"
	"math"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// buildRetagging adds a hot folder to shoot-week. One client tags its files in sequence, the other keepers change it
// rarely, and a third of them are each cut off for the middle half of the time and return with a backlog.
func buildRetagging(b *builder) {
	const fileCount, backgroundRate, backlogRate = 200, 10, 0.5
	buildShootWeek(b)
	keepers := b.drawRunningPeers(max(3, int(b.scaleValue(300))))
	if len(keepers) < 3 {
		keepers = b.drawPeers(3)
	}
	b.addProject(hotProject, keepers)
	formatPath := func(index int) string { return fmt.Sprintf("%s/take-%04d.xml", hotDirectory, index%fileCount) }
	addTag := func(timeMS float64, peer, fileIndex int) {
		b.addStep(schedule.Step{
			TimeMS: timeMS, Operation: schedule.Tag, Peer: peer, Project: hotProject,
			Path: formatPath(fileIndex), Tag: fmt.Sprintf("tag-%06d", len(b.Steps)),
		})
	}
	for index := range fileCount {
		b.addPut(schedule.SetupTimeMS, keepers[0], hotProject, formatPath(index), maxHotFileSize)
	}
	const changesPerSecond = 150
	for index := range int(b.options.Duration.Seconds() * changesPerSecond) {
		addTag(float64(index*1000/changesPerSecond), keepers[0], index)
	}
	for _, timeMS := range b.drawTimes(b.scaleValue(backgroundRate)) {
		addTag(timeMS, keepers[1+b.random.IntN(len(keepers)-1)], b.drawZipf(fileCount))
	}
	offline := interval{b.DurationMS / 4, 3 * b.DurationMS / 4}
	for _, peer := range b.drawSubset(keepers[1:], len(keepers)/3) {
		b.outages[peer] = []outage{{offline, schedule.Partition}}
		for _, timeMS := range b.drawTimes(backlogRate) {
			addTag(math.Floor(offline.startMS+timeMS/2), peer, b.drawZipf(fileCount))
		}
	}
}

// buildBusyClient adds one client to shoot-week that saves, renames and deletes small files one at a time, and edits
// one document between them.
func buildBusyClient(b *builder) {
	const project, keeperCount, requestsPerSecond, editInterval, filesPerRound = "scripted", 12, 300, 30, 1000
	buildShootWeek(b)
	writer := b.addKeptProject(project, keeperCount)
	b.addPut(schedule.SetupTimeMS, writer, project, "cut.xml", b.drawEditSize())
	for index := range int(b.options.Duration.Seconds() * requestsPerSecond) {
		step := schedule.Step{TimeMS: float64(index * 1000 / requestsPerSecond), Peer: writer, Project: project}
		phase, name := index/filesPerRound%3, fmt.Sprintf("round-%d-%04d.jpg", index/filesPerRound/3, index%filesPerRound)
		switch phase {
		case 0:
			step.Operation, step.Path, step.Content = schedule.Put, "incoming/"+name, b.drawContent(b.drawEditSize())
		case 1:
			step.Operation, step.Path, step.Destination = schedule.Move, "incoming/"+name, "sorted/"+name
		default:
			step.Operation, step.Path = schedule.Delete, "sorted/"+name
		}
		b.addStep(step)
		if index%editInterval == 0 {
			b.addStep(schedule.Step{
				TimeMS: step.TimeMS, Operation: schedule.Overwrite, Peer: writer, Project: project,
				Path: "cut.xml", Content: b.drawContent(b.drawEditSize()),
			})
		}
	}
}

// buildIdleProjects has rare edits in many small projects. Half of the peers are paused: most from the start until the
// end, and a fifth of them only before or after a random time.
func buildIdleProjects(b *builder) {
	const minKeeperCount, maxKeeperCount, changingShare = 4, 40, 0.2
	for _, peer := range b.drawPeers(len(b.Peers) / 2) {
		asleep := interval{0, b.DurationMS}
		if timeMS := math.Floor(b.random.Float64() * b.DurationMS); b.random.Float64() < changingShare {
			if asleep.endMS = timeMS; b.random.IntN(2) == 0 {
				asleep = interval{timeMS, b.DurationMS}
			}
		}
		b.outages[peer] = []outage{{asleep, schedule.Pause}}
	}
	projects := make([]*editingProject, max(2, int(b.scaleValue(400))))
	for index := range projects {
		keepers := b.drawPeers(minKeeperCount + b.drawZipf(maxKeeperCount-minKeeperCount+1))
		projects[index] = b.addEditingProject(fmt.Sprintf("idle-%03d", index+1), keepers)
	}
	for _, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, max(5, b.scaleValue(20)))) {
		b.addEdit(projects[b.random.IntN(len(projects))], timeMS)
	}
}
