package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func listChosen(applicants []Applicant, copyCount int) (indexes []int) {
	for index, isChosen := range ChooseGroup(applicants, copyCount) {
		if isChosen {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func newApplicants(count int, describe func(index int) Applicant) (applicants []Applicant) {
	for index := range count {
		applicants = append(applicants, describe(index))
	}
	return applicants
}

func TestGroupHasTheFirstHostsOfDifferentMembersAndNearbyFastOnes(t *testing.T) {
	ofOneMember := func(int) Applicant { return Applicant{} }
	testutil.RequireEqual(t, MaxUngroupedCount, len(listChosen(newApplicants(MaxUngroupedCount, ofOneMember), 3)))
	testutil.RequireEqual(t, groupSize, len(listChosen(newApplicants(40, ofOneMember), 3)))
	testutil.RequireEqual(t, 32, len(listChosen(newApplicants(40, ofOneMember), 16)))

	inPairs := newApplicants(40, func(index int) Applicant { return Applicant{Member: fmt.Sprint(index / 2)} })
	testutil.RequireEqual(t, []int{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22}, listChosen(inPairs, 3))

	mostlySlow := newApplicants(60, func(index int) Applicant { return Applicant{fmt.Sprint(index), LinkSlow} })
	for _, index := range []int{3, 20, 50} {
		mostlySlow[index].Link = LinkFast
	}
	testutil.RequireEqual(t, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 20}, listChosen(mostlySlow, 3))
}

func TestFootagePrefersFastHostsWhileTheyHaveRoom(t *testing.T) {
	var roles []Role
	for index := range 8 {
		roles = append(roles, Role{Host: &Host{Key: HostKey(index), Member: fmt.Sprint(index), CapacityBytes: 1 << 40, RoomBytes: 1 << 40, Link: LinkSlow}})
	}
	for _, role := range roles[:3] {
		role.Link = LinkFast
	}
	countTakers := func(size int64, holdings ...Holding) int {
		takers := map[HostKey]bool{}
		for permanode := range uint64(100) {
			for _, key := range NewView(3, roles).Assess(Tree{Permanode: permanode, Size: size, Holdings: holdings}).Takers {
				takers[key] = true
			}
		}
		return len(takers)
	}
	testutil.RequireEqual(t, []int{3, 8}, []int{countTakers(minFootageSize), countTakers(minFootageSize - 1)})
	testutil.RequireEqual(t, 7, countTakers(minFootageSize, Holding{0, Held}))
	roles[3].Link = LinkUnknown
	testutil.RequireEqual(t, 4, countTakers(minFootageSize))
	roles[0].RoomBytes, roles[1].RoomBytes = 1<<30, 1<<30
	testutil.RequireEqual(t, 8, countTakers(minFootageSize))
}

// groupedProject is a project of a simulation whose group grows as that of package pool does.
type groupedProject struct {
	// applicants has the chosen hosts and then the others, each in the host order.
	applicants []*simulatedHost
	view       *View
}

func (s *simulation) addProject() *groupedProject {
	origin, p := HostKey(s.random.Uint64()), &groupedProject{}
	ordered := slices.SortedFunc(slices.Values(s.hosts), func(a, b *simulatedHost) int { return cmp.Compare(a.Key-origin, b.Key-origin) })
	isChosen := ChooseGroup(newApplicants(len(ordered), func(index int) Applicant { return Applicant{Member: ordered[index].Member} }), simulatedCopyCount)
	var roles []Role
	for _, selectsChosen := range []bool{true, false} {
		for index, host := range ordered {
			if isChosen[index] == selectsChosen {
				p.applicants = append(p.applicants, host)
			}
			if isChosen[index] && selectsChosen {
				roles = append(roles, Role{Host: &host.Host})
			}
		}
	}
	p.view = NewView(simulatedCopyCount, roles)
	return p
}

// completeGroup asks the hosts that the group needs for a new tree.
func (p *groupedProject) completeGroup(waiting Tree) {
	shortage := p.view.ComputeShortage(AcceptAll)
	for _, host := range p.applicants {
		if _, isServing := p.view.FindRole(host.Key); isServing {
			continue
		}
		if shortage.Needs(host.Member) && host.HasOpenRoom() || (host.RoomBytes >= waiting.Size && p.view.LacksMembers(p.view.Assess(waiting))) {
			shortage.AddHost(host.Member)
			p.view = NewView(simulatedCopyCount, append(p.view.Roles, Role{Host: &host.Host}))
		}
	}
}

func (s *simulation) countNearlyFull() (count int) {
	for _, host := range s.hosts {
		if host.IsNearlyFull() {
			count++
		}
	}
	return count
}

func TestGroupsFillThePoolAsFarAsOneGroupOfAllHosts(t *testing.T) {
	for seed := range uint64(testutil.SelectSize(1, 10)) {
		for _, size := range [][3]int{{40, 25, 1}, {40, 25, 50}, {200, 125, 200}}[:testutil.SelectSize(2, 3)] {
			s, projectCount := newSimulation(t, seed, size[0], size[1], 200e6), size[2]
			var projects []*groupedProject
			for range projectCount {
				projects = append(projects, s.addProject())
			}
			zipf, fill, meanSize := rand.NewZipf(s.random, 1.1, 1, uint64(projectCount-1)), 0.0, 0.0
			nearlyFullCount := 0
			for isPlaced := true; isPlaced; {
				if fill = s.getFill(); fill < 0.8 {
					meanSize = 0
					for _, p := range projects {
						meanSize += float64(len(p.view.Roles)) / float64(projectCount)
					}
				}
				if fill < 0.6 {
					nearlyFullCount = s.countNearlyFull()
				}
				s.addTree()
				index, p := len(s.trees)-1, projects[zipf.Uint64()]
				s.projects = append(s.projects, p)
				p.completeGroup(s.trees[index])
				isPlaced = s.repairTree(p.view, index) && p.view.Assess(s.trees[index]).HeldMemberCount == simulatedCopyCount
			}
			if fill < 0.98 {
				t.Errorf("seed %d, %d projects: expected a fill of 98%%, actual %.2f%%", seed, projectCount, 100*fill)
			}
			if nearlyFullCount > len(s.hosts)/8 {
				t.Errorf("seed %d, %d projects: expected few nearly full hosts at a fill of 60%%, actual %d", seed, projectCount, nearlyFullCount)
			}
			t.Logf("seed %d, %d projects: %d nearly full hosts at a fill of 60%%; groups of %.1f hosts at 80%%; the first short tree came at %.2f%%",
				seed, projectCount, nearlyFullCount, meanSize, 100*fill)
		}
	}
}

func TestSmallTreesOfAGroupShareItsFirstFastHosts(t *testing.T) {
	view := newTestView(3, "abcdefghijkl", 1<<30)
	view.SmallTreeKey = 1
	for _, role := range view.Roles[:8] {
		role.Link = LinkSlow
	}
	listTakers := func(size int64, holdings ...Holding) (takers []HostKey) {
		for permanode := range uint64(200) {
			takers = append(takers, view.Assess(Tree{Permanode: permanode, Size: size, Holdings: holdings}).Takers...)
		}
		slices.Sort(takers)
		return slices.Compact(takers)
	}
	first := listTakers(maxSmallSize)
	testutil.RequireEqual(t, 3, len(first))
	testutil.RequireEqual(t, true, first[0] >= 8)
	testutil.RequireEqual(t, first[1:], listTakers(maxSmallSize, Holding{first[0], Held}))
	testutil.RequireEqual(t, len(view.Roles), len(listTakers(maxSmallSize+1)))
}

// A host that has lost its index never gets the log of a revoked one again.
func TestTakersDoNotDependOnTheEntriesOfARevokedHost(t *testing.T) {
	const revokedHost = 99
	view := newTestView(3, "abcdefghijkl", 1<<30)
	for _, role := range view.Roles[:8] {
		role.CapacityBytes = 1 << 40 // It is not open.
	}
	for _, view.SmallTreeKey = range []uint64{0, 1} {
		for permanode := range uint64(200) {
			tree := Tree{Permanode: permanode, Size: maxSmallSize + int64(permanode%2)}.WithState(0, Held).WithState(1, Held)
			testutil.RequireEqual(t, view.Assess(tree).Takers, view.Assess(tree.WithState(revokedHost, Held)).Takers)
		}
	}
}
