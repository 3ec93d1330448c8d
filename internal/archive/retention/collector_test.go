package retention

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) expectUsage(project claim.ProjectID, expected completeness.Usage) {
	f.T.Helper()
	actual, err := f.GetUsage(project)
	testutil.RequireNoError(f.T, err)
	testutil.RequireEqual(f.T, expected, actual)
}

// expectUsageOfCompleteVersions compares the counters with a scan of the claims.
func (f *fixture) expectUsageOfCompleteVersions(project claim.ProjectID) {
	f.T.Helper()
	var retainedCount, completeCount int64
	_, err := f.ScanClaims(f.T.Context(), project, func(source *claim.Claim) error {
		root := source.ListReferences()[0].Root
		isEvicted, evictedErr := f.policy.IsDeferred(f.Store.Index(), project, source.Ref, source.ListReferences()[0])
		isComplete, err := f.IsComplete(project, root)
		if isComplete {
			if completeCount++; !isEvicted {
				retainedCount++
			}
		}
		return errors.Join(err, evictedErr)
	})
	actual, usageErr := f.GetUsage(project)
	if err := errors.Join(err, usageErr); err != nil || actual.VersionCount < retainedCount || actual.VersionCount > completeCount {
		f.T.Fatalf("expected %d to %d versions, actual %+v, error %v", retainedCount, completeCount, actual, err)
	}
}

// generateOverlappingData returns bytes that share chunks and subtrees with other results, and within themselves.
func generateOverlappingData(random *rand.Rand) (data []byte) {
	for range 1 + random.IntN(3) {
		part := random.IntN(6)
		data = append(data, testutil.GenerateBytes(part, []int{50, 3000, 30_000}[part%3])...)
	}
	return data
}

func TestFreeVersionsFreesExactlyWhatASweepWould(t *testing.T) {
	type file struct {
		project claim.ProjectID
		root    tree.Root
	}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, 128), rand.New(rand.NewPCG(seed, 0))
			var files []file
			retained := map[file][]byte{}
			for step := range 60 {
				if len(files) == 0 || random.IntN(5) < 2 {
					project, data := []claim.ProjectID{f.Project, f.OtherProject}[random.IntN(2)], generateOverlappingData(random)
					added := file{project, f.PutFile(project, data)}
					files, retained[added] = append(files, added), data
					continue
				}
				if step%8 == 0 {
					f.RebuildIndex()
				}
				evicted := files[random.IntN(len(files))]
				delete(retained, evicted)
				f.evictAndRemove(evicted.project, evicted.root)
				for item, expected := range retained {
					f.ExpectFile(item.project, item.root, expected)
				}
				countRows := func() [3]int {
					return [3]int{int(f.Store.Stats().BlobCount), f.CountContent(f.Project), f.CountContent(f.OtherProject)}
				}
				testutil.RequireNoError(t, f.ReindexProjects(t.Context()))
				actual := countRows()
				f.reclaimSpace()
				testutil.RequireEqual(t, countRows(), actual)
				f.expectUsageOfCompleteVersions(evicted.project)
			}
			for _, item := range files {
				f.evictAndRemove(item.project, item.root)
			}
			testutil.RequireEqual(t, len(files), int(f.Store.Stats().BlobCount)) // the claims
		})
	}
}

func TestFreeVersionsNeitherSweepsTheStoreNorNeedsAnReindex(t *testing.T) {
	f := newFixture(t, 256)
	f.StopBackgroundWork()
	f.abortWrite([]byte("aborted"))
	f.PutFile(f.Project, []byte("retained"))
	root := f.PutFile(f.Project, testutil.GenerateBytes(1, 500<<10))
	f.evictAndRemove(f.Project, root)
	f.ExpectComplete(f.Project, root, false)
	f.expectUsage(f.Project, completeness.Usage{VersionCount: 1, VersionBytes: 8})
	testutil.RequireEqual(t, 4, f.Store.Stats().BlobCount) // two chunks and two claims
	testutil.RequireEqual(t, 1, f.CountContent(f.Project))
	testutil.RequireEqual(t, true, f.IsReindexed(f.Project))
}

