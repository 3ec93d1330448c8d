package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxSupersededCount bounds the earlier settings that a new one lists. The heads come first, so repeating a command
// supersedes any number of them.
const maxSupersededCount = 200

// AccessChange is a proposed claim that changes the access to projects.
type AccessChange struct {
	Body claim.Body
	// ExcludedDevices holds the unrevoked subscribers that would lose their access.
	ExcludedDevices []Device
}

// Grant is the role that an administrator gives a member in a project. RoleNone ends the member's access.
type Grant struct {
	ProjectName, MemberName string
	Role                    Role
	// Until is zero for a grant that does not expire.
	Until time.Time
}

// accessBuilder collects the operations of one claim. Its user holds the mutex.
type accessBuilder struct {
	*Catalog
	authority *grant
	proposed  []*accessSetting
}

func (c *Catalog) newAccessBuilder() (*accessBuilder, error) {
	authority := c.selectOwnGrant()
	if !authority.isInForce() || !authority.IsAdministrator {
		return nil, errcode.Forbidden.Errorf("this device (%q) is not an administrator, so it cannot change who has access to a project", authority.DeviceName)
	}
	return &accessBuilder{Catalog: c, authority: authority}, nil
}

func (c *Catalog) findProject(name string) *project {
	return c.projects[claim.ComputeProjectID(c.meshID, name)]
}

func (b *accessBuilder) addSetting(projectName, subject string, role Role, expiry int64) {
	var earlier []*accessSetting
	if entry := b.findProject(projectName); entry != nil {
		earlier = slices.Concat(b.splitHeads(b.listCountedSettings(entry.settings[subject])))
	}
	superseded := slices.Concat(listSettingRefs(earlier[:min(len(earlier), maxSupersededCount)]), b.indexMemberRemovals()[subject])
	slices.SortFunc(superseded, blob.Ref.Compare)
	b.proposed = append(b.proposed, &accessSetting{
		origin:      origin{author: b.self.id, authority: b.authority.ref},
		projectName: projectName, subject: subject, role: role, expiry: expiry, superseded: superseded,
	})
}

func (b *accessBuilder) buildSettings(timestamp int64) claim.Body {
	body := b.buildBody(timestamp)
	for _, setting := range b.proposed {
		body.Operations = append(body.Operations, setting.encodeOperation())
	}
	return body
}

// buildChange needs settings of one project.
func (b *accessBuilder) buildChange(timestamp int64) AccessChange {
	change := AccessChange{Body: b.buildSettings(timestamp)}
	if entry := b.findProject(b.proposed[0].projectName); entry != nil {
		change.ExcludedDevices = b.listExcludedDevices(entry)
	}
	return change
}

func (b *accessBuilder) listExcludedDevices(entry *project) (excluded []Device) {
	settings := accessSettings{}
	maps.Copy(settings, entry.settings)
	for _, setting := range b.proposed {
		extended := map[blob.Ref]*accessSetting{setting.ref: setting}
		maps.Copy(extended, settings[setting.subject])
		settings[setting.subject] = extended
	}
	table := b.computeAccessTable(settings, b.indexMemberRemovals())
	for _, subscriber := range b.devices {
		isSubscribed := subscriber.isMember() && entry.getMode(subscriber) != ModeNone
		if isSubscribed && b.hasRole(subscriber, entry) && b.computeRole(subscriber, &table) == RoleNone {
			excluded = append(excluded, subscriber.describe())
		}
	}
	return sortDevices(excluded)
}

// BuildPrivateProjects returns the one claim body that creates private projects, gives this device's member access to
// them and keeps them. A private project that exists is only kept.
func (c *Catalog) BuildPrivateProjects(names []string, now time.Time) (claim.Body, error) {
	timestamp := c.selectTimestamp(now)
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	b, err := c.newAccessBuilder()
	if err != nil {
		return claim.Body{}, err
	}
	for _, name := range names {
		switch entry := c.findProject(name); {
		case entry == nil || !entry.exists:
			b.addSetting(name, allMembers, RoleNone, noExpiry)
			b.addSetting(name, b.authority.MemberName, RoleWrite, noExpiry)
		case !entry.access.isPrivate:
			return claim.Body{}, errcode.Conflict.Errorf(`project %.80q exists and is open: see "pmesh project set --private"`, name)
		}
	}
	body := b.buildSettings(timestamp)
	for _, operation := range encodeSubscriptions(names, ModeKeep) {
		operation.Key = keySubscribeIfExists
		body.Operations = append(body.Operations, operation)
	}
	return body, nil
}

