package replication

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// replyMemorySize is the credit from which requested claims continue in another message.
	replyMemorySize = 256 << 10
	// Outside the LAN, a reply of minBacklogSize bytes or more ranks like an edit of backlogRankSize bytes: after all
	// real edits, and before footage. In the control class it would delay every live claim and edit of the uplink.
	minBacklogSize  = 32 << 10
	backlogRankSize = 4 << 20
	// pendingReplyInterval separates the empty replies which show that such a reply is on its way.
	pendingReplyInterval = claimRetryDelay / 2
)

func (s *session) handleClaimRequest(decoder *codec.Decoder) error {
	id, refs := claim.ProjectID(decoder.ReadRef()), readRefs(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if subscribed := s.findSharedProjectLocked(id); subscribed != nil {
		if current := s.channels[id]; current != nil {
			current.floodExpiry = time.Now().Add(floodDuration)
		}
		stream := s.getReplyStreamLocked(id)
		s.submitToQueueLocked(stream.queue, 0, (1+len(refs))*blob.RefSize, func() error { return s.sendRequestedClaims(subscribed, stream, refs) })
	}
	return nil
}

// sendRequestedClaims sends claims in their order of arrival here, which is nearly causal.
func (s *session) sendRequestedClaims(subscribed *project, stream *replyStream, refs []blob.Ref) error {
	var unstored []*inboundClaim
	s.engine.mutex.Lock()
	refs = slices.DeleteFunc(refs, func(ref blob.Ref) bool {
		entry := subscribed.inbound[ref]
		if entry != nil && entry.isVerified {
			unstored = append(unstored, entry)
		}
		return entry != nil && entry.isVerified
	})
	sender := claimSender{session: s, stream: stream, omitsContent: subscribed.isHostOnly[s.link.Remote()]}
	s.engine.mutex.Unlock()
	// The store reports a damaged claim, and the requester turns to another neighbor.
	err := s.engine.options.Store.ForProject(subscribed.id).ReadByArrival(refs, func(ref blob.Ref, data []byte) bool {
		stored, err := claim.DecodeWithRef(data, ref)
		return err != nil || stored.Project != subscribed.id || sender.addClaim(stored, s.engine.readInlineContent(stored))
	})
	if err != nil {
		return err
	}
	for _, entry := range unstored {
		sender.addClaim(entry.claim, entry.content)
	}
	if sender.flushMessage(); sender.hasWithheld {
		s.declineProject(subscribed)
	}
	return nil
}

// claimSender packs claims into messages and sends them at the pace of the link.
type claimSender struct {
	session *session
	stream  *replyStream
	message []byte
	// memorySize is the credit that message takes.
	memorySize int
	// omitsContent is set for a host, which takes few of the files.
	omitsContent bool
	hasWithheld  bool
}

// addClaim reports whether the link is still open.
func (c *claimSender) addClaim(signed *claim.Claim, content []byte) bool {
	if c.session.engine.withholdsClaim(signed) {
		c.hasWithheld = true
		return true
	}
	data := signed.Data
	if c.omitsContent {
		content = nil
	}
	if c.message == nil {
		c.message = startClaims(false, 0)
	}
	c.message, c.memorySize = appendClaim(c.message, data, content), c.memorySize+estimateMemory(len(data), len(content))
	return c.memorySize < replyMemorySize || (c.flushMessage() && c.session.waitForCapacity() == nil)
}

// flushMessage reports whether the link is still open.
func (c *claimSender) flushMessage() bool {
	message, memorySize := c.message, c.memorySize
	if c.message, c.memorySize = nil, 0; message == nil {
		return true
	}
	if c.session.takeCredit(c.stream, memorySize) != nil {
		return false
	}
	if link := c.session.link; len(message) >= minBacklogSize && link.IsSlow() {
		c.session.sendBacklog(message)
	} else {
		c.session.sendMessage(message)
	}
	return true
}

// sendBacklog returns once the link has written a reply, or has closed.
func (s *session) sendBacklog(message []byte) {
	written := make(chan struct{})
	s.link.SendContent(message, transport.Priority{Class: transport.ClassEdit, Size: backlogRankSize}, func() { close(written) })
	ticker := time.NewTicker(pendingReplyInterval)
	defer ticker.Stop()
	for {
		select {
		case <-written:
			return
		case <-ticker.C:
			s.sendMessage(startClaims(false, 0))
		}
	}
}
