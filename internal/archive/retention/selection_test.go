package retention_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEvictionCoversOneSideOfAConflict(t *testing.T) {
	devices := startMesh(t, 2, 0, 1, nil)
	keeper := devices[0]
	keeper.WriteFile("film/cut", "base")
	base := keeper.getEntry("film/cut").Claim
	keeper.WriteFile("film/cut", "first")
	copyPath := "film/cut.conflict-" + keeper.getEntry("film/cut").Ref[:12]
	_, err := keeper.PutFile(t.Context(), "film/cut", strings.NewReader("second"), client.PutOptions{Base: base})
	testutil.RequireNoError(t, err)
	syncAll(devices)
	for evicted, other := range map[string]string{copyPath: "film/cut", "film/cut": copyPath} {
		testutil.RequireNoError(t, keeper.evict(evicted))
		testutil.RequireEqual(t, apitype.AvailabilityEvicted, keeper.getEntry(evicted).Availability)
		keeper.expectCopies(other, 2)
		keeper.fetch(evicted)
	}
}

func TestEvictionOfADeletedDirectoryFreesItsFiles(t *testing.T) {
	devices := startMesh(t, 2, 0, 1, nil)
	keeper := devices[0]
	for index, path := range []string{"day1/card/clip", "day1/moved", "day10/clip"} {
		keeper.WriteFile("film/"+path, apitest.GenerateContent(byte(index), 1<<20))
	}
	keeper.move("film/day1/moved", "film/moved")
	for _, path := range []string{"film/day1", "film/day10"} {
		_, err := keeper.Delete(t.Context(), path, client.DeleteOptions{Recursive: true})
		testutil.RequireNoError(t, err)
	}
	syncAll(devices)
	result, err := keeper.EvictPath(t.Context(), "film/day1")
	if err != nil || result.VersionCount != 1 || result.FreedBytes < 1<<20 {
		t.Fatalf("expected one version of 1 MiB to be freed, actual %+v, error %v", result, err)
	}
	keeper.expectCopies("film/moved", 2)
}

// startMeshWithLostVersion returns two keepers. The first has a part of film/clip, whose only whole copy is lost.
func startMeshWithLostVersion(t *testing.T) []*device {
	disk := faultfs.New()
	devices := startMesh(t, 2, 0, 1, useSmallDisk(0, disk, 16<<20))
	keeper, author := devices[0], devices[1]
	author.WriteFile("film/clip", apitest.GenerateContent(1, 24<<20))
	testutil.WaitUntil(t, func() error {
		if !keeper.Node.Replication().IsDiskFull() {
			return errors.New("the disk is not full")
		}
		return nil
	})
	author.Stop()
	author.Node.Options.FS = faultfs.New() // The only whole copy is lost.
	author.restart()
	disk.SetCapacity(64 << 20)
	return devices
}

func TestLostEarlierVersionDoesNotRefuseADrop(t *testing.T) {
	devices := startMeshWithLostVersion(t)
	keeper := devices[0]
	_, err := keeper.DropProject(t.Context(), "film")
	expectRefusal(t, err, "film/clip")
	keeper.WriteFile("film/clip", apitest.GenerateContent(2, 2<<20))
	syncAll(devices)
	storedBytes := keeper.Node.Store().Stats().StoredBytes
	result, err := keeper.DropProject(t.Context(), "film")
	if err != nil || result.VersionCount != 1 || len(result.Notices) != 1 || result.ReclaimError != "" {
		t.Fatalf("expected one freed version and one notice, actual %+v, error %v", result, err)
	}
	if actual := keeper.Node.Store().Stats().StoredBytes; actual < storedBytes-3<<20 {
		t.Fatalf("expected the partial download to stay, actual %d of %d bytes", actual, storedBytes)
	}
	keeper.reclaim()
	if actual := keeper.Node.Store().Stats().StoredBytes; actual > storedBytes/2 {
		t.Fatalf("expected reclaim to free the partial download, actual %d of %d bytes", actual, storedBytes)
	}
}

func TestLostEarlierVersionDoesNotRefuseAnEviction(t *testing.T) {
	devices := startMeshWithLostVersion(t)
	keeper := devices[0]
	expectRefusal(t, keeper.evict("film/clip"), "film/clip")
	keeper.WriteFile("film/clip", apitest.GenerateContent(2, 2<<20))
	syncAll(devices)
	storedBytes := keeper.Node.Store().Stats().StoredBytes
	result, err := keeper.EvictPath(t.Context(), "film")
	if err != nil || result.VersionCount != 1 || len(result.Notices) != 1 {
		t.Fatalf("expected one evicted version and one notice, actual %+v, error %v", result, err)
	}
	if actual := keeper.Node.Store().Stats().StoredBytes; actual < storedBytes-3<<20 {
		t.Fatalf("expected the partial download to stay, actual %d of %d bytes", actual, storedBytes)
	}
}
