package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// backUpStore reads the files of store/ whose names contain namePart. The result writes them over the directory.
func backUpStore(t *testing.T, fs *faultfs.FS, namePart string) (restore func()) {
	t.Helper()
	return backUpFiles(t, fs, namePart, "store")
}

func backUpFiles(t *testing.T, fs *faultfs.FS, namePart string, directoryNames ...string) (restore func()) {
	t.Helper()
	files := map[string][]byte{}
	for _, directoryName := range directoryNames {
		names, err := fs.List(fs.PathJoin(testDirectory, directoryName))
		testutil.RequireNoError(t, err)
		for _, name := range names {
			if path := fs.PathJoin(testDirectory, directoryName, name); strings.Contains(name, namePart) && !strings.EqualFold(name, "lock") {
				files[path], err = fs.ReadFile(path)
				testutil.RequireNoError(t, err)
			}
		}
	}
	return func() {
		for path, data := range files {
			testutil.RequireNoError(t, errors.Join(fs.MkdirAll(fs.PathDir(path), 0o700), replaceFile(fs, path, data)))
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

func TestReturnedPackPassesOnTheClaimsThatWereStoredAgain(t *testing.T) {
	for name, applyFault := range map[string]func(*faultfs.FS, string, int64) error{
		"missing":   func(fs *faultfs.FS, path string, _ int64) error { return fs.Remove(path) },
		"truncated": truncateFile,
	} {
		t.Run(name, func(t *testing.T) {
			fs, claims, decision := faultfs.New(), makeRecords(KindClaim, 0, 3, 100), makeRecord(KindDecision, 0, 100)
			f := openTestStore(t, fs)
			f.writeEach(t, PackClassSmall, claims[0], claims[1], decision)
			path, offset := f.locateRecord(t, claims[1])
			restore := backUpStore(t, fs, fs.PathBase(path))
			testutil.RequireNoError(t, errors.Join(f.Close(), applyFault(fs, path, offset)))
			f = openTestStore(t, fs)
			f.writeEach(t, PackClassSmall, claims...)
			testutil.RequireNoError(t, f.Close())
			restore()
			openTestStore(t, fs).requireIndexed(t, claims[0], claims[1], decision, claims[2])
		})
	}
}

func TestReturnedBulkPackRebuildsTheOwners(t *testing.T) {
	for name, changeDirectory := range map[string]func(*faultfs.FS) error{
		"KeptIndex":    func(*faultfs.FS) error { return nil },
		"RebuiltIndex": func(fs *faultfs.FS) error { return fs.RemoveAll(testIndexPath) },
		"ManifestOfFormat2": func(fs *faultfs.FS) error {
			empty := append([]byte(manifestMagic), 2)
			empty = binary.BigEndian.AppendUint64(empty, xxhash.Sum64(empty))
			return errors.Join(fs.RemoveAll(testIndexPath), fs.EditFile(testManifestPath, func([]byte) []byte { return empty }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := faultfs.New()
			f := openTestStore(t, fs)
			claim, content := makeRecord(KindClaim, 0, 100), makeRecord(KindContent, 0, 100)
			f.writeEach(t, PackClassSmall, claim)
			f.writeEach(t, PackClassBulk, content)
			path, _ := f.locateRecord(t, content)
			testutil.RequireNoError(t, fs.Link(path, "backup"))
			f.dropRecords(t, content)
			f.requireCompaction(t, claim)
			testutil.RequireNoError(t, errors.Join(f.Close(), changeDirectory(fs)))
			testutil.RequireNoError(t, errors.Join(openTestStore(t, fs).Close(), fs.Rename("backup", path)))
			f = openTestStore(t, fs)
			requireEqual(t, "RebuiltOwners", []string{"log"}, f.report.RebuiltOwners)

			testutil.RequireNoError(t, f.index.flush())
			f.writeEach(t, PackClassBulk, makeRecord(KindContent, 1, 100))
			f = openTestStore(t, fs.CloneAfterCrash(faultfs.CrashDrop, 0))
			requireEqual(t, "RebuiltOwners after a crash with a new bulk pack", nil, f.report.RebuiltOwners)
		})
	}
}
