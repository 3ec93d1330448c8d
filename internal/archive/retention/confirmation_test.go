package retention_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// encodeAnswer returns a copies response for one version.
func encodeAnswer(status copies.Status) []byte {
	incarnation := catchup.Incarnation{1}
	return append(disk.AppendIdentity(incarnation[:], disk.Simulate("confirmer")), byte(status))
}

// pauseConfirmations makes confirmer hold back its answers to asker until resume, and then confirm one version.
// It tells every other device that it has evicted the version. The channel is closed at the first query of asker.
func pauseConfirmations(confirmer, asker *device) (isAsked <-chan struct{}, resume func()) {
	asked, resumed, askerID := make(chan struct{}), make(chan struct{}), asker.Node.DeviceID()
	reportQuery := sync.OnceFunc(func() { close(asked) })
	confirmer.Node.Transport().HandleCalls("copies/3", func(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
		if len(request) == 0 || remote != askerID {
			return encodeAnswer(copies.StatusEvicted), nil
		}
		reportQuery()
		select {
		case <-resumed:
		case <-ctx.Done():
		}
		return encodeAnswer(copies.StatusRequired), nil
	})
	return asked, func() { close(resumed) }
}

func TestEvictingDeviceConfirmsNothing(t *testing.T) {
	devices := startMesh(t, 3, 0, 2, nil)
	devices[0].WriteFile("film/clip", "footage")
	syncAll(devices)
	isAsked, resume := pauseConfirmations(devices[1], devices[0])
	result := make(chan error)
	go func() { result <- devices[0].evict("film/clip") }()
	<-isAsked
	expectRefusal(t, devices[2].evict("film/clip"), `"peer0" is giving up its copy`)
	resume()
	testutil.RequireNoError(t, <-result)
}

func TestCachedCopyThatBecomesRequiredDuringItsFreeingStaysAndConfirmsNothing(t *testing.T) {
	devices := startMesh(t, 2, 0, 1, nil)
	holder, other := devices[0], devices[1]
	holder.WriteFile("film/clip", "footage")
	syncAll(devices)
	testutil.RequireNoError(t, holder.evict("film/clip"))
	holder.ReadFile("film/clip")
	isAsked, resume := pauseConfirmations(other, holder)
	result := make(chan error)
	go func() {
		_, err := holder.ReclaimSpace(t.Context())
		result <- err
	}()
	<-isAsked
	holder.fetch("film/clip")
	expectRefusal(t, other.evict("film/clip"), `"peer0" is giving up its copy`)
	resume()
	testutil.RequireNoError(t, <-result)
	holder.expectAvailability(map[string]apitype.Availability{"film/clip": ""})
	testutil.RequireNoError(t, other.evict("film/clip"))
}

func TestPinnedCopyConfirmsNothing(t *testing.T) {
	devices := startMesh(t, 1, 1, 1, nil)
	keeper, follower := devices[0], devices[1]
	keeper.WriteFile("film/clip", "footage")
	follower.WriteFile("film/own", "written on the follower")
	syncAll(devices)
	follower.pin("film")
	follower.SyncProjects()
	expectRefusal(t, keeper.evict("film/clip"), `"peer1" has only a pinned copy`)
	testutil.RequireNoError(t, keeper.evict("film/own"))
	expectRefusal(t, follower.evict("film/own"), `"peer0" has evicted its copy`)
}

func TestFormerKeeperStaysRequiredUntilOthersConfirm(t *testing.T) {
	disk := faultfs.New()
	devices := startMesh(t, 3, 0, 2, useSmallDisk(2, disk, 64<<20))
	keeper, former := devices[0], devices[2]
	keeper.WriteFile("film/confirmed", apitest.GenerateContent(1, 2<<20))
	keeper.WriteFile("film/short", apitest.GenerateContent(2, 2<<20))
	syncAll(devices)
	testutil.RequireNoError(t, devices[1].evict("film/short"))
	former.subscribe(apitype.ModeFollow)
	keeper.WriteFile("film/later", apitest.GenerateContent(3, 100_000))
	syncAll(devices)
	// The scan that records the kept versions has ended once a read no longer counts as a copy.
	keeper.expectCopies("film/short", 2)
	testutil.WaitUntil(t, func() error {
		actual, err := former.CountCopies(t.Context(), "film/later", client.CopiesOptions{})
		if err == nil && actual.Devices[0].Cause != apitype.CauseNotHeld {
			err = fmt.Errorf("expected a version that is not held, actual %+v", actual)
		}
		return err
	})
	former.ReadFile("film/later")
	former.reclaimCache()
	former.expectAvailability(map[string]apitype.Availability{"film/confirmed": "", "film/short": "", "film/later": "elsewhere"})

	disk.SetCapacity(disk.CountUsedBytes() + 1<<20)
	former.waitForEntry("film/confirmed", func(entry apitype.Entry) bool { return !entry.Complete })
	disk.SetCapacity(disk.CountUsedBytes() + 1<<20)
	former.Node.Retention().MakeRoom(t.Context(), 10<<20)
	former.expectAvailability(map[string]apitype.Availability{"film/short": ""})
	keeper.expectCopies("film/short", 2)
}

func TestDropThatALateWriteRefusesChangesNothing(t *testing.T) {
	devices := startMesh(t, 2, 0, 1, nil)
	dropper, other := devices[0], devices[1]
	_, err := dropper.CreateDirectory(t.Context(), "film/day1")
	testutil.RequireNoError(t, err)
	syncAll(devices)
	isAsked, resume := pauseConfirmations(other, dropper)
	result := make(chan error)
	go func() {
		_, err := dropper.DropProject(t.Context(), "film")
		result <- err
	}()
	<-isAsked
	// The second query has two versions, to which the paused device gives no valid answer.
	dropper.WriteFile("film/late", "footage")
	catalogBefore := dropper.Node.Catalog().CredentialsVersion()
	resume()
	expectRefusal(t, <-result, "did not answer")
	testutil.RequireEqual(t, catalogBefore, dropper.Node.Catalog().CredentialsVersion())
	other.Stop()
	testutil.RequireEqual(t, "footage", dropper.ReadFile("film/late"))
}

func TestProjectThatIsCatchingUpBlocksOnlyItself(t *testing.T) {
	devices := startMesh(t, 3, 0, 1, nil)
	holder, absent := devices[0], devices[2]
	holder.WriteFile("film/clip", apitest.GenerateContent(1, 1<<20))
	_, err := absent.CreateProjects(t.Context(), "other")
	testutil.RequireNoError(t, err)
	absent.WriteFile("other/clip", "footage")
	syncAll(devices)
	absent.Stop()
	_, err = holder.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{"other"}, Mode: apitype.ModeKeep})
	testutil.RequireNoError(t, err)
	if result, err := holder.EvictPath(t.Context(), "film/clip"); err != nil || result.ReclaimError != "" || result.FreedBytes < 1<<20 {
		t.Fatalf("expected 1 MiB to be freed, actual %+v, error %v", result, err)
	}
	testutil.RequireEqual(t, 0, len(holder.reclaim().Notices))
	_, err = holder.DropProject(t.Context(), "other")
	testutil.RequireNoError(t, err)
}
