package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFailedWriteClosesPack(t *testing.T) {
	for name, test := range map[string]struct {
		kind            faultfs.OperationKind
		fault, expected error
	}{
		"fsync":       {faultfs.OperationSync, syscall.EIO, syscall.EIO},
		"EIO":         {faultfs.OperationWrite, syscall.EIO, syscall.EIO},
		"ENOSPC":      {faultfs.OperationWrite, syscall.ENOSPC, errcode.DiskFull},
		"wrong bytes": {faultfs.OperationWrite, faultfs.ErrWrongBytes, errDamaged},
	} {
		t.Run(name, func(t *testing.T) {
			fs := faultfs.New()
			f := openTestStore(t, fs)
			claims := makeRecords(KindClaim, 0, 3, 100)
			f.writeEach(t, PackClassSmall, claims[0])
			path, _ := f.locateRecord(t, claims[0])
			fs.SetInjector(faultfs.FailAlways(test.kind, path, test.fault))
			testutil.RequireErrorIs(t, test.expected, f.writeLocal(PackClassSmall, claims[1]))
			f.requireAbsent(t, claims[1])
			f.writeEach(t, PackClassSmall, claims[2])

			// The page cache still has the failed write after a process crash.
			restarted := openTestStore(t, fs.CloneAfterCrash(faultfs.CrashProcess, 0))
			restarted.requireClaimLoss(t, false)
			restarted.requireIndexed(t, claims[0], claims[2])
		})
	}
}

func TestIndexerErrorFailsWritePermanently(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	claims, expected := makeRecords(KindClaim, 0, 2, 100), errors.New("indexer error")
	f.indexerHook = func() error { return expected }
	testutil.RequireErrorIs(t, expected, f.writeLocal(PackClassSmall, claims[0]))
	f.indexerHook = nil
	f.writeEach(t, PackClassSmall, claims[1])
	f.reopenWithoutIndex(t, fs).requireIndexed(t, claims[1])
}

func TestReadErrorDropsNothing(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	record := makeRecord(KindContent, 0, 100)
	f.writeEach(t, PackClassBulk, record)
	fs.SetInjector(faultfs.FailOnce(faultfs.OperationRead, "bulk", syscall.EIO))
	_, err := f.Read(record.Ref)
	testutil.RequireErrorIs(t, syscall.EIO, err)
	f.requireStored(t, record)
}

func TestFreeSpaceReserve(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	stored := makeRecord(KindContent, 0, 1000)
	f.writeEach(t, PackClassBulk, stored)
	// In order of increasing priority.
	writers := []struct {
		packClass PackClass
		kind      Kind
		isLocal   bool
	}{{PackClassBulk, KindContent, false}, {PackClassBulk, KindContent, true}, {PackClassSmall, KindContent, true}, {PackClassSmall, KindClaim, false}, {PackClassSmall, KindDecision, true}}
	for freeBytes, refusedCount := range map[int]int{2 * testReserve: 0, testReserve: 1, testReserve / 2: 2, 2000: 4} {
		for i, writer := range writers {
			fs.SetCapacity(fs.CountUsedBytes() + int64(freeBytes))
			requireEqual(t, "HasSpace", refusedCount == 0, f.HasSpace(1000))
			var expected error
			if i < refusedCount {
				expected = errcode.DiskFull
			}
			records := []Record{makeRecord(writer.kind, freeBytes+i, 1000)}
			testutil.RequireErrorIs(t, expected, f.Write(t.Context(), WriteRequest{PackClass: writer.packClass, IsLocal: writer.isLocal, Records: records}))
		}
		testutil.RequireNoError(t, f.Write(t.Context(), WriteRequest{PackClass: PackClassBulk, Records: []Record{stored}}))
	}
	fs.SetCapacity(1 << 30)
}

func TestIndexBacklogFailsWritesWhileFlushesFail(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	fs.SetInjector(faultfs.FailAlways(faultfs.OperationCreate, ".sst", syscall.ENOSPC))
	for range 2 * maxMemTableBytes >> 20 {
		batch := f.Index().NewBatch()
		testutil.RequireNoError(t, errors.Join(batch.Set([]byte{0xff}, make([]byte, 1<<20), nil), f.index.commitBatch(batch)))
	}
	record := makeRecord(KindClaim, 0, 100)
	testutil.RequireErrorIs(t, errcode.DiskFull, f.writeLocal(PackClassSmall, record))
	fs.SetInjector(nil)
	for deadline := time.Now().Add(time.Minute); f.writeLocal(PackClassSmall, record) != nil && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	f.requireIndexed(t, record)
}

func TestCompactionBacklogDrainsAfterRestart(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	f.index.scheduler.isEnabled.Store(false)
	for _, record := range makeRecords(KindClaim, 0, 2*maxLevel0Sublevels, 100) {
		testutil.RequireNoError(t, errors.Join(f.writeLocal(PackClassSmall, record), f.index.flush()))
	}
	requireEqual(t, "sublevels", 2*maxLevel0Sublevels, f.Index().Metrics().Levels[0].Sublevels)
	testutil.RequireNoError(t, f.Close())
	f = openTestStore(t, fs)
	f.index.uncheckedBytes.Store(capacityCheckInterval)
	defer time.AfterFunc(time.Minute, func() { f.index.setFailure(errors.New("no compaction was scheduled")) }).Stop()
	f.writeEach(t, PackClassSmall, makeRecord(KindContent, 0, 100))
}