func TestFreeVersionsKeepsTheBlobsOfUnresolvedTrees(t *testing.T) {
	data := testutil.GenerateBytes(1, 100<<10)
	shared := data[:90<<10]
	// Each case makes the other project need the tree of shared, and returns the step that follows the marking.
	cases := map[string]func(f *fixture) (afterMarking func()){
		"Missing": func(f *fixture) func() {
			root, records := f.BuildTree(shared)
			f.WriteRecords(append(records, f.SignClaim(f.OtherProject, root))...)
			return func() {}
		},
		"Pinned": func(f *fixture) func() {
			writer := f.NewWriter(f.OtherProject)
			f.T.Cleanup(writer.Close)
			_, err := writer.WriteFile(f.T.Context(), bytes.NewReader(shared))
			testutil.RequireNoError(f.T, errors.Join(err, writer.Flush(f.T.Context())))
			return func() {}
		},
		"RetainedBeforeARestart": func(f *fixture) func() {
			root, records := f.BuildTree(shared)
			f.WriteRecords(f.SignClaim(f.OtherProject, root))
			f.evictTrees(f.OtherProject, root)
			f.WriteRecords(records...)
			f.recordVersions(actionRetain, f.OtherProject, f.listVersions(f.OtherProject, root))
			f.CloseStore()
			f.OpenStore()
			return func() {}
		},
		"RetainedAfterMarking": func(f *fixture) func() {
			root, records := f.BuildTree(shared)
			f.WriteRecords(f.SignClaim(f.OtherProject, root))
			f.evictTrees(f.OtherProject, root)
			f.WriteRecords(records...)
			return func() { f.recordVersions(actionRetain, f.OtherProject, f.listVersions(f.OtherProject, root)) }
		},
		"ClaimedAfterMarking": func(f *fixture) func() {
			root, records := f.BuildTree(shared)
			return func() { f.WriteRecords(append(records, f.SignClaim(f.OtherProject, root))...) }
		},
		"CompletedAfterMarking": func(f *fixture) func() {
			root, records := f.BuildTree(shared)
			f.WriteRecords(f.SignClaim(f.OtherProject, root))
			return func() {
				f.WriteRecords(records...)
				f.ExpectComplete(f.OtherProject, root, true)
			}
		},
	}
	for name, prepare := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 256)
			evicted := f.PutFile(f.Project, data)
			f.StopBackgroundWork()
			f.evictTrees(f.Project, evicted)
			testutil.RequireNoError(t, f.freeWithCallback(t.Context(), prepare(f), f.Project, f.listVersions(f.Project, evicted)))
			root, _ := f.BuildTree(shared)
			f.ExpectFile(f.OtherProject, root, shared)
			f.ExpectComplete(f.Project, evicted, false)
		})
	}
}

func TestFreeVersionsRacesWithDeduplicatingWrites(t *testing.T) {
	f := newFixture(t, 256)
	for seed := range 40 {
		data := testutil.GenerateBytes(seed, 100+2000*seed)
		evicted, shared := f.PutFile(f.Project, data), data[:len(data)-seed%2]
		f.evictTrees(f.Project, evicted)
		versions := f.listVersions(f.Project, evicted)
		var remover sync.WaitGroup
		var err error
		remover.Go(func() { err = f.freeWithCallback(t.Context(), nil, f.Project, versions) })
		root := f.PutFile(f.OtherProject, shared)
		remover.Wait()
		testutil.RequireNoError(t, errors.Join(err, f.freeWithCallback(t.Context(), nil, f.Project, versions)))
		f.ExpectFile(f.OtherProject, root, shared)
	}
}

func TestCountsSurviveDamageAndRepair(t *testing.T) {
	f := newFixture(t, 256)
	// Without Start, no background task reads the pack while damageBlob rewrites it.
	f.CloseStore()
	f.OpenStore()
	root, records := f.BuildTree(testutil.GenerateBytes(1, 10_000))
	signed := f.SignClaim(f.Project, root, root, tree.ComputeChunkRoot([]byte("absent")))
	f.WriteRecords(append(records, signed)...)
	for _, damaged := range append(slices.Clone(records[:1]), records[len(records)-1], signed) {
		_, err := f.Resolve(f.Project, root)
		testutil.RequireNoError(t, err)
		f.DamageBlob(damaged.Data)
		_, err = f.Store.Read(damaged.Ref)
		testutil.RequireErrorIs(t, errcode.NotFound, err)
		testutil.RequireNoError(t, f.ReindexProjects(t.Context()))
		if damaged.Ref != signed.Ref {
			f.expectUsage(f.Project, completeness.Usage{})
		}
		f.WriteRecords(damaged)
		_, err = f.Resolve(f.Project, root)
		testutil.RequireNoError(t, err)
		f.expectUsage(f.Project, completeness.Usage{VersionCount: 2, VersionBytes: 20_000})
		testutil.RequireEqual(t, 1, f.CountMissing(f.Project))
	}
}

func TestRemoveClaimsKeepsClaimsThatAreUnconfirmedOrContent(t *testing.T) {
	f := newFixture(t, 4096)
	absent := tree.ComputeChunkRoot([]byte("absent"))
	confirmed, unconfirmed, content := f.SignClaim(f.Project, absent), f.SignClaim(f.Project, absent), f.SignClaim(f.Project, absent)
	f.WriteRecords(confirmed, unconfirmed, content)
	root := f.PutFile(f.OtherProject, content.Data)
	for _, isSubscribed := range []bool{true, false} {
		testutil.RequireNoError(t, f.newCollector(nil).freeClaims(t.Context(), completeness.ClaimRemoval{
			Project:      f.Project,
			IsConfirmed:  func(ref blob.Ref) (bool, error) { return ref != unconfirmed.Ref, nil },
			IsSubscribed: func() bool { return isSubscribed },
			DeleteRows:   func(*pebble.Batch) error { return errors.New("the fold is deleted although claims remain") },
		}))
		_, isPresent, err := f.Store.Stat(confirmed.Ref)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, isSubscribed, isPresent)
	}
	f.ExpectFile(f.OtherProject, root, content.Data)
	testutil.RequireNoError(t, f.ReindexProjects(t.Context()))
	testutil.RequireEqual(t, 2, f.CountMissing(f.Project))
	f.WriteRecords(confirmed)
	testutil.RequireEqual(t, 3, f.CountMissing(f.Project))
}

