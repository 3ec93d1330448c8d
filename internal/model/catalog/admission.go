package catalog

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// CheckAdmission returns an error unless this device is entitled to admit a device with the given
// member name and role.
func (c *Catalog) CheckAdmission(memberName string, isAdministrator bool) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	_, err := c.selectAdmittingGrant(memberName, isAdministrator)
	return err
}

// BuildAdmission returns the claim body that admits a device, whose names must be normalized. The
// returned credentials admit that device once the caller appends the signed claim.
func (c *Catalog) BuildAdmission(admission Admission, now time.Time) (claim.Body, Credentials, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	authority, err := c.selectAdmittingGrant(admission.MemberName, admission.IsAdministrator)
	if err != nil {
		return claim.Body{}, Credentials{}, err
	}
	if err := c.checkNotRevokedLocked(admission.Device); err != nil {
		return claim.Body{}, Credentials{}, err
	}
	chain, _ := authority.listChain()
	credentials := Credentials{Mesh: c.mesh, Claims: append(c.selectRecoveryClaims(chain), chain...)}
	return c.buildBody(now.UnixNano(), encodeAdmission(authority.ref, admission)), credentials, nil
}

// CheckNotRevoked refuses a key that BuildAdmission would refuse as revoked.
func (c *Catalog) CheckNotRevoked(id claim.DeviceID) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.checkNotRevokedLocked(id)
}

// checkNotRevokedLocked also covers a revocation that arrived before the admission of its target: an
// ordinary device's would not reach a new admission for another member.
func (c *Catalog) checkNotRevokedLocked(id claim.DeviceID) error {
	entry := c.devices[id]
	isNamed := len(c.revocationsByTarget[id])+len(c.recoveriesByTarget[id]) > 0
	if !entry.isMember() && (isNamed || (entry != nil && len(entry.grants) > 0)) {
		return errcode.Unauthorized.Errorf("device %s is revoked", id)
	}
	return nil
}

func (c *Catalog) selectAdmittingGrant(memberName string, isAdministrator bool) (*grant, error) {
	authority, err := c.selectAuthority()
	switch {
	case err != nil:
		return nil, err
	case authority.IsGuest:
		return nil, errcode.Forbidden.Errorf("member %q is a guest, so it cannot invite: ask an administrator for an invite", authority.MemberName)
	case !authority.canAdmit(memberName, isAdministrator):
		return nil, errcode.Invalid.Errorf("cannot invite with member %q and admin %t: this device is not an administrator, "+
			"so it can only invite ordinary devices of member %q", memberName, isAdministrator, authority.MemberName)
	case authority.depth == maxChainLength:
		return nil, errcode.TooLarge.Errorf("this device's chain of admissions has the maximum length %d: invite from another device", maxChainLength)
	}
	return authority, nil
}

// selectAuthority returns the grant under which this device admits and revokes.
func (c *Catalog) selectAuthority() (*grant, error) {
	authority := c.selectOwnGrant()
	if !authority.isInForce() {
		return nil, errcode.Conflict.Errorf("this device (%q) is revoked, so it cannot admit or revoke devices", authority.DeviceName)
	}
	return authority, nil
}
