package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// groupModel runs the rules by which hosts join and leave the group of one project. Each host acts on its own knowledge,
// which it updates only from hosts on its side of a partition, so hosts disagree about the pool, the group and the copies.
type groupModel struct {
	random *rand.Rand
	// hosts is in the project's host order.
	hosts []*modelHost
	// isPurged has an element for each tree. The author, on side 0, keeps every tree, and only the hosts free any.
	isPurged []bool
	// changeCount counts the joins, departures, copies and releases.
	changeCount int
}

// hostFacts is what a host announces in its claim and its records.
type hostFacts struct {
	revision                          int
	isAccepting, isServing, isSurplus bool
	// held is immutable.
	held map[int]bool
}

type modelHost struct {
	Host
	hostFacts
	side  int
	known []hostFacts
	// erased has the purged trees whose delay has ended here.
	erased map[int]bool
}

func newGroupModel(seed uint64, hostCount int) *groupModel {
	m := &groupModel{random: rand.New(rand.NewPCG(seed, 0))}
	for index := range hostCount {
		m.hosts = append(m.hosts, &modelHost{
			Host:  Host{Key: HostKey(index), Member: fmt.Sprint(m.random.IntN(hostCount * 2 / 3)), CapacityBytes: 4 + m.random.Int64N(12)},
			known: make([]hostFacts, hostCount), erased: map[int]bool{},
		})
	}
	return m
}

func (m *groupModel) announce(h *modelHost, change func(*hostFacts)) {
	h.held = maps.Clone(h.held)
	if h.held == nil {
		h.held = map[int]bool{}
	}
	change(&h.hostFacts)
	h.revision++
	h.known[h.Key] = h.hostFacts
	m.changeCount++
}

func (m *groupModel) pullFacts(h, source *modelHost) {
	for index, facts := range source.known {
		if h.side == source.side && facts.revision > h.known[index].revision {
			h.known[index] = facts
		}
	}
}

