package offload_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestManifestOfMovedClipsRefusesAnotherCardWithTheirNames(t *testing.T) {
	server, first := startPeer(t), createCard(t, fileMap{"CLIP/C001.mov": "card 1"})
	requireSafe(t, server, first)
	_, err := server.Move(t.Context(), remoteDirectory+"/CLIP", "film/day1")
	testutil.RequireNoError(t, err)
	expectedClaimCount := countClaims(t, server)
	requireUnsafe(t, server, createCard(t, fileMap{"CLIP/C001.mov": "card 2"}), "holds another card")
	testutil.RequireEqual(t, expectedClaimCount, countClaims(t, server))
	requireSafe(t, server, first)
}

func TestManifestBelowOrAboveTheDestinationRefusesAnotherCard(t *testing.T) {
	server := startPeer(t)
	for index, subdirectories := range [][2]string{{"/A001", ""}, {"", "/A001"}} {
		first, second := createCard(t, fileMap{"A001/0108.mov": "card 1"}), createCard(t, fileMap{"A001/0109.mov": "card 2"})
		repeated, directory := first, fmt.Sprint("film/day", index)
		first.CardDirectory, first.RemotePath = filepath.Join(first.CardDirectory, subdirectories[0]), directory+subdirectories[0]
		requireSafe(t, server, first)
		expectedClaimCount := countClaims(t, server)
		second.CardDirectory, second.RemotePath = filepath.Join(second.CardDirectory, subdirectories[1]), directory+subdirectories[1]
		requireUnsafe(t, server, second, "holds another card")
		testutil.RequireEqual(t, expectedClaimCount, countClaims(t, server))
		repeated.CardDirectory, repeated.RemotePath = filepath.Join(repeated.CardDirectory, subdirectories[1]), second.RemotePath
		requireSafe(t, server, repeated)
		second.RemotePath = directory + "/B001"
		requireSafe(t, server, second)
	}
}

func TestFollowerRefusesAnotherCardBeforeAnyWrite(t *testing.T) {
	t.Parallel()
	keeper, follower := apitest.StartKeeperAndFollower(t)
	keeper.WriteFile(remoteDirectory+"/INDEX.MIF", apitest.GenerateContent(1, 100_000))
	follower.SyncProjects()
	files := fileMap{"INDEX.MIF": apitest.GenerateContent(2, 100_000)}
	for index := range 2100 { // The import commits a batch before it reaches the index.
		files[fmt.Sprint("B001/", index)] = ""
	}
	requireUnsafe(t, follower, createCard(t, files), "different content")
	_, err := follower.GetEntry(t.Context(), remoteDirectory+"/B001", client.ListOptions{})
	testutil.RequireErrorIs(t, errcode.NotFound, err)
}

func TestCardThatIsSyncedWithItsDestinationIsRefused(t *testing.T) {
	server, options := startPeer(t), createCard(t, fileMap{"A001/C001.mov": "clip"})
	_, err := server.AddFolder(t.Context(), "film/synced", options.CardDirectory)
	testutil.RequireNoError(t, err)
	options.CardDirectory, options.RemotePath = filepath.Join(options.CardDirectory, "A001"), "film/synced/A001"
	requireUnsafe(t, server, options, "would write to the card")
	options.RemotePath = "film/synced/copy"
	requireSafe(t, server, options)
}
