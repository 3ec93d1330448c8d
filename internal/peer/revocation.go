package peer

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// MembershipChange is the effect of revoking a device, removing a member or recovering from a theft.
type MembershipChange struct {
	// Claim is the ref of the revocation or recovery statement. It is zero for a dry run.
	Claim blob.Ref
	// Target is the named device. It is zero for a promotion and for the removal of a member.
	Target     claim.DeviceID
	Revoked    []catalog.Device
	Reinstated []catalog.Device
	// Retained holds the devices that the target admitted and that remain members.
	Retained []catalog.Device
	// StillRevoked holds the devices that were and remain revoked.
	StillRevoked []catalog.Device
	// PartlyRevoked holds the administrators, among the target and Revoked, that only ordinary devices have revoked.
	PartlyRevoked []catalog.Device
	// Purges holds the purges that are canceled or come into force again.
	Purges     []catalog.Purge
	CopyCounts []catalog.CopyCountChange
	// CanceledInvites holds the open invites of this device that can no longer be used.
	CanceledInvites []Invite
	// MayLackRevocations is set for a recovery if no member was linked or has given a current answer, so that it may void revocations from before the theft.
	MayLackRevocations bool
	// MayLackProjects is set for the removal of a member if no device was linked, although a third one exists.
	MayLackProjects bool
}

// RevokeDevice revokes a device. It is refused while the catalog is catching up, because the admissions
// by that device that are unknown here would be revoked with it.
func (p *Peer) RevokeDevice(ctx context.Context, options catalog.RevocationOptions) (MembershipChange, error) {
	body, change, err := p.planRevocation(ctx, options)
	if err == nil {
		change.Claim, err = p.commitOwnClaims(ctx, body)
	}
	return change, err
}

// PreviewRevocation returns the effect of RevokeDevice and changes nothing.
func (p *Peer) PreviewRevocation(ctx context.Context, options catalog.RevocationOptions) (MembershipChange, error) {
	_, change, err := p.planRevocation(ctx, options)
	return change, err
}

func (p *Peer) planRevocation(ctx context.Context, options catalog.RevocationOptions) (body claim.Body, change MembershipChange, err error) {
	if err := p.prepareRevocation(ctx); err != nil {
		return body, change, err
	}
	options.TrustedPurges = p.purges.ListTrustedPurges(options.Device, options.Since)
	if body, err = p.catalog.BuildRevocation(options, p.Now()); err != nil {
		return body, change, err
	}
	effect := p.catalog.PreviewRevocation(body)
	change = p.describeEffect(options.Device, effect)
	change.PartlyRevoked = slices.DeleteFunc(effect.PartlyRevoked, func(device catalog.Device) bool {
		return device.ID != options.Device && !p.catalog.IsMember(device.ID)
	})
	return body, change, nil
}

// prepareRevocation disregards a refusal while this device has a link. A refusal is not signed, so any device could
// otherwise prevent its own revocation.
func (p *Peer) prepareRevocation(ctx context.Context) error {
	if err := p.checkNotRevoked(); err != nil && (p.Device().IsRevoked || len(p.listLinks()) == 0) {
		return err
	}
	return p.syncCatalog(ctx)
}

