package api_test

import (
	"testing"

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
