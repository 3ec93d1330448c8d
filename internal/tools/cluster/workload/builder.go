package workload

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const zipfExponent = 1.1

// builder accumulates a schedule. Its times are in milliseconds.
type builder struct {
	schedule.Schedule
	options Options
	random  *rand.Rand
	// outages is indexed by peer. One peer's outages do not overlap.
	outages [][]outage
	// splits are partitions among the peers that are not cut off. They do not overlap.
	splits []split
}

func newBuilder(options Options, random *rand.Rand) *builder {
	b := &builder{options: options, random: random, outages: make([][]outage, options.PeerCount)}
	b.DurationMS, b.ChunkSize = float64(options.Duration.Milliseconds()), chunkSize
	for peer := range options.PeerCount {
		b.Peers = append(b.Peers, schedule.Peer{Peer: peer})
	}
	return b
}

// scaleValue converts a count or rate at fullPeerCount peers to this mesh's size.
func (b *builder) scaleValue(value float64) float64 {
	return value * float64(b.options.PeerCount) / fullPeerCount
}

func (b *builder) addProject(name string, keepers []int) {
	b.Projects = append(b.Projects, name)
	for _, peer := range keepers {
		if keeps := &b.Peers[peer].Keeps; !keeps.All {
			keeps.Projects = append(keeps.Projects, name)
		}
	}
}

func (b *builder) addStep(step schedule.Step) { b.Steps = append(b.Steps, step) }

// addPut adds an upload of size new bytes and returns its step.
func (b *builder) addPut(timeMS float64, peer int, project, path string, size int64) schedule.Step {
	step := schedule.Step{TimeMS: timeMS, Operation: schedule.Put, Peer: peer, Project: project, Path: path, Content: b.drawContent(size)}
	b.addStep(step)
	return step
}

// drawContent returns a new stream, whose seed is exact in any JSON implementation.
func (b *builder) drawContent(size int64) schedule.Content {
	return schedule.Content{Size: size, Seed: schedule.NewSeed(b.random.Int64N(1 << 53))}
}

// drawTimes returns rate times a second, uniformly distributed over the duration and sorted.
func (b *builder) drawTimes(rate float64) []float64 {
	times := make([]float64, int(math.Round(rate*b.options.Duration.Seconds())))
	for index := range times {
		times[index] = math.Floor(b.random.Float64() * b.DurationMS)
	}
	slices.Sort(times)
	return times
}

// drawZipf returns an index below count, with a probability proportional to (index+1)^-zipfExponent.
func (b *builder) drawZipf(count int) int {
	return int(rand.NewZipf(b.random, zipfExponent, 1, uint64(count-1)).Uint64())
}

// drawSubset returns up to count distinct elements of peers in random order.
func (b *builder) drawSubset(peers []int, count int) []int {
	subset := slices.Clone(peers)
	b.random.Shuffle(len(subset), func(i, j int) { subset[i], subset[j] = subset[j], subset[i] })
	return subset[:min(count, len(subset))]
}

// drawPeers returns up to count distinct peers in random order.
func (b *builder) drawPeers(count int) []int {
	return b.random.Perm(len(b.Peers))[:min(count, len(b.Peers))]
}

// drawWriter returns one of keepers by Zipf's law, and avoids a peer that is killed or paused at timeMS.
func (b *builder) drawWriter(keepers []int, timeMS float64) int {
	const maxAttempts = 50
	for attempt := 1; ; attempt++ {
		if peer := keepers[b.drawZipf(len(keepers))]; attempt == maxAttempts || !b.isStopped(peer, timeMS) {
			return peer
		}
	}
}
