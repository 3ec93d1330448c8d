package peer

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// RemoveMember revokes the devices of a member, which also cancels the invites for that member on every issuer.
// A dry run only returns the effect.
func (p *Peer) RemoveMember(ctx context.Context, memberName string, isDryRun bool) (MembershipChange, error) {
	return p.removeMemberIf(ctx, memberName, func(MembershipChange) bool { return !isDryRun })
}

// maxRemovalCheckCount bounds the checks of one removal.
const maxRemovalCheckCount = 3

// RemoveMemberAfterCheck is RemoveMember unless check, which gets the result of a dry run, fails. If the member gains a
// device or a subscription meanwhile, the check is repeated.
func (p *Peer) RemoveMemberAfterCheck(ctx context.Context, memberName string, check func(MembershipChange) error) (MembershipChange, error) {
	type subscription struct {
		device  claim.DeviceID
		project claim.ProjectID
	}
	isChecked := map[subscription]bool{}
	for checkCount := 0; ; checkCount++ {
		previousCount := len(isChecked)
		change, err := p.removeMemberIf(ctx, memberName, func(change MembershipChange) bool {
			projects := p.catalog.ListProjects()
			for _, device := range change.Revoked {
				isChecked[subscription{device.ID, p.catalog.ProjectID()}] = true
				for _, project := range projects {
					if p.catalog.GetMode(device.ID, project.ID) != catalog.ModeNone {
						isChecked[subscription{device.ID, project.ID}] = true
					}
				}
			}
			return len(isChecked) == previousCount
		})
		if err != nil || len(isChecked) == previousCount {
			return change, err
		}
		if checkCount == maxRemovalCheckCount {
			return change, errcode.Conflict.Errorf("nothing was changed: member %q has added devices or projects during each of %d checks", memberName, checkCount)
		}
		if err := check(change); err != nil {
			return change, err
		}
	}
}

// removeMemberIf syncs the catalog, and commits the removal if isAccepted returns true for its effect.
func (p *Peer) removeMemberIf(ctx context.Context, memberName string, isAccepted func(MembershipChange) bool) (change MembershipChange, err error) {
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
	if isAccepted(change) {
		change.Claim, err = p.commitOwnClaims(ctx, removal.Bodies...)
	}
	return change, err
}
