package retention_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFilesWithEnoughCopiesEachNeedNoFullCopy(t *testing.T) {
	devices := startMesh(t, 3, 0, 2, nil)
	for index := range devices {
		devices[0].WriteFile(fmt.Sprint("film/clip", index), fmt.Sprint("footage", index))
	}
	syncAll(devices)
	for index, evicter := range devices {
		testutil.RequireNoError(t, evicter.evict(fmt.Sprint("film/clip", index)))
	}
	testutil.RequireEqual(t, 0, len(devices[0].listProjectsBelowMinimum()))
}

func TestFetchedFileOfAFollowerCountsAsACopy(t *testing.T) {
	devices := startMesh(t, 1, 1, 2, nil)
	keeper, follower := devices[0], devices[1]
	keeper.WriteFile("film/clip", apitest.GenerateContent(1, 100_000))
	syncAll(devices)
	follower.ReadFile("film/clip")
	keeper.expectCopies("film", 1)
	testutil.RequireEqual(t, 1, len(keeper.listProjectsBelowMinimum()))
	follower.fetch("film/clip")
	keeper.expectCopies("film", 2)
	testutil.RequireEqual(t, 0, len(keeper.listProjectsBelowMinimum()))
}

func TestProjectWithoutAKeeperIsReported(t *testing.T) {
	devices := startMesh(t, 2, 0, 2, nil)
	_, err := devices[1].CreateProjects(t.Context(), "other")
	testutil.RequireNoError(t, err)
	syncAll(devices)
	testutil.RequireEqual(t, 0, len(devices[0].listProjectsBelowMinimum()))
	_, err = devices[0].RevokeDevice(t.Context(), apitype.RevokeRequest{Device: "peer1"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, []apitype.ProjectCopies{{Project: "other"}}, devices[0].listProjectsBelowMinimum())
}

func TestDeviceWithoutClaimsReportsNoCopies(t *testing.T) {
	devices := startMesh(t, 2, 0, 2, nil)
	devices[0].WriteFile("film/clip", "footage")
	syncAll(devices)
	devices[0].Stop()
	devices[1].Stop()
	devices[1].Node.WipeStore()
	devices[1].restart()
	testutil.RequireEqual(t, 1, len(devices[1].listProjectsBelowMinimum()))
}

func TestKeeperWithOtherClaimsIsNoFullCopy(t *testing.T) {
	devices := startMesh(t, 2, 0, 2, nil)
	devices[0].WriteFile("film/first", "footage")
	syncAll(devices)
	// Claims of an unknown author are stored here, but no peer accepts them, so the two sets stay different.
	for index, diverged := range devices {
		node, key := diverged.Node, ed25519.NewKeyFromSeed(testutil.GenerateBytes(index, ed25519.SeedSize))
		project := claim.ComputeProjectID(node.Catalog().MeshID(), "film")
		writer, nonce := node.Content().NewWriter(project), claim.NewNonce()
		root, writeErr := writer.WriteFile(t.Context(), strings.NewReader(fmt.Sprint("only on peer", index)))
		signed, err := claim.Sign(claim.Body{Project: project, Permanodes: []claim.Nonce{nonce}, Operations: []claim.Operation{
			{Permanode: claim.ComputePermanodeRef(nonce), Key: claim.KeyLocation, Value: claim.Location{Name: fmt.Sprint("clip", index)}.Encode()},
			{Permanode: claim.ComputePermanodeRef(nonce), Key: claim.KeyContent, Value: claim.Content{Root: root}.Encode()},
		}}, key)
		testutil.RequireNoError(t, errors.Join(writeErr, err, writer.Flush(t.Context())))
		testutil.RequireNoError(t, node.Replica().ImportClaims(t.Context(), []*claim.Claim{signed}))
		writer.Close()
	}
	testutil.RequireEqual(t, []apitype.ProjectCopies{{Project: "film", CopyCount: 1, KeeperCount: 2}}, devices[0].listProjectsBelowMinimum())
}

func TestReplacedVersionThatNoDeviceHasHoldsNothingBack(t *testing.T) {
	// The keepers have no space while the follower writes, so its claims arrive without content.
	disks := []*faultfs.FS{faultfs.New(), faultfs.New()}
	devices := startMesh(t, 2, 1, 2, func(index int, node *peertest.Node) {
		if index < len(disks) {
			useSmallDisk(index, disks[index], 64<<20)(index, node)
		}
	})
	keepers, laptop := devices[:2], devices[2]
	for _, disk := range disks {
		disk.SetCapacity(disk.CountUsedBytes() + 900<<10)
	}
	laptop.WriteFile("film/clip", apitest.GenerateContent(1, 200_000))
	for _, keeper := range keepers {
		keeper.waitForEntry("film/clip", func(apitype.Entry) bool { return true })
	}
	laptop.Stop()
	// A running keeper could still store the content that it has received.
	for index, keeper := range keepers {
		testutil.RequireEqual(t, false, keeper.getEntry("film/clip").Complete)
		keeper.Stop()
		disks[index].SetCapacity(64 << 20)
	}
	for _, keeper := range keepers {
		keeper.restart()
	}
	_, err := keepers[0].WaitUntilSynced(t.Context(), apitype.WaitRequest{Timeout: "8s"})
	testutil.RequireErrorIs(t, errcode.Incomplete, err)

	keepers[0].WriteFile("film/clip", "replacement")
	syncAll(keepers)
	testutil.RequireEqual(t, 0, len(keepers[0].listProjectsBelowMinimum()))
	keepers[0].waitForProject(func(project apitype.Project) bool { return project.IncompleteCount == 1 })
}
