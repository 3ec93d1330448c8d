package replication

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/batching"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// The path of a received claim:
//
//  1. handleClaims drops the claims that are stored or already on this path, and decodes the others.
//  2. acceptClaims bounds their memory. They go on at once, unless their flow is busy enough to form batches.
//  3. processBatch verifies the signatures, starts the downloads and forwards the claims to the neighbors.
//  4. Replica.SubmitReceived appends them to a pack. After the fsync, the replica's indexer adds them to the claim set,
//     the fold and the completeness tracker in one index batch, which makes them visible.
//  5. finishCommit releases their memory and ends the exchanges that waited for them.

// announcedClaim is a claim that a message names. data is nil in an announcement.
type announcedClaim struct {
	rank          claim.Rank
	data, content []byte
}

// filterAnnounced returns the channel of a project, or nil, and the announced claims whose bytes are
// still needed.
func (s *session) filterAnnounced(id claim.ProjectID, announced []announcedClaim) (*channel, []announcedClaim, error) {
	s.engine.mutex.Lock()
	channel := s.getInboundChannelLocked(id)
	needed := announced[:0]
	var untracked []claim.Rank
	for _, item := range announced {
		switch {
		case channel == nil || s.engine.recent.contains(item.rank.Ref):
		case channel.project.inbound[item.rank.Ref] == nil:
			needed, untracked = append(needed, item), append(untracked, item.rank)
		case channel.trackClaimLocked(item.rank).claim == nil:
			needed = append(needed, item)
		}
	}
	s.engine.mutex.Unlock()
	isStored, err := s.engine.options.Replica.FindStoredClaims(id, untracked)
	return channel, slices.DeleteFunc(needed, func(item announcedClaim) bool { return isStored[item.rank.Ref] }), err
}

func (s *session) handleAnnounce(decoder *codec.Decoder) error {
	id, keys := claim.ProjectID(decoder.ReadRef()), readList(decoder, claim.RankSize)
	if err := decoder.Finish(); err != nil {
		return err
	}
	announced := make([]announcedClaim, len(keys))
	for index, key := range keys {
		announced[index].rank = claim.DecodeRank([claim.RankSize]byte(key))
	}
	return s.requestAnnounced(id, announced)
}

// requestAnnounced requests the announced claims that no other neighbor has been asked for.
func (s *session) requestAnnounced(id claim.ProjectID, announced []announcedClaim) error {
	channel, announced, err := s.filterAnnounced(id, announced)
	if len(announced) == 0 || err != nil {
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
	for _, item := range announced {
		// The claim may have been stored since filterAnnounced, which would then drop the reply.
		if s.engine.recent.contains(item.rank.Ref) {
			continue
		}
		if failure.hasApplied(item.rank.Ref) {
			channel.recordMissedClaimsLocked(true)
		} else if entry := channel.trackClaimLocked(item.rank); entry.sender == nil {
			unrequested = append(unrequested, entry)
		}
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
	id, announced, err := readClaims(decoder)
	if err != nil {
		return err
	}
	if !isLive {
		byteCount := 0
		for _, item := range announced {
			byteCount += estimateMemory(len(item.data), len(item.content))
		}
		defer s.recordReply(id, byteCount)
	}
	return s.receiveClaims(id, announced, isLive)
}

func (s *session) receiveClaims(id claim.ProjectID, announced []announcedClaim, isLive bool) error {
	channel, announced, err := s.filterAnnounced(id, announced)
	if len(announced) == 0 || err != nil {
		return err
	}
	claims := make([]*claim.Claim, len(announced))
	for index, item := range announced {
		decode := claim.DecodeWithRef
		if claim.IsLaterVersion(item.data) {
			decode = claim.DecodeEnvelope
		}
		// The copy lets the message go while one of its claims waits.
		if claims[index], err = decode(slices.Clone(item.data), item.rank.Ref); err != nil {
			return err
		}
	}
	for _, queue := range channel.acceptClaims(announced, claims, isLive) {
		queue.Run()
	}
	return nil
}

func readClaims(decoder *codec.Decoder) (id claim.ProjectID, announced []announcedClaim, err error) {
	for decoder.Len() > 0 && len(announced) < maxListLength {
		data := decoder.ReadBytes()
		project, rank, err := claim.PeekRank(data)
		if err != nil || (len(announced) > 0 && project != id) {
			decoder.Fail("an item is not a claim of the message's project")
		}
		id, announced = project, append(announced, announcedClaim{rank: rank, data: data, content: decoder.ReadBytes()})
	}
	return id, announced, decoder.Finish()
}

// acceptClaims adds claims to the queues of their project, and returns the queues that the caller has to run.
func (c *channel) acceptClaims(announced []announcedClaim, claims []*claim.Claim, isLive bool) []*batching.Queue[*inboundClaim] {
	e := c.session.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for e.inboundBytes > maxInboundBytes {
		c.session.isBlocked = true
		e.inboundReleased.Wait()
		c.session.isBlocked, c.session.progressTime = false, time.Now()
	}
	now, accepted := time.Now(), make([]*inboundClaim, 0, len(claims))
	for index, received := range claims {
		if entry := c.trackClaimLocked(received.Rank()); entry.claim == nil {
			entry.setSender(nil, now)
			entry.rank, entry.claim, entry.sender, entry.isLive = received.Rank(), received, c, isLive
			entry.content = slices.Clone(announced[index].content)
			entry.memorySize = estimateMemory(len(received.Data), len(entry.content))
			e.inboundBytes += entry.memorySize
			c.project.inboundBytes += entry.memorySize
			accepted = append(accepted, entry)
		}
	}
	if !isLive {
		c.session.progressTime = now
	}
	return e.queueReceivedLocked(c.project, accepted)
}
