package api_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
)

func TestSessionCannotExtendItself(t *testing.T) {
	server := startPeer(t)
	session := "Authorization: Bearer " + decodeResponse[apitype.WebSession](sendRaw(t, server, "POST /v1/web/sessions", "")).Session
	sendRaw(t, server, "GET /v1/status", "", session).requireStatus(200)
	sendRaw(t, server, "POST /v1/web/sessions", "", session).requireStatus(401)
	sendRaw(t, server, "POST /v1/web/tickets", "", session).requireStatus(401)
}
