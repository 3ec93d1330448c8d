package replication

import "time"

const (
	// burstDuration is the idle time that a project can save up to process batches without a pause.
	burstDuration = 160 * time.Millisecond
	// The interval between batches is the lower of intervalPerClaim for each claim of the last batch
	// and durationFactor times its duration, within these bounds.
	minBatchInterval = 20 * time.Millisecond
	maxBatchInterval = time.Second
	intervalPerClaim = 5 * time.Millisecond
	durationFactor   = 12
)

// batchPacer spaces the batches of one project's received claims. One pause batches the signature
// checks, the messages to all neighbors and the fsync.
//
// Below 50 batches a second, or 25 beside low-rate claims, there is no pause. The interval grows further only
// above 200 claims a second, and only while batches are slow because the processor or the disk is busy.
type batchPacer struct {
	lastStart time.Time
	interval  time.Duration
	// lastBypass is when low-rate claims were last processed without a reservation.
	lastBypass time.Time
}

// reserveBatch returns the pause before the next batch.
func (p *batchPacer) reserveBatch(now time.Time) time.Duration {
	if p.lastStart.After(now) {
		p.lastStart = now // The last batch became due during its pause and started early.
	}
	interval := max(p.interval, minBatchInterval)
	if now.Sub(p.lastBypass) < meterWindow {
		interval = max(interval, lowRateInterval) // Low-rate claims may take the other half of the batch rate.
	}
	p.lastStart = p.lastStart.Add(interval)
	if earliest := now.Add(-burstDuration); p.lastStart.Before(earliest) {
		p.lastStart = earliest
	}
	return max(p.lastStart.Sub(now), 0)
}

// recordBatch takes the time from the start of a batch until it was durable.
func (p *batchPacer) recordBatch(claimCount int, duration time.Duration) {
	target := min(time.Duration(claimCount)*intervalPerClaim, durationFactor*duration, maxBatchInterval)
	p.interval = (3*p.interval + target) / 4
}
