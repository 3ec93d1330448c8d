package overlay

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// maxRingLinkCount is the number of links that the rings may give a device before it becomes a hub.
const maxRingLinkCount = 768

// NeedsHubs reports whether the rings of projectCount projects may give too many links to one of deviceCount
// devices that subscribes to all of them.
func NeedsHubs(deviceCount, projectCount int) bool {
	return min(deviceCount, 2*RingCount*projectCount) > maxRingLinkCount
}

// SetHubs replaces the hubs, which it sorts, and reports whether they changed. That affects later calls of SetGroups.
//
// Other devices order the hubs last on each ring, and so select one only if they reach nobody else in the group.
// The hubs have rings of their own, whose links all projects share, and each selects one other device of each group.
func (s *Selector) SetHubs(hubs []claim.DeviceID) (hasChanged bool) {
	slices.SortFunc(hubs, claim.DeviceID.Compare)
	if slices.Equal(hubs, s.hubs) {
		return false
	}
	for _, device := range s.hubs {
		s.getCandidate(device).isHub = false
	}
	for _, device := range hubs {
		s.getCandidate(device).isHub = true
	}
	s.hubs = hubs
	return true
}

// separateHubs returns the rings that replace the one with ringIndex, whose successors are in clockwise order.
func (s *Selector) separateHubs(whole ring, ringIndex int, isOnlyRing bool) []ring {
	if len(s.hubs) == 0 {
		return []ring{whole}
	}
	hubs, others := whole, whole
	hubs.successors = slices.DeleteFunc(slices.Clone(whole.successors), func(member *candidate) bool { return !member.isHub })
	others.successors = slices.DeleteFunc(whole.successors, func(member *candidate) bool { return member.isHub })
	switch hubIndex, isHub := slices.BinarySearchFunc(s.hubs, s.self, claim.DeviceID.Compare); {
	case !isHub:
		others.successors = append(others.successors, hubs.successors...)
		return []ring{others}
	case isOnlyRing || ringIndex == hubIndex%RingCount: // Different rings give the hubs independent neighbors.
		return []ring{hubs, others}
	}
	return []ring{hubs}
}
