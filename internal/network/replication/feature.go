package replication

import (
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
)

// A claim that needs a feature that this device lacks is neither stored nor forwarded. Its project is
// suspended: it has no channels and answers nothing, until a release with the feature catches up. The
// catalog is never suspended, because it carries the revocations.
//
// A requirement lapses when its sender is revoked, so a faulty device cannot suspend a project for good. If
// the claim is genuine, another neighbor sends it again.

// maxUnsupportedFeatureCount bounds the requirements in force of one project.
const maxUnsupportedFeatureCount = 16

// ListUnsupportedFeatures returns the sorted features that a project needs and this device lacks.
func (e *Engine) ListUnsupportedFeatures(id claim.ProjectID) (features []string) {
	for feature, sender := range e.options.CatchUp.GetRequirements(id) {
		if !e.options.Catalog.IsRevoked(sender) && !slices.Contains(e.options.Features, feature) {
			features = append(features, feature)
		}
	}
	slices.Sort(features)
	return features
}

func (e *Engine) newUpgradeError(id claim.ProjectID) error {
	return errcode.UpgradeRequired.Errorf("%s needs a later release of pmesh (feature %s): upgrade this device",
		e.describeProject(id), strings.Join(e.ListUnsupportedFeatures(id), ", "))
}

// refuseUnsupported settles the verified claims that this device cannot interpret, and returns the others.
func (e *Engine) refuseUnsupported(subscribed *project, verified []*inboundClaim) []*inboundClaim {
	var refused []*inboundClaim
	requirements := catchup.Requirements{}
	verified = slices.DeleteFunc(verified, func(entry *inboundClaim) bool {
		features := slices.DeleteFunc(entry.claim.ListRequiredFeatures(), func(feature string) bool { return slices.Contains(e.options.Features, feature) })
		for _, feature := range features {
			requirements[feature] = entry.sender.session.link.Remote()
		}
		if len(features) > 0 {
			refused = append(refused, entry)
		}
		return len(features) > 0
	})
	if len(refused) == 0 {
		return verified
	}
	e.recordRequirements(subscribed, requirements)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.releaseClaimsLocked(subscribed, refused, subscribed == e.catalog) // The catalog's exchanges end without them.
	return verified
}

func (e *Engine) recordRequirements(subscribed *project, requirements catchup.Requirements) {
	e.subscriptionMutex.Lock()
	defer e.subscriptionMutex.Unlock()
	known := e.ListUnsupportedFeatures(subscribed.id)
	for _, feature := range slices.Sorted(maps.Keys(requirements)) {
		if slices.Contains(known, feature) || len(known) >= maxUnsupportedFeatureCount {
			delete(requirements, feature)
		} else {
			known = append(known, feature)
		}
	}
	if len(requirements) == 0 {
		return
	}
	if err := e.options.CatchUp.AddRequirements(subscribed.id, requirements, subscribed != e.catalog); err != nil {
		e.options.Logger.Warn("recording a required feature failed", "error", err)
	}
	e.options.Logger.Error("refusing claims", "error", e.newUpgradeError(subscribed.id))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.updateSuspensionLocked(subscribed)
	e.publishReadinessLocked()
}

// updateSuspensionLocked needs subscriptionMutex too.
func (e *Engine) updateSuspensionLocked(subscribed *project) {
	isSuspended := subscribed.id != e.options.Catalog.ProjectID() && len(e.ListUnsupportedFeatures(subscribed.id)) > 0
	if isSuspended == subscribed.isSuspended {
		return
	}
	subscribed.isSuspended = isSuspended
	e.resetReadinessLocked(subscribed)
	for session := range e.iterateSessionsLocked {
		session.updateChannelLocked(subscribed.id, true)
	}
	e.topology.invalidateProject(subscribed.id)
	e.readinessChanged.Notify()
}

// handleDecline takes the remote out of a project's rings, so that it does not interrupt them.
func (s *session) handleDecline(decoder *codec.Decoder) error {
	id := claim.ProjectID(decoder.ReadRef())
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if s.engine.projects[id] != nil && id != s.engine.catalog.id {
		s.engine.topology.setDeclined(id, s.link.Remote(), true)
	}
	if declined := s.channels[id]; declined != nil {
		declined.isDeclined = true
	}
	return nil
}
