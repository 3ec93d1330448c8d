package peer_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func waitForProjectNames(t *testing.T, node *peertest.Node, expected ...string) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		var actual []string
		for _, project := range node.Catalog().ListProjects() {
			actual = append(actual, project.Name)
		}
		if !slices.Equal(expected, actual) {
			return fmt.Errorf("projects on %s: expected %q, actual %q", node.DeviceName(), expected, actual)
		}
		return nil
	})
}

func TestWipedKeeperOfAllProjectsWritesAndReadsAcrossRestarts(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	author, wiped := mesh.Nodes[0], mesh.Nodes[1]
	_, err := wiped.KeepAllProjects(t.Context())
	testutil.RequireNoError(t, err)
	project := mesh.CreateProject("film", author)
	author.PutFile(project, "old.txt", []byte("old"))
	wiped.WaitForFile(project, "old.txt", []byte("old"))
	author.Stop()
	wiped.WipeStore()
	wiped.Start()

	_, err = wiped.ResolveProject(t.Context(), "film")
	testutil.RequireNoError(t, err)
	wiped.PutFile(project, "new.txt", []byte("new"))
	wiped.Stop()
	wiped.Start()
	if actual, err := wiped.ReadFile(project, "new.txt"); string(actual) != "new" {
		t.Fatalf("expected %q, actual %q, error %v", "new", actual, err)
	}
	_, err = wiped.ReadFile(project, "old.txt")
	requireError(t, err, errcode.CatchingUp, "")

	author.Start()
	author.WaitForFile(project, "new.txt", []byte("new"))
	wiped.WaitForFile(project, "old.txt", []byte("old"))
}

func TestSubscriptionWhileCatchingUpCreatesOnlyProjectsThatGetFiles(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	other, wiped := mesh.Nodes[0], mesh.Nodes[1]
	mesh.CreateProject("film", other)
	other.Stop()
	wiped.WipeStore()
	wiped.Start()
	_, err := wiped.Subscribe(t.Context(), []string{"film", "flim", "later", "written"}, catalog.ModeKeep)
	testutil.RequireNoError(t, err)
	written, err := wiped.ResolveProject(t.Context(), "written")
	testutil.RequireNoError(t, err)
	wiped.PutFile(written, "a.txt", []byte("text"))

	other.Start()
	waitForMode(t, other, wiped, "film", catalog.ModeKeep)
	for _, node := range mesh.Nodes {
		waitForProjectNames(t, node, "film", "written")
		if _, err := node.ResolveProject(t.Context(), "flim"); !errors.Is(err, errcode.NotFound) {
			t.Fatalf("mistyped project on %s: expected %v, actual %v", node.DeviceName(), errcode.NotFound, err)
		}
	}
	subscribeProject(t, other, "written", catalog.ModeKeep)
	other.WaitForFile(written, "a.txt", []byte("text"))
	later := mesh.CreateProject("later", other)
	other.PutFile(later, "b.txt", []byte("text"))
	wiped.WaitForFile(later, "b.txt", []byte("text"))
}

func TestWipedFounderWithoutAddressesKnowsThatItIsNotAlone(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	founder, other, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
	other.PutFile(project, "a.txt", []byte("text"))
	other.Stop()
	founder.WipeStore()
	testutil.RequireNoError(t, os.Remove(filepath.Join(founder.Options.Directory, "addresses")))
	founder.Start()
	_, err := founder.ReadFile(project, "a.txt")
	requireError(t, err, errcode.CatchingUp, "")
	other.Start()
	founder.WaitForFile(project, "a.txt", []byte("text"))
}
