package overlay

import "github.com/permanode-mesh/pmesh/internal/model/claim"

// HasPendingNeighbor reports whether a ring or lease of project has a device for which isDone returns false,
// and that is selected or may still be, because no dial to it has failed. Content leases do not count.
func (s *Selector) HasPendingNeighbor(project claim.ProjectID, isDone func(claim.DeviceID) bool) bool {
	isPending := func(member *candidate) bool { return !member.hasFailed() && !isDone(member.device) }
	for _, ring := range s.rings[project] {
		for _, member := range ring.successors[:min(ring.findFirstConnected()+1, len(ring.successors))] {
			if isPending(member) {
				return true
			}
		}
	}
	for leased := range s.leases {
		if leased.Project == project && !leased.isContentOnly && isPending(s.getCandidate(leased.Device)) {
			return true
		}
	}
	return false
}

// CountSkipped returns the most successors that a ring of project passes over before its first connected one.
func (s *Selector) CountSkipped(project claim.ProjectID) (count int) {
	for _, ring := range s.rings[project] {
		count = max(count, ring.findFirstConnected())
	}
	return count
}

// IsSpareNeighbor reports whether the project has spare rings, and the other rings reach the device without this link.
// A hub is never spare, since no ring of the other devices leads to it.
func (s *Selector) IsSpareNeighbor(neighbor Neighbor) (isSpare bool) {
	for _, ring := range s.rings[neighbor.Project] {
		if ring.isSpare {
			isSpare = true
		} else if index := ring.findFirstConnected(); index < len(ring.successors) && ring.successors[index].device == neighbor.Device {
			return false
		}
	}
	return isSpare && !s.getCandidate(neighbor.Device).isHub
}
