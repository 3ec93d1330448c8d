package upload_test

import (
	"archive/tar"
	"bytes"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// card maps the paths of an original's files to their content.
type card map[string]string

func (c card) listPaths() []string { return slices.Sorted(maps.Keys(c)) }

func (c card) buildDeclaration(destination string, copyCount int) apitype.UploadDeclaration {
	declaration := apitype.UploadDeclaration{Path: destination, Source: "card", CopyCount: copyCount}
	for _, path := range c.listPaths() {
		declaration.Files = append(declaration.Files, apitype.DeclaredFile{Path: path, Size: int64(len(c[path]))})
	}
	return declaration
}

func (c card) buildArchive(t testing.TB, paths ...string) *bytes.Buffer {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, path := range paths {
		testutil.RequireNoError(t, writer.WriteHeader(&tar.Header{Name: path, Size: int64(len(c[path])), Mode: 0o644}))
		_, err := io.WriteString(writer, c[path])
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, writer.Close())
	return &archive
}

func declareUpload(t testing.TB, server *apitest.Server, declaration apitype.UploadDeclaration) apitype.DeclarationResult {
	t.Helper()
	result, err := server.DeclareUpload(t.Context(), declaration)
	testutil.RequireNoError(t, err)
	return result
}

func (c card) sendFiles(t testing.TB, server *apitest.Server, id string, paths ...string) {
	t.Helper()
	_, err := server.SendUpload(t.Context(), id, c.buildArchive(t, paths...))
	testutil.RequireNoError(t, err)
}

// uploadFiles declares and sends the whole card, and returns the upload's id.
func (c card) uploadFiles(t testing.TB, server *apitest.Server, destination string, copyCount int) string {
	t.Helper()
	id := declareUpload(t, server, c.buildDeclaration(destination, copyCount)).ID
	c.sendFiles(t, server, id, c.listPaths()...)
	return id
}

func requireState(t *testing.T, server *apitest.Server, id string, verify bool, expected apitype.VerdictState) apitype.Verdict {
	t.Helper()
	verdict, err := server.GetVerdict(t.Context(), id, verify)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, verdict.State)
	testutil.RequireEqual(t, expected == apitype.VerdictSafe, verdict.SafeToErase)
	return verdict
}

func waitUntilSafe(t testing.TB, server *apitest.Server, id string) {
	t.Helper()
	verdict, err := server.WaitForVerdict(t.Context(), id, true, func(apitype.Verdict) {})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, true, verdict.SafeToErase)
}

func moveEntry(t *testing.T, server *apitest.Server, source, destination string) {
	t.Helper()
	_, err := server.Move(t.Context(), source, destination)
	testutil.RequireNoError(t, err)
}

func requirePathVerdict(t *testing.T, server *apitest.Server, remotePath string, expected bool) apitype.VerdictList {
	t.Helper()
	list, err := server.ListVerdicts(t.Context(), remotePath)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, list.SafeToErase)
	return list
}
