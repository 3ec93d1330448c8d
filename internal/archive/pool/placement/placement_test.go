package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// newTestView has one host for each letter of members. Their keys start at 0, and each has room for roomBytes.
func newTestView(copyCount int, members string, roomBytes int64) *View {
	var roles []Role
	for index, member := range members {
		roles = append(roles, Role{Host: &Host{Key: HostKey(index), Member: string(member), CapacityBytes: 100, RoomBytes: roomBytes}})
	}
	return NewView(copyCount, roles)
}

// newTestTree has size 1, and the state of each host in order.
func newTestTree(states ...State) Tree {
	t := Tree{Size: 1}
	for index, state := range states {
		t.Holdings = append(t.Holdings, Holding{HostKey(index), state})
	}
	return t
}

func TestTakersFollowTheStatesOfTheHosts(t *testing.T) {
	for name, test := range map[string]struct {
		members  string
		states   []State
		modify   func(roles []Role)
		expected []HostKey
	}{
		"a new member precedes a second device":         {"aab", []State{Held}, nil, []HostKey{2}},
		"a full host's member is not waited for":        {"aab", []State{Held}, func(r []Role) { r[2].RoomBytes = 0 }, []HostKey{1}},
		"a new member takes a copy beyond the number":   {"aab", []State{Held, Held}, nil, []HostKey{2}},
		"a reservation counts":                          {"abc", []State{Held, Reserved}, nil, nil},
		"an unreachable host's copy counts":             {"abc", []State{Held, Held}, func(r []Role) { r[1].IsUnreachable = true }, nil},
		"an unreachable host's reservation does not":    {"abc", []State{Held, Reserved}, func(r []Role) { r[1].IsUnreachable = true }, []HostKey{2}},
		"an absent host's copy does not count":          {"abc", []State{Held, Held}, func(r []Role) { r[1].IsAbsent = true }, []HostKey{2}},
		"a leaving host's copy does not count":          {"abc", []State{Held, Held}, func(r []Role) { r[1].IsLeaving = true }, []HostKey{2}},
		"a copy that must be released does not count":   {"abc", []State{Held, Releasing}, nil, []HostKey{2}},
		"a host that made no progress is passed over":   {"abc", []State{Held, Declined}, func(r []Role) { r[1].CapacityBytes = 1 << 50 }, []HostKey{2}},
		"a host that declined is still the last resort": {"ab", []State{Held, Declined}, nil, []HostKey{1}},
		"a paused host is passed over":                  {"abc", []State{Held}, func(r []Role) { r[1].IsPaused = true }, []HostKey{2}},
		"a former host's record does not count":         {"ab", []State{Held, None, Held}, nil, []HostKey{1}},
	} {
		t.Run(name, func(t *testing.T) {
			roles := newTestView(2, test.members, 1).Roles
			if test.modify != nil {
				test.modify(roles)
			}
			testutil.RequireEqual(t, test.expected, NewView(2, roles).Assess(newTestTree(test.states...)).Takers)
		})
	}
}

func TestChoiceDoesNotDependOnTheOrderOfHostsOrOfReservations(t *testing.T) {
	view := newTestView(3, "aabbccddee", 1)
	reversed := slices.Clone(view.Roles)
	slices.Reverse(reversed)
	for permanode := range uint64(200) {
		item := Tree{Permanode: permanode, Size: 1}
		expected := view.Assess(item).Takers
		testutil.RequireEqual(t, expected, NewView(3, reversed).Assess(item).Takers)
		testutil.RequireEqual(t, expected[:2], view.Assess(item.WithState(expected[2], Reserved)).Takers)
	}
}

func TestSharesFollowTheCapacities(t *testing.T) {
	view, counts := newTestView(1, "ab", 1), map[HostKey]float64{}
	view.Roles[1].CapacityBytes *= 3
	for permanode := range uint64(20_000) {
		counts[view.Assess(Tree{Permanode: permanode, Size: 1}).Takers[0]]++
	}
	testutil.RequireEqual(t, true, math.Abs(counts[1]/counts[0]-3) < 0.15)
}

func TestUnavailableTreeRecruitsABoundedNumberOfHosts(t *testing.T) {
	view, item := newTestView(3, "abcdefghijklmnop", 1), Tree{Size: 1}
	for range 10 {
		for _, key := range view.Assess(item).Takers {
			item = item.WithState(key, Declined)
		}
	}
	testutil.RequireEqual(t, 6, len(item.Holdings))
	testutil.RequireEqual(t, true, view.Assess(item).IsUnavailable())
}

