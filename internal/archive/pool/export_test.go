package pool

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const MinFlushedCount = minFlushedCount

// CountUnflushedEntries returns the number of entries of holding records that a crash would remove from index.
func CountUnflushedEntries(t *testing.T, index *pebble.DB) int {
	countEntries := func(isDurableOnly bool) (entryCount int) {
		records, err := index.NewIter(&pebble.IterOptions{
			LowerBound: []byte{tableRecords}, UpperBound: []byte{tableRecords + 1}, OnlyReadGuaranteedDurable: isDurableOnly,
		})
		testutil.RequireNoError(t, err)
		for isValid := records.First(); isValid; isValid = records.Next() {
			entryCount += len(codec.NewDecoder(records.Value()).ReadBytes()) // It has one replaced state for each entry.
		}
		testutil.RequireNoError(t, records.Close())
		return entryCount
	}
	durableCount := countEntries(true)
	return countEntries(false) - durableCount
}
