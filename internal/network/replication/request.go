package replication

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// claimRequest is a request whose claims may not all have arrived.
type claimRequest struct {
	channel  *channel
	sendTime time.Time
	entries  []*inboundClaim
	// checkedCount is the number of awaited claims at checkTime.
	checkedCount int
	checkTime    time.Time
}

// isWithheld reports whether no claim of the request has arrived for withholdingTimeout.
func (r *claimRequest) isWithheld(now time.Time) bool {
	if now.Sub(r.checkTime) < withholdingTimeout {
		return false
	}
	previousCount := r.checkedCount
	r.entries = slices.DeleteFunc(r.entries, func(entry *inboundClaim) bool { return !r.isAwaited(entry) })
	r.checkedCount, r.checkTime = len(r.entries), now
	return r.checkedCount == previousCount
}

func (r *claimRequest) isAwaited(entry *inboundClaim) bool {
	return entry.claim == nil && entry.sender == r.channel
}

func (c *channel) requestClaimsLocked(entries []*inboundClaim) {
	now := time.Now()
	for part := range slices.Chunk(entries, maxListLength) {
		message := startList(typeRequestClaims, c.project.id, len(part)*blob.RefSize)
		for _, entry := range part {
			entry.setSender(c, now)
			message = append(message, entry.rank.Ref[:]...)
		}
		c.session.sendMessage(message)
		c.project.requests = append(c.project.requests, &claimRequest{channel: c, sendTime: now, entries: part, checkedCount: len(part), checkTime: now})
		c.session.engine.scheduleSweepLocked(c.project)
	}
}

func (e *Engine) scheduleSweepLocked(subscribed *project) {
	if !subscribed.isSweepScheduled {
		subscribed.isSweepScheduled = true
		e.group.RunAfter(sweepInterval, func() { e.sweepInbound(subscribed) })
	}
}

// sweepInbound moves unanswered requests to the next holder and gives up the claims that timed out.
func (e *Engine) sweepInbound(subscribed *project) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	subscribed.isSweepScheduled = false
	var expired []*inboundClaim
	retries, now := map[*channel][]*inboundClaim{}, time.Now()
	subscribed.requests = slices.DeleteFunc(subscribed.requests, func(request *claimRequest) bool {
		remote := request.channel.session
		silence := min(now.Sub(request.sendTime), now.Sub(remote.progressTime))
		isActive := silence <= claimRetryDelay+4*remote.link.RoundTrip() && !request.isWithheld(now)
		// The answer of another holder would share the download limit.
		transferSilence := min(time.Since(remote.link.LastBacklogProgress()), time.Since(remote.link.LastReceived(transport.ClassEdit)))
		isThrottled := remote.link.IsThrottled() && transferSilence < claimTimeout
		isAbandoned := remote.isClosed || request.channel.isDeclined
		if !isAbandoned && (remote.isBlocked || subscribed.throttledSessions[remote] || isThrottled || isActive) {
			// Replies are nearly in order, so this costs little however long the request is.
			for len(request.entries) > 0 && !request.isAwaited(request.entries[0]) {
				request.entries[0], request.entries = nil, request.entries[1:]
			}
			return len(request.entries) == 0
		}
		linkSilence := min(silence, remote.measureSilenceLocked())
		request.entries = slices.DeleteFunc(request.entries, func(entry *inboundClaim) bool {
			if !request.isAwaited(entry) {
				return true
			}
			next := entry.findNextHolder()
			isExpired := next == nil && (isAbandoned || linkSilence > claimTimeout)
			if isExpired {
				expired = append(expired, entry)
			} else if next != nil {
				retries[next] = append(retries[next], entry)
			}
			return isExpired || next != nil
		})
		return len(request.entries) == 0
	})
	if len(subscribed.requests) > 0 {
		e.scheduleSweepLocked(subscribed)
	}
	for holder, entries := range retries {
		holder.requestClaimsLocked(entries)
	}
	e.releaseClaimsLocked(subscribed, expired, false)
	e.retryDeferredLocked(subscribed)
}

func (i *inboundClaim) findNextHolder() *channel {
	for _, holder := range i.holders[slices.Index(i.holders, i.sender)+1:] {
		if !holder.isClosed {
			return holder
		}
	}
	return nil
}
