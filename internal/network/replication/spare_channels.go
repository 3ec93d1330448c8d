package replication

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
)

// Among many keepers that no uplink separates, messages cost more than their bytes, and a flood delivers each claim five
// times. So a keeper forwards a live claim at once only on the push tree and to its successor on the first ring. Its other
// channels are spare: they get late announcements, for all projects together. journal/overloaded-machines.md has the gain.

const (
	// Announcements leave every lateAnnouncementInterval. Those younger than minAnnouncementAge stay for the next time,
	// since they could overtake their claims.
	lateAnnouncementInterval = time.Second
	minAnnouncementAge       = 300 * time.Millisecond
	// For floodDuration, a channel is not spare after the remote has requested a claim, and none is after a neighbor
	// has been silent.
	floodDuration = 10 * time.Second
)

// lateAnnouncements holds the claims that spare channels have not announced yet. The engine's mutex guards it.
type lateAnnouncements struct {
	engine *Engine
	// pending has the oldest first. A flush is scheduled while isScheduled is set.
	pending     []lateAnnouncement
	isScheduled bool
	floodExpiry time.Time
}

type lateAnnouncement struct {
	channel   *channel
	ranks     []claim.Rank
	queueTime time.Time
}

// listSpareChannelsLocked returns the channels on which a batch of live claims need not be sent.
func (p *project) listSpareChannelsLocked(batch []*inboundClaim) (spare []*channel) {
	needsFlood := func(entry *inboundClaim) bool { return entry.sender == nil || !entry.isLive || entry.isImport() }
	if len(p.channels) == 0 || p.mode != catalog.ModeKeep || slices.ContainsFunc(batch, needsFlood) {
		return nil
	}
	e, now := p.channels[0].session.engine, time.Now()
	hasSlowChannel := slices.ContainsFunc(p.channels, func(c *channel) bool { return c.session.link.IsSlow() })
	if p == e.catalog || hasSlowChannel || now.Before(e.lateAnnouncements.floodExpiry) {
		return nil
	}
	isOnTree := func(s *session) bool { return e.fetcher.IsOnPushPath(p.id, claim.DeviceID{}, s.link.Remote()) }
	for _, c := range p.channels {
		remote := c.session.link.Remote()
		isSpare := !now.Before(c.floodExpiry) && e.topology.isSpareNeighbor(p.id, remote) && !isOnTree(c.session)
		if isSpare && e.options.Catalog.GetMode(remote, p.id) == catalog.ModeKeep {
			spare = append(spare, c)
		}
	}
	if len(spare) == 0 || !slices.ContainsFunc(p.contentSessions, isOnTree) {
		return nil
	}
	return spare
}

func (t *topology) isSpareNeighbor(project claim.ProjectID, device claim.DeviceID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.selector.IsSpareNeighbor(overlay.Neighbor{Project: project, Device: device})
}

func (a *lateAnnouncements) addClaimsLocked(spare *channel, entries []*inboundClaim) {
	a.pending = append(a.pending, lateAnnouncement{spare, listRanks(entries), time.Now()})
	a.scheduleFlushLocked()
}

func (a *lateAnnouncements) scheduleFlushLocked() {
	if a.isScheduled || len(a.pending) == 0 {
		return
	}
	a.isScheduled = true
	a.engine.group.RunAfter(lateAnnouncementInterval, func() {
		a.engine.mutex.Lock()
		defer a.engine.mutex.Unlock()
		a.isScheduled = false
		a.flushLocked(minAnnouncementAge)
		a.scheduleFlushLocked()
	})
}

// flushLocked skips a closed channel, since the next one begins with an exchange.
func (a *lateAnnouncements) flushLocked(minAge time.Duration) {
	ranks, dueCount, now := map[*channel][]claim.Rank{}, 0, time.Now()
	for ; dueCount < len(a.pending) && now.Sub(a.pending[dueCount].queueTime) >= minAge; dueCount++ {
		due := a.pending[dueCount]
		ranks[due.channel] = append(ranks[due.channel], due.ranks...)
	}
	a.pending = slices.Delete(a.pending, 0, dueCount)
	for c, channelRanks := range ranks {
		if !c.isClosed {
			c.announceRanks(channelRanks)
		}
	}
}

// startFloodLocked follows a sign that the tree or the first ring is cut.
func (a *lateAnnouncements) startFloodLocked() {
	a.floodExpiry = time.Now().Add(floodDuration)
	a.flushLocked(0)
}
