package completeness_test

import (
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/completeness/completenesstest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLargeIngestRefreshesFingerprintsInTheBackground(t *testing.T) {
	f := completenesstest.New(t, 64, nil)
	f.PutFile(f.Project, testutil.GenerateBytes(1, 2*completeness.MinStaleKeyCount*64))
	contentSet := f.Sets.GetContentSet(f.Project)
	for deadline := time.Now().Add(time.Minute); contentSet.CountStaleKeys() >= completeness.MinStaleKeyCount; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("expected fewer than %d stale keys, actual %d", completeness.MinStaleKeyCount, contentSet.CountStaleKeys())
		}
	}
	summary, err := contentSet.Summarize()
	testutil.RequireErrorIs(t, nil, err)
	testutil.RequireEqual(t, f.CountContent(f.Project), int(summary.Count))
}

func TestAreCompleteEvaluatesEachRoot(t *testing.T) {
	f := completenesstest.New(t, 64, nil)
	chunk, large := f.PutFile(f.Project, []byte("note")), f.PutFile(f.Project, testutil.GenerateBytes(1, 5000))
	absent, _ := f.BuildTree(testutil.GenerateBytes(2, 5000))
	falseSize, falseEmpty := tree.Root{Ref: chunk.Ref, Size: 5}, tree.Root{Ref: chunk.Ref}
	actual, err := f.AreComplete(f.Project, []tree.Root{absent, tree.ComputeChunkRoot([]byte("absent")), large, tree.GetEmptyRoot(), falseSize, falseEmpty, chunk})
	if expected := []bool{false, false, true, true, false, false, true}; err != nil || !slices.Equal(expected, actual) {
		t.Fatalf("expected %v, actual %v with error %v", expected, actual, err)
	}
}
