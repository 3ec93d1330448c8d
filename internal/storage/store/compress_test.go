package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func makeTextRecord(seed, size int) Record {
	return wrapData(KindContent, testutil.GenerateText(uint64(seed), size))
}

// requireCompressed checks that each record is stored in under half its size, and reads with its plain size.
func (f *fixture) requireCompressed(t *testing.T, records ...Record) {
	t.Helper()
	f.requireStored(t, records...)
	for _, record := range records {
		size, _, err := f.Stat(record.Ref)
		testutil.RequireNoError(t, err)
		requireEqual(t, "plain size", len(record.Data), size)
		_, payload, err := f.AppendNextPayload(nil, record.Ref, &ReadCursor{})
		testutil.RequireNoError(t, err)
		requireEqual(t, "compression to under half", true, payload.IsCompressed && len(payload.Data) < size/2)
	}
}

func TestOnlyContentThatShrinksIsCompressed(t *testing.T) {
	f := openTestStore(t, faultfs.New())
	text, footage, claim := makeTextRecord(1, 200_000), makeRecord(KindContent, 1, 200_000), makeTextRecord(2, 5000)
	claim.Kind = KindClaim
	testutil.RequireNoError(t, f.writeLocal(PackClassSmall, footage, claim))
	requireEqual(t, "StoredBytes", int64(205_000), f.Stats().StoredBytes)
	f.writeEach(t, PackClassBulk, text, text)
	f.requireCompressed(t, text)
	f.requireIndexed(t, claim)
	requireEqual(t, "BlobCount", int64(3), f.Stats().BlobCount)
}

func TestCompressedBlobsSurviveReplayCompactionAndIndexRebuild(t *testing.T) {
	for _, packClass := range []PackClass{PackClassSmall, PackClassBulk} {
		fs := faultfs.New()
		f := openTestStore(t, fs)
		records := []Record{makeTextRecord(0, 9000), makeTextRecord(1, 9000), wrapData(KindContent, make([]byte, blob.MaxSize))}
		testutil.RequireNoError(t, f.writeLocal(packClass, records...))
		fs = fs.CloneAfterCrash(faultfs.CrashDrop, 0)
		f = openTestStore(t, fs)
		f.requireCompressed(t, records...)
		f.dropRecords(t, records[0])
		report, err := f.Compact(t.Context())
		testutil.RequireNoError(t, err)
		requireEqual(t, "PackCount", 1, report.PackCount)
		f.requireCompressed(t, records[1:]...)
		f = f.reopenWithoutIndex(t, fs)
		f.requireCompressed(t, records[1:]...)
		f.requireAbsent(t, records[0])
		f.requireScrubDamage(t)
		f.requireConsistentIndex(t)
	}
}

func TestEveryReaderReturnsCompressedBlobsCorrectly(t *testing.T) {
	f := openTestStore(t, faultfs.New())
	records := []Record{makeRecord(KindContent, 0, 3000), makeTextRecord(1, 3000), makeTextRecord(2, 3000)}
	testutil.RequireNoError(t, f.writeLocal(PackClassBulk, records...))
	var expected, fromRun, byArrival []byte
	for _, record := range records {
		expected = append(expected, record.Data...)
	}
	f.ReadRun(listRefs(records), func(payload compression.Payload) { fromRun, _ = f.Codec().AppendPlain(fromRun, payload) })
	testutil.RequireNoError(t, f.ReadByArrival(listRefs(records), func(_ blob.Ref, data []byte) bool {
		byArrival = append(byArrival, data...)
		return true
	}))
	prefix, _ := f.AppendBlobs(make([]byte, 0, 20_000), listRefs(records))
	requireEqual(t, "results", [][]byte{expected, expected, records[0].Data}, [][]byte{fromRun, byArrival, prefix})
}

func TestReceivedPayloadIsStoredAsItIs(t *testing.T) {
	f := openTestStore(t, faultfs.New())
	text := makeTextRecord(1, 9000)
	skippableFrame := []byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0} // which no encoder here would write
	received := Record{Ref: text.Ref, Data: slices.Concat(f.Codec().Compress(text.Data), skippableFrame), IsCompressed: true}
	testutil.RequireNoError(t, f.Write(t.Context(), WriteRequest{Records: []Record{received}}))
	f.requireCompressed(t, text)
	_, payload, err := f.AppendNextPayload(nil, text.Ref, &ReadCursor{})
	requireEqual(t, "equality of the payloads", true, err == nil && bytes.Equal(received.Data, payload.Data))
	received.Kind = KindClaim
	testutil.RequireErrorIs(t, errcode.Invalid, f.Write(t.Context(), WriteRequest{Records: []Record{received}}))
}

func TestDamageToCompressedBlobIsFoundAndRepaired(t *testing.T) {
	text, dropped := makeTextRecord(1, 9000), makeTextRecord(2, 9000)
	for name, findDamage := range map[string]func(*testing.T, *fixture, *faultfs.FS) *fixture{
		"read": func(t *testing.T, f *fixture, _ *faultfs.FS) *fixture {
			f.requireAbsent(t, text)
			return f
		},
		"upload": func(t *testing.T, f *fixture, _ *faultfs.FS) *fixture {
			_, _, err := f.AppendNextPayload(nil, text.Ref, &ReadCursor{})
			testutil.RequireErrorIs(t, errcode.NotFound, err)
			return f
		},
		"scrub": func(t *testing.T, f *fixture, _ *faultfs.FS) *fixture {
			f.requireScrubDamage(t, text)
			return f
		},
		"verification": func(t *testing.T, f *fixture, _ *faultfs.FS) *fixture {
			failed, err := f.VerifyBlobs(t.Context(), []blob.Ref{text.Ref, dropped.Ref})
			testutil.RequireNoError(t, err)
			requireEqual(t, "failed refs", []blob.Ref{text.Ref}, failed)
			return f
		},
		"compaction": func(t *testing.T, f *fixture, _ *faultfs.FS) *fixture {
			f.dropRecords(t, dropped)
			_, err := f.Compact(t.Context())
			testutil.RequireNoError(t, err)
			return f
		},
		"index rebuild": func(t *testing.T, f *fixture, fs *faultfs.FS) *fixture { return f.reopenWithoutIndex(t, fs) },
	} {
		// The offsets are in the stated size, the frame's magic and the first block.
		for _, payloadOffset := range []int64{0, 3, 4, 500} {
			t.Run(fmt.Sprint(name, "/", payloadOffset), func(t *testing.T) {
				fs := faultfs.New()
				f := openFixture(t, buildOptionsWithoutTables(fs))
				f.writeEach(t, PackClassBulk, text, dropped)
				f.flipRecordBit(t, fs, text, recordHeaderSize+payloadOffset)
				f = findDamage(t, f, fs)
				_, isPresent, err := f.Stat(text.Ref)
				testutil.RequireNoError(t, err)
				requireEqual(t, "presence of the damaged blob", false, isPresent)
				f.writeEach(t, PackClassBulk, text)
				f.requireCompressed(t, text)
				f.requireConsistentIndex(t)
			})
		}
	}
}

func TestScrubRewritesCompressedBlobWhoseHeaderIsDamaged(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	text := makeTextRecord(1, 9000)
	f.writeEach(t, PackClassBulk, text)
	f.flipRecordBit(t, fs, text, 4)
	f.requireScrubDamage(t)
	f.reopenWithoutIndex(t, fs).requireCompressed(t, text)
}
