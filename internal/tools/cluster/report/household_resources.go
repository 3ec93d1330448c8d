package report

import (
	"maps"
	"slices"
	"sort"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// fullLinkShare is the share of its rate from which a link counts as full.
const fullLinkShare = 0.8

// Resources tells what the machines, links and peers did. Shares, CPU use and link counts cover the time from the
// first clip until the end of the load. Byte counts last until convergence.
type Resources struct {
	Machines MachineShares `json:"machines"`
	Links    []LinkClass   `json:"links"`
	Hosts    PeerClass     `json:"hosts"`
	Others   PeerClass     `json:"other_peers"`

	// LinkBytes is what all households received. UsefulBytes counts each write once for each other household in which
	// a peer completed it.
	LinkBytes              int64   `json:"link_bytes"`
	UsefulBytes            int64   `json:"useful_bytes"`
	LinkBytesPerUsefulByte float64 `json:"link_bytes_per_useful_byte"`
	// AuthorUploadCopies is all that the household of a footage author sent, over the size of its clips.
	AuthorUploadCopies Distribution `json:"author_upload_copies"`
	// HostControlBytesPerEdit is what all hosts received besides content, over the number of edits.
	HostControlBytesPerEdit float64 `json:"host_control_bytes_per_edit"`
}

// MachineShares are means over the machines. Busy, Steal and Idle add up to 1.
type MachineShares struct {
	Busy  float64 `json:"busy"`
	Steal float64 `json:"steal"`
	Idle  float64 `json:"idle"`
	Disk  float64 `json:"disk"`
}

// LinkClass has means over the households with one upload rate: the used share of each rate, and the share of the
// time in which that was at least fullLinkShare.
type LinkClass struct {
	UploadMbit        float64 `json:"upload_mbit_s"`
	UploadShare       float64 `json:"upload_share"`
	DownloadShare     float64 `json:"download_share"`
	UploadFullShare   float64 `json:"upload_full_share"`
	DownloadFullShare float64 `json:"download_full_share"`
}

// PeerClass describes the peers of one kind that were never down.
type PeerClass struct {
	CPUPercent Distribution `json:"cpu_percent"`
	LinkCount  Distribution `json:"link_count"`
}

// machineLoad describes one household and its machine between two samples.
type machineLoad struct {
	interval
	MachineShares
	uploadShare, downloadShare float64
}

func (l machineLoad) isSaturated() bool { return l.Busy+l.Steal >= 0.9 }

// machineIndex is indexed by household.
type machineIndex struct {
	loads  [][]machineLoad
	totals []history.LinkTraffic
}

func newMachineIndex(h *history.History) *machineIndex {
	index := &machineIndex{loads: make([][]machineLoad, len(h.Households)), totals: make([]history.LinkTraffic, len(h.Households))}
	previousSamples, previousLinks := make([]*history.Machine, len(h.Households)), make([]history.LinkTraffic, len(h.Households))
	for _, sample := range h.Machines {
		for _, link := range sample.Links {
			household := link.Household
			previous, previousLink := previousSamples[household], previousLinks[household]
			if previousSamples[household], previousLinks[household] = sample, link; previous == nil {
				continue
			}
			sentBytes, receivedBytes := link.SentBytes-previousLink.SentBytes, link.ReceivedBytes-previousLink.ReceivedBytes
			index.totals[household].SentBytes += sentBytes
			index.totals[household].ReceivedBytes += receivedBytes
			seconds := sample.Time.Sub(previous.Time).Seconds()
			index.loads[household] = append(index.loads[household], machineLoad{
				interval: interval{previous.Time, sample.Time}, MachineShares: computeMachineShares(previous, sample),
				uploadShare:   computeRatio(h.Households[household].GetUploadTime(sentBytes).Seconds(), seconds),
				downloadShare: computeRatio(h.Households[household].GetDownloadTime(receivedBytes).Seconds(), seconds),
			})
		}
	}
	return index
}

func computeMachineShares(first, last *history.Machine) MachineShares {
	busy, steal, idle := last.BusySeconds-first.BusySeconds, last.StealSeconds-first.StealSeconds, last.IdleSeconds-first.IdleSeconds
	total := busy + steal + idle
	return MachineShares{
		Busy: computeRatio(busy, total), Steal: computeRatio(steal, total), Idle: computeRatio(idle, total),
		Disk: computeRatio(last.DiskSeconds-first.DiskSeconds, last.Time.Sub(first.Time).Seconds()),
	}
}

// getLoadAt returns the zero value after the last sample.
func (m *machineIndex) getLoadAt(household int, time history.Time) machineLoad {
	loads := m.loads[household]
	if index := sort.Search(len(loads), func(index int) bool { return loads[index].end > time }); index < len(loads) {
		return loads[index]
	}
	return machineLoad{}
}

func computeMean(loads []machineLoad, getValue func(machineLoad) float64) float64 {
	var sum float64
	for _, load := range loads {
		sum += getValue(load)
	}
	return computeRatio(sum, float64(len(loads)))
}

func computeFullShare(loads []machineLoad, getShare func(machineLoad) float64) float64 {
	full := slices.DeleteFunc(slices.Clone(loads), func(load machineLoad) bool { return getShare(load) < fullLinkShare })
	return computeRatio(float64(len(full)), float64(len(loads)))
}

func (h *householdAnalysis) measureResources() {
	h.measureMachines()
	h.measureLinkBytes()
	h.measurePeers()
}

func (h *householdAnalysis) measureMachines() {
	var all []machineLoad
	byRate := map[float64][]machineLoad{}
	for household, loads := range h.machines.loads {
		for _, load := range loads {
			if rate := h.Households[household].UploadMbit; load.overlaps(interval{h.footageStart, h.loadEnd}) {
				all, byRate[rate] = append(all, load), append(byRate[rate], load)
			}
		}
	}
	h.result.Machines = MachineShares{
		Busy:  computeMean(all, func(load machineLoad) float64 { return load.Busy }),
		Steal: computeMean(all, func(load machineLoad) float64 { return load.Steal }),
		Idle:  computeMean(all, func(load machineLoad) float64 { return load.Idle }),
		Disk:  computeMean(all, func(load machineLoad) float64 { return load.Disk }),
	}
	getUpload := func(load machineLoad) float64 { return load.uploadShare }
	getDownload := func(load machineLoad) float64 { return load.downloadShare }
	for _, rate := range slices.Sorted(maps.Keys(byRate)) {
		loads := byRate[rate]
		h.result.Links = append(h.result.Links, LinkClass{
			UploadMbit: rate, UploadShare: computeMean(loads, getUpload), DownloadShare: computeMean(loads, getDownload),
			UploadFullShare: computeFullShare(loads, getUpload), DownloadFullShare: computeFullShare(loads, getDownload),
		})
	}
}

func (h *householdAnalysis) measureLinkBytes() {
	result := h.result
	for _, total := range h.machines.totals {
		result.LinkBytes += total.ReceivedBytes
	}
	for _, write := range slices.Concat(h.edits, h.clips) {
		households := h.ListHouseholds(append(slices.Collect(maps.Keys(h.getHolders(write))), write.Peer))
		result.UsefulBytes += write.Size * int64(len(households)-1)
	}
	result.LinkBytesPerUsefulByte = computeRatio(float64(result.LinkBytes), float64(result.UsefulBytes))

	clipBytes := map[int]int64{}
	for _, clip := range h.clips {
		clipBytes[h.getHousehold(clip.Peer)] += clip.Size
	}
	var copyCounts []float64
	for household, byteCount := range clipBytes {
		copyCounts = append(copyCounts, computeRatio(float64(h.machines.totals[household].SentBytes), float64(byteCount)))
	}
	result.AuthorUploadCopies = SummarizeSamples(copyCounts)
}

func (h *householdAnalysis) measurePeers() {
	usages := make([][]*history.Usage, len(h.Peers))
	for _, usage := range h.Usages {
		if len(h.outages.downIntervals[usage.Peer]) == 0 {
			usages[usage.Peer] = append(usages[usage.Peer], usage)
		}
	}
	var hosts, others [][]*history.Usage
	var controlBytes int64
	for peer, samples := range usages {
		if !h.isHost(peer) {
			others = append(others, samples)
			continue
		}
		hosts = append(hosts, samples)
		for _, sample := range samples {
			switch sample.Boundary {
			case history.PhaseLoad:
				controlBytes -= sample.ReceivedBytes - sample.ReceivedContentBytes
			case history.PhaseSettled:
				controlBytes += sample.ReceivedBytes - sample.ReceivedContentBytes
			}
		}
	}
	h.result.Hosts, h.result.Others = h.summarizePeers(hosts), h.summarizePeers(others)
	h.result.HostControlBytesPerEdit = computeRatio(float64(controlBytes), float64(len(h.edits)))
}

func (h *householdAnalysis) summarizePeers(usages [][]*history.Usage) PeerClass {
	var cpuPercents, linkCounts []float64
	for _, samples := range usages {
		samples = slices.DeleteFunc(slices.Clone(samples), func(sample *history.Usage) bool {
			return sample.Time < h.footageStart || sample.Time > h.loadEnd
		})
		for _, sample := range samples {
			linkCounts = append(linkCounts, float64(sample.LinkCount))
		}
		if len(samples) > 1 {
			first, last := samples[0], samples[len(samples)-1]
			cpuPercents = append(cpuPercents, computeRatio(100*(last.CPUSeconds-first.CPUSeconds), last.Time.Sub(first.Time).Seconds()))
		}
	}
	return PeerClass{CPUPercent: SummarizeSamples(cpuPercents), LinkCount: SummarizeSamples(linkCounts)}
}
