package store

import (
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReadByArrivalSkipsGapsAndDamagedRecords(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	claims := makeRecords(KindClaim, 0, 6, 100)
	f.writeEach(t, PackClassSmall, slices.Insert(slices.Clone(claims), 4, makeRecord(KindContent, 6, 2*maxSkippedBytes))...)
	f.flipRecordBit(t, fs, claims[1], recordHeaderSize)
	var actual []blob.Ref
	testutil.RequireNoError(t, f.ReadByArrival(listRefs(claims), func(_ blob.Ref, data []byte) bool {
		actual = append(actual, blob.ComputeRef(data))
		return true
	}))
	requireEqual(t, "refs", listRefs(omitRecord(claims, 1)), actual)
	requireEqual(t, "damage", []Damage{{Ref: claims[1].Ref, Kind: KindClaim}}, f.damaged)
}
