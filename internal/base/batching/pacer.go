// Package batching spaces batches of work by their measured cost. Work that is rare or cheap runs at once, and only a
// flow that would otherwise take more than its share of a resource waits. journal/batching-by-cost.md has the measurements.
package batching

import (
	"math"
	"time"
)

// rateWindow is the time constant of a flow's arrival rate. A burst passes as if it were spread over this time.
const rateWindow = 500 * time.Millisecond

// Policy maps the load of a flow to the interval between its batches. The load is the share of the time that the flow
// would take without batching: its arrival rate times the fixed cost of a batch.
type Policy struct {
	// FreeLoad is the load up to which the interval is zero.
	FreeLoad float64
	// Above FreeLoad, the interval approaches CostFactor times the cost, but at most MaxInterval.
	CostFactor  float64
	MaxInterval time.Duration
}

// Pacer says when the next batch of one flow is due. It is not safe for concurrent use.
type Pacer struct {
	policy Policy
	// rate is in arrivals a second, as of lastArrival.
	rate                   float64
	lastArrival, lastStart time.Time
}

// NewPacer returns the pacer of an idle flow.
func NewPacer(policy Policy) Pacer { return Pacer{policy: policy} }

// RecordArrival counts work that would start a batch of its own if the flow were not paced.
func (p *Pacer) RecordArrival(now time.Time) {
	decay := math.Exp(-max(now.Sub(p.lastArrival).Seconds(), 0) / rateWindow.Seconds())
	p.rate, p.lastArrival = p.rate*decay+1/rateWindow.Seconds(), now
}

// RecordStart notes that a batch begins.
func (p *Pacer) RecordStart(now time.Time) { p.lastStart = now }

// GetDueTime returns when the next batch may start, if a batch has the given fixed cost. That time may have passed.
func (p *Pacer) GetDueTime(cost time.Duration) time.Time {
	load := p.rate * cost.Seconds()
	if load <= p.policy.FreeLoad {
		return time.Time{}
	}
	freeShare := p.policy.FreeLoad / load
	longest := min(p.policy.CostFactor*float64(cost), float64(p.policy.MaxInterval))
	return p.lastStart.Add(time.Duration(longest * (1 - freeShare*freeShare)))
}
