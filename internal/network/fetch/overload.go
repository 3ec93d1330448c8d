package fetch

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// If several edits are late at once, a link or a processor on their path is overloaded, and no other source can send
// them sooner. Each further one splits the downlink, loads the author, or repeats what the household is getting already.
// So the device then pulls edits only from its LAN and from its parent in the push tree; see journal/edit-overload.md.
const (
	// A device is overloaded while minLateEditCount edits have been incomplete for lateEditAge.
	minLateEditCount, lateEditAge = 3, time.Second
	overloadCheckInterval         = 250 * time.Millisecond
	// The parent is bypassed once it has sent no content for parentIdleTimeout, or for congestedIdleTimeout behind a full
	// downlink, and once it has not offered an edit for parentOfferTimeout.
	parentIdleTimeout, congestedIdleTimeout = 4 * time.Second, 15 * time.Second
	parentOfferTimeout                      = 2 * time.Minute
	// It is also bypassed if it lacks an edit that another fast keeper has offered for parentLagTimeout and two round trips.
	parentLagTimeout = 300 * time.Millisecond
)

// overloadState is guarded by Downloader.mutex.
type overloadState struct {
	isOverloaded, isCheckScheduled bool
}

// scheduleOverloadCheckLocked follows the end of an edit's wait for its push. The checks repeat while any edit is incomplete.
func (q *Downloader) scheduleOverloadCheckLocked() {
	if q.overload.isCheckScheduled {
		return
	}
	q.overload.isCheckScheduled = true
	q.runLockedAfter(overloadCheckInterval, func() {
		editCount, lateCount := q.countRecentEditsLocked()
		wasOverloaded := q.overload.isOverloaded
		q.overload = overloadState{isOverloaded: lateCount >= minLateEditCount}
		if q.overload.isOverloaded != wasOverloaded {
			q.Logger.Debug("overload changed", "is_overloaded", q.overload.isOverloaded, "late_edits", lateCount)
		}
		if wasOverloaded || q.overload.isOverloaded {
			q.updateParentSourcesLocked()
		}
		if editCount > 0 {
			q.scheduleOverloadCheckLocked()
		}
	})
}

// countRecentEditsLocked leaves out an edit without a source after maxQueueDelay, whose author is probably gone.
func (q *Downloader) countRecentEditsLocked() (editCount, lateCount int) {
	for _, d := range q.edits {
		age, hasSource := time.Since(d.startTime), d.isAwaitingPush || d.isLimitedToParent() || d.isOffered()
		if d.priority == priorityEdit && (age < maxQueueDelay || hasSource) {
			if editCount++; age >= lateEditAge {
				lateCount++
			}
		}
	}
	return editCount, lateCount
}

func (d *download) isOffered() bool {
	return slices.ContainsFunc(d.holders, func(h *holder) bool { return h.hasRoot })
}

func (q *Downloader) updateParentSourcesLocked() {
	for _, d := range q.downloads {
		if parent := d.selectParentSourceLocked(); parent != d.parentSource {
			if d.parentSource = parent; !d.isAwaitingPush && len(d.units) > 0 {
				d.startWatchesLocked()
			}
			d.refreshLocked()
		}
	}
}

// selectParentSourceLocked returns the only device outside the LAN that may be asked for the tree, or the zero id if any may.
func (d *download) selectParentSourceLocked() (none claim.DeviceID) {
	q := d.downloader
	isEdit := d.priority == priorityEdit || d.isReplaced
	if !q.overload.isOverloaded || !isEdit || d.hasReader() || d.bypassesParent {
		return none
	}
	parent := d.project.findSource(q.pusher.GetStoringParent(d.key.project))
	if parent == nil {
		return none
	}
	if d.bypassesParent = !d.isExpectedFrom(parent); d.bypassesParent {
		return none
	}
	return parent.link.Remote()
}

// isExpectedFrom reports whether parent is working through a backlog that probably holds the tree.
func (d *download) isExpectedFrom(parent *source) bool {
	age := time.Since(d.startTime)
	hasOffered := slices.ContainsFunc(d.holders, func(h *holder) bool { return h.source == parent && h.hasRoot })
	if !hasOffered && (age >= parentOfferTimeout || d.isOfferedAheadOf(parent)) {
		return false
	}
	idleTime := min(age, parent.measureSilence(transport.ClassEdit))
	if hasOffered || age < maxQueueDelay {
		idleTime = min(idleTime, parent.measureSilence(transport.ClassBulk))
	}
	return idleTime < parentIdleTimeout || (idleTime < congestedIdleTimeout && d.project.isDownlinkFull())
}

// isOfferedAheadOf reports whether a keeper that is about as fast as parent has had the tree for parentLagTimeout.
func (d *download) isOfferedAheadOf(parent *source) bool {
	q := d.downloader
	return parent.link.IsSlow() && slices.ContainsFunc(d.holders, func(h *holder) bool {
		isFast := fasterRatio*q.getUploadRate(h.source.link.Remote()) > q.getUploadRate(parent.link.Remote())
		return h.hasRoot && isFast && time.Since(h.offerTime) >= parentLagTimeout+2*parent.link.RoundTrip()
	})
}

func (p *projectState) isDownlinkFull() bool {
	index := slices.IndexFunc(p.neighbors, func(next neighbor) bool { return next.link.IsSlow() })
	return index >= 0 && p.neighbors[index].link.IsDownlinkFull()
}

func (d *download) isLimitedToParent() bool {
	return d.parentSource != claim.DeviceID{} && !d.hasReader()
}

// excludesSource reports whether an overload keeps the download from using s.
func (d *download) excludesSource(s *source) bool {
	return d.isLimitedToParent() && s.link.Remote() != d.parentSource && !s.link.IsLAN()
}

// isDeferredLocked reports whether the holder gets no request for now, whatever it has offered.
func (h *holder) isDeferredLocked() bool {
	return h.download.excludesSource(h.source) || h.defersToLANLocked()
}
