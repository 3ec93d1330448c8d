package peer_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDirectoryOfLaterFormatIsRefused(t *testing.T) {
	t.Parallel()
	node := peertest.NewMesh(t, 1).Nodes[0]
	node.Stop()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(node.Options.Directory, "format"), []byte("5\n"), 0o600))
	if _, err := peer.Open(node.Options); err == nil || !strings.Contains(err.Error(), "has format 5") {
		t.Fatalf("expected an error that names the format, actual %v", err)
	}
}

func TestContentOfMissingPackIsFetchedAgain(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	project, clip := mesh.CreateProject("film"), testutil.GenerateBytes(1, 2<<20)
	author, other := mesh.Nodes[0], mesh.Nodes[1]
	author.PutFile(project, "clip", clip)
	other.WaitForFile(project, "clip", clip)
	expected := author.Store().Stats()
	author.Stop()
	paths, err := filepath.Glob(filepath.Join(author.Options.Directory, "store", "*-bulk-*.pack"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Remove(paths[0]))
	author.Start()
	testutil.RequireEqual(t, true, author.Store().RemovalEpoch() > 0) // A new index would start at 0.
	testutil.WaitUntil(t, func() error {
		if actual := author.Store().Stats(); actual.StoredBytes < expected.StoredBytes {
			return fmt.Errorf("expected %+v, actual %+v", expected, actual)
		}
		return nil
	})
	other.Stop()
	author.WaitForFile(project, "clip", clip)
}
