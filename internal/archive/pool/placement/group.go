package placement

import "slices"

const (
	// MaxUngroupedCount is the number of hosts up to which all of them serve all projects that they accept.
	MaxUngroupedCount = 16
	// groupSize is the number of hosts that are chosen for a project in a larger pool. Each of them stores all of its
	// claims, and fewer would repair more slowly.
	groupSize = 12
	// A group needs minOpenCount open hosts, which belong to spareOpenCount more members than its project has copies.
	minOpenCount   = 7
	spareOpenCount = 2
	// A host is open while it has room for 1/openRoomDivisor of its capacity, and nearly full below 1/nearlyFullDivisor.
	// Groups that grow later leave the last room of the pool on too few members.
	openRoomDivisor   = 4
	nearlyFullDivisor = 16
	// closedWeightDivisor lowers the share of a host that is not open.
	closedWeightDivisor = 16
)

// LinkClass ranks the internet link of a host. The values are stored and sent.
type LinkClass uint8

// The link classes, best first.
const (
	LinkFast LinkClass = iota
	LinkUnknown
	LinkSlow
)

// Applicant is a host that accepts a project.
type Applicant struct {
	Member string
	Link   LinkClass
}

// ChooseGroup reports for each of applicants, which are in the project's host order, whether it is chosen. The first
// hosts of different members are, and up to copyCount nearby fast ones if those have too few.
func ChooseGroup(applicants []Applicant, copyCount int) (isChosen []bool) {
	size := max(groupSize, 2*copyCount)
	if len(applicants) <= max(MaxUngroupedCount, size) {
		return slices.Repeat([]bool{true}, len(applicants))
	}
	isChosen = make([]bool, len(applicants))
	chosenCount, members, fastMembers := 0, map[string]bool{}, map[string]bool{}
	choose := func(index int) {
		applicant := applicants[index]
		isChosen[index], members[applicant.Member], chosenCount = true, true, chosenCount+1
		if applicant.Link == LinkFast {
			fastMembers[applicant.Member] = true
		}
	}
	for _, needsNewMember := range []bool{true, false} {
		for index := 0; index < len(applicants) && chosenCount < size; index++ {
			if !isChosen[index] && (!needsNewMember || !members[applicants[index].Member]) {
				choose(index)
			}
		}
	}
	// Without the bound, the few fast hosts of a pool would serve every project.
	for index := 0; index < min(len(applicants), 2*size) && len(fastMembers) < copyCount; index++ {
		if applicants[index].Link == LinkFast && !fastMembers[applicants[index].Member] {
			choose(index)
		}
	}
	return isChosen
}

// HasOpenRoom reports whether the host has enough room to count toward the open hosts of a group.
func (h *Host) HasOpenRoom() bool {
	return h.RoomBytes > 0 && h.RoomBytes >= h.CapacityBytes/openRoomDivisor
}

// IsNearlyFull reports whether the host has little or no room.
func (h *Host) IsNearlyFull() bool { return h.RoomBytes <= h.CapacityBytes/nearlyFullDivisor }

// LacksMembers reports whether the copies of a tree, with those that are about to be made, span too few members.
func (v *View) LacksMembers(a Assessment) bool { return len(a.members) < v.CopyCount }

// Shortage is what a group lacks to place new trees.
type Shortage struct {
	// HostCount more open hosts are needed, and those of MemberCount more members.
	HostCount, MemberCount int
	openMembers            map[string]bool
}

// ComputeShortage counts only the hosts that accept selects.
func (v *View) ComputeShortage(accept func(HostKey) bool) Shortage {
	memberCount := v.CopyCount + spareOpenCount
	s := Shortage{HostCount: max(minOpenCount, memberCount), MemberCount: memberCount, openMembers: map[string]bool{}}
	for _, role := range v.Roles {
		if role.isWilling() && role.HasOpenRoom() && accept(role.Key) {
			s.AddHost(role.Member)
		}
	}
	return s
}

// Needs reports whether an open host of member would lower the shortage.
func (s *Shortage) Needs(member string) bool {
	return s.HostCount > 0 || (s.MemberCount > 0 && !s.openMembers[member])
}

// AddHost counts an open host of member.
func (s *Shortage) AddHost(member string) {
	if s.HostCount = max(0, s.HostCount-1); s.MemberCount > 0 && !s.openMembers[member] {
		s.MemberCount, s.openMembers[member] = s.MemberCount-1, true
	}
}
