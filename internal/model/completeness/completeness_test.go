package completeness_test

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/completeness/completenesstest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestClaimIsReadableAfterItsLastTree(t *testing.T) {
	f := completenesstest.New(t, 64, nil)
	large, largeBlobs := f.BuildTree(testutil.GenerateBytes(1, 200_000))
	small, smallBlobs := f.BuildTree([]byte("small"))
	f.WriteRecords(f.SignClaim(f.Project, large, small, small), f.SignClaim(f.Project, small))
	testutil.RequireEqual(t, 4, f.CountMissing(f.Project))
	rootCount := 0
	testutil.RequireErrorIs(t, nil, f.ScanMissing(f.Project, blob.Ref{}, func(completeness.MissingTree) bool { rootCount++; return true }))
	testutil.RequireEqual(t, 2, rootCount)

	f.WriteRecords(slices.Concat(smallBlobs, largeBlobs[1:])...)
	f.ExpectResolved(f.Project, large, false)
	testutil.RequireEqual(t, 0, f.CountContent(f.Project)+f.CountReadableEvents())
	f.ExpectResolved(f.Project, small, true)
	testutil.RequireEqual(t, 1, f.CountReadableEvents())

	f.CloseStore()
	f.OpenStore()
	testutil.RequireEqual(t, 1, f.CountMissing(f.Project))
	f.WriteRecords(largeBlobs[0])
	f.ExpectResolved(f.Project, large, true)
	testutil.RequireEqual(t, 1, f.CountReadableEvents())
	for range 2 {
		testutil.RequireEqual(t, 0, f.CountMissing(f.Project))
		testutil.RequireEqual(t, len(largeBlobs)+1, f.CountContent(f.Project))
		f.RebuildIndex()
	}
}

func TestClaimRacesWithItsContent(t *testing.T) {
	f := completenesstest.New(t, 64, nil)
	const fileCount = 200
	var tasks sync.WaitGroup
	for index := range fileCount {
		root, records := f.BuildTree(testutil.GenerateBytes(index, 20+index))
		if index%3 == 0 {
			tasks.Go(func() { f.WriteRecords(append(records, f.SignClaim(f.Project, root))...) })
			continue
		}
		tasks.Go(func() { f.WriteRecords(f.SignClaim(f.Project, root)) })
		tasks.Go(func() { f.WriteRecords(records...); f.ExpectResolved(f.Project, root, true) })
	}
	tasks.Wait()
	testutil.WaitUntil(t, func() error {
		if f.IsResolving() {
			return errors.New("the resolver is running")
		}
		return nil
	})
	testutil.RequireEqual(t, 0, f.CountMissing(f.Project))
	testutil.RequireEqual(t, fileCount, f.CountReadableEvents())
}

func TestDamageMakesTreesMissingInEveryProject(t *testing.T) {
	for _, isReindexInterrupted := range []bool{false, true} {
		f := completenesstest.New(t, 256, nil)
		data := testutil.GenerateBytes(1, 100_000)
		_, records := f.BuildTree(data)
		root, otherRoot := f.PutFile(f.Project, data), f.PutFile(f.OtherProject, data[:90_000])
		intact := f.PutFile(f.Project, testutil.GenerateBytes(2, 10_000))
		contentCount := f.CountContent(f.Project)
		f.StopBackgroundWork()
		f.DamageBlob(records[3].Data)

		actual, err := f.ReadFile(f.Project, root)
		testutil.RequireErrorIs(t, errcode.Incomplete, err)
		testutil.RequireEqual(t, true, bytes.HasPrefix(data, actual))
		if isReindexInterrupted {
			f.CloseStore()
			f.OpenStore()
		}
		var handlerCallCount atomic.Int32
		f.SetMissingHandler(func(claim.ProjectID) { handlerCallCount.Add(1) })
		for range 2 {
			f.ExpectComplete(f.Project, root, false)
			f.ExpectComplete(f.OtherProject, otherRoot, false)
			f.ExpectComplete(f.Project, intact, true)
			testutil.RequireErrorIs(t, nil, f.ReindexProjects(t.Context()))
		}
		testutil.RequireEqual(t, 2, handlerCallCount.Load())
		testutil.RequireEqual(t, [2]int64{1, 1}, [2]int64{f.CountMissing(f.Project), f.CountMissing(f.OtherProject)})
		testutil.RequireEqual(t, contentCount-1, f.CountContent(f.Project))

		f.WriteRecords(records[3])
		f.ExpectResolved(f.Project, root, true)
		testutil.RequireEqual(t, contentCount, f.CountContent(f.Project))
		f.ExpectFile(f.Project, root, data)
	}
}

func TestFalseSizesAreRefused(t *testing.T) {
	f := completenesstest.New(t, 64, nil)
	chunk, records := f.BuildTree([]byte("chunk"))
	chunk.Size++
	node, data := tree.EncodeNode([]tree.Root{chunk, chunk})
	f.WriteRecords(append(records, store.Record{Ref: node.Ref, Data: data})...)
	for _, root := range []tree.Root{chunk, node, {Ref: node.Ref, Depth: 1, Size: tree.MaxFileSize}, {Ref: chunk.Ref, Depth: 3, Size: 5}} {
		f.WriteRecords(f.SignClaim(f.Project, root))
		_, err := f.Resolve(f.Project, root)
		testutil.RequireErrorIs(t, errcode.Invalid, err)
		f.ExpectComplete(f.Project, root, false)
		testutil.RequireEqual(t, 0, int(f.CountMissing(f.Project))+f.CountContent(f.Project)+f.CountReadableEvents())
	}
}

// The tree has five blobs and 2^36 leaves, so a walk that repeats subtrees never ends.
func TestRepeatedSubtreesAreVisitedOnce(t *testing.T) {
	f := completenesstest.New(t, 64, nil)
	root, records := f.BuildTree([]byte("leaf"))
	for range 4 {
		var data []byte
		root, data = tree.EncodeNode(slices.Repeat([]tree.Root{root}, tree.MaxFanOut))
		records = append(records, store.Record{Ref: root.Ref, Data: data})
	}
	f.WriteRecords(append(records, f.SignClaim(f.Project, root))...)
	f.ExpectResolved(f.Project, root, true)
	isIntact, err := f.GetTrees(f.Project).VerifyOnMedium(t.Context(), []tree.Root{root})
	testutil.RequireNoError(t, errors.Join(err, f.GetTrees(f.Project).VerifyTree(t.Context(), root)))
	testutil.RequireEqual(t, []bool{true}, isIntact)
	storedBytes, err := f.GetTrees(f.Project).CountStoredBytes(t.Context(), root)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, root.Size, storedBytes)
	testutil.RequireEqual(t, 5, f.CountContent(f.Project))
}

func TestTreesAreResolvedAfterAStopThatFollowsAnIndexRebuild(t *testing.T) {
	f := completenesstest.New(t, 256, nil)
	f.PutFile(f.Project, testutil.GenerateBytes(1, 5000))
	f.ReplayWithoutIndex()
	testutil.RequireEqual(t, 1, f.CountMissing(f.Project))
	f.StopBackgroundWork()
	f.Start()
	testutil.RequireNoError(t, f.ResolveQueuedTrees(t.Context()))
	testutil.RequireEqual(t, 0, f.CountMissing(f.Project))
}
