package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Effect is what proposed revocations or a recovery statement would do to the known claims.
type Effect struct {
	// PreviousDevices is the result of ListDevices now. Devices and PartlyRevoked are those of ListDevices and
	// ListPartlyRevokedDevices afterwards.
	PreviousDevices, Devices, PartlyRevoked []Device
	// Purges holds the purges whose IsCanceled changes, with its new value, oldest first.
	Purges []Purge
	// CopyCounts is ordered by project name.
	CopyCounts []CopyCountChange
}

// CopyCountChange is a change of a project's number of copies in the pool.
type CopyCountChange struct {
	ProjectName        string
	OldCount, NewCount int
}

// computeEffect evaluates the catalog with the revocations and recovery statements that addClaims adds, then
// restores it. The caller holds the mutex exclusively.
func (c *Catalog) computeEffect(addClaims func()) Effect {
	effect := Effect{PreviousDevices: c.listDevicesLocked()}
	wasCanceled, oldCounts := map[blob.Ref]bool{}, map[claim.ProjectID]int{}
	for id, p := range c.purges {
		described, _ := c.describePurge(p)
		wasCanceled[id] = described.IsCanceled
	}
	for id := range c.copySettings {
		oldCounts[id] = c.getCopyCountLocked(id)
	}

	revocations, recoveries := c.revocationsByTarget, c.recoveriesByTarget
	defer func() {
		c.revocationsByTarget, c.recoveriesByTarget = revocations, recoveries
		c.evaluateGrants()
	}()
	c.revocationsByTarget, c.recoveriesByTarget = maps.Clone(revocations), maps.Clone(recoveries)
	addClaims()
	c.evaluateGrants()

	effect.Devices, effect.PartlyRevoked = c.listDevicesLocked(), c.listPartlyRevokedLocked()
	for id, p := range c.purges {
		if described, _ := c.describePurge(p); described.IsCanceled != wasCanceled[id] {
			effect.Purges = append(effect.Purges, described)
		}
	}
	for id, oldCount := range oldCounts {
		if newCount := c.getCopyCountLocked(id); newCount != oldCount && c.projects[id] != nil {
			effect.CopyCounts = append(effect.CopyCounts, CopyCountChange{ProjectName: c.projects[id].name, OldCount: oldCount, NewCount: newCount})
		}
	}
	slices.SortFunc(effect.Purges, func(a, b Purge) int { return cmp.Or(a.Time.Compare(b.Time), a.ID.Compare(b.ID)) })
	slices.SortFunc(effect.CopyCounts, func(a, b CopyCountChange) int { return cmp.Compare(a.ProjectName, b.ProjectName) })
	return effect
}
