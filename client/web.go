package client

import (
	"context"
	"net/http"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
)

// CreateSignInLink returns a URL of the web page that signs in one browser, within five minutes.
func (c *Client) CreateSignInLink(ctx context.Context) (apitype.WebLink, error) {
	response, err := callRoute[apitype.WebTicket](ctx, c, http.MethodPost, "/v1/web/tickets", nil, nil)
	if err != nil {
		return apitype.WebLink{}, err
	}
	address, err := config.ReplaceUnspecifiedHost(c.address) // Browsers refuse 0.0.0.0.
	return apitype.WebLink{URL: "http://" + address + "/#ticket=" + response.Ticket}, err
}
