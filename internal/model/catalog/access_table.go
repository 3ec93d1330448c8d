package catalog

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The settings of one subject form a register with several values:
//
//  1. A setting counts if it was written under an administrator's admission.
//  2. It supersedes the settings that it lists, while its authority is in force. The others are the heads.
//  3. Every head limits the role and the expiry, whatever has become of its authority.
//  4. A head grants its role only while its authority is in force, and if it lists every removal of the member.
//
// So a restriction wins over anything concurrent and survives its author, and a grant does neither.

// accessTable is the result of a project's settings. The zero value is that of a project without any.
type accessTable struct {
	isPrivate bool
	members   map[string]memberAccess
	// digest identifies the settings that count, and their result.
	digest blob.Ref
	// wasPrivate and wasOpened are set if any setting that counts makes the project private, or open.
	wasPrivate, wasOpened bool
	// wasCreatedOpen is set if any has roleFormerlyOpen.
	wasCreatedOpen bool
}

// memberAccess is the result of one subject's settings.
type memberAccess struct {
	isGranted bool
	// limit is the lowest role among the heads, and hasDefaultLimit says whether roleDefault is among them.
	limit           Role
	hasDefaultLimit bool
	expiry          int64
	// highestRole is the highest role in any setting that counts, superseded and void ones included.
	highestRole Role
}

// getRole returns the role, at now in seconds since 1970, of a member that has defaultRole without a setting.
func (a memberAccess) getRole(defaultRole Role, now int64) Role {
	switch {
	case now >= a.expiry:
		return RoleNone
	case a.isGranted && !a.hasDefaultLimit:
		return a.limit
	default:
		return min(a.limit, defaultRole)
	}
}

func (t *accessTable) getRole(admission Admission, now int64) Role {
	defaultRole := RoleWrite
	if t.isPrivate || admission.IsGuest {
		defaultRole = RoleNone
	}
	if access, isSet := t.members[admission.MemberName]; isSet {
		return access.getRole(defaultRole, now)
	}
	return defaultRole
}

// evaluateAccess updates the tables of the projects with new settings, or of all projects.
func (c *Catalog) evaluateAccess(evaluatesAll bool) {
	removals := sync.OnceValue(c.indexMemberRemovals)
	for id, entry := range c.restrictedProjects {
		if !evaluatesAll && !entry.needsEvaluation {
			continue
		}
		previous := entry.access.digest
		entry.access, entry.needsEvaluation = c.computeAccessTable(entry.settings, removals()), false
		if entry.access.digest != previous {
			entry.exists = true
			c.recordAccessChange(id)
		}
	}
}

func (c *Catalog) recordAccessChange(id claim.ProjectID) {
	c.recordChange(Change{Kind: AccessChanged, Project: id})
	c.recordChange(Change{Kind: SubscriptionChanged, Device: c.self.id, Project: id})
	c.notifyAccessWaiters()
}

// indexMemberRemovals returns the refs of the administrators' removals by member name, void ones included.
func (m *membership) indexMemberRemovals() map[string][]blob.Ref {
	removals := map[string][]blob.Ref{}
	for _, revocations := range m.revocationsByTarget {
		for _, r := range revocations {
			if r.removedMember != "" && m.isByAdministrator(r.origin) {
				removals[r.removedMember] = append(removals[r.removedMember], r.ref)
			}
		}
	}
	return removals
}

func (c *Catalog) computeAccessTable(settings accessSettings, removals map[string][]blob.Ref) accessTable {
	table := accessTable{members: map[string]memberAccess{}}
	var summary []byte
	for _, subject := range slices.Sorted(maps.Keys(settings)) {
		counted := c.listCountedSettings(settings[subject])
		if len(counted) == 0 {
			continue
		}
		access := c.computeMemberAccess(counted, removals[subject])
		summary = access.appendTo(codec.AppendBytes(summary, subject))
		summary = appendRefs(summary, listSettingRefs(counted))
		if subject != allMembers {
			table.members[subject] = access
			continue
		}
		table.isPrivate, table.wasOpened = access.limit < RoleWrite, access.highestRole == RoleWrite
		table.wasCreatedOpen = slices.ContainsFunc(counted, func(s *accessSetting) bool { return s.role == roleFormerlyOpen })
		table.wasPrivate = slices.ContainsFunc(counted, func(s *accessSetting) bool { return s.role < RoleWrite })
	}
	if len(summary) > 0 {
		table.digest = blob.ComputeRef(summary)
	}
	return table
}

// listCountedSettings returns the settings that were written under an administrator's admission, in order of ref.
func (c *Catalog) listCountedSettings(settings map[blob.Ref]*accessSetting) (counted []*accessSetting) {
	for _, setting := range settings {
		if c.isByAdministrator(setting.origin) && !setting.authority.IsZero() {
			counted = append(counted, setting)
		}
	}
	slices.SortFunc(counted, func(a, b *accessSetting) int { return a.ref.Compare(b.ref) })
	return counted
}

func listSettingRefs(settings []*accessSetting) []blob.Ref {
	refs := make([]blob.Ref, len(settings))
	for index, setting := range settings {
		refs[index] = setting.ref
	}
	return refs
}

func (c *Catalog) isSettingInForce(setting *accessSetting) bool {
	return c.isAuthorityInForce(c.grants[setting.authority], setting.ref)
}

// splitHeads divides settings that count into the heads and the superseded ones.
func (c *Catalog) splitHeads(counted []*accessSetting) (heads, superseded []*accessSetting) {
	isSuperseded := map[blob.Ref]bool{}
	for _, setting := range counted {
		if c.isSettingInForce(setting) {
			for _, ref := range setting.superseded {
				isSuperseded[ref] = true
			}
		}
	}
	for _, setting := range counted {
		if isSuperseded[setting.ref] {
			superseded = append(superseded, setting)
		} else {
			heads = append(heads, setting)
		}
	}
	return heads, superseded
}

func (c *Catalog) computeMemberAccess(counted []*accessSetting, removals []blob.Ref) memberAccess {
	access := memberAccess{limit: RoleWrite, expiry: noExpiry}
	for _, setting := range counted {
		if setting.role != roleDefault {
			access.highestRole = max(access.highestRole, setting.role)
		}
	}
	heads, _ := c.splitHeads(counted)
	for _, head := range heads {
		precedesRemoval := slices.ContainsFunc(removals, func(ref blob.Ref) bool { return !head.superseded.contains(ref) })
		access.isGranted = access.isGranted || (c.isSettingInForce(head) && !precedesRemoval)
		access.hasDefaultLimit = access.hasDefaultLimit || head.role == roleDefault
		access.limit, access.expiry = min(access.limit, head.role), min(access.expiry, head.expiry)
	}
	return access
}

func (a memberAccess) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(buffer, a.isGranted), a.hasDefaultLimit)
	return binary.AppendUvarint(append(buffer, byte(a.limit)), uint64(a.expiry))
}
