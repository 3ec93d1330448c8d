// Package overlay selects a peer's neighbors: for each group of devices, the first reachable
// successor on each of three hash rings. It opens no sockets and reads no clock.
package overlay

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// RingCount is the number of hash rings.
const RingCount = 3

// computePosition returns the position of device on a ring. It does not depend on the project, so
// projects with common subscribers share links.
func computePosition(ringIndex int, device claim.DeviceID) uint64 {
	digest := sha256.Sum256(append([]byte{byte(ringIndex)}, device[:]...))
	return binary.BigEndian.Uint64(digest[:])
}

// Group is a set of devices among which the local device needs neighbors for Project.
type Group struct {
	Project claim.ProjectID
	Devices []claim.DeviceID
	// NeedsOneNeighbor selects a neighbor on the first ring only.
	NeedsOneNeighbor bool
	// IsOrdered selects one neighbor by the order of Devices, and not by the rings.
	IsOrdered bool
	// Delegates, with NeedsOneNeighbor, are devices that have the same group. No neighbor among Devices is needed while
	// a delegate with a later position on the first ring is connected. So the last of any connected delegates selects
	// one, and so do the last minDirectCount of all.
	Delegates []claim.DeviceID
}

// minDirectCount is the number of delegates that always select a neighbor among the devices of their group.
const minDirectCount = 3

// In a group of at least minSpareRingSize other devices, the rings after the first are spare.
const minSpareRingSize = 32

// ring is the other devices of one group, in clockwise order from the local device.
type ring struct {
	project    claim.ProjectID
	successors []*candidate
	isSpare    bool
}

// RemoveProject removes the groups of project.
func (s *Selector) RemoveProject(project claim.ProjectID) { delete(s.rings, project) }

// SetGroups replaces the groups of the projects that occur in groups. The reachability of each device is retained.
func (s *Selector) SetGroups(groups []Group) {
	for _, group := range groups {
		s.RemoveProject(group.Project)
	}
	for _, group := range groups {
		members := make([]*candidate, 0, len(group.Devices))
		for _, device := range group.Devices {
			if device != s.self {
				members = append(members, s.getCandidate(device))
			}
		}
		if group.IsOrdered {
			s.rings[group.Project] = append(s.rings[group.Project], ring{project: group.Project, successors: members})
			continue
		}
		for ringIndex := range RingCount {
			successors := sortByDistance(slices.Clone(members), ringIndex)
			if len(group.Delegates) > 0 && len(successors) > 0 {
				successors = append(s.listLaterDelegates(group.Delegates), successors...)
			}
			whole := ring{project: group.Project, successors: successors, isSpare: ringIndex > 0 && len(members) >= minSpareRingSize}
			s.rings[group.Project] = append(s.rings[group.Project], s.separateHubs(whole, ringIndex, group.NeedsOneNeighbor)...)
			if group.NeedsOneNeighbor {
				break
			}
		}
	}
}

func sortByDistance(members []*candidate, ringIndex int) []*candidate {
	slices.SortFunc(members, func(a, b *candidate) int { return cmp.Compare(a.distances[ringIndex], b.distances[ringIndex]) })
	return members
}

// listLaterDelegates returns the delegates between this device and the end of the first ring, unless they are fewer
// than minDirectCount. It omits the hubs, which would get a link for each project.
func (s *Selector) listLaterDelegates(delegates []claim.DeviceID) (later []*candidate) {
	distanceToEnd := ^computePosition(0, s.self)
	for _, device := range delegates {
		if member := s.getCandidate(device); device != s.self && !member.isHub && member.distances[0] <= distanceToEnd {
			later = append(later, member)
		}
	}
	if len(later) < minDirectCount {
		return nil
	}
	return sortByDistance(later, 0)
}

func (s *Selector) iterateRings(yield func(ring) bool) {
	for _, rings := range s.rings {
		for _, ring := range rings {
			if !yield(ring) {
				return
			}
		}
	}
}

// SelectSuccessors returns the distinct first successors of self among devices, which do not include self, on all rings.
func SelectSuccessors(self claim.DeviceID, devices []claim.DeviceID) (successors []claim.DeviceID) {
	for ringIndex := 0; ringIndex < RingCount && len(devices) > 0; ringIndex++ {
		origin := computePosition(ringIndex, self)
		first := slices.MinFunc(devices, func(a, b claim.DeviceID) int {
			return cmp.Compare(computePosition(ringIndex, a)-origin, computePosition(ringIndex, b)-origin)
		})
		if !slices.Contains(successors, first) {
			successors = append(successors, first)
		}
	}
	return successors
}

func (s *Selector) getCandidate(device claim.DeviceID) *candidate {
	member := s.candidates[device]
	if member == nil {
		member = &candidate{device: device}
		for ringIndex := range RingCount {
			member.distances[ringIndex] = computePosition(ringIndex, device) - computePosition(ringIndex, s.self)
		}
		s.candidates[device] = member
	}
	return member
}
