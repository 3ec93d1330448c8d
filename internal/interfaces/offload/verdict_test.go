package offload_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// verifyUploads verifies each upload at remotePath, as the web page does.
func verifyUploads(t *testing.T, server *apitest.Server, remotePath string) {
	t.Helper()
	list, err := server.ListVerdicts(t.Context(), remotePath)
	testutil.RequireNoError(t, err)
	for _, upload := range list.Uploads {
		_, err := server.GetVerdict(t.Context(), upload.ID, true)
		testutil.RequireNoError(t, err)
	}
}

func requirePeerVerdict(t *testing.T, server *apitest.Server, remotePath string, expected bool) []apitype.Verdict {
	t.Helper()
	verifyUploads(t, server, remotePath)
	list, err := server.ListVerdicts(t.Context(), remotePath)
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

// interruptOffload cancels an offload at the start of phase.
func interruptOffload(t *testing.T, server *apitest.Server, options offload.Options, phase string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	options.Observer = hooks{phase: cancel}
	_, err := offload.Run(ctx, server.Client, options)
	testutil.RequireErrorIs(t, context.Canceled, err)
}

func TestInterruptedOffloadFollowsARenameUntilItIsRepeated(t *testing.T) {
	server := startPeer(t)
	interrupted, other := createCard(t, fileMap{"A.mov": "card 1"}), createCard(t, fileMap{"B.mov": "card 2"})
	interrupted.RemotePath, other.RemotePath = "film/day1/A001", "film/renamed/B001"
	interruptOffload(t, server, interrupted, "reading back")
	_, err := server.Move(t.Context(), "film/day1", "film/renamed")
	testutil.RequireNoError(t, err)
	requireSafe(t, server, other)
	interrupted.RemotePath = "film/renamed/A001"
	testutil.RequireEqual(t, interrupted.RemotePath, requirePeerVerdict(t, server, "film/renamed", false)[1].Path)
	requireSafe(t, server, interrupted)
	requirePeerVerdict(t, server, "film", true)
}

func TestOnlyTheSameCardEndsThePlaceholderOfAnInterruptedOffload(t *testing.T) {
	server := startPeer(t)
	for _, isSameCard := range []bool{false, true} {
		options := createCard(t, fileMap{"A.mov": "card 1"})
		options.RemotePath = fmt.Sprint("film/", isSameCard)
		clipPath := filepath.Join(options.CardDirectory, "A.mov")
		testutil.RequireNoError(t, os.Chtimes(clipPath, time.Time{}, time.Now().Add(-time.Hour)))
		interruptOffload(t, server, options, "importing")
		if !isSameCard {
			testutil.RequireNoError(t, os.Remove(clipPath))
		}
		writeFiles(t, options.CardDirectory, fileMap{"B.mov": "later clip"})
		requireSafe(t, server, options)
		requirePeerVerdict(t, server, options.RemotePath, isSameCard)
	}
}

func TestCardWhoseDestinationCannotBeListedLeavesAPlaceholder(t *testing.T) {
	server, options := startPeer(t), createCard(t, fileMap{"C001.mov": "card 1"})
	requireSafe(t, server, options)
	options.RemotePath += "/C001.mov"
	requireUnsafe(t, server, options, "not a directory")
	requirePeerVerdict(t, server, remoteDirectory, false)
}

func TestCardThatIsRefusedBeforeItsScanLeavesAPlaceholder(t *testing.T) {
	t.Parallel()
	for _, expectedMessage := range []string{"would write to the card", "contains the peer's directory"} {
		t.Run(expectedMessage, func(t *testing.T) {
			server, options := startPeer(t), createCard(t, fileMap{"C001.mov": "card 1"})
			requireSafe(t, server, options)
			if options.CardDirectory = t.TempDir(); expectedMessage == "would write to the card" {
				_, err := server.AddFolder(t.Context(), remoteDirectory, options.CardDirectory)
				testutil.RequireNoError(t, err)
			} else {
				options.PeerDirectory = options.CardDirectory
			}
			requirePeerVerdict(t, server, remoteDirectory, true)
			requireUnsafe(t, server, options, expectedMessage)
			requirePeerVerdict(t, server, remoteDirectory, false)
		})
	}
}

func TestOffloadRaisesTheReleaseTargetDuringTheImport(t *testing.T) {
	server, options := startPeer(t), createCard(t, fileMap{"clip": "footage"})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.CopyCount, options.Observer = 5, hooks{"reading back": cancel}
	_, err := offload.Run(ctx, server.Client, options)
	testutil.RequireErrorIs(t, context.Canceled, err)
	testutil.RequireEqual(t, 5, server.GetReleaseTarget(remoteDirectory+"/clip"))
}
