package retention_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const smallDiskSize, clipSize = 16 << 20, 2 << 20

// startSmallWriter returns two keepers, and a follower with a disk of smallDiskSize and a reserve of an eighth of it.
func startSmallWriter(t *testing.T) (devices []*device, follower *device) {
	devices = startMesh(t, 2, 1, 2, func(index int, node *peertest.Node) {
		if useSmallDisk(2, faultfs.New(), smallDiskSize)(index, node); index == 2 {
			testutil.RequireNoError(t, config.Update(node.Options.Directory, func(settings *config.Config) { settings.ReserveBytes = smallDiskSize / 8 }))
		}
	})
	return devices, devices[2]
}

// writeClips writes count files with the seeds from firstSeed on. The bodies have no declared length.
func (d *device) writeClips(firstSeed, count byte) error {
	for seed := firstSeed; seed < firstSeed+count; seed++ {
		content := io.MultiReader(strings.NewReader(apitest.GenerateContent(seed, clipSize)))
		if _, err := d.PutFile(d.t.Context(), fmt.Sprint("film/clip", seed), content, client.PutOptions{}); err != nil {
			return err
		}
	}
	return nil
}

func (d *device) expectComplete(expected map[string]bool) {
	d.t.Helper()
	for path, isExpected := range expected {
		if actual := d.getEntry(path).Complete; actual != isExpected {
			d.t.Errorf("%s: expected complete to be %v, actual %v", path, isExpected, actual)
		}
	}
}

func TestFollowerWritesAndReadsFiveTimesItsDisk(t *testing.T) {
	const clipCount = 5 * smallDiskSize / clipSize
	devices, follower := startSmallWriter(t)
	testutil.RequireNoError(t, follower.writeClips(0, clipCount))
	follower.restartWithoutIndex()
	syncAll(devices)
	follower.expectAvailability(map[string]apitype.Availability{"film/clip0": apitype.AvailabilityElsewhere})
	follower.expectCopies("film/clip0", 2)
	for seed := range byte(clipCount) {
		testutil.RequireEqual(t, true, follower.ReadFile(fmt.Sprint("film/clip", seed)) == apitest.GenerateContent(seed, clipSize))
	}
}

func TestFollowerKeepsItsWritesWithTooFewConfirmations(t *testing.T) {
	devices, follower := startSmallWriter(t)
	devices[1].Stop()
	devices[1].Node.Stop()
	testutil.RequireErrorIs(t, errcode.DiskFull, follower.writeClips(0, smallDiskSize/clipSize))
	follower.expectComplete(map[string]bool{"film/clip0": true, "film/clip1": true, "film/clip2": true, "film/clip3": true})
}

func TestFollowerKeepsPinnedFetchedAndRequestedWrites(t *testing.T) {
	devices, follower := startSmallWriter(t)
	for seed, name := range []string{"pinned", "fetched", "requested", "plain"} {
		follower.WriteFile("film/"+name, apitest.GenerateContent(byte(100+seed), 1<<20))
	}
	follower.pin("film/pinned")
	follower.fetch("film/fetched")
	entry := follower.getEntry("film/requested")
	request := apitype.VersionCopiesRequest{Project: "film", Minimum: 3, Versions: []apitype.SavedVersion{{Claim: entry.Claim, Ref: entry.Ref}}}
	_, err := follower.WaitForVersionCopies(t.Context(), request, func(apitype.Copies) {})
	testutil.RequireNoError(t, err)
	follower.restartWithoutIndex()
	syncAll(devices) // The keepers can then confirm all four files, which are the first in the order of freeing.
	testutil.RequireNoError(t, follower.writeClips(0, smallDiskSize/clipSize+2))
	follower.expectComplete(map[string]bool{"film/pinned": true, "film/fetched": true, "film/requested": true, "film/plain": false})
}

func TestFollowerFreesReplacedVersionsFirst(t *testing.T) {
	devices, follower := startSmallWriter(t)
	follower.WriteFile("film/oldest", apitest.GenerateContent(100, 1<<20))
	for seed := range byte(2 * smallDiskSize / clipSize) {
		follower.WriteFile("film/render", apitest.GenerateContent(seed, clipSize))
		syncAll(devices)
	}
	follower.expectComplete(map[string]bool{"film/oldest": true, "film/render": true})
}

func TestFreedWriteIsFetchedByAPinAndByAKeeper(t *testing.T) {
	devices := startMesh(t, 2, 1, 2, nil)
	follower, request := devices[2], apitype.ReleaseRequest{Project: "film"}
	for seed, path := range []string{"film/pinned", "film/kept"} {
		entry := follower.WriteFile(path, apitest.GenerateContent(byte(seed), 100<<10))
		request.Versions = append(request.Versions, apitype.SavedVersion{Path: path, Claim: entry.Claim, Ref: entry.Ref})
	}
	_, err := follower.WaitForRelease(t.Context(), request, func(int, string) {})
	testutil.RequireNoError(t, err)
	follower.expectComplete(map[string]bool{"film/pinned": false, "film/kept": false})
	follower.pin("film/pinned")
	follower.waitForEntry("film/pinned", isComplete)
	follower.subscribe(apitype.ModeKeep)
	follower.waitForEntry("film/kept", isComplete)
}

func TestCacheSizeBoundsWhatWasOnlyRead(t *testing.T) {
	const fileCount, fileSize, cacheBytes = 8, 256 << 10, 1 << 20
	devices := startMesh(t, 2, 1, 2, func(_ int, node *peertest.Node) {
		testutil.RequireNoError(t, config.Update(node.Options.Directory, func(settings *config.Config) { settings.CacheBytes = cacheBytes }))
	})
	follower := devices[2]
	follower.WriteFile("film/own", apitest.GenerateContent(100, 2*cacheBytes))
	for seed := range byte(fileCount) {
		devices[0].WriteFile(fmt.Sprint("film/clip", seed), apitest.GenerateContent(seed, fileSize))
	}
	syncAll(devices)
	for seed := range fileCount {
		follower.ReadFile(fmt.Sprint("film/clip", seed))
		time.Sleep(time.Millisecond) // The clock of Windows may otherwise give equal read times.
	}
	for seed := range fileCount - cacheBytes/fileSize {
		follower.waitForEntry(fmt.Sprint("film/clip", seed), func(entry apitype.Entry) bool { return !entry.Complete })
	}
	follower.expectComplete(map[string]bool{"film/own": true, "film/clip6": true, "film/clip7": true})
}
