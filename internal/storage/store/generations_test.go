package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// backUpStore reads the files of store/ whose names contain namePart. The result writes them over the directory.
func backUpStore(t *testing.T, fs *faultfs.FS, namePart string) (restore func()) {
	t.Helper()
	names, err := fs.List(testDirectory + "/store")
	testutil.RequireNoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		if path := testDirectory + "/store/" + name; strings.Contains(name, namePart) && name != "lock" {
			files[path], err = fs.ReadFile(path)
			testutil.RequireNoError(t, err)
		}
	}
	return func() {
		for path, data := range files {
			testutil.RequireNoError(t, replaceFile(fs, path, data))
		}
	}
}

func TestOldCopyOfAPackDoesNotDisplaceItsNewerGeneration(t *testing.T) {
	runForEachPackClass(t, func(t *testing.T, packClass PackClass, kind Kind) {
		for _, hasIndex := range []bool{false, true} {
			fs, records, freed := faultfs.New(), makeRecords(kind, 0, 2, 100), makeRecord(KindContent, 9, 100)
			f := openTestStore(t, fs)
			f.writeEach(t, packClass, freed, records[0])
			restore := backUpStore(t, fs, packClass.String())
			f.writeEach(t, packClass, records[1])
			f.dropRecords(t, freed)
			f.compactAll(t)
			testutil.RequireNoError(t, f.Close())
			if restore(); !hasIndex {
				testutil.RequireNoError(t, fs.RemoveAll(testIndexPath))
			}
			options := buildTestOptions(fs)
			options.ScratchDirectory = fmt.Sprint("scratch-", hasIndex)
			f = openFixture(t, options)
			f.requireStored(t, append(records, freed)...)

			f = f.reopen(t, fs).requireDurablyStored(t, fs, append(records, freed)...)
			requireEqual(t, "lost claims", 0, f.countLosses())
			f.reopenWithoutIndex(t, fs).requireStored(t, records...)
		}
	})
}

func TestPackMayReturnAfterSeveralStarts(t *testing.T) {
	runForEachPackClass(t, func(t *testing.T, packClass PackClass, kind Kind) {
		for _, keepsManifest := range []bool{true, false} {
			fs, records := faultfs.New(), makeRecords(kind, 0, 3, minPackSize)
			f := openTestStore(t, fs)
			f.writeEach(t, packClass, records[:2]...)
			path, _ := f.locateRecord(t, records[1])
			testutil.RequireNoError(t, errors.Join(f.Close(), fs.Rename(path, "saved")))
			if !keepsManifest {
				testutil.RequireNoError(t, errors.Join(fs.Remove(testManifestPath), fs.RemoveAll(testIndexPath)))
			}
			f = openTestStore(t, fs).reopen(t, fs)
			f.writeEach(t, packClass, records[2])
			laterPath, _ := f.locateRecord(t, records[2])
			requireEqual(t, "reuse of the sequence", !keepsManifest, fs.PathBase(path)[:8] == fs.PathBase(laterPath)[:8])
			testutil.RequireNoError(t, errors.Join(f.Close(), fs.Rename("saved", path)))
			f = openTestStore(t, fs).requireDurablyStored(t, fs, records...)
			requireEqual(t, "lost claims", 0, f.countLosses())
		}
	})
}

func TestTruncatedPackMayReturnWhole(t *testing.T) {
	runForEachPackClass(t, func(t *testing.T, packClass PackClass, kind Kind) {
		for _, keptSize := range []int64{0, 100} {
			fs, records := faultfs.New(), makeRecords(kind, 0, 3, 1000)
			f := openTestStore(t, fs)
			f.writeEach(t, packClass, records[:2]...)
			path, offset := f.locateRecord(t, records[1])
			restore := backUpStore(t, fs, fs.PathBase(path))
			testutil.RequireNoError(t, errors.Join(f.Close(), truncateFile(fs, path, offset+keptSize)))
			f = openTestStore(t, fs).reopen(t, fs)
			f.writeEach(t, packClass, records[2])
			testutil.RequireNoError(t, f.Close())
			restore()
			f = openTestStore(t, fs).requireDurablyStored(t, fs, records...)
			requireEqual(t, "lost claims", 0, f.countLosses())
		}
	})
}

func TestStoreOfAnotherContinuationIsIndexedAgain(t *testing.T) {
	runForEachPackClass(t, func(t *testing.T, packClass PackClass, kind Kind) {
		for _, otherSize := range []int{100, 130} {
			fs, records := faultfs.New(), makeRecords(kind, 0, 5, 100)
			f := openTestStore(t, fs)
			f.writeEach(t, packClass, records[0])
			restoreFirst := backUpStore(t, fs, "")
			f.writeEach(t, packClass, records[1:]...)
			testutil.RequireNoError(t, errors.Join(f.Close(), fs.RemoveAll(testIndexPath)))
			restoreSecond := backUpStore(t, fs, "")
			restoreFirst()
			f = openTestStore(t, fs)
			f.writeEach(t, packClass, makeRecords(kind, 10, 2, otherSize)...)
			testutil.RequireNoError(t, f.Close())
			restoreSecond()
			openTestStore(t, fs).requireDurablyStored(t, fs, records...)
		}
	})
}
