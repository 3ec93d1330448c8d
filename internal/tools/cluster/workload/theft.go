package workload

import "github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"

// buildTheft has no project of its own, because a revert writes a claim to every project. No disk is
// lost, so nothing excuses the loss of an acknowledged write.
func buildTheft(b *builder) {
	b.Features, b.FeatureSeed = []schedule.Feature{schedule.FeatureTheft}, b.options.Seed
	b.addClockOffsets()
	b.addMassRestart()
	b.addShortOutages()
	b.addChangingSplits(b.drawTimeBetween(0.45, 0.6), 2+b.random.IntN(3))
}