// BuildPrivacy returns the change that makes an existing project private or open. An open project that becomes private
// stays accessible to this device's member. Opening a project ends the restrictions of all members but guests.
func (c *Catalog) BuildPrivacy(projectName string, isPrivate bool, now time.Time) (AccessChange, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	b, err := c.newAccessBuilder()
	if err != nil {
		return AccessChange{}, err
	}
	table := c.findProject(projectName).getAccessTable()
	if isPrivate {
		privacy := RoleNone
		if !table.wasPrivate {
			privacy = roleFormerlyOpen
		}
		b.addSetting(projectName, allMembers, privacy, noExpiry)
		if !table.isPrivate {
			b.addSetting(projectName, b.authority.MemberName, RoleWrite, noExpiry)
		}
		return b.buildChange(now.UnixNano()), nil
	}
	b.addSetting(projectName, allMembers, RoleWrite, noExpiry)
	members := c.indexMembers()
	for _, name := range slices.Sorted(maps.Keys(table.members)) {
		access := table.members[name]
		if isRestricted := access.limit < RoleWrite || access.expiry != noExpiry; isRestricted && !members[name].IsGuest {
			b.addSetting(projectName, name, roleDefault, noExpiry)
		}
	}
	return b.buildChange(now.UnixNano()), nil
}

// BuildGrant returns the change that sets a member's role in an existing project.
func (c *Catalog) BuildGrant(granted Grant, now time.Time) (AccessChange, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	b, err := c.newAccessBuilder()
	if err != nil {
		return AccessChange{}, err
	}
	table := c.findProject(granted.ProjectName).getAccessTable()
	member, isKnown := c.indexMembers()[granted.MemberName]
	_, hasSetting := table.members[granted.MemberName]
	expiry := int64(noExpiry)
	if !granted.Until.IsZero() {
		expiry = granted.Until.Unix()
	}
	switch endsAccess := granted.Role == RoleNone || expiry != noExpiry; {
	case !isKnown && (granted.Role != RoleNone || !hasSetting):
		return AccessChange{}, errcode.NotFound.Errorf(
			`member %.80q has no device that is not revoked (names are case-sensitive; see "pmesh device list")`, granted.MemberName)
	case expiry <= now.Unix():
		return AccessChange{}, errcode.Invalid.Errorf("until %s is not in the future", granted.Until.Format(time.RFC3339))
	case endsAccess && isKnown && !table.isPrivate && !member.IsGuest:
		return AccessChange{}, errcode.Conflict.Errorf(`project %.80q is open, so the access of member %.80q cannot end: run "pmesh project set --private" first`,
			granted.ProjectName, granted.MemberName)
	}
	b.addSetting(granted.ProjectName, granted.MemberName, granted.Role, expiry)
	return b.buildChange(now.UnixNano()), nil
}

// listAccessSettingsBefore returns the claims with access settings by author that a revocation or recovery with the
// given cutoff keeps in force. Without the bound, a device could prevent its revocation by writing settings.
func (c *Catalog) listAccessSettingsBefore(author claim.DeviceID, cutoff time.Time) (refs []blob.Ref) {
	var earlier []*accessSetting
	for setting := range c.iterateAccessSettings {
		if setting.author == author && setting.isBefore(cutoff) {
			earlier = append(earlier, setting)
		}
	}
	slices.SortFunc(earlier, func(a, b *accessSetting) int {
		return cmp.Or(cmp.Compare(b.timestamp, a.timestamp), a.ref.Compare(b.ref))
	})
	refs = slices.Compact(listSettingRefs(earlier))
	return refs[:min(len(refs), maxRetainedCount/2)]
}
