package catalog

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// IsAuthorityInForce reports whether the claim claimRef, which author wrote under the admission
// authorityRef, counts as an administrator's. The admission must be known, be an administrator's and
// belong to author. Each recovery statement that voids it, and each administrator's revocation of author,
// must list claimRef. An ordinary device's revocation does not end the authority. The zero claimRef
// stands for a future claim.
func (c *Catalog) IsAuthorityInForce(author claim.DeviceID, authorityRef, claimRef blob.Ref) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	authority := c.grants[authorityRef]
	return authority != nil && authority.Device == author && c.isAuthorityInForce(authority, claimRef)
}

func (m *membership) isAuthorityInForce(authority *grant, claimRef blob.Ref) bool {
	if !authority.IsAdministrator || authority.excludedBy == scopeMesh || authority.isVoidFor(claimRef) {
		return false
	}
	return !slices.ContainsFunc(m.revocationsByTarget[authority.Device], func(r *revocation) bool {
		return m.getScope(r, authority) == scopeMesh && !r.retained.contains(claimRef)
	})
}

// ListPartlyRevokedDevices returns the administrators that only ordinary devices have revoked. Their
// admissions of other members, future ones included, stay in force until an administrator revokes them.
func (c *Catalog) ListPartlyRevokedDevices() []Device {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.listPartlyRevokedLocked()
}

func (c *Catalog) listPartlyRevokedLocked() (devices []Device) {
	isListed := map[claim.DeviceID]bool{}
	for _, g := range c.orderedGrants {
		if !g.isInForce() && !isListed[g.Device] && c.isAuthorityInForce(g, blob.Ref{}) && !c.devices[g.Device].isMember() {
			isListed[g.Device] = true
			devices = append(devices, g.describeDevice())
		}
	}
	return sortDevices(devices)
}

// ListReinstatedByUpgrade returns the members that storage format 1 listed as revoked, because it applied
// an ordinary device's revocation to the admissions of other members.
func (c *Catalog) ListReinstatedByUpgrade() []Device {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	wasExcluded, wasMember := map[*grant]bool{}, map[claim.DeviceID]bool{}
	for _, g := range c.orderedGrants {
		wasExcluded[g] = g.parent != nil && (wasExcluded[g.parent] || c.getOmittingScope(g) != scopeNone)
		wasMember[g.Device] = wasMember[g.Device] || (g.isInForce() && !wasExcluded[g])
	}
	return slices.DeleteFunc(c.listDevicesLocked(), func(d Device) bool { return d.IsRevoked || wasMember[d.ID] })
}
