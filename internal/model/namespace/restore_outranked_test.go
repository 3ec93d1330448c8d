package namespace

import (
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRestoreOfAFileOverABundleThatOutranksADirectoryIsRefused(t *testing.T) {
	a, b := newPair(t, fileMap{})
	file := a.putText("cut", "a file")
	a.deleteTree("cut")
	saved, err := a.PutFile(a.ctx, a.project, "cut", strings.NewReader("a bundle"), PutOptions{Bundle: claim.BundleInfo{Manifest: tree.ComputeChunkRoot([]byte("a bundle")), Size: 1}})
	testutil.RequireNoError(t, err)
	b.putText("cut/clip", "a clip")
	mergePeers(a, b)
	testutil.RequireErrorIs(t, errcode.Conflict, getError(a.Restore(a.ctx, a.project, "cut", RestoreOptions{Version: file.Claim})))
	testutil.RequireEqual(t, saved.Claim, a.requireEntry("cut").Claim)
}
