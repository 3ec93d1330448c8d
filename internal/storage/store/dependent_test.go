package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) isStored(t *testing.T, record Record) bool {
	t.Helper()
	_, isPresent, err := f.Stat(record.Ref)
	testutil.RequireNoError(t, err)
	return isPresent
}

// The content has two sectors, so some crashes keep the claim's sector and lose one of them.
func TestCrashKeepsNoLocalClaimWithoutTheContentOfItsRequest(t *testing.T) {
	t.Parallel()
	content, claim := makeRecord(KindContent, 1, 2*sectorSize), makeRecord(KindClaim, 1, 100)
	for _, mode := range faultfs.ListCrashModes() {
		run := &scriptedRun{fs: faultfs.New()}
		run.store = openTestStore(t, run.fs)
		run.writeRecords(PackClassSmall, makeRecord(KindClaim, 0, 100))
		var states []crashState
		run.fs.SetInjector(func(operation faultfs.Operation) error {
			for seed := uint64(0); operation.Kind == faultfs.OperationSync && seed < 40; seed++ {
				fs, known := run.cloneAfterCrash(mode, seed)
				states = append(states, crashState{fmt.Sprint(mode, "/", seed), fs, known})
			}
			return nil
		})
		run.writeRecords(PackClassSmall, content, claim)
		run.fs.SetInjector(nil)
		requireEqual(t, "crash states of one fsync", 40, len(states))
		for _, state := range states {
			f, visible := requireRecovery(t, state.fs, state.history)
			hasClaim := f.isStored(t, claim)
			if hasClaim && !f.isStored(t, content) {
				t.Fatalf("%s: the claim was recovered without its content", state.name)
			}
			testutil.RequireNoError(t, errors.Join(f.Close(), state.fs.RemoveAll(testIndexPath)))
			rebuilt, _ := requireRecovery(t, state.fs, visible)
			requireEqual(t, "presence of the claim after an index rebuild", hasClaim, rebuilt.isStored(t, claim))
			testutil.RequireNoError(t, rebuilt.Close())
		}
	}
}

func TestClaimIsSkippedOnlyIfItsOwnGroupIsTorn(t *testing.T) {
	content, claim, later := makeRecord(KindContent, 1, 1000), makeRecord(KindClaim, 1, 100), makeRecord(KindClaim, 2, 100)
	for name, test := range map[string]struct {
		requests []WriteRequest
		expected []Record
	}{
		"torn":     {[]WriteRequest{{IsLocal: true, Records: []Record{content, claim}}}, nil},
		"received": {[]WriteRequest{{Records: []Record{content, claim}}}, []Record{claim}},
		"durable":  {[]WriteRequest{{IsLocal: true, Records: []Record{content, claim}}, {Records: []Record{later}}}, []Record{claim, later}},
		"earlier group": {
			[]WriteRequest{{Records: []Record{content}}, {IsLocal: true, Records: []Record{makeRecord(KindContent, 2, 1000), claim}}}, []Record{claim},
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := faultfs.New()
			f := openTestStore(t, fs)
			for _, request := range test.requests {
				testutil.RequireNoError(t, f.Write(t.Context(), request))
			}
			f.flipRecordBit(t, fs, content, recordHeaderSize+10)
			fs = fs.CloneAfterCrash(faultfs.CrashProcess, 0)
			f = openTestStore(t, fs)
			f.requireIndexed(t, test.expected...)
			_, err := f.Compact(t.Context())
			testutil.RequireNoError(t, err)
			f.reopenWithoutIndex(t, fs).requireIndexed(t, test.expected...)
		})
	}
}

func TestDamageInTheLastGroupSparesTheClaimsOfIntactContent(t *testing.T) {
	fs, contents, claims := faultfs.New(), makeRecords(KindContent, 0, 2, 1000), makeRecords(KindClaim, 0, 2, 100)
	f := openTestStore(t, fs)
	testutil.RequireNoError(t, f.writeLocal(PackClassSmall, contents[0], claims[0], contents[1], claims[1]))
	f.flipRecordBit(t, fs, contents[0], recordHeaderSize)
	options := buildTestOptions(fs.CloneAfterCrash(faultfs.CrashProcess, 0))
	options.ListClaimChunks = func(claim []byte) []blob.Ref {
		return []blob.Ref{contents[slices.Index(listRefs(claims), blob.ComputeRef(claim))].Ref}
	}
	openFixture(t, options).requireIndexed(t, claims[1])
}
