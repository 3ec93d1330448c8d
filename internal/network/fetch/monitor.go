package fetch

import (
	"fmt"
	"maps"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/push"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// monitorInterval is the time between two checks of the open requests.
	monitorInterval = 100 * time.Millisecond
	// A request is overdue once its source has sent nothing in its class for this long and two round trips. The time
	// doubles with each move of its unit, up to maxMoveCount times.
	editStallTimeout, bulkStallTimeout = 200 * time.Millisecond, time.Second
	maxMoveCount                       = 4
	stallBackoffLife                   = 15 * time.Second
	// A move loses what has arrived, so a source that is sending is observed for minMoveGain times that timeout, and
	// the move must gain as much.
	minMoveGain = 2
	// A reply of which maxLostShare has arrived gets startedReplyFactor times the timeout.
	maxLostShare, startedReplyFactor = 0.25, 4
	// After silenceTimeout an overdue request is canceled in any case. A source that does not answer that either,
	// for as long again, loses its link.
	silenceTimeout = 20 * time.Second
	// A transfer links to further keepers once it has lasted for longTransferDuration, if it has minSharedTreeSize
	// bytes, or if it crosses a slow link while minBacklogLength trees wait.
	longTransferDuration = time.Second
	minSharedTreeSize    = 8 << 20
	minBacklogLength     = 16
)

// startMonitorLocked runs one timer for all requests, while there are any.
func (q *Downloader) startMonitorLocked() {
	if q.isMonitorRunning {
		return
	}
	q.isMonitorRunning = true
	q.runLockedAfter(monitorInterval, func() {
		q.updateStallBackoffsLocked()
		for s := range q.busySources {
			if s.checkCallsLocked(); len(s.calls) == 0 {
				delete(q.busySources, s)
			}
		}
		q.wakeBlockedLocked()
		if q.isMonitorRunning = false; len(q.busySources) > 0 {
			q.startMonitorLocked()
		}
	})
}

type overdueKey struct {
	source *source
	class  transport.Class
}

// updateStallBackoffsLocked doubles the timeout of a class for each further source that was recently overdue in it.
// If several are, the cause is probably this device's downlink or processor, and a move would only lose what has arrived.
func (q *Downloader) updateStallBackoffsLocked() {
	maps.DeleteFunc(q.overdueTimes, func(_ overdueKey, overdueTime time.Time) bool { return time.Since(overdueTime) > stallBackoffLife })
	q.stallBackoffs = map[transport.Class]int{transport.ClassEdit: -1, transport.ClassBulk: -1}
	for key := range q.overdueTimes {
		q.stallBackoffs[key.class]++
	}
}

// measureSilence returns the time since bytes of class last arrived, or since the link advanced through a backlog that
// may hold a request.
func (s *source) measureSilence(class transport.Class) time.Duration {
	return min(time.Since(s.link.LastReceived(class)), time.Since(s.link.LastBacklogProgress()))
}

func (s *source) checkCallsLocked() {
	editSilence, bulkSilence := s.measureSilence(transport.ClassEdit), s.measureSilence(transport.ClassBulk)
	isThrottled, hasStalled := s.link.IsThrottled(), false
	s.isLagging = false
	for _, c := range s.calls {
		silence := min(bulkSilence, time.Since(c.sendTime))
		if c.class == transport.ClassEdit {
			silence = min(editSilence, time.Since(c.sendTime))
		}
		switch {
		case c.state == callCanceled && silence > silenceTimeout:
			s.link.Close(fmt.Errorf("request %d and its cancel message were not answered for %v each", c.id, silenceTimeout))
		case c.state != callSent:
		case isThrottled:
			c.units[0].download.markThrottledLocked()
		case silence > silenceTimeout:
			c.cancelLocked()
		default:
			c.extendLinksLocked()
			s.retainLocked(c.request.project)
			s.isLagging = s.isLagging || time.Since(c.sendTime) > startedReplyFactor*bulkStallTimeout+c.estimateQueueDelay()
			wasOverdue := c.isOverdue
			if c.isOverdue = silence > c.getSilenceLimit(); c.isOverdue {
				hasStalled = hasStalled || !s.isStalled(c.class)
				*s.getStallTime(c.class), s.downloader.overdueTimes[overdueKey{s, c.class}] = time.Now(), time.Now()
			}
			c.moveIfSlowLocked(wasOverdue)
		}
	}
	if hasStalled {
		s.releaseDownloadsLocked()
	}
}

func (c *call) getStallTimeout() time.Duration {
	timeout, backoff := bulkStallTimeout, c.source.downloader.stallBackoffs[c.class]
	if c.class == transport.ClassEdit {
		timeout = editStallTimeout
	} else if c.source.link.IsSlow() && !c.source.link.IsDownlinkFull() {
		backoff = min(backoff, 1) // The late sources have slow paths of their own.
	}
	return (timeout + 2*c.source.link.RoundTrip()) << min(max(c.units[0].moveCount, backoff), maxMoveCount)
}

// estimateQueueDelay returns how long the reply may wait at its source behind those of the other slots.
func (c *call) estimateQueueDelay() time.Duration {
	q, link := c.source.downloader, c.source.link
	if !isMetered(link, c.request.priority, c.request.partIndex) {
		return 0
	}
	return q.estimateSlotDuration(link.Remote(), q.Self, c.size)
}

