package retention

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// An index rebuild leaves an evicted version without referrer rows until its tree is resolved.
func TestEvictionKeepsTheChunksOfAPooledTreeWithoutReferrerRows(t *testing.T) {
	f, data := newFixture(t, 128), testutil.GenerateBytes(1, 4000)
	longer := f.PutFile(f.Project, data)
	pooled, records := f.BuildTree(data[:3000])
	f.WriteRecords(f.SignClaim(f.Project, pooled))
	f.evictTrees(f.Project, pooled)
	f.WriteRecords(records...)
	f.recordVersions(actionHoldPooled, f.Project, f.listVersions(f.Project, pooled))
	f.evictAndRemove(f.Project, longer)
	f.ExpectFile(f.Project, pooled, data[:3000])
}
