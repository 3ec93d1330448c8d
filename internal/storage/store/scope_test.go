package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func listTestScopes() []Scope { return []Scope{{}, {1}, {0xff, 15: 0xff}} }

func withScope(scope Scope, records ...Record) []Record {
	records = slices.Clone(records)
	for i := range records {
		records[i].Scope = scope
	}
	return records
}

// requireIsolation checks that each method of each view finds exactly those of records that isStored has in its scope.
func (f *fixture) requireIsolation(t *testing.T, records []Record, isStored map[blobKey]bool) {
	t.Helper()
	refs := listRefs(records)
	for _, scope := range listTestScopes() {
		view, cursor := f.InScope(scope), ReadCursor{}
		var expectedPresent, expectedAbsent, scanned, arrived []blob.Ref
		located, err := view.LocateBlobs(refs)
		testutil.RequireNoError(t, err)
		for i, record := range withScope(scope, records...) {
			expected := isStored[record.getKey()]
			_, isPresent, err := view.Stat(record.Ref)
			testutil.RequireNoError(t, err)
			requireEqual(t, "Stat and LocateBlobs", []bool{expected, expected}, []bool{isPresent, located[i].IsPresent()})
			if expected {
				f.requireStored(t, record)
				expectedPresent = append(expectedPresent, record.Ref)
			} else {
				f.requireAbsent(t, record)
				expectedAbsent = append(expectedAbsent, record.Ref)
			}
			if _, _, err = view.AppendNextPayload(nil, record.Ref, &cursor); expected {
				testutil.RequireNoError(t, err)
			}
			_, sizes := view.AppendBlobs(make([]byte, 0, 1<<20), refs[i:])
			for _, ref := range refs[i:][:len(sizes)] {
				requireEqual(t, "presence of a blob of AppendBlobs", true, isStored[blobKey{scope, ref}])
			}
		}
		failed, err := view.VerifyBlobs(t.Context(), refs)
		testutil.RequireNoError(t, errors.Join(err,
			view.ScanContent(t.Context(), func(ref blob.Ref, _ int) error { scanned = append(scanned, ref); return nil }),
			view.ReadByArrival(refs, func(ref blob.Ref, _ []byte) bool { arrived = append(arrived, ref); return true })))
		requireEqual(t, "failures of VerifyBlobs", sortRefs(expectedAbsent), sortRefs(failed))
		requireEqual(t, "refs of ScanContent", sortRefs(expectedPresent), scanned)
		requireEqual(t, "refs of ReadByArrival", sortRefs(expectedPresent), sortRefs(arrived))
	}
	f.requireConsistentIndex(t)
}

func sortRefs(refs []blob.Ref) []blob.Ref {
	return slices.SortedFunc(slices.Values(refs), blob.Ref.Compare)
}

func TestScopesStayIsolatedThroughFreeingCompactionRestartAndRebuild(t *testing.T) {
	t.Parallel()
	records := slices.Concat(makeRecords(KindContent, 0, 6, 900), makeRecords(KindContent, 10, 2, minUnbufferedSize), []Record{makeTextRecord(0, 9000)})
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, fs, isStored := rand.New(rand.NewPCG(seed, 0)), faultfs.New(), map[blobKey]bool{}
			f := openTestStore(t, fs)
			for range 60 {
				scope := listTestScopes()[random.IntN(3)]
				selected := records[random.IntN(len(records)):]
				selected = selected[:1+random.IntN(len(selected))]
				switch action := random.IntN(8); action {
				case 0, 1, 2:
					request := WriteRequest{PackClass: PackClass(action % 2), Records: selected, IsLocal: action < 2, BypassesCache: action == 1}
					testutil.RequireNoError(t, f.InScope(scope).Write(t.Context(), request))
					for _, record := range selected {
						isStored[blobKey{scope, record.Ref}] = true
					}
				case 3, 4:
					testutil.RequireNoError(t, f.InScope(scope).DropBlobs(KindContent, selectAll(listRefs(selected))))
					for _, record := range selected {
						delete(isStored, blobKey{scope, record.Ref})
					}
				case 5:
					testutil.RequireNoError(t, f.Close())
					f = openTestStore(t, fs)
				default:
					_, err := f.InScope(scope).CompactAll(t.Context())
					testutil.RequireNoError(t, err)
					requireEqual(t, "packs with unused bytes", 0, len(f.listPacksToCompact(1<<62)))
					if action == 7 {
						testutil.RequireNoError(t, errors.Join(f.Close(), fs.RemoveAll(testIndexPath)))
						f = openTestStore(t, fs)
					}
				}
				f.requireIsolation(t, records, isStored)
			}
		})
	}
}

