package launcher

import (
	"context"
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
)

// CreateMemberInvite returns an invite of the first peer that admits the first device of a new member.
func (c *Cluster) CreateMemberInvite(ctx context.Context, member int) (string, error) {
	invite, err := c.Peers()[0].Client().CreateInvite(ctx, apitype.InviteRequest{Member: FormatMemberName(member)})
	if err != nil {
		return "", fmt.Errorf("create the invite of member %d: %w", member, err)
	}
	return invite.Invite, nil
}

// FormatMemberName returns the name of a member other than the founder's.
func FormatMemberName(member int) string { return fmt.Sprint("member-", member) }

// addMember admits the first of specs as a new member, and that peer admits the others.
func (c *Cluster) addMember(ctx context.Context, specs []PeerSpec) error {
	invite, err := c.CreateMemberInvite(ctx, specs[0].Member)
	if err != nil {
		return err
	}
	first, err := c.AddInvitedPeers(ctx, invite, specs[0])
	if err != nil || len(specs) == 1 {
		return err
	}
	if invite, err = first[0].createInvite(ctx, len(specs)-1); err != nil {
		return err
	}
	_, err = c.AddInvitedPeers(ctx, invite, specs[1:]...)
	return err
}

// groupByMember keeps the order of specs, and of the members' first peers.
func groupByMember(specs []PeerSpec) (groups [][]PeerSpec) {
	for _, spec := range specs {
		index := slices.IndexFunc(groups, func(group []PeerSpec) bool { return group[0].Member == spec.Member })
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], spec)
	}
	return groups
}
