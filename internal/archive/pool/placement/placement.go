// Package placement chooses the hosts of a tree. Its functions are pure, so hosts with equal records make equal
// choices, and a simulation can run them through years of outages.
package placement

import (
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/disk"
)

// HostKey is the first eight bytes of a host's device id.
type HostKey uint64

// State is what a host has announced about a tree. The values are stored and sent.
type State uint8

// The states.
const (
	None State = iota
	// Held is a complete copy.
	Held
	// Reserved means that the host has set the space aside, and is fetching the tree.
	Reserved
	// Releasing is a copy that the host must free to get within its capacity. It does not count.
	Releasing
	// Handing is a copy that the host frees to make room for a repair. It does not count, but causes no further handoff.
	Handing
	// Declined means that the host was chosen, and found no source or made no progress.
	Declined
)

// HasBytes reports whether a host in the state has a complete copy.
func (s State) HasBytes() bool { return s == Held || s == Releasing || s == Handing }

// Host is what an observer knows about one host.
type Host struct {
	Key                      HostKey
	Member                   string
	CapacityBytes, RoomBytes int64
	// IsAbsent makes its copies stop counting. IsUnreachable only keeps it from being chosen, and voids its reservations.
	IsAbsent, IsUnreachable bool
	Link                    LinkClass
	// Disks is the zero value while it is unknown.
	Disks disk.Identity
}

// Role is a host's relation to one project.
type Role struct {
	*Host
	// IsLeaving is set if the host releases all of its copies of the project, and IsPaused if it cannot take any now.
	IsLeaving, IsPaused bool
	// IsSurplus is set if the group does not need the host. It then takes only what the others cannot.
	IsSurplus bool
}

// IsStaying reports whether the host's copies count.
func (r Role) IsStaying() bool { return !r.IsAbsent && !r.IsLeaving }

func (r Role) isWilling() bool { return r.IsStaying() && !r.IsUnreachable && !r.IsPaused }

// Holding is one host's state for a tree.
type Holding struct {
	Host  HostKey
	State State
}

// Tree is the content of some versions.
type Tree struct {
	// Permanode is the first eight bytes of the least permanode that has the tree.
	Permanode uint64
	Size      int64
	Holdings  []Holding
	// ListRelatedHosts returns the holders of the permanode's other trees. It may be nil, and is called only if needed.
	ListRelatedHosts func() []HostKey
}

// GetState returns the state of one host.
func (t Tree) GetState(host HostKey) State {
	for _, holding := range t.Holdings {
		if holding.Host == host {
			return holding.State
		}
	}
	return None
}

// WithState returns the tree with another state of one host.
func (t Tree) WithState(host HostKey, state State) Tree {
	t.Holdings = slices.DeleteFunc(slices.Clone(t.Holdings), func(holding Holding) bool { return holding.Host == host })
	t.Holdings = append(t.Holdings, Holding{host, state})
	return t
}

// View is the hosts of one project, as one observer sees them.
type View struct {
	// CopyCount is the project's number of copies.
	CopyCount int
	Roles     []Role
	// HostCount, DiskCount and MemberCount count the staying hosts. MemberCount does not exceed DiskCount.
	HostCount, DiskCount, MemberCount int
	SharedDisks                       SharedDisks
	// SmallTreeKey, unless 0, ranks the hosts for all small trees, in place of each permanode. Only the first few hosts of
	// a group then link to the keepers, fetch edits and sign records for them.
	SmallTreeKey uint64
	indexes      map[HostKey]int
}

// NewView returns a view that shares the hosts of roles, so it sees later changes of their RoomBytes.
func NewView(copyCount int, roles []Role) *View {
	v := &View{CopyCount: copyCount, Roles: roles, SharedDisks: findSharedDisks(roles), indexes: make(map[HostKey]int, len(roles))}
	members, disks := map[string]bool{}, map[HostKey]bool{}
	for index, role := range roles {
		if v.indexes[role.Key] = index; role.IsStaying() {
			v.HostCount, members[role.Member], disks[v.SharedDisks.GetDisk(role.Key)] = v.HostCount+1, true, true
		}
	}
	v.DiskCount, v.MemberCount = len(disks), min(len(members), len(disks))
	return v
}

// FindRole returns the role of a current host of the project.
func (v *View) FindRole(host HostKey) (role Role, isHost bool) {
	if index, isHost := v.indexes[host]; isHost {
		return v.Roles[index], true
	}
	return Role{}, false
}

