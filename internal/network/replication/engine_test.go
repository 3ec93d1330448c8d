package replication_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func waitForEqualClaims(t *testing.T, project claim.ProjectID, expectedCount int, nodes ...*peertest.Node) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		expected, err := nodes[0].Sets().GetClaimSet(project).Summarize()
		testutil.RequireNoError(t, err)
		expected.Count = int64(expectedCount)
		for _, node := range nodes {
			actual, err := node.Sets().GetClaimSet(project).Summarize()
			testutil.RequireNoError(t, err)
			if state := node.Replication().GetState(project); actual != expected || state != apitype.StateSynced {
				return fmt.Errorf("%s is %s: expected the claims %v, actual %v", node.DeviceName(), state, expected, actual)
			}
		}
		return nil
	})
}

func TestPeersConvergeAlthoughOneMissesHalfOfTheWrites(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 7)
	project, expected := mesh.CreateProject("film"), map[string][]byte{}
	for index := range 60 {
		if index == 30 {
			mesh.Nodes[0].Stop()
		}
		path := fmt.Sprint(index)
		expected[path] = testutil.GenerateBytes(index, []int{0, 200, 10 << 10, 64 << 10, 200 << 10}[index%5])
		mesh.Nodes[1+index%(len(mesh.Nodes)-1)].PutFile(project, path, expected[path])
	}
	mesh.Nodes[0].Start()
	waitForEqualClaims(t, project, len(expected), mesh.Nodes...)
	for _, node := range mesh.Nodes {
		for path, data := range expected {
			node.WaitForFile(project, path, data)
		}
	}
}

func TestClaimDamagedAtRunTimeIsFetchedAgain(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted: ", isRestarted), func(t *testing.T) {
			t.Parallel()
			mesh := peertest.NewMesh(t, 2)
			holder, damaged, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
			ref := holder.PutFile(project, "file", []byte("text")).Claim
			damaged.WaitForFile(project, "file", []byte("text"))
			holder.Stop()
			expected, err := damaged.Store().Read(ref)
			testutil.RequireNoError(t, err)
			damaged.FlipStoredBit(expected, 50)
			if _, err := damaged.Store().Read(ref); !errors.Is(err, errcode.NotFound) {
				t.Fatalf("expected %v, actual %v", errcode.NotFound, err)
			}
			if isRestarted {
				damaged.Stop()
				damaged.Start()
			}
			testutil.RequireEqual(t, apitype.StateCatchingUp, damaged.Replication().GetState(project))
			holder.Start()
			waitForEqualClaims(t, project, 1, holder, damaged)
			actual, err := damaged.Store().Read(ref)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, expected, actual)
		})
	}
}

func TestClaimBeingStoredWhileAFollowerBecomesAKeeperGetsItsContent(t *testing.T) {
	t.Parallel()
	mesh, disk := peertest.NewMesh(t, 2), faultfs.New()
	author, follower, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
	_, err := follower.Subscribe(t.Context(), []string{"film"}, catalog.ModeFollow)
	testutil.RequireNoError(t, err)
	follower.Stop()
	follower.Options.FS = disk
	follower.Start()
	author.PutFile(project, "earlier", testutil.GenerateBytes(1, 200<<10))
	waitForEqualClaims(t, project, 1, author, follower)

	var isBlocked atomic.Bool
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	disk.SetInjector(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.OperationSync && strings.HasSuffix(operation.Path, ".pack") {
			isBlocked.Store(true)
			<-blocked.Done()
		}
		return nil
	})
	waitForCondition := func(description string, isMet func() bool) {
		testutil.WaitUntil(t, func() error {
			if !isMet() {
				return errors.New("expected " + description)
			}
			return nil
		})
	}
	author.PutFile(project, "later", testutil.GenerateBytes(2, 200<<10))
	waitForCondition("a blocked fsync", isBlocked.Load)
	subscription := follower.Catalog().BuildSubscriptions([]string{"film"}, catalog.ModeKeep, time.Now())[0]
	follower.Catalog().Apply([]*claim.Claim{{Body: subscription, Author: follower.DeviceID()}})
	waitForCondition("the download of the earlier file", func() bool { return len(follower.Replication().ListTransfers()) > 0 })
	unblock()
	waitForEqualClaims(t, project, 2, author, follower)
	testutil.RequireEqual(t, 0, follower.Content().CountMissing(project))
}
