package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// requireCompaction checks that Compact leaves only live records and pack headers on the disk.
func (f *fixture) requireCompaction(t *testing.T, live ...Record) CompactReport {
	t.Helper()
	report, err := f.Compact(t.Context())
	testutil.RequireNoError(t, err)
	expectedBytes := packHeaderSize * int64(len(f.locations.listPacks()))
	for _, record := range live {
		expectedBytes += getEncodedSize(record)
	}
	requireEqual(t, "pack bytes", expectedBytes, f.countPackBytes(t))
	f.requireStored(t, live...)
	f.requireConsistentIndex(t)
	return report
}

func TestCompactKeepsClaimsAndDecisionsInOrder(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	files := makeRecords(KindContent, 0, 20, 20_000)
	var ordered []Record
	for i, file := range files {
		ordered = append(ordered, makeRecord(KindClaim, i, 2000-90*i), makeRecord(KindDecision, i%2, 10))
		testutil.RequireNoError(t, f.writeLocal(PackClassSmall, file, ordered[2*i], ordered[2*i+1]))
	}
	var refs []blob.Ref
	testutil.RequireNoError(t, f.ScanContent(t.Context(), func(ref blob.Ref, _ int) error {
		refs = append(refs, ref)
		return nil
	}))
	requireEqual(t, "scanned refs", slices.SortedFunc(slices.Values(listRefs(files)), blob.Ref.Compare), refs)
	storedBytes := f.Stats().StoredBytes
	testutil.RequireNoError(t, f.DropBlobs(KindContent, selectUnless(refs, func(ref blob.Ref) bool { return ref == files[0].Ref })))
	requireEqual(t, "dropped bytes", 19*20_000, storedBytes-f.Stats().StoredBytes)
	previousBytes := f.countPackBytes(t)
	report := f.requireCompaction(t, slices.Concat(ordered, files[:1])...)
	requireEqual(t, "FreedBytes", previousBytes-f.countPackBytes(t), report.FreedBytes)
	requireEqual(t, "report after a power loss", RecoveryReport{}, openTestStore(t, fs.CloneAfterCrash(faultfs.CrashDrop, 0)).report)
	f = f.reopenWithoutIndex(t, fs)
	f.requireClaimLoss(t, false)
	f.requireIndexed(t, ordered...)
	f.requireAbsent(t, files[1:]...)
}

func TestCompactFreesFullDisk(t *testing.T) {
	fs := faultfs.New()
	f := openFixture(t, buildOptionsWithoutTables(fs))
	records := makeRecords(KindContent, 0, 12, minPackSize/4)
	f.writeEach(t, PackClassBulk, records...)
	f.requireStored(t, records...) // opens handles, which would keep the space allocated
	capacity := fs.CountUsedBytes()
	fs.SetCapacity(capacity)
	f.dropRecords(t, records[0], records[7])
	_, err := f.Compact(t.Context())
	testutil.RequireErrorIs(t, errcode.DiskFull, err)

	// A pack without live records needs no space and makes room for the others.
	f.dropRecords(t, records[8:]...)
	run := &scriptedRun{fs: fs, history: history{acknowledged: records[1:7]}}
	states := collectCrashStates(run, faultfs.CrashReorder, func() { f.requireCompaction(t, records[1:7]...) })
	if freeBytes := capacity - fs.CountUsedBytes(); freeBytes < 5*minPackSize/4 {
		t.Fatalf("only %d bytes are free after dropping 6 blobs of %d", freeBytes, minPackSize/4)
	}
	for _, state := range states {
		state.fs.SetCapacity(1 << 30)
	}
	requireRecoveryOfEach(t, "", states)
}

func TestCompactHandlesDamagedLiveRecords(t *testing.T) {
	fs := faultfs.New()
	f := openFixture(t, buildOptionsWithoutTables(fs))
	records := makeRecords(KindContent, 0, 4, 1000)
	f.writeEach(t, PackClassBulk, records...)
	f.dropRecords(t, records[0])
	f.flipRecordBit(t, fs, records[1], recordHeaderSize)
	f.flipRecordBit(t, fs, records[2], 0)
	f.requireCompaction(t, records[2:]...)
	requireEqual(t, "reported damage", []Damage{{Ref: records[1].Ref, Kind: KindContent}}, f.damaged)
}

func TestPinnedWritesSurviveConcurrentReclamation(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records := makeRecords(KindContent, 0, 40, 5000)
	var pins sync.Map
	var isDone atomic.Bool
	var workers errgroup.Group
	for own := range slices.Chunk(records, 10) {
		workers.Go(func() (err error) {
			for i := 0; !isDone.Load() && err == nil; i++ {
				record := own[i%len(own)]
				pins.Store(record.Ref, true)
				if err = f.Write(t.Context(), WriteRequest{PackClass: PackClass(i % 2), IsLocal: i%3 == 0, Records: []Record{record}}); err == nil {
					_, err = f.Read(record.Ref)
				}
				pins.Delete(record.Ref)
			}
			return err
		})
	}
	workers.Go(func() (err error) {
		for !isDone.Load() && err == nil {
			_, err = f.Scrub(t.Context(), ScrubOptions{})
		}
		return err
	})
	workers.Go(func() (err error) {
		defer isDone.Store(true)
		for round := 0; round < 40 && err == nil; round++ {
			if err = f.DropBlobs(KindContent, selectUnless(listRefs(records[round/2:][:20]), func(ref blob.Ref) bool { _, isPinned := pins.Load(ref); return isPinned })); err == nil {
				_, err = f.Compact(t.Context())
			}
		}
		return err
	})
	testutil.RequireNoError(t, workers.Wait())
	f.requireScrubDamage(t)
	requireEqual(t, "MayLackClaims", false, f.reopenWithoutIndex(t, fs).report.MayLackClaims)
}
