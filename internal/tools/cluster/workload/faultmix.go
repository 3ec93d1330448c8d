package workload

import (
	"math"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// addFaultMix adds every kind of fault.
func (b *builder) addFaultMix() {
	b.addPeerFaults()
	b.addChangingSplits(b.drawTimeBetween(0.1, 0.5), 2+b.random.IntN(3))
}

// addPeerFaults adds the faults of single peers. With two seeds of three, the founder is killed for good.
func (b *builder) addPeerFaults() {
	b.addClockOffsets()
	if b.random.IntN(3) > 0 {
		b.outages[founderPeer] = []outage{{interval{b.drawTimeBetween(0.1, 0.7), math.Inf(1)}, schedule.Kill}}
	}
	b.addMassRestart()
	b.addDiskLosses()
	b.addShortOutages()
}

// addClockOffsets sets a quarter of the clocks up to 10 years wrong.
func (b *builder) addClockOffsets() {
	for _, peer := range b.drawPeers(max(1, len(b.Peers)/4)) {
		b.Peers[peer].ClockOffsetMS = float64(b.random.Int64N(20*yearMS) - 10*yearMS)
	}
}

// drawTimeBetween returns a time between two fractions of the duration.
func (b *builder) drawTimeBetween(low, high float64) float64 {
	return math.Floor((low + (high-low)*b.random.Float64()) * b.DurationMS)
}

// tryAddOutages adds all of outages to peer, or none if one of them overlaps an existing outage.
func (b *builder) tryAddOutages(peer int, outages ...outage) bool {
	for index := range outages {
		if outages[index].endMS = min(outages[index].endMS, b.DurationMS); b.hasOutage(peer, outages[index].interval) {
			return false
		}
	}
	b.outages[peer] = append(b.outages[peer], outages...)
	return true
}

// drawOutage returns an outage that lasts for up to maxFraction of the duration.
func (b *builder) drawOutage(operation schedule.Operation, startMS, maxFraction float64) outage {
	return outage{interval{startMS, startMS + b.drawTimeBetween(0.01, maxFraction)}, operation}
}

// addMassRestart kills 20% to 60% of the peers at once and restarts them at once.
func (b *builder) addMassRestart() {
	kill := b.drawOutage(schedule.Kill, b.drawTimeBetween(0.1, 0.85), 0.08)
	for _, peer := range b.drawPeers(max(2, len(b.Peers)*(20+b.random.IntN(41))/100)) {
		b.tryAddOutages(peer, kill)
	}
}

// addDiskLosses adds three wipes and three restores for every 20 peers. A third of those peers restart
// while they are cut off, for long enough to stop waiting for a neighbor.
func (b *builder) addDiskLosses() {
	for index := range max(2, len(b.Peers)*3/10) {
		outages := []outage{b.drawOutage(schedule.WipeDisk, b.drawTimeBetween(0.1, 0.75), 0.05)}
		if index%2 == 1 {
			outages = []outage{
				b.drawOutage(schedule.RestoreDisk, b.drawTimeBetween(0.45, 0.8), 0.05),
				b.drawOutage(schedule.SnapshotDisk, b.drawTimeBetween(0, 0.35), 0.03),
			}
		}
		if loss := outages[0]; index%6 < 2 {
			cut := interval{(loss.startMS + loss.endMS) / 2, loss.endMS + b.drawTimeBetween(0.25, 0.4)}
			outages = append(outages, outage{cut, schedule.Partition})
		}
		for _, peer := range b.drawPeers(len(b.Peers)) {
			if b.tryAddOutages(peer, outages...) {
				break
			}
		}
	}
}

// addShortOutages adds up to one kill, pause or cut for every two peers.
func (b *builder) addShortOutages() {
	operations := []schedule.Operation{schedule.Kill, schedule.Pause, schedule.Partition}
	for index := range max(len(operations), len(b.Peers)/2) {
		b.tryAddOutages(b.random.IntN(len(b.Peers)), b.drawOutage(operations[index%len(operations)], b.drawTimeBetween(0, 0.95), 0.3))
	}
}

// addChangingSplits adds up to maxCount partitions of two or three sides. Most replace the previous one without a heal.
func (b *builder) addChangingSplits(startMS float64, maxCount int) {
	for count := maxCount; count > 0 && startMS < b.DurationMS; count-- {
		groups := make([][]int, 2+b.random.IntN(2))
		for index, peer := range b.drawPeers(len(b.Peers)) {
			groups[index%len(groups)] = append(groups[index%len(groups)], peer)
		}
		endMS := min(b.DurationMS, startMS+b.drawTimeBetween(0.05, 0.25))
		b.splits = append(b.splits, split{interval{startMS, endMS}, groups[1:]})
		if startMS = endMS; b.random.IntN(3) == 0 {
			startMS += b.drawTimeBetween(0.02, 0.2)
		}
	}
}
