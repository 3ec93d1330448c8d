package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// rebuildAndCountReads rebuilds the index, and returns the bytes that this has read from bulk packs.
func (f *fixture) rebuildAndCountReads(t *testing.T, fs *faultfs.FS) (*fixture, int64) {
	var byteCount atomic.Int64
	testutil.RequireNoError(t, f.Close())
	fs.SetInjector(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.OperationRead && strings.Contains(operation.Path, "-bulk-") {
			byteCount.Add(operation.Length)
		}
		return nil
	})
	defer fs.SetInjector(nil)
	f = f.reopenWithoutIndex(t, fs)
	return f, byteCount.Load()
}

func (f *fixture) listLocations(t *testing.T) map[blobKey]location {
	locations := map[blobKey]location{}
	testutil.RequireNoError(t, f.locations.scanLocations(t.Context(), func(ref blob.Ref, stored location) error {
		locations[blobKey{stored.scope, ref}] = stored
		return nil
	}))
	return locations
}

// requireRebuildFromTables checks that a rebuild gives the same locations from 0.1% of the content.
func (f *fixture) requireRebuildFromTables(t *testing.T, fs *faultfs.FS) *fixture {
	t.Helper()
	expected, maxByteCount := f.listLocations(t), f.Stats().StoredBytes/1000
	f, byteCount := f.rebuildAndCountReads(t, fs)
	if byteCount > maxByteCount {
		t.Fatalf("expected reads of at most %d bytes, actual %d", maxByteCount, byteCount)
	}
	requireEqual(t, "locations", expected, f.listLocations(t))
	requireEqual(t, "packs with unused bytes", 0, len(f.listPacksToCompact(1<<62)))
	f.requireConsistentIndex(t)
	return f
}

// writeFootage writes three packs, with a compressed and a scoped record in the first.
func (f *fixture) writeFootage(t *testing.T) []Record {
	records := slices.Concat([]Record{makeTextRecord(0, 9000)}, withScope(Scope{1}, makeRecord(KindContent, 9, 500)), makeRecords(KindContent, 0, 6, 256<<10))
	for part := range slices.Chunk(records, 3) {
		testutil.RequireNoError(t, f.writeLocal(PackClassBulk, part...))
	}
	return records
}

func TestIndexIsRebuiltFromTablesAlsoAfterCompaction(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records := f.writeFootage(t)
	f = f.requireRebuildFromTables(t, fs)
	f.dropRecords(t, records[3])
	f.compactAll(t)
	f = f.requireRebuildFromTables(t, fs)
	f.requireAbsent(t, records[3])
	f.requireStored(t, omitRecord(records, 3)...)
}

func TestScrubSealsThePacksOfAnEarlierRunDespiteCrashes(t *testing.T) {
	runForEachCrashMode(t, func(t *testing.T, mode faultfs.CrashMode) {
		fs := faultfs.New()
		f := openFixture(t, buildOptionsWithoutTables(fs))
		records := f.writeFootage(t)
		f, byteCount := f.rebuildAndCountReads(t, fs)
		requireEqual(t, "whether packs without tables are read", true, byteCount >= f.Stats().StoredBytes)
		run := &scriptedRun{fs: fs, history: history{acknowledged: records, attempted: records}}
		requireRecoveryOfEach(t, "", collectCrashStates(run, mode, func() { f.requireScrubDamage(t) }))
		f.requireRebuildFromTables(t, fs)
	})
}

func TestDamagedTableCostsOnlyAFullRead(t *testing.T) {
	for name, getOffset := range map[string]func(packRow) int64{
		"header":  func(row packRow) int64 { return row.tableOffset + 5 },
		"ref":     func(row packRow) int64 { return row.tableOffset + recordHeaderSize + 20 },
		"trailer": func(row packRow) int64 { return row.cursor - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			fs := faultfs.New()
			f := openTestStore(t, fs)
			records := f.writeFootage(t)
			row := f.locations.listPacks()[1]
			testutil.RequireNoError(t, fs.FlipBit(f.directory.getPackPath(row.name), getOffset(row)))
			f.requireScrubDamage(t)
			f = f.reopenWithoutIndex(t, fs)
			requireEqual(t, "Damaged", nil, f.report.Damaged)
			f.requireStored(t, records...)
			f.compactAll(t)
			f.requireRebuildFromTables(t, fs)
		})
	}
}