func TestEndOfAnEvictionRestoresEveryReference(t *testing.T) {
	f := newFixture(t, 256)
	data := testutil.GenerateBytes(1, 10_000)
	root, records := f.BuildTree(data)
	f.PutFile(f.Project, data)
	f.PutFile(f.Project, []byte("other"))
	f.WriteRecords(f.SignClaim(f.Project, root, root))
	f.evictAndRemove(f.Project, root)
	f.recordVersions(actionRetain, f.Project, f.listVersions(f.Project, root))
	testutil.RequireEqual(t, 3, f.CountMissing(f.Project))

	// A tree that was stored without being resolved gets its root rows when the eviction ends.
	f.evictAndRemove(f.Project, root)
	f.WriteRecords(records...)
	f.recordVersions(actionRetain, f.Project, f.listVersions(f.Project, root))
	testutil.RequireNoError(t, f.ResolveQueuedTrees(t.Context()))
	f.evictAndRemove(f.OtherProject, f.PutFile(f.OtherProject, data))
	f.ExpectFile(f.Project, root, data)
	f.expectUsage(f.Project, completeness.Usage{VersionCount: 4, VersionBytes: 30_005})
}

func TestFreeVersionsCanBeRepeatedAfterAnInterruption(t *testing.T) {
	f := newFixture(t, 256)
	root := f.PutFile(f.Project, testutil.GenerateBytes(1, 100<<10))
	f.evictTrees(f.Project, root)
	ctx, cancel := context.WithCancel(t.Context())
	testutil.RequireErrorIs(t, context.Canceled, f.freeWithCallback(ctx, cancel, f.Project, f.listVersions(f.Project, root)))
	f.evictAndRemove(f.Project, root)
	testutil.RequireEqual(t, 1, f.Store.Stats().BlobCount)
}

func TestFreeVersionsKeepsAnotherVersionWithEqualBytes(t *testing.T) {
	f, data := newFixture(t, 256), testutil.GenerateBytes(1, 100<<10)
	root := f.PutFile(f.Project, data)
	f.PutFile(f.Project, data)
	for index, version := range f.listVersions(f.Project, root) {
		f.ExpectFile(f.Project, root, data)
		f.recordVersions(actionEvict, f.Project, []completeness.Version{version})
		testutil.RequireNoError(t, f.freeWithCallback(t.Context(), nil, f.Project, []completeness.Version{version}))
		f.ExpectComplete(f.Project, root, index == 0)
	}
}

// A bundle's tree has the nodes of its members as chunks, and a member can be resolved as a tree of its own.
func TestFreeVersionsFreesTheMembersOfAComposedTree(t *testing.T) {
	f := newFixture(t, 64)
	writer := f.NewWriter(f.Project)
	member, writeErr := writer.WriteFile(t.Context(), bytes.NewReader(testutil.GenerateBytes(1, 300<<10)))
	root, err := writer.ComposeTree(t.Context(), []tree.Root{member})
	testutil.RequireNoError(t, errors.Join(writeErr, err, writer.Flush(t.Context())))
	f.WriteRecords(f.SignClaim(f.Project, root))
	writer.Close()
	f.ExpectResolved(f.Project, member, true)
	f.reclaimSpace()
	f.ExpectComplete(f.Project, member, true)
	f.evictAndRemove(f.Project, root)
	testutil.RequireEqual(t, 1, f.Store.Stats().BlobCount)
}

// A keeper can receive and confirm a version between its eviction of the project and the record of the drop.
func TestDropOfAHostedProjectEndsNoRequiredHoldWithoutAnEviction(t *testing.T) {
	f := newFixture(t, 128)
	expectedHolds := map[tree.Root]Class{}
	for index, effects := range [][]action{{actionRequire, actionPinVersions}, {actionPinVersions}, {actionRequire, actionEvict}} {
		root := f.PutFile(f.Project, testutil.GenerateBytes(index, 100))
		for _, effect := range effects {
			f.recordVersions(effect, f.Project, f.listVersions(f.Project, root))
		}
		expectedHolds[root] = []Class{ClassRequired, 0, 0}[index]
	}
	f.recordVersions(actionDropHosted, f.Project, nil)
	state, err := f.policy.loadProject(f.Project)
	testutil.RequireNoError(t, err)
	for root, expected := range expectedHolds {
		actual, err := state.readHold(f.Store.Index(), newVersionKey(f.listVersions(f.Project, root)[0]))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expected, actual)
	}
}