// listApplicants returns the accepting hosts that h knows, the chosen ones first.
func (m *groupModel) listApplicants(h *modelHost) (applicants []*modelHost, isChosen map[HostKey]bool) {
	var described []Applicant
	for index, facts := range h.known {
		if facts.isAccepting {
			applicants, described = append(applicants, m.hosts[index]), append(described, Applicant{Member: m.hosts[index].Member})
		}
	}
	isChosen = map[HostKey]bool{}
	for index, value := range ChooseGroup(described, simulatedCopyCount) {
		isChosen[applicants[index].Key] = value
	}
	rank := func(other *modelHost) int {
		if isChosen[other.Key] {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(applicants, func(a, b *modelHost) int { return cmp.Compare(rank(a), rank(b)) })
	return applicants, isChosen
}

// buildView takes the hosts of other sides for absent, as after repair_after.
func (m *groupModel) buildView(h *modelHost) *View {
	var roles []Role
	for index, facts := range h.known {
		if other := m.hosts[index].Host; facts.isServing {
			other.RoomBytes, other.IsAbsent = other.CapacityBytes-int64(len(facts.held)), m.hosts[index].side != h.side
			roles = append(roles, Role{Host: &other, IsLeaving: !facts.isAccepting, IsSurplus: facts.isSurplus})
		}
	}
	return NewView(simulatedCopyCount, roles)
}

func (m *groupModel) describeTree(h *modelHost, index int) Tree {
	described := Tree{Permanode: uint64(index), Size: 1}
	for key, facts := range h.known {
		if facts.held[index] {
			described.Holdings = append(described.Holdings, Holding{HostKey(key), Held})
		}
	}
	return described
}

// countLiveCopies counts the hosts other than h that would confirm a tree now.
func (m *groupModel) countLiveCopies(h *modelHost, index int) (count int) {
	for _, other := range m.hosts {
		if other != h && other.side == h.side && other.isAccepting && other.held[index] {
			count++
		}
	}
	return count
}

// placeTrees takes, releases and erases copies, and reports whether some tree has no taker for a missing copy.
func (m *groupModel) placeTrees(h *modelHost) (hasUnplaced bool) {
	view, viewRevision := m.buildView(h), h.revision
	for index, isPurged := range m.isPurged {
		if h.revision != viewRevision {
			view, viewRevision = m.buildView(h), h.revision
		}
		h.erased[index] = h.erased[index] || (isPurged && m.random.IntN(2) == 0)
		a := view.Assess(m.describeTree(h, index))
		isReleased := !h.isAccepting && a.IsSettled() && m.countLiveCopies(h, index) >= simulatedCopyCount
		switch hasSource := h.side == 0 || m.countLiveCopies(h, index) > 0; {
		case h.held[index] && (h.erased[index] || isReleased):
			m.announce(h, func(facts *hostFacts) { delete(facts.held, index) })
		case !h.erased[index] && slices.Contains(a.Takers, h.Key) && hasSource:
			m.announce(h, func(facts *hostFacts) { facts.held[index] = true })
		}
		hasUnplaced = hasUnplaced || (!h.erased[index] && a.UnplacedCount > 0)
	}
	return hasUnplaced
}

func (m *groupModel) runHost(h *modelHost) {
	applicants, isChosen := m.listApplicants(h)
	if !h.isServing {
		if isChosen[h.Key] {
			m.announce(h, func(facts *hostFacts) { facts.isServing = true })
		}
		return
	}
	hasUnplaced, view := m.placeTrees(h), m.buildView(h)
	if hasUnplaced {
		m.askHosts(h, applicants, urgentShortage(view))
	}
	ownIndex, isSurplus := slices.Index(applicants, h), false
	if ownIndex >= 0 && !isChosen[h.Key] {
		shortage := view.ComputeShortage(func(key HostKey) bool { return slices.Contains(applicants[:ownIndex], m.hosts[key]) })
		isSurplus = !shortage.Needs(h.Member)
	}
	if isSurplus != h.isSurplus {
		m.announce(h, func(facts *hostFacts) { facts.isSurplus = isSurplus })
	}
	if len(h.held) == 0 && (!h.isAccepting || (isSurplus && !hasUnplaced)) {
		m.announce(h, func(facts *hostFacts) { facts.isServing, facts.isSurplus = false, false })
	}
}

func urgentShortage(view *View) Shortage {
	shortage := view.ComputeShortage(AcceptAll)
	shortage.HostCount = max(shortage.HostCount, 1)
	return shortage
}

func (m *groupModel) askHosts(h *modelHost, applicants []*modelHost, shortage Shortage) {
	for _, asked := range applicants {
		if h.known[asked.Key].isServing || asked.side != h.side || !asked.isAccepting || !shortage.Needs(asked.Member) {
			continue
		}
		if shortage.AddHost(asked.Member); !asked.isServing {
			m.announce(asked, func(facts *hostFacts) { facts.isServing = true })
		}
	}
}

func (m *groupModel) drawHost() *modelHost { return m.hosts[m.random.IntN(len(m.hosts))] }

func (m *groupModel) runFaultyStep(maxTreeCount int) {
	switch h, choice := m.drawHost(), m.random.IntN(1000); {
	case choice < 40:
		m.announce(h, func(facts *hostFacts) { facts.isAccepting = true })
	case choice < 43:
		m.announce(h, func(facts *hostFacts) { facts.isAccepting = false })
	case choice < 46:
		for _, other := range m.hosts {
			other.side = m.random.IntN(1 + choice%3)
		}
	case choice < 66 && len(m.isPurged) < maxTreeCount:
		m.isPurged = append(m.isPurged, false)
	case choice < 68 && len(m.isPurged) > 0:
		m.isPurged[m.random.IntN(len(m.isPurged))] = true
	case choice < 600:
		m.pullFacts(h, m.drawHost())
	default:
		m.runHost(h)
	}
}

// runUntilQuiet reports whether the hosts have stopped changing anything.
func (m *groupModel) runUntilQuiet() bool {
	const maxRoundCount, quietRoundCount = 200, 20
	for roundCount, lastChangeRound := 0, 0; roundCount < maxRoundCount; roundCount++ {
		changeCount := m.changeCount
		for _, h := range m.hosts {
			for _, source := range m.hosts {
				m.pullFacts(h, source)
			}
			m.runHost(h)
		}
		if m.changeCount != changeCount {
			lastChangeRound = roundCount
		} else if roundCount-lastChangeRound == quietRoundCount {
			return true
		}
	}
	return false
}

func (m *groupModel) checkQuietState() error {
	applicants, isChosen := m.listApplicants(m.hosts[0])
	for index, isPurged := range m.isPurged {
		copyCount, hasRoom := 0, false
		for _, h := range applicants {
			if h.held[index] {
				copyCount++
			} else if int64(len(h.held)) < h.CapacityBytes {
				hasRoom = true
			}
		}
		if (isPurged && copyCount > 0) || (!isPurged && copyCount < simulatedCopyCount && hasRoom) {
			return fmt.Errorf("tree %d (purged: %t) has %d copies", index, isPurged, copyCount)
		}
	}
	for _, h := range m.hosts {
		isIdle := h.isServing && len(h.held) == 0 && !h.isAccepting
		if (len(h.held) > 0 || isChosen[h.Key]) && !h.isServing || isIdle || int64(len(h.held)) > h.CapacityBytes {
			return fmt.Errorf("host %d (chosen: %t) ends as %+v", h.Key, isChosen[h.Key], h.hostFacts)
		}
	}
	return nil
}

func TestGroupsSettleWithAllCopiesAfterPartitionsPurgesAndLeaves(t *testing.T) {
	for seed := range uint64(testutil.SelectSize(6, 200)) {
		m := newGroupModel(seed, 20+int(seed%3)*10)
		for range 3000 {
			m.runFaultyStep(10 + int(seed%5)*12)
		}
		for _, h := range m.hosts {
			h.side = 0
		}
		if !m.runUntilQuiet() {
			t.Fatalf("seed %d: the hosts go on joining, departing or copying", seed)
		}
		if err := m.checkQuietState(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
