//go:build unix

package api_test

import (
	"archive/tar"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestIncludedDatabaseOfABundleComesWithItsLog(t *testing.T) {
	server := startPeer(t)
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	server.ImportFiles("film/Cut.fcpbundle", "a", "1", "takes.db", database, "takes.db-wal", log)
	for _, query := range []string{"include=a&include=takes.db", "include=a&include=takes.db&include=takes.db-wal"} {
		var names []string
		archive := tar.NewReader(openRoute(t, server, "/v1/trees/film/Cut.fcpbundle?"+query))
		for header, err := archive.Next(); err != io.EOF; header, err = archive.Next() {
			testutil.RequireNoError(t, err)
			names = append(names, header.Name)
		}
		testutil.RequireEqual(t, []string{"a", "takes.db", "takes.db-wal"}, names)
	}
}

func TestFollowerFetchesTheLogOfADatabaseThatItReadsOrMoves(t *testing.T) {
	keeper, follower := apitest.StartKeeperAndFollower(t)
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	otherDatabase, otherLog := sqlitetest.GenerateLoggedDatabase(t)
	keeper.ImportFiles("film/card", "takes.db", database, "takes.db-wal", log, "other.db", otherDatabase, "other.db-wal", otherLog, "shoot", database, "shoot-journal", "a diary")
	follower.SyncProjects()
	image, err := follower.Client.ReadFile(t.Context(), "film/card/takes.db", client.ReadOptions{Sidecars: apitype.SidecarsApply})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, image))
	keeper.WriteFile("film/card/other.db-wal", log)
	follower.SyncProjects()
	_, err = follower.Move(t.Context(), "film/card/other.db", "film/other.db")
	testutil.RequireErrorText(t, "not saved together", err)
	_, err = follower.Move(t.Context(), "film/card/shoot", "film/shoot")
	testutil.RequireNoError(t, err)
}

func TestDatabaseKeepsItsLogWhenAnotherDeviceUndoesItsDelete(t *testing.T) {
	servers := apitest.StartMesh(t, 3)
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	const path = "film/card/takes.db"
	servers[0].ImportFiles("film/card", "takes.db", database, "takes.db-wal", log)
	servers[1].SyncProjects()
	for index, undoDelete := range []func() (apitype.ChangeSummary, error){
		func() (apitype.ChangeSummary, error) {
			return servers[2].RevertDevice(t.Context(), apitype.RevertRequest{Device: "peer1", Since: "1h"})
		},
		func() (apitype.ChangeSummary, error) {
			return servers[2].Restore(t.Context(), apitype.RestoreRequest{Path: path})
		},
	} {
		testutil.WaitUntil(t, func() error {
			_, err := servers[1].Delete(t.Context(), path, client.DeleteOptions{})
			return err
		})
		testutil.WaitUntil(t, func() error {
			if versions, err := servers[2].ListHistory(t.Context(), path); err != nil || !versions[0].Deleted || len(versions) != 2*index+3 {
				return errors.Join(errors.New("the delete has not arrived"), err)
			}
			return nil
		})
		_, err := undoDelete()
		testutil.RequireNoError(t, err)
		image, err := servers[2].Client.ReadFile(t.Context(), path, client.ReadOptions{Sidecars: apitype.SidecarsApply, Wait: time.Minute})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, image))
	}
}

func TestUploadLinksADatabaseAndItsLogAcrossRequests(t *testing.T) {
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	contents := map[string]string{"takes.db": database, "takes.db-wal": log, "takes.db-shm": "", "takes.db-journal": "a diary"}
	for _, order := range [][]string{
		{"takes.db", "takes.db-journal", "takes.db-shm", "takes.db-wal"},
		{"takes.db-wal", "takes.db-shm", "takes.db-journal", "takes.db", "takes.db", "takes.db-wal"}, // The page repeats a request whose response was lost.
	} {
		server := apitest.StartMesh(t, 1)[0]
		declaration := apitype.UploadDeclaration{Path: "film/card", Source: "card", CopyCount: 1}
		for name, content := range contents {
			declaration.Files = append(declaration.Files, apitype.DeclaredFile{Path: name, Size: int64(len(content))})
		}
		declared, err := server.DeclareUpload(t.Context(), declaration)
		testutil.RequireNoError(t, err)
		for _, name := range order {
			result, err := server.SendUpload(t.Context(), declared.ID, apitest.CreateArchive(t, name, contents[name]))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, 1, result.SavedCount)
		}
		server = server.Restart()
		testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, []byte(server.ReadFile("film/card/takes.db"))))
		directory, err := server.GetEntry(t.Context(), "film/card", client.ListOptions{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, 2, len(directory.Entries))
		verdict, err := server.GetVerdict(t.Context(), declared.ID, true)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, apitype.VerdictSafe, verdict.State)
		server.WriteFile("film/card/takes.db", database)
		verdict, err = server.GetVerdict(t.Context(), declared.ID, true)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, apitype.VerdictChanged, verdict.State)
	}
}

func TestRepeatedUploadReplacesAnImageOnlyIfItHasALog(t *testing.T) {
	server := startPeer(t)
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	uploadFiles := func(namesAndContents ...string) error {
		declaration := apitype.UploadDeclaration{Path: "film/card", Source: "card", CopyCount: 1}
		for file := range slices.Chunk(namesAndContents, 2) {
			declaration.Files = append(declaration.Files, apitype.DeclaredFile{Path: file[0], Size: int64(len(file[1]))})
		}
		declared, err := server.DeclareUpload(t.Context(), declaration)
		testutil.RequireNoError(t, err)
		_, err = server.SendUpload(t.Context(), declared.ID, apitest.CreateArchive(t, namesAndContents...))
		testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, []byte(server.ReadFile("film/card/takes.db"))))
		return err
	}
	for range 2 {
		testutil.RequireNoError(t, uploadFiles("takes.db", database, "takes.db-wal", log))
	}
	testutil.RequireErrorText(t, "different content", uploadFiles("takes.db", database))
}
