package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	archivePeerCount   = 3
	footageKeeperCount = 4
	// footagePeriodMS is the time for which the footage rate stays low or high.
	footagePeriodMS = 5000
)

func buildShootWeek(b *builder) {
	b.addFootage(b.addEditing())
	b.addAnnouncements()
}

// addEditing adds the archives, the outages and the small edits. It returns the keepers of the edited projects.
func (b *builder) addEditing() (projectCount int, editors []int) {
	for _, peer := range b.drawPeers(min(archivePeerCount, len(b.Peers)/4)) {
		b.Peers[peer].Keeps.All = true
	}
	b.addChurn()

	projectCount = max(2, int(b.scaleValue(100)))
	var editingProjects []*editingProject
	for rank := 1; rank <= projectCount; rank++ {
		keepers := b.drawPeers(max(3, int(b.scaleValue(200))/rank))
		editingProjects = append(editingProjects, b.addEditingProject(fmt.Sprintf("edit-%03d", rank), keepers))
		editors = append(editors, keepers...)
	}
	for _, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, max(10, b.scaleValue(50)))) {
		b.addEdit(editingProjects[b.drawZipf(projectCount)], timeMS)
	}
	slices.Sort(editors)
	return projectCount, slices.Compact(editors)
}

func buildMassKill(b *builder) {
	during := interval{b.DurationMS / 2, min(b.DurationMS, b.DurationMS/2+maxOutageMS)}
	for _, peer := range b.drawPeers(max(1, len(b.Peers)/5)) {
		b.outages[peer] = []outage{{during, schedule.Kill}}
	}
	buildShootWeek(b)
}

func buildThreeWay(b *builder) {
	groupSize := len(b.Peers) / 3
	peers := b.drawPeers(2 * groupSize)
	b.splits = []split{{interval{b.DurationMS / 2, b.DurationMS}, [][]int{peers[:groupSize], peers[groupSize:]}}}
	buildShootWeek(b)
}

// buildSiteOutage cuts off every third peer, which is one site if the hosts of three sites alternate.
func buildSiteOutage(b *builder) {
	var site []int
	for peer := 2; peer < len(b.Peers); peer += 3 {
		site = append(site, peer)
	}
	b.splits = []split{{interval{b.DurationMS / 3, 2 * b.DurationMS / 3}, [][]int{site}}}
	buildShootWeek(b)
}

// addFootage adds files of log-normal size, each at the time at which the rate has produced half of it,
// and a tenth as many bytes again in copies of earlier files.
func (b *builder) addFootage(projectCount int, editors []int) {
	const medianChunkCount, sigma, copyShare = 256, 1.3, 0.1
	names, keepers := make([]string, projectCount), make([][]int, projectCount)
	for index := range projectCount {
		names[index], keepers[index] = fmt.Sprintf("footage-%03d", index+1), b.drawSubset(editors, footageKeeperCount)
		b.addProject(names[index], keepers[index])
	}
	bytesPerMS := cmp.Or(b.options.ChunkRate, b.scaleValue(3000)) * chunkSize / 1000
	var originals []schedule.Step
	var newBytes, copiedBytes float64
	for {
		size := math.Ceil(medianChunkCount * chunkSize * math.Exp(sigma*b.random.NormFloat64()))
		timeMS := math.Floor(mapToBurstTime((newBytes + size/2) / bytesPerMS))
		if timeMS >= b.DurationMS {
			return
		}
		newBytes += size
		index, path := b.random.IntN(projectCount), fmt.Sprintf("clip-%05d.mov", len(originals))
		originals = append(originals, b.addPut(timeMS, b.drawWriter(keepers[index], timeMS), names[index], path, int64(size)))

		if original := originals[b.random.IntN(len(originals))]; copiedBytes+float64(original.Size) <= copyShare*newBytes {
			copiedBytes += float64(original.Size)
			original.TimeMS, original.Path = timeMS, "copy-"+path
			original.Peer = b.drawWriter(keepers[slices.Index(names, original.Project)], timeMS)
			original.Content = b.drawCopy(original.Content)
			b.addStep(original)
		}
	}
}

// mapToBurstTime maps the time at which a constant rate has produced some amount to the time at which
// a rate that alternates between 1/3 and 5/3 of it has.
func mapToBurstTime(constantMS float64) float64 {
	const lowRate, highRate = 1.0 / 3, 5.0 / 3
	offset := math.Mod(constantMS, 2*footagePeriodMS)
	if offset < lowRate*footagePeriodMS {
		return constantMS - offset + offset/lowRate
	}
	return constantMS - offset + footagePeriodMS + (offset-lowRate*footagePeriodMS)/highRate
}

// drawCopy returns original, either unchanged or shifted by a few new bytes.
func (b *builder) drawCopy(original schedule.Content) schedule.Content {
	if b.random.IntN(2) == 0 {
		return original
	}
	shift := 1 + b.random.Int64N(chunkSize)
	shifted := b.drawContent(shift + original.Size)
	shifted.Shared = &schedule.Extent{Seed: original.Seed, Offset: shift, Length: original.Size}
	return shifted
}

// addAnnouncements adds the project that every peer keeps.
func (b *builder) addAnnouncements() {
	const project, intervalMS = "announcements", 5000
	b.addProject(project, b.drawPeers(len(b.Peers)))
	for timeMS := intervalMS / 2.0; timeMS < b.DurationMS; timeMS += intervalMS {
		b.addPut(timeMS, b.drawWriter(b.drawPeers(len(b.Peers)), timeMS), project, fmt.Sprintf("notice-%07.0f.txt", timeMS), b.drawEditSize())
	}
}
