package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Subscriber is a device that follows or keeps a project.
type Subscriber struct {
	Device claim.DeviceID
	Mode   Mode
	// IsHost is set if the device serves the project for the pool, and IsHostOnly if it follows it for that reason alone.
	IsHost, IsHostOnly bool
}

// IsKeeper reports whether the device keeps the project.
func (s Subscriber) IsKeeper() bool { return s.Mode == ModeKeep }

// Project describes a project. Mode is this device's subscription.
type Project struct {
	ID   claim.ProjectID
	Name string
	Mode Mode
	// OwnMode is Mode without the subscription that follows from being a host of the project, which IsHosted reports.
	OwnMode  Mode
	IsHosted bool
	// IsProvisional is set if the project is not known to exist.
	IsProvisional bool
	IsPrivate     bool
	// Role is this device's.
	Role Role
}

// IsSubscriptionAfter reports whether this device's subscription to a project is dated after limit.
func (c *Catalog) IsSubscriptionAfter(id claim.ProjectID, limit time.Time) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.projects[id]
	return entry != nil && max(entry.subscriptions[c.self].timestamp, c.self.keepAll.timestamp) > limit.UnixNano()
}

// GetMode returns a device's subscription to a project. Every member keeps the catalog project, and a
// revoked device subscribes to nothing. Another device subscribes only while it has a role.
func (c *Catalog) GetMode(deviceID claim.DeviceID, projectID claim.ProjectID) Mode {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	subscriber := c.devices[deviceID]
	if !subscriber.isMember() {
		return ModeNone
	}
	if projectID == c.projectID {
		return ModeKeep
	}
	if entry := c.projects[projectID]; entry != nil && c.isSubscriptionInForce(subscriber, projectID, entry) {
		return entry.getMode(subscriber)
	}
	return ModeNone
}

// GetLastMode is GetMode for a project other than the catalog, except that it ignores a revocation of the device
// and the end of its access.
func (c *Catalog) GetLastMode(deviceID claim.DeviceID, projectID claim.ProjectID) Mode {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if subscriber, entry := c.devices[deviceID], c.projects[projectID]; subscriber != nil && entry != nil && entry.hasEverHadRole(subscriber, RoleRead) {
		return entry.getMode(subscriber)
	}
	return ModeNone
}

// ListSubscribers returns the unrevoked subscribers of a project that have a role in it, including this device, in no
// particular order.
func (c *Catalog) ListSubscribers(projectID claim.ProjectID) []Subscriber {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.projects[projectID]
	return c.listSubscribersLocked(projectID, func(subscriber *device) bool { return projectID == c.projectID || c.hasRole(subscriber, entry) })
}

// ListFormerSubscribers returns the unrevoked subscribers of a project whose access has ended, in no particular order.
// They count as no copy, but may still hold content.
func (c *Catalog) ListFormerSubscribers(projectID claim.ProjectID) []Subscriber {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.restrictedProjects[projectID]
	if entry == nil {
		return nil
	}
	return c.listSubscribersLocked(projectID, func(subscriber *device) bool {
		return !c.hasRole(subscriber, entry) && entry.hasEverHadRole(subscriber, RoleRead)
	})
}

func (c *Catalog) listSubscribersLocked(projectID claim.ProjectID, isSelected func(*device) bool) []Subscriber {
	var subscribers []Subscriber
	entry := c.projects[projectID]
	addSubscriber := func(subscriber *device, mode Mode) {
		if mode != ModeNone && subscriber.isMember() && isSelected(subscriber) {
			isHost := entry != nil && entry.isServedBy(subscriber)
			subscribers = append(subscribers, Subscriber{
				Device: subscriber.id, Mode: mode, IsHost: isHost, IsHostOnly: isHost && entry.getOwnMode(subscriber) == ModeNone,
			})
		}
	}
	if projectID == c.projectID {
		subscribers = make([]Subscriber, 0, len(c.devices))
		for _, subscriber := range c.devices {
			addSubscriber(subscriber, ModeKeep)
		}
	} else if entry != nil {
		for subscriber := range entry.subscriptions {
			addSubscriber(subscriber, entry.getMode(subscriber))
		}
		for _, subscriber := range c.keepAllDevices {
			if _, isListed := entry.subscriptions[subscriber]; !isListed {
				addSubscriber(subscriber, ModeKeep)
			}
		}
		for _, host := range c.hostDevices {
			if _, isListed := entry.subscriptions[host]; !isListed && host.keepAll.mode == ModeNone {
				addSubscriber(host, entry.getMode(host))
			}
		}
	}
	return subscribers
}

// ListSubscriptions returns the projects that this device follows or keeps, including the catalog
// project. A revocation of this device does not change the result, so its local data stays readable.
func (c *Catalog) ListSubscriptions() map[claim.ProjectID]Mode {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	modes := map[claim.ProjectID]Mode{c.projectID: ModeKeep}
	for id, entry := range c.projects {
		if mode := entry.getMode(c.self); mode != ModeNone && c.isListed(entry) && c.isSubscriptionInForce(c.self, id, entry) {
			modes[id] = mode
		}
	}
	return modes
}

// GetProject describes a project other than the catalog project.
func (c *Catalog) GetProject(id claim.ProjectID) (Project, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.projects[id]
	if !c.isListed(entry) {
		return Project{}, false
	}
	return c.describeProject(id, entry), true
}

// ListProjects returns every project but the catalog project, ordered by name.
func (c *Catalog) ListProjects() []Project {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	projects := make([]Project, 0, len(c.projects))
	for id, entry := range c.projects {
		if c.isListed(entry) {
			projects = append(projects, c.describeProject(id, entry))
		}
	}
	slices.SortFunc(projects, func(a, b Project) int { return cmp.Compare(a.Name, b.Name) })
	return projects
}

// ListSubscribedProjects returns the results of ListProjects that this device follows or keeps.
func (c *Catalog) ListSubscribedProjects() []Project {
	return slices.DeleteFunc(c.ListProjects(), func(project Project) bool { return project.Mode == ModeNone })
}

// IsKeepingAll reports whether this device keeps future projects.
func (c *Catalog) IsKeepingAll() bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.self.keepAll.mode == ModeKeep
}
