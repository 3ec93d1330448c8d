package workload

import "github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"

// buildHostedShootWeek has the steps of shoot-week with the same seed.
func buildHostedShootWeek(b *builder) {
	buildShootWeek(b)
	for _, peer := range b.drawPeers(max(3, len(b.Peers)/5)) {
		b.Peers[peer].Capacity = 1 << 30
	}
}

// buildPool has no project of its own, because it revokes some of the schedule's peers.
func buildPool(b *builder) {
	b.Features, b.FeatureSeed = []schedule.Feature{schedule.FeaturePool}, b.options.Seed
	b.addFaultMix()
}
