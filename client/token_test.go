package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestNewWithholdsTheTokenFromAnotherProgram(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" {
			t.Error("expected no Authorization header")
		}
		http.NotFound(writer, request)
	}))
	api := client.New(other.Listener.Addr().String(), "secret")
	defer api.Close()
	_, err := api.GetStatus(t.Context())
	other.Close()
	testutil.RequireErrorIs(t, client.ErrUnverifiedPeer, err)
}
