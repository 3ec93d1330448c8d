package report

import (
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// minDocumentSize is the size from which an edit is also a document.
const minDocumentSize = 1_000_000

// Households holds the figures of a run whose peers are in households.
type Households struct {
	// Phases is the table of where the time goes.
	Phases []Phase `json:"phases"`
	// Stages divides the time of the edits' samples.
	Stages []Stage `json:"stages"`
	// Groups maps a property of the edits' samples, such as "size", to the values with the most of the slowest 1%.
	Groups       map[string][]Group `json:"groups"`
	SlowestEdits []SlowEdit         `json:"slowest_edits"`
	// LastHouseholds are those that took the longest to get their footage, relative to their limit.
	LastHouseholds []HouseholdFootage `json:"last_households"`
	Resources
}

// Phase is a measured time in milliseconds, and the least time that the links need, if that is known.
type Phase struct {
	Name     string       `json:"name"`
	Measured Distribution `json:"measured_ms"`
	Limit    Distribution `json:"limit_ms,omitzero"`
}

// FindPhase returns the zero value if the phase has no samples.
func (h *Households) FindPhase(name string) Phase {
	if index := slices.IndexFunc(h.Phases, func(phase Phase) bool { return phase.Name == name }); index >= 0 {
		return h.Phases[index]
	}
	return Phase{}
}

// householdAnalysis adds the indexes that only households need.
type householdAnalysis struct {
	*analysis
	result *Households
	// edits and clips are the acknowledged writes of the load, in the order of their start.
	edits, clips []*history.Request
	// footageStart is the scheduled time of the first clip, or the start of the load.
	footageStart, loadEnd history.Time
	// holders maps a claim id to the time of the first "readable" event on each peer, keeper or not.
	holders  []map[int]history.Time
	machines *machineIndex
}

func (a *analysis) measureHouseholds() {
	if !a.HasHouseholds() {
		return
	}
	h := &householdAnalysis{
		analysis: a, result: &Households{}, footageStart: a.loadStart, machines: newMachineIndex(a.History),
		loadEnd: a.loadStart.Add(schedule.ConvertMilliseconds(a.DurationMS)),
	}
	for _, write := range a.Requests {
		switch {
		case write.Phase != history.PhaseLoad || !write.Operation.IsMutation() || write.Outcome != history.OutcomeOK:
		case write.Size > schedule.MaxEditSize:
			h.clips = append(h.clips, write)
		default:
			h.edits = append(h.edits, write)
		}
	}
	if len(h.clips) > 0 {
		h.footageStart = h.clips[0].Scheduled
	}
	h.indexHolders()
	h.measureEdits()
	h.measureRequests()
	h.measureFootage()
	h.measureResources()
	a.report.Households = h.result
}

func (h *householdAnalysis) indexHolders() {
	h.holders = make([]map[int]history.Time, len(h.Claims))
	for _, batch := range h.Events {
		if batch.Type != apitype.EventReadable {
			continue
		}
		for position, id := range batch.ClaimIDs {
			if h.holders[id] == nil {
				h.holders[id] = map[int]history.Time{}
			}
			time := batch.Base + batch.Offsets[position]
			if earlier, exists := h.holders[id][batch.Peer]; !exists || time < earlier {
				h.holders[id][batch.Peer] = time
			}
		}
	}
}

func (h *householdAnalysis) getHolders(write *history.Request) map[int]history.Time {
	if id, isKnown := h.ClaimIDs[write.Claim]; isKnown {
		return h.holders[id]
	}
	return nil
}

// findHolderTime returns when count of the peers for which isCounted is true had all content of write.
func (h *householdAnalysis) findHolderTime(write *history.Request, count int, isCounted func(peer int) bool) history.Time {
	var times []history.Time
	for peer, time := range h.getHolders(write) {
		if isCounted(peer) {
			times = append(times, time)
		}
	}
	if slices.Sort(times); len(times) < count {
		return history.Never
	}
	return times[count-1]
}

func (h *householdAnalysis) isHost(peer int) bool { return h.Peers[peer].Capacity > 0 }

func (h *householdAnalysis) getHousehold(peer int) int { return h.Peers[peer].Household }

func (h *householdAnalysis) getLink(peer int) schedule.Household {
	return h.Households[h.getHousehold(peer)]
}

// addPhase sorts its arguments. It ignores a phase without samples.
func (h *householdAnalysis) addPhase(name string, measuredMS, limitsMS []float64) {
	if len(measuredMS) > 0 {
		h.result.Phases = append(h.result.Phases, Phase{Name: name, Measured: SummarizeSamples(measuredMS), Limit: SummarizeSamples(limitsMS)})
	}
}

// measureRequests adds the saves of edits and the followers' reads, on peers that were running.
func (h *householdAnalysis) measureRequests() {
	var saves, reads []float64
	for _, request := range h.Requests {
		if request.Phase != history.PhaseLoad || h.outages.wasDown(request.Peer, interval{request.Scheduled, request.End}) {
			continue
		}
		end := request.End
		if request.Outcome != history.OutcomeOK {
			end = history.Never
		}
		switch {
		case request.Operation.IsMutation() && request.Size <= schedule.MaxEditSize:
			saves = append(saves, getDelayMS(request.Scheduled, end))
		case request.ReadKind == history.ReadBytes && slices.Contains(h.Peers[request.Peer].Follows, request.Project):
			reads = append(reads, getDelayMS(request.Scheduled, end))
		}
	}
	h.addPhase("edit_saved", saves, nil)
	h.addPhase("follower_read", reads, nil)
}
