package catalog

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ChangeKind is the type of a Change.
type ChangeKind uint8

// The kinds of changes.
const (
	// AdmissionAdded, RevocationAdded and RecoveryAdded report a new claim about Device, whatever its effect.
	// Each can alter the result of IsAuthorityInForce.
	AdmissionAdded ChangeKind = iota + 1
	RevocationAdded
	RecoveryAdded
	// DeviceRevoked and DeviceReinstated report that the result of IsMember has changed for a Device that
	// was admitted before. A device whose first admission is not in force is also reported as revoked.
	DeviceRevoked
	DeviceReinstated
	// SubscriptionChanged reports that Project was created, or that the subscription of Device to it has
	// changed. A keep-all or host operation has the id of the catalog project.
	SubscriptionChanged
	// CopiesChanged reports a new claim that sets the number of copies of Project.
	CopiesChanged
	// PurgesChanged reports a new purge or cancel.
	PurgesChanged
	// AccessChanged reports that roles in Project, or its access digest, may have changed. A SubscriptionChanged
	// for this device accompanies it.
	AccessChanged
)

// Change is one change of the catalog.
type Change struct {
	Kind   ChangeKind
	Device claim.DeviceID
	// Claim and Author are set for AdmissionAdded, RevocationAdded and RecoveryAdded.
	Claim  blob.Ref
	Author claim.DeviceID
	// Project is set for SubscriptionChanged, CopiesChanged and AccessChanged.
	Project claim.ProjectID
}

// IsAccessChange reports whether Kind is AccessChanged.
func (c Change) IsAccessChange() bool { return c.Kind == AccessChanged }

// AddChangeHandler registers a function that is called with the changes of each update, with no lock of
// the catalog held. It must not block or modify its argument. Calls may be concurrent and out of order, so
// a handler reads the current state from the catalog.
func (c *Catalog) AddChangeHandler(handler func([]Change)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changeHandlers = append(c.changeHandlers, handler)
}

// updateState runs modify under the mutex, then passes the changes that it recorded to the handlers.
func (c *Catalog) updateState(modify func()) {
	c.mutex.Lock()
	modify()
	changes, handlers := c.changes, c.changeHandlers
	c.changes = nil
	c.mutex.Unlock()
	if len(changes) > 0 {
		for _, handler := range handlers {
			handler(changes)
		}
	}
}

func (c *Catalog) recordChange(change Change) {
	c.changes = append(c.changes, change)
	c.changeCount++
}

// recordMembership records a change if entry was revoked or reinstated since the previous call.
func (c *Catalog) recordMembership(entry *device) {
	isRevoked := len(entry.grants) > 0 && !entry.isMember()
	if isRevoked == entry.isReportedRevoked {
		return
	}
	entry.isReportedRevoked = isRevoked
	if isRevoked {
		c.recordChange(Change{Kind: DeviceRevoked, Device: entry.id})
	} else {
		c.recordChange(Change{Kind: DeviceReinstated, Device: entry.id})
	}
}
