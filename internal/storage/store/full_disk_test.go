package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestBallastLetsStoreStartAndFreeSpaceWithoutFreeByte(t *testing.T) {
	fs := faultfs.New()
	options := buildOptionsWithoutTables(fs)
	options.KeepsBallast = true
	f := openFixture(t, options)
	records := makeRecords(KindContent, 0, 400, minPackSize/4)
	testutil.RequireNoError(t, f.writeLocal(PackClassSmall, makeRecord(KindClaim, 0, 100)))
	f.writeEach(t, PackClassBulk, records...)
	for range 2 { // Another program takes the space that each start leaves.
		testutil.RequireNoError(t, f.Close())
		fs.SetCapacity(fs.CountUsedBytes())
		f = openFixture(t, options)
		testutil.RequireErrorIs(t, errcode.DiskFull, f.writeLocal(PackClassSmall, makeRecord(KindClaim, 1, 100)))
	}
	fs.SetCapacity(fs.CountUsedBytes())
	f.writeEach(t, PackClassSmall, makeRecord(KindDecision, 0, 250_000))
	var kept []Record
	for pack := range slices.Chunk(records, 4) {
		f.dropRecords(t, pack[1:]...)
		kept = append(kept, pack[0])
	}
	fs.SetCapacity(fs.CountUsedBytes())
	report, err := f.Compact(t.Context())
	testutil.RequireNoError(t, err)
	requireEqual(t, "FreedBytes", 300*getEncodedSize(records[0]), report.FreedBytes)
	requireEqual(t, "missing ballast files", nil, f.space.ballast.listMissingFiles())
	f.requireStored(t, kept...)
}

func TestCompactFreesFullDiskWhenNoCopyFits(t *testing.T) {
	for _, packClass := range []PackClass{PackClassSmall, PackClassBulk} {
		t.Run(packClass.String(), func(t *testing.T) {
			disk := testutil.MountDisk(t, 64<<20, "rw")
			options := Options{Directory: disk.Directory, KeepsBallast: true, packSize: 1 << 30}
			f := openFixture(t, options)
			claim, records := makeRecord(KindClaim, 0, 100), makeRecords(KindContent, 0, 20, 1<<20)
			f.writeEach(t, PackClassSmall, claim)
			f.writeEach(t, packClass, records...)
			testutil.RequireNoError(t, f.Close())
			disk.Fill(t)
			f = openFixture(t, options)
			disk.Fill(t)
			decision := makeRecord(KindDecision, 0, 100_000)
			f.writeEach(t, PackClassSmall, decision)
			f.dropRecords(t, records[3:9]...)
			kept := slices.Concat(records[:3], records[9:])
			disk.Fill(t)
			for _, expectedMiB := range []int64{5, 0} {
				report, err := f.Compact(t.Context())
				testutil.RequireNoError(t, err)
				requireEqual(t, "freed MiB", expectedMiB, report.FreedBytes>>20)
			}
			if freeBytes := f.FreeBytes(); freeBytes < 4<<20 {
				t.Fatalf("expected at least 4 MiB of free space after dropping 6, actual %d bytes", freeBytes)
			}
			f.requireScrubDamage(t)
			f.requireStored(t, kept...)

			testutil.RequireNoError(t, errors.Join(f.Close(), os.RemoveAll(filepath.Join(disk.Directory, "index"))))
			f = openFixture(t, options)
			f.requireClaimLoss(t, false)
			f.requireIndexed(t, claim, decision)
			f.requireStored(t, kept...)
			f.requireAbsent(t, records[3:9]...)
		})
	}
}

func TestStoreFailsWhenDiskTurnsReadOnlyAndReopensWithoutChangingIt(t *testing.T) {
	fs := faultfs.New()
	f, err := tryOpenFixture(buildTestOptions(fs))
	testutil.RequireNoError(t, err)
	indexed, chunks := writeOwnerHistory(t, f)
	fs.SetInjector(func(operation faultfs.Operation) error {
		if operation.IsMutation() && strings.HasPrefix(operation.Path, testDirectory) {
			return syscall.EROFS
		}
		return nil
	})
	testutil.RequireErrorIs(t, errcode.DiskFull, f.writeLocal(PackClassSmall, makeRecord(KindClaim, 100, 100)))
	<-f.Failed()
	_ = f.Close() // It cannot save the manifest.

	options := buildTestOptions(fs)
	options.ScratchDirectory = "scratch"
	f = openFixture(t, options)
	f.requireClaimLoss(t, false)
	f.requireIndexed(t, indexed...)
	f.requireStored(t, chunks...)
	f.requireScrubDamage(t)
	testutil.RequireErrorIs(t, errcode.DiskFull, f.writeLocal(PackClassSmall, makeRecord(KindDecision, 100, 100)))
	_, err = f.Compact(t.Context())
	testutil.RequireErrorIs(t, errcode.DiskFull, err)
	requireEqual(t, "HasSpace", false, f.HasSpace(0))
}

