package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	maxSmallEditSize = 16 << 10
	// recoveryTime is how long before a write both peers of a sample must have been connected.
	recoveryTime = 9 * time.Second
)

// Sample is the save-to-readable time of one write on one keeper. Its durations count from the scheduled time.
type Sample struct {
	TimeMS         float64            `json:"time_ms"`
	Operation      schedule.Operation `json:"operation"`
	Project        string             `json:"project"`
	Path           string             `json:"path"`
	Claim          string             `json:"claim"`
	Writer         int                `json:"writer"`
	Keeper         int                `json:"keeper"`
	QueuedMS       float64            `json:"queued_ms"`
	AcknowledgedMS float64            `json:"acknowledged_ms"`
	AppliedMS      float64            `json:"applied_ms,omitempty"`
	ReadableMS     float64            `json:"readable_ms"`
}

// TimelineRow summarizes the samples, in milliseconds, of the small edits scheduled in one second.
type TimelineRow struct {
	Second int `json:"second"`
	Distribution
}

type latencySamples struct {
	byName   map[string][]float64
	bySecond map[int][]float64
	// worst has the slowest sample of each small edit.
	worst []Sample
}

func (l *latencySamples) addSamples(name string, samples ...float64) {
	if len(samples) > 0 {
		l.byName[name] = append(l.byName[name], samples...)
	}
}

func (a *analysis) measureLatencies() {
	const editName, readableName, massKillName = "edit_readable", "small_edit_readable", "small_edit_readable_after_mass_kill"
	samples := &latencySamples{byName: map[string][]float64{}, bySecond: map[int][]float64{}}
	massKills := a.outages.listMassKills()
	a.visitReadableTimes(func(write *history.Request, row eventRow) {
		readable, applied, worst := a.sampleWrite(write, row)
		class := "bulk"
		if !write.Operation.HasContent() || write.Size <= maxSmallEditSize {
			class = "small_edit"
			second := int(write.TimeMS / 1000)
			samples.bySecond[second] = append(samples.bySecond[second], readable...)
			samples.addSamples(readableName+"_"+string(write.Operation), readable...)
			if slices.ContainsFunc(massKills, interval{write.Scheduled, write.Scheduled}.overlaps) {
				samples.addSamples(massKillName, readable...)
			}
			if len(readable) > 0 {
				samples.worst = append(samples.worst, worst)
			}
		}
		if write.Size <= schedule.MaxEditSize {
			samples.addSamples(editName, readable...)
		}
		samples.addSamples(class+"_readable", readable...)
		samples.addSamples(class+"_applied", applied...)
		if write.Outcome == history.OutcomeOK && !a.outages.wasDown(write.Peer, interval{write.Scheduled.Add(-recoveryTime), write.End}) {
			samples.addSamples(class+"_queued", worst.QueuedMS)
			samples.addSamples(class+"_acknowledged", worst.AcknowledgedMS)
		}
	})

	report := a.report
	report.Latencies = map[string]Distribution{}
	for name, values := range samples.byName {
		report.Latencies[name] = SummarizeSamples(values)
	}
	if distribution, ok := report.Latencies[editName]; ok {
		report.EditP50MS, report.EditP99MS = &distribution.P50, &distribution.P99
	}
	if distribution, ok := report.Latencies[readableName]; ok {
		report.SmallEditP50MS, report.SmallEditP99MS = &distribution.P50, &distribution.P99
	}
	if distribution, ok := report.Latencies[massKillName]; ok {
		report.MassKillP99MS = &distribution.P99
	}
	for _, second := range slices.Sorted(maps.Keys(samples.bySecond)) {
		if values := samples.bySecond[second]; len(values) > 0 {
			report.Timeline = append(report.Timeline, TimelineRow{second, SummarizeSamples(values)})
		}
	}
	slices.SortFunc(samples.worst, func(first, second Sample) int { return cmp.Compare(second.ReadableMS, first.ReadableMS) })
	report.WorstSamples = samples.worst[:min(len(samples.worst), maxListedItems)]
}

func getDelayMS(start, end history.Time) float64 {
	if end == history.Never {
		return NeverEnded
	}
	// The clocks of two machines can differ by more than a delay.
	return max(0, float64(end-start)/1000)
}

// isExcluded reports whether a fault excludes the sample of write on keeper, which lasts until end.
func (a *analysis) isExcluded(write *history.Request, keeper int, end history.Time) bool {
	return a.outages.wereDisconnected(write.Peer, keeper, interval{write.Scheduled.Add(-recoveryTime), end})
}

// sampleWrite returns the samples of write on the other keepers, and counts them and the excluded pairs.
func (a *analysis) sampleWrite(write *history.Request, row eventRow) (readable, applied []float64, worst Sample) {
	getDelay := func(end history.Time) float64 { return getDelayMS(write.Scheduled, end) }
	worst = Sample{
		TimeMS: write.TimeMS, Operation: write.Operation, Project: write.Project, Path: write.Path, Claim: write.Claim,
		Writer: write.Peer, QueuedMS: getDelay(write.Start), AcknowledgedMS: getDelay(write.End),
	}
	appliedRow := a.applied.getRow(write.Claim)
	for _, keeper := range row.keepers {
		if keeper == write.Peer {
			continue
		}
		end := row.getTime(keeper)
		if a.isExcluded(write, keeper, end) {
			a.report.ExcludedPairCount++
			continue
		}
		a.report.SampleCount++
		readableMS, appliedMS := getDelay(end), 0.0
		readable = append(readable, readableMS)
		if appliedRow.times != nil {
			appliedMS = getDelay(min(end, appliedRow.getTime(keeper)))
			applied = append(applied, appliedMS)
		}
		if readableMS >= worst.ReadableMS {
			worst.Keeper, worst.AppliedMS, worst.ReadableMS = keeper, appliedMS, readableMS
		}
	}
	return readable, applied, worst
}
