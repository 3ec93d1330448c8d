package uplink

import "time"

// A device reports its traffic to its LAN once in each usageInterval, unless that is below minUsageSize.
const (
	usageInterval = 100 * time.Millisecond
	minUsageSize  = 16 << 10
)

// Report is what a device tells the others on its LAN about one direction of their link to the internet.
type Report struct {
	// Pause has a Duration of 0 if there is none.
	Pause Pause
	// Size bytes have passed the link within the last Age, the last of them behind a queue of QueueDelay.
	Size            int
	Age, QueueDelay time.Duration
}

// householdLink is what a device knows about one direction of its household's link to the internet. Its owner's lock guards it.
type householdLink struct {
	// notifyLAN passes a report to the other devices on the LAN, and must not block.
	notifyLAN func(Report)
	meter     rateMeter
	debt      pauseDebt
	// unreportedSize bytes have passed since unreportedTime.
	unreportedSize int
	unreportedTime time.Time
	// reportTime is when this device last reported its traffic, and receivedReportTime when another one did.
	reportTime, receivedReportTime time.Time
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
	if age := now.Sub(h.unreportedTime); h.unreportedSize >= minUsageSize && now.Sub(h.reportTime) >= usageInterval {
		h.notifyLAN(Report{Size: h.unreportedSize, Age: age, QueueDelay: queueDelay})
		h.unreportedSize, h.reportTime = 0, now
	}
}

func (h *householdLink) recordReport(report Report, now time.Time) {
	if report.Size > 0 {
		h.receivedReportTime = now
		h.meter.addRecentBytes(report.Size, now)
		h.meter.addBytes(report.Size, now.Add(-report.Age), now, report.QueueDelay)
	}
}

// chargeEdit returns the pause for a block of an edit, after it has told the LAN. Its Duration is 0 if none is due.
func (h *householdLink) chargeEdit(progress Progress, prepaidSize *int, now time.Time) Pause {
	pause := Pause{Duration: h.debt.chargeBlock(progress, prepaidSize, h.meter.getCapacity(), now), Slack: progress.Slack}
	if pause.Duration > 0 {
		h.notifyLAN(Report{Pause: pause})
	}
	return pause
}
