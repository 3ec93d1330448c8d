package store

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) requireScrubDamage(t *testing.T, expected ...Record) {
	t.Helper()
	report, err := f.Scrub(t.Context(), ScrubOptions{})
	testutil.RequireNoError(t, err)
	requireEqual(t, "count of damaged blobs", len(expected), len(report.Damaged))
	requireEqual(t, "damage given to the handler", report.Damaged, f.damaged)
	f.damaged = nil
	f.requireConsistentIndex(t)
	f.requireAbsent(t, expected...)
}

func TestScrubFindsEveryKindOfDamage(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records := makeRecords(KindContent, 0, 16, minPackSize/4)
	f.writeEach(t, PackClassBulk, records...)
	f.requireScrubDamage(t)

	path, _ := f.locateRecord(t, records[12])
	testutil.RequireNoError(t, fs.Remove(path))
	f.requireScrubDamage(t, records[12:]...)

	path, offset := f.locateRecord(t, records[10])
	testutil.RequireNoError(t, truncateFile(fs, path, offset+100))
	f.requireScrubDamage(t, records[10:12]...)

	f.flipRecordBit(t, fs, records[7], recordHeaderSize)
	f.requireScrubDamage(t, records[7])

	path, offset = f.locateRecord(t, records[6])
	fs.SetInjector(func(operation faultfs.Operation) error {
		if badOffset := offset + 1000; operation.Path == path && operation.Offset <= badOffset && badOffset < operation.Offset+operation.Length {
			return syscall.EIO
		}
		return nil
	})
	f.requireScrubDamage(t, records[6])
	fs.SetInjector(nil)

	f.flipRecordBit(t, fs, records[1], 5) // the payload is intact, so Scrub writes the record again
	f.requireScrubDamage(t)
	f.reopenWithoutIndex(t, fs).requireStored(t, records[:6]...)
}

func TestScrubIsRateLimitedAndResumesAfterRestart(t *testing.T) {
	options := Options{FS: faultfs.New()}
	f := openFixture(t, options)
	f.writeEach(t, PackClassBulk, makeRecords(KindContent, 0, 5, scrubStepSize)...)
	// The limiter allows one step, and refuses the second because the wait would pass the deadline.
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	report, err := f.Scrub(ctx, ScrubOptions{Limiter: rate.NewLimiter(1, scrubStepSize*3/2), IsResumable: true})
	if err == nil || !strings.Contains(err.Error(), "deadline") {
		t.Fatalf("expected a deadline error, actual %v", err)
	}
	requireEqual(t, "BlobCount", 2, report.BlobCount)
	testutil.RequireNoError(t, f.Close())
	f = openFixture(t, options)
	for _, expected := range []int64{3, 5} {
		report, err = f.Scrub(t.Context(), ScrubOptions{IsResumable: true})
		testutil.RequireNoError(t, err)
		requireEqual(t, "report", ScrubReport{BlobCount: expected, ByteCount: expected * scrubStepSize}, report)
	}
}
