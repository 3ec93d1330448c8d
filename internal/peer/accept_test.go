package peer_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestAcceptEndsTheCatchUpOfOnlyOneProject(t *testing.T) {
	t.Parallel()
	for name, loseState := range map[string]func(*testing.T, *peertest.Node){
		"wiped store": func(_ *testing.T, node *peertest.Node) { node.WipeStore() },
		"founder with only its keys": func(t *testing.T, node *peertest.Node) {
			node.Stop()
			entries, err := os.ReadDir(node.Options.Directory)
			testutil.RequireNoError(t, err)
			for _, entry := range entries {
				if !slices.Contains([]string{"device.key", "credentials", "config.toml", "api.token"}, entry.Name()) {
					testutil.RequireNoError(t, os.RemoveAll(filepath.Join(node.Options.Directory, entry.Name())))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh := peertest.NewMesh(t, 2)
			laptop, server := mesh.Nodes[0], mesh.Nodes[1]
			film, notes := mesh.CreateProject("film"), mesh.CreateProject("notes", laptop)
			server.PutFile(film, "cut", []byte("final"))
			server.Stop()
			loseState(t, laptop)
			for range 2 {
				laptop.Start()
				_, err := laptop.ReadFile(film, "cut")
				testutil.RequireErrorIs(t, errcode.CatchingUp, err)
				testutil.RequireNoError(t, laptop.Replication().AcceptProject(notes))
				_, err = laptop.ReadFile(notes, "absent")
				testutil.RequireErrorIs(t, errcode.NotFound, err)
				laptop.Stop()
			}
			laptop.Start()
			server.Start()
			laptop.WaitForFile(film, "cut", []byte("final"))
		})
	}
}

func TestProjectThatHasLostItsClaimsCannotBeDropped(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	laptop, server, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
	laptop.PutFile(project, "clip", []byte("footage"))
	server.WaitForFile(project, "clip", []byte("footage"))
	laptop.Stop()
	server.WipeStore()
	server.Start()
	_, err := server.Retention().DropProject(t.Context(), project)
	testutil.RequireErrorIs(t, errcode.CatchingUp, err)
	testutil.RequireNoError(t, server.Replication().AcceptProject(project))
	_, err = server.Retention().DropProject(t.Context(), project)
	testutil.RequireNoError(t, err)
}