// Assessment is the placement of one tree.
type Assessment struct {
	// HeldCount copies on staying hosts, each on a disk of its own, belong to HeldMemberCount members.
	HeldCount, HeldMemberCount int
	// SourceCount counts the complete copies on all present hosts, leaving ones included.
	SourceCount                                int
	ReservedCount, HandingCount, DeclinedCount int
	// HandingDiskCount counts those of HandingCount whose disks have no held copy.
	HandingDiskCount int
	// Takers are the hosts that should take the tree now, best first.
	Takers []HostKey
	// UnplacedCount is the number of copies that no host has room for.
	UnplacedCount int
	// hosts has those of the counted held and reserved copies and of Takers, and members their distinct members.
	hosts   []*Host
	members []string
}

// CountCopies returns the number of copies that exist or are being made.
func (a Assessment) CountCopies() int { return a.HeldCount + a.ReservedCount }

// IsSettled reports whether nothing is being done or can be done for the tree.
func (a Assessment) IsSettled() bool { return len(a.Takers) == 0 && a.ReservedCount == 0 }

// IsUnavailable reports whether no host has the tree, and those that tried have found no source.
func (a Assessment) IsUnavailable() bool {
	return a.SourceCount+a.ReservedCount == 0 && a.DeclinedCount > 0
}

// IsStuck reports whether the tree is short although no host with room can take it, so that a handoff may help.
func (a Assessment) IsStuck() bool { return len(a.Takers) == 0 && a.UnplacedCount > a.HandingCount }

func (a *Assessment) addHost(host *Host) {
	if a.hosts = append(a.hosts, host); !slices.Contains(a.members, host.Member) {
		a.members = append(a.members, host.Member)
	}
}

// Assess counts the copies of a tree and chooses who takes the missing ones. Existing copies stay where they are.
func (v *View) Assess(t Tree) Assessment {
	a := v.countHoldings(t)
	if len(a.members) < min(v.CopyCount, v.MemberCount) || a.CountCopies() < v.CopyCount {
		v.chooseTakers(t, &a)
	}
	a.UnplacedCount = max(0, v.CopyCount-a.CountCopies()-len(a.Takers))
	return a
}

func (v *View) countHoldings(t Tree) (a Assessment) {
	a.hosts, a.members = make([]*Host, 0, v.CopyCount+1), make([]string, 0, v.CopyCount+1)
	var reserving, handing []*Host
	for _, holding := range t.Holdings {
		role, isHost := v.FindRole(holding.Host)
		if !isHost || role.IsAbsent {
			continue
		}
		if holding.State.HasBytes() {
			a.SourceCount++
		}
		switch {
		case role.IsLeaving:
		case holding.State == Held && !v.hasDiskOf(&a, role.Host):
			a.HeldCount++
			a.addHost(role.Host)
		case holding.State == Reserved && !role.IsUnreachable:
			reserving = append(reserving, role.Host)
		case holding.State == Handing:
			handing = append(handing, role.Host)
		case holding.State == Declined:
			a.DeclinedCount++
		}
	}
	a.HeldMemberCount, a.HandingCount = len(a.members), len(handing)
	for _, host := range handing {
		if !v.hasDiskOf(&a, host) {
			a.HandingDiskCount++
		}
	}
	for _, host := range reserving {
		if !v.hasDiskOf(&a, host) {
			a.ReservedCount++
			a.addHost(host)
		}
	}
	return a
}

// The penalties of a candidate. Each outweighs all later ones.
const (
	penaltyDeclined  = 16
	penaltySurplus   = 8
	penaltyUnrelated = 4
	penaltySlow      = 2
)

const (
	// minFootageSize is the size from which a new tree avoids slow hosts.
	minFootageSize = 4 << 20
	// maxSmallSize bounds the trees to which View.SmallTreeKey applies. They have few of a pool's bytes.
	maxSmallSize = 512 << 10
)

// candidate is a host with its rank for one tree.
type candidate struct {
	*Host
	// tier orders before distance. It is the sum of the penalties that apply.
	tier     int
	distance float64
}

func (c candidate) precedes(other candidate) bool {
	return c.tier < other.tier || (c.tier == other.tier && c.distance < other.distance)
}

