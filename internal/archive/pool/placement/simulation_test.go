package placement

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	simulatedCopyCount = 3
	repairAfterDays    = 3
)

// simulation runs the choices of this package for hosts whose records arrive at once. Its step is a day.
type simulation struct {
	t      *testing.T
	random *rand.Rand
	hosts  []*simulatedHost
	trees  []Tree
	// projects is empty if all trees are in one group of all hosts. Otherwise it is parallel to trees.
	projects []*groupedProject
	// movedBytes counts every transfer, and dataBytes the trees without their copies.
	movedBytes, dataBytes int64
}

type simulatedHost struct {
	Host
	// silentDays counts the days of the current outage, which lasts for outageDays more.
	silentDays, outageDays int
}

// newSimulation has hosts with capacities from 1 to 8 units of unitBytes.
func newSimulation(t *testing.T, seed uint64, hostCount, memberCount int, unitBytes int64) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range hostCount {
		s.addHost(fmt.Sprint("member", index%memberCount), unitBytes*int64(1+s.random.IntN(8)))
	}
	return s
}

func (s *simulation) addHost(member string, capacityBytes int64) {
	s.hosts = append(s.hosts, &simulatedHost{Host: Host{Key: HostKey(s.random.Uint64()), Member: member, CapacityBytes: capacityBytes, RoomBytes: capacityBytes}})
}

func (s *simulation) buildView() *View {
	roles := make([]Role, len(s.hosts))
	for index, host := range s.hosts {
		roles[index] = Role{Host: &host.Host}
	}
	return NewView(simulatedCopyCount, roles)
}

// addTree adds a file with a log-normal size, whose median is 1 MB.
func (s *simulation) addTree() {
	size := 1 + int64(1e6*math.Exp(1.5*s.random.NormFloat64()))
	s.trees, s.dataBytes = append(s.trees, Tree{Permanode: s.random.Uint64(), Size: min(size, 200e6)}), s.dataBytes+min(size, 200e6)
}

func (s *simulation) setState(view *View, index int, key HostKey, state State) {
	role, _ := view.FindRole(key)
	if state == Held {
		role.RoomBytes, s.movedBytes = role.RoomBytes-s.trees[index].Size, s.movedBytes+s.trees[index].Size
	} else {
		role.RoomBytes += s.trees[index].Size
	}
	if s.trees[index] = s.trees[index].WithState(key, state); role.RoomBytes < 0 {
		s.t.Fatalf("a host is %d bytes over its capacity", -role.RoomBytes)
	}
}

// repairTree makes the copies that Assess asks for, and then tries handoffs. It reports whether the tree has all of its copies.
func (s *simulation) repairTree(view *View, index int) bool {
	for {
		a := view.Assess(s.trees[index])
		for _, key := range a.Takers {
			s.setState(view, index, key, Held)
		}
		if len(a.Takers) == 0 && (!a.IsStuck() || !s.handOff(view, index)) {
			return a.HeldCount >= simulatedCopyCount
		}
	}
}

func (s *simulation) handOff(view *View, stuckIndex int) (isDone bool) {
	stuck := s.trees[stuckIndex]
	// KeepsReservation prefers the hosts of new members in the same way.
	members := view.countHoldings(stuck).members
	givers := slices.DeleteFunc(slices.Clone(s.hosts), func(host *simulatedHost) bool { return slices.Contains(members, host.Member) })
	for _, giver := range append(givers, s.hosts...) {
		if !view.MayGive(stuck, giver.Key) {
			continue
		}
		var indexes []int
		var held []Copy
		for index, other := range s.trees {
			if other.GetState(giver.Key) == Held {
				indexes, held = append(indexes, index), append(held, Copy{s.selectView(view, index), other})
			}
		}
		victims, freedBytes := SelectVictims(held, giver.Key, 2, stuck.Size-giver.RoomBytes)
		if freedBytes < stuck.Size-giver.RoomBytes {
			continue
		}
		giver.RoomBytes -= stuck.Size // The reservation.
		for _, victim := range victims {
			receivers, _ := held[victim].FindReceivers(giver.Key, 2)
			for _, key := range receivers {
				s.setState(held[victim].View, indexes[victim], key, Held)
			}
			s.trees[indexes[victim]], giver.RoomBytes = s.trees[indexes[victim]].WithState(giver.Key, None), giver.RoomBytes+held[victim].Size
			if a := held[victim].View.Assess(s.trees[indexes[victim]]); a.HeldCount < simulatedCopyCount || a.HeldMemberCount < simulatedCopyCount {
				s.t.Fatalf("a handoff left %d copies on %d members", a.HeldCount, a.HeldMemberCount)
			}
		}
		giver.RoomBytes += stuck.Size
		s.setState(view, stuckIndex, giver.Key, Held)
		return true
	}
	return false
}

func (s *simulation) selectView(all *View, treeIndex int) *View {
	if len(s.projects) == 0 {
		return all
	}
	return s.projects[treeIndex].view
}

