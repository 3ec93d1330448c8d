package retention_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEvictionDoesNotApplyToAnotherFileWithEqualBytes(t *testing.T) {
	devices := startMesh(t, 3, 0, 2, nil)
	author, evicter := devices[0], devices[1]
	author.WriteFile("film/card1/index.xml", "shared")
	author.WriteFile("film/earlier.xml", "shared")
	syncAll(devices)
	testutil.RequireNoError(t, evicter.evict("film/card1"))
	author.WriteFile("film/card2/index.xml", "shared")
	syncAll(devices)
	author.expectCopies("film/card2", 3)
	author.expectCopies("film/earlier.xml", 3)
	author.expectCopies("film/card1", 2)
}

func TestRenameDoesNotEndAnEviction(t *testing.T) {
	devices := startMesh(t, 3, 0, 2, nil)
	devices[0].WriteFile("film/clip", apitest.GenerateContent(1, 200_000))
	syncAll(devices)
	testutil.RequireNoError(t, devices[1].evict("film/clip"))
	_, err := devices[0].Move(t.Context(), "film/clip", "film/renamed")
	testutil.RequireNoError(t, err)
	syncAll(devices)
	testutil.RequireEqual(t, false, devices[1].getEntry("film/renamed").Complete)
}

func TestSavingAnUnchangedTreeEndsItsEviction(t *testing.T) {
	devices := startMesh(t, 3, 0, 2, nil)
	for range 2 {
		_, err := devices[0].PutTree(t.Context(), "film/card", apitest.CreateArchive(t, "clip", "footage"))
		testutil.RequireNoError(t, err)
		syncAll(devices)
		devices[0].expectCopies("film/card", 3)
		testutil.RequireNoError(t, devices[0].evict("film/card"))
	}
}

func TestReclaimKeepsACacheThatIsTheLastCopy(t *testing.T) {
	devices, clip := startMesh(t, 3, 0, 2, nil), apitest.GenerateContent(1, 200_000)
	devices[0].WriteFile("film/clip", clip)
	syncAll(devices)
	testutil.RequireNoError(t, devices[0].evict("film/clip"))
	devices[0].ReadFile("film/clip")
	devices[1].Stop()
	devices[2].Stop()
	devices[0].reclaim()
	testutil.RequireEqual(t, true, devices[0].getEntry("film/clip").Complete)

	devices[1].restart()
	testutil.WaitUntil(t, func() error {
		if devices[0].reclaim(); devices[0].getEntry("film/clip").Complete {
			return errors.New("expected one confirmation to free the cache")
		}
		return nil
	})
}

func TestDamageToTheRecordOfAFetchKeepsTheFile(t *testing.T) {
	devices := startMesh(t, 3, 0, 2, nil)
	holder := devices[0]
	holder.WriteFile("film/clip", apitest.GenerateContent(1, 200_000))
	syncAll(devices)
	testutil.RequireNoError(t, holder.evict("film/clip"))
	holder.fetch("film/clip")
	// The last record is that of the fetch.
	holder.Stop()
	for _, path := range slices.Backward(holder.Node.ListPacks()) {
		pack, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if offset := max(bytes.LastIndex(pack, []byte("PME\x01\x01")), bytes.LastIndex(pack, []byte("PME\x02\x06"))); offset >= 0 {
			pack[offset+40] ^= 1
			testutil.RequireNoError(t, os.WriteFile(path, pack, 0o600))
			break
		}
	}
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(holder.Node.Options.Directory, "index")))
	holder.restart()
	syncAll(devices)
	holder.reclaim()
	testutil.RequireEqual(t, true, holder.getEntry("film/clip").Complete)
	holder.expectCopies("film/clip", 3)
	report, err := holder.VerifyStore(t.Context(), apitype.VerifyRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, report.DamagedBlobCount)
}

func TestVerificationReadsTheMedium(t *testing.T) {
	checks := map[string]func(*testing.T, []*device){
		"Eviction": func(t *testing.T, devices []*device) {
			expectRefusal(t, devices[0].evict("film/clip"), "has no complete copy")
		},
		"Copies": func(t *testing.T, devices []*device) {
			actual, err := devices[0].CountCopies(t.Context(), "film/clip", client.CopiesOptions{Verify: true})
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, 1, actual.CopyCount)
		},
		"Verify": func(t *testing.T, devices []*device) {
			actual, err := devices[1].VerifyStore(t.Context(), apitype.VerifyRequest{})
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, 1, actual.DamagedBlobCount)
		},
	}
	for name, check := range checks {
		t.Run(name, func(t *testing.T) {
			disk, clip := testutil.MountDisk(t, 64<<20, "rw"), apitest.GenerateContent(1, 20_000)
			devices := startMesh(t, 2, 0, 1, func(index int, node *peertest.Node) {
				if directory := filepath.Join(disk.Directory, "peer"); index == 1 {
					testutil.RunProgram(t, "cp", "-a", node.Options.Directory, directory)
					node.Options.Directory = directory
				}
			})
			t.Cleanup(devices[1].Stop)
			devices[0].WriteFile("film/clip", clip)
			syncAll(devices)
			devices[1].ReadFile("film/clip")
			disk.ZeroOnMedium(t, []byte(clip[:16]))
			check(t, devices)
		})
	}
}

