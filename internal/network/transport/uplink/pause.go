package uplink

import "time"

// Every byte of an edit that crosses a household's link buys its own time on that link: all senders of content with a
// lower rank, on all devices of the household, pause for that long. A pause takes effect a round trip late, and ends
// as much later, so it also drains the queue that has built up meanwhile, and the link never idles.

const (
	// MaxPauseDuration bounds how far pauses add up.
	MaxPauseDuration = 400 * time.Millisecond
	// An edit pays in advance for up to prepaidDuration of its remaining bytes, in steps of half of that.
	prepaidDuration = 60 * time.Millisecond
	// An edit that trickles through a congested link buys little that way. So a block that has waited for minPausingDelay,
	// as after repeated losses, stops bulk data for the next delayPauseDuration.
	minPausingDelay, delayPauseDuration = time.Second, 300 * time.Millisecond
	// Small edits add up to a pause of minPauseDuration, unless maxDebtAge passes between them.
	minPauseDuration, maxDebtAge = 8 * time.Millisecond, 50 * time.Millisecond
)

// Pause holds back all bulk data, and the edits with more than Slack, for Duration beyond any earlier pause.
type Pause struct {
	Duration time.Duration
	// Slack is that of the edit for which the others pause. See Block.
	Slack time.Duration
}

// pauseDebt turns the edit blocks of one direction into pauses. The zero value is ready for use.
type pauseDebt struct {
	duration   time.Duration
	chargeTime time.Time
}

// chargeBlock returns the duration of the pause that an edit's block causes on a link of capacity bytes per second, or 0.
// prepaidSize is the number of following bytes of the block's link that have been charged.
func (d *pauseDebt) chargeBlock(progress Progress, prepaidSize *int, capacity float64, now time.Time) time.Duration {
	if capacity == 0 {
		return 0
	}
	maxPrepaidSize := min(progress.RemainingSize, int(capacity*prepaidDuration.Seconds()))
	if *prepaidSize -= progress.Size; *prepaidSize >= maxPrepaidSize/2 {
		return 0
	}
	if now.Sub(d.chargeTime) > maxDebtAge {
		d.duration = 0
	}
	d.duration += getTransferTime(maxPrepaidSize-*prepaidSize, capacity)
	*prepaidSize, d.chargeTime = maxPrepaidSize, now
	if d.duration < minPauseDuration {
		return 0
	}
	duration := min(d.duration, MaxPauseDuration)
	d.duration = 0
	return duration
}

// pauseClock is the sum of the pauses that a sender has received. The zero value has none.
type pauseClock struct {
	bulkEnd, editEnd time.Time
	// editDeadline is that of the last edit for which the sender's later edits pause.
	editDeadline time.Duration
}

// addPause takes a pause at now, which is clock after the scheduler's epoch.
func (c *pauseClock) addPause(pause Pause, now time.Time, clock time.Duration) {
	c.bulkEnd = extendPause(c.bulkEnd, pause.Duration, now)
	if pause.Slack < MaxSlack {
		c.editEnd, c.editDeadline = extendPause(c.editEnd, pause.Duration, now), clock+pause.Slack
	}
}

func extendPause(end time.Time, duration time.Duration, now time.Time) time.Time {
	return now.Add(min(max(end.Sub(now), 0)+duration, MaxPauseDuration))
}

// getEnd returns when the pause ends for message, or the zero time if message is exempt.
func (c *pauseClock) getEnd(message *Message) time.Time {
	switch {
	case message.Priority.Class == ClassBulk:
		return c.bulkEnd
	case message.deadline > c.editDeadline:
		return c.editEnd
	default:
		return time.Time{}
	}
}
