package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/permanode-mesh/pmesh/apitype"
)

// JoinPool makes the peer a host, or changes its capacity and its projects.
func (c *Client) JoinPool(ctx context.Context, request apitype.PoolJoinRequest) (apitype.PoolStatus, error) {
	return sendJSON[apitype.PoolStatus](ctx, c, http.MethodPost, "/v1/pool/join", request)
}

// LeavePool returns once other devices have taken over the peer's copies and their space is free. The peer goes on
// leaving after an error with the code "incomplete", and after the end of ctx.
func (c *Client) LeavePool(ctx context.Context, request apitype.PoolLeaveRequest) (apitype.PoolStatus, error) {
	return sendJSON[apitype.PoolStatus](ctx, c, http.MethodPost, "/v1/pool/leave", request)
}

// GetPoolStatus returns the capacity, use and last contact of each host.
func (c *Client) GetPoolStatus(ctx context.Context) (apitype.PoolStatus, error) {
	return getJSON[apitype.PoolStatus](ctx, c, "/v1/pool", nil)
}

// SetProjectCopies sets a project's number of copies in the pool. The peer must be an administrator.
func (c *Client) SetProjectCopies(ctx context.Context, name string, copyCount int) (apitype.Mutation, error) {
	return sendJSON[apitype.Mutation](ctx, c, http.MethodPatch, "/v1/projects/"+name, apitype.ProjectSettingsRequest{Copies: &copyCount})
}

// GetHealth returns what is short of copies in the mesh.
func (c *Client) GetHealth(ctx context.Context, request apitype.HealthRequest) (apitype.Health, error) {
	return getJSON[apitype.Health](ctx, c, "/v1/health", url.Values{"project": request.Projects, "without": request.Without})
}

// RemoveMember revokes all devices of a member.
func (c *Client) RemoveMember(ctx context.Context, request apitype.MemberRemovalRequest) (apitype.MemberRemoval, error) {
	return sendJSON[apitype.MemberRemoval](ctx, c, http.MethodPost, "/v1/members/remove", request)
}
