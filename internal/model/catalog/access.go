package catalog

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// maxNamedAdministratorCount bounds the members that a refusal names.
const maxNamedAdministratorCount = 5

// accessState holds what the catalog needs to decide access, apart from the projects' settings.
type accessState struct {
	// restrictedProjects holds the projects that have any access setting.
	restrictedProjects map[claim.ProjectID]*project
	// now is the last argument of SetTime, in seconds since 1970.
	now int64
	agreement
}

// AccessCheck is the type of Catalog.CheckAccess. Components take it as a dependency, so that tests can refuse.
type AccessCheck func(device claim.DeviceID, project claim.ProjectID) error

// CheckAccess returns nil if device may get the claims, names, blobs and confirmations of a project now: it has a role,
// and has announced the same access settings as this device has. It is the one decision for every channel, call
// service, blob request and forwarded block, and can be called under any lock. The transport admits only members.
func (c *Catalog) CheckAccess(device claim.DeviceID, id claim.ProjectID) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	switch {
	case !c.hasAgreementLocked(device, id):
		return errOtherSettings
	case c.getRoleLocked(device, id) == RoleNone:
		return &refusal{catalog: c, device: device, project: id, neededRole: RoleRead}
	}
	return nil
}

// CheckOwnRole refuses, with errcode.Forbidden, unless this device has at least neededRole in a project.
func (c *Catalog) CheckOwnRole(id claim.ProjectID, neededRole Role) error {
	if c.GetRole(c.self.id, id) >= neededRole {
		return nil
	}
	return errcode.Forbidden.Errorf("%s", c.describeRefusal(c.self.id, id, neededRole))
}

// CheckWriteAccess refuses, with errcode.Forbidden, unless this device may change a project.
func (c *Catalog) CheckWriteAccess(id claim.ProjectID) error { return c.CheckOwnRole(id, RoleWrite) }

// MayWrite reports whether the role of a device lets it change a project.
func (c *Catalog) MayWrite(device claim.DeviceID, id claim.ProjectID) bool {
	return c.GetRole(device, id) == RoleWrite
}

// GetRole returns the role of a device in a project, whether or not the device is revoked.
func (c *Catalog) GetRole(device claim.DeviceID, id claim.ProjectID) Role {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.getRoleLocked(device, id)
}

func (c *Catalog) getRoleLocked(device claim.DeviceID, id claim.ProjectID) Role {
	if id == c.projectID {
		return RoleWrite
	}
	return c.computeRole(c.devices[device], c.projects[id].getAccessTable())
}

var openAccessTable accessTable

// getAccessTable accepts nil, which stands for an unknown project.
func (p *project) getAccessTable() *accessTable {
	if p == nil {
		return &openAccessTable
	}
	return &p.access
}

// computeRole returns the highest role among the admissions of entry that are in force, or among all if none is.
// entry may be nil.
func (c *Catalog) computeRole(entry *device, table *accessTable) (role Role) {
	if entry == nil || len(entry.grants) == 0 {
		return table.getRole(Admission{}, c.now)
	}
	isMember := entry.isMember()
	for _, g := range entry.grants {
		if g.isInForce() || !isMember {
			role = max(role, table.getRole(g.Admission, c.now))
		}
	}
	return role
}

func (c *Catalog) hasRole(entry *device, p *project) bool {
	return c.computeRole(entry, p.getAccessTable()) != RoleNone
}

// HasEverHadRole reports whether a device's member has or had at least role in a project. The result does not
// depend on the time, and changes from true to false only for a project whose creation is not known yet.
func (c *Catalog) HasEverHadRole(device claim.DeviceID, id claim.ProjectID, role Role) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return id == c.projectID || c.projects[id].hasEverHadRole(c.devices[device], role)
}

// IsValidAuthor reports whether the claims of a project by author are valid.
func (c *Catalog) IsValidAuthor(author claim.DeviceID, id claim.ProjectID) bool {
	return c.WasAdmitted(author) && c.HasEverHadRole(author, id, RoleWrite)
}

