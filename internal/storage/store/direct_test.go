package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDirectWritesMixWithCachedReadsAndWritesOnARealDisk(t *testing.T) {
	const headerSize = int(recordHeaderSize)
	sizes := []int{
		directAlignment - headerSize - int(packHeaderSize), directBufferSize - headerSize, directAlignment - headerSize - 1,
		1, 2*directBufferSize + 1, 100, directAlignment, 3*directAlignment + 7, directBufferSize,
	}
	for _, groupLength := range []int{1, 2, len(sizes)} {
		options := Options{Directory: t.TempDir(), ReserveBytes: testReserve}
		f := openFixture(t, options)
		var records []Record
		for seed, size := range sizes {
			records = append(records, makeRecord(KindContent, seed, size))
		}
		for index, group := range slices.Collect(slices.Chunk(records, groupLength)) {
			testutil.RequireNoError(t, f.Write(t.Context(), WriteRequest{PackClass: PackClassBulk, Records: group, BypassesCache: index%4 != 3}))
			f.requireStored(t, group...)
		}
		testutil.RequireNoError(t, f.Close())
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(options.Directory, "index")))
		f = openFixture(t, options)
		requireEqual(t, "IsRebuilt", true, f.report.IsRebuilt)
		f.requireStored(t, records...)
	}
}
