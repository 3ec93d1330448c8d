package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// stageNames are the consecutive parts of a sample. They end when the save is acknowledged, the keeper has the claim,
// a keeper outside the author's household has the content, one in the keeper's household has it, and the keeper has it.
var stageNames = [...]string{"save", "claim", "first_copy", "spread", "lan"}

// Stage tells how much of the samples' time one of stageNames takes. Unfinished samples count only in SlowestCount.
type Stage struct {
	Name             string  `json:"name"`
	TimeShare        float64 `json:"time_share"`
	SlowestTimeShare float64 `json:"slowest_time_share"`
	// SlowestCount is the number of the slowest 1% of the samples in which this stage is the longest.
	SlowestCount int `json:"slowest_count"`
}

// Group holds the samples that have one value of a property.
type Group struct {
	Value string `json:"value"`
	Distribution
	SlowestCount int `json:"slowest_count"`
}

// SlowEdit is the slowest sample of an edit.
type SlowEdit struct {
	TimeMS     float64 `json:"time_ms"`
	Claim      string  `json:"claim"`
	Project    string  `json:"project"`
	Size       int64   `json:"size"`
	Writer     int     `json:"writer"`
	Keeper     int     `json:"keeper"`
	ReadableMS float64 `json:"readable_ms"`
	// StageMS has the duration of each element of Households.Stages.
	StageMS [len(stageNames)]float64 `json:"stage_ms"`
	// SlowestCount is the number of the edit's samples in the slowest 1%.
	SlowestCount int `json:"slowest_count"`
}

type editSample struct {
	write      *history.Request
	keeper     int
	readableMS float64
	stageMS    [len(stageNames)]float64
}

func (h *householdAnalysis) measureEdits() {
	var samples []editSample
	var untilLast []float64
	h.visitReadableTimes(func(write *history.Request, row eventRow) {
		if write.Size > schedule.MaxEditSize {
			return
		}
		if ofWrite := h.listEditSamples(write, row); len(ofWrite) > 0 {
			samples = append(samples, ofWrite...)
			untilLast = append(untilLast, slices.MaxFunc(ofWrite, compareReadable).readableMS)
		}
	})
	slices.SortStableFunc(samples, func(first, second editSample) int { return compareReadable(second, first) })

	var all, limits, loaded, loadedLimits, documents []float64
	for _, sample := range samples {
		limitMS := h.computeEditLimitMS(sample)
		all, limits = append(all, sample.readableMS), append(limits, limitMS)
		if sample.write.Scheduled >= h.footageStart && len(h.clips) > 0 {
			loaded, loadedLimits = append(loaded, sample.readableMS), append(loadedLimits, limitMS)
		}
		if sample.write.Size >= minDocumentSize {
			uploadTime := h.getLink(sample.write.Peer).GetUploadTime(sample.write.Size)
			documents = append(documents, subtractMS(sample.readableMS, convertToMS(uploadTime)))
		}
	}
	h.addPhase("edit", all, limits)
	h.addPhase("edit_beside_footage", loaded, loadedLimits)
	h.addPhase("edit_on_last_keeper", untilLast, nil)
	h.addPhase("document_minus_upload", documents, nil)

	slowestCount := (len(samples) + 99) / 100
	h.measureStages(samples, slowestCount)
	h.groupSamples(samples, slowestCount)
	h.listSlowestEdits(samples[:slowestCount])
}

func compareReadable(first, second editSample) int {
	return cmp.Compare(first.readableMS, second.readableMS)
}

