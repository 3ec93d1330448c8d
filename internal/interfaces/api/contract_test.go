package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEveryRouteRefusesWhatItWouldIgnore(t *testing.T) {
	server := startPeer(t)
	server.WriteFile("film/a", "content")
	for _, route := range api.ListRouteContracts() {
		target := route.Pattern
		if strings.HasSuffix(target, "/") {
			target += "film/a"
		}
		requestLine := route.Method + " " + target
		t.Log(requestLine)
		sendRaw(t, server, requestLine+"?bsae=1", "").requireError(400, "invalid", `\"bsae\" is unknown`)
		for _, name := range route.Parameters {
			sendRaw(t, server, requestLine+"?"+name+"=1&"+name+"=1", "").requireError(400, "invalid", name+" is given 2 times")
		}
		for _, name := range slices.Concat(route.Parameters, route.RepeatableParameters) {
			sendRaw(t, server, requestLine+"?"+name+"=", "").requireError(400, "invalid", name+" is empty")
		}
		if !route.ReadsBody {
			sendRaw(t, server, requestLine, `{"base":"1"}`).requireError(400, "invalid", "takes no request body")
		}
		encoded := sendRaw(t, server, requestLine, "", "Content-Encoding: gzip")
		encoded.requireError(415, "invalid", "Content-Encoding")
		testutil.RequireEqual(t, "identity", encoded.header.Get("Accept-Encoding"))
		sendRaw(t, server, requestLine, "", "If-Match: unquoted").requireError(400, "invalid", "double quotes")
		testutil.RequireContains(t, sendRaw(t, server, "TRACE "+target, "").requireStatus(405).header.Get("Allow"), route.Method)
		if route.Method == http.MethodGet {
			testutil.RequireEqual(t, "", sendRaw(t, server, "HEAD "+target+"?bsae=1", "").requireStatus(400).body)
			continue
		}
		sendRaw(t, server, requestLine+"?signature=1", "").requireError(400, "invalid", "signature")
		for _, name := range []string{"Content-Range", "Range", "If-Range", "If-Modified-Since"} {
			sendRaw(t, server, requestLine, "", name+": bytes 0-1/7").requireError(400, "invalid", name)
		}
		sendRaw(t, server, requestLine, "{}", `If-Match: "stale"`).requireError(412, "invalid", "If-Match")
		expectedStatus := map[bool]int{true: 412, false: 400}[route.ChecksPreconditions]
		sendRaw(t, server, requestLine, "{}", "If-None-Match: *").requireError(expectedStatus, "invalid", "If-None-Match")
		sendRaw(t, server, requestLine, "{}", "If-Unmodified-Since: "+pastDate).requireError(expectedStatus, "invalid", "If-Unmodified-Since")
	}
	sendRaw(t, server, "GET /v1/projects/film", "").requireStatus(200, `"claim_count":1,`)
}
