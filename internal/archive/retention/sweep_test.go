package retention

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEvictionFreesUnsharedBlobsAndSurvivesRebuild(t *testing.T) {
	f := newFixture(t, 4096)
	data := testutil.GenerateBytes(1, 2<<20)
	evicted, retained := f.PutFile(f.Project, data), f.PutFile(f.OtherProject, data[:1<<20])
	f.abortWrite(testutil.GenerateBytes(2, 1<<20))
	f.evictAndRemove(f.Project, evicted)
	testutil.RequireEqual(t, 2, f.reclaimSpace()>>20)
	for range 2 {
		f.ExpectComplete(f.Project, evicted, false)
		f.ExpectFile(f.OtherProject, retained, data[:1<<20])
		testutil.RequireEqual(t, 0, f.CountMissing(f.Project))
		f.RebuildIndex()
	}

	testutil.RequireErrorIs(t, nil, errors.Join(f.policy.writeRecord(t.Context(), record{action: actionRetainProject, project: f.Project}), f.ReindexProjects(t.Context())))
	testutil.RequireEqual(t, 1, f.CountMissing(f.Project))

	f.evictTrees(f.Project, evicted)
	f.PutFile(f.Project, data)
	testutil.RequireEqual(t, 0, f.reclaimSpace())
	f.ExpectFile(f.Project, evicted, data)
}

// callbackReader is an empty stream that runs a function when it is reached.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestOpenWriterPinsItsBlobs(t *testing.T) {
	f := newFixture(t, 1024)
	data := testutil.GenerateBytes(1, 6<<20)
	f.abortWrite(data)
	var parts []io.Reader
	for part := range slices.Chunk(data, 1700<<10) {
		parts = append(parts, bytes.NewReader(part), callbackReader(func() { f.reclaimSpace() }))
	}
	writer := f.NewWriter(f.Project)
	root, err := writer.WriteFile(t.Context(), io.MultiReader(parts...))
	f.reclaimSpace()
	testutil.RequireErrorIs(t, nil, errors.Join(err, writer.Flush(t.Context())))
	f.reclaimSpace()
	f.ExpectFile(f.Project, root, data)
	writer.Close()
	f.reclaimSpace()
	testutil.RequireEqual(t, 0, f.Store.Stats().BlobCount)
}

func TestReclaimRacesWithDeduplicatingWrites(t *testing.T) {
	f := newFixture(t, 256)
	ctx, cancel := context.WithCancel(t.Context())
	var reclaimer sync.WaitGroup
	defer reclaimer.Wait()
	defer cancel()
	reclaimer.Go(func() {
		for ctx.Err() == nil {
			f.reclaimSpace()
		}
	})
	for seed := range byte(40) {
		data := testutil.GenerateBytes(int(seed), 100+2000*int(seed))
		f.abortWrite(data)
		f.ExpectFile(f.Project, f.PutFile(f.Project, data), data)
	}
}

func TestReclaimRefusesWhileAClaimIsDamaged(t *testing.T) {
	f := newFixture(t, 256)
	root, records := f.BuildTree([]byte("only copy"))
	signed := f.SignClaim(f.Project, root)
	f.WriteRecords(append(records, signed)...)
	f.DamageBlob(signed.Data)
	err := f.newCollector(nil).freeUnclaimed(t.Context(), context.Context.Err)
	testutil.RequireErrorIs(t, errcode.CatchingUp, err)
	f.ExpectFile(f.Project, root, []byte("only copy"))
}

func TestReclaimKeepsATreeThatCompletesAfterMarking(t *testing.T) {
	f := newFixture(t, 256)
	data := testutil.GenerateBytes(1, 100<<10)
	root, records := f.BuildTree(data)
	f.WriteRecords(f.SignClaim(f.Project, root))
	f.reclaimWithCallback(func() {
		f.WriteRecords(records...)
		f.ExpectComplete(f.Project, root, true)
	})
	f.ExpectFile(f.Project, root, data)
}

