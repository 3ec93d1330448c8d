package upload_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func newCard(label string) card {
	return card{"A001/clips/1.mov": label + " take one", "A001/clips/2.mov": label + " take two", "A001/index.xml": label + " index"}
}

func TestUploadFollowsRenamesAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	server, original := apitest.StartMesh(t, 1)[0], newCard("first")
	id := declareUpload(t, server, original.buildDeclaration("film", 1)).ID
	original.sendFiles(t, server, id, "A001/index.xml")
	moveEntry(t, server, "film/A001", "film/day 1/card")
	server = server.Restart()
	list, err := server.ListVerdicts(t.Context(), "film/day 1/card")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, false, list.SafeToErase)
	testutil.RequireEqual(t, []string{"A001/clips/1.mov", "A001/clips/2.mov"}, list.Uploads[0].BlockingFiles)
	requireState(t, server, id, true, apitype.VerdictUnsaved)

	// The second rename happens while the peer reads the body.
	archive := original.buildArchive(t, "A001/clips/1.mov", "A001/clips/2.mov")
	reader, writer := io.Pipe()
	sent := make(chan error)
	go func() {
		_, err := server.SendUpload(t.Context(), id, reader)
		sent <- err
	}()
	_, err = writer.Write(archive.Next(1024))
	testutil.RequireNoError(t, err)
	moveEntry(t, server, "film/day 1/card/clips", "film/day 1/card/video")
	_, err = archive.WriteTo(writer)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, writer.Close())
	testutil.RequireNoError(t, <-sent)
	testutil.RequireEqual(t, "first take one", server.ReadFile("film/day 1/card/video/1.mov"))
	_, err = server.GetEntry(t.Context(), "film/A001", client.ListOptions{})
	testutil.RequireErrorIs(t, errcode.NotFound, err)

	requireState(t, server, id, false, apitype.VerdictUnverified)
	moveEntry(t, server, "film/day 1/card/video/1.mov", "film/select.mov")
	requireState(t, server, id, true, apitype.VerdictSafe)
	requireState(t, server.Restart(), id, false, apitype.VerdictUnverified)
}

func TestVerdictEndsWithAChangeAFailedVerificationOrAStoppedVerifier(t *testing.T) {
	t.Parallel()
	servers, original := apitest.StartMesh(t, 3), newCard("first")
	server := servers[0]
	id := original.uploadFiles(t, server, "film", 2)
	waitUntilSafe(t, server, id)

	server.WriteFile("film/A001/index.xml", "other index")
	testutil.RequireEqual(t, []string{"A001/index.xml"}, requireState(t, server, id, false, apitype.VerdictChanged).BlockingFiles)
	_, err := server.WaitForVerdict(t.Context(), id, true, func(apitype.Verdict) {})
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	server.WriteFile("film/A001/index.xml", original["A001/index.xml"])
	for _, other := range servers {
		other.SyncProjects()
	}

	// The third device has every file, but has not verified it.
	verdict := requireState(t, server, id, true, apitype.VerdictSafe)
	verifier, other := servers[1], servers[2]
	if verdict.Copies.Devices[1].Name != "peer1" {
		verifier, other = other, verifier
	}
	verifier.Stop()
	requireState(t, server, id, false, apitype.VerdictUnverified)
	requireState(t, server, id, true, apitype.VerdictSafe)

	server.Node.FlipStoredBit([]byte("first take two"), 0)
	other.Node.FlipStoredBit([]byte("first take two"), 0)
	for _, verify := range []bool{true, false} {
		verdict, err = server.GetVerdict(t.Context(), id, verify)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, false, verdict.SafeToErase)
	}
}

