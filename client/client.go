// Package client is the Go client of a peer's HTTP API.
//
// A remote path is PROJECT/PATH. An error that the peer reported is an *apitype.Error. After any other
// error, such as a lost connection, a mutation may or may not have been saved. No mutation is retried.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
)

const (
	maxIdleConnections    = 32
	idleConnectionTimeout = 30 * time.Second
	maxErrorSize          = 1 << 20
)

// Client calls one peer. It is safe for concurrent use.
type Client struct {
	address string
	token   string
	// directory is the argument of Open, or "".
	directory string
	// requiresDirectConnection refuses the proof of another connection than the client's own.
	requiresDirectConnection bool
	transport                *http.Transport
}

// New returns a client of the API at address, which is HOST:PORT. token is the contents of api.token.
// Like Open, it sends the token only after a proof. Unlike Open, it accepts a proof that a tunnel or a proxy has forwarded.
func New(address, token string) *Client {
	c := &Client{
		address: address,
		token:   strings.TrimSpace(token),
		transport: &http.Transport{
			DialContext:         dialUploadConn,
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     idleConnectionTimeout,
			DisableCompression:  true,
		},
	}
	if c.token != "" {
		c.transport.DialContext = c.dialVerifiedConn
	}
	return c
}

// Address returns the HOST:PORT of the API.
func (c *Client) Address() string { return c.address }

// Close closes the idle connections. The client stays usable.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// newRequest builds a request. route is not yet escaped, so it may contain any character.
func (c *Client) newRequest(ctx context.Context, method, route string, query url.Values, body io.Reader) (*http.Request, error) {
	target := url.URL{Scheme: "http", Host: c.address, Path: route, RawQuery: query.Encode()}
	request, err := http.NewRequestWithContext(ctx, method, target.String(), body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	return request, nil
}

// sendRequest returns a response with a 2xx status, whose body the caller closes.
func (c *Client) sendRequest(request *http.Request) (*http.Response, error) {
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("request to the peer at %s: %w", c.address, err)
	}
	reportForwarding(request.Context(), response)
	if response.StatusCode/100 == 2 || response.StatusCode == http.StatusSwitchingProtocols {
		return response, nil
	}
	defer response.Body.Close()
	apiError, err := decodeJSON[apitype.Error](io.LimitReader(response.Body, maxErrorSize))
	if err != nil || apiError.Code == "" {
		return nil, fmt.Errorf("the server at %s answered with HTTP status %d and no API error", c.address, response.StatusCode)
	}
	return nil, &apiError
}

// openStream sends a request and returns the response body, which the caller closes.
func (c *Client) openStream(ctx context.Context, method, route string, query url.Values, body io.Reader) (io.ReadCloser, error) {
	request, err := c.newRequest(ctx, method, route, query, body)
	if err != nil {
		return nil, err
	}
	response, err := c.sendRequest(request)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// decodeJSON reads to the end of the body, so that the connection is reused.
func decodeJSON[Response any](body io.Reader) (response Response, err error) {
	data, err := io.ReadAll(body)
	if err == nil {
		err = json.Unmarshal(data, &response)
	}
	if err != nil {
		return response, fmt.Errorf("read the peer's response: %w", err)
	}
	return response, nil
}

// callRoute sends body, which may be nil, and decodes the JSON response.
func callRoute[Response any](ctx context.Context, c *Client, method, route string, query url.Values, body io.Reader) (response Response, err error) {
	request, err := c.newRequest(ctx, method, route, query, body)
	if err != nil {
		return response, err
	}
	return receiveJSON[Response](c, request)
}

// receiveJSON sends request and decodes the JSON response.
func receiveJSON[Response any](c *Client, request *http.Request) (decoded Response, err error) {
	response, err := c.sendRequest(request)
	if err != nil {
		return decoded, err
	}
	defer response.Body.Close()
	return decodeJSON[Response](response.Body)
}

// getJSON sends a GET request and decodes the JSON response.
func getJSON[Response any](ctx context.Context, c *Client, route string, query url.Values) (Response, error) {
	return callRoute[Response](ctx, c, http.MethodGet, route, query, nil)
}

// sendJSON sends request as JSON and decodes the JSON response. It refuses a string that is not valid UTF-8.
func sendJSON[Response, Request any](ctx context.Context, c *Client, method, route string, request Request) (response Response, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	// json.Marshal writes this escape for an invalid byte, and a real U+FFFD unescaped.
	if bytes.Contains(bytes.ReplaceAll(body, []byte(`\\`), nil), []byte(`\ufffd`)) {
		return response, apitype.CodeInvalid.Errorf("the request to %s has a string that is not valid UTF-8", route)
	}
	return callRoute[Response](ctx, c, method, route, nil, bytes.NewReader(body))
}

// setOption adds a query parameter unless value is the zero value.
func setOption[Value comparable](query url.Values, name string, value Value) {
	var zero Value
	if value != zero {
		query.Set(name, fmt.Sprint(value))
	}
}

// setTimeOption adds a query parameter unless value is the zero time.
func setTimeOption(query url.Values, name string, value time.Time) {
	if !value.IsZero() {
		query.Set(name, value.UTC().Format(time.RFC3339Nano))
	}
}
