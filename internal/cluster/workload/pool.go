package workload

import "github.com/permanode-mesh/pmesh/internal/cluster/schedule"

// buildPool has no project of its own, because it revokes some of the schedule's peers.
func buildPool(b *builder) {
	b.Features, b.FeatureSeed = []schedule.Feature{schedule.FeaturePool}, b.options.Seed
	b.addFaultMix()
}
