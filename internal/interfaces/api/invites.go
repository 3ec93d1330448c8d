package api

import (
	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

func (s *Server) listInvites(*call) (apitype.InviteList, error) {
	list := apitype.InviteList{Invites: []apitype.OpenInvite{}}
	for _, invite := range s.peer.ListOpenInvites() {
		list.Invites = append(list.Invites, describeInvite(invite))
	}
	return list, nil
}

func (s *Server) cancelInvite(call *call) (apitype.OpenInvite, error) {
	invite, err := s.peer.CancelInvite(call.operand)
	return describeInvite(invite), err
}

func describeInvite(invite peer.Invite) apitype.OpenInvite {
	return apitype.OpenInvite{
		ID: invite.ID.String(), Member: invite.MemberName, Admin: invite.IsAdministrator, Guest: invite.IsGuest,
		Uses: invite.UseCount, Used: invite.UsedCount, ExpiresAt: invite.ExpiryTime,
	}
}