func TestRebuildDoesNotIndexABlobThatWasFoundDamaged(t *testing.T) {
	for name, index := range map[string]int{"sealed": 3, "open": 7} {
		t.Run(name, func(t *testing.T) {
			fs := faultfs.New()
			f := openTestStore(t, fs)
			records := f.writeFootage(t)
			f.flipRecordBit(t, fs, records[index], recordHeaderSize)
			f.requireAbsent(t, records[index])
			f = f.reopen(t, fs)
			f.requireScrubDamage(t) // It must not seal the pack again.
			f = f.reopenWithoutIndex(t, fs)
			requireEqual(t, "presence of the damaged blob", false, f.isStored(t, records[index]))
			f.requireStored(t, omitRecord(records, index)...)
		})
	}
}

func TestIntactRecordWinsOverALaterListedOne(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records := f.writeFootage(t)
	f.dropRecords(t, records[3])
	f.writeEach(t, PackClassBulk, records[3])
	f.flipRecordBit(t, fs, records[3], recordHeaderSize)
	f.reopenWithoutIndex(t, fs).requireStored(t, records...)
}

func TestErasedBlobStaysAbsentAfterARebuild(t *testing.T) {
	for name, index := range map[string]int{"sealed": 3, "open": 7} {
		t.Run(name, func(t *testing.T) {
			fs := faultfs.New() // It has no holes, so the erasure writes zeros.
			f := openTestStore(t, fs)
			records := f.writeFootage(t)
			stored := f.listLocations(t)[records[index].getKey()]
			row, _ := f.locations.getPack(stored.pack)
			f.dropRecords(t, records[index])
			_, err := f.eraseInPlace(t.Context(), row.name)
			testutil.RequireNoError(t, err)
			f = f.reopenWithoutIndex(t, fs)
			requireEqual(t, "presence of the erased blob", false, f.isStored(t, records[index]))
			f.requireStored(t, omitRecord(records, index)...)
		})
	}
}

func TestFailedSealLosesNoBlobAndRefusesNoWrite(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records := append(f.writeFootage(t), makeRecord(KindContent, 100, 100))
	fs.SetInjector(faultfs.FailOnce(faultfs.OperationSync, f.home.lanes[PackClassBulk].writer.pack.String(), syscall.EIO))
	f.writeEach(t, PackClassBulk, records[len(records)-1])
	f.reopenWithoutIndex(t, fs).requireStored(t, records...)
}

func TestPackWithAHoleOfAnotherProgramIsRead(t *testing.T) {
	options := Options{Directory: t.TempDir(), minSealedSize: 1}
	f := openFixture(t, options)
	records := f.writeFootage(t)
	stored := f.listLocations(t)[records[3].getKey()]
	pack := f.home.lanes[PackClassBulk].writer.pack
	testutil.RequireNoError(t, errors.Join(f.Close(), os.RemoveAll(filepath.Join(options.Directory, "index"))))
	file, err := f.openForAppending(pack)
	testutil.RequireNoError(t, err)
	_, punchErr := punchPayload(file, byteRange{stored.getPayloadOffset(), stored.getEnd()})
	testutil.RequireNoError(t, file.Close())
	testutil.RequirePrerequisite(t, punchErr)
	f = openFixture(t, options)
	requireEqual(t, "presence of the punched blob", false, f.isStored(t, records[3]))
	f.requireStored(t, omitRecord(records, 3)...)
}

func FuzzDecodeTable(f *testing.F) {
	writer := packWriter{pack: packName{packClass: PackClassBulk}}
	writer.listRecord(blob.Ref{1}, location{size: 100, scope: Scope{1}})
	f.Add(append(writer.table, 0, 0, 0, 0), packHeaderSize+maxRecordHeaderSize+100)
	f.Add([]byte{}, packHeaderSize)
	f.Fuzz(func(t *testing.T, payload []byte, tableOffset int64) {
		entries, err := decodeTable(payload, packID{}, tableOffset)
		if err == nil && len(entries) > 0 {
			requireEqual(t, "end of the last record", tableOffset, entries[len(entries)-1].location.getEnd())
		}
	})
}

