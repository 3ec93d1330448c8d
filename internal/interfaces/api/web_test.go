package api_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func decodeResponse[Response any](response rawResponse) (decoded Response) {
	response.t.Helper()
	testutil.RequireNoError(response.t, json.Unmarshal([]byte(response.requireStatus(200).body), &decoded))
	return decoded
}

func TestTicketCreatesOneSessionAndAuthorizesNothingElse(t *testing.T) {
	server := startPeer(t)
	ticket := "Authorization: Bearer " + decodeResponse[apitype.WebTicket](sendRaw(t, server, "POST /v1/web/tickets", "")).Ticket
	sendRaw(t, server, "GET /v1/status", "", ticket).requireStatus(401)
	sendRaw(t, server, "POST /v1/web/sessions", "", ticket, "Sec-Fetch-Site: same-site").requireStatus(401)
	session := "Authorization: Bearer " + decodeResponse[apitype.WebSession](sendRaw(t, server, "POST /v1/web/sessions", "", ticket)).Session
	sendRaw(t, server, "POST /v1/web/sessions", "", ticket).requireStatus(401)
	sendRaw(t, server, "POST /v1/web/sessions", "", "Authorization: Bearer").requireStatus(401)
	sendRaw(t, server, "GET /v1/status", "", session).requireStatus(200)
	sendRaw(t, server, "GET /v1/status", "", session, "Origin: http://127.0.0.1:1").requireStatus(401)
	sendRaw(t, server, "GET /debug/pprof/", "", session).requireStatus(401)
}

func TestSignedLinkAuthorizesOnlyItsOwnRead(t *testing.T) {
	const noToken = "Authorization: "
	server := startPeer(t)
	server.WriteFile("film/a", "content")
	link := decodeResponse[apitype.WebLink](sendRaw(t, server, "POST /v1/web/links", `{"url": "/v1/files/film/a?media_type=video/mp4"}`)).URL
	header := sendRaw(t, server, "GET "+link, "", noToken, "Range: bytes=3-").requireStatus(206, "tent").header
	testutil.RequireEqual(t, []string{"video/mp4", "attachment; filename=a"}, []string{header.Get("Content-Type"), header.Get("Content-Disposition")})
	for _, requestLine := range []string{"PUT " + link, "DELETE " + link, "GET " + link + "&previous=true", "GET " + strings.Replace(link, "/a?", "/b?", 1)} {
		sendRaw(t, server, requestLine, "", noToken).requireStatus(401)
	}
	sendRaw(t, server, "POST /v1/web/links", `{"url": "/v1/status"}`).requireError(400, "invalid", "field url")
	for _, mediaType := range []string{"text/html", "image", "image/png,text/html"} {
		sendRaw(t, server, "GET /v1/files/film/a?media_type="+mediaType, "").requireError(400, "invalid", "media_type")
	}
}

func TestPageNeedsNoTokenAndCannotBeFramed(t *testing.T) {
	response := sendRaw(t, startPeer(t), "GET /", "", "Authorization: ", "Sec-Fetch-Site: cross-site").requireStatus(200, "<!doctype html>")
	testutil.RequireContains(t, response.header.Get("Content-Security-Policy"), "default-src 'none'", "script-src 'self';", "frame-ancestors 'none'")
}
