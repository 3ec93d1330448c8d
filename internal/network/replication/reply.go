package replication

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func (s *session) handleClaimRequest(decoder *codec.Decoder) error {
	id, refs := claim.ProjectID(decoder.ReadRef()), readRefs(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if subscribed := s.findSharedProjectLocked(id); subscribed != nil {
		s.submitTaskLocked(subscribed, len(refs)*blob.RefSize, func() error { return s.sendRequestedClaims(subscribed, refs) })
	}
	return nil
}

// sendRequestedClaims sends claims in their order of arrival here, which is nearly causal.
func (s *session) sendRequestedClaims(subscribed *project, refs []blob.Ref) error {
	var unstored []*inboundClaim
	s.engine.mutex.Lock()
	refs = slices.DeleteFunc(refs, func(ref blob.Ref) bool {
		entry := subscribed.inbound[ref]
		if entry != nil && entry.isVerified {
			unstored = append(unstored, entry)
		}
		return entry != nil && entry.isVerified
	})
	sender := claimSender{session: s, omitsContent: subscribed.isHostOnly[s.link.Remote()]}
	s.engine.mutex.Unlock()
	// The store reports a damaged claim, and the requester turns to another neighbor.
	err := s.engine.options.Store.ReadByArrival(refs, func(ref blob.Ref, data []byte) bool {
		stored, err := claim.DecodeWithRef(data, ref)
		return err != nil || stored.Project != subscribed.id || sender.addClaim(data, s.engine.readInlineContent(stored))
	})
	if err != nil {
		return err
	}
	for _, entry := range unstored {
		sender.addClaim(entry.claim.Data, entry.content)
	}
	sender.flushMessage()
	return nil
}

// claimSender packs claims into messages and sends them at the pace of the link.
type claimSender struct {
	session *session
	message []byte
	// omitsContent is set for a host, which takes few of the files.
	omitsContent bool
}

// addClaim reports whether the link is still open.
func (c *claimSender) addClaim(data, content []byte) bool {
	if c.omitsContent {
		content = nil
	}
	if c.message == nil {
		c.message = startClaims(false, 0)
	}
	if c.message = appendClaim(c.message, data, content); len(c.message) < claimMessageSize {
		return true
	}
	c.flushMessage()
	return c.session.waitForCapacity() == nil
}

func (c *claimSender) flushMessage() {
	if c.message != nil {
		c.session.sendMessage(c.message)
		c.message = nil
	}
}