func TestVerificationSurvivesARestartOfAVerifierButNotAWipe(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	server, verifier := servers[0], servers[1]
	id := newCard("first").uploadFiles(t, server, "film", 2)
	waitUntilSafe(t, server, id)
	restartVerifier := func() {
		verifier = verifier.Restart()
		testutil.WaitUntil(t, func() error {
			verdict, err := server.GetVerdict(t.Context(), id, false)
			if err == nil && verdict.Copies.CopyCount < 2 {
				err = fmt.Errorf("expected 2 copies, actual %d", verdict.Copies.CopyCount)
			}
			return err
		})
	}
	restartVerifier()
	requireState(t, server, id, false, apitype.VerdictSafe)

	verifier.Stop()
	verifier.Node.WipeStore()
	restartVerifier()
	requireState(t, server, id, false, apitype.VerdictUnverified)
	requireState(t, server, id, true, apitype.VerdictSafe)
}

func TestSecondCardWithEqualNamesReplacesOnlyWhatItsDeclarationNames(t *testing.T) {
	t.Parallel()
	server, first, second := apitest.StartMesh(t, 1)[0], newCard("first"), newCard("other")
	firstID := declareUpload(t, server, first.buildDeclaration("film", 1)).ID
	first.sendFiles(t, server, firstID, "A001/index.xml")
	declaration := second.buildDeclaration("film", 1)
	declaration.Replace = true
	result := declareUpload(t, server, declaration)
	testutil.RequireEqual(t, firstID, result.UnfinishedID)
	testutil.RequireEqual(t, []apitype.EntryType{"", "", apitype.TypeFile}, []apitype.EntryType{result.Collisions[0].Type, result.Collisions[1].Type, result.Collisions[2].Type})

	first.sendFiles(t, server, firstID, "A001/clips/1.mov")
	saved, err := server.SendUpload(t.Context(), result.ID, second.buildArchive(t, second.listPaths()...))
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	testutil.RequireEqual(t, 2, saved.SavedCount)
	testutil.RequireEqual(t, "first take one", server.ReadFile("film/A001/clips/1.mov"))
	testutil.RequireEqual(t, "other index", server.ReadFile("film/A001/index.xml"))
	requireState(t, server, result.ID, true, apitype.VerdictUnsaved)

	// An upload does not take the other card's bytes for a file that it has saved.
	_, err = server.SendUpload(t.Context(), firstID, second.buildArchive(t, "A001/index.xml"))
	testutil.RequireErrorText(t, "has already saved", err)
}

