package pool_test

import (
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReleaseNeedsAConfirmationOfEachVersionOfATree(t *testing.T) {
	f := newFixture(t)
	keeper := f.addSubscriber("keeper", apitype.ModeKeep)
	hosts := f.addHosts("abc", ample)
	f.writeFiles(1)
	item := retention.PooledTree{Root: f.files["clip0"].Content.Root}
	for _, entry := range []namespace.Entry{f.writer.Node.PutFile(f.project, "duplicate", f.content["clip0"]), f.files["clip0"]} {
		item.Versions = append(item.Versions, retention.PooledVersion{Version: completeness.Version{Root: item.Root, Permanode: entry.Permanode, Claim: entry.Claim}})
	}
	f.waitForCopies(hosts, 3, 3)
	for _, server := range append([]*apitest.Server{keeper}, hosts...) {
		server.Node.WaitForFile(f.project, "duplicate", f.content["clip0"])
	}
	_, err := keeper.EvictPath(t.Context(), apitest.Project+"/clip0")
	testutil.RequireNoError(t, err)
	for expectedCount, copyCount := range []int{4, 3} {
		released, _, err := hosts[0].Node.Retention().ReleasePooled(t.Context(), f.project, []retention.PooledTree{item}, copies.ReleaseRule{CopyCount: copyCount})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expectedCount, len(released))
	}
}

func TestHostsFindASourceThatHoldsTheTreeAsAnotherVersion(t *testing.T) {
	f := newFixture(t)
	f.subscribe(f.writer, apitype.ModeFollow)
	author := f.addSubscriber("author", apitype.ModeFollow)
	f.files["take"] = author.Node.PutFile(f.project, "take", testutil.GenerateBytes(1, 1<<20))
	f.writer.Node.PutFile(f.project, "final", nil)
	testutil.WaitUntil(t, func() error {
		_, err := f.writer.Node.Namespace().Move(t.Context(), f.project, "take", f.project, "final", namespace.MoveOptions{})
		return err
	})
	f.waitForCopies(f.addHosts("a", ample), 1, 1)
}

func TestHostTakesAVersionWhoseNewChunksFit(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("a", 3<<19)
	f.setCopies(1)
	f.writeFile("clip", 1<<20)
	f.waitForCopies(hosts, 1, 1)
	f.files["appended"] = f.writer.Node.PutFile(f.project, "clip", slices.Concat(f.content["clip"], testutil.GenerateBytes(9, 10_000)))
	f.waitForCopies(hosts, 1, 1)
	f.waitForOwnCount(hosts[0].Restart())
}
