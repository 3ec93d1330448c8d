// Package report computes report.json from the history of a cluster run.
package report

import (
	"fmt"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// NeverEnded is the value of a time that never ended, in any unit.
const NeverEnded = 1e9

// maxListedItems bounds each diagnostic list, and the violations of each promise.
const maxListedItems = 20

// Report holds the figures of one run. docs/cluster-report.md defines them.
type Report struct {
	Violations     []Violation `json:"violations"`
	ViolationCount int         `json:"violation_count"`
	PeerCount      int         `json:"peer_count"`

	ClaimConvergenceSeconds   float64  `json:"claim_convergence_s"`
	ContentConvergenceSeconds float64  `json:"content_convergence_s"`
	EditP50MS                 *float64 `json:"edit_p50_ms,omitempty"`
	EditP99MS                 *float64 `json:"edit_p99_ms,omitempty"`
	SmallEditP50MS            *float64 `json:"small_edit_p50_ms,omitempty"`
	SmallEditP99MS            *float64 `json:"small_edit_p99_ms,omitempty"`
	MassKillP99MS             *float64 `json:"small_edit_p99_after_mass_kill_ms,omitempty"`

	NewChunksPerSecond          float64 `json:"new_chunks_per_s"`
	ReceivedBytesPerMissingByte float64 `json:"received_bytes_per_missing_byte"`
	MeanLinkCount               float64 `json:"mean_link_count"`
	MaxRSSBytes                 int64   `json:"max_rss_bytes"`

	RequestCounts
	SampleCount       int `json:"sample_count"`
	ExcludedPairCount int `json:"excluded_pair_count"`
	LostEventCount    int `json:"lost_event_count"`

	MissingBytes     int64   `json:"missing_bytes"`
	ReceivedBytes    int64   `json:"received_bytes"`
	ReconcileBytes   int64   `json:"reconcile_bytes"`
	PeerCPUSeconds   float64 `json:"peer_cpu_s"`
	RunnerCPUSeconds float64 `json:"runner_cpu_s"`
	MedianPSSBytes   float64 `json:"median_pss_bytes"`

	Confirmations Confirmations `json:"confirmations"`
	Audit         Audit         `json:"audit"`
	Idle          *Idle         `json:"idle,omitempty"`
	Households    *Households   `json:"households,omitempty"`
	// Latencies maps a name such as "small_edit_readable" to its distribution in milliseconds.
	Latencies    map[string]Distribution `json:"latency_ms"`
	Divergences  []Divergence            `json:"divergences,omitempty"`
	WorstSamples []Sample                `json:"worst_samples"`
	Timeline     []TimelineRow           `json:"timeline"`
}

// Violation is a broken promise.
type Violation struct {
	// Promise is an id from P1 to P7, the name of a feature's promise, "crash" or "refusal".
	Promise string `json:"promise"`
	Message string `json:"message"`
}

// RequestCounts classifies the requests of the schedule.
type RequestCounts struct {
	AcknowledgedCount int `json:"acknowledged_count"`
	// UnchangedCount counts the acknowledged mutations that wrote no claim.
	UnchangedCount     int `json:"unchanged_count"`
	RejectedCount      int `json:"rejected_count"`
	IndeterminateCount int `json:"indeterminate_count"`
	UnsentCount        int `json:"unsent_count"`
	ReadCount          int `json:"read_count"`
	// Refusals counts the refused mutations and reads by "operation code".
	Refusals map[string]int `json:"refusals"`
}

// AddViolation counts a violation, and lists it unless the list has enough of that promise.
func (r *Report) AddViolation(promise, message string) {
	r.ViolationCount++
	listedCount := 0
	for _, violation := range r.Violations {
		if violation.Promise == promise {
			listedCount++
		}
	}
	if listedCount < maxListedItems {
		r.Violations = append(r.Violations, Violation{Promise: promise, Message: message})
	}
}

// analysis holds a history, the indexes derived from it, and the report under construction.
type analysis struct {
	*history.History
	report      *Report
	subscribers map[string]schedule.Subscribers
	loadStart   history.Time
	outages     *outageIndex
	readable    *eventIndex
	applied     *eventIndex
}

// Build computes the report of a complete history.
func Build(h *history.History) (*Report, error) {
	if err := h.ValidateCompleteness(); err != nil {
		return nil, err
	}
	a := &analysis{
		History: h, subscribers: h.ListSubscribers(), loadStart: h.GetPhaseStart(history.PhaseLoad), outages: newOutageIndex(h),
		report: &Report{Violations: []Violation{}, PeerCount: len(h.Peers)},
	}
	for _, crash := range h.Crashes {
		a.report.AddViolation("crash", crash.Message)
	}
	a.indexEvents()
	a.countRequests()
	a.measureLatencies()
	a.evaluateConfirmations()
	a.measureConvergence()
	a.measureUsage()
	a.measureTransfer()
	a.measureHouseholds()
	return a.report, nil
}

func (a *analysis) countRequests() {
	counts := &a.report.RequestCounts
	counts.Refusals = map[string]int{}
	for _, request := range a.Requests {
		if request.Phase == history.PhaseAudit {
			continue
		}
		if request.Outcome == history.OutcomeRefused {
			counts.Refusals[fmt.Sprintf("%s %s", request.Operation, request.Code)]++
		}
		switch {
		case !request.Operation.IsMutation():
			counts.ReadCount++
		case request.Outcome == history.OutcomeRefused:
			counts.RejectedCount++
		case request.Outcome == history.OutcomeIndeterminate:
			counts.IndeterminateCount++
		case request.Outcome == history.OutcomeUnsent:
			counts.UnsentCount++
		default:
			counts.AcknowledgedCount++
			if request.Claim == "" {
				counts.UnchangedCount++
			}
		}
	}
}

// Distribution summarizes samples. Percentiles use the nearest rank.
type Distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// SummarizeSamples sorts samples. The result for no samples is the zero value.
func SummarizeSamples(samples []float64) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	slices.Sort(samples)
	getPercentile := func(percent int) float64 { return samples[(len(samples)*percent+99)/100-1] }
	return Distribution{Count: len(samples), P50: getPercentile(50), P90: getPercentile(90), P99: getPercentile(99), Max: getPercentile(100)}
}

// computeRatio divides and rounds to four decimals. The result for a denominator of 0 is 0.
func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return math.Round(1e4*numerator/denominator) / 1e4
}
