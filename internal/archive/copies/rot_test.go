package copies_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRotThatARebuildFromTablesMissesIsNotConfirmed(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	project, asker, holder, clip := mesh.CreateProject("film"), mesh.Nodes[0], mesh.Nodes[1], testutil.GenerateBytes(1, 3<<20)
	entry := holder.PutFile(project, "clip", clip)
	asker.WaitForFile(project, "clip", clip)
	versions := []copies.Version{{Claim: entry.Claim, Permanode: entry.Permanode, Root: entry.Content.Root}}
	// Both copies have the same defect, so no repair can make a later confirmation right.
	for _, node := range mesh.Nodes {
		node.Stop()
		node.FlipStoredBit(clip[1<<20:][:32], 0)
	}
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(holder.Options.Directory, "index")))
	holder.Start()
	asker.Start()
	countHolders := func(needsVerification bool) int {
		counts, err := asker.Copies().CountHolders(t.Context(), project, versions, 1, needsVerification)
		testutil.RequireNoError(t, err)
		return counts[0]
	}
	testutil.WaitUntil(t, func() error {
		if countHolders(false) == 0 {
			return os.ErrNotExist
		}
		return nil
	})
	testutil.RequireEqual(t, [2]int{0, 0}, [2]int{countHolders(true), countHolders(false)})
}
