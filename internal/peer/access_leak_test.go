package peer_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// createPrivateProject takes devices of the founder's member, the founder first, and makes them keep the project.
func createPrivateProject(t *testing.T, keepers ...*peertest.Node) claim.ProjectID {
	t.Helper()
	_, err := keepers[0].CreatePrivateProjects(t.Context(), []string{"sources"})
	testutil.RequireNoError(t, err)
	project := claim.ComputeProjectID(keepers[0].Catalog().MeshID(), "sources")
	for _, keeper := range keepers[1:] {
		_, err := keeper.Subscribe(t.Context(), []string{"sources"}, catalog.ModeKeep)
		testutil.RequireNoError(t, err)
	}
	return project
}

func TestSaveOnADeviceWithOnlyItsKeysKeepsAProjectPrivate(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	server, laptop, open := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
	outsider := mesh.AddNode(server, peer.InviteOptions{MemberName: "outsider"}).DeviceID()
	project := createPrivateProject(t, server, laptop)
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	entries, err := os.ReadDir(laptop.Options.Directory)
	testutil.RequireNoError(t, err)
	for _, entry := range entries {
		if !slices.Contains([]string{"device.key", "credentials", "config.toml", "api.token"}, entry.Name()) {
			testutil.RequireNoError(t, os.RemoveAll(filepath.Join(laptop.Options.Directory, entry.Name())))
		}
	}
	laptop.Start()
	data := testutil.GenerateBytes(1, 20<<10)
	root := laptop.PutFile(project, "interview", data).Content.Root
	server.Start()
	server.WaitForFile(project, "interview", data)

	testutil.RequireEqual(t, false, server.Catalog().IsValidAuthor(outsider, project))
	_, isShared, err := laptop.Store().ForProject(open).Stat(root.Ref)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, false, isShared)
}