// RecoverMesh publishes a recovery statement against a stolen device and makes this device an
// administrator. A dry run only returns the effect.
func (p *Peer) RecoverMesh(ctx context.Context, recoveryKey ed25519.PrivateKey, options catalog.RecoveryOptions, isDryRun bool) (MembershipChange, error) {
	if err := p.checkRecoveryKey(recoveryKey); err != nil {
		return MembershipChange{}, err
	}
	if err := p.syncCatalog(ctx); err != nil {
		return MembershipChange{}, err
	}
	hasCurrentAnswer, err := p.fetchEarlierClaims(ctx, recoveryKey, options)
	if err != nil {
		return MembershipChange{}, err
	}
	options.TrustedPurges = p.purges.ListTrustedPurges(options.Device, options.Since)
	body, effect, err := p.catalog.BuildRecovery(options, p.Now())
	if err != nil {
		return MembershipChange{}, err
	}
	change := p.describeEffect(options.Device, effect)
	change.MayLackRevocations = !hasCurrentAnswer && (p.IsRevoked() || !p.replication.HasReadyNeighbor(p.catalog.ProjectID()))
	if isDryRun {
		return change, nil
	}
	if change.Claim, err = p.commitWithRecoveryKey(ctx, recoveryKey, body); err != nil {
		return MembershipChange{}, err
	}
	p.logFailure("save "+recoveriesFileName, p.saveRecoveryRecord(options))
	if _, err := p.PromoteDevice(ctx, recoveryKey); err != nil {
		return change, fmt.Errorf("recovery statement %s is published, but: %w", change.Claim, err)
	}
	return change, nil
}

// PromoteDevice makes this device an administrator by the authority of the recovery key, and returns
// the ref of the admission.
func (p *Peer) PromoteDevice(ctx context.Context, recoveryKey ed25519.PrivateKey) (blob.Ref, error) {
	if err := p.checkRecoveryKey(recoveryKey); err != nil {
		return blob.Ref{}, err
	}
	ref, err := p.commitWithRecoveryKey(ctx, recoveryKey, p.catalog.BuildPromotion(p.Now()))
	if err == nil && p.Device().IsRevoked {
		err = errcode.Conflict.Errorf("the promotion is recorded, but this device (%q) stays revoked until a recovery names the device that revoked it", p.DeviceName())
	}
	return ref, err
}

func (p *Peer) checkRecoveryKey(recoveryKey ed25519.PrivateKey) error {
	if claim.GetDeviceID(recoveryKey) != p.catalog.Mesh().RecoveryKey {
		return errcode.Invalid.Errorf("the key is not the recovery key of mesh %s", p.catalog.MeshID())
	}
	return nil
}

func (p *Peer) commitWithRecoveryKey(ctx context.Context, recoveryKey ed25519.PrivateKey, body claim.Body) (blob.Ref, error) {
	signed, err := claim.SignBodies(recoveryKey, body)
	if err != nil {
		return blob.Ref{}, err
	}
	if err := p.replica.ImportClaims(ctx, signed); err != nil {
		return blob.Ref{}, err
	}
	return signed[0].Ref, p.saveCredentials()
}

// syncCatalog fetches the catalog claims that the reachable neighbors have. It succeeds offline.
func (p *Peer) syncCatalog(ctx context.Context) error {
	if err := p.replication.WaitUntilReady(ctx, p.catalog.ProjectID()); err != nil {
		return fmt.Errorf("the list of devices may be incomplete: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	if err := p.replication.SyncProject(ctx, p.catalog.ProjectID()); err != nil {
		p.logger.Warn("continuing with the local catalog", "error", err)
	}
	return nil
}

func (p *Peer) describeEffect(target claim.DeviceID, effect catalog.Effect) MembershipChange {
	change := MembershipChange{Target: target, Purges: effect.Purges, CopyCounts: effect.CopyCounts}
	wasRevoked := make(map[claim.DeviceID]bool, len(effect.PreviousDevices))
	for _, device := range effect.PreviousDevices {
		wasRevoked[device.ID] = device.IsRevoked
	}
	for _, device := range effect.Devices {
		switch {
		case device.IsRevoked && wasRevoked[device.ID]:
			change.StillRevoked = append(change.StillRevoked, device)
		case device.IsRevoked:
			change.Revoked = append(change.Revoked, device)
		case wasRevoked[device.ID]:
			change.Reinstated = append(change.Reinstated, device)
		case device.Issuer == target:
			change.Retained = append(change.Retained, device)
		}
	}
	change.CanceledInvites = p.listCanceledInvites(change.Revoked, "")
	return change
}
