package client

import (
	"context"
	"net/http"

	"github.com/permanode-mesh/pmesh/apitype"
)

// ListDevices returns every device that was ever admitted, ordered by member and name.
func (c *Client) ListDevices(ctx context.Context) ([]apitype.Device, error) {
	list, err := getJSON[apitype.DeviceList](ctx, c, "/v1/devices", nil)
	return list.Devices, err
}

// RevokeDevice ends a device's membership.
func (c *Client) RevokeDevice(ctx context.Context, request apitype.RevokeRequest) (apitype.MembershipChange, error) {
	return sendJSON[apitype.MembershipChange](ctx, c, http.MethodPost, "/v1/revoke", request)
}

// RecoverMesh voids what a stolen device did to the membership, and makes the peer an administrator.
func (c *Client) RecoverMesh(ctx context.Context, request apitype.RecoverRequest) (apitype.MembershipChange, error) {
	return sendJSON[apitype.MembershipChange](ctx, c, http.MethodPost, "/v1/recover", request)
}

// CreateInvite returns the secret that "pmesh join" takes.
func (c *Client) CreateInvite(ctx context.Context, request apitype.InviteRequest) (apitype.Invite, error) {
	return sendJSON[apitype.Invite](ctx, c, http.MethodPost, "/v1/invites", request)
}

// ListInvites returns the peer's invites that are neither expired nor used up, in order of expiry.
func (c *Client) ListInvites(ctx context.Context) ([]apitype.OpenInvite, error) {
	list, err := getJSON[apitype.InviteList](ctx, c, "/v1/invites", nil)
	return list.Invites, err
}

// CancelInvite ends an invite that the peer issued. The devices that it admitted stay members.
func (c *Client) CancelInvite(ctx context.Context, id string) (apitype.OpenInvite, error) {
	return callRoute[apitype.OpenInvite](ctx, c, http.MethodDelete, "/v1/invites/"+id, nil, nil)
}

// GetDeviceProgress asks another device, by name or id, whether it is up to date in each of its projects.
func (c *Client) GetDeviceProgress(ctx context.Context, device string) (apitype.DeviceProgress, error) {
	return getJSON[apitype.DeviceProgress](ctx, c, "/v1/devices/"+device, nil)
}
