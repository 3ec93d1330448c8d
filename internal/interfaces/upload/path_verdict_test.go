package upload_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startWithSafeDirectory returns a peer on which film/day1 is safe, with the file A001/clip.mov.
func startWithSafeDirectory(t *testing.T) (server *apitest.Server, uploadID string) {
	t.Parallel()
	server = apitest.StartMesh(t, 1)[0]
	uploadID = card{"clip.mov": "first card"}.uploadFiles(t, server, "film/day1/A001", 1)
	waitUntilSafe(t, server, uploadID)
	requirePathVerdict(t, server, "film/day1", true)
	return server, uploadID
}

func deleteEntry(t *testing.T, server *apitest.Server, remotePath string) {
	t.Helper()
	_, err := server.Delete(t.Context(), remotePath, client.DeleteOptions{})
	testutil.RequireNoError(t, err)
}

func TestPathIsSafeOnlyIfUploadsSavedEachOfItsFiles(t *testing.T) {
	server, _ := startWithSafeDirectory(t)
	moveEntry(t, server, "film/day1/A001/clip.mov", "film/day1/interview/clip.mov")
	server.WriteFile("film/day1/A001/clip.mov", "other card")
	requirePathVerdict(t, server, "film/day1/interview", true)
	for _, remotePath := range []string{"film/day1/A001", "film/day1/A001/clip.mov"} {
		testutil.RequireEqual(t, 0, len(requirePathVerdict(t, server, remotePath, false).Uploads))
	}
	testutil.RequireEqual(t, []string{"film/day1/A001/clip.mov"}, requirePathVerdict(t, server, "film/day1", false).UncoveredFiles)

	deleteEntry(t, server, "film/day1/A001/clip.mov")
	deleteEntry(t, server, "film/day1/interview/clip.mov")
	requirePathVerdict(t, server, "film/day1", false)
	server.WriteFile("film/day1/interview/clip.mov", "first card")
	requirePathVerdict(t, server, "film/day1", true)
}

func TestUnfinishedUploadFollowsItsFileIntoADirectory(t *testing.T) {
	server, _ := startWithSafeDirectory(t)
	original := card{"1.mov": "one", "2.mov": "two"}
	id := declareUpload(t, server, original.buildDeclaration("film/B001", 1)).ID
	original.sendFiles(t, server, id, "1.mov")
	moveEntry(t, server, "film/B001/1.mov", "film/day1/1.mov")
	testutil.RequireEqual(t, id, requirePathVerdict(t, server, "film/day1", false).Uploads[0].ID)
}

func TestUnfinishedUploadFollowsItsDirectoryThroughOtherProjects(t *testing.T) {
	server, _ := startWithSafeDirectory(t)
	_, err := server.CreateProjects(t.Context(), "ingest", "review")
	testutil.RequireNoError(t, err)
	id := declareUpload(t, server, card{"1.mov": "one"}.buildDeclaration("ingest/B001", 1)).ID
	moveEntry(t, server, "ingest/B001", "review/B001")
	requirePathVerdict(t, server, "film/day1", true)
	moveEntry(t, server, "review/B001", "film/day1/B001")
	testutil.RequireEqual(t, id, requirePathVerdict(t, server, "film/day1", false).Uploads[0].ID)
}

func TestExpiredRecordLeavesATombstone(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	expiredID := card{"clip.mov": "first card"}.uploadFiles(t, server, "film/day1/A001", 1)
	safeID := card{"clip.mov": "other card"}.uploadFiles(t, server, "film/day1/B001", 1)
	deleteEntry(t, server, "film/day1/A001/clip.mov")
	for range 199 {
		declareUpload(t, server, card{}.buildDeclaration("film", 1))
	}
	server = server.Restart()
	moveEntry(t, server, "film/day1", "film/renamed")
	waitUntilSafe(t, server, safeID)
	requirePathVerdict(t, server, "film/renamed/B001", true)
	testutil.RequireEqual(t, apitype.VerdictExpired, requirePathVerdict(t, server, "film/renamed", false).Uploads[1].State)
	testutil.RequireNoError(t, server.ForgetUpload(t.Context(), expiredID))
	requirePathVerdict(t, server, "film/renamed", true)
}

func TestUnreadableRecordKeepsEveryPathUnsafeUntilItIsDeleted(t *testing.T) {
	server, safeID := startWithSafeDirectory(t)
	damagedID := declareUpload(t, server, card{"1.mov": "one"}.buildDeclaration("film/day1/B001", 1)).ID
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(server.Node.Directory(), "uploads", damagedID+".log"), make([]byte, 100), 0o600))
	server = server.Restart()
	waitUntilSafe(t, server, safeID)
	requirePathVerdict(t, server, "film/day1", false)
	testutil.RequireNoError(t, server.ForgetUpload(t.Context(), damagedID))
	requirePathVerdict(t, server, "film/day1", true)
}
