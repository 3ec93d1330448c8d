package catalog

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// ListRemovableDevices returns the devices to revoke in order to remove a member, if this device is entitled to.
//
// Any member can admit another member's key as a device of its own. A key that is also in force for another member is
// therefore included only if an administrator admitted it for this one. The removal ends its other admissions for this member.
func (c *Catalog) ListRemovableDevices(memberName string) (devices []Device, err error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	authority, err := c.selectAuthority()
	switch {
	case err != nil:
		return nil, err
	case authority.MemberName == memberName:
		return nil, errcode.Invalid.Errorf("this device belongs to member %q: run the command on an administrator's device of another member", memberName)
	case !authority.IsAdministrator:
		return nil, errcode.Invalid.Errorf("this device (%q) is not an administrator, so it cannot remove a member", authority.DeviceName)
	}
	for _, entry := range c.devices {
		if !entry.isMember() || entry == c.self {
			continue
		}
		first := slices.MinFunc(entry.grants, compareGrants)
		isShared := slices.ContainsFunc(entry.grants, func(g *grant) bool { return g.isInForce() && g.MemberName != memberName })
		if first.MemberName == memberName && (!isShared || first.parent == nil || first.parent.IsAdministrator) {
			devices = append(devices, first.describeDevice())
		}
	}
	if len(devices) == 0 {
		return nil, errcode.NotFound.Errorf(`member %.80q has no device that is not revoked (names are case-sensitive; see "pmesh device list")`, memberName)
	}
	return sortDevices(devices), nil
}
