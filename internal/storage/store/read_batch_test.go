package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestAppendBlobsReturnsOnlyAVerifiedPrefix(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records := makeRecords(KindContent, 1, 8, 100)
	testutil.RequireNoError(t, f.writeLocal(PackClassBulk, records[:6]...))
	testutil.RequireNoError(t, f.writeLocal(PackClassSmall, records[6]))
	requirePrefix := func(expectedCount, capacity int, requested []Record) {
		t.Helper()
		actual, sizes := f.AppendBlobs(append(make([]byte, 0, capacity), '!'), listRefs(requested))
		expected := []byte{'!'}
		for _, record := range requested[:expectedCount] {
			expected = append(expected, record.Data...)
		}
		requireEqual(t, "blob count", expectedCount, len(sizes))
		requireEqual(t, "equality of the bytes", true, bytes.Equal(expected, actual))
	}
	requirePrefix(9, 4096, slices.Concat(records[3:7], records[:4], records[3:4]))
	requirePrefix(7, 4096, records)
	requirePrefix(2, 250, records)
	f.flipRecordBit(t, fs, records[4], recordHeaderSize+10)
	requirePrefix(4, 4096, records)
}

func TestReadRunVisitsOnlyAVerifiedPrefix(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records := makeRecords(KindContent, 1, 40, 300)
	testutil.RequireNoError(t, f.writeLocal(PackClassBulk, records[:39]...))
	requirePrefix := func(expectedCount int, requested []Record) {
		t.Helper()
		var actual [][]byte
		count := f.ReadRun(listRefs(requested), func(payload compression.Payload) { actual = append(actual, bytes.Clone(payload.Data)) })
		requireEqual(t, "blob count", expectedCount, count)
		requireEqual(t, "equality of the bytes", true, slices.EqualFunc(requested[:count], actual, func(expected Record, data []byte) bool {
			return bytes.Equal(expected.Data, data)
		}))
	}
	requirePrefix(39, records)
	requirePrefix(20, slices.Concat(records[:10], records[11:21], records[:3]))
	requirePrefix(0, slices.Concat(records[39:], records))
	f.flipRecordBit(t, fs, records[30], recordHeaderSize+10)
	requirePrefix(30, records)
	f.flipRecordBit(t, fs, records[20], 5)
	requirePrefix(20, records)
}
