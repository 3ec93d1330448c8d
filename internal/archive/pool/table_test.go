package pool

import (
	"errors"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRowsDoNotDependOnWhenAVersionIsErased(t *testing.T) {
	newVersion := func(content string, permanode byte) retention.PooledVersion {
		return retention.PooledVersion{Version: completeness.Version{Root: tree.ComputeChunkRoot([]byte(content)), Permanode: blob.Ref{permanode}}}
	}
	erased, earlier, current := newVersion("clip", 1), newVersion("draft", 1), newVersion("clip", 2)
	type step struct {
		update  func(*rowBatch, treeKey, retention.PooledVersion) error
		version retention.PooledVersion
	}
	for _, steps := range [][]step{
		{{addVersion, earlier}, {addVersion, erased}, {addVersion, current}},
		{{addVersion, earlier}, {addVersion, erased}, {addVersion, current}, {addErasedVersion, erased}, {addErasedVersion, earlier}},
		{{addErasedVersion, erased}, {addVersion, current}, {addErasedVersion, earlier}},
		{{addVersion, current}, {addErasedVersion, erased}, {addErasedVersion, earlier}},
	} {
		l := newTestLedger(t, newTestKey(1))
		batch := l.newRowBatch(l.projects[computeProjectKey(testProject)])
		for _, next := range steps {
			testutil.RequireNoError(t, next.update(batch, treeKey{testProject, computeTreeID(next.version.Root)}, next.version))
		}
		key := treeKey{testProject, computeTreeID(current.Root)}
		row, rowErr := readRow(batch, key)
		related, err := listRelatedTrees(batch, key, row.permanode, maxRelatedCount)
		testutil.RequireNoError(t, errors.Join(err, rowErr, batch.Close()))
		testutil.RequireEqual(t, treeRow{root: current.Root, permanode: 1 << 56, hasRelated: true}.encode(classOpen), row.encode(row.class))
		testutil.RequireEqual(t, 1, len(related))
	}
}