func (s *simulation) getFill() float64 {
	var capacityBytes int64
	for _, host := range s.hosts {
		capacityBytes += host.CapacityBytes
	}
	return float64(simulatedCopyCount*s.dataBytes) / float64(capacityBytes)
}

func (s *simulation) fillTo(fill float64) {
	for view := s.buildView(); s.getFill() < fill; {
		s.addTree()
		s.repairTree(view, len(s.trees)-1)
	}
}

func (s *simulation) repairAll() (shortCount int) {
	view := s.buildView()
	for index, item := range s.trees {
		hasSource := slices.ContainsFunc(item.Holdings, func(holding Holding) bool {
			role, isHost := view.FindRole(holding.Host)
			return isHost && holding.State == Held && !role.IsUnreachable
		})
		if hasSource && !s.repairTree(view, index) {
			shortCount++
		}
	}
	return shortCount
}

func TestEveryTreeHasItsCopiesOnDifferentMembersUntilThePoolIsNearlyFull(t *testing.T) {
	for seed := range uint64(testutil.SelectSize(3, 20)) {
		for _, size := range [][2]int{{40, 25}, {200, 125}} {
			s := newSimulation(t, seed, size[0], size[1], 200e6)
			view, fill := s.buildView(), 0.0
			for isPlaced := true; isPlaced; {
				fill = s.getFill()
				s.addTree()
				isPlaced = s.repairTree(view, len(s.trees)-1) && view.Assess(s.trees[len(s.trees)-1]).HeldMemberCount == simulatedCopyCount
			}
			t.Logf("seed %d, %d hosts: the first short tree of %d came at a fill of %.2f%%", seed, size[0], len(s.trees), 100*fill)
			if fill < 0.98 {
				t.Errorf("seed %d, %d hosts: expected a fill of 98%%, actual %.2f%%", seed, size[0], 100*fill)
			}
		}
	}
}

func TestJoinsAndShortOutagesMoveNothing(t *testing.T) {
	s := newSimulation(t, 1, 40, 25, 200e6)
	s.fillTo(0.8)
	expected := s.movedBytes
	s.addHost("newcomer", 1600e6)
	for _, host := range s.hosts[:10] {
		host.IsUnreachable = true
	}
	testutil.RequireEqual(t, 0, s.repairAll())
	testutil.RequireEqual(t, expected, s.movedBytes)
}

// advanceDay starts and ends outages, and replaces the disks that fail. It returns the bytes on the hosts that were lost or became absent.
func (s *simulation) advanceDay() (lostBytes int64) {
	for index, host := range s.hosts {
		wasAbsent := host.IsAbsent
		switch chance := s.random.Float64(); {
		case chance < 0.1/365:
			s.hosts[index] = &simulatedHost{Host: Host{Key: HostKey(s.random.Uint64()), Member: host.Member, CapacityBytes: host.CapacityBytes, RoomBytes: host.CapacityBytes}}
			host.IsAbsent = true
		case host.outageDays > 0:
			host.outageDays, host.silentDays = host.outageDays-1, host.silentDays+1
			host.IsUnreachable, host.IsAbsent = true, host.silentDays > repairAfterDays
		default:
			if host.silentDays, host.IsUnreachable, host.IsAbsent = 0, false, false; chance < 6.0/365 {
				host.outageDays = 1 + int(math.Exp(1.2*s.random.NormFloat64()))
			}
		}
		if host.IsAbsent && !wasAbsent {
			lostBytes += host.CapacityBytes - host.RoomBytes
		}
	}
	return lostBytes
}

// Each host has six outages a year, of which a sixth outlast repair_after, and loses its disk once in ten years.
func TestYearsOfOutagesLoseNoTreeAndLeaveNoneShort(t *testing.T) {
	for seed := range uint64(testutil.SelectSize(2, 10)) {
		s := newSimulation(t, seed, 40, 25, 50e6)
		s.fillTo(0.6)
		startBytes, lostBytes := s.movedBytes, int64(0)
		for day := range 365 * testutil.SelectSize(3, 10) {
			lostBytes += s.advanceDay()
			if shortCount := s.repairAll(); shortCount > 0 {
				t.Fatalf("seed %d, day %d: %d trees with a reachable holder stayed short", seed, day, shortCount)
			}
		}
		for _, host := range s.hosts {
			host.IsUnreachable, host.IsAbsent = false, false
		}
		s.repairAll()
		view := s.buildView()
		least := view.Assess(slices.MinFunc(s.trees, func(a, b Tree) int {
			return cmp.Compare(view.Assess(a).HeldMemberCount, view.Assess(b).HeldMemberCount)
		}))
		t.Logf("seed %d: %d trees; repairs moved %.2f of the bytes on lost and absent hosts", seed, len(s.trees), float64(s.movedBytes-startBytes)/float64(lostBytes))
		testutil.RequireEqual(t, true, least.HeldMemberCount >= simulatedCopyCount && s.movedBytes-startBytes <= lostBytes)
	}
}