func TestBadSectorThatARebuildFromTablesSkipsIsFoundLater(t *testing.T) {
	fs, records := faultfs.New(), makeRecords(KindContent, 0, 3, 4*sectorSize)
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassBulk, records...)
	path, offset := f.locateRecord(t, records[1])
	fs.SetInjector(failSector(path, offset+2*sectorSize))
	f = f.reopenWithoutIndex(t, fs)
	requireEqual(t, "presence before a read", true, f.isStored(t, records[1]))
	f.requireFailedVerification(t, records, records[1])
	f.dropRecords(t, records[0])
	f.compactAll(t)
	fs.SetInjector(nil)
	f.requireDurablyStored(t, fs, records[1:]...)
}

func TestDamageThatAWriteFindsStaysAbsentAfterARebuild(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	damaged := f.writeFootage(t)[3]
	f.flipRecordBit(t, fs, damaged, recordHeaderSize)
	f.writeEach(t, PackClassBulk, damaged)
	replacement := f.home.lanes[PackClassBulk].writer.pack
	f.dropRecords(t, damaged)
	_, err := f.compactPack(t.Context(), replacement, f.home)
	testutil.RequireNoError(t, err)
	requireEqual(t, "presence of the damaged blob", false, f.reopenWithoutIndex(t, fs).isStored(t, damaged))
}

func TestRotThatATableHidesFromARebuildIsFoundByEachUse(t *testing.T) {
	records := makeRecords(KindContent, 0, 4, 900)
	rotten, refs := records[1], listRefs(records)
	uses := map[string]func(*testing.T, *fixture){
		"verification": func(t *testing.T, f *fixture) {
			failed, err := f.VerifyBlobs(t.Context(), refs)
			testutil.RequireNoError(t, err)
			requireEqual(t, "failed blobs", refs[1:2], failed)
		},
		"read": func(t *testing.T, f *fixture) {
			_, sizes := f.AppendBlobs(make([]byte, 0, 1<<20), refs)
			requireEqual(t, "blobs of AppendBlobs and ReadRun", []int{1, 1}, []int{len(sizes), f.ReadRun(refs, func(compression.Payload) {})})
			f.requireAbsent(t, rotten)
		},
		"scrub": func(t *testing.T, f *fixture) {
			report, err := f.Scrub(t.Context(), ScrubOptions{IsResumable: true})
			testutil.RequireNoError(t, err)
			requireEqual(t, "damaged blobs", []Damage{{Ref: rotten.Ref}}, report.Damaged)
		},
		"compaction": func(t *testing.T, f *fixture) {
			f.dropRecords(t, records[3])
			_, err := f.CompactAll(t.Context())
			testutil.RequireNoError(t, err)
		},
		"local write": func(t *testing.T, f *fixture) { f.writeEach(t, PackClassBulk, rotten) },
	}
	for name, use := range uses {
		t.Run(name, func(t *testing.T) {
			fs := faultfs.New()
			f := openTestStore(t, fs)
			f.writeEach(t, PackClassBulk, records...)
			f.flipRecordBit(t, fs, rotten, recordHeaderSize+100)
			for rebuildCount := range 2 {
				testutil.RequireNoError(t, errors.Join(f.Close(), fs.RemoveAll(testIndexPath)))
				if f = openTestStore(t, fs); rebuildCount == 0 {
					requireEqual(t, "replayed bytes", int64(0), f.report.ReplayedBytes)
					use(t, f)
				}
				_, isPresent, err := f.Stat(rotten.Ref)
				testutil.RequireNoError(t, err)
				if requireEqual(t, "presence", name == "local write", isPresent); isPresent {
					f.requireStored(t, rotten)
				}
				f.requireStored(t, records[0], records[2])
			}
		})
	}
}