// getSilenceLimit returns the silence from which the call is overdue. Edits may have paused a reply that has started.
func (c *call) getSilenceLimit() time.Duration {
	if !c.request.priority.isUrgent() && c.source.link.IsSlow() && c.measureProgress() >= maxLostShare {
		return startedReplyFactor*c.getStallTimeout() + c.estimateQueueDelay()
	}
	return c.getStallTimeout() + c.estimateQueueDelay()
}

// releaseDownloadsLocked lets other sources take the units that were left to this one, which has stalled.
func (s *source) releaseDownloadsLocked() {
	for _, h := range s.holders {
		if h.isPresumed {
			h.download.startWatchesLocked()
		}
		h.download.refreshLocked()
	}
}

// measureProgress returns the share of the reply, and of those ahead of it on the link, that has arrived.
func (c *call) measureProgress() float64 {
	_, offset := c.source.link.Stats()
	return float64(offset-c.startOffset+1) / float64(c.endOffset-c.startOffset+1)
}

// moveIfSlowLocked cancels the call if another source has offered its unit, and either this one has stalled, or the
// other is far better. A unit is never requested twice at once.
func (c *call) moveIfSlowLocked(wasOverdue bool) {
	if !c.isOverdue && time.Since(c.sendTime) <= c.getStallTimeout()+c.estimateQueueDelay() {
		return
	}
	if c.isOverdue && !wasOverdue {
		c.unblockUnitsLocked()
		for _, requested := range c.units {
			requested.download.widenWatchesLocked()
			requested.download.updateStallLocked()
		}
	}
	for _, requested := range c.units {
		for _, h := range requested.download.holders {
			other := h.source
			isUsable := other != c.source && h.canSupply(requested) && !other.isStalled(c.class) && !other.sharesUplink(c.source)
			if isUsable && !h.isDeferredLocked() && (c.isOverdue || c.gainsFromMove(requested, h)) {
				c.moveUnitsLocked()
				return
			}
		}
	}
}

// gainsFromMove reports whether a holder that has no more urgent work would finish in half the time. A move loses what has
// arrived, so the reply must already have taken that long. No source is faster behind a full downlink.
func (c *call) gainsFromMove(requested *unit, h *holder) bool {
	q, other, current := c.source.downloader, h.source, c.request.priority
	elapsed, minGain, progress := time.Since(c.sendTime), minMoveGain*c.getStallTimeout(), c.measureProgress()
	if other.link.IsLAN() && c.source.link.IsSlow() && c.class == transport.ClassEdit {
		return elapsed > minGain
	}
	hasWork := other.countRequestedBytes(current) > 0 || (len(other.queue) > 0 && other.queue[0].rank.compare(h.download.getRank()) <= 0)
	if hasWork || other.isBusy(current) || h.getTier(requested) > tierOutside || (other.link.IsSlow() && other.link.IsDownlinkFull()) {
		return false
	}
	duration := other.estimateDuration(current, c.size)
	if other.link.IsSlow() {
		maxRate := float64(q.getDownloadRate(q.Self))
		if !other.isMeasured() && q.replyRate > 0 {
			maxRate = min(maxRate, q.replyRate) // If all replies are slow, its announced rate says little.
		}
		duration = max(duration, time.Duration(float64(c.size)/maxRate*float64(time.Second)))
	}
	remaining := time.Duration(float64(elapsed) * min((1-progress)/progress, 100))
	return min(elapsed, remaining) > 2*duration+minGain
}

func (c *call) moveUnitsLocked() {
	if s := c.source; !c.isOverdue && c.request.partIndex != noPart { // Otherwise its announced rate would attract the next move.
		_, offset := s.link.Stats()
		s.deliveredBytes, s.deliverySeconds, s.lastReplyTime = float64(offset-c.startOffset+1), time.Since(c.sendTime).Seconds(), time.Now()
	}
	for _, requested := range c.units {
		requested.slowSource = c.source
		if len(c.units) == 1 {
			requested.moveCount++
		}
	}
	c.cancelLocked()
}

// extendLinksLocked links to further keepers during a long transfer.
func (c *call) extendLinksLocked() {
	d := c.units[0].download
	isBacklog := c.source.link.IsSlow() && !isSmall(d.key.root.Size) && d.getPool().trackedCount >= minBacklogLength
	if time.Since(d.startTime) >= longTransferDuration && (d.key.root.Size >= minSharedTreeSize || isBacklog) {
		d.linkTransferPeersLocked()
	}
}

func (d *download) linkTransferPeersLocked() {
	if q := d.downloader; time.Since(d.project.transferLinkTime) >= push.LeaseInterval {
		d.project.transferLinkTime = time.Now()
		q.group.Go(func() { q.pusher.LinkTransferPeers(d.key.project) })
	}
}

// retainLocked keeps a link beyond the rings while requests for project use it.
func (s *source) retainLocked(project claim.ProjectID) {
	if time.Since(s.retainTimes[project]) >= push.LeaseInterval/2 {
		s.retainTimes[project] = time.Now()
		s.downloader.group.Go(func() { s.downloader.Topology.RetainHolder(project, s.link.Remote()) })
	}
}