func TestStoredFilesAreAdoptedByRef(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	server := servers[0]
	written, found := server.WriteFile("film/a", "written"), servers[1].WriteFile("film/b", "found")
	servers[1].WriteFile("film/c", "not declared")
	server.SyncProjects()
	testutil.RequireEqual(t, "found", server.ReadFile("film/b"))
	declaration := apitype.UploadDeclaration{Path: "film", Source: "card", CopyCount: 1, Files: []apitype.DeclaredFile{
		{Path: "a", Size: 7, Ref: written.Ref, Claim: written.Claim}, {Path: "b", Size: 5, Ref: found.Ref},
	}}
	countClaims := func() int64 {
		project, err := server.GetProject(t.Context(), "film")
		testutil.RequireNoError(t, err)
		return project.ClaimCount
	}
	expectedClaimCount := countClaims() + 1 // It confirms the file b.
	waitUntilSafe(t, server, declareUpload(t, server, declaration).ID)
	testutil.RequireEqual(t, expectedClaimCount, countClaims())
	listing, err := server.GetEntry(t.Context(), "film", client.ListOptions{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, []bool{true, true}, []bool{listing.Entries[0].Claim == written.Claim, listing.Entries[1].Claim == found.Claim})
	// The adopted file is a save of this device, so it outlasts the changes of its first writer.
	_, err = server.RevertDevice(t.Context(), apitype.RevertRequest{Device: "peer1", Since: "1h"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "found", server.ReadFile("film/b"))
	_, err = server.GetEntry(t.Context(), "film/c", client.ListOptions{})
	testutil.RequireErrorIs(t, errcode.NotFound, err)
	server.WriteFile("film/b", "other")
	_, err = server.DeclareUpload(t.Context(), declaration)
	testutil.RequireErrorIs(t, errcode.Conflict, err)
}

func TestInvalidDeclarationsAndMembersAreRefused(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	for expected, files := range map[string][]apitype.DeclaredFile{
		"declared twice": {{Path: "é"}, {Path: "e\u0301"}}, `".."`: {{Path: "../a"}}, "is empty": {{Path: "/"}}, "size -1": {{Path: "a", Size: -1}},
	} {
		_, err := server.DeclareUpload(t.Context(), apitype.UploadDeclaration{Path: "film", Source: "card", Files: files})
		testutil.RequireErrorText(t, expected, err)
	}
	requireState(t, server, declareUpload(t, server, card{}.buildDeclaration("film", 1)).ID, true, apitype.VerdictEmpty)

	original := card{"d/a": "content"}
	id := declareUpload(t, server, original.buildDeclaration("film", 1)).ID
	for expected, archive := range map[string]io.Reader{
		"not a declared file": card{"b": "content"}.buildArchive(t, "b"),
		"declared with 7":     card{"d/a": "short"}.buildArchive(t, "d/a"),
		"ends within":         io.LimitReader(original.buildArchive(t, "d/a"), 515),
	} {
		_, err := server.SendUpload(t.Context(), id, archive)
		testutil.RequireErrorText(t, expected, err)
	}
	_, err := server.Delete(t.Context(), "film/d", client.DeleteOptions{})
	testutil.RequireNoError(t, err)
	_, err = server.SendUpload(t.Context(), id, original.buildArchive(t, "d/a"))
	testutil.RequireErrorText(t, "was deleted", err)
	requireState(t, server, id, true, apitype.VerdictUnsaved)
}

func TestTornRecordCountsItsLastFilesAsUnsaved(t *testing.T) {
	t.Parallel()
	server, original := apitest.StartMesh(t, 1)[0], newCard("first")
	id := original.uploadFiles(t, server, "film", 1)
	path := filepath.Join(server.Node.Directory(), "uploads", id+".log")
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(path, data[:len(data)-5], 0o600))
	server = server.Restart()
	requireState(t, server, id, true, apitype.VerdictUnsaved)
	original.sendFiles(t, server, id, original.listPaths()...)
	server = server.Restart()
	requireState(t, server, id, true, apitype.VerdictSafe)
	testutil.RequireNoError(t, server.ForgetUpload(t.Context(), id))
	list, err := server.Restart().ListVerdicts(t.Context(), "film")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, apitype.VerdictList{Uploads: []apitype.Verdict{}}, list)
}

func TestOldestFinishedRecordIsDeletedFirst(t *testing.T) {
	t.Parallel()
	server, original := apitest.StartMesh(t, 1)[0], card{"a": "content"}
	unfinishedID, finishedID := declareUpload(t, server, original.buildDeclaration("film", 1)).ID, original.uploadFiles(t, server, "film", 1)
	for range 199 {
		declareUpload(t, server, card{}.buildDeclaration("film", 1))
	}
	requireState(t, server, unfinishedID, false, apitype.VerdictUnsaved)
	_, err := server.GetVerdict(t.Context(), finishedID, false)
	testutil.RequireErrorIs(t, errcode.NotFound, err)
}

// BenchmarkUpload times the declaration, the transfer and a verified verdict of small files on one peer.
func BenchmarkUpload(b *testing.B) {
	for _, fileCount := range []int{10, 5000, 50_000} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			server := apitest.StartMesh(b, 1)[0]
			for round := 0; b.Loop(); round++ {
				original := card{}
				for index := range fileCount {
					original[fmt.Sprintf("%d/%d/%d.dng", round, index/1000, index)] = fmt.Sprint(round, index)
				}
				waitUntilSafe(b, server, original.uploadFiles(b, server, "film", 1))
			}
		})
	}
}

func TestUploadRaisesTheReleaseTargetBeforeAnyVerdict(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	card{"clip": "footage"}.uploadFiles(t, server, "film/A001", 5)
	testutil.RequireEqual(t, 5, server.GetReleaseTarget("film/A001/clip"))
}
