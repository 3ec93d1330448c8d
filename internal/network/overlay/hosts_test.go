package overlay

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func newRandomIDs(seed, count int) (ids []claim.DeviceID) {
	for part := range slices.Chunk(testutil.GenerateBytes(seed, count*len(claim.DeviceID{})), len(claim.DeviceID{})) {
		ids = append(ids, claim.DeviceID(part))
	}
	return ids
}

func TestProjectsOfAHostShareItsLinks(t *testing.T) {
	const hostCount, projectCount, groupSize = 140, 600, 14
	hosts, links := newRandomIDs(1, hostCount), map[[2]claim.DeviceID]bool{}
	for _, id := range newRandomIDs(2, projectCount) {
		SortHosts(claim.ProjectID(id), hosts, func(id claim.DeviceID) claim.DeviceID { return id })
		for _, host := range hosts[:groupSize] {
			for _, chord := range ListHostChords(claim.ProjectID(id), host, hosts[:groupSize]) {
				links[[2]claim.DeviceID{host, chord[0]}] = true
			}
		}
	}
	// Each host dials the next one, the fourth, and the first of the group that it ends.
	testutil.RequireEqual(t, true, len(links) <= 3*hostCount)
}

func TestOnlyTheLastOfTheConnectedDelegatesAndOfAllSelectAHost(t *testing.T) {
	members, hosts := newRandomIDs(3, 12), newRandomIDs(4, 3)
	slices.SortFunc(members, func(a, b claim.DeviceID) int { return cmp.Compare(computePosition(0, a), computePosition(0, b)) })
	listSelectors := func(awakeIndexes ...int) (indexes []int) {
		for _, index := range awakeIndexes {
			s := NewSelector(members[index])
			s.SetGroups([]Group{{Devices: hosts, NeedsOneNeighbor: true, Delegates: members}})
			for _, other := range awakeIndexes {
				s.MarkConnected(members[other])
			}
			for _, host := range hosts {
				s.MarkConnected(host)
			}
			for neighbor := range s.ComputePlan(time.Time{}).Neighbors {
				if slices.Contains(hosts, neighbor.Device) {
					indexes = append(indexes, index)
				}
			}
		}
		return indexes
	}
	testutil.RequireEqual(t, []int{9, 10, 11}, listSelectors(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11))
	testutil.RequireEqual(t, []int{5}, listSelectors(0, 2, 5))
}
