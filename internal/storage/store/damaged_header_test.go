package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRecordWithADamagedHeaderIsIdentifiedByItsPayload(t *testing.T) {
	records := []Record{makeRecord(KindClaim, 0, 100), wrapData(KindContent, make([]byte, 4000)), makeRecord(KindContent, 0, 100)}
	replayDamage := func(headerOffset int64, damaged ...Record) *fixture {
		fs := faultfs.New()
		options := buildTestOptions(fs)
		options.IsClaim = func(data []byte) bool { return bytes.Equal(data, records[0].Data) }
		f := openFixture(t, options)
		f.writeEach(t, PackClassSmall, records...)
		for _, record := range damaged {
			f.flipRecordBit(t, fs, record, headerOffset)
		}
		testutil.RequireNoError(t, errors.Join(f.Close(), fs.RemoveAll(testIndexPath)))
		return openFixture(t, options)
	}
	for _, headerOffset := range []int64{3, 7, 20, recordHeaderSize - 1} { // the kind, the size, the ref and the checksum
		for _, record := range records {
			f := replayDamage(headerOffset, record)
			f.requireLossIn(t, ClaimScope{1}, record.Kind == KindClaim)
			f.writeEach(t, PackClassSmall, record)
			f.requireLossIn(t, ClaimScope{1}, false)
		}
		requireEqual(t, "lost ranges for a gap of two records", 1, len(replayDamage(headerOffset, records[1:]...).lost.ranges))
	}
}
