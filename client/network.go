package client

import (
	"context"
	"net/http"

	"github.com/permanode-mesh/pmesh/apitype"
)

// ListPeers returns the open links and the neighbors that cannot be reached.
func (c *Client) ListPeers(ctx context.Context) (apitype.PeerList, error) {
	return getJSON[apitype.PeerList](ctx, c, "/v1/peers", nil)
}

// Connect dials address, a HOST:PORT. If a member answers, all devices learn that address.
func (c *Client) Connect(ctx context.Context, address string) (apitype.Link, error) {
	return sendJSON[apitype.Link](ctx, c, http.MethodPost, "/v1/connect", apitype.ConnectRequest{Address: address})
}

// GetNetworkSettings returns the rate limits and whether syncing is paused.
func (c *Client) GetNetworkSettings(ctx context.Context) (apitype.NetworkSettings, error) {
	return getJSON[apitype.NetworkSettings](ctx, c, "/v1/network", nil)
}

// UpdateNetworkSettings applies a change at once, saves it, and returns all settings.
func (c *Client) UpdateNetworkSettings(ctx context.Context, update apitype.NetworkUpdate) (apitype.NetworkSettings, error) {
	return sendJSON[apitype.NetworkSettings](ctx, c, http.MethodPatch, "/v1/network", update)
}
