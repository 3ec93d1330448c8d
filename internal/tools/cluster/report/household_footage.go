package report

import (
	"cmp"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// HouseholdFootage tells when all keepers of a household that were never down had all clips, from the first clip on.
type HouseholdFootage struct {
	Household    int     `json:"household"`
	DownloadMbit float64 `json:"download_mbit_s"`
	CompleteMS   float64 `json:"complete_ms"`
	LimitMS      float64 `json:"limit_ms"`
}

// measureFootage compares the clips with links that carry nothing else, and each clip once and in order.
func (h *householdAnalysis) measureFootage() {
	var firstCopies, firstLimits, hostCopies, hostLimits []float64
	uploadEnds, downloadEnds := make([]history.Time, len(h.Households)), make([]history.Time, len(h.Households))
	households := map[int]HouseholdFootage{}
	for _, clip := range h.clips {
		source := h.getHousehold(clip.Peer)
		uploadEnds[source] = max(uploadEnds[source], clip.Scheduled).Add(h.Households[source].GetUploadTime(clip.Size))
		isRemote := func(peer int) bool { return h.getHousehold(peer) != source }
		firstCopies = append(firstCopies, getDelayMS(clip.Scheduled, h.findHolderTime(clip, 1, isRemote)))
		firstLimits = append(firstLimits, getDelayMS(clip.Scheduled, uploadEnds[source]))
		hostCopies = append(hostCopies, getDelayMS(h.footageStart, h.findHolderTime(clip, schedule.HostCopyCount, h.isHost)))
		hostLimits = append(hostLimits, getDelayMS(h.footageStart, uploadEnds[source]))

		keepers := slices.DeleteFunc(slices.Clone(h.subscribers[clip.Project].Keepers), func(peer int) bool {
			return !isRemote(peer) || h.outages.wereDisconnected(clip.Peer, peer, interval{h.loadStart, history.Never})
		})
		for _, index := range h.ListHouseholds(keepers) {
			link, footage := h.Households[index], households[index]
			downloadEnds[index] = max(downloadEnds[index], clip.Scheduled).Add(link.GetDownloadTime(clip.Size))
			footage.Household, footage.DownloadMbit = index, link.DownloadMbit
			footage.LimitMS = max(footage.LimitMS, getDelayMS(h.footageStart, max(downloadEnds[index], uploadEnds[source])))
			for _, keeper := range keepers {
				if h.getHousehold(keeper) == index {
					footage.CompleteMS = max(footage.CompleteMS, getDelayMS(h.footageStart, h.readable.getRow(clip.Claim).getTime(keeper)))
				}
			}
			households[index] = footage
		}
	}
	h.addPhase("clip_first_copy", firstCopies, firstLimits)
	if h.countHosts() >= schedule.HostCopyCount {
		h.addPhase("clip_on_three_hosts", hostCopies, hostLimits)
		h.measureEditsOnHosts()
	}
	h.addHouseholdFootage(slices.Collect(maps.Values(households)))
}

func (h *householdAnalysis) addHouseholdFootage(households []HouseholdFootage) {
	var completions, limits []float64
	for _, footage := range households {
		completions, limits = append(completions, footage.CompleteMS), append(limits, footage.LimitMS)
	}
	h.addPhase("household_has_footage", completions, limits)
	slices.SortFunc(households, func(first, second HouseholdFootage) int {
		return cmp.Or(cmp.Compare(second.CompleteMS/second.LimitMS, first.CompleteMS/first.LimitMS), first.Household-second.Household)
	})
	h.result.LastHouseholds = households[:min(len(households), maxListedItems)]
}

func (h *householdAnalysis) measureEditsOnHosts() {
	var times []float64
	for _, edit := range h.edits {
		if end := h.findHolderTime(edit, schedule.HostCopyCount, h.isHost); !h.outages.wasDown(edit.Peer, interval{edit.Scheduled, end}) {
			times = append(times, getDelayMS(edit.Scheduled, end))
		}
	}
	h.addPhase("edit_on_three_hosts", times, nil)
}

func (h *householdAnalysis) countHosts() (count int) {
	for peer := range h.Peers {
		if h.isHost(peer) {
			count++
		}
	}
	return count
}
