package replication

import (
	"maps"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// lowRateInterval is the lowest mean interval between the claims of a project that bypass the pacer.
	lowRateInterval = 2 * minBatchInterval
	// lowRateFlowInterval is the same for one flow, so one flow takes at most half of the budget.
	lowRateFlowInterval = 2 * lowRateInterval
	// meterWindow is the time whose budget a burst may use at once.
	meterWindow = 16 * lowRateInterval
)

// flow identifies either the updates or the other claims of one author. An update creates no permanode.
type flow struct {
	author   claim.DeviceID
	isUpdate bool
}

// lowRateClassifier selects the claims of one project that are too rare to gain from batching.
//
// A flow above its rate limit, such as an import, is batched and does not count against the others.
// The remaining flows share one budget. Updates have priority in it, because a peer that lacks an
// update can write a conflicting version. Demand above the budget is batched entirely, so a project
// with hundreds of active authors has no additional batches. The zero value is ready for use.
type lowRateClassifier struct {
	flows           map[flow]rateMeter
	pruneTime       time.Time
	updates, claims rateMeter
}

// recordClaim counts a newly received claim and reports whether its rate is low.
func (c *lowRateClassifier) recordClaim(received *claim.Claim, now time.Time) bool {
	c.pruneFlows(now)
	key := flow{author: received.Author, isUpdate: len(received.Permanodes) == 0}
	meter := c.flows[key]
	isFlowLowRate := meter.recordEvent(now, lowRateFlowInterval)
	if c.flows[key] = meter; !isFlowLowRate {
		return false
	}
	isLowRate := c.claims.recordEvent(now, lowRateInterval)
	if key.isUpdate {
		return c.updates.recordEvent(now, lowRateInterval)
	}
	return isLowRate
}

// pruneFlows removes the flows whose meters are empty, at most once in each meterWindow.
func (c *lowRateClassifier) pruneFlows(now time.Time) {
	if now.Before(c.pruneTime) {
		return
	}
	c.pruneTime = now.Add(meterWindow)
	maps.DeleteFunc(c.flows, func(_ flow, meter rateMeter) bool { return !meter.emptyTime.After(now) })
	if len(c.flows) == 0 {
		c.flows = map[flow]rateMeter{} // A map does not shrink.
	}
}

// rateMeter is a leaky bucket that also counts the events above its limit, up to a second meterWindow.
type rateMeter struct{ emptyTime time.Time }

// recordEvent reports whether the recent events are on average at least interval apart.
func (m *rateMeter) recordEvent(now time.Time, interval time.Duration) bool {
	level := min(max(m.emptyTime.Sub(now), 0)+interval, 2*meterWindow)
	m.emptyTime = now.Add(level)
	return level <= meterWindow
}
