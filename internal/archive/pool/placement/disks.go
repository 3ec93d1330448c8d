package placement

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/disk"
)

// SharedDisks maps each host that shares a physical disk with another, directly or through a third, to the least key
// among them. Their copies count once. It is nil if no host shares one.
type SharedDisks map[HostKey]HostKey

// GetDisk returns a key that only the hosts on the disk of host have.
func (s SharedDisks) GetDisk(host HostKey) HostKey {
	if key, isShared := s[host]; isShared {
		return key
	}
	return host
}

func findSharedDisks(roles []Role) (shared SharedDisks) {
	firstHosts := map[disk.ID]HostKey{}
	for _, role := range roles {
		for _, id := range role.Disks.Disks {
			if other, isShared := firstHosts[id]; isShared {
				shared = shared.joinHosts(role.Key, other)
			} else {
				firstHosts[id] = role.Key
			}
		}
	}
	return shared
}

func (s SharedDisks) joinHosts(first, second HostKey) SharedDisks {
	if s == nil {
		s = SharedDisks{}
	}
	firstDisk, secondDisk := s.GetDisk(first), s.GetDisk(second)
	s[first], s[second] = firstDisk, secondDisk
	for host, key := range s {
		if key == firstDisk || key == secondDisk {
			s[host] = min(firstDisk, secondDisk)
		}
	}
	return s
}

// hasDiskOf reports whether a counted copy is on the disk of host.
func (v *View) hasDiskOf(a *Assessment, host *Host) bool {
	return v.SharedDisks != nil && slices.ContainsFunc(a.hosts, func(counted *Host) bool {
		return v.SharedDisks.GetDisk(counted.Key) == v.SharedDisks.GetDisk(host.Key)
	})
}

// findNextTaker returns the index of the best candidate on a further disk, or -1. It prefers a further member, and then
// a further machine. With needsMember it accepts only a further member.
func (v *View) findNextTaker(candidates []candidate, a *Assessment, needsMember bool) int {
	for _, preference := range []struct{ needsMember, needsMachine bool }{{true, true}, {true, false}, {needsMember, true}, {needsMember, false}} {
		best := findBest(candidates, func(c candidate) bool {
			isOnMachine := func(counted *Host) bool { return counted.Disks.Machine == c.Disks.Machine && c.Disks.Machine != 0 }
			repeatsMember := preference.needsMember && slices.Contains(a.members, c.Member)
			repeatsMachine := preference.needsMachine && slices.ContainsFunc(a.hosts, isOnMachine)
			return !repeatsMember && !repeatsMachine && !v.hasDiskOf(a, c.Host)
		})
		if best >= 0 {
			return best
		}
	}
	return -1
}
