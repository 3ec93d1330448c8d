package client

import (
	"context"
	"net/http"

	"github.com/permanode-mesh/pmesh/apitype"
)

// Purge lists all versions at or below a path, and purges them if request.Confirm is set. That needs an administrator's device.
func (c *Client) Purge(ctx context.Context, request apitype.PurgeRequest) (apitype.PurgePlan, error) {
	return sendJSON[apitype.PurgePlan](ctx, c, http.MethodPost, "/v1/purge", request)
}

// Prune is Purge for the replaced and deleted versions that the rules of request do not keep.
func (c *Client) Prune(ctx context.Context, request apitype.PruneRequest) (apitype.PurgePlan, error) {
	return sendJSON[apitype.PurgePlan](ctx, c, http.MethodPost, "/v1/prune", request)
}

// ListPurges returns all purges and prunes, newest first, with their states on the subscribers.
func (c *Client) ListPurges(ctx context.Context) (apitype.PurgeList, error) {
	return getJSON[apitype.PurgeList](ctx, c, "/v1/purges", nil)
}

// CancelPurge cancels the purge whose id starts with idPrefix. The result says which devices have the cancel, and what they hold.
func (c *Client) CancelPurge(ctx context.Context, idPrefix string) (apitype.Purge, error) {
	return sendJSON[apitype.Purge](ctx, c, http.MethodPost, "/v1/purges/cancel", apitype.PurgeCancelRequest{ID: idPrefix})
}

// GetDiskUsage returns the sizes at or below remotePath, or those of the subscribed projects if it is empty.
func (c *Client) GetDiskUsage(ctx context.Context, remotePath string) (apitype.DiskUsage, error) {
	return getJSON[apitype.DiskUsage](ctx, c, "/v1/du/"+remotePath, nil)
}
