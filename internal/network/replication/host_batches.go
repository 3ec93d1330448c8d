package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// A device that only hosts a project is off the path of its live edits: members announce their claims to it in batches.
// They do so at once while a command waits for copies, and for a local claim that no keeper outside the household gets.

const (
	// HostBatchInterval is the time between two batches of a project.
	HostBatchInterval = 3 * time.Second
	// minHostPause is the least pause before a device that is only a host processes claims. It keeps the hosts, which
	// have no content to send with a claim, from overtaking the members' rings.
	minHostPause = 100 * time.Millisecond
	// expediteDuration is how long ExpediteHosts lasts.
	expediteDuration = 5 * time.Second
)

// hostBatch holds the claims of one project that wait to be announced to hosts. The engine's mutex guards it.
type hostBatch struct {
	// ranks is nil unless a flush is scheduled.
	ranks          map[*channel][]claim.Rank
	expediteExpiry time.Time
}

// ExpediteHosts makes the claims of a project reach its hosts at once for a few seconds, because a command waits for copies.
func (e *Engine) ExpediteHosts(id claim.ProjectID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if subscribed := e.projects[id]; subscribed != nil && len(subscribed.isHostOnly) > 0 {
		subscribed.hostBatch.expediteExpiry = time.Now().Add(expediteDuration)
		subscribed.flushHostBatchLocked()
		e.topology.linkHostDirectly(id)
	}
}

// expediteUnkeptClaimsLocked precedes the push of local claims. The lid of a laptop may close before the next batch.
func (e *Engine) expediteUnkeptClaimsLocked(subscribed *project) {
	isToRemoteKeeper := func(c *channel) bool { return c.isToKeeperLocked() && !c.session.link.IsLAN() }
	if len(subscribed.isHostOnly) > 0 && !slices.ContainsFunc(subscribed.channels, isToRemoteKeeper) {
		subscribed.hostBatch.expediteExpiry = time.Now().Add(minHostPause)
		e.topology.linkHostDirectly(subscribed.id)
	}
}

// isToHostLocked reports whether the remote subscribes only as a host.
func (c *channel) isToHostLocked() bool { return c.project.isHostOnly[c.session.link.Remote()] }

// isAnnouncedLocked reports whether a claim goes to a host or is forwarded by one. The receiver gets such a claim from many
// neighbors, so it is only announced.
func (c *channel) isAnnouncedLocked(entry *inboundClaim) bool {
	return c.isToHostLocked() || (entry.sender != nil && c.project.isHostOnly[c.session.engine.options.Self])
}

// isBatchedLocked reports whether the claims for the remote wait for the next batch. Hosts pass a batch on at once.
func (c *channel) isBatchedLocked() bool {
	return c.isToHostLocked() && !c.project.isHostOnly[c.session.engine.options.Self] && time.Now().After(c.project.hostBatch.expediteExpiry)
}

func (c *channel) addToHostBatchLocked(entries []*inboundClaim) {
	e, batch := c.session.engine, &c.project.hostBatch
	if batch.ranks == nil {
		batch.ranks = map[*channel][]claim.Rank{}
		// The members of a project flush at the same times, as far as their clocks agree, and those of others at other times.
		phase := (uint64(time.Now().UnixNano()) + uint64(binary.BigEndian.Uint32(c.project.id[:]))) % uint64(HostBatchInterval)
		e.group.RunAfter(HostBatchInterval-time.Duration(phase), func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			c.project.flushHostBatchLocked()
		})
	}
	for _, entry := range entries {
		batch.ranks[c] = append(batch.ranks[c], entry.rank)
	}
	if len(batch.ranks[c]) >= maxListLength {
		c.announceRanks(batch.ranks[c])
		delete(batch.ranks, c)
	}
}

// flushHostBatchLocked skips a closed channel, since the next one begins with an exchange.
func (p *project) flushHostBatchLocked() {
	for c, ranks := range p.hostBatch.ranks {
		if !c.isClosed {
			c.announceRanks(ranks)
		}
	}
	p.hostBatch.ranks = nil
}
