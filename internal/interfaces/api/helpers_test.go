package api_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// rawResponse is a response as a script without the Go client sees it.
type rawResponse struct {
	t      *testing.T
	status int
	header http.Header
	body   string
}

// startPeer marks the test as parallel and starts a mesh of one peer.
func startPeer(t *testing.T) *apitest.Server {
	t.Parallel()
	return apitest.StartMesh(t, 1)[0]
}

// sendRaw sends "METHOD TARGET" with the token and headers of the form "Name: value". It follows no redirect.
func sendRaw(t *testing.T, server *apitest.Server, requestLine, body string, headers ...string) rawResponse {
	t.Helper()
	method, target, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+server.Address()+target, strings.NewReader(body))
	testutil.RequireNoError(t, err)
	for _, header := range append([]string{"Authorization: Bearer " + server.Token}, headers...) {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return rawResponse{t: t, status: response.StatusCode, header: response.Header, body: string(data)}
}

// sendHeaders opens a connection and sends a request up to its body.
func sendHeaders(t *testing.T, server *apitest.Server, requestLine, header string) *net.TCPConn {
	t.Helper()
	connection, err := net.Dial("tcp", server.Address())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n", requestLine, server.Address(), server.Token, header)
	testutil.RequireNoError(t, err)
	return connection.(*net.TCPConn)
}

func (r rawResponse) requireStatus(expectedStatus int, expectedSubstrings ...string) rawResponse {
	r.t.Helper()
	if r.status != expectedStatus {
		r.t.Fatalf("expected status %d, actual %d with %.500q", expectedStatus, r.status, r.body)
	}
	testutil.RequireContains(r.t, r.body, expectedSubstrings...)
	return r
}

func (r rawResponse) requireError(expectedStatus int, expectedCode, expectedMessage string) {
	r.t.Helper()
	r.requireStatus(expectedStatus, `"code":"`+expectedCode+`"`, `"message":`, expectedMessage)
	testutil.RequireEqual(r.t, "application/json", r.header.Get("Content-Type"))
}

// requireClaim checks the response to a mutation and returns its claim.
func (r rawResponse) requireClaim() string {
	r.t.Helper()
	var mutation apitype.Mutation
	testutil.RequireNoError(r.t, json.Unmarshal([]byte(r.requireStatus(200, `"claim":`).body), &mutation))
	testutil.RequireEqual(r.t, 64, len(mutation.Claim))
	return mutation.Claim
}
