package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// RevocationOptions select a device to revoke and which of its admissions stay in force. By default all
// known ones do. The admission that leads to the revoking device always does.
type RevocationOptions struct {
	Device claim.DeviceID
	// Since, if set, also revokes the devices that Device admitted at or after that time.
	Since time.Time
	// IsRecursive also revokes all devices that Device admitted.
	IsRecursive bool
	// removedMember, if set, makes the revocation a part of that member's removal. It also ends the
	// admissions for that member that Device issued to other members' keys.
	removedMember string
	// TrustedPurges holds the purges by Device that stay in force if Since is set. Otherwise all do.
	TrustedPurges map[blob.Ref]bool
}

// BuildRevocation returns the claim body that revokes a device, if this device is entitled to.
func (c *Catalog) BuildRevocation(options RevocationOptions, now time.Time) (claim.Body, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.buildRevocationLocked(options, now)
}

func (c *Catalog) buildRevocationLocked(options RevocationOptions, now time.Time) (claim.Body, error) {
	target, err := c.findOtherDevice(options.Device)
	if err != nil {
		return claim.Body{}, err
	}
	authority, err := c.selectAuthority()
	if err != nil {
		return claim.Body{}, err
	}
	for _, g := range target.grants {
		if !authority.canRevoke(g) && (g.isInForce() || !target.isMember()) {
			return claim.Body{}, errcode.Invalid.Errorf("device %q belongs to member %q: this device is not an administrator, "+
				"so it can only revoke devices of member %q", g.DeviceName, g.MemberName, authority.MemberName)
		}
	}
	retained := slices.Concat(c.listCopySettingsBefore(options.Device, options.Since), c.listAccessSettingsBefore(options.Device, options.Since))
	retained = append(retained, c.listRetainedPurges(options.Device, func(id blob.Ref) bool { return options.Since.IsZero() || options.TrustedPurges[id] })...)
	known := slices.Clone(c.orderedGrants)
	if len(target.grants) == 0 { // Its admission may yet arrive, with a device that it admitted.
		for _, orphans := range c.orphans {
			known = slices.AppendSeq(known, maps.Values(orphans))
		}
	}
	for _, g := range known {
		if g.author == options.Device && (authority.descendsFrom(g) || (!options.IsRecursive && !c.isForeignKeyGrant(g, options.removedMember) && g.isBefore(options.Since))) {
			retained = append(retained, g.ref)
		}
	}
	operation := encodeRevocation(authority.ref, options.Device, retained)
	if options.removedMember != "" {
		operation.Value = codec.AppendBytes(operation.Value, options.removedMember)
	}
	return c.buildBody(now.UnixNano(), operation), nil
}

// PreviewRevocation returns the effect of body, a result of BuildRevocation, once this device has signed it.
func (c *Catalog) PreviewRevocation(body claim.Body) Effect {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.previewRevocationsLocked(body)
}

func (c *Catalog) previewRevocationsLocked(bodies ...claim.Body) Effect {
	return c.computeEffect(func() {
		for _, body := range bodies {
			target := claim.DeviceID(body.Operations[0].Permanode)
			proposed, _ := decodeRevocation(&claim.Claim{Body: body, Author: c.self.id})
			c.revocationsByTarget[target] = append(slices.Clip(c.revocationsByTarget[target]), proposed)
		}
	})
}

// ListRevocationClaims returns, in no order, the refs of the revocations and access settings that were written under an
// admission of their authors, and of the chains of those admissions.
func (c *Catalog) ListRevocationClaims() []blob.Ref {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	isListed := map[blob.Ref]bool{}
	addClaim := func(o origin) {
		authority := c.grants[o.authority]
		if authority == nil || authority.Device != o.author {
			return
		}
		for isListed[o.ref] = true; authority.parent != nil; authority = authority.parent {
			isListed[authority.ref] = true
		}
	}
	for _, revocations := range c.revocationsByTarget {
		for _, r := range revocations {
			addClaim(r.origin)
		}
	}
	for setting := range c.iterateAccessSettings {
		if c.isByAdministrator(setting.origin) {
			addClaim(setting.origin)
		}
	}
	return slices.Collect(maps.Keys(isListed))
}

func (c *Catalog) findOtherDevice(id claim.DeviceID) (*device, error) {
	switch found := c.devices[id]; {
	case found == nil || (len(found.grants) == 0 && !c.selectOwnGrant().IsAdministrator):
		return nil, errcode.NotFound.Errorf("device %s was never admitted", id)
	case found == c.self:
		return nil, errcode.Invalid.Errorf("device %q is this device: run the command on another one", found.grants[0].DeviceName)
	default:
		return found, nil
	}
}

// descendsFrom reports whether ancestor is g or one of its ancestors.
func (g *grant) descendsFrom(ancestor *grant) bool {
	return g != nil && (g == ancestor || g.parent.descendsFrom(ancestor))
}

// isBefore reports whether the claim is dated before cutoff. The zero time is after every claim.
func (o origin) isBefore(cutoff time.Time) bool {
	return cutoff.IsZero() || time.Unix(0, o.timestamp).Before(cutoff)
}
