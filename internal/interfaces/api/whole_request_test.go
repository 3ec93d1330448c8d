package api_test

import (
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRepeatedKeysAreRefused(t *testing.T) {
	server := startPeer(t)
	server.WriteFile("film/clip", "")
	for _, body := range []string{`{"add_tags":["a"],"add_tags":["b"]}`, `{"add_tags":["a"],"ADD_tags":["b"]}`, `{"attributes":{"a":"1","a":"2"}}`} {
		sendRaw(t, server, "PATCH /v1/entries/film/clip", body).requireError(400, "invalid", "repeats the key")
	}
	sendRaw(t, server, "PATCH /v1/entries/film/clip", `{"attributes":{"a":"1","A":"1"},"add_tags":["a","a"]}`).requireClaim()
}

func TestNamesThatAreNotUnicodeAreRefusedInJSON(t *testing.T) {
	server := startPeer(t)
	server.WriteFile("film/clip", "")
	_, err := server.Move(t.Context(), "film/clip", "film/caf\\\xe9")
	testutil.RequireErrorIs(t, errcode.Invalid, err)
	_, err = server.DeclareUpload(t.Context(), apitype.UploadDeclaration{Path: "film/caf\xe9", Source: "card", Placeholder: true})
	testutil.RequireErrorIs(t, errcode.Invalid, err)
	for _, tag := range []string{`\ud800`, `\uDCE9`, `\\\ud83cx`, `\ud83c\ud83c\udfac`} {
		sendRaw(t, server, "PATCH /v1/entries/film/clip", `{"add_tags":["`+tag+`"]}`).requireError(400, "invalid", "UTF-8")
	}
	sendRaw(t, server, "PATCH /v1/entries/film/clip", `{"add_tags":["\ud83c\uDFAC\ud7a3\\ud800\ufffd"]}`).requireClaim()
	_, err = server.Move(t.Context(), "film/clip", "film/\ufffd\\ufffd")
	testutil.RequireNoError(t, err)
}

func TestZeroIDDisablesNoPrecondition(t *testing.T) {
	server, zeroID := startPeer(t), strings.Repeat("0", 64)
	server.WriteFile("film/clip", "saved")
	for _, request := range []string{"DELETE ?base", "DELETE ?permanode", "DELETE ?fingerprint", "PUT ?base", "GET ?version"} {
		sendRaw(t, server, strings.Replace(request, "?", "/v1/files/film/clip?", 1)+"="+zeroID, "").requireError(400, "invalid", "zeros")
	}
	for _, field := range []string{"base", "permanode"} {
		sendRaw(t, server, "POST /v1/move", `{"source":"film/clip","destination":"film/moved","`+field+`":"`+zeroID+`"}`).requireError(400, "invalid", "zeros")
	}
	testutil.RequireEqual(t, "saved", server.ReadFile("film/clip"))
	sendRaw(t, server, "PATCH /v1/entries/film", `{"add_tags":["a"],"permanode":"`+zeroID+`"}`).requireClaim()
}

func TestRepeatedAttributeOfASearchIsRefused(t *testing.T) {
	sendRaw(t, startPeer(t), "GET /v1/find/film?attribute=state=rejected&attribute=state", "").requireError(400, "invalid", "more than once")
}

func TestListingFailsIfAnotherDirectoryTakesThePath(t *testing.T) {
	server := startPeer(t)
	server.ImportFiles("film/day1", "a", "", "b", "")
	var lastErr error
	for entry, err := range server.ListEntries(t.Context(), "film/day1", client.ListOptions{Limit: 1}) {
		if lastErr = err; entry.Name == "a" {
			_, err := server.Move(t.Context(), "film/day1", "film/old")
			testutil.RequireNoError(t, err)
			server.WriteFile("film/day1/c", "")
		}
	}
	testutil.RequireErrorIs(t, errcode.Conflict, lastErr)
}
