package client

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/permanode-mesh/pmesh/apitype"
)

// OpenDrive returns a connection to the peer's drive, which the caller closes. Its protocol is private to one release.
func (c *Client) OpenDrive(ctx context.Context) (io.ReadWriteCloser, error) {
	request, err := c.newRequest(ctx, http.MethodPost, "/v1/drive", nil, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", apitype.DriveProtocol)
	response, err := c.sendRequest(request)
	if err != nil {
		return nil, err
	}
	connection, isUpgraded := response.Body.(io.ReadWriteCloser)
	if !isUpgraded {
		response.Body.Close()
		return nil, fmt.Errorf("the server at %s answered with HTTP status %d instead of changing the protocol", c.address, response.StatusCode)
	}
	return connection, nil
}

// GetMount returns the state of the writable drive.
func (c *Client) GetMount(ctx context.Context) (apitype.Mount, error) {
	return getJSON[apitype.Mount](ctx, c, "/v1/mount", nil)
}

// SetMount makes the peer keep the drive mounted on mountPoint, also after restarts. An empty mountPoint unmounts it.
func (c *Client) SetMount(ctx context.Context, mountPoint string) (apitype.Mount, error) {
	return sendJSON[apitype.Mount](ctx, c, http.MethodPut, "/v1/mount", apitype.MountRequest{MountPoint: mountPoint})
}
