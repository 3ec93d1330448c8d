package store

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) writeEdit(t *testing.T, records ...Record) {
	testutil.RequireNoError(t, f.Write(t.Context(), WriteRequest{PackClass: PackClassBulk, Records: records, IsLocal: true, IsEdit: true}))
}

// writeEditsBesideImport returns the records of an import, and those of two edits that end during its fsync.
func (f *fixture) writeEditsBesideImport(t *testing.T, fs *faultfs.FS) (imported, edited []Record) {
	imported, edited = makeRecords(KindContent, 0, 2, 8<<10), makeRecords(KindContent, 2, 2, 8<<10)
	testutil.RequireNoError(t, f.writeLocal(PackClassBulk, imported[0]))
	blocker := blockSyncs(t, fs, f.home.lanes[PackClassBulk].writer.pack.String())
	result := f.submitRequest(WriteRequest{PackClass: PackClassBulk, Records: imported[1:]})
	<-blocker.blocked
	f.writeEdit(t, edited[0])
	f.writeEdit(t, edited[1])
	f.requireStored(t, edited...)
	blocker.release()
	testutil.RequireNoError(t, <-result)
	return imported, edited
}

func TestEditPassesAnImportAndItsPackGetsATable(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	imported, edited := f.writeEditsBesideImport(t, fs)
	f, byteCount := f.rebuildAndCountReads(t, fs)
	if maxByteCount := int64(len(edited[0].Data)); byteCount >= maxByteCount {
		t.Errorf("expected a rebuild to read under %d bytes, actual %d", maxByteCount, byteCount)
	}
	f.requireStored(t, append(imported, edited...)...)
}

func TestCompactionClosesThePackOfTheEditLane(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	imported, edited := f.writeEditsBesideImport(t, fs)
	f.dropRecords(t, edited[0])
	f.compactAll(t)
	requireEqual(t, "the edit lane has an open pack", false, f.home.lanes[editLaneIndex].writer != nil)
	f = f.reopenWithoutIndex(t, fs)
	f.requireAbsent(t, edited[0])
	f.requireStored(t, append(imported, edited[1])...)
}

func TestEditUsesTheBulkLaneWithoutABacklog(t *testing.T) {
	f := openTestStore(t, faultfs.New())
	records := makeRecords(KindContent, 0, 2, 1000)
	testutil.RequireNoError(t, f.writeLocal(PackClassBulk, records[0]))
	f.writeEdit(t, records[1])
	expectedPath, _ := f.locateRecord(t, records[0])
	actualPath, _ := f.locateRecord(t, records[1])
	requireEqual(t, "pack", expectedPath, actualPath)
}
