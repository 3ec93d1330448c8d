package overlay

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// chordFactor is the ratio between the lengths of a host's links in the host order.
const chordFactor = 4

// SortHosts sorts hosts in the host order of project: by id, starting at the project's id and wrapping around.
// The group of a project is a prefix of that order, so a host shares its projects with the same few neighbors.
func SortHosts[Host any](project claim.ProjectID, hosts []Host, getID func(Host) claim.DeviceID) {
	origin := binary.BigEndian.Uint64(project[:])
	slices.SortFunc(hosts, func(a, b Host) int {
		left, right := getID(a), getID(b)
		return cmp.Compare(binary.BigEndian.Uint64(left[:])-origin, binary.BigEndian.Uint64(right[:])-origin)
	})
}

// ListHostChords returns lists of the other hosts of a project's group, which includes self. The host links to the first
// reachable one of each list. The first list closes a ring, and the others start 4, 16 and so on hosts after self.
// They do not wrap around, because each project would wrap to other hosts.
func ListHostChords(project claim.ProjectID, self claim.DeviceID, group []claim.DeviceID) (chords [][]claim.DeviceID) {
	group = slices.Clone(group)
	SortHosts(project, group, func(id claim.DeviceID) claim.DeviceID { return id })
	index := slices.Index(group, self)
	if index < 0 || len(group) == 1 {
		return nil
	}
	chords = append(chords, slices.Concat(group[index+1:], group[:index]))
	for length := chordFactor; index+length < len(group); length *= chordFactor {
		chords = append(chords, slices.Clone(group[index+length:]))
	}
	return chords
}