func TestPartialDownloadThatDoesNotFitIsFreedWithOneOtherCopy(t *testing.T) {
	disk := faultfs.New()
	devices := startMesh(t, 2, 0, 2, useSmallDisk(1, disk, 16<<20))
	devices[0].WriteFile("film/clip", apitest.GenerateContent(1, 24<<20))
	testutil.WaitUntil(t, func() error {
		if !devices[1].Node.Replication().IsDiskFull() {
			return errors.New("the disk is not full")
		}
		return nil
	})
	testutil.RequireNoError(t, devices[1].evict("film/clip"))
	devices[1].SyncProjects()
	if actual := devices[1].Node.Store().Stats().StoredBytes; actual > 1<<20 {
		t.Fatalf("expected an almost empty store, actual %d bytes", actual)
	}
}

func TestEvictionWorksWithNoFreeByte(t *testing.T) {
	disk := testutil.MountDisk(t, 64<<20, "rw")
	devices := startMesh(t, 3, 0, 2, func(index int, node *peertest.Node) {
		if directory := filepath.Join(disk.Directory, "peer"); index == 1 {
			testutil.RunProgram(t, "cp", "-a", node.Options.Directory, directory)
			node.Options.Directory = directory
		}
	})
	t.Cleanup(func() { devices[1].Stop() })
	for index := range byte(4) {
		devices[0].WriteFile(fmt.Sprint("film/clip", index), apitest.GenerateContent(index, 3<<20))
	}
	syncAll(devices)
	devices[1].Stop()
	disk.Fill(t)
	devices[1].restart()
	devices[1].SyncProjects()
	result, err := devices[1].EvictPath(t.Context(), "film/clip1")
	if err != nil || result.ReclaimError != "" || result.FreedBytes < 2<<20 {
		t.Fatalf("expected 3 MiB to be freed, actual %+v, error %v", result, err)
	}
}

func TestCacheFreesTheLeastRecentlyReadFiles(t *testing.T) {
	const fileCount, fileSize = 8, 3 << 20
	devices := startMesh(t, 1, 1, 2, useSmallDisk(1, faultfs.New(), 20<<20))
	keeper, follower := devices[0], devices[1]
	for index := range byte(fileCount) {
		keeper.WriteFile(fmt.Sprint("film/clip", index), apitest.GenerateContent(index, fileSize))
	}
	follower.WriteFile("film/own", apitest.GenerateContent(100, 1<<20))
	syncAll(devices)
	for index := range byte(fileCount) {
		testutil.RequireEqual(t, true, follower.ReadFile(fmt.Sprint("film/clip", index)) == apitest.GenerateContent(index, fileSize))
		follower.ReadFile("film/clip0")
	}
	for path, expected := range map[string]bool{"own": true, "clip0": true, "clip1": false, "clip7": true} {
		if actual := follower.getEntry("film/" + path).Complete; actual != expected {
			t.Errorf("%s: expected complete to be %v, actual %v", path, expected, actual)
		}
	}
	// A write makes room too.
	follower.WriteFile("film/large", apitest.GenerateContent(101, 10<<20))
}

// A device that has only the earlier claim would lose the file to a delete that the put had overridden.
func TestUnchangedFileCountsOnlyWhereItsNewClaimIs(t *testing.T) {
	devices := startMesh(t, 2, 0, 2, nil)
	_, err := devices[0].PutTree(t.Context(), "film/card", apitest.CreateArchive(t, "clip", "footage"))
	testutil.RequireNoError(t, err)
	result, err := devices[0].ImportTree(t.Context(), "film/card", apitest.CreateArchive(t, "clip", "footage"), client.ImportOptions{ListsVersions: true})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, result.Claim, result.Versions[0].Claim)
	syncAll(devices)
	copies, err := devices[0].CountVersionCopies(t.Context(), apitype.VersionCopiesRequest{Project: "film", Versions: result.Versions})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 2, copies.CopyCount)
}

func TestEvictionJustAfterANewSubscriptionOutlastsTheEndOfTheDrop(t *testing.T) {
	devices := startMesh(t, 2, 0, 1, nil)
	d, service := devices[0], devices[0].Node.Retention()
	project := claim.ComputeProjectID(d.Node.Catalog().MeshID(), apitest.Project)
	d.WriteFile("film/a", "content")
	syncAll(devices)
	testutil.RequireNoError(t, service.RecordDrop(t.Context(), project))
	_, err := service.EvictPath(t.Context(), project, "a")
	testutil.RequireNoError(t, errors.Join(err, service.RetainResubscribedProjects(t.Context())))
	hasEvictions, err := service.HasEvictions(project)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, true, hasEvictions)
}

func TestEvictionNeedsTheCopiesThatTheCatalogHasAfterItsWait(t *testing.T) {
	devices := startMesh(t, 2, 0, 1, nil)
	d := devices[0]
	d.WriteFile("film/clip", generateClip(1))
	syncAll(devices)
	err := d.Node.Retention().EvictPathAfter(t.Context(), d.getProjectID(), "clip", func() {
		_, err := d.SetProjectCopies(t.Context(), "film", 3)
		testutil.RequireNoError(t, err)
		_, err = devices[1].JoinPool(t.Context(), apitype.PoolJoinRequest{CapacityBytes: 4_000_000})
		testutil.RequireNoError(t, err)
		testutil.WaitUntil(t, func() error {
			if copyCount := d.Node.Catalog().GetPooledCopyCount(d.getProjectID()); copyCount != 3 {
				return fmt.Errorf("expected 3 pooled copies, actual %d", copyCount)
			}
			return nil
		})
	})
	testutil.RequireErrorIs(t, errcode.Conflict, err)
}
