//go:build linux

package folder_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// folderCluster is a set of peer processes, each with a folder on the same project.
type folderCluster struct {
	*clustertest.Cluster
	t     *testing.T
	trees []foldertest.Tree
}

func startCluster(t *testing.T, options launcher.Options) *folderCluster {
	cluster := &folderCluster{Cluster: clustertest.Start(t, 0, options), t: t}
	cluster.CreateProject(projectName)
	for index := range cluster.Peers() {
		cluster.trees = append(cluster.trees, foldertest.Tree{Root: filepath.Join(t.TempDir(), "folder"), T: t})
		cluster.RunCommand(index, "folder", "add", projectName, cluster.trees[index].Root)
	}
	return cluster
}

// waitForEqualTrees requires that events alone make the trees equal, and that scans then change nothing.
func (c *folderCluster) waitForEqualTrees() (files snapshot) {
	c.t.Helper()
	compareTrees := func() (err error) {
		files, err = c.trees[0].ReadSnapshot()
		for index, tree := range c.trees {
			folders, listErr := c.Peer(index).Client().ListFolders(c.t.Context())
			if listErr == nil && folders[0].State != apitype.FolderSynced {
				listErr = fmt.Errorf("peer %d: %+v", index, folders[0])
			}
			err = errors.Join(err, listErr, tree.Compare(files))
		}
		return err
	}
	c.WaitUntil(compareTrees)
	expected := files
	for index := range c.trees {
		c.RunCommand(index, "wait")
	}
	testutil.RequireNoError(c.t, errors.Join(compareTrees(), c.trees[0].Compare(expected)))
	return files
}

func TestEditsWithClocksYearsApart(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	peers := launcher.NewPeerSpecs(2)
	peers[0].ClockOffset, peers[1].ClockOffset = year, -year
	cluster := startCluster(t, launcher.Options{Peers: peers})
	for index := range 4 {
		if index == 2 {
			for _, corrected := range cluster.Peers() {
				corrected.ClockOffset = 0
				cluster.RestartPeer(corrected.Index)
			}
		}
		expected := snapshot{"x": fmt.Sprint("v", index)}
		cluster.trees[index%2].WriteFiles(expected)
		testutil.RequireEqual(t, expected, cluster.waitForEqualTrees())
	}
}
