package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestNewWithholdsTheTokenFromAnotherProgram(t *testing.T) {
	var verdict error
	other := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" {
			verdict = errors.New("expected no Authorization header")
		}
		http.NotFound(writer, request)
	}))
	api := client.New(other.Listener.Addr().String(), "secret")
	defer api.Close()
	_, err := api.GetStatus(t.Context())
	other.Close()
	testutil.RequireIdentical(t, "the request failed", true, err != nil)
	testutil.ExpectFailure(t, verdict)
}
