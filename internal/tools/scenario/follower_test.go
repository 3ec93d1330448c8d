package scenario

import (
	"fmt"
	"maps"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startFollowers runs one keeper, the first device, and followerCount followers.
func startFollowers(t *testing.T, followerCount int) (cluster *clustertest.Cluster, keeper device, followers []device) {
	t.Helper()
	cluster = clustertest.Start(t, 1+followerCount, launcher.Options{})
	cluster.CreateProject("film", 0)
	devices := listDevices(t, cluster)
	for _, follower := range devices[1:] {
		follower.subscribeProject("film", apitype.ModeFollow)
	}
	cluster.WaitForProject("film")
	devices[0].requireNoError(launcher.WaitForCatalog(t.Context(), cluster.Peers()...))
	return cluster, devices[0], devices[1:]
}

// The keeper has at most about six ring neighbors, so most followers have only followers.
func TestFollowersFetchOnlyWhatTheyReadAndTheirWritesReachTheKeeper(t *testing.T) {
	t.Parallel()
	cluster, keeper, followers := startFollowers(t, 14)
	expected := fileSet{}
	for index, follower := range followers {
		for _, size := range []int{100, 20 << 10, 200 << 10} {
			files := generateFiles(fmt.Sprintf("film/%d-%d-", index, size), 1, size)
			follower.importFiles(files)
			maps.Copy(expected, files)
		}
	}
	cluster.WaitForProject("film")
	testutil.RequireEqual(t, expected, keeper.readFiles("film"))
	for _, follower := range followers {
		testutil.RequireEqual(t, 0, follower.getStatus().ReceivedBlobCount)
	}
	requireFiles(t, cluster, expected)
}

func TestKeeperFetchesFromAFollowerThatReadTheFile(t *testing.T) {
	t.Parallel()
	cluster, keeper, followers := startFollowers(t, 10)
	keeper.setOffline(true)
	expected := apitest.GenerateContent(1, 1<<20)
	followers[0].putText("film/clip", expected)
	followers[1].waitForText("film/clip", expected)
	cluster.Peer(1).Kill()
	keeper.setOffline(false)
	keeper.waitForText("film/clip", expected)
}
