package replication

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// maxEagerBytes is the size up to which a batch of claims is sent to every neighbor. A larger one
	// is announced, and each neighbor requests it from only one peer.
	maxEagerBytes = 16 << 10
	// maxPushBacklog is the length of a link's queue above which a push is left to an exchange.
	maxPushBacklog = 4 << 20
	// Claims of minImportSize bytes or more are announced on one slow link after another, as if they were sent at
	// importRate bytes a second, and on all after maxImportDelay.
	minImportSize  = 8 << 10
	importRate     = 128 << 10
	maxImportDelay = time.Second
)

func (e *Engine) pushLocalClaims(claims []*claim.Claim) {
	e.fetcher.PushEdits(claims)
	e.fetcher.OfferStoredTrees(claims)
	if len(claims) <= fetch.MaxLiveReferenceCount && slices.ContainsFunc(claims, fetch.MayHaveDelta) {
		e.group.Go(func() { e.pushWithContent(claims, true) }) // The writer does not wait for the encoding.
	} else {
		e.pushWithContent(claims, false)
	}
}

func (e *Engine) pushWithContent(claims []*claim.Claim, usesDeltas bool) {
	batches := map[claim.ProjectID][]*inboundClaim{}
	for _, local := range claims {
		entry := &inboundClaim{rank: local.Rank(), claim: local, content: e.readInlineContent(local), isLive: true}
		if usesDeltas && fetch.MayHaveDelta(local) {
			entry.content = e.fetcher.EncodeInlineDelta(local)
		}
		batches[local.Project] = append(batches[local.Project], entry)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for id, batch := range batches {
		if subscribed := e.projects[id]; subscribed != nil {
			e.expediteUnkeptClaimsLocked(subscribed)
			subscribed.pushClaimsLocked(e.removeWithheld(id, batch))
			e.extendKeeperLinksLocked(subscribed)
		}
	}
}

// pushClaimsLocked sends verified claims to every neighbor that is not known to have them.
func (p *project) pushClaimsLocked(batch []*inboundClaim) {
	isEager := measureClaims(batch) <= maxEagerBytes+fetch.MaxInlineSize
	var spareChannels []*channel
	if isEager {
		spareChannels = p.listSpareChannelsLocked(batch)
		p.pushOnTreeLocked(batch, len(spareChannels) > 0)
	}
	unknown := make([]*inboundClaim, 0, len(batch))
	p.announceImportsLocked(batch)
	for _, channel := range p.channels {
		unknown = slices.DeleteFunc(append(unknown[:0], batch...), func(entry *inboundClaim) bool {
			return slices.Contains(entry.holders, channel) || (entry.isImport() && channel.session.link.IsSlow())
		})
		switch {
		case len(unknown) == 0:
		case channel.session.link.QueuedBytes(transport.ClassControl) > maxPushBacklog:
			channel.requestExchangeLocked(0)
		case channel.isBatchedLocked():
			channel.addToHostBatchLocked(unknown)
		case !isEager || channel.isAnnouncedLocked(unknown[0]):
			channel.announceEntries(unknown)
		case slices.Contains(spareChannels, channel):
			channel.session.engine.lateAnnouncements.addClaimsLocked(channel, unknown)
			continue
		default:
			channel.session.sendLiveClaims(unknown)
		}
		if len(unknown) > 0 && channel.session.localSelections[p.id] == selectionClaims {
			channel.session.engine.silence.expectAnswerLocked(channel.session)
		}
	}
}

// pushOnTreeLocked sends the claims of live edits on the edges of the push tree that have no channel. The tree has fewer
// and faster hops than the rings, and a keeper stores a pushed body only once it has the claim. With replacesFlood, it
// also sends the claims that have no content.
func (p *project) pushOnTreeLocked(batch []*inboundClaim, replacesFlood bool) {
	var sender claim.DeviceID
	if len(batch) == 1 && batch[0].sender != nil { // A batch may have several senders, and then takes every path.
		sender = batch[0].sender.session.link.Remote()
	}
	for _, s := range p.contentSessions {
		if s.channels[p.id] != nil || !s.engine.fetcher.IsOnPushPath(p.id, sender, s.link.Remote()) || s.findSharedProjectLocked(p.id) == nil {
			continue
		}
		edits := slices.DeleteFunc(slices.Clone(batch), func(entry *inboundClaim) bool {
			isKnown := slices.ContainsFunc(entry.holders, func(holder *channel) bool { return holder.session == s })
			return isKnown || (!replacesFlood && !entry.isLiveEdit())
		})
		if len(edits) > 0 && s.link.QueuedBytes(transport.ClassControl) <= maxPushBacklog {
			s.sendLiveClaims(edits)
		}
	}
}

// measureClaims returns an upper bound on the size of entries in a message.
func measureClaims(entries []*inboundClaim) (byteCount int) {
	const lengthPrefixSize = 6
	for _, entry := range entries {
		byteCount += lengthPrefixSize + len(entry.claim.Data) + len(entry.content)
	}
	return byteCount
}

func (s *session) sendLiveClaims(entries []*inboundClaim) {
	message := startClaims(true, measureClaims(entries))
	for _, entry := range entries {
		message = appendClaim(message, entry.claim.Data, entry.content)
	}
	s.sendMessage(message)
}

func (c *inboundClaim) isLiveEdit() bool {
	return c.isLive && !c.isImport() && len(c.claim.ListReferences()) > 0
}

func (c *inboundClaim) isImport() bool { return len(c.claim.Data) >= minImportSize }

// announceImportsLocked staggers the announcements of large claims on slow links. Most neighbors then request
// them from each other, and an import does not fill its author's uplink with copies of its claims.
func (p *project) announceImportsLocked(batch []*inboundClaim) {
	var imports []*inboundClaim
	var interval, delay time.Duration
	for _, entry := range batch {
		if entry.isImport() {
			imports, interval = append(imports, entry), interval+time.Duration(len(entry.claim.Data))*time.Second/importRate
		}
	}
	if len(imports) == 0 {
		return
	}
	for _, index := range rand.Perm(len(p.channels)) {
		channel := p.channels[index]
		unknown := slices.DeleteFunc(slices.Clone(imports), func(entry *inboundClaim) bool { return slices.Contains(entry.holders, channel) })
		if len(unknown) > 0 && channel.session.link.IsSlow() {
			channel.session.engine.group.RunAfter(delay, func() { channel.announceEntries(unknown) })
			delay = min(delay+interval, maxImportDelay)
		}
	}
}

func listRanks(entries []*inboundClaim) []claim.Rank {
	ranks := make([]claim.Rank, len(entries))
	for index, entry := range entries {
		ranks[index] = entry.rank
	}
	return ranks
}

func (c *channel) announceEntries(entries []*inboundClaim) { c.announceRanks(listRanks(entries)) }

func (c *channel) announceRanks(ranks []claim.Rank) {
	for part := range slices.Chunk(ranks, maxListLength) {
		message := startList(typeAnnounce, c.project.id, len(part)*claim.RankSize)
		for _, rank := range part {
			message = claim.AppendRank(message, rank)
		}
		c.session.sendMessage(message)
	}
}
