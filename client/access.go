package client

import (
	"context"
	"net/http"

	"github.com/permanode-mesh/pmesh/apitype"
)

// CreatePrivateProjects creates projects to which only this device's member has access, and keeps them.
// It needs an administrator.
func (c *Client) CreatePrivateProjects(ctx context.Context, names ...string) (apitype.Mutation, error) {
	return sendJSON[apitype.Mutation](ctx, c, http.MethodPost, "/v1/projects", apitype.CreateProjectsRequest{Names: names, Private: true})
}

// GetAccess returns who has access to a project, and which devices subscribe to it.
func (c *Client) GetAccess(ctx context.Context, project string) (apitype.ProjectAccess, error) {
	return getJSON[apitype.ProjectAccess](ctx, c, "/v1/access/"+project, nil)
}

// ChangeAccess makes a project private or open, or sets a member's role in it. It needs an administrator.
func (c *Client) ChangeAccess(ctx context.Context, project string, request apitype.AccessRequest) (apitype.AccessChange, error) {
	return sendJSON[apitype.AccessChange](ctx, c, http.MethodPost, "/v1/access/"+project, request)
}
