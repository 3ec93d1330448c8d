package placement

import (
	"cmp"
	"slices"
)

// Copy is a tree that a host holds, in the view of its project.
type Copy struct {
	View *View
	Tree
}

// IsSurplus reports whether, without the copy of giver, minHeldCount hosts of enough members hold the tree.
func (c Copy) IsSurplus(giver HostKey, minHeldCount int) bool {
	a := c.View.countHoldings(c.WithState(giver, Handing))
	return a.HeldCount >= max(c.View.CopyCount, minHeldCount) && a.HeldMemberCount >= min(c.View.CopyCount, c.View.MemberCount)
}

// FindReceivers returns the hosts that would replace the copy of giver, if the tree then has minHeldCount copies on enough members.
func (c Copy) FindReceivers(giver HostKey, minHeldCount int) (receivers []HostKey, canHand bool) {
	a := c.View.Assess(c.WithState(giver, Handing))
	return a.Takers, a.ReservedCount+a.HandingCount == 1 && a.HeldCount+len(a.Takers) >= max(c.View.CopyCount, minHeldCount) &&
		len(a.members) >= min(c.View.CopyCount, c.View.MemberCount)
}

// MayGive reports whether host may make room for a stuck tree: it lacks the tree, could hold it, and its copy would count.
func (v *View) MayGive(t Tree, host HostKey) bool {
	role, isHost := v.FindRole(host)
	state := t.GetState(host)
	if !isHost || !role.isWilling() || role.CapacityBytes < t.Size || (state != None && state != Declined) {
		return false
	}
	return v.SharedDisks == nil || !v.hasDiskOf(new(v.countHoldings(t)), role.Host)
}

// KeepsReservation reports whether the reservation of host is needed. Several full hosts may reserve a stuck tree at once,
// and those that chooseTakers would choose among them keep theirs.
func (v *View) KeepsReservation(t Tree, host HostKey) bool {
	var contenders []candidate
	others := t
	for _, holding := range t.Holdings {
		if role, isHost := v.FindRole(holding.Host); isHost && holding.State == Reserved && role.isWilling() {
			contenders, others = append(contenders, candidate{role.Host, 0, computeBaseDistance(t.Permanode, role.Host)}), others.WithState(holding.Host, None)
		}
	}
	a := v.countHoldings(others)
	for copyCount := a.HeldCount; copyCount < v.CopyCount && len(contenders) > 0; copyCount++ {
		best := v.findNextTaker(contenders, &a, false)
		if best < 0 {
			return false
		}
		if contenders[best].Key == host {
			return true
		}
		a.addHost(contenders[best].Host)
		contenders = slices.Delete(contenders, best, best+1)
	}
	return false
}

// SelectVictims returns the indexes of those copies that giver should free to gain byteCount bytes, and the bytes that they
// free, which are fewer if that is not possible. Surplus copies go first, because they cause no transfer. Then it takes the
// largest copy that does not exceed the rest, or else the smallest.
func SelectVictims(copies []Copy, giver HostKey, minHeldCount int, byteCount int64) (victims []int, freedBytes int64) {
	var surplus, others []int
	for index, c := range copies {
		if c.IsSurplus(giver, minHeldCount) {
			surplus = append(surplus, index)
		} else {
			others = append(others, index)
		}
	}
	// The receivers' room is lowered during the selection, so that they are not promised more than fits.
	promisedBytes := map[*Host]int64{}
	defer func() {
		for host, size := range promisedBytes {
			host.RoomBytes += size
		}
	}()
	bySize := func(index int, size int64) int { return cmp.Compare(copies[index].Size, size) }
	for _, group := range [][]int{surplus, others} {
		slices.SortStableFunc(group, func(left, right int) int { return bySize(left, copies[right].Size) })
		for freedBytes < byteCount && len(group) > 0 {
			position, _ := slices.BinarySearchFunc(group, byteCount-freedBytes+1, bySize)
			position = max(position-1, 0)
			index := group[position]
			group = slices.Delete(group, position, position+1)
			receivers, canHand := copies[index].FindReceivers(giver, minHeldCount)
			if !canHand {
				continue
			}
			for _, key := range receivers {
				role, _ := copies[index].View.FindRole(key)
				role.RoomBytes -= copies[index].Size
				promisedBytes[role.Host] += copies[index].Size
			}
			victims, freedBytes = append(victims, index), freedBytes+copies[index].Size
		}
	}
	return victims, freedBytes
}

// IsReservationRedundant reports whether a tree gets all of its copies without the reservation of host. Hosts that chose
// by different records can both reserve the last copy. Only better ranked reservations count, so the best are all kept.
func (v *View) IsReservationRedundant(t Tree, host HostKey) bool {
	own, isHost := v.FindRole(host)
	if !isHost || len(t.Holdings) <= v.CopyCount {
		return false
	}
	rank := func(role Role) candidate {
		ranked := candidate{Host: role.Host, distance: computeBaseDistance(t.Permanode, role.Host)}
		if role.Link == LinkSlow {
			ranked.tier = penaltySlow
		}
		return ranked
	}
	t.Holdings = slices.DeleteFunc(slices.Clone(t.Holdings), func(holding Holding) bool {
		role, isHost := v.FindRole(holding.Host)
		return !isHost || (holding.State == Reserved && !rank(role).precedes(rank(own)))
	})
	a := v.countHoldings(t)
	return a.CountCopies() >= v.CopyCount && (len(a.members) >= v.CopyCount || slices.Contains(a.members, own.Member))
}
