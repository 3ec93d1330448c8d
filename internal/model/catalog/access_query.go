package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// MemberRole is a member's access to one project.
type MemberRole struct {
	MemberName string
	IsGuest    bool
	// Role is RoleNone for a member whose access has ended.
	Role Role
	// Until is zero unless the grant expires or has expired.
	Until time.Time
}

// ListMemberRoles returns, in order of name, the members that have a role in a project or a setting for it.
func (c *Catalog) ListMemberRoles(id claim.ProjectID) (roles []MemberRole) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	table, members := c.projects[id].getAccessTable(), c.indexMembers()
	for _, name := range slices.Sorted(maps.Keys(members)) {
		listed := MemberRole{MemberName: name, IsGuest: members[name].IsGuest, Role: table.getRole(members[name], c.now)}
		access, hasSetting := table.members[name]
		if hasSetting && access.expiry != noExpiry {
			listed.Until = time.Unix(access.expiry, 0).UTC()
		}
		if hasSetting || listed.Role != RoleNone {
			roles = append(roles, listed)
		}
	}
	return roles
}

// indexMembers returns an admission in force for each member name. It is a guest's only if all of them are.
func (c *Catalog) indexMembers() map[string]Admission {
	members := map[string]Admission{}
	for _, g := range c.orderedGrants {
		if known, isKnown := members[g.MemberName]; g.isInForce() && (!isKnown || known.IsGuest) {
			members[g.MemberName] = g.Admission
		}
	}
	return members
}

// LookUpMember reports whether a member has an unrevoked device, and whether it is a guest.
func (c *Catalog) LookUpMember(name string) (isKnown, isGuest bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	member, isKnown := c.indexMembers()[name]
	return isKnown, member.IsGuest
}

// MayPassOn reports whether sender may send a project's claims by author. A member that cannot write may pass on all
// claims but its own, because nothing else tells its new claims from those that it wrote while it could.
func (c *Catalog) MayPassOn(sender, author claim.DeviceID, id claim.ProjectID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.getRoleLocked(sender, id) == RoleWrite {
		return true
	}
	first, second := c.devices[sender], c.devices[author]
	if first == nil || second == nil || len(first.grants) == 0 || len(second.grants) == 0 {
		return sender != author
	}
	return first.describe().MemberName != second.describe().MemberName
}
