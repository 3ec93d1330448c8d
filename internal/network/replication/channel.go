package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// selection is what one side of a link needs it for in a project. The values are those of the Select message.
type selection byte

const (
	selectionNone selection = iota
	// selectionClaims opens a channel, and includes content.
	selectionClaims
	// selectionContent is that of the push tree's links. Flooding and reconciling on them would multiply the messages.
	selectionContent
)

// channel carries the claims of one project on one link. It is open while this device subscribes to the project and
// either side's selection is selectionClaims.
type channel struct {
	session  *session
	project  *project
	isClosed bool
	// isDeclined is set once the remote has declined the project. It then answers no request.
	isDeclined bool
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
	// floodExpiry is until when the channel is not spare.
	floodExpiry time.Time
}

// findSharedProjectLocked returns nil unless this device subscribes to the project and both sides have access to it.
// Every message that names a project finds it here.
func (s *session) findSharedProjectLocked(id claim.ProjectID) *project {
	if s.engine.options.CheckAccess(s.link.Remote(), id) != nil || !s.engine.hasRole(id) {
		return nil
	}
	return s.engine.projects[id]
}

func (s *session) handleSelect(decoder *codec.Decoder) error {
	id, selected := claim.ProjectID(decoder.ReadRef()), selection(decoder.ReadUint8())
	if selected > selectionContent {
		decoder.Fail("the selection is unknown")
	}
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if setSelection(s.remoteSelections, id, selected); len(s.remoteSelections) > maxProjectsPerLink {
		return fmt.Errorf("the remote selected more than %d projects", maxProjectsPerLink)
	}
	if selected != selectionNone {
		s.engine.topology.setDeclined(id, s.link.Remote(), false)
		if current := s.channels[id]; current != nil {
			current.isDeclined = false
		}
	}
	s.updateChannelLocked(id, false)
	return nil
}

// selectProjectLocked records and announces what the overlay uses this link for in a project.
func (s *session) selectProjectLocked(id claim.ProjectID, selected selection) {
	if s.localSelections[id] != selected {
		setSelection(s.localSelections, id, selected)
		s.link.SetNeeded(len(s.localSelections) > 0)
		s.sendMessage(append(append([]byte{typeSelect}, id[:]...), byte(selected)))
		if s.updateChannelLocked(id, true); selected == selectionClaims {
			s.engine.silence.expectAnswerLocked(s)
		}
	}
}

func setSelection(selections map[claim.ProjectID]selection, id claim.ProjectID, selected selection) {
	if selected != selectionNone {
		selections[id] = selected
	} else {
		delete(selections, id)
	}
}

// startContentLocked makes the remote a neighbor of the fetcher in a project, unless it is one.
func (s *session) startContentLocked(shared *project) {
	if s.contentProjects[shared.id] == nil {
		s.contentProjects[shared.id], shared.contentSessions = shared, append(shared.contentSessions, s)
		s.content.AddProject(shared.id)
	}
}

func (s *session) stopContentLocked(id claim.ProjectID) {
	if shared := s.contentProjects[id]; shared != nil {
		delete(s.contentProjects, id)
		shared.contentSessions = slices.DeleteFunc(shared.contentSessions, func(other *session) bool { return other == s })
		s.content.RemoveProject(id)
	}
}

// updateChannelLocked applies the selections of a project. Pushes start at once, and an exchange
// covers the claims from before. The side whose change opens the channel starts it. The other side
// starts one after a delay if none has begun, which happens when two selections cross.
func (s *session) updateChannelLocked(id claim.ProjectID, isLocalChange bool) {
	subscribed, current := s.findSharedProjectLocked(id), s.channels[id]
	local, remote := s.localSelections[id], s.remoteSelections[id]
	isShared := subscribed != nil && !s.isClosed && (local != selectionNone || remote != selectionNone)
	if isShared && subscribed.isSuspended {
		s.sendMessage(append([]byte{typeDecline}, id[:]...))
		isShared = false
	}
	if isShared && s.isWithholdingLocked(subscribed) {
		s.sendMessage(append([]byte{typeDecline}, id[:]...))
		s.engine.topology.setDeclined(id, s.link.Remote(), true)
		isShared = false
	}
	if isShared && subscribed != s.engine.catalog {
		s.startContentLocked(subscribed)
	} else if held := s.findFormerHolderProjectLocked(id); held != nil {
		s.startContentLocked(held)
	} else {
		s.stopContentLocked(id)
	}
	isNeeded := isShared && (local == selectionClaims || remote == selectionClaims)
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