func TestSequentialReadsDoNotFollowIntoAnotherScope(t *testing.T) {
	f, records := openTestStore(t, faultfs.New()), makeRecords(KindContent, 0, 2, 900)
	for _, scopes := range [][2]Scope{{{}, {1}}, {{2}, {}}, {{3}, {4}}} {
		f.dropRecords(t, records...)
		testutil.RequireNoError(t, f.writeLocal(PackClassBulk, slices.Concat(withScope(scopes[0], records[0]), withScope(scopes[1], records[1]), makeRecords(KindContent, 5, 1, 9))...))
		view, cursor := f.InScope(scopes[0]), ReadCursor{}
		requireEqual(t, "blobs of ReadRun", 1, view.ReadRun(listRefs(records), func(compression.Payload) {}))
		_, _, err := view.AppendNextPayload(nil, records[0].Ref, &cursor)
		testutil.RequireNoError(t, err)
		_, _, err = view.AppendNextPayload(nil, records[1].Ref, &cursor)
		testutil.RequireErrorIs(t, errcode.NotFound, err)
	}
}

func TestScopedClaimIsNoContentOfAnotherScope(t *testing.T) {
	fs := faultfs.New()
	f, claim, decision := openTestStore(t, fs), makeRecord(KindClaim, 0, 100), makeRecord(KindDecision, 0, 10)
	testutil.RequireNoError(t, f.InScope(Scope{1}).Write(t.Context(), WriteRequest{Records: []Record{claim, decision}}))
	testutil.RequireNoError(t, errors.Join(f.Close(), fs.RemoveAll(testIndexPath)))
	f = openTestStore(t, fs)
	f.requireIndexed(t, claim, decision)
	f.requireAbsent(t, claim)
	f.requireStored(t, withScope(Scope{1}, claim)...)
	scopes, err := f.locations.listScopes()
	testutil.RequireNoError(t, err)
	requireEqual(t, "scopes", []Scope{{}, {1}}, scopes)
	testutil.RequireErrorIs(t, errcode.Invalid, f.InScope(Scope{2}).Write(t.Context(), WriteRequest{Records: withScope(Scope{1}, claim)}))
	testutil.RequireErrorIs(t, errcode.Invalid, f.writeLocal(PackClassSmall, withScope(Scope{1}, decision)...))
}

func TestDamageAndQuarantineConcernOneScope(t *testing.T) {
	fs := faultfs.New()
	f, record := openTestStore(t, fs), makeRecord(KindContent, 0, 900)
	damaged, others := withScope(Scope{1}, record)[0], slices.Concat(withScope(Scope{2}, record), []Record{record})
	testutil.RequireNoError(t, f.writeLocal(PackClassBulk, append(others, damaged)...))
	path, offset := f.locateRecord(t, damaged)
	testutil.RequireNoError(t, fs.FlipBit(path, offset+maxRecordHeaderSize))
	report, err := f.Scrub(t.Context(), ScrubOptions{})
	testutil.RequireNoError(t, err)
	requireEqual(t, "damage", []Damage{{record.Ref, KindContent, Scope{1}}}, report.Damaged)
	f.requireAbsent(t, damaged)
	f.requireStored(t, others...)

	f.dropRecords(t, record) // This must not end the quarantine in the other scope.
	testutil.RequireNoError(t, fs.FlipBit(path, offset+maxRecordHeaderSize))
	_, err = f.RestoreQuarantined(t.Context())
	testutil.RequireNoError(t, err)
	f.requireStored(t, damaged, others[0])
	f.requireAbsent(t, record)
}

func TestDamagedScopeMovesNoBlobIntoAnotherScope(t *testing.T) {
	for _, headerOffset := range []int64{3, int64(recordFieldsSize)} {
		fs := faultfs.New()
		f, records := openFixture(t, buildOptionsWithoutTables(fs)), withScope(Scope{1}, makeRecords(KindContent, 0, 2, 900)...)
		f.writeEach(t, PackClassBulk, records...)
		f.flipRecordBit(t, fs, records[0], headerOffset)
		testutil.RequireNoError(t, errors.Join(f.Close(), fs.RemoveAll(testIndexPath)))
		f = openTestStore(t, fs)
		requireEqual(t, "BlobCount", 1, f.Stats().BlobCount)
		f.requireStored(t, records[1])
	}
}

func TestHolesKeepEqualBlobsOfOtherScopes(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	f, isStored := openFixture(t, options), map[blobKey]bool{}
	records := slices.Concat(makeRecords(KindContent, 0, 8, 3000), makeRecords(KindContent, 10, 2, 2*minUnbufferedSize))
	for _, scope := range listTestScopes() {
		testutil.RequireNoError(t, f.writeLocal(PackClassBulk, withScope(scope, records...)...))
		for _, record := range records {
			isStored[blobKey{scope, record.Ref}] = scope != Scope{1}
		}
	}
	testutil.RequireNoError(t, f.InScope(Scope{1}).DropBlobs(KindContent, selectAll(listRefs(records))))
	_, err := f.eraseInPlace(t.Context(), f.home.lanes[PackClassBulk].writer.pack)
	testutil.RequireNoError(t, errors.Join(err, f.Close(), f.directory.fs.RemoveAll(f.index.path)))
	f = openFixture(t, options)
	f.requireIsolation(t, records, isStored)
}
