package client

import (
	"context"
	"net/http"

	"github.com/permanode-mesh/pmesh/apitype"
)

// ListDisks returns the disks that were added to the peer.
func (c *Client) ListDisks(ctx context.Context) (apitype.DiskList, error) {
	return callRoute[apitype.DiskList](ctx, c, http.MethodGet, "/v1/disks", nil, nil)
}

// AddDisk makes the peer store its bulk packs below the absolute path too.
func (c *Client) AddDisk(ctx context.Context, path string) (apitype.Disk, error) {
	return sendJSON[apitype.Disk](ctx, c, http.MethodPost, "/v1/disks", apitype.AddDiskRequest{Path: path})
}

// RemoveDisk starts to move the packs of a disk to the others. ListDisks omits the disk once that has finished.
func (c *Client) RemoveDisk(ctx context.Context, request apitype.RemoveDiskRequest) (apitype.Disk, error) {
	return sendJSON[apitype.Disk](ctx, c, http.MethodPost, "/v1/disks/remove", request)
}
