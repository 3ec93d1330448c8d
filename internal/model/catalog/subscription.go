package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Mode is a device's subscription to a project.
type Mode uint8

// The subscription modes, in order of how much a device holds.
const (
	ModeNone Mode = iota
	// ModeFollow holds all claims and fetches content on demand.
	ModeFollow
	// ModeKeep holds all claims and all content.
	ModeKeep
)

// String returns "none", "follow" or "keep".
func (m Mode) String() string { return [...]string{"none", "follow", "keep"}[m] }

// subscriptions holds the projects and their subscribers. A subscription operation applies to its
// claim's author and carries the project's name, so a project exists once any device has subscribed to it.
type subscriptions struct {
	projects       map[claim.ProjectID]*project
	keepAllDevices []*device
	// ownClaims holds, for each project, the encoded claim with this device's current subscription.
	// The keep-all claim is under the catalog's id.
	ownClaims          map[claim.ProjectID][]byte
	latestOwnTimestamp int64
	hidesProvisional   bool
	// heldProjects holds the projects of which this device has claims.
	heldProjects map[claim.ProjectID]bool
}

type project struct {
	name string
	// exists is false while all subscriptions are provisional.
	exists        bool
	subscriptions map[*device]subscription
	// wasSubscribedUnsynced is set if this device has used the project without knowing whether it is private.
	wasSubscribedUnsynced bool
	settings              accessSettings
	// access is the result of settings, unless needsEvaluation is set.
	access          accessTable
	needsEvaluation bool
}

// subscription is a last-writer-wins register. At equal timestamps the mode that holds more wins.
type subscription struct {
	timestamp int64
	mode      Mode
	// hasCreated is set if any subscription of the device, current or not, states that the project is open.
	hasCreated bool
}

func newSubscriptions() subscriptions {
	return subscriptions{
		projects: map[claim.ProjectID]*project{}, ownClaims: map[claim.ProjectID][]byte{}, latestOwnTimestamp: math.MinInt64,
		heldProjects: map[claim.ProjectID]bool{},
	}
}

func (s subscription) isAfter(other subscription) bool {
	return cmp.Or(cmp.Compare(s.timestamp, other.timestamp), cmp.Compare(s.mode, other.mode)) > 0
}

// isSubscriptionInForce reports whether a device's subscription to a project counts. That needs a role, except that
// this device stays subscribed to what it holds.
func (c *Catalog) isSubscriptionInForce(subscriber *device, id claim.ProjectID, p *project) bool {
	return c.hasRole(subscriber, p) || (subscriber == c.self && c.heldProjects[id])
}

// getMode is getOwnMode, except that a host follows the projects that it serves.
func (p *project) getMode(subscriber *device) Mode {
	if mode := p.getOwnMode(subscriber); mode != ModeNone || !p.isServedBy(subscriber) {
		return mode
	}
	return ModeFollow
}

// getOwnMode returns the later of the device's subscription to p and its keep-all operation, ignoring revocation and access.
func (p *project) getOwnMode(subscriber *device) Mode {
	explicit, isSet := p.subscriptions[subscriber]
	if subscriber.keepAll.mode == ModeKeep && (!isSet || subscriber.keepAll.isAfter(explicit)) {
		return ModeKeep
	}
	return explicit.mode
}

func (c *Catalog) applySubscriptions(signed *claim.Claim) {
	author := c.ensureDevice(signed.Author)
	var ownData []byte
	if author == c.self {
		ownData = slices.Clone(signed.Data)
	}
	for _, operation := range signed.Operations {
		projectID, isCurrent, isCreated := c.projectID, false, false
		switch operation.Key {
		case keyKeepAll:
			isCurrent = c.setKeepAll(author, signed.Timestamp)
		case keySubscribe, keySubscribeIfExists, keySubscribeUnsynced:
			projectID, isCurrent, isCreated = c.setSubscription(author, signed.Timestamp, operation)
		case keyAccess:
			c.applyAccessSetting(signed, operation)
		}
		if isCurrent && author == c.self {
			c.ownClaims[projectID] = ownData
			c.latestOwnTimestamp = max(c.latestOwnTimestamp, signed.Timestamp)
			c.credentialsVersion++
		}
		if isCurrent || isCreated {
			c.recordChange(Change{Kind: SubscriptionChanged, Device: signed.Author, Project: projectID})
		}
	}
}

func (c *Catalog) setKeepAll(author *device, timestamp int64) (isCurrent bool) {
	if author.keepAll.mode == ModeNone {
		c.keepAllDevices = append(c.keepAllDevices, author)
	} else if timestamp <= author.keepAll.timestamp {
		return false
	}
	author.keepAll = subscription{timestamp: timestamp, mode: ModeKeep}
	return true
}

func (c *Catalog) setSubscription(author *device, timestamp int64, operation claim.Operation) (id claim.ProjectID, isCurrent, isCreated bool) {
	name, mode, isValid := decodeSubscription(operation.Value)
	if !isValid {
		return id, false, false
	}
	id, entry := c.ensureProject(name)
	if !entry.exists && operation.Key != keySubscribeIfExists {
		entry.exists, isCreated = true, true
	}
	previous, isSet := entry.subscriptions[author]
	updated := subscription{timestamp: timestamp, mode: mode}
	if isCurrent = !isSet || updated.isAfter(previous); !isCurrent {
		updated = previous
	}
	entry.wasSubscribedUnsynced = entry.wasSubscribedUnsynced || (author == c.self && operation.Key == keySubscribeUnsynced)
	updated.hasCreated = previous.hasCreated || operation.Key == keySubscribe
	entry.subscriptions[author] = updated
	return id, isCurrent, isCreated
}
