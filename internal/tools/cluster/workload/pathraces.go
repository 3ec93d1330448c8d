package workload

import (
	"cmp"
	"fmt"
	"path"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// buildPathRaces applies random operations to a few names under the faults of the faults workload. It
// yields clashes of files with directories, cycles, equal bytes and invalid requests. The top directory
// changes after a few operations, which keeps most of the races small enough to judge.
func buildPathRaces(b *builder) {
	const operationsPerDirectory = 16
	projects := []*faultProject{{name: sharedProject}, {name: "archive"}}
	for _, project := range projects {
		b.addProject(project.name, b.drawPeers(len(b.Peers)))
	}
	b.addFaultMix()
	for index, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, 50)) {
		step := b.drawRacingEdit(fmt.Sprintf("race-%d", index/operationsPerDirectory), projects[1].name)
		reads := []schedule.Step{newRead(step.Path), newRead(path.Dir(step.Path)), newRead(step.Destination)}
		b.addRequests(projects[0], b.random.IntN(len(b.Peers)), timeMS, append([]schedule.Step{reads[0], step}, reads...)...)
		b.addRequests(projects[0], b.random.IntN(len(b.Peers)), timeMS+b.drawTimeBetween(0, 0.2), reads...)
	}
}

func (b *builder) drawRacingEdit(directory, otherProject string) schedule.Step {
	drawPath := func() string {
		names := []string{"a", "b", "c", "d/a", "d/b", "d", "e", "e/a", "e/d", "d/e", "a/b"}
		return directory + "/" + names[min(b.random.IntN(len(names)), b.random.IntN(len(names)))]
	}
	step := b.drawPut(drawPath(), b.drawEditSize())
	switch percentile := b.random.IntN(100); {
	case percentile < 8:
		step.Content = schedule.Content{Size: b.random.Int64N(2), Seed: schedule.NewSeed(1)}
	case percentile < 24:
		step = schedule.Step{Operation: schedule.Delete, Path: step.Path}
	case percentile < 40:
		step = schedule.Step{Operation: schedule.Move, Path: step.Path, Destination: drawPath()}
	case percentile < 43:
		step = schedule.Step{Operation: schedule.Move, Path: step.Path, Destination: drawPath(), DestinationProject: otherProject}
	case percentile < 58:
		step = schedule.Step{Operation: b.drawTagOperation(), Path: step.Path, Tag: "review"}
	}
	return step
}
