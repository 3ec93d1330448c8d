package pool_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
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
	testutil.RequireNoError(t, host.Node.Content().GetAllTrees().VerifyTree(t.Context(), f.files["clip0"].Content.Root))
}

func TestLeavingHostGoesOnFollowingAProjectWithAPin(t *testing.T) {
	f := newFixture(t)
	host := f.addHosts("a", ample)[0]
	testutil.RequireNoError(t, host.Node.Retention().SetFolderPin(t.Context(), f.project, "folder", "edits", nil))
	_, err := host.Node.Pool().Leave(t.Context())
	testutil.RequireNoError(t, err)
	paths, err := host.Node.Retention().ListPinnedPaths(f.project)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, catalog.ModeFollow, host.Node.Catalog().GetMode(host.Node.DeviceID(), f.project))
	testutil.RequireEqual(t, retention.PinnedPaths{"edits"}, paths)
}

// startBlockedDownload returns a host, with a subscription in mode, that has reserved clip0 and stored its root. The only
// holder reads no content until resume is called, and confirms every version.
func (f *fixture) startBlockedDownload(mode apitype.Mode) (host *apitest.Server, resume func()) {
	f.subscribe(f.writer, apitype.ModeFollow)
	author, fileSystem := replaceDisk(f.addSubscriber("author", apitype.ModeKeep), ample)
	f.files["clip0"] = author.Node.PutFile(f.project, "clip0", testutil.GenerateBytes(1, 4<<20))
	root := f.files["clip0"].Content.Root
	node, err := author.Node.Store().Read(root.Ref)
	testutil.RequireNoError(f.t, err)
	isResumed, resume := context.WithCancel(f.t.Context())
	fileSystem.SetInjector(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.OperationRead && strings.Contains(operation.Path, "-bulk-") {
			<-isResumed.Done()
		}
		return nil
	})
	author.Node.Transport().HandleCalls("copies/3", func(context.Context, claim.DeviceID, []byte) ([]byte, error) {
		return append(disk.AppendIdentity(make([]byte, len(catchup.Incarnation{})), disk.Simulate("author")), byte(copies.StatusRequired)), nil
	})
	host = f.addDevice("a")
	_, err = host.Subscribe(f.t.Context(), apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: mode})
	testutil.RequireNoError(f.t, err)
	f.join(host, ample)
	testutil.WaitUntil(f.t, func() error {
		if status := host.Node.Pool().GetStatus(f.t.Context()); status.Hosts[0].ReservedBytes == 0 {
			return fmt.Errorf("expected a reservation, actual %+v", status)
		}
		return nil
	})
	records := []store.Record{{Kind: store.KindContent, Ref: root.Ref, Data: node}}
	testutil.RequireNoError(f.t, host.Node.Store().Write(f.t.Context(), store.WriteRequest{PackClass: store.PackClassBulk, Records: records}))
	return host, resume
}

func TestEndOfAReservationLeavesTheDownloadOfAKeeperRunning(t *testing.T) {
	f := newFixture(t)
	host, resume := f.startBlockedDownload(apitype.ModeKeep)
	defer resume()
	_, err := host.Node.Pool().Leave(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, true, host.Node.Replication().GetDownloadState(f.project, f.files["clip0"].Content.Root) != fetch.DownloadNone)
	resume()
	host.SyncProjects()
}

func TestCacheDoesNotFreeADownloadOfThePool(t *testing.T) {
	f := newFixture(t)
	host, resume := f.startBlockedDownload(apitype.ModeFollow)
	defer resume()
	removalEpoch := host.Node.Store().RemovalEpoch()
	_, err := host.Node.Retention().ReclaimSpace(t.Context(), true)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, removalEpoch, host.Node.Store().RemovalEpoch())
	resume()
	f.waitForCopies([]*apitest.Server{host}, 1, 1)
}

func TestVerificationNamesADamagedPoolCopyOfAnEvictedFile(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("ab", ample)
	f.setCopies(2)
	f.writeFiles(1)
	f.waitForOwnCount(hosts[0])
	_, err := hosts[0].EvictPath(t.Context(), apitest.Project)
	testutil.RequireNoError(t, err)
	f.writer.Stop()
	hosts[1].Stop()
	hosts[0].Node.FlipStoredBit(f.content["clip0"][:64], 0)
	report, err := hosts[0].Node.Scrubber().Verify(t.Context(), time.Millisecond)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, len(report.Files))
}