func TestCompactFreesSmallRecordsOnAFullDisk(t *testing.T) {
	disk := testutil.MountDisk(t, 64<<20, "rw")
	options := Options{Directory: disk.Directory, KeepsBallast: true, packSize: 1 << 30}
	f := openFixture(t, options)
	claim, records := makeRecord(KindClaim, 0, 100), makeRecords(KindContent, 0, 5000, 3500)
	testutil.RequireNoError(t, f.writeLocal(PackClassSmall, append(records, claim)...))
	disk.Fill(t)
	f.dropRecords(t, records[:2000]...)
	report, err := f.Compact(t.Context())
	testutil.RequireNoError(t, err)
	requireEqual(t, "freed MB", 7, report.FreedBytes/1e6)

	testutil.RequireNoError(t, errors.Join(f.Close(), os.RemoveAll(filepath.Join(disk.Directory, "index"))))
	f = openFixture(t, options)
	f.requireClaimLoss(t, false)
	f.requireStored(t, append(records[2000:], claim)...)
}

func TestCompactFreesADiskWithoutFreeInode(t *testing.T) {
	disk := testutil.MountDisk(t, 16<<20, "rw")
	f, records := openFixture(t, Options{Directory: disk.Directory, KeepsBallast: true}), makeRecords(KindContent, 0, 2, 1000)
	f.writeEach(t, PackClassBulk, records...)
	for index := 0; os.WriteFile(filepath.Join(disk.Directory, strconv.Itoa(index)), nil, 0o600) == nil; {
		index++
	}
	f.dropRecords(t, records[0])
	f.requireCompaction(t, records[1])
}

func TestJoinedRecordsAreNoDivergenceFromAnEarlierIndex(t *testing.T) {
	disk := testutil.MountDisk(t, 64<<20, "rw")
	options := Options{Directory: disk.Directory, KeepsBallast: true, packSize: 1 << 30}
	f, indexPath, backupPath := openFixture(t, options), filepath.Join(disk.Directory, "index"), t.TempDir()
	records := append(makeRecords(KindClaim, 0, 1, 100), makeRecords(KindContent, 0, 2000, 3500)...)
	testutil.RequireNoError(t, errors.Join(f.writeLocal(PackClassSmall, records[0]), f.writeLocal(PackClassSmall, records[1:]...)))
	testutil.RequireNoError(t, errors.Join(f.Close(), os.CopyFS(backupPath, os.DirFS(indexPath))))
	f = openFixture(t, options)
	testutil.RequireNoError(t, f.writeLocal(PackClassSmall, makeRecord(KindClaim, 1, 100)))
	f.dropRecords(t, records[1100:]...)
	_, err := f.PunchUnused(t.Context())
	testutil.RequireNoError(t, errors.Join(err, f.Close(), os.RemoveAll(indexPath), os.CopyFS(indexPath, os.DirFS(backupPath))))
	f = openFixture(t, options)
	f.requireClaimLoss(t, false)
	f.requireStored(t, records[:1100]...)
}

func TestCompactionSavesItsManifestAfterTheReleasedBallastWasTaken(t *testing.T) {
	fs, records := faultfs.New(), makeRecords(KindContent, 0, 2, 1000)
	options := buildTestOptions(fs)
	options.KeepsBallast = true
	f := openFixture(t, options)
	f.writeEach(t, PackClassSmall, records...)
	f.dropRecords(t, records[0])
	var writeCount atomic.Int64 // The space is taken twice, because Compact itself repeats a failed pack once.
	fs.SetInjector(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.OperationWrite && strings.HasSuffix(operation.Path, "manifest.tmp") && f.replacement != nil && writeCount.Add(1) <= 2 {
			fs.SetCapacity(fs.CountUsedBytes())
			return syscall.ENOSPC
		}
		return nil
	})
	f.requireCompaction(t, records[1])
}
