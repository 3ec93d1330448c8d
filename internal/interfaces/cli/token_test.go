package cli_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/cli"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestTokenIsNotSentToAnotherProgramOnTheAPIPort(t *testing.T) {
	runner := startRunners(t, 1)[0]
	for name, handler := range map[string]http.Handler{
		"web server":      http.NotFoundHandler(),
		"empty proof":     http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, `{"proof":""}`) }),
		"proxy of a peer": httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: runner.server.Address()}),
	} {
		other := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if dump, _ := httputil.DumpRequest(request, true); strings.Contains(string(dump), runner.server.Token) || strings.Contains(string(dump), "secret") {
				t.Errorf("%s: expected neither the token nor the request, actual %s %s", name, request.Method, request.URL.Path)
			}
			handler.ServeHTTP(writer, request)
		}))
		defer other.Close()
		testutil.RequireNoError(t, config.RecordAPIAddress(runner.directory, other.Listener.Addr().String()))
		runner.requireFailure(1, "another program", "status")
		runner.requireFailure(1, "another program", "put", "-", "film/secret")
	}
}

func TestServeRotatesLargeServiceLog(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "service.log")
	testutil.RequireNoError(t, os.WriteFile(path, make([]byte, 9<<20), 0o600))
	// The directory holds no peer, so serve fails as in each restart of a service that cannot start.
	cli.Run(t.Context(), []string{"serve", "--dir", directory}, cli.Streams{Stdout: io.Discard, Stderr: io.Discard})
	info, err := os.Stat(path)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, info.Size())
}