func TestReclaimKeepsATreeWhoseNodeIsRepairedBeforeTheReindex(t *testing.T) {
	for _, isDamageKnown := range []bool{false, true} {
		f := newFixture(t, 256)
		f.StopBackgroundWork()
		data := testutil.GenerateBytes(1, 100<<10)
		root, records := f.BuildTree(data)
		rootRecord := records[len(records)-1]
		f.PutFile(f.Project, data)
		if f.DamageBlob(rootRecord.Data); isDamageKnown {
			testutil.RequireErrorIs(t, errcode.Incomplete, f.GetTrees(f.Project).VerifyTree(t.Context(), root))
		}
		f.reclaimWithCallback(func() {
			f.WriteRecords(rootRecord)
			testutil.RequireErrorIs(t, nil, f.ReindexProjects(t.Context()))
			f.ExpectComplete(f.Project, root, true)
		})
		f.ExpectFile(f.Project, root, data)
	}
}

func TestReclaimKeepsATreeWhoseClaimArrivesAfterMarking(t *testing.T) {
	f := newFixture(t, 256)
	earlyData, inlineData := testutil.GenerateBytes(1, 100<<10), testutil.GenerateBytes(2, 100<<10)
	earlyRoot, earlyRecords := f.BuildTree(earlyData)
	inlineRoot, inlineRecords := f.BuildTree(inlineData)
	f.WriteRecords(earlyRecords...)
	f.reclaimWithCallback(func() { f.WriteRecords(append(inlineRecords, f.SignClaim(f.Project, earlyRoot, inlineRoot))...) })
	f.ExpectFile(f.Project, earlyRoot, earlyData)
	f.ExpectFile(f.Project, inlineRoot, inlineData)
}

func TestReclaimKeepsAnEvictedVersionThatIsStillStored(t *testing.T) {
	f := newFixture(t, 256)
	data := testutil.GenerateBytes(1, 100<<10)
	root := f.PutFile(f.Project, data)
	f.evictTrees(f.Project, root)
	for range 2 {
		f.reclaimSpace()
		f.ExpectFile(f.Project, root, data)
		f.RebuildIndex()
	}
}

// The tree has five blobs and 2^36 leaves, so a walk that repeats subtrees never ends.
func TestCollectorVisitsRepeatedSubtreesOnce(t *testing.T) {
	f := newFixture(t, 64)
	root, records := f.BuildTree([]byte("leaf"))
	for range 4 {
		var data []byte
		root, data = tree.EncodeNode(slices.Repeat([]tree.Root{root}, tree.MaxFanOut))
		records = append(records, store.Record{Ref: root.Ref, Data: data})
	}
	f.WriteRecords(append(records, f.SignClaim(f.Project, root))...)
	f.ExpectResolved(f.Project, root, true)
	f.reclaimSpace()
	testutil.RequireEqual(t, 6, f.Store.Stats().BlobCount)
	f.evictAndRemove(f.Project, root)
	testutil.RequireEqual(t, 1, f.Store.Stats().BlobCount)
}

func TestReclaimFreesAResolvedTreeWithoutAClaim(t *testing.T) {
	f := newFixture(t, 64)
	root, records := f.BuildTree(testutil.GenerateBytes(1, 300<<10))
	f.WriteRecords(records...)
	f.ExpectResolved(f.Project, root, true)
	f.reclaimSpace()
	testutil.RequireEqual(t, 0, int(f.Store.Stats().BlobCount)+f.CountContent(f.Project))
}

func TestEvictionFreesATreeThatIsStillQueuedForTheResolver(t *testing.T) {
	f := newFixture(t, 256)
	f.StopBackgroundWork()
	root := f.PutFile(f.Project, testutil.GenerateBytes(1, 10_000))
	f.evictTrees(f.Project, root)
	runResolver := func() { testutil.RequireNoError(t, f.ResolveQueuedTrees(t.Context())) }
	testutil.RequireNoError(t, f.freeWithCallback(t.Context(), runResolver, f.Project, f.listVersions(f.Project, root)))
	f.ExpectComplete(f.Project, root, false)
}