func TestIndexCorruptionAtRunTimeLeadsToRebuild(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	claims := makeRecords(KindClaim, 0, 10, 100)
	f.writeEach(t, PackClassSmall, claims...)
	testutil.RequireNoError(t, f.index.flush())
	for _, path := range listIndexFiles(t, fs, ".sst") {
		testutil.RequireNoError(t, fs.FlipBit(path, 100))
	}
	f.locations.recent = recentLocations{} // The lookup has to reach the index.
	if _, err := f.Read(claims[0].Ref); err == nil || errors.Is(err, errcode.NotFound) {
		t.Fatalf("expected a corruption error, actual %v", err)
	}
	<-f.Failed()
	testutil.RequireErrorIs(t, f.Err(), f.writeLocal(PackClassSmall, makeRecord(KindClaim, 10, 100)))
	testutil.RequireNoError(t, f.Close())
	f = openTestStore(t, fs)
	requireEqual(t, "IsRebuilt", true, f.report.IsRebuilt)
	f.requireClaimLoss(t, false)
	f.requireIndexed(t, claims...)
}

func listIndexFiles(t *testing.T, fs *faultfs.FS, namePart string) (paths []string) {
	names, err := fs.List(testIndexPath)
	testutil.RequireNoError(t, err)
	for _, name := range names {
		if strings.Contains(name, namePart) {
			paths = append(paths, fs.PathJoin(testIndexPath, name))
		}
	}
	requireEqual(t, "presence of index files", true, len(paths) > 0)
	return paths
}

func TestDamageToAnyIndexFileLosesNothing(t *testing.T) {
	run := &scriptedRun{fs: faultfs.New()}
	run.runScript()
	testutil.RequireNoError(t, run.err)
	for name, edit := range map[string]func([]byte) []byte{
		"removed":   nil,
		"emptied":   func([]byte) []byte { return nil },
		"truncated": func(data []byte) []byte { return data[:len(data)/2] },
		"zeroed":    func(data []byte) []byte { return make([]byte, len(data)) },
		"random":    func(data []byte) []byte { return makeRecord(KindContent, 0, len(data)).Data },
		"start":     func(data []byte) []byte { clear(data[:len(data)/20]); return data },
	} {
		for _, path := range listIndexFiles(t, run.fs, "") {
			t.Run(name+"/"+path, func(t *testing.T) {
				fs, known := run.cloneAfterCrash(faultfs.CrashDrop, 0)
				if edit == nil {
					testutil.RequireNoError(t, fs.Remove(path))
				} else {
					testutil.RequireNoError(t, fs.EditFile(path, edit))
				}
				requireFullRecovery(t, fs, known)
			})
		}
	}
}

func TestFailedCommitAfterTheIndexerFailsTheStore(t *testing.T) {
	f := openTestStore(t, faultfs.New())
	err := f.commitIndexed(makeRecords(KindClaim, 0, 1, 100), nil, func(*locationUpdate) error { return syscall.EMFILE })
	testutil.RequireErrorIs(t, syscall.EMFILE, err)
	testutil.RequireErrorIs(t, syscall.EMFILE, f.Err())
}

// The first record of a MANIFEST lists the tables, and only the second has their highest sequence number.
func TestDamageToAnyRecordOfTheIndexManifestLosesNothing(t *testing.T) {
	original, claims := faultfs.New(), makeRecords(KindClaim, 0, 30, 100)
	for _, written := range [][]Record{claims[:10], claims[10:20]} {
		f := openTestStore(t, original)
		f.writeEach(t, PackClassSmall, written...)
		testutil.RequireNoError(t, f.Close())
	}
	path := slices.Max(listIndexFiles(t, original, "MANIFEST-")[:2]) // The third is the marker.
	data, err := original.ReadFile(path)
	testutil.RequireNoError(t, err)
	const headerSize, lengthOffset = 7, 4
	for offset := 0; offset < len(data); offset += headerSize + int(binary.LittleEndian.Uint16(data[offset+lengthOffset:])) {
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) {
			fs := original.CloneAfterCrash(faultfs.CrashDrop, 0)
			testutil.RequireNoError(t, fs.FlipBit(path, int64(offset+headerSize)))
			f := openTestStore(t, fs)
			f.writeEach(t, PackClassSmall, claims[20:]...)
			testutil.RequireNoError(t, errors.Join(f.index.flush(), f.Index().Compact(t.Context(), []byte{0}, []byte{0xff}, false), f.Close()))
			f = openTestStore(t, fs)
			f.requireIndexed(t, claims...)
			f.requireConsistentIndex(t)
		})
	}
}
