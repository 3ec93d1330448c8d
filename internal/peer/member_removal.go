package peer

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
)

// RemoveMember revokes the devices of a member, which also cancels the invites for that member on every issuer.
// A dry run only returns the effect.
func (p *Peer) RemoveMember(ctx context.Context, memberName string, isDryRun bool) (change MembershipChange, err error) {
	if memberName, err = catalog.NormalizeName("member", memberName); err != nil {
		return change, err
	}
	if err := p.prepareRevocation(ctx); err != nil {
		return change, err
	}
	p.admissionMutex.Lock()
	defer p.admissionMutex.Unlock()
	removal, err := p.catalog.BuildMemberRemoval(memberName, p.Now())
	if err != nil {
		return change, err
	}
	change = MembershipChange{Revoked: removal.Devices, CanceledInvites: p.listCanceledInvites(removal.Devices, memberName)}
	change.MayLackProjects = !p.replication.HasReadyNeighbor(p.catalog.ProjectID()) && slices.ContainsFunc(p.catalog.ListDevices(), func(device catalog.Device) bool {
		return !device.IsRevoked && device.ID != p.DeviceID() && device.MemberName != memberName
	})
	if !isDryRun {
		change.Claim, err = p.commitOwnClaims(ctx, removal.Bodies...)
	}
	return change, err
}
