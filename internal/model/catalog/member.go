package catalog

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// listRemovableLocked returns the devices to revoke in order to remove a member, if this device is entitled to.
// They include the member's administrators that only ordinary devices have revoked.
func (c *Catalog) listRemovableLocked(memberName string) ([]Device, error) {
	authority, err := c.selectAuthority()
	switch {
	case err != nil:
		return nil, err
	case authority.MemberName == memberName:
		return nil, errcode.Invalid.Errorf("this device belongs to member %q: run the command on an administrator's device of another member", memberName)
	case !authority.IsAdministrator:
		return nil, errcode.Invalid.Errorf("this device (%q) is not an administrator, so it cannot remove a member", authority.DeviceName)
	}
	devices := slices.DeleteFunc(c.listPartlyRevokedLocked(), func(d Device) bool { return d.MemberName != memberName })
	for _, entry := range c.devices {
		if entry.isMember() && c.isDeviceOfMember(entry, memberName) {
			devices = append(devices, entry.describe())
		}
	}
	if len(devices) == 0 {
		return nil, errcode.NotFound.Errorf(`member %.80q has no device that is not revoked (names are case-sensitive; see "pmesh device list")`, memberName)
	}
	return sortDevices(devices), nil
}

// isDeviceOfMember reports whether the removal of memberName revokes entry, which is a member. Any member can admit
// another member's key as a device of its own. A key that is also in force for another member therefore counts only
// if an administrator admitted it for this one.
func (c *Catalog) isDeviceOfMember(entry *device, memberName string) bool {
	first := slices.MinFunc(entry.grants, compareGrants)
	isShared := slices.ContainsFunc(entry.grants, func(g *grant) bool { return g.isInForce() && g.MemberName != memberName })
	return entry != c.self && first.MemberName == memberName && (!isShared || first.parent == nil || first.parent.IsAdministrator)
}

// isForeignKeyGrant reports whether g admits, for memberName, a key that stays a member after that member's removal.
// A removal ends no other known admission, because that would also end everything that was done under it.
func (c *Catalog) isForeignKeyGrant(g *grant, memberName string) bool {
	entry := c.devices[g.Device]
	return g.MemberName == memberName && entry.isMember() && !c.isDeviceOfMember(entry, memberName)
}

// MemberRemoval holds one revocation for each of a member's devices.
type MemberRemoval struct {
	Devices []Device
	Bodies  []claim.Body
}

// BuildMemberRemoval returns the revocations that remove a member. It fails if they would revoke any other known
// device, cancel a purge or change a number of copies.
func (c *Catalog) BuildMemberRemoval(memberName string, now time.Time) (removal MemberRemoval, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if removal.Devices, err = c.listRemovableLocked(memberName); err != nil {
		return MemberRemoval{}, err
	}
	isNamed := map[claim.DeviceID]bool{}
	for _, named := range removal.Devices {
		body, err := c.buildRevocationLocked(RevocationOptions{Device: named.ID, removedMember: memberName}, now)
		if err != nil {
			return MemberRemoval{}, err
		}
		removal.Bodies, isNamed[named.ID] = append(removal.Bodies, body), true
	}
	effect := c.previewRevocationsLocked(removal.Bodies...)
	const advice = `revoke the member's devices with "pmesh device revoke", which lists its effect`
	for _, other := range effect.Devices {
		if other.IsRevoked && !isNamed[other.ID] && c.devices[other.ID].isMember() {
			return MemberRemoval{}, errcode.Conflict.Errorf("removing member %q would also revoke device %q of member %q: %s", memberName, other.Name, other.MemberName, advice)
		}
	}
	if purgeCount, settingCount := len(effect.Purges), len(effect.CopyCounts); purgeCount+settingCount > 0 {
		return MemberRemoval{}, errcode.Conflict.Errorf("removing member %q would cancel %d purges and %d settings of copies: %s", memberName, purgeCount, settingCount, advice)
	}
	return removal, nil
}

// ListMemberRemovals returns the refs of the administrators' revocations that have removed a member and are not void.
func (c *Catalog) ListMemberRemovals(memberName string) (refs []blob.Ref) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, revocations := range c.revocationsByTarget {
		for _, r := range revocations {
			if r.removedMember == memberName && c.isByAdministrator(r.origin) && !c.grants[r.authority].isVoidFor(r.ref) {
				refs = append(refs, r.ref)
			}
		}
	}
	return refs
}
