package offload_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/testutil"
)

func TestCardWithBundlesAndDatabasesIsStoredFileByFile(t *testing.T) {
	server := startPeer(t)
	files := fileMap{".git/HEAD": "ref", ".git/index.lock": "", "Cut.fcpbundle/event": "1", "takes.db": "SQLite format 3\x00" + string(make([]byte, 496)), "takes.db-wal": "log"}
	testutil.RequireEqual(t, len(files), requireSafe(t, server, createCard(t, files)).FileCount)
	for name, content := range files {
		testutil.RequireEqual(t, content, server.ReadFile(remoteDirectory+"/"+name))
	}
}
