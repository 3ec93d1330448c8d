package offload_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// requirePeerVerdict verifies each upload at remotePath, as the web page does, and compares the verdict of the path.
func requirePeerVerdict(t *testing.T, server *apitest.Server, remotePath string, expected bool) []apitype.Verdict {
	t.Helper()
	list, err := server.ListVerdicts(t.Context(), remotePath)
	testutil.RequireNoError(t, err)
	for _, upload := range list.Uploads {
		_, err := server.GetVerdict(t.Context(), upload.ID, true)
		testutil.RequireNoError(t, err)
	}
	list, err = server.ListVerdicts(t.Context(), remotePath)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, list.SafeToErase)
	return list.Uploads
}

func TestRefusedCardDoesNotGetTheVerdictOfTheCardBeforeIt(t *testing.T) {
	server := startPeer(t)
	options := createCard(t, fileMap{"C001.mov": "card 1"})
	requireSafe(t, server, options)
	requirePeerVerdict(t, server, remoteDirectory, true)
	writeFiles(t, options.CardDirectory, fileMap{"C001.mov": "card 2"})
	for range 2 {
		requireUnsafe(t, server, options, "its own directory")
	}
	server = server.Restart()
	_, err := server.Move(t.Context(), remoteDirectory, "film/renamed")
	testutil.RequireNoError(t, err)
	for _, remotePath := range []string{"film", "film/renamed", "film/renamed/C001.mov"} {
		testutil.RequireEqual(t, 2, len(requirePeerVerdict(t, server, remotePath, false)))
	}

	options.RemotePath = "film/A002"
	requireSafe(t, server, options)
	requirePeerVerdict(t, server, options.RemotePath, true)
}

func TestPeerVerdictIsUnsafeUntilTheOffloadSucceeds(t *testing.T) {
	server := startPeer(t)
	requireSafe(t, server, createCard(t, fileMap{"C001.mov": "card 1"}))
	options := createCard(t, fileMap{"C001.mov": "card 2"})
	ctx, cancel := context.WithCancel(t.Context())
	options.RemotePath, options.Observer = "film/day 2/A002", hooks{"copies": cancel, "importing": func() {
		requirePeerVerdict(t, server, "film", false)
		requirePeerVerdict(t, server, remoteDirectory, true)
	}}
	_, err := offload.Run(ctx, server.Client, options)
	testutil.RequireEqual(t, true, err != nil)
	requirePeerVerdict(t, server, options.RemotePath, false)

	options.CardDirectory += string(filepath.Separator)
	requireSafe(t, server, options)
	testutil.RequireEqual(t, 2, len(requirePeerVerdict(t, server, "film", true)))
}

func TestRepeatedOffloadSupersedesOnlyTheRecordsOfItsOwnFiles(t *testing.T) {
	server := startPeer(t)
	options := createCard(t, fileMap{"C001.mov": "clip"}.addHistory("", ""))
	ctx, cancel := context.WithCancel(t.Context())
	options.CopyCount, options.Observer = 2, hooks{"copies": cancel}
	_, err := offload.Run(ctx, server.Client, options)
	testutil.RequireEqual(t, context.Canceled, err)
	options.CopyCount = 1
	for _, name := range []string{"C001.mov", "C002.mov", "C003.mov"} {
		writeFiles(t, options.CardDirectory, fileMap{name: "clip"})
		requireSafe(t, server, options)
		testutil.RequireEqual(t, 1, len(requirePeerVerdict(t, server, remoteDirectory, true)))
	}

	for _, name := range []string{"C001.mov", "C002.mov", "C003.mov", "ascmhl"} {
		_, err = server.Delete(t.Context(), remoteDirectory+"/"+name, client.DeleteOptions{Recursive: true})
		testutil.RequireNoError(t, err)
	}
	writeFiles(t, options.CardDirectory, fileMap{"C001.mov": "another card"})
	requireSafe(t, server, options)
	testutil.RequireEqual(t, apitype.VerdictChanged, requirePeerVerdict(t, server, remoteDirectory, false)[1].State)
}

func TestResultNamesTheManifestAfterARename(t *testing.T) {
	server := startPeer(t)
	options := createCard(t, fileMap{"C001.mov": "clip"})
	options.Observer = hooks{"copies": func() {
		_, err := server.Move(t.Context(), remoteDirectory, "film/renamed")
		testutil.RequireNoError(t, err)
	}}
	manifest := requireSafe(t, server, options).Manifest
	testutil.RequireEqual(t, true, strings.HasPrefix(manifest, "film/renamed/ascmhl/"))
	testutil.RequireContains(t, server.ReadFile(manifest), "C001.mov")
	requirePeerVerdict(t, server, "film", true)
}
