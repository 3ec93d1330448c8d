package replication_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// blockClaimWrites blocks the store pack class of claims in a completion callback until unblock is called.
func blockClaimWrites(node *peertest.Node) (unblock func()) {
	blocked, released, data := make(chan struct{}), make(chan struct{}), []byte("blocker")
	records := []store.Record{{Kind: store.KindContent, Ref: blob.ComputeRef(data), Data: data}}
	node.Store().Submit(store.WriteRequest{PackClass: store.PackClassSmall, Records: records}, func(error) {
		close(blocked)
		<-released
	})
	<-blocked
	return sync.OnceFunc(func() { close(released) })
}

func TestContentRemovedWhileItsClaimIsStoredIsFetched(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	author, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
	data := testutil.GenerateBytes(1, content.SmallFileSize)
	// The claim must arrive in an exchange. The prefetch of a pushed claim has no effect that the test could wait for.
	keeper.Stop()
	author.PutFile(project, "cut", data)
	author.Stop()
	keeper.Start()
	writer := keeper.Content().NewWriter(project)
	root, err := writer.WriteFile(t.Context(), bytes.NewReader(data))
	testutil.RequireNoError(t, errors.Join(err, writer.Flush(t.Context())))
	writer.Close()

	unblock := blockClaimWrites(keeper)
	defer unblock()
	author.Start()
	testutil.WaitUntil(t, func() error {
		isResolved, err := keeper.Sets().GetContentSet(project).Contains(root.Ref[:])
		if err == nil && (!isResolved || len(keeper.Replication().ListTransfers()) > 0) {
			err = fmt.Errorf("the prefetch of tree %s has not finished", root.Ref)
		}
		return err
	})
	// Reclaim does the same to a blob without an indexed claim, but its compaction would wait for the blocked pack class.
	err = keeper.Store().DropBlobs(store.KindContent, func(*pebble.Batch) ([]blob.Ref, error) { return []blob.Ref{root.Ref}, nil })
	testutil.RequireNoError(t, errors.Join(err, keeper.Content().ReindexProjects(t.Context())))
	testutil.RequireEqual(t, 0, keeper.Content().CountMissing(project))
	unblock()

	// A read would fetch the tree on demand.
	testutil.WaitUntil(t, func() error {
		isComplete, err := keeper.Content().IsComplete(project, root)
		if err == nil && !isComplete {
			err = fmt.Errorf("tree %s is incomplete, with %d missing trees and the transfers %v", root.Ref, keeper.Content().CountMissing(project), keeper.Replication().ListTransfers())
		}
		return err
	})
}
