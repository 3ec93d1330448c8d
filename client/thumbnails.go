package client

import (
	"context"

	"github.com/permanode-mesh/pmesh/apitype"
)

// GetThumbnail returns a small picture and the properties of a clip or image. It fetches no content.
func (c *Client) GetThumbnail(ctx context.Context, remotePath string) (apitype.Thumbnail, error) {
	return getJSON[apitype.Thumbnail](ctx, c, "/v1/thumbnails/"+remotePath, nil)
}
