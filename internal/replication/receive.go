package replication

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/codec"
)

// mention is a claim that a message names. data is nil in an announcement.
type mention struct {
	rank          claim.Rank
	data, content []byte
}

// filterMentions returns the channel of a project, or nil, and the mentioned claims whose bytes are
// still needed.
func (s *session) filterMentions(id claim.ProjectID, mentions []mention) (*channel, []mention, error) {
	s.engine.mutex.Lock()
	channel := s.getInboundChannelLocked(id)
	needed := mentions[:0]
	var untracked []claim.Rank
	for _, mentioned := range mentions {
		switch {
		case channel == nil || s.engine.recent.contains(mentioned.rank.Ref):
		case channel.project.inbound[mentioned.rank.Ref] == nil:
			needed, untracked = append(needed, mentioned), append(untracked, mentioned.rank)
		case channel.trackClaimLocked(mentioned.rank).claim == nil:
			needed = append(needed, mentioned)
		}
	}
	s.engine.mutex.Unlock()
	isStored, err := s.engine.options.Replica.FindStoredClaims(id, untracked)
	return channel, slices.DeleteFunc(needed, func(mentioned mention) bool { return isStored[mentioned.rank.Ref] }), err
}

func (s *session) handleAnnounce(decoder *codec.Decoder) error {
	id, keys := claim.ProjectID(decoder.ReadRef()), readList(decoder, claim.RankSize)
	if err := decoder.Finish(); err != nil {
		return err
	}
	mentions := make([]mention, len(keys))
	for index, key := range keys {
		mentions[index].rank = claim.DecodeRank([claim.RankSize]byte(key))
	}
	return s.requestAnnounced(id, mentions, true)
}

// requestAnnounced requests the announced claims that no other neighbor has been asked for.
func (s *session) requestAnnounced(id claim.ProjectID, mentions []mention, mayDelay bool) error {
	channel, mentions, err := s.filterMentions(id, mentions)
	if len(mentions) == 0 || err != nil || (mayDelay && s.delayAnnouncement(id, mentions)) {
		return err
	}
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	failure := channel.project.storeFailure
	if s.requestedCount >= maxRequestedCount || failure.discardsClaims() {
		channel.recordMissedClaimsLocked(false)
		return nil
	}
	var unrequested []*inboundClaim
	for _, mentioned := range mentions {
		// The claim may have been stored since filterMentions, which would then drop the reply.
		if s.engine.recent.contains(mentioned.rank.Ref) {
			continue
		}
		if failure.hasApplied(mentioned.rank.Ref) {
			channel.recordMissedClaimsLocked(true)
		} else if entry := channel.trackClaimLocked(mentioned.rank); entry.sender == nil {
			unrequested = append(unrequested, entry)
		}
	}
	if !mayDelay && len(unrequested) > 0 {
		channel.setLazyLocked(false)
	}
	channel.requestClaimsLocked(unrequested)
	return nil
}

// recordMissedClaimsLocked leaves claims that are not requested now to a later exchange. hasFailed is set if
// an immediate one would miss them again.
func (c *channel) recordMissedClaimsLocked(hasFailed bool) {
	for _, exchange := range c.exchanges {
		exchange.hasMissedClaims, exchange.hasFailedClaims = true, exchange.hasFailedClaims || hasFailed
	}
	c.requestExchangeLocked(c.project.getExchangeRetryDelay())
}

func (s *session) handleClaims(decoder *codec.Decoder) error {
	isLive := decoder.ReadBool()
	id, mentions, err := readClaims(decoder)
	if err != nil {
		return err
	}
	channel, mentions, err := s.filterMentions(id, mentions)
	if len(mentions) == 0 && isLive {
		s.pruneChannel(channel)
	}
	if len(mentions) == 0 || err != nil {
		return err
	}
	claims := make([]*claim.Claim, len(mentions))
	for index, mentioned := range mentions {
		decode := claim.DecodeWithRef
		if claim.IsLaterVersion(mentioned.data) {
			decode = claim.DecodeEnvelope
		}
		// The copy lets the message go while one of its claims waits.
		if claims[index], err = decode(slices.Clone(mentioned.data), mentioned.rank.Ref); err != nil {
			return err
		}
	}
	sparse, isIntakeDue := channel.acceptClaims(mentions, claims, isLive)
	if len(sparse) > 0 {
		s.engine.processBatch(channel.project, sparse, false)
	}
	if isIntakeDue {
		s.engine.processIntake(channel.project)
	}
	return nil
}

func readClaims(decoder *codec.Decoder) (id claim.ProjectID, mentions []mention, err error) {
	for decoder.Len() > 0 && len(mentions) < maxListLength {
		data := decoder.ReadBytes()
		project, rank, err := claim.PeekRank(data)
		if err != nil || (len(mentions) > 0 && project != id) {
			decoder.Fail("an item is not a claim of the message's project")
		}
		id, mentions = project, append(mentions, mention{rank: rank, data: data, content: decoder.ReadBytes()})
	}
	return id, mentions, decoder.Finish()
}

// acceptClaims returns the claims that bypass the pacer and adds the others to the project's intake.
// The caller has to process sparse, and also the intake if isIntakeDue.
func (c *channel) acceptClaims(mentions []mention, claims []*claim.Claim, isLive bool) (sparse []*inboundClaim, isIntakeDue bool) {
	e := c.session.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for e.inboundBytes > maxInboundBytes {
		c.session.isBlocked = true
		e.inboundReleased.Wait()
		c.session.isBlocked, c.session.progressTime = false, time.Now()
	}
	now := time.Now()
	for index, received := range claims {
		if entry := c.trackClaimLocked(received.Rank()); entry.claim == nil {
			entry.setSender(nil, now)
			entry.rank, entry.claim, entry.sender, entry.isLive = received.Rank(), received, c, isLive
			entry.content = slices.Clone(mentions[index].content)
			entry.memorySize = len(received.Data) + len(entry.content) + claimOverheadBytes
			e.inboundBytes += entry.memorySize
			if c.project.classifier.recordClaim(received, now) && isLive && e.options.Tuning.UsesSparseBypass {
				sparse = append(sparse, entry)
			} else {
				c.project.intake = append(c.project.intake, entry)
			}
		}
	}
	if len(sparse) > 0 {
		c.project.pacer.lastBypass = now
	}
	if !isLive {
		c.session.progressTime = now
	}
	return sparse, e.activateIntakeLocked(c.project, isLive)
}
