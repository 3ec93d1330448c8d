package api_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFileResponsesHaveRangesValidatorsAndNoActiveContent(t *testing.T) {
	server := startPeer(t)
	content := "<html><script></script>" + apitest.GenerateContent(1, 100_000)
	entry := server.WriteFile("film/page.html", content)
	const requestLine = "GET /v1/files/film/page.html"
	response := sendRaw(t, server, requestLine, "").requireStatus(200)
	testutil.RequireEqual(t, content, response.body)
	entityTag := `"` + entry.Ref + `"`
	for name, expected := range map[string]string{
		"ETag": entityTag, "Pmesh-Claim": entry.Claim, "Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff",
		"Content-Disposition": "attachment; filename=page.html", "Content-Security-Policy": "default-src 'none'; sandbox",
	} {
		testutil.RequireEqual(t, expected, response.header.Get(name))
	}
	for byteRange, expected := range map[string]string{"0-0": content[:1], "5000-70000": content[5000:70001], "99000-": content[99000:], "-7": content[len(content)-7:]} {
		testutil.RequireEqual(t, expected, sendRaw(t, server, requestLine, "", "Range: bytes="+byteRange).requireStatus(206).body)
	}
	testutil.RequireEqual(t, content, sendRaw(t, server, requestLine, "", "Range: bytes=0-1,5-6").requireStatus(200).body)
	testutil.RequireEqual(t, content, sendRaw(t, server, requestLine, "", "Range: bytes=5-", `If-Range: "other"`).requireStatus(200).body)
	sendRaw(t, server, requestLine, "", "If-None-Match: "+entityTag).requireStatus(304)
	sendRaw(t, server, requestLine, "", `If-Match: "other"`).requireError(412, "invalid", entry.Ref)
	response = sendRaw(t, server, requestLine, "", "Range: bytes=200000-")
	response.requireError(416, "invalid", "")
	testutil.RequireEqual(t, fmt.Sprint("bytes */", len(content)), response.header.Get("Content-Range"))
	testutil.RequireEqual(t, fmt.Sprint(len(content)), sendRaw(t, server, "HEAD /v1/files/film/page.html", "").header.Get("Content-Length"))
}

func TestNamesMayHaveAnyCharacter(t *testing.T) {
	server := startPeer(t)
	for _, name := range []string{"100%", "%2F", "a?b=c", "#1", "a+b c", " space ", "semi;colon", `back\slash`, "new\r\nline", "...", "é日本🎬", `"quoted"`} {
		testutil.RequireEqual(t, name, server.WriteFile("film/"+name+"/"+name, name).Name)
		testutil.RequireEqual(t, name, server.ReadFile("film/"+name+"/"+name))
	}
	server.WriteFile("film/cafe\u0301", "")
	testutil.RequireEqual(t, "", server.ReadFile("film/caf\u00e9"))
}

func TestAbortedUploadSavesNothing(t *testing.T) {
	server := startPeer(t)
	server.WriteFile("film/a", "original")
	for header, body := range map[string]string{
		"Content-Length: 100": "short", "Content-Length: 4000000": strings.Repeat("x", 3_000_000), "Transfer-Encoding: chunked": "5\r\nshort\r\n",
	} {
		connection := sendHeaders(t, server, "PUT /v1/files/film/a", header)
		_, err := io.WriteString(connection, body)
		testutil.RequireNoError(t, errors.Join(err, connection.CloseWrite()))
		if actual := readStatusLine(t, connection); strings.Contains(actual, " 200 ") {
			t.Fatalf("expected an error, actual %q", actual)
		}
		testutil.RequireEqual(t, "original", server.ReadFile("film/a"))
	}
}

// damageStoredBytes flips a bit of pattern in the packs of the running server that it returns. It restarts the peer
// first, so that the next request finds the damage, and not the push of the save.
func damageStoredBytes(server *apitest.Server, pattern string) *apitest.Server {
	restarted := server.Restart()
	restarted.Node.FlipStoredBit([]byte(pattern), 0)
	return restarted
}

func TestDamageAbortsAStartedResponse(t *testing.T) {
	server := startPeer(t)
	content := apitest.GenerateContent(2, 24<<20)
	server.WriteFile("film/clip", content)
	server = damageStoredBytes(server, content[len(content)-16:])
	file, err := server.OpenFile(t.Context(), "film/clip", client.ReadOptions{})
	testutil.RequireNoError(t, err)
	defer file.Close()
	received, err := io.ReadAll(file)
	if err == nil || !strings.HasPrefix(content, string(received)) {
		t.Fatalf("expected a correct prefix and an error, actual %d bytes and %v", len(received), err)
	}
	sendRaw(t, server, "GET /v1/files/film/clip", "").requireError(503, "incomplete", "")
}

func TestDamageBeforeTheFirstByteIsAnErrorAndThePreviousVersionIsLabelled(t *testing.T) {
	server := startPeer(t)
	first := server.WriteFile("film/a", "first version")
	server.WriteFile("film/a", "second version")
	server = damageStoredBytes(server, "second version")
	sendRaw(t, server, "GET /v1/files/film/a", "").requireError(503, "incomplete", "")
	sendRaw(t, server, "GET /v1/files/film/a?wait=20ms", "").requireError(503, "incomplete", "")
	sendRaw(t, server, "GET /v1/trees/film", "").requireError(503, "incomplete", "")
	sendRaw(t, server, "GET /v1/entries/film/a", "").requireStatus(200, `"complete":false`)
	sendRaw(t, server, "GET /v1/trees/film?previous=true", "").requireStatus(200, "first version")
	header := sendRaw(t, server, "GET /v1/files/film/a?previous=true", "").requireStatus(200, "first version").header
	testutil.RequireEqual(t, []string{first.Claim, "true"}, []string{header.Get("Pmesh-Claim"), header.Get("Pmesh-Previous")})
}

func TestEveryKindOfBlobIsServedByItsRef(t *testing.T) {
	server := startPeer(t)
	entry := server.WriteFile("film/a", apitest.GenerateContent(3, 50_000))
	for _, expected := range []string{entry.Ref, entry.Claim, entry.Permanode, server.WriteFile("film/empty", "").Ref} {
		body := sendRaw(t, server, "GET /v1/blobs/"+strings.ToUpper(expected), "").requireStatus(200).body
		testutil.RequireEqual(t, expected, blob.ComputeRef([]byte(body)).String())
	}
	sendRaw(t, server, "GET /v1/blobs/"+strings.Repeat("1", 64), "").requireError(404, "not_found", "")
}

func TestPutToAPathWithATrailingSlashChangesNothing(t *testing.T) {
	server := startPeer(t)
	server.WriteFile("film/notes", "original")
	for _, path := range []string{"film/notes/", "film/notes%2F", "film/new/"} {
		sendRaw(t, server, "PUT /v1/files/"+path, "replacement").requireError(400, "invalid", "ends with a slash")
	}
	testutil.RequireEqual(t, "original", server.ReadFile("film/notes"))
	sendRaw(t, server, "GET /v1/files/film/new", "").requireStatus(404)
}
