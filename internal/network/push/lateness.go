package push

import (
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// A forwarder that answers its heartbeats can still be short of processor time or bandwidth. Each block carries the time
// at which it was queued, so its receiver measures the delay of that one hop, whatever happened upstream.
const (
	// A block is late if its hop took lateDelay, a round trip and rateShortfall times the expected time of the sender's
	// backlog longer than the fastest block.
	lateDelay     = 300 * time.Millisecond
	rateShortfall = 3
	// An edge is late once its late blocks span minLateDuration, which a single stall of either process does not cause.
	// It is punctual again after lateMemory without one.
	minLateDuration = 400 * time.Millisecond
	lateMemory      = 3 * time.Second
	// A parent is left for a slow or avoided one only after downgradeDelay, since a few large documents also make it late.
	downgradeDelay, complaintMemory = 3 * time.Second, minMoveInterval + time.Second
	// The fastest delay rises by one part in driftDivisor of the elapsed time, which covers the drift of two clocks.
	driftDivisor = 5000
	// The interval between two moves away from late parents doubles within these bounds, because the cause may still be
	// near this device. The parent's household is avoided for avoidanceFactor times that interval.
	minMoveInterval, maxMoveInterval = 4 * time.Second, 4 * time.Minute
	avoidanceFactor                  = 15
)

// delayMeter holds the delays of the blocks that arrive on one edge.
type delayMeter struct {
	// minOffset is the least difference between the local clock and the sender's stamps, as of sampleTime.
	minOffset  time.Duration
	sampleTime time.Time
	// Late blocks have arrived from lateStartTime until lateTime, without a gap of lateMemory.
	lateStartTime, lateTime time.Time
	// noticeTime is when the sender was last told so.
	noticeTime time.Time
	// The remote has been blamed as a parent from complaintStartTime until complaintTime, without a gap of complaintMemory.
	complaintStartTime, complaintTime time.Time
}

// recordComplaint reports whether the complaints have lasted for downgradeDelay.
func (m *delayMeter) recordComplaint() bool {
	if time.Since(m.complaintTime) > complaintMemory {
		m.complaintStartTime = time.Now()
	}
	m.complaintTime = time.Now()
	return time.Since(m.complaintStartTime) >= downgradeDelay
}

// addSample returns by how much offset exceeds the least one.
func (m *delayMeter) addSample(offset time.Duration) time.Duration {
	if m.sampleTime.IsZero() {
		m.minOffset = offset
	} else {
		m.minOffset = min(offset, m.minOffset+time.Since(m.sampleTime)/driftDivisor)
	}
	m.sampleTime = time.Now()
	return offset - m.minOffset
}

func (m *delayMeter) recordLateBlock() {
	if time.Since(m.lateTime) > lateMemory {
		m.lateStartTime = time.Now()
	}
	m.lateTime = time.Now()
}

func (m *delayMeter) isLate() bool {
	return time.Since(m.lateTime) <= lateMemory && m.lateTime.Sub(m.lateStartTime) >= minLateDuration
}

// avoidance holds the forwarders that were late.
type avoidance struct {
	// expiries holds until when each device is a parent only if no other candidate is linked.
	expiries map[claim.DeviceID]time.Time
	// No further parent is left for moveInterval after moveTime.
	moveTime     time.Time
	moveInterval time.Duration
	// noticeTime is when this device last told its children that it is overloaded.
	noticeTime time.Time
}

func (a *avoidance) isAvoided(device claim.DeviceID) bool {
	return time.Now().Before(a.expiries[device])
}

// measureBlockLocked leaves a late parent. If the downlink has been full or most edges are late, the cause is here, and the
// children leave instead. A late shortcut is paused by its sender.
func (p *Pusher) measureBlockLocked(t *pushTree, sender *Edge, received stamp) {
	if !sender.link.IsSlow() {
		return
	}
	if sender.link.IsDownlinkFull() {
		p.downlink.fullTime = time.Now()
	}
	delay := sender.delays.addSample(time.Since(p.startTime) - received.queueTime)
	if delay <= lateDelay || !p.isBlockLate(sender.link, delay, received.backlogBytes) {
		return
	}
	if sender.delays.recordLateBlock(); !sender.delays.isLate() {
		return
	}
	switch {
	case p.downlink.wasRecentlyFull() || t.areMostEdgesLateLocked():
		if remote := sender.link.Remote(); p.options.Topology.GetProfile(remote).UploadRate >= minForwarderRate {
			p.downlink.recordLateSender(remote)
		}
		p.notifyOverloadLocked()
	case sender == t.parent:
		p.avoidParentLocked(t)
	case t.isCorePeerLocked(sender.link.Remote()) && time.Since(sender.delays.noticeTime) >= minMoveInterval:
		sender.delays.noticeTime = time.Now()
		p.sendControlLocked(sender, t.project, startMessage(typeOverload, t.project, 0))
	}
}

// isBlockLate is false while a rate is unknown, or while this device's own limit sets the pace.
func (p *Pusher) isBlockLate(link Link, delay time.Duration, backlogBytes int) bool {
	own, remote := p.options.Topology.GetProfile(p.options.Self), p.options.Topology.GetProfile(link.Remote())
	rate := min(ratePerChild, max(own.UploadRate, own.DownloadRate), remote.UploadRate)
	if rate == 0 || link.IsThrottled() {
		return false
	}
	backlogTime := time.Duration(backlogBytes) * time.Second / time.Duration(rate)
	return delay > lateDelay+link.MinRoundTrip()+rateShortfall*backlogTime
}

func (t *pushTree) areMostEdgesLateLocked() bool {
	lateCount, punctualCount := 0, 0
	for _, other := range t.edges {
		if other.delays.isLate() {
			lateCount++
		} else if time.Since(other.delays.sampleTime) <= lateMemory && time.Since(other.delays.lateTime) > lateMemory {
			punctualCount++
		}
	}
	return lateCount > max(1, punctualCount)
}

func (p *Pusher) notifyOverloadLocked() {
	if time.Since(p.avoidance.noticeTime) < minMoveInterval {
		return
	}
	p.avoidance.noticeTime = time.Now()
	p.options.Logger.Debug("pushes are late because of this device")
	for _, t := range p.trees {
		for _, child := range t.edges {
			if child.isChild[t.project] && child.link.IsSlow() {
				p.sendControlLocked(child, t.project, startMessage(typeOverload, t.project, 0))
			}
		}
	}
}

func (p *Pusher) handleOverload(sender *Edge, project claim.ProjectID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sender.overloadTime = time.Now()
	if t := p.trees[project]; t != nil && t.parent == sender {
		p.avoidParentLocked(t)
	}
}

// avoidParentLocked moves all trees away from the household of the parent in t, unless t has no other candidate.
func (p *Pusher) avoidParentLocked(t *pushTree) {
	a, now := &p.avoidance, time.Now()
	if now.Sub(a.moveTime) < a.moveInterval {
		return
	}
	avoided := t.listParentHouseholdLocked()
	// A slow substitute that is late too is worse than the parents that it replaced.
	isSlowParent := p.options.Topology.GetProfile(t.parent.link.Remote()).UploadRate < minForwarderRate
	index := slices.IndexFunc(t.candidates, func(next candidate) bool {
		return !slices.Contains(avoided, next.device) && (isSlowParent || !a.isAvoided(next.device))
	})
	if index < 0 {
		return
	}
	substitute := t.candidates[index]
	isDowngrade := a.isAvoided(substitute.device) || (!isSlowParent && substitute.home.uploadRate < minForwarderRate)
	if isDowngrade && !t.parent.delays.recordComplaint() {
		return
	}
	if now.Sub(a.moveTime) > avoidanceFactor*a.moveInterval+maxMoveInterval {
		a.moveInterval = 0
	}
	a.moveTime, a.moveInterval = now, min(max(2*a.moveInterval, minMoveInterval), maxMoveInterval)
	maps.DeleteFunc(a.expiries, func(_ claim.DeviceID, expiry time.Time) bool { return now.After(expiry) })
	if isSlowParent {
		for _, next := range t.candidates {
			delete(a.expiries, next.device)
		}
	}
	for _, device := range avoided {
		a.expiries[device] = now.Add(avoidanceFactor * a.moveInterval)
	}
	p.options.Logger.Debug("leaving a late parent", "project", t.project, "device", t.parent.link.Remote())
	for _, other := range p.trees {
		if other.parent != nil && a.isAvoided(other.parent.link.Remote()) {
			p.replaceParentLocked(other)
		}
	}
}

// listParentHouseholdLocked returns the candidates that share the parent's household, the parent included.
func (t *pushTree) listParentHouseholdLocked() (devices []claim.DeviceID) {
	index := slices.IndexFunc(t.candidates, func(next candidate) bool { return next.device == t.parent.link.Remote() })
	for _, next := range t.candidates {
		if index >= 0 && next.home == t.candidates[index].home {
			devices = append(devices, next.device)
		}
	}
	return devices
}
