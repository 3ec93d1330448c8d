package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// channel is one project on one link. It is open while this device subscribes to the project and
// either side selects the other as a neighbor for it.
type channel struct {
	session  *session
	project  *project
	isClosed bool
	// exchanges holds the unfinished exchanges of claim sets.
	exchanges []*exchange
	// isExchangeNeeded is set from a request for an exchange until that exchange starts.
	isExchangeNeeded bool
	// isOwnExchangeNeeded is set while an exchange that the remote starts does not satisfy that request.
	isOwnExchangeNeeded bool
	// cleanExchangeTime is the start of the last exchange after which no claim was missing. ownExchangeTime is the same
	// among those that this side started. In the others, the remote read its claims before they began here.
	cleanExchangeTime, ownExchangeTime time.Time
	// wasRemoteReady is whether the remote was ready in that exchange.
	wasRemoteReady bool
}

// findSharedProjectLocked returns nil unless this device subscribes to the project and the remote has access to it.
// Every message that names a project finds it here.
func (s *session) findSharedProjectLocked(id claim.ProjectID) *project {
	if s.engine.options.CheckAccess(s.link.Remote(), id) != nil {
		return nil
	}
	return s.engine.projects[id]
}

func (s *session) handleSelect(decoder *codec.Decoder) error {
	id, isSelected := claim.ProjectID(decoder.ReadRef()), decoder.ReadBool()
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if setSelection(s.remoteSelections, id, isSelected); len(s.remoteSelections) > maxProjectsPerLink {
		return fmt.Errorf("the remote selected more than %d projects", maxProjectsPerLink)
	}
	if isSelected {
		s.engine.topology.setDeclined(id, s.link.Remote(), false)
	}
	s.updateChannelLocked(id, false)
	return nil
}

// selectProjectLocked records and announces whether the overlay uses this link for a project.
func (s *session) selectProjectLocked(id claim.ProjectID, isSelected bool) {
	if s.localSelections[id] != isSelected {
		setSelection(s.localSelections, id, isSelected)
		s.link.SetNeeded(len(s.localSelections) > 0)
		s.sendMessage(encodeProjectFlag(typeSelect, id, isSelected))
		if s.updateChannelLocked(id, true); isSelected {
			s.engine.silence.expectAnswerLocked(s)
		}
	}
}

func setSelection(selections map[claim.ProjectID]bool, id claim.ProjectID, isSelected bool) {
	if isSelected {
		selections[id] = true
	} else {
		delete(selections, id)
	}
}

// updateChannelLocked opens or closes the channel of a project. Pushes start at once, and an exchange
// covers the claims from before. The side whose change opens the channel starts it. The other side
// starts one after a delay if none has begun, which happens when two selections cross.
func (s *session) updateChannelLocked(id claim.ProjectID, isLocalChange bool) {
	subscribed, current := s.findSharedProjectLocked(id), s.channels[id]
	isNeeded := subscribed != nil && !s.isClosed && (s.localSelections[id] || s.remoteSelections[id])
	if isNeeded && subscribed.isSuspended {
		s.sendMessage(append([]byte{typeDecline}, id[:]...))
		isNeeded = false
	}
	if current != nil && !isNeeded {
		current.closeLocked()
	}
	if current != nil || !isNeeded {
		return
	}
	opened := &channel{session: s, project: subscribed}
	s.channels[id], subscribed.channels = opened, append(subscribed.channels, opened)
	if subscribed == s.engine.catalog {
		s.link.SetGossip(true)
	} else {
		s.content.AddProject(id, s.engine.options.Catalog.GetMode(s.link.Remote(), id) == catalog.ModeKeep)
	}
	opened.reportStoreFailureLocked()
	if isLocalChange {
		opened.requestExchangeLocked(0)
	} else {
		opened.requestExchangeLocked(exchangeRetryDelay)
	}
}

func (c *channel) closeLocked() {
	s := c.session
	c.isClosed = true
	delete(s.channels, c.project.id)
	c.project.channels = slices.DeleteFunc(c.project.channels, func(other *channel) bool { return other == c })
	if c.project == s.engine.catalog {
		s.link.SetGossip(false)
	} else {
		s.content.RemoveProject(c.project.id)
	}
	for _, exchange := range slices.Clone(c.exchanges) {
		s.sendMessage(exchange.id.startMessage(typeExchangeRefuse))
		exchange.endLocked(false)
	}
}

// getInboundChannelLocked returns the channel for claims of a project, or nil if it is not replicated here.
// Neighbors change quickly after a partition, so claims that were requested or pushed before their
// channel closed get a closed one instead of being dropped.
func (s *session) getInboundChannelLocked(id claim.ProjectID) *channel {
	if subscribed := s.findSharedProjectLocked(id); subscribed != nil && !subscribed.isSuspended && s.channels[id] == nil {
		return &channel{session: s, project: subscribed, isClosed: true}
	}
	return s.channels[id]
}
