package offload_test

import (
	"archive/tar"
	"bytes"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCardWithBundlesAndDatabasesIsStoredFileByFile(t *testing.T) {
	server := startPeer(t)
	files := fileMap{".git/HEAD": "ref", ".git/index.lock": "", "Cut.fcpbundle/event": "1", "takes.db": "SQLite format 3\x00" + string(make([]byte, 496)), "takes.db-wal": "log"}
	testutil.RequireEqual(t, len(files), requireSafe(t, server, createCard(t, files)).FileCount)
	for name, content := range files {
		testutil.RequireEqual(t, content, server.ReadFile(remoteDirectory+"/"+name))
	}
}

func TestOffloadIntoAStoredBundleNamesTheCause(t *testing.T) {
	server := startPeer(t)
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	testutil.RequireNoError(t, writer.WriteHeader(&tar.Header{Name: "Event/empty", Mode: 0o644}))
	testutil.RequireNoError(t, writer.Close())
	bundlePath := remoteDirectory + "/Cut.fcpbundle"
	_, err := server.ImportTree(t.Context(), bundlePath, &archive, client.ImportOptions{IsBundle: true})
	testutil.RequireNoError(t, err)
	expectedClaimCount := countClaims(t, server)
	options := createCard(t, fileMap{"Cut.fcpbundle/Event/empty": ""})
	for _, options.RemotePath = range []string{remoteDirectory, bundlePath, bundlePath + "/Event", bundlePath + "/new/card"} {
		requireUnsafe(t, server, options, "is a bundle or part of one")
	}
	testutil.RequireEqual(t, expectedClaimCount, countClaims(t, server))
}
