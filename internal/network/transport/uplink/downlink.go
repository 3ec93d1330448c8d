package uplink

import (
	"slices"
	"sync"
	"time"
)

const (
	// A source gets pauses for pausedSourceLifetime after its last block of bulk data or of an unfinished edit.
	pausedSourceLifetime = 3 * time.Second
	// A source counts in DownlinkStatus.SourceCount for countedSourceLifetime after its last block.
	countedSourceLifetime = 1000 * time.Millisecond
)

// Downlink is the receiving side of the links outside the LAN. It measures the household's downlink, and has the other
// sources pause for an edit. It is safe for concurrent use.
type Downlink struct {
	epoch time.Time

	mutex     sync.Mutex
	household householdLink
	// sources holds those that have sent a block within pausedSourceLifetime, and possibly older ones.
	sources []*Source
}

// NewDownlink returns a Downlink without sources. notifyLAN passes a report to HandleReport on the other devices of the
// LAN, and must not block.
func NewDownlink(notifyLAN func(Report)) *Downlink {
	d := &Downlink{epoch: time.Now()}
	d.household = newHouseholdLink(notifyLAN, d.countBulkSourcesLocked)
	return d
}

// Source is the Downlink's state of one link.
type Source struct {
	downlink *Downlink
	// sendPause passes a pause to the link's remote end, and must not block. The Downlink's lock guards the other fields.
	sendPause func(Pause)
	isListed  bool
	roundTrip time.Duration

	transit    transitClock
	blockTimes [ClassCount]time.Time
	// editDeadline is that of the edit that the source is sending, or zero if that has ended.
	editDeadline time.Time
	prepaidSize  int
}

// NewSource returns the state of a new link.
func (d *Downlink) NewSource(roundTrip time.Duration, sendPause func(Pause)) *Source {
	return &Source{downlink: d, roundTrip: roundTrip, sendPause: sendPause, transit: newTransitClock()}
}

// SetAnnouncedRate takes the download rate of the device's profile, in bytes per second.
func (d *Downlink) SetAnnouncedRate(rate int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.household.meter.setAnnouncedRate(rate)
}

// DownlinkStatus is what a receiver tells a sender about its downlink.
type DownlinkStatus struct {
	// SourceCount is, for bulk data, the number of links on which the household gets some. For an edit it is one more
	// than the number of unfinished edits of a higher rank that the device gets on other links.
	SourceCount int
	// Rate is the highest known one in bytes per second, or 0. IsSaturated is set if a queue has shown that it is the
	// downlink's limit, and IsFull while the household's traffic is near it.
	Rate                int64
	IsSaturated, IsFull bool
	// RecentRate is that traffic, in bytes per second.
	RecentRate int64
	// PauseDelay is the time until a pause has silenced the other traffic, or 0 if there is none.
	PauseDelay time.Duration
}

// GetMeasuredRate returns a lower bound of the downlink's rate, in bytes per second.
func (d *Downlink) GetMeasuredRate() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return int64(d.household.meter.getMeasuredRate())
}

// IsFull is the present DownlinkStatus.IsFull.
func (d *Downlink) IsFull() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.household.meter.isFull(time.Now())
}

// getCapacity returns Rate if that is the limit, and otherwise 0.
func (s DownlinkStatus) getCapacity() int64 {
	if s.IsSaturated {
		return s.Rate
	}
	return 0
}

