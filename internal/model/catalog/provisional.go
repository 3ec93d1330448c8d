package catalog

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// A device whose catalog is catching up cannot tell a mistyped project name from one that it has not
// received. Its subscription is then provisional: it creates no project, and takes effect once the
// project exists. Until then only its author lists the project, and only while catching up.

// BuildProvisionalSubscriptions is BuildSubscriptions, but creates no project.
func (c *Catalog) BuildProvisionalSubscriptions(names []string, mode Mode, now time.Time) []claim.Body {
	operations := c.encodeOwnSubscriptions(names, mode)
	for index, name := range names {
		if known, isKnown := c.GetProject(claim.ComputeProjectID(c.meshID, name)); !isKnown || known.IsProvisional {
			operations[index].Key = keySubscribeIfExists
		}
	}
	return c.packOperations(operations, now)
}

// SetProvisionalVisibility says whether the projects of this device's provisional subscriptions are
// listed although they do not exist. They are at first.
func (c *Catalog) SetProvisionalVisibility(isVisible bool) {
	c.updateState(func() {
		for id, entry := range c.projects {
			if c.hidesProvisional == isVisible && !entry.exists {
				c.recordChange(Change{Kind: SubscriptionChanged, Device: c.self.id, Project: id})
			}
		}
		c.hidesProvisional = !isVisible
	})
}

// AddProjectNames declares that the named projects exist, although their claims may have been lost.
func (c *Catalog) AddProjectNames(names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range names {
		_, entry := c.ensureProject(name)
		entry.exists = true
	}
}

func (c *Catalog) ensureProject(name string) (claim.ProjectID, *project) {
	id := claim.ComputeProjectID(c.meshID, name)
	if c.projects[id] == nil {
		c.projects[id] = &project{name: name, subscriptions: map[*device]subscription{}}
	}
	return id, c.projects[id]
}

// isListed reports whether this device shows a project. entry may be nil.
func (c *Catalog) isListed(entry *project) bool {
	return entry != nil && (entry.exists || (!c.hidesProvisional && entry.subscriptions[c.self].mode != ModeNone))
}

func (c *Catalog) describeProject(id claim.ProjectID, entry *project) Project {
	described := Project{
		ID: id, Name: entry.name, IsProvisional: !entry.exists, IsPrivate: entry.access.isPrivate, Role: c.computeRole(c.self, &entry.access),
	}
	if c.isSubscriptionInForce(c.self, id, entry) {
		described.Mode, described.OwnMode, described.IsHosted = entry.getMode(c.self), entry.getOwnMode(c.self), entry.isServedBy(c.self)
	}
	return described
}
