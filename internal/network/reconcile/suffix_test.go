package reconcile

import (
	"bytes"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestKeyIsAMemberWhileItHasARow(t *testing.T) {
	set := NewSets(openMemoryDatabase(t)).GetContentSet(claim.ProjectID{1})
	keys := slices.SortedFunc(slices.Chunk(testutil.GenerateBytes(1, 500*blob.RefSize), blob.RefSize), bytes.Compare)
	keys = append(keys, bytes.Repeat([]byte{0xff}, blob.RefSize))
	var rows [][]byte
	for _, key := range keys {
		rows = append(rows, key, slices.Concat(key, []byte{0}), slices.Concat(key, []byte{suffixLimit - 1, 0xff}))
	}
	batch := set.db.NewBatch()
	testutil.RequireNoError(t, set.InsertAll(batch, rows))
	commitBatch(t, batch)
	requireReferenceSummary(t, set)

	commitBatch(t, prepareBatch(t, set.db, set.Remove, rows[:5]))
	requireSameKeys(t, keys[1:], listKeys(t, set, nil))
	requireSameKeys(t, keys[3:], listKeys(t, set, keys[2]))
	requireReferenceSummary(t, set)
	var actual [][]byte
	testutil.RequireNoError(t, set.VisitRows(keys, func(_ int, row []byte) bool {
		actual = append(actual, bytes.Clone(row))
		return true
	}))
	requireSameKeys(t, rows[5:], actual)

	batch = set.db.NewBatch()
	testutil.RequireNoError(t, set.RemoveAll(batch))
	commitBatch(t, batch)
	requireSameKeys(t, nil, listKeys(t, set, nil))
	requireReferenceSummary(t, set)
}