// chooseTakers adds hosts of new members until the copies span CopyCount members, and then any until there are enough.
func (v *View) chooseTakers(t Tree, a *Assessment) {
	// If twice the number of copies have declined, the cause is not with them, and further hosts would only decline too.
	passesOver := a.DeclinedCount < 2*v.CopyCount
	isShort := a.CountCopies() < v.CopyCount
	key, measureDistance, avoidsSlow := t.Permanode, computeDistance, false
	// The ranking depends only on what all hosts learn, or each could leave a copy to another. That excludes the entries of a revoked host.
	if isLastCopy := a.HeldCount >= max(1, v.CopyCount-1); t.Size > maxSmallSize && isLastCopy {
		measureDistance = computeBaseDistance // It may be a repair, whose speed the few open hosts would limit.
	} else if t.Size <= maxSmallSize && v.SmallTreeKey != 0 {
		key, avoidsSlow = v.SmallTreeKey, true // The edits of a project can fill a slow link.
	}
	var candidates []candidate
	for _, role := range v.Roles {
		if role.RoomBytes < t.Size || !role.isWilling() || (!isShort && slices.Contains(a.members, role.Member)) {
			continue
		}
		if state := t.GetState(role.Key); state == Declined || state == None {
			tier := role.computeTier(t.Size >= minFootageSize && a.SourceCount == 0, avoidsSlow, state == Declined && passesOver)
			candidates = append(candidates, candidate{role.Host, tier, measureDistance(key, role.Host)})
		}
	}
	if len(candidates) > 1 && t.ListRelatedHosts != nil {
		related := t.ListRelatedHosts()
		for index := range candidates {
			if !slices.Contains(related, candidates[index].Key) {
				candidates[index].tier += penaltyUnrelated
			}
		}
	}
	for len(a.members) < v.CopyCount {
		best := v.findNextTaker(candidates, a, a.CountCopies()+len(a.Takers) >= v.CopyCount)
		if best < 0 {
			return
		}
		a.Takers = append(a.Takers, candidates[best].Key)
		a.addHost(candidates[best].Host)
		candidates = slices.Delete(candidates, best, best+1)
	}
}

// computeTier lets a nearly full host count as a slow one, so that its room lasts for repairs and edits. A host whose link
// has not been measured is not passed over, and a repair spreads over all hosts, because their downlinks rarely limit it.
func (r Role) computeTier(isNewFootage, avoidsSlow, isPassedOver bool) (tier int) {
	if (r.Link == LinkSlow && (isNewFootage || avoidsSlow)) || (isNewFootage && r.IsNearlyFull()) {
		tier = penaltySlow
	}
	if r.IsSurplus {
		tier += penaltySurplus
	}
	if isPassedOver {
		tier += penaltyDeclined
	}
	return tier
}

// findBest returns the index of the first in rank among the accepted candidates, or -1.
func findBest(candidates []candidate, accept func(candidate) bool) (best int) {
	best = -1
	for index, c := range candidates {
		if (best < 0 || c.precedes(candidates[best])) && accept(c) {
			best = index
		}
	}
	return best
}

// ComputeRelativeDistance returns the distance of host from a tree, divided by that of the nearest other host. Hosts that
// take trees in this order begin with different ones, even if neither has the other's records.
func (v *View) ComputeRelativeDistance(t Tree, host HostKey) float64 {
	ownDistance, leastDistance := 0.0, math.MaxFloat64
	for _, role := range v.Roles {
		if role.Key == host {
			ownDistance = computeDistance(t.Permanode, role.Host)
		} else if role.isWilling() {
			leastDistance = min(leastDistance, computeDistance(t.Permanode, role.Host))
		}
	}
	if leastDistance == math.MaxFloat64 {
		return ownDistance
	}
	return ownDistance / leastDistance
}

// computeDistance is weighted rendezvous hashing: a host has the least distance with a probability proportional to its weight.
// That is its capacity, or a part of it once the host is not open, so the hosts that join a group later catch up.
func computeDistance(permanode uint64, host *Host) float64 {
	if !host.HasOpenRoom() {
		return closedWeightDivisor * computeBaseDistance(permanode, host)
	}
	return computeBaseDistance(permanode, host)
}

// computeBaseDistance depends only on the catalog.
func computeBaseDistance(permanode uint64, host *Host) float64 {
	hash := mixBits(permanode ^ mixBits(uint64(host.Key)))
	return -math.Log((float64(hash>>11)+0.5)/(1<<53)) / float64(host.CapacityBytes)
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
