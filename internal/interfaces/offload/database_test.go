//go:build unix

package offload_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDatabaseIsStoredAsItsImageAndItsFilesStayInTheHistory(t *testing.T) {
	server := startPeer(t)
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	files := fileMap{"takes.db": database, "takes.db-wal": log, "takes.db-shm": "", "takes.db-journal": "a diary"}
	formatRecord := func(name string) string {
		return fmt.Sprintf(`<hash><path>%s</path><c4 action="original">%s</c4></hash>`, name, computeC4(files[name]))
	}
	options := createCard(t, files.addHistory("", "<hashes>"+formatRecord("takes.db")+formatRecord("takes.db-wal")+"</hashes>"))
	testutil.RequireEqual(t, 2, requireSafe(t, server, options).CheckedCount)
	testutil.RequireEqual(t, 0, requireSafe(t, server, options).ImportedCount)
	testutil.RequireEqual(t, []string{"0", "log"}, sqlitetest.ReadLabels(t, []byte(server.ReadFile(remoteDirectory+"/takes.db"))))
	testutil.RequireEqual(t, "a diary", server.ReadFile(remoteDirectory+"/takes.db-journal"))
	for _, name := range []string{"takes.db", "takes.db-wal"} {
		history, err := server.ListHistory(t.Context(), remoteDirectory+"/"+name)
		testutil.RequireNoError(t, err)
		original, err := server.Client.ReadFile(t.Context(), remoteDirectory+"/"+name, client.ReadOptions{Version: history[len(history)-1].Claim})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, files[name], string(original))
	}
}

func TestCardWhoseLogHasFurtherCommitsIsAnotherCard(t *testing.T) {
	server, options := startPeer(t), createCard(t, nil)
	path := options.CardDirectory + "/takes.db"
	sqlitetest.CreateLoggedDatabase(t, path)
	requireSafe(t, server, options)
	sqlitetest.CommitToLog(t, path, "later")
	requireUnsafe(t, server, options, "differs from the card")
}