// HandleBlock takes a block of class that has just arrived, and returns the status for its acknowledgment.
func (s *Source) HandleBlock(class Class, progress Progress) (status DownlinkStatus) {
	d, now := s.downlink, time.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	queueDelay, isDelayKnown := s.transit.measureLateness(progress.SendClock, now.Sub(d.epoch))
	if progress.Size > 0 {
		s.measureRateLocked(progress, queueDelay, isDelayKnown, now)
		s.recordDataLocked(class, progress, queueDelay, now)
	}
	otherCount := d.household.countOtherLinks(now)
	if otherCount > 0 {
		status.PauseDelay = referenceRoundTrip
	}
	for _, source := range d.listSourcesLocked(now) {
		if source != s && source.hasBulk(now) {
			status.PauseDelay = max(status.PauseDelay, source.roundTrip)
		}
		if source == s || (source.isSendingEdit(now) && source.editDeadline.Before(s.editDeadline)) {
			status.SourceCount++
		}
	}
	if class == ClassBulk {
		status.SourceCount = d.countBulkSourcesLocked(now) + otherCount
	}
	meter := &d.household.meter
	status.Rate, status.IsSaturated, status.IsFull = int64(meter.getRate()), meter.getCapacity() > 0, meter.isFull(now)
	status.RecentRate = int64(meter.getRecentRate(now))
	return status
}

func (s *Source) measureRateLocked(progress Progress, queueDelay time.Duration, isDelayKnown bool, now time.Time) {
	d := s.downlink
	if !isDelayKnown {
		d.household.meter.addRecentBytes(progress.Size, now)
		return
	}
	downlinkDelay := subtractSenderDelay(queueDelay, progress.SenderDelay)
	if progress.SenderDelay == MaxSenderDelay {
		downlinkDelay = 0
	}
	d.household.recordBlock(progress.Size, now.Add(-queueDelay), now, downlinkDelay, now)
}

func (s *Source) recordDataLocked(class Class, progress Progress, queueDelay time.Duration, now time.Time) {
	d := s.downlink
	if s.blockTimes[class] = now; !s.isListed {
		s.isListed, d.sources = true, append(d.sources, s)
	}
	if class != ClassEdit {
		return
	}
	if s.editDeadline = now.Add(progress.Slack); progress.RemainingSize == 0 {
		s.editDeadline = time.Time{}
	}
	d.pauseSourcesLocked(d.household.chargeEdit(progress, &s.prepaidSize, now), s, now)
	d.pauseSourcesLocked(d.household.chargeDelay(subtractSenderDelay(queueDelay, progress.SenderDelay), now), s, now)
}

// HandleReport takes the report of another device on the LAN.
func (d *Downlink) HandleReport(report Report) {
	now := time.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.household.recordReport(report, now)
	d.pauseSourcesLocked(report.Pause, nil, now)
}

// pauseSourcesLocked sends pause to the sources that it concerns. editSource, unless nil, is sending its edit.
func (d *Downlink) pauseSourcesLocked(pause Pause, editSource *Source, now time.Time) {
	if pause.Duration == 0 {
		return
	}
	for _, source := range d.listSourcesLocked(now) {
		hasBulk := source.hasBulk(now)
		hasLaterEdit := source.editDeadline.Sub(now) > pause.Slack
		if source == editSource && hasBulk {
			source.sendPause(Pause{Duration: pause.Duration, Slack: MaxSlack})
		} else if source != editSource && (hasBulk || hasLaterEdit) {
			source.sendPause(pause)
		}
	}
}

func (s *Source) hasBulk(now time.Time) bool {
	return now.Sub(s.blockTimes[ClassBulk]) < pausedSourceLifetime
}

func (s *Source) isSendingEdit(now time.Time) bool {
	return !s.editDeadline.IsZero() && now.Sub(s.blockTimes[ClassEdit]) < countedSourceLifetime
}

func (d *Downlink) countBulkSourcesLocked(now time.Time) (count int) {
	for _, source := range d.sources {
		if now.Sub(source.blockTimes[ClassBulk]) < countedSourceLifetime {
			count++
		}
	}
	return count
}

func (d *Downlink) listSourcesLocked(now time.Time) []*Source {
	d.sources = slices.DeleteFunc(d.sources, func(source *Source) bool {
		source.isListed = now.Sub(getLaterTime(source.blockTimes[ClassEdit], source.blockTimes[ClassBulk])) < pausedSourceLifetime
		return !source.isListed
	})
	return d.sources
}
