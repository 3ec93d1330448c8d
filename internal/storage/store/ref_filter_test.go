package store

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRefFilterHasEveryStoredBlob(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records, absent := makeRecords(KindContent, 1, filterLoadCount+300, 16), makeRecord(KindContent, 0, 16)
	testutil.RequireNoError(t, f.writeLocal(PackClassBulk, records[:100]...))
	testutil.RequireNoError(t, f.Close())
	f = openTestStore(t, fs)
	requireEqual(t, "MayContain before the load", true, f.MayContain(absent.Ref))
	testutil.RequireNoError(t, f.writeLocal(PackClassBulk, records[200:]...))
	testutil.RequireNoError(t, f.writeLocal(PackClassBulk, records[100:200]...))
	requireEqual(t, "MayContain of an absent blob", false, f.MayContain(absent.Ref))
	for _, record := range records {
		requireEqual(t, "MayContain of a stored blob", true, f.MayContain(record.Ref))
	}
	f.requireStored(t, records[:100]...)

	f.locations.filter.addedCount = maxFilterRefCount - 1
	f.writeEach(t, PackClassBulk, makeRecord(KindContent, 0, 17))
	requireEqual(t, "MayContain of a full filter", true, f.MayContain(absent.Ref))
}
