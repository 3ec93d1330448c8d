package placement

import (
	"maps"
	"slices"
)

// Coverage is the part of a View that decides whether a tree has all of its copies. It changes rarely, so a host stores
// each tree's result, and examines only the others.
type Coverage struct {
	// A covered tree is Held by CopyCount of Holders on different disks, which belong to MemberCount members.
	CopyCount, MemberCount int
	// Holders maps the staying hosts to their members.
	Holders     map[HostKey]string
	SharedDisks SharedDisks
}

// GetCoverage omits the hosts for which mayHold returns false.
func (v *View) GetCoverage(mayHold func(HostKey) bool) Coverage {
	c := Coverage{CopyCount: v.CopyCount, MemberCount: min(v.CopyCount, v.MemberCount), Holders: map[HostKey]string{}}
	for _, role := range v.Roles {
		if role.IsStaying() && mayHold(role.Key) {
			c.AddHolder(role.Key, role.Member, v.SharedDisks.GetDisk(role.Key))
		}
	}
	return c
}

// AddHolder adds host, whose SharedDisks.GetDisk is diskKey.
func (c *Coverage) AddHolder(host HostKey, member string, diskKey HostKey) {
	if c.Holders[host] = member; diskKey == host {
		return
	}
	if c.SharedDisks == nil {
		c.SharedDisks = SharedDisks{}
	}
	c.SharedDisks[host] = diskKey
}

// Covers reports whether holdings leave no copy to be made.
func (c Coverage) Covers(holdings []Holding) bool {
	disks, members := make([]HostKey, 0, 4), make([]string, 0, 4)
	for _, holding := range holdings {
		diskKey := c.SharedDisks.GetDisk(holding.Host)
		if member, isHolder := c.Holders[holding.Host]; isHolder && holding.State == Held && !slices.Contains(disks, diskKey) {
			if disks = append(disks, diskKey); !slices.Contains(members, member) {
				members = append(members, member)
			}
		}
	}
	return len(disks) >= c.CopyCount && len(members) >= c.MemberCount
}

// Implies reports whether next covers all holdings that c covers.
func (c Coverage) Implies(next Coverage) bool {
	for host, member := range c.Holders {
		if nextMember, isHolder := next.Holders[host]; !isHolder || nextMember != member {
			return false
		}
	}
	return next.CopyCount <= c.CopyCount && next.MemberCount <= c.MemberCount && maps.Equal(c.SharedDisks, next.SharedDisks)
}

// Equal reports whether all fields are equal.
func (c Coverage) Equal(other Coverage) bool {
	return c.CopyCount == other.CopyCount && c.MemberCount == other.MemberCount && maps.Equal(c.Holders, other.Holders) &&
		maps.Equal(c.SharedDisks, other.SharedDisks)
}
