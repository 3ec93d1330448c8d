package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// The starts of the second and third phase at the nominal duration.
const nominalChurnStartMS, nominalFootageStartMS = 20_000, 30_000

// drawScaledMS returns a uniform time between two that are given for the nominal duration.
func (b *householdBuilder) drawScaledMS(minMS, maxMS float64) float64 {
	return math.Floor(b.timeScale * (minMS + (maxMS-minMS)*b.random.Float64()))
}

func (b *householdBuilder) getFootageStartMS() float64 {
	return math.Floor(nominalFootageStartMS * b.timeScale)
}

func (b *householdBuilder) addFootage() {
	const nominalSlowCount, nominalMediumCount = 16, 4
	if b.OmitsFootage {
		return
	}
	scale := b.sizeScale * cmp.Or(b.AuthorScale, 1)
	countSlowKeepers := func(c *crew) (count int) {
		for _, peer := range c.peers {
			if b.getHousehold(peer).UploadMbit == slowMbit && !slices.Contains(c.followers, peer) {
				count++
			}
		}
		return count
	}
	// A slow keeper could not receive all that a faster author sends.
	fastestFirst := slices.Clone(b.crews)
	slices.SortStableFunc(fastestFirst, func(first, second *crew) int { return countSlowKeepers(first) - countSlowKeepers(second) })
	b.addAuthors(fastestFirst, mediumMbit, int(math.Round(nominalMediumCount*scale)))

	var candidates []*crew
	for _, offset := range []int{1, 2, 0} {
		for index := offset; index < len(b.crews); index += 3 {
			candidates = append(candidates, b.crews[index])
		}
	}
	b.addAuthors(candidates, slowMbit, max(1, int(math.Round(nominalSlowCount*scale))))
}

// addAuthors gives the first count of candidates that have a suitable writer an author with an uplink of uploadMbit.
func (b *householdBuilder) addAuthors(candidates []*crew, uploadMbit float64, count int) {
	for _, c := range candidates {
		writers := slices.DeleteFunc(slices.Clone(c.writers), func(peer int) bool {
			return b.getHousehold(peer).UploadMbit != uploadMbit || b.hasAuthor(b.Peers[peer].Household)
		})
		if count > 0 && len(writers) > 0 && !c.hasAuthor {
			c.author, c.hasAuthor = writers[b.random.IntN(len(writers))], true
			b.addClips(c)
			count--
		}
	}
}

func (b *householdBuilder) hasAuthor(household int) bool {
	return slices.ContainsFunc(b.crews, func(c *crew) bool { return c.hasAuthor && b.Peers[c.author].Household == household })
}

// addClips fills the author's uplink. The author saves a clip once its uplink could have sent 90% of the previous one.
func (b *householdBuilder) addClips(c *crew) {
	const minClipSize, maxClipSize = 20e6, 200e6
	bytesPerMS := b.getHousehold(c.author).UploadMbit * 1e3 / 8
	timeMS := b.getFootageStartMS() + b.drawScaledMS(0, 2000)
	for remaining, index := bytesPerMS*(b.DurationMS-b.getFootageStartMS()), 0; remaining > 0; index++ {
		size := min(b.drawLogUniform(minClipSize, maxClipSize), max(remaining, minClipSize))
		b.addPut(math.Floor(timeMS), c.author, c.project, fmt.Sprintf("footage/clip-%d.mov", index), int64(size))
		timeMS, remaining = timeMS+0.9*size/bytesPerMS, remaining-size
	}
}

func (b *householdBuilder) drawLogUniform(smallest, largest float64) float64 {
	return smallest * math.Pow(largest/smallest, b.random.Float64())
}

// addLaptopChurn keeps a third of the laptops paused or killed, except for the authors, and loses one household.
func (b *householdBuilder) addLaptopChurn() {
	if b.OmitsChurn {
		return
	}
	for peer, kind := range b.kinds {
		if kind != laptop || slices.ContainsFunc(b.crews, func(c *crew) bool { return c.hasAuthor && c.author == peer }) {
			continue
		}
		for timeMS := b.getFootageStartMS() - b.drawScaledMS(0, 180_000); timeMS < b.DurationMS; {
			startMS := max(timeMS, b.drawScaledMS(nominalChurnStartMS, nominalFootageStartMS))
			endMS := timeMS + b.drawScaledMS(30_000, 90_000)
			if endMS > startMS+1000 {
				during := interval{startMS, min(endMS, b.DurationMS+b.drawScaledMS(5000, 15_000))}
				operation := []schedule.Operation{schedule.Pause, schedule.Kill}[b.random.IntN(2)]
				b.outages[peer] = append(b.outages[peer], outage{during, operation})
			}
			timeMS = endMS + b.drawScaledMS(60_000, 180_000)
		}
	}
	for _, peer := range b.crews[0].peers {
		if household := b.Peers[peer].Household; household != 0 && !b.hasAuthor(household) {
			b.loseHousehold(household)
			break
		}
	}
}