func TestHandoffKeepsTheNumberOfCopiesAndOfMembers(t *testing.T) {
	view := newTestView(2, "abbc", 0)
	selectVictims := func(item Tree) []int {
		victims, _ := SelectVictims([]Copy{{view, item}}, 0, 2, 1)
		return victims
	}
	testutil.RequireEqual(t, []int{0}, selectVictims(newTestTree(Held, Held, None, Held)))
	testutil.RequireEqual(t, nil, selectVictims(newTestTree(Held, Held, Held)))
	testutil.RequireEqual(t, nil, selectVictims(newTestTree(Held, Held)))
	testutil.RequireEqual(t, nil, selectVictims(newTestTree(Held, Held, None, Handing)))
	view.Roles[3].RoomBytes = 1
	// The receiver has room for only one of two.
	victims, freedBytes := SelectVictims([]Copy{{view, newTestTree(Held, Held)}, {view, newTestTree(Held, Held)}}, 0, 2, 2)
	testutil.RequireEqual(t, []int64{1, 1, 1}, []int64{int64(len(victims)), freedBytes, view.Roles[3].RoomBytes})
}

func TestOnlyAHostThatLacksAStuckTreeMakesRoomAndOnlyOneKeepsItsReservation(t *testing.T) {
	view, stuck := newTestView(2, "abcd", 0), newTestTree(Held)
	testutil.RequireEqual(t, []bool{true, false, true}, []bool{view.Assess(stuck).IsStuck(), view.MayGive(stuck, 0), view.MayGive(stuck, 1)})
	keptCount := 0
	for key := range HostKey(4) {
		if view.KeepsReservation(newTestTree(Held, Reserved, Reserved, Reserved), key) {
			keptCount++
		}
	}
	testutil.RequireEqual(t, 1, keptCount)
	// Otherwise handoffs could cause each other forever.
	testutil.RequireEqual(t, false, view.Assess(newTestTree(Held, Handing)).IsStuck())
}

func TestHostsThatReserveTooManyCopiesKeepExactlyEnough(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		var roles []Role
		tree, heldCount := Tree{Permanode: random.Uint64(), Size: 1}, random.IntN(3)
		for index := range 4 + random.IntN(3) {
			host := &Host{Key: HostKey(random.Uint64()), Member: fmt.Sprint(index), CapacityBytes: 100, Link: LinkClass(random.IntN(3))}
			if roles, tree = append(roles, Role{Host: host}), tree.WithState(host.Key, Reserved); index < heldCount {
				tree = tree.WithState(host.Key, Held)
			}
		}
		view, keptCount := NewView(3, roles), heldCount
		for _, role := range roles[heldCount:] {
			if !view.IsReservationRedundant(tree, role.Key) {
				keptCount++
			}
		}
		testutil.RequireEqual(t, 3, keptCount)
	}
}

func TestReservationOfAFurtherMemberIsNotRedundant(t *testing.T) {
	var roles []Role
	for index, member := range "aabc" {
		roles = append(roles, Role{Host: &Host{Key: HostKey(index), Member: string(member), CapacityBytes: 100}})
	}
	tree := Tree{Size: 1, Holdings: []Holding{{0, Held}, {1, Held}, {2, Held}, {3, Reserved}}}
	testutil.RequireEqual(t, false, NewView(3, roles).IsReservationRedundant(tree, 3))
	roles[3].Member = "b"
	testutil.RequireEqual(t, true, NewView(3, roles).IsReservationRedundant(tree, 3))
}

func TestNewTreesPreferOpenHostsButRepairsDoNot(t *testing.T) {
	const size, holder = maxSmallSize + 1, 8
	view := newTestView(2, "abcdefghi", size)
	for index, role := range view.Roles {
		if role.CapacityBytes = 10 * size; index == 0 {
			role.RoomBytes = 10 * size
		}
	}
	view.Roles[holder].IsPaused = true
	countOpenTakers := func(holdings ...Holding) (count int) {
		for permanode := range uint64(1000) {
			if view.Assess(Tree{Permanode: permanode, Size: size, Holdings: holdings}).Takers[0] == 0 {
				count++
			}
		}
		return count
	}
	if newCount, repairCount := countOpenTakers(), countOpenTakers(Holding{holder, Held}); newCount < 650 || repairCount > 160 {
		t.Errorf("expected the open host to take 16/23 of 1000 new trees and 1/8 of the repairs, actual %d and %d", newCount, repairCount)
	}
}
