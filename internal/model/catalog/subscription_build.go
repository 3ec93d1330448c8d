package catalog

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// BuildSubscriptions returns the claim bodies that set their author's subscription to the projects with
// the given normalized names. It returns one body unless they exceed the size of a claim.
func (c *Catalog) BuildSubscriptions(names []string, mode Mode, now time.Time) []claim.Body {
	return c.packOperations(c.encodeOwnSubscriptions(names, mode), now)
}

// BuildUnsyncedSubscriptions is BuildSubscriptions for a device whose catalog is catching up, and may lack a project's privacy.
func (c *Catalog) BuildUnsyncedSubscriptions(names []string, mode Mode, now time.Time) []claim.Body {
	operations := c.encodeOwnSubscriptions(names, mode)
	for index, name := range names {
		if known, isKnown := c.GetProject(claim.ComputeProjectID(c.meshID, name)); !isKnown || known.IsProvisional {
			operations[index].Key = keySubscribeUnsynced
		}
	}
	return c.packOperations(operations, now)
}

// encodeOwnSubscriptions states that an existing project is open only if its creation does.
func (c *Catalog) encodeOwnSubscriptions(names []string, mode Mode) []claim.Operation {
	operations := encodeSubscriptions(names, mode)
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for index, name := range names {
		switch entry := c.findProject(name); {
		case entry == nil || !entry.exists:
		case entry.access.wasPrivate:
			operations[index].Key = keySubscribeIfExists
		case !entry.hasOpenCreation():
			operations[index].Key = keySubscribeUnsynced
		}
	}
	return operations
}

func (c *Catalog) packOperations(operations []claim.Operation, now time.Time) []claim.Body {
	const maxOperationBytes = claim.MaxSize - 1024
	var bodies []claim.Body
	timestamp, size := c.selectTimestamp(now), maxOperationBytes
	for _, operation := range operations {
		if size += claim.EstimateSize(operation); size > maxOperationBytes {
			bodies, size = append(bodies, c.buildBody(timestamp)), claim.EstimateSize(operation)
		}
		last := &bodies[len(bodies)-1]
		last.Operations = append(last.Operations, operation)
	}
	return bodies
}

// BuildFollowAfterDrop returns the claim body that makes its author follow a project that it has dropped. The claim has
// the timestamp of the drop, so a later subscription that this device has forgotten still overrides it.
func (c *Catalog) BuildFollowAfterDrop(id claim.ProjectID) (_ claim.Body, isDropped bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.projects[id]
	if entry == nil {
		return claim.Body{}, false
	}
	drop, isSet := entry.subscriptions[c.self]
	operation := encodeSubscription(entry.name, ModeFollow)
	if !entry.exists || entry.access.wasPrivate {
		operation.Key = keySubscribeIfExists
	}
	return c.buildBody(drop.timestamp, operation), isSet && entry.getOwnMode(c.self) == ModeNone
}

// BuildKeepAll returns the claim body that makes its author keep every project, present or future,
// until a later subscription to one project overrides it there.
func (c *Catalog) BuildKeepAll(now time.Time) claim.Body {
	return c.buildBody(c.selectTimestamp(now), claim.Operation{Key: keyKeepAll, Value: []byte{}})
}

// selectTimestamp returns a timestamp above that of every known subscription of this device, so a
// change takes effect even after the clock was set back.
func (c *Catalog) selectTimestamp(now time.Time) int64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return max(now.UnixNano(), c.latestOwnTimestamp+1)
}
