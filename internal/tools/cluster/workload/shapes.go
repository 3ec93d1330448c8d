package workload

import (
	"cmp"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const sharedProject = "shared"

func buildOneProject(b *builder) {
	keepers := b.drawPeers(len(b.Peers))
	b.addProject(sharedProject, keepers)
	formatPath := func(peer int) string { return fmt.Sprintf("edits/peer-%04d.xml", peer) }
	for _, peer := range keepers {
		b.addPut(schedule.SetupTimeMS, keepers[0], sharedProject, formatPath(peer), chunkSize)
	}
	for _, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, 10)) {
		writer := b.drawWriter(keepers, timeMS)
		b.addStep(schedule.Step{
			TimeMS: timeMS, Operation: schedule.Overwrite, Peer: writer, Project: sharedProject, Path: formatPath(writer), Content: b.drawContent(chunkSize),
		})
	}
}

func buildOneProjectBusy(b *builder) {
	buildOneProject(b)
	for index, timeMS := range b.drawTimes(cmp.Or(b.options.ChunkRate, 300)) {
		writer := b.random.IntN(len(b.Peers))
		b.addPut(timeMS, writer, sharedProject, fmt.Sprintf("frames-%04d/frame-%07d.dpx", writer, index), chunkSize)
	}
}

// buildReorganize has peers fill a directory, rename it, archive part of it in another project and delete the rest.
func buildReorganize(b *builder) {
	const archive, stepSpacingMS, stepsPerJob, fileCount, maxFileSize = "archive", 50, 10, 4, 64 * chunkSize
	keepers := b.drawPeers(max(3, len(b.Peers)/4))
	b.addProject(sharedProject, keepers)
	b.addProject(archive, append(b.drawPeers(len(keepers)), keepers...))
	b.addChurn()
	for job, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, 30) / stepsPerJob) {
		writer := b.drawWriter(keepers, timeMS)
		incoming, sorted := fmt.Sprintf("incoming/job-%d", job), fmt.Sprintf("scene-%d/job-%d", b.drawZipf(10), job)
		var steps []schedule.Step
		for index := range fileCount {
			path := fmt.Sprintf("%s/reel-%d/clip.mov", incoming, index)
			steps = append(steps, schedule.Step{Operation: schedule.Put, Path: path, Content: b.drawContent(b.random.Int64N(maxFileSize))})
		}
		steps = append(steps,
			schedule.Step{Operation: schedule.Move, Path: incoming, Destination: sorted},
			schedule.Step{Operation: schedule.Tag, Path: sorted, Tag: "sorted"},
			schedule.Step{Operation: schedule.Move, Path: sorted + "/reel-0", Destination: sorted, DestinationProject: archive},
			schedule.Step{Operation: schedule.Delete, Path: sorted + "/reel-1"},
			schedule.Step{Operation: schedule.Read, Path: sorted},
			schedule.Step{Operation: schedule.Read, Path: sorted + "/reel-2/clip.mov"},
		)
		for index, step := range steps {
			step.TimeMS, step.Peer, step.Project = min(b.DurationMS, timeMS+float64(index*stepSpacingMS)), writer, sharedProject
			b.addStep(step)
		}
	}
}
