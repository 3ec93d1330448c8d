package workload

import "github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"

// lockSplitCount leaves times in which all peers reach each other.
const lockSplitCount = 3

// buildLocks loses no disk, which would excuse the loss of a lock or of a save.
func buildLocks(b *builder) {
	b.Features, b.FeatureSeed = []schedule.Feature{schedule.FeatureLocks}, b.options.Seed
	project := b.addFaultProject(1, 0)
	b.addClockOffsets()
	b.addShortOutages()
	b.addChangingSplits(b.drawTimeBetween(0.1, 0.5), lockSplitCount)
	b.addRequestsAroundOutages(project)
}
