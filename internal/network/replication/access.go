package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Each device announces its access digests on every link. Catalog.CheckAccess compares them with its own, so a channel
// closes when one side learns of a change, and opens again once the other has too, if both still have a role.

// announcedAccessSize is the size of one project in an announcement: its id, its digest and one flag.
const announcedAccessSize = 2*blob.RefSize + 1

// encodeAccessLocked returns this device's announcement. The flag marks the projects that it holds without a role.
func (e *Engine) encodeAccessLocked() []byte {
	message, digests := []byte{typeAccess}, e.options.Catalog.GetAccessDigests()
	for _, id := range slices.SortedFunc(maps.Keys(digests), claim.ProjectID.Compare) {
		digest := digests[id]
		project, _ := e.options.Catalog.GetProject(id)
		isFormerHolder := project.Mode != catalog.ModeNone && project.Role == catalog.RoleNone
		message = codec.AppendBool(append(append(message, id[:]...), digest[:]...), isFormerHolder)
	}
	return message
}

// startAccessLocked forgets what the remote has announced on earlier links, because it may have been restored since.
func (s *session) startAccessLocked() {
	s.engine.setRemoteAccessLocked(s.link.Remote(), remoteAccess{})
	if announcement := s.engine.accessAnnouncement; len(announcement) > 1 {
		s.sendMessage(announcement)
	}
}

// remoteAccess is what a device has announced.
type remoteAccess struct {
	digests        catalog.AccessDigests
	isFormerHolder map[claim.ProjectID]bool
}

func (s *session) handleAccess(decoder *codec.Decoder) error {
	announced := remoteAccess{digests: catalog.AccessDigests{}, isFormerHolder: map[claim.ProjectID]bool{}}
	for range min(decoder.Len()/announcedAccessSize, maxProjectsPerLink) {
		id := claim.ProjectID(decoder.ReadRef())
		if announced.digests[id] = decoder.ReadRef(); decoder.ReadBool() {
			announced.isFormerHolder[id] = true
		}
	}
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	s.engine.setRemoteAccessLocked(s.link.Remote(), announced)
	return nil
}

func (e *Engine) setRemoteAccessLocked(device claim.DeviceID, announced remoteAccess) {
	_, wasAnnounced := e.remoteAccess[device]
	if delete(e.remoteAccess, device); len(announced.digests) > 0 {
		e.remoteAccess[device] = announced
	} else if !wasAnnounced {
		return
	}
	e.options.Catalog.SetRemoteDigests(device, announced.digests)
	for _, s := range e.sessions[device] {
		for id := range e.projects {
			s.updateChannelLocked(id, false)
		}
	}
}

// handleAccessChanges runs before the writer of the claim returns, so no later save reaches an excluded device.
// The announcement leaves only once the channels are closed, so neither does anything that other devices send afterwards.
func (e *Engine) handleAccessChanges(changes []catalog.Change) {
	var changed []claim.ProjectID
	for _, change := range changes {
		if change.IsAccessChange() {
			changed = append(changed, change.Project)
		}
	}
	if len(changed) == 0 {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.accessAnnouncement = e.encodeAccessLocked()
	for s := range e.iterateSessionsLocked {
		s.sendMessage(e.accessAnnouncement)
	}
	for _, id := range changed {
		if subscribed := e.projects[id]; subscribed != nil {
			clear(subscribed.withholdingTimes)
			e.topology.clearDeclines(id)
			for s := range e.iterateSessionsLocked {
				s.updateChannelLocked(id, true)
			}
		}
	}
}

func (e *Engine) hasRole(id claim.ProjectID) bool {
	return e.options.Catalog.GetRole(e.options.Self, id) != catalog.RoleNone
}

// findFormerHolderProjectLocked returns the project if one side of the link holds it without a role, and the other, which
// has one, has selected the link in its search for content. Only requests for that content then pass.
func (s *session) findFormerHolderProjectLocked(id claim.ProjectID) *project {
	e, remote := s.engine, s.link.Remote()
	if s.isClosed || e.projects[id] == nil {
		return nil
	}
	isSought := s.remoteSelections[id] != selectionNone && !e.hasRole(id) && e.options.CheckAccess(remote, id) == nil
	isSeeking := s.localSelections[id] != selectionNone && e.remoteAccess[remote].isFormerHolder[id] && e.hasRole(id) &&
		e.options.Catalog.HasEverHadRole(remote, id, catalog.RoleRead)
	if isSought || isSeeking {
		return e.projects[id]
	}
	return nil
}

// listHolders returns the other devices that may have content of a project, those whose access has ended included.
func (e *Engine) listHolders(id claim.ProjectID) []claim.DeviceID {
	if !e.hasRole(id) {
		return nil
	}
	devices := e.listOtherSubscribers(id)
	for _, former := range e.options.Catalog.ListFormerSubscribers(id) {
		devices = append(devices, former.Device)
	}
	return devices
}

// removeWithheld returns batch without the claims that this device may not pass on.
func (e *Engine) removeWithheld(id claim.ProjectID, batch []*inboundClaim) []*inboundClaim {
	if e.options.Catalog.GetRole(e.options.Self, id) == catalog.RoleWrite {
		return batch
	}
	return slices.DeleteFunc(slices.Clone(batch), func(entry *inboundClaim) bool { return e.withholdsClaim(entry.claim) })
}

func (e *Engine) withholdsClaim(signed *claim.Claim) bool {
	return !e.options.Catalog.MayPassOn(e.options.Self, signed.Author, signed.Project)
}

// declineProject leaves the rings of a remote that has asked for a withheld claim. Their sets could never become equal.
func (s *session) declineProject(subscribed *project) {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if subscribed.withholdingTimes == nil {
		subscribed.withholdingTimes = map[claim.DeviceID]time.Time{}
	}
	subscribed.withholdingTimes[s.link.Remote()] = time.Now()
	s.updateChannelLocked(subscribed.id, true)
}

// isWithholdingLocked reports whether the remote lacks a claim of subscribed that this device may not pass on.
func (s *session) isWithholdingLocked(subscribed *project) bool {
	withholdingTime, isWithholding := subscribed.withholdingTimes[s.link.Remote()]
	return isWithholding && time.Since(withholdingTime) < declineDuration
}

// HasUnsentClaims reports whether this device is out of a project's rings, because it has claims of its own member
// that its neighbors lack and that it may no longer send.
func (e *Engine) HasUnsentClaims(id claim.ProjectID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	subscribed := e.projects[id]
	return subscribed != nil && len(subscribed.withholdingTimes) > 0 && len(subscribed.channels) == 0
}
