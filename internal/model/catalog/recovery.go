package catalog

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxRetainedCount is the maximum number of claims that a new recovery statement lists. Such a statement
// and the longest chain fit in maxProofSize.
const maxRetainedCount = 10_000

// RecoveryOptions select a stolen device and which of its admissions and revocations stay in force.
// A thief can backdate claims, so Since is only a proposal, which the other fields correct.
type RecoveryOptions struct {
	Device claim.DeviceID
	// Since is the time of the theft. The device's claims dated before it stay in force.
	Since time.Time
	// Trusted devices keep their admission and lose their revocations, whatever the dates.
	Trusted []claim.DeviceID
	// Distrusted devices lose their admission, whatever its date.
	Distrusted []claim.DeviceID
	// VoidAllRevocations voids the device's revocations whatever their dates.
	VoidAllRevocations bool
	// TrustedPurges holds the purges by Device that stay in force. Their dates prove nothing.
	TrustedPurges map[blob.Ref]bool
}

// BuildRecovery returns the body of a recovery statement, for the recovery key to sign, and its
// effect. This device is always trusted.
func (c *Catalog) BuildRecovery(options RecoveryOptions, now time.Time) (claim.Body, Effect, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.findOtherDevice(options.Device); err != nil {
		return claim.Body{}, Effect{}, err
	}
	options.Trusted = append(slices.Clone(options.Trusted), c.self.id)
	retained := slices.Concat(c.selectRetainedAdmissions(options), c.selectRetainedRevocations(options), c.listCopySettingsBefore(options.Device, options.Since))
	retained = append(retained, c.listAccessSettingsBefore(options.Device, options.Since)...)
	retained = append(retained, c.listRetainedPurges(options.Device, func(id blob.Ref) bool { return options.TrustedPurges[id] })...)
	if len(retained) > maxRetainedCount {
		return claim.Body{}, Effect{}, errcode.TooLarge.Errorf("the recovery would keep %d admissions and revocations in force; the limit is %d: "+
			"select an earlier time of the theft, and trust the later devices that must stay", len(retained), maxRetainedCount)
	}
	slices.SortFunc(retained, blob.Ref.Compare)
	effect := c.computeEffect(func() {
		c.recoveriesByTarget[options.Device] = append(slices.Clip(c.recoveriesByTarget[options.Device]), &recovery{retained: retained})
	})
	for _, device := range effect.Devices {
		if !device.IsRevoked && slices.Contains(options.Distrusted, device.ID) {
			return claim.Body{}, Effect{}, errcode.Invalid.Errorf(
				"distrusted device %q would stay a member, because it is trusted or another member admitted it: revoke it after the recovery", device.Name)
		}
	}
	return c.buildBody(now.UnixNano(), encodeRecovery(options.Device, retained)), effect, nil
}

func (c *Catalog) selectRetainedAdmissions(options RecoveryOptions) (retained []blob.Ref) {
	for _, g := range c.orderedGrants {
		isProposed := g.author == options.Device && g.isBefore(options.Since) && !slices.Contains(options.Distrusted, g.Device)
		if isProposed || slices.Contains(options.Trusted, g.Device) {
			retained = append(retained, g.ref)
		}
	}
	return retained
}

func (c *Catalog) selectRetainedRevocations(options RecoveryOptions) (retained []blob.Ref) {
	for target, revocations := range c.revocationsByTarget {
		// The stolen device's revocation of itself would only exclude the devices that it admitted.
		if options.VoidAllRevocations || target == options.Device || slices.Contains(options.Trusted, target) {
			continue
		}
		for _, r := range revocations {
			if r.author == options.Device && r.isBefore(options.Since) {
				retained = append(retained, r.ref)
			}
		}
	}
	return retained
}

// ListEarlierRevokedMembers returns the members that a recovery with options would leave revoked. After that recovery,
// they are those whose revocations it did not know.
func (c *Catalog) ListEarlierRevokedMembers(options RecoveryOptions) []Device {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	retained := c.selectRetainedRevocations(options)
	return slices.DeleteFunc(c.listDevicesLocked(), func(device Device) bool {
		return device.IsRevoked || device.ID == c.self.id ||
			!slices.ContainsFunc(c.revocationsByTarget[device.ID], func(r *revocation) bool { return slices.Contains(retained, r.ref) })
	})
}

// BuildPromotion returns the body of an admission, for the recovery key to sign, that makes this
// device an administrator independently of every other device.
func (c *Catalog) BuildPromotion(now time.Time) claim.Body {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	admission := c.selectOwnGrant().Admission
	admission.IsAdministrator, admission.IsGuest = true, false
	return c.buildBody(now.UnixNano(), encodeAdmission(blob.Ref{}, admission))
}

// CountReinstatingClaims returns the number of recovery statements and of this device's admissions. Only a further one
// can change the verdict of a peer that has refused this device's proof as revoked.
func (c *Catalog) CountReinstatingClaims() int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.recoveries) + len(c.self.grants)
}
