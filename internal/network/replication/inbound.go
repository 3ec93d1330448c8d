package replication

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// maxInboundBytes is the memory of received claims above which links are not read. Flow control normally keeps it lower.
	maxInboundBytes = 16 << 20
	// claimOverheadBytes estimates the memory of a decoded claim beyond its encoding.
	claimOverheadBytes = 768
	// maxRequestedCount bounds the claims that one remote is asked for at a time.
	maxRequestedCount = 8 * maxListLength
	// A request moves to another holder after claimRetryDelay without an answer, and a claim is given
	// up after claimTimeout without an answer or without a known author.
	claimRetryDelay = time.Second
	claimTimeout    = 10 * time.Second
	sweepInterval   = 500 * time.Millisecond
	// withholdingTimeout moves an unanswered request even if its remote is sending other things.
	withholdingTimeout = 20 * time.Second
)

// inboundClaim is a claim from its first announcement by a neighbor until it is durable or given up.
type inboundClaim struct {
	rank claim.Rank
	// claim is nil until the bytes have arrived.
	claim *claim.Claim
	// content is the tree that came with the claim, or empty.
	content    []byte
	memorySize int
	// sender is the channel that has been asked for the claim, or has sent it, at startTime.
	sender    *channel
	startTime time.Time
	// holders are the channels that have announced or sent the claim.
	holders []*channel
	// exchanges cannot end before the claim is durable.
	exchanges          []*exchange
	isLive, isVerified bool
}

// trackClaimLocked records that the remote of the channel holds a claim that is not durable here.
func (c *channel) trackClaimLocked(rank claim.Rank) *inboundClaim {
	entry := c.project.inbound[rank.Ref]
	if entry == nil {
		entry = &inboundClaim{rank: rank, holders: make([]*channel, 0, 4)}
		c.project.inbound[rank.Ref] = entry
	}
	if !slices.ContainsFunc(entry.holders, func(holder *channel) bool { return holder == c || (c.isClosed && holder.session == c.session) }) {
		entry.holders = append(entry.holders, c)
	}
	for _, exchange := range c.exchanges {
		if !exchange.isDone && !slices.Contains(entry.exchanges, exchange) {
			entry.exchanges = append(entry.exchanges, exchange)
			exchange.awaitedCount++
		}
	}
	return entry
}

// releaseClaimsLocked ends the tracking of claims. If they were not stored, a later exchange with
// each of their holders finds them again.
func (e *Engine) releaseClaimsLocked(subscribed *project, entries []*inboundClaim, isStored bool) {
	for _, entry := range entries {
		delete(subscribed.inbound, entry.rank.Ref)
		e.inboundBytes -= entry.memorySize
		subscribed.inboundBytes -= entry.memorySize
		entry.setSender(nil, time.Time{})
		if isStored {
			e.recent.addClaim(entry.rank.Ref)
		} else {
			for _, holder := range entry.holders {
				holder.requestExchangeLocked(exchangeRetryDelay)
			}
		}
		for _, exchange := range entry.exchanges {
			exchange.settleClaimLocked(isStored)
		}
	}
	if len(subscribed.inbound) == 0 && len(entries) > 64 {
		subscribed.inbound = map[blob.Ref]*inboundClaim{} // A map does not shrink.
	}
	e.resumeRepliesLocked(subscribed)
	e.inboundReleased.Broadcast()
}

// setSender keeps the count of requested claims of each session.
func (i *inboundClaim) setSender(sender *channel, now time.Time) {
	if i.claim == nil && i.sender != nil {
		i.sender.session.requestedCount--
	}
	if i.claim == nil && sender != nil {
		sender.session.requestedCount++
	}
	i.sender, i.startTime = sender, now
}
