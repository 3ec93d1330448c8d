package scrub_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReclaimKeepsTheContentOfRecordsThatMayReturn(t *testing.T) {
	for _, pattern := range []string{"unique-name", "PMT\x01"} { // the claim and a tree node
		for _, hasIndex := range []bool{false, true} {
			t.Run(pattern[:3]+"/"+strconv.FormatBool(hasIndex), func(t *testing.T) {
				t.Parallel()
				mesh := peertest.NewMesh(t, 1)
				node, project, clip := mesh.Nodes[0], mesh.CreateProject("film"), testutil.GenerateBytes(1, 500_000)
				node.PutFile(project, "unique-name", clip)
				for index := range 3 {
					node.PutFile(project, strconv.Itoa(index), nil)
				}
				node.Stop()
				if node.FlipStoredBit([]byte(pattern), len(pattern)); !hasIndex {
					testutil.RequireNoError(t, os.RemoveAll(filepath.Join(node.Options.Directory, "index")))
				}
				backup := t.TempDir()
				testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(filepath.Join(node.Options.Directory, "store"))))
				paths := node.ListPacks()
				node.Start()
				_, err := node.Scrubber().Verify(t.Context(), 0)
				testutil.RequireNoError(t, err)
				testutil.WaitUntil(t, func() error { return node.Replication().WaitUntilReady(t.Context(), project) })
				_, err = node.Retention().ReclaimSpace(t.Context(), false)
				testutil.RequireNoError(t, err)
				node.Stop()
				for _, path := range paths {
					testutil.RequireNoError(t, os.Rename(filepath.Join(backup, filepath.Base(path)), path))
				}
				node.FlipStoredBit([]byte(pattern), len(pattern))
				node.Start()
				node.WaitForFile(project, "unique-name", clip)
			})
		}
	}
}

func TestRecordThatReadsIntactAgainCompletesItsFile(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	node, project, clip := mesh.Nodes[0], mesh.CreateProject("film"), testutil.GenerateBytes(1, 500_000)
	files := map[string][]byte{"clip": clip, "note": testutil.GenerateBytes(2, 100)}
	for path, data := range files {
		node.PutFile(project, path, data)
		node.FlipStoredBit(data[:64], 64)
	}
	expectReport(t, node, 0, "film/clip damaged false", "film/note damaged false")
	for _, data := range files {
		node.FlipStoredBit(data[:64], 64)
	}
	testutil.WaitUntil(t, func() error {
		if state := node.Replication().GetState(project); state != apitype.StateSynced || node.Content().CountMissing(project) > 0 {
			return fmt.Errorf("the project is %s with %d missing trees", state, node.Content().CountMissing(project))
		}
		return nil
	})
	node.WaitForFile(project, "clip", clip)
}

func TestProjectIsNotSyncedBeforeTheReindexOfALoss(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	node, project := mesh.Nodes[0], mesh.CreateProject("film")
	entry := node.PutFile(project, "note", []byte("text"))
	node.Content().Close() // stops the background reindex
	testutil.RequireNoError(t, node.Store().DropBlobs(store.KindContent, func(*pebble.Batch) ([]blob.Ref, error) { return []blob.Ref{entry.Content.Root.Ref}, nil }))
	testutil.RequireEqual(t, apitype.StateSyncing, node.Replication().GetState(project))
}
