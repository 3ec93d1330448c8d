package workload

import (
	"cmp"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	hotProject     = "archive"
	hotDirectory   = "selects"
	hotTagCount    = 200
	hotFileCount   = 1000
	maxHotFileSize = 256
	yearMS         = 365 * 24 * 3600 * 1000
)

func buildHotFolder(b *builder) {
	b.addHotFolder(0, func(peers []int) {
		for _, peer := range peers {
			b.outages[peer] = []outage{{interval{0, b.DurationMS}, schedule.Partition}}
		}
	})
}

func buildSplitHotFolder(b *builder) {
	b.addHotFolder(0, func(peers []int) { b.splits = []split{{interval{0, b.DurationMS}, [][]int{peers}}} })
}

func buildUnevenHotFolder(b *builder) { b.addHotFolder(0.2, func([]int) {}) }

// addHotFolder passes a third of the keepers to partitionPeers. One keeper makes busiestShare of the changes.
func (b *builder) addHotFolder(busiestShare float64, partitionPeers func(peers []int)) {
	keepers := b.drawPeers(max(3, int(b.scaleValue(300))))
	b.addProject(hotProject, keepers)
	b.addPut(schedule.SetupTimeMS, keepers[0], hotProject, hotDirectory+"/README.txt", maxHotFileSize)
	partitionPeers(b.drawSubset(keepers, len(keepers)/3))
	for _, peer := range b.drawSubset(keepers, max(1, len(keepers)/4)) {
		b.Peers[peer].ClockOffsetMS = float64(b.random.Int64N(4*yearMS) - 2*yearMS)
	}

	rate := cmp.Or(b.options.EditRate, b.scaleValue(50_000.0/60))
	tags, files := newNamePool(), newNamePool()
	for _, timeMS := range b.drawTimes(rate) {
		step := schedule.Step{TimeMS: timeMS, Peer: keepers[b.random.IntN(len(keepers))], Project: hotProject, Path: hotDirectory}
		if busiestShare > 0 && b.random.Float64() < busiestShare {
			step.Peer = keepers[0]
		}
		if b.random.IntN(100) < 80 {
			index, isRemoval := b.drawChange(tags, step.Peer, hotTagCount)
			if step.Operation, step.Tag = schedule.Tag, fmt.Sprintf("tag-%03d", index); isRemoval {
				step.Operation = schedule.Untag
			}
		} else {
			index, isRemoval := b.drawChange(files, step.Peer, hotFileCount)
			if step.Operation, step.Path = schedule.Delete, fmt.Sprintf("%s/take-%04d.xml", hotDirectory, index); !isRemoval {
				step.Operation, step.Content = schedule.Put, b.drawContent(1+b.random.Int64N(maxHotFileSize))
			}
		}
		b.addStep(step)
	}
	for _, timeMS := range b.drawTimes(rate / 10) {
		b.addStep(schedule.Step{TimeMS: timeMS, Operation: schedule.Read, Peer: keepers[b.random.IntN(len(keepers))], Project: hotProject, Path: hotDirectory})
	}
}

// namePool tracks tags or file names by index. A peer removes only a name that it added and that nobody
// has removed since, so that every request writes a claim.
type namePool struct {
	removalCounts map[int]int
	// additions is indexed by peer.
	additions map[int][]addition
}

type addition struct{ index, removalCount int }

func newNamePool() *namePool {
	return &namePool{removalCounts: map[int]int{}, additions: map[int][]addition{}}
}

func (b *builder) drawChange(pool *namePool, peer, nameCount int) (index int, isRemoval bool) {
	for triesRemoval := b.random.IntN(2) == 0; triesRemoval && len(pool.additions[peer]) > 0; {
		oldest := pool.additions[peer][0]
		pool.additions[peer] = pool.additions[peer][1:]
		if oldest.removalCount == pool.removalCounts[oldest.index] {
			pool.removalCounts[oldest.index]++
			return oldest.index, true
		}
	}
	index = b.drawZipf(nameCount)
	pool.additions[peer] = append(pool.additions[peer], addition{index, pool.removalCounts[index]})
	return index, false
}
