package uplink

import "time"

// A device reports its traffic to its LAN once in each usageInterval, unless that is below minUsageSize or
// minUsageShare of the link's rate.
const (
	usageInterval = 150 * time.Millisecond
	minUsageSize  = 16 << 10
	minUsageShare = 0.03
	// usageLifetime is how long the links of a report count.
	usageLifetime = 1500 * time.Millisecond
)

// Report is what a device tells the others on its LAN about one direction of their link to the internet.
type Report struct {
	// Pause has a Duration of 0 if there is none.
	Pause Pause
	// Size bytes have passed the link within the last Age, the last of them behind a queue of QueueDelay.
	Size            int
	Age, QueueDelay time.Duration
	// Clock is the origin's monotonic time at a report with a Size.
	Clock time.Duration
	// With a Size, LinkCount is the number of links on which the device that Origin stands for moves bulk data.
	Origin    uint64
	LinkCount int
}

// householdLink is what a device knows about one direction of its household's link to the internet. Its owner's lock guards it.
type householdLink struct {
	// notifyLAN passes a report to the other devices on the LAN, and must not block.
	notifyLAN func(Report)
	epoch     time.Time
	meter     rateMeter
	debt      pauseDebt
	// pauseEnd is when the pauses of all devices end for bulk data.
	pauseEnd time.Time
	// unreportedSize bytes have passed since unreportedTime.
	unreportedSize int
	unreportedTime time.Time
	reportTime     time.Time
	// countLinks returns this device's Report.LinkCount, and usages has the recent ones of the others, by origin.
	countLinks func(now time.Time) int
	usages     map[uint64]deviceUsage
}

type deviceUsage struct {
	linkCount int
	expiry    time.Time
	transit   transitClock
}

func newHouseholdLink(notifyLAN func(Report), countLinks func(now time.Time) int) householdLink {
	return householdLink{epoch: time.Now(), notifyLAN: notifyLAN, countLinks: countLinks, usages: map[uint64]deviceUsage{}}
}

// countOtherLinks returns the number of links on which the household's other devices move bulk data.
func (h *householdLink) countOtherLinks(now time.Time) (count int) {
	for origin, usage := range h.usages {
		if now.After(usage.expiry) {
			delete(h.usages, origin)
		} else {
			count += usage.linkCount
		}
	}
	return count
}

// recordBlock takes size bytes of this device. The other parameters are those of rateMeter.addBytes.
func (h *householdLink) recordBlock(size int, earliestTime, endTime time.Time, queueDelay time.Duration, now time.Time) {
	h.meter.addRecentBytes(size, now)
	h.meter.addBytes(size, earliestTime, endTime, queueDelay)
	if h.unreportedSize == 0 || now.Sub(h.unreportedTime) > maxMeterSpan {
		h.unreportedSize, h.unreportedTime = 0, earliestTime
	} else if earliestTime.Before(h.unreportedTime) {
		h.unreportedTime = earliestTime
	}
	h.unreportedSize += size
	minSize := max(minUsageSize, int(minUsageShare*usageLifetime.Seconds()*h.meter.getRate()/2))
	if age := now.Sub(h.unreportedTime); h.unreportedSize >= minSize && now.Sub(h.reportTime) >= usageInterval {
		h.notifyLAN(Report{Size: h.unreportedSize, Age: age, QueueDelay: queueDelay, Clock: now.Sub(h.epoch), LinkCount: h.countLinks(now)})
		h.unreportedSize, h.reportTime = 0, now
	}
}

func (h *householdLink) recordReport(report Report, now time.Time) {
	h.pauseEnd = extendPause(h.pauseEnd, report.Pause.Duration, now)
	if report.Size == 0 {
		return
	}
	h.countOtherLinks(now) // It removes the expired ones.
	usage, exists := h.usages[report.Origin]
	if !exists {
		usage.transit = newTransitClock()
	}
	lateness, isKnown := usage.transit.measureLateness(report.Clock, now.Sub(h.epoch))
	usage.linkCount, usage.expiry = report.LinkCount, now.Add(usageLifetime)
	h.usages[report.Origin] = usage
	if lateness < recentRateDuration {
		h.meter.addRecentBytes(report.Size, now)
	}
	if isKnown {
		h.meter.addBytes(report.Size, now.Add(-report.Age-lateness), now, report.QueueDelay)
	}
}

// chargeEdit returns the pause for a block of an edit, after it has told the LAN. Its Duration is 0 if none is due.
func (h *householdLink) chargeEdit(progress Progress, prepaidSize *int, now time.Time) Pause {
	return h.announcePause(Pause{Duration: h.debt.chargeBlock(progress, prepaidSize, h.meter.getCapacity(), now), Slack: progress.Slack}, now)
}

// chargeDelay is chargeEdit for the time that the block has waited on its way.
func (h *householdLink) chargeDelay(queueDelay time.Duration, now time.Time) Pause {
	missing := delayPauseDuration - max(h.pauseEnd.Sub(now), 0)
	if queueDelay < minPausingDelay || missing < prepaidDuration || h.meter.getCapacity() == 0 {
		return Pause{}
	}
	return h.announcePause(Pause{Duration: missing, Slack: MaxSlack}, now)
}

func (h *householdLink) announcePause(pause Pause, now time.Time) Pause {
	if pause.Duration > 0 {
		h.pauseEnd = extendPause(h.pauseEnd, pause.Duration, now)
		if h.countOtherLinks(now); len(h.usages) > 0 { // Otherwise no other device has anything to pause.
			h.notifyLAN(Report{Pause: pause})
		}
	}
	return pause
}
