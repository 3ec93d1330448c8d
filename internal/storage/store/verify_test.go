package store

import (
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) requireFailedVerification(t *testing.T, records []Record, expected ...Record) {
	t.Helper()
	actual, err := f.VerifyBlobs(t.Context(), listRefs(records))
	testutil.RequireNoError(t, err)
	requireEqual(t, "failed refs", slices.SortedFunc(slices.Values(listRefs(expected)), blob.Ref.Compare), slices.SortedFunc(slices.Values(actual), blob.Ref.Compare))
	f.requireAbsent(t, expected...)
}

func TestVerifyBlobsReportsAbsentAndDamagedBlobs(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records := makeRecords(KindContent, 0, 13, minPackSize/4)
	f.writeEach(t, PackClassBulk, records[:12]...)
	f.flipRecordBit(t, fs, records[1], recordHeaderSize)
	f.flipRecordBit(t, fs, records[2], 5) // the payload is intact, so the record is written again
	path, _ := f.locateRecord(t, records[4])
	testutil.RequireNoError(t, fs.Remove(path))
	f.requireFailedVerification(t, slices.Concat(records, records), slices.Concat(records[1:2], records[4:8], records[12:])...)
	f.requireConsistentIndex(t)
}

func TestVerificationReadsTheMediumUnderThePageCache(t *testing.T) {
	for _, mountOptions := range []string{"data=ordered", "data=journal"} { // data=journal does not implement O_DIRECT
		t.Run(mountOptions, func(t *testing.T) {
			disk := testutil.MountDisk(t, 32<<20, mountOptions)
			f := openFixture(t, Options{Directory: disk.Directory})
			records := makeRecords(KindContent, 0, 3, 300_000)
			f.writeEach(t, PackClassBulk, records...)
			f.requireFailedVerification(t, records)

			f.requireStored(t, records...)
			disk.ZeroOnMedium(t, records[0].Data[100_000:][:16])
			f.requireStored(t, records...) // from the page cache
			f.requireScrubDamage(t, records[0])

			f.requireStored(t, records[1:]...)
			disk.ZeroOnMedium(t, records[1].Data[100_000:][:16])
			f.requireFailedVerification(t, records[1:], records[1])
		})
	}
}

func TestVerifyBlobsFindsEachDamagedRecordAmongSeveralReads(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records := slices.Concat(makeRecords(KindContent, 0, 30, mediumReadAheadSize/10), makeRecords(KindContent, 30, 2, mediumReadAheadSize+1))
	testutil.RequireNoError(t, f.writeLocal(PackClassBulk, records...))
	damaged := slices.Concat(records[:2], records[8:10], records[29:30], records[31:])
	for _, record := range damaged {
		f.flipRecordBit(t, fs, record, recordHeaderSize+int64(len(record.Data))-1)
	}
	f.requireFailedVerification(t, records, damaged...)
	f.requireStored(t, records[2:8]...)
}