func convertToMS(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// subtractMS keeps NeverEnded, and returns at least 0.
func subtractMS(end, start float64) float64 {
	if end == NeverEnded && start != NeverEnded {
		return NeverEnded
	}
	return max(0, end-start)
}

func (h *householdAnalysis) listEditSamples(write *history.Request, row eventRow) (samples []editSample) {
	source := h.getHousehold(write.Peer)
	firstCopy, firstInHousehold := history.Never, map[int]history.Time{}
	for _, keeper := range row.keepers {
		household, time := h.getHousehold(keeper), row.getTime(keeper)
		if household != source {
			firstCopy, firstInHousehold[household] = min(firstCopy, time), min(cmp.Or(firstInHousehold[household], history.Never), time)
		}
	}
	applied := h.applied.getRow(write.Claim)
	for _, keeper := range row.keepers {
		end := row.getTime(keeper)
		if keeper == write.Peer || h.isExcluded(write, keeper, end) {
			continue
		}
		stageEnds := [...]history.Time{write.End, applied.getTime(keeper), firstCopy, firstInHousehold[h.getHousehold(keeper)], end}
		if h.getHousehold(keeper) == source {
			stageEnds[2] = 0 // The content of this sample need not leave the household.
		}
		sample := editSample{write: write, keeper: keeper}
		for stage, stageEnd := range stageEnds {
			endMS := max(sample.readableMS, getDelayMS(write.Scheduled, min(stageEnd, end)))
			sample.stageMS[stage], sample.readableMS = subtractMS(endMS, sample.readableMS), endMS
		}
		samples = append(samples, sample)
	}
	return samples
}

// computeEditLimitMS returns one direct one-way delay, plus the content once through the slower of two idle links.
func (h *householdAnalysis) computeEditLimitMS(sample editSample) float64 {
	source, destination := h.getHousehold(sample.write.Peer), h.getHousehold(sample.keeper)
	if source == destination {
		return 0
	}
	size := sample.write.Size
	transferTime := max(h.Households[source].GetUploadTime(size), h.Households[destination].GetDownloadTime(size))
	return convertToMS(h.GetOneWayDelay(source, destination) + transferTime)
}

// measureStages takes the samples from the slowest to the fastest.
func (h *householdAnalysis) measureStages(samples []editSample, slowestCount int) {
	stages := make([]Stage, len(stageNames))
	var totalMS, slowestMS float64
	for rank, sample := range samples {
		if rank < slowestCount {
			stages[slices.Index(sample.stageMS[:], slices.Max(sample.stageMS[:]))].SlowestCount++
		}
		if sample.readableMS == NeverEnded {
			continue
		}
		for index, durationMS := range sample.stageMS {
			stages[index].TimeShare += durationMS
			totalMS += durationMS
			if rank < slowestCount {
				stages[index].SlowestTimeShare += durationMS
				slowestMS += durationMS
			}
		}
	}
	for index := range stages {
		stage := &stages[index]
		stage.Name = stageNames[index]
		stage.TimeShare, stage.SlowestTimeShare = computeRatio(stage.TimeShare, totalMS), computeRatio(stage.SlowestTimeShare, slowestMS)
	}
	h.result.Stages = stages
}

// groupSamples takes the samples from the slowest to the fastest.
func (h *householdAnalysis) groupSamples(samples []editSample, slowestCount int) {
	const maxGroupCount = 6
	h.result.Groups = map[string][]Group{}
	for property, getValue := range h.listProperties() {
		times, slowestCounts := map[string][]float64{}, map[string]int{}
		for rank, sample := range samples {
			value := getValue(sample)
			if times[value] = append(times[value], sample.readableMS); rank < slowestCount {
				slowestCounts[value]++
			}
		}
		var groups []Group
		for _, value := range slices.Sorted(maps.Keys(times)) {
			groups = append(groups, Group{Value: value, Distribution: SummarizeSamples(times[value]), SlowestCount: slowestCounts[value]})
		}
		slices.SortStableFunc(groups, func(first, second Group) int { return second.SlowestCount - first.SlowestCount })
		h.result.Groups[property] = groups[:min(len(groups), maxGroupCount)]
	}
}

func (h *householdAnalysis) listProperties() map[string]func(editSample) string {
	isAuthor := map[int]bool{}
	for _, clip := range h.clips {
		isAuthor[h.getHousehold(clip.Peer)] = true
	}
	describeHousehold := func(peer int) string {
		return fmt.Sprintf("%d (%s, %v)", h.getHousehold(peer), h.getLink(peer).Site, h.getLink(peer).UploadMbit)
	}
	getLoad := func(s editSample, peer int) machineLoad {
		return h.machines.getLoadAt(h.getHousehold(peer), s.write.Scheduled)
	}
	subscriberFaults := h.findSubscriberFaults()
	return map[string]func(editSample) string{
		"size":    func(s editSample) string { return describeSize(s.write.Size) },
		"project": func(s editSample) string { return s.write.Project },
		"second":  func(s editSample) string { return fmt.Sprint(int(s.write.TimeMS / 1000)) },
		"author_uplink": func(s editSample) string {
			suffix := ""
			if isAuthor[h.getHousehold(s.write.Peer)] && s.write.Scheduled >= h.footageStart {
				suffix = " with footage"
			}
			return fmt.Sprint(h.getLink(s.write.Peer).UploadMbit, suffix)
		},
		"keeper_downlink": func(s editSample) string {
			link, suffix := h.getLink(s.keeper), ""
			if getLoad(s, s.keeper).downloadShare >= fullLinkShare {
				suffix = " full"
			}
			return fmt.Sprint(link.DownloadMbit, suffix)
		},
		"author_household": func(s editSample) string { return describeHousehold(s.write.Peer) },
		"keeper_household": func(s editSample) string { return describeHousehold(s.keeper) },
		"keeper_is_host":   func(s editSample) string { return fmt.Sprint(h.isHost(s.keeper)) },
		"machine_is_saturated": func(s editSample) string {
			return fmt.Sprint(getLoad(s, s.write.Peer).isSaturated() || getLoad(s, s.keeper).isSaturated())
		},
		"subscriber_fault": func(s editSample) string { return subscriberFaults[s.write] },
	}
}

func describeSize(size int64) string {
	for _, kilobytes := range []int64{16, 64, 300} {
		if size <= kilobytes*1000 {
			return fmt.Sprintf("up to %d kB", kilobytes)
		}
	}
	return "larger"
}

// findSubscriberFaults returns, for each write, the last fault of a subscriber of its project shortly before it.
// Such a peer may have been on the write's path.
func (h *householdAnalysis) findSubscriberFaults() map[*history.Request]string {
	const lookBack, lookAhead = time.Second, 200 * time.Millisecond
	faults := map[string][]*history.Fault{}
	for project, subscribers := range h.subscribers {
		for _, fault := range h.Faults {
			if fault.Operation.IsPeerFault() && (slices.Contains(subscribers.Keepers, fault.Peer) || slices.Contains(subscribers.Followers, fault.Peer)) {
				faults[project] = append(faults[project], fault)
			}
		}
	}
	result := map[*history.Request]string{}
	for _, write := range h.Requests {
		result[write] = "none"
		for _, fault := range faults[write.Project] {
			if fault.Start >= write.Scheduled.Add(-lookBack) && fault.Start <= write.Scheduled.Add(lookAhead) {
				result[write] = string(fault.Operation)
			}
		}
	}
	return result
}

// listSlowestEdits takes the samples from the slowest to the fastest.
func (h *householdAnalysis) listSlowestEdits(slowest []editSample) {
	counts := map[*history.Request]int{}
	for _, sample := range slowest {
		counts[sample.write]++
	}
	for _, sample := range slowest {
		if write := sample.write; counts[write] > 0 && len(h.result.SlowestEdits) < maxListedItems {
			h.result.SlowestEdits = append(h.result.SlowestEdits, SlowEdit{
				TimeMS: write.TimeMS, Claim: write.Claim, Project: write.Project, Size: write.Size, Writer: write.Peer,
				Keeper: sample.keeper, ReadableMS: sample.readableMS, StageMS: sample.stageMS, SlowestCount: counts[write],
			})
			delete(counts, write)
		}
	}
}