// hasEverHadRole accepts nil for both p and entry.
func (p *project) hasEverHadRole(entry *device, role Role) bool {
	table := p.getAccessTable()
	wasGranted := func(g *grant) bool { return table.members[g.MemberName].highestRole >= role }
	if entry != nil && slices.ContainsFunc(entry.grants, wasGranted) {
		return true
	}
	return !entry.isGuest() && (!table.wasPrivate || table.wasOpened || table.wasCreatedOpen || p.hasOpenCreation())
}

// hasOpenCreation reports whether a device that is no guest has subscribed to p as an open project.
func (p *project) hasOpenCreation() bool {
	for subscriber, s := range p.subscriptions {
		if s.hasCreated && !subscriber.isGuest() {
			return true
		}
	}
	return false
}

// isGuest reports whether the device has admissions, and all of them are a guest's. The receiver may be nil.
func (d *device) isGuest() bool {
	return d != nil && len(d.grants) > 0 && !slices.ContainsFunc(d.grants, func(g *grant) bool { return !g.IsGuest })
}

// IsPrivate reports whether only members with a grant have access to a project.
func (c *Catalog) IsPrivate(id claim.ProjectID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.projects[id].getAccessTable().isPrivate
}

// WasEverPrivate reports whether a project is or was private. The result never changes from true to false.
func (c *Catalog) WasEverPrivate(id claim.ProjectID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.projects[id].getAccessTable().wasPrivate
}

// WasCreatedOpen reports whether a project is known to have been created as an open one.
func (c *Catalog) WasCreatedOpen(id claim.ProjectID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.projects[id]
	return entry != nil && (entry.access.wasCreatedOpen || entry.hasOpenCreation())
}

// WasSubscribedUnsynced reports whether this device has subscribed to a project without knowing whether it is private.
func (c *Catalog) WasSubscribedUnsynced(id claim.ProjectID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.projects[id]
	return entry != nil && (entry.wasSubscribedUnsynced || !entry.exists)
}

// SetTime sets the time by which grants expire, and reports whether any has an expiry. The caller then repeats the call.
func (c *Catalog) SetTime(now time.Time) (hasExpiry bool) {
	c.updateState(func() {
		previous := c.now
		c.now = now.Unix()
		for id, entry := range c.restrictedProjects {
			hasChanged := false
			for _, access := range entry.access.members {
				hasExpiry = hasExpiry || access.expiry != noExpiry
				hasChanged = hasChanged || (previous >= access.expiry) != (c.now >= access.expiry)
			}
			if hasChanged {
				c.recordAccessChange(id)
			}
		}
	})
	return hasExpiry
}

// MarkHeld records that this device has claims of a project. It then stays subscribed without access, so that what it
// has stays readable.
func (c *Catalog) MarkHeld(id claim.ProjectID) {
	c.mutex.RLock()
	isHeld := c.heldProjects[id]
	c.mutex.RUnlock()
	if isHeld {
		return
	}
	c.updateState(func() {
		c.heldProjects[id] = true
		if c.getRoleLocked(c.self.id, id) == RoleNone {
			c.recordAccessChange(id)
		}
	})
}

// refusal is an error of class errcode.Forbidden. Most are only compared with nil, so its text is built on demand.
type refusal struct {
	catalog    *Catalog
	device     claim.DeviceID
	project    claim.ProjectID
	neededRole Role
}

func (r *refusal) Error() string { return r.catalog.describeRefusal(r.device, r.project, r.neededRole) }
func (r *refusal) Unwrap() error { return errcode.Forbidden }

func (c *Catalog) describeRefusal(device claim.DeviceID, id claim.ProjectID, neededRole Role) string {
	described, _ := c.GetDevice(device)
	var administrators []string
	for _, other := range c.ListDevices() {
		if other.IsAdministrator && !other.IsRevoked {
			administrators = append(administrators, fmt.Sprintf("%q", other.MemberName))
		}
	}
	administrators = slices.Compact(administrators)
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return fmt.Sprintf(`member %q has no %s access to %s: an administrator (%s) can give it with "pmesh project grant"`,
		described.MemberName, neededRole, c.formatProject(id), strings.Join(administrators[:min(len(administrators), maxNamedAdministratorCount)], ", "))
}
