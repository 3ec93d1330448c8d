package pool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestKeeperThatIsAHostTakesCopiesWhileManyVersionsAreUnavailable(t *testing.T) {
	f := newFixture(t)
	host := f.join(f.addSubscriber("a", apitype.ModeKeep), ample)
	body := claim.Body{Project: f.project, Timestamp: time.Now().UnixNano()}
	for index := range 5000 { // The fetcher tracks fewer.
		root := tree.ComputeChunkRoot(fmt.Append(nil, "absent", index))
		body.Operations = append(body.Operations, claim.Operation{Permanode: root.Ref, Key: claim.KeyContent, Value: claim.Content{Root: root}.Encode()})
	}
	_, err := f.writer.Node.Replica().CommitLocal(t.Context(), body)
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		for _, operation := range body.Operations {
			value, _ := claim.DecodeContent(operation.Value)
			if state := host.Node.Replication().GetDownloadState(f.project, value.Root); state != fetch.DownloadUnavailable {
				return fmt.Errorf("expected an unavailable tree, actual state %d", state)
			}
		}
		return nil
	})
	f.writeFiles(5)
	f.waitForCopies([]*apitest.Server{host}, 1, 1)
}

func TestRenewedHostStaysAHost(t *testing.T) {
	f := newFixture(t)
	host := f.addHosts("a", ample)[0]
	f.setCopies(1)
	f.writeFiles(1)
	f.waitForOwnCount(host)
	expected := host.Node.Catalog().GetHosting(host.Node.DeviceID())
	host.Stop()
	_, err := peer.RenewIdentity(host.Node.Options.Directory, "renewed")
	testutil.RequireNoError(t, err)
	host = host.Restart()
	testutil.RequireEqual(t, expected, host.Node.Catalog().GetHosting(host.Node.DeviceID()))
	project, _ := host.Node.Catalog().GetProject(f.project)
	testutil.RequireEqual(t, catalog.ModeNone, project.OwnMode)
	f.waitForOwnCount(host)
}

func TestKeepAfterADropOnAHostFetchesTheEarlierFiles(t *testing.T) {
	f := newFixture(t)
	f.addSubscriber("keeper", apitype.ModeKeep)
	host := f.join(f.addSubscriber("a", apitype.ModeKeep), 1)
	f.setCopies(1)
	f.writeFiles(1)
	host.SyncProjects()
	testutil.WaitUntil(t, func() error {
		_, err := host.DropProject(t.Context(), apitest.Project)
		return err
	})
	f.subscribe(host, apitype.ModeKeep)
	testutil.RequireNoError(t, host.Node.Content().VerifyTree(t.Context(), f.files["clip0"].Content.Root))
}

func TestLeavingHostGoesOnFollowingAProjectWithAPin(t *testing.T) {
	f := newFixture(t)
	host := f.addHosts("a", ample)[0]
	testutil.RequireNoError(t, host.Node.Retention().SetFolderPin(t.Context(), f.project, "folder", "edits"))
	_, err := host.Node.Pool().Leave(t.Context())
	testutil.RequireNoError(t, err)
	paths, err := host.Node.Retention().ListPinnedPaths(f.project)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, catalog.ModeFollow, host.Node.Catalog().GetMode(host.Node.DeviceID(), f.project))
	testutil.RequireEqual(t, retention.PinnedPaths{"edits"}, paths)
}
