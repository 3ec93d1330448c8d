package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestIndexOfAnotherVersionIsRebuiltOnce(t *testing.T) {
	versionKey, obsoleteKey := []byte{tableIndexVersion}, []byte{0x90}
	for name, changeVersion := range map[string]func(*pebble.DB) error{
		"absent": func(db *pebble.DB) error { return db.Delete(versionKey, pebble.NoSync) },
		"newer":  func(db *pebble.DB) error { return db.Set(versionKey, []byte{indexVersion + 1}, pebble.NoSync) },
	} {
		t.Run(name, func(t *testing.T) {
			fs := faultfs.New()
			f := openTestStore(t, fs)
			claims, chunks := makeRecords(KindClaim, 0, 10, 100), makeRecords(KindContent, 10, 10, 100)
			f.writeEach(t, PackClassSmall, claims...)
			f.writeEach(t, PackClassBulk, chunks...)
			testutil.RequireNoError(t, changeVersion(f.Index()))
			testutil.RequireNoError(t, f.Index().Set(obsoleteKey, nil, pebble.NoSync))
			for _, expected := range []bool{true, false} {
				testutil.RequireNoError(t, f.Close())
				f = openTestStore(t, fs)
				requireEqual(t, "IsRebuilt", expected, f.report.IsRebuilt)
				f.requireClaimLoss(t, false)
				f.requireIndexed(t, claims...)
				f.requireStored(t, chunks...)
				_, _, err := f.Index().Get(obsoleteKey)
				testutil.RequireErrorIs(t, pebble.ErrNotFound, err)
			}
		})
	}
}

const tableOtherOwner = 0x90

func buildOwnerOptions(fs *faultfs.FS, logVersion, otherVersion uint64) Options {
	options := buildTestOptions(fs)
	options.Owners = []IndexOwner{{"log", logVersion, []byte{tableIndexerLog}}, {"other", otherVersion, []byte{tableOtherOwner}}}
	return options
}

func (f *fixture) hasOtherOwnerRow() bool {
	_, closer, err := f.Index().Get([]byte{tableOtherOwner})
	return err == nil && closer.Close() == nil
}

// writeOwnerHistory fills several packs of each pack class, and returns the claims and decisions in order.
func writeOwnerHistory(t *testing.T, f *fixture) (indexed, chunks []Record) {
	t.Helper()
	for i := range 6 {
		indexed = append(indexed, makeRecord(KindClaim, i, minPackSize/3), makeRecord(KindDecision, i, 20))
	}
	chunks = makeRecords(KindContent, 0, 4, minPackSize)
	f.writeEach(t, PackClassSmall, indexed...)
	f.writeEach(t, PackClassBulk, chunks...)
	testutil.RequireNoError(t, f.Index().Set([]byte{tableOtherOwner}, nil, pebble.NoSync))
	return indexed, chunks
}

func TestChangedOwnerRebuildsOnlyItsTablesAndReadsNoBulkPack(t *testing.T) {
	fs := faultfs.New()
	f := openFixture(t, buildOwnerOptions(fs, 1, 1))
	indexed, chunks := writeOwnerHistory(t, f)
	fs.SetInjector(faultfs.FailAlways(faultfs.OperationRead, "bulk", errors.New("read of a bulk pack")))
	for _, step := range []struct {
		logVersion, otherVersion uint64
		rebuiltOwners            []string
		otherOwnerRefs           []blob.Ref
		hasOtherRow              bool
	}{{2, 1, []string{"log"}, nil, true}, {2, 1, nil, nil, true}, {2, 2, []string{"other"}, listRefs(indexed), false}} {
		testutil.RequireNoError(t, f.Close())
		f = openFixture(t, buildOwnerOptions(fs, step.logVersion, step.otherVersion))
		requireEqual(t, "RebuiltOwners", step.rebuiltOwners, f.report.RebuiltOwners)
		requireEqual(t, "records of the other owner", step.otherOwnerRefs, f.otherOwnerRefs)
		requireEqual(t, "row of the other owner", step.hasOtherRow, f.hasOtherOwnerRow())
		f.requireClaimLoss(t, false)
		f.requireIndexed(t, indexed...)
	}
	fs.SetInjector(nil)
	f.requireStored(t, chunks...)
}

func TestTablesOfRemovedOwnerAreCleared(t *testing.T) {
	fs := faultfs.New()
	f := openFixture(t, buildOwnerOptions(fs, 1, 1))
	indexed, _ := writeOwnerHistory(t, f)
	testutil.RequireNoError(t, f.Close())
	f = openTestStore(t, fs)
	requireEqual(t, "row of the other owner", false, f.hasOtherOwnerRow())
	f.requireIndexed(t, indexed...)
}

func TestOwnersMustNotShareTable(t *testing.T) {
	options := buildOwnerOptions(faultfs.New(), 1, 1)
	options.Owners[1].Tables = ListTables(tableIndexerLog-1, tableIndexerLog)
	if _, err := Open(options); err == nil || !strings.Contains(err.Error(), `belongs to owner "log"`) {
		t.Fatalf("expected an error that names the other owner, actual %v", err)
	}
}

func TestOwnerRebuildSurvivesCrashAfterEachBatch(t *testing.T) {
	original := faultfs.New()
	f := openFixture(t, buildOwnerOptions(original, 1, 1))
	indexed, _ := writeOwnerHistory(t, f)
	testutil.RequireNoError(t, f.index.flush())
	indexed = append(indexed, makeRecord(KindClaim, 100, 10)) // beyond the flushed index
	f.writeEach(t, PackClassSmall, indexed[len(indexed)-1])
	fs := original.CloneAfterCrash(faultfs.CrashDrop, 0)

	rebuilding, err := Open(buildOwnerOptions(fs, 2, 1))
	testutil.RequireNoError(t, err)
	f = &fixture{Store: rebuilding}
	var clones []*faultfs.FS
	f.indexerHook = func() error {
		err := f.index.flush()
		clones = append(clones, fs.CloneAfterCrash(faultfs.CrashDrop, 0))
		return err
	}
	_, err = f.Recover(f.appendToIndexerLog)
	testutil.RequireNoError(t, errors.Join(err, f.Close()))
	requireEqual(t, "several batches", true, len(clones) > 2)
	for i, clone := range clones {
		openFixture(t, buildOwnerOptions(clone, uint64(1+i%2), 1)).requireIndexed(t, indexed...)
	}
}

func TestOwnerRebuildDropsDamagedClaimAndKeepsOneWithDamagedHeader(t *testing.T) {
	fs := faultfs.New()
	f := openFixture(t, buildOwnerOptions(fs, 1, 1))
	claims := makeRecords(KindClaim, 0, 3, 100)
	f.writeEach(t, PackClassSmall, claims...)
	f.flipRecordBit(t, fs, claims[0], 5)
	f.flipRecordBit(t, fs, claims[2], recordHeaderSize)
	testutil.RequireNoError(t, f.Close())
	f = openFixture(t, buildOwnerOptions(fs, 2, 1))
	f.requireClaimLoss(t, true)
	f.requireIndexed(t, claims[1], claims[0])
	f.requireAbsent(t, claims[2])
}