// loseHousehold kills a household for good in the middle of the footage. It cuts the link first, so that no other
// peer sees a connection close.
func (b *householdBuilder) loseHousehold(household int) {
	const cutLeadMS = 300
	cutMS := math.Floor((b.getFootageStartMS() + b.DurationMS) / 2)
	b.addStep(schedule.Step{TimeMS: cutMS, Operation: schedule.Partition, Groups: [][]int{b.householdPeers[household]}})
	for _, peer := range b.householdPeers[household] {
		final := outage{interval{cutMS + cutLeadMS, math.Inf(1)}, schedule.Kill}
		var earlier []outage
		for _, existing := range b.outages[peer] {
			if existing.endMS < cutMS-1000 {
				earlier = append(earlier, existing)
			} else {
				final.startMS = min(final.startMS, existing.startMS)
			}
		}
		b.outages[peer] = append(earlier, final)
	}
}

func (b *householdBuilder) addEdits() {
	const minSize, maxSize, fileCount, sharedShare = 4000, 300_000, 200, 0.02
	for _, timeMS := range b.drawTimes(cmp.Or(b.options.EditRate, nominalEditRate*b.getLoadScale())) {
		c := b.drawBusyCrew()
		// The deliveries of the shared project grow with the number of peers, so its rate does not.
		if b.random.Float64() < sharedShare/max(1, b.sizeScale) {
			c = b.sharedCrew
		}
		path := fmt.Sprintf("edit/cut-%d.bin", b.drawHarmonic(fileCount, nil))
		b.addOverwrite(c, timeMS, path, b.drawLogUniform(minSize, maxSize))
	}
}

// addDocuments rewrites large documents beside the footage. A follower in another household reads each soon after.
func (b *householdBuilder) addDocuments() {
	const minSize, fileCount, readDelayMS, waitMS = 1_000_000, 10, 1000, 60_000
	for _, timeMS := range b.drawTimes(b.DocumentRate) {
		if timeMS < b.getFootageStartMS() {
			continue
		}
		c, path := b.drawBusyCrew(), fmt.Sprintf("documents/document-%d.bin", b.drawHarmonic(fileCount, nil))
		writer, isAdded := b.addOverwrite(c, timeMS, path, minSize+b.random.Float64()*(schedule.MaxEditSize-minSize))
		readMS := timeMS + readDelayMS
		for _, follower := range b.drawSubset(c.followers, len(c.followers)) {
			if isAdded && b.Peers[follower].Household != b.Peers[writer].Household && b.isAwake(follower, readMS) {
				b.addStep(schedule.Step{TimeMS: readMS, Operation: schedule.Read, Peer: follower, Project: c.project, Path: path, WaitMS: waitMS})
				break
			}
		}
	}
}

// drawBusyCrew draws by Zipf's law. Above the nominal size, the copies of one nominal crew are equally likely.
func (b *householdBuilder) drawBusyCrew() *crew {
	copyCount := max(1, b.sizeScale)
	rank := b.drawHarmonic(min(len(b.crews), nominalProjectCount), nil)
	return b.crews[min(len(b.crews)-1, int((float64(rank)+b.random.Float64())*copyCount))]
}

// addOverwrite adds a write by one of the crew's writers, unless all of them are down.
func (b *householdBuilder) addOverwrite(c *crew, timeMS float64, path string, size float64) (writer int, isAdded bool) {
	index := b.drawHarmonic(len(c.writers), func(index int) bool { return b.isAwake(c.writers[index], timeMS) })
	if index < 0 {
		return 0, false
	}
	writer = c.writers[index]
	b.addStep(schedule.Step{
		TimeMS: timeMS, Operation: schedule.Overwrite, Peer: writer, Project: c.project, Path: path, Content: b.drawContent(int64(size)),
	})
	return writer, true
}

func (b *householdBuilder) isAwake(peer int, timeMS float64) bool {
	const marginMS = 1000
	return !b.hasOutage(peer, interval{timeMS - marginMS, timeMS + marginMS})
}

// drawHarmonic returns an index below count with a probability proportional to 1/(index+1), or -1 if isAllowed,
// which may be nil, rejects all.
func (b *householdBuilder) drawHarmonic(count int, isAllowed func(index int) bool) int {
	selected, weightSum := -1, 0.0
	for index := range count {
		if isAllowed != nil && !isAllowed(index) {
			continue
		}
		weight := 1 / float64(index+1)
		if weightSum += weight; b.random.Float64()*weightSum < weight {
			selected = index
		}
	}
	return selected
}
