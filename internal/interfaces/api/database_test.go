//go:build unix

package api_test

import (
	"archive/tar"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestIncludedDatabaseComesWithItsLog(t *testing.T) {
	server := startPeer(t)
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	server.ImportFiles("film/card", "a", "1", "takes.db", database, "takes.db-wal", log)
	for _, query := range []string{"include=a&include=takes.db", "include=a&include=takes.db&include=takes.db-wal"} {
		var names []string
		archive := tar.NewReader(openRoute(t, server, "/v1/trees/film/card?"+query))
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
	stored, err := follower.Client.ReadFile(t.Context(), "film/card/takes.db", client.ReadOptions{Sidecars: apitype.SidecarsIgnore})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, database, string(stored))
	_, err = follower.Move(t.Context(), "film/card/other.db", "film/other.db")
	testutil.RequireErrorText(t, "not whole without", err)
	_, err = follower.Move(t.Context(), "film/card/shoot", "film/shoot")
	testutil.RequireNoError(t, err)
}

func TestDatabaseKeepsItsLogWhenAnotherDeviceUndoesItsDelete(t *testing.T) {
	servers := apitest.StartMesh(t, 3)
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	const path = "film/card/takes.db"
	servers[0].ImportFiles("film/card", "takes.db", database, "takes.db-wal", log)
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
			if versions, err := servers[2].ListHistory(t.Context(), path); err != nil || !versions[0].Deleted || len(versions) != 2*index+2 {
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
