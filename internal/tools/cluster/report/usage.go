package report

import "github.com/permanode-mesh/pmesh/internal/tools/cluster/history"

// Idle describes the median peer, and the mean link count, while no request is running.
type Idle struct {
	MedianCPUPercent     float64 `json:"median_cpu_percent"`
	MedianBytesPerSecond float64 `json:"median_sent_bytes_per_s"`
	MeanLinkCount        float64 `json:"mean_link_count"`
}

type processKey struct{ peer, startCount int }

// measureUsage sums the growth of each process's counters from the start of the load until convergence.
func (a *analysis) measureUsage() {
	report := a.report
	previous := map[processKey]history.Usage{}
	isSettled := map[int]bool{}
	var linkSum, linkSampleCount float64
	var pssSamples []float64
	for _, usage := range a.Usages {
		report.MaxRSSBytes = max(report.MaxRSSBytes, usage.MaxRSSBytes)
		if usage.Boundary == history.PhaseAudit {
			pssSamples = append(pssSamples, float64(usage.PSSBytes))
		}
		key := processKey{usage.Peer, usage.StartCount}
		if usage.Boundary != history.PhaseLoad && !isSettled[usage.Peer] {
			report.ReceivedBytes += usage.ReceivedBytes - previous[key].ReceivedBytes
			report.ReconcileBytes += usage.ReconcileBytes - previous[key].ReconcileBytes
			report.PeerCPUSeconds += usage.CPUSeconds - previous[key].CPUSeconds
			linkSum += float64(usage.LinkCount)
			linkSampleCount++
			isSettled[usage.Peer] = usage.Boundary != ""
		}
		previous[key] = *usage
	}
	report.MeanLinkCount = computeRatio(linkSum, linkSampleCount)
	report.MedianPSSBytes = SummarizeSamples(pssSamples).P50
	for _, milestone := range a.Milestones {
		switch milestone.Phase {
		case history.PhaseLoad:
			report.RunnerCPUSeconds -= milestone.RunnerCPUSeconds
		case history.PhaseSettled:
			report.RunnerCPUSeconds += milestone.RunnerCPUSeconds
		}
	}
	a.measureIdle()
}

func (a *analysis) measureIdle() {
	starts := map[int]*history.Usage{}
	var cpuPercents, byteRates []float64
	var linkSum float64
	for _, usage := range a.Usages {
		if usage.Boundary == history.PhaseIdle {
			starts[usage.Peer] = usage
		}
		if start := starts[usage.Peer]; start != nil && usage.Boundary == history.PhaseAudit {
			seconds := usage.Time.Sub(start.Time).Seconds()
			cpuPercents = append(cpuPercents, computeRatio(100*(usage.CPUSeconds-start.CPUSeconds), seconds))
			byteRates = append(byteRates, computeRatio(float64(usage.SentBytes-start.SentBytes), seconds))
			linkSum += float64(usage.LinkCount)
		}
	}
	if len(cpuPercents) > 0 {
		a.report.Idle = &Idle{
			MedianCPUPercent:     SummarizeSamples(cpuPercents).P50,
			MedianBytesPerSecond: SummarizeSamples(byteRates).P50,
			MeanLinkCount:        computeRatio(linkSum, float64(len(cpuPercents))),
		}
	}
}
