package store

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) getPaddingSize(t *testing.T, packClass PackClass) int64 {
	t.Helper()
	size, err := f.directory.getPackSize(f.home.lanes[packClass].writer.pack)
	testutil.RequireNoError(t, err)
	return size - f.home.lanes[packClass].writer.length
}

func TestOnlySmallGroupsOfTheSmallPackClassArePadded(t *testing.T) {
	for _, test := range []struct {
		packClass               PackClass
		recordCount, recordSize int
		expected                bool
	}{{PackClassSmall, 40, 500, true}, {PackClassBulk, 40, 500, false}, {PackClassSmall, 2, 10_000, false}} {
		f := openTestStore(t, faultfs.New())
		f.writeEach(t, test.packClass, makeRecords(KindContent, 0, test.recordCount, test.recordSize)...)
		if actual := f.getPaddingSize(t, test.packClass); (actual > 0) != test.expected {
			t.Errorf("%+v: the padding has %d bytes", test, actual)
		}
	}
}

func TestCrashWhilePaddingIsWrittenOrOverwrittenLosesNothing(t *testing.T) {
	runForEachCrashMode(t, func(t *testing.T, mode faultfs.CrashMode) {
		fs, records := faultfs.New(), makeRecords(KindClaim, 0, 30, 1000)
		f := openTestStore(t, fs)
		packPath := f.directory.getPackPath(f.home.lanes[PackClassSmall].writer.pack)
		var crashed []*faultfs.FS
		fs.SetInjector(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.OperationSync && operation.Path == packPath {
				crashed = append(crashed, fs.CloneAfterCrash(mode, *crashSeed<<32+uint64(len(crashed))))
			}
			return nil
		})
		f.writeEach(t, PackClassSmall, records...)
		fs.SetInjector(nil)
		requireEqual(t, "has padding", true, f.getPaddingSize(t, PackClassSmall) > 0)
		requireEqual(t, "crash count", len(records), len(crashed))
		for lastSavedIndex, state := range crashed[1:] {
			recovered := openTestStore(t, state)
			recovered.requireClaimLoss(t, false)
			recovered.requireStored(t, records[:lastSavedIndex+1]...)
			testutil.RequireNoError(t, recovered.writeLocal(PackClassSmall, records...))
			rebuilt := recovered.reopenWithoutIndex(t, state)
			rebuilt.requireClaimLoss(t, false)
			rebuilt.requireStored(t, records...)
		}
	})
}

// A backup of a running peer can copy a pack before the index. Padding gives the older pack the same file size.
func TestPackThatIsOlderThanTheIndexIsReportedAsClaimLoss(t *testing.T) {
	fs, records := faultfs.New(), makeRecords(KindClaim, 0, 40, 500)
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassSmall, records[:39]...)
	packPath, _ := f.locateRecord(t, records[38])
	olderPack, err := fs.ReadFile(packPath)
	testutil.RequireNoError(t, err)
	f.writeEach(t, PackClassSmall, records[39])
	testutil.RequireNoError(t, f.Close())
	testutil.RequireNoError(t, fs.EditFile(packPath, func(data []byte) []byte {
		requireEqual(t, "pack size", len(olderPack), len(data))
		return olderPack
	}))

	restored := openTestStore(t, fs)
	restored.requireClaimLoss(t, true)
	restored.requireIndexed(t, records[:39]...)
	restored.requireConsistentIndex(t)
}

func TestLastRecordOfZerosIsNotTakenForPadding(t *testing.T) {
	fs, zeros := faultfs.New(), make([]byte, 500)
	records := append(makeRecords(KindClaim, 0, 39, 500), wrapData(KindContent, zeros))
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassSmall, records...)
	requireEqual(t, "has padding", true, f.getPaddingSize(t, PackClassSmall) > 0)
	testutil.RequireNoError(t, f.Close())

	reopened := openTestStore(t, fs)
	reopened.requireClaimLoss(t, false)
	requireEqual(t, "IsRebuilt", false, reopened.report.IsRebuilt)
}
