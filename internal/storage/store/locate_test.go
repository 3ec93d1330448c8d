package store

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLocateBlobsCombinesTheCacheAndTheIndex(t *testing.T) {
	fs := faultfs.New()
	records := makeRecords(KindContent, 0, 6*lookupsPerWorker, 40)
	s := openTestStore(t, fs)
	testutil.RequireNoError(t, s.writeLocal(PackClassBulk, records[1:len(records)/2]...))
	testutil.RequireNoError(t, s.Close())
	s = openTestStore(t, fs)
	testutil.RequireNoError(t, s.writeLocal(PackClassBulk, records[len(records)/2:]...))
	s.dropRecords(t, records[len(records)-1])

	located, err := s.LocateBlobs(listRefs(records))
	testutil.RequireNoError(t, err)
	for i := range records {
		expected := i > 0 && i < len(records)-1
		requireEqual(t, "IsPresent", expected, located[i].IsPresent() && located[i].Size() == 40)
	}
}

func TestAppendNextBlobVerifiesAFollowingRecord(t *testing.T) {
	fs := faultfs.New()
	s, records := openTestStore(t, fs), makeRecords(KindContent, 0, 8, 100)
	testutil.RequireNoError(t, s.writeLocal(PackClassBulk, records...))
	s.flipRecordBit(t, fs, records[4], recordHeaderSize+1)
	var cursor ReadCursor
	for _, i := range []int{0, 1, 3, 4, 5, 7, 2} {
		actual, _, err := s.AppendNextPayload([]byte("head"), records[i].Ref, &cursor)
		if i == 4 {
			testutil.RequireErrorIs(t, errcode.NotFound, err)
			requireEqual(t, "buffer", "head", string(actual))
			continue
		}
		testutil.RequireNoError(t, err)
		requireEqual(t, "buffer", "head"+string(records[i].Data), string(actual))
	}
	s.requireAbsent(t, records[4])
}

func TestRecentLocationsKeepTwoGenerations(t *testing.T) {
	var recent recentLocations
	var firstKeys []blobKey
	for generation := range 3 {
		changes := make([]locationChange, recentGenerationSize)
		for i := range changes {
			changes[i] = locationChange{blobKey: blobKey{ref: blob.Ref{byte(generation), byte(i), byte(i >> 8), byte(i >> 16)}}, next: location{position: position{offset: 1}, kind: KindContent}}
		}
		recent.addLocations(changes)
		firstKeys = append(firstKeys, changes[0].blobKey)
	}
	requireEqual(t, "missed indexes", []int{0}, recent.findLocations(firstKeys, make([]location, 3)))
	recent.removeLocations([]locationChange{{blobKey: firstKeys[1], wasPresent: true}})
	requireEqual(t, "missed indexes", []int{0, 1}, recent.findLocations(firstKeys, make([]location, 3)))
}
