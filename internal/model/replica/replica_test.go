package replica

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

type fixture struct {
	*Replica
	t       testing.TB
	disk    *faultfs.FS
	project claim.ProjectID
	pushed  []*claim.Claim
}

func openFixture(t *testing.T, disk *faultfs.FS) *fixture {
	t.Helper()
	f := openFixtureWithStore(t, store.Options{FS: disk, Directory: "peer"})
	f.disk = disk
	return f
}

func openFixtureWithStore(t testing.TB, storeOptions store.Options) *fixture {
	t.Helper()
	logger := slog.New(slog.DiscardHandler)
	packs, err := store.Open(storeOptions)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = packs.Close() })
	options := Options{
		Store: packs, Sets: reconcile.NewSets(packs.Index()), Fold: fold.New(packs.Index()), Bus: &event.Bus{},
		Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), CatalogID: claim.ProjectID{1}, Logger: logger,
	}
	options.Content, err = completeness.New(completeness.Options{Store: packs, Sets: options.Sets, Bus: options.Bus, ChunkSize: 4096, Logger: logger})
	testutil.RequireNoError(t, err)
	t.Cleanup(options.Content.Close)
	f := &fixture{t: t, project: claim.ProjectID{2}}
	f.Replica, _, err = Open(options)
	testutil.RequireNoError(t, err)
	f.SetPushHandler(func(claims []*claim.Claim) {
		f.requireStored(true, claims...)
		f.pushed = append(f.pushed, claims...)
	})
	return f
}

func (f *fixture) requireStored(expected bool, claims ...*claim.Claim) {
	f.t.Helper()
	for _, signed := range claims {
		actual, err := f.HasClaim(signed.Project, signed.Rank())
		found, findErr := f.FindStoredClaims(signed.Project, []claim.Rank{signed.Rank(), {}})
		testutil.RequireNoError(f.t, errors.Join(err, findErr))
		testutil.RequireEqual(f.t, [3]bool{expected, expected, false}, [3]bool{actual, found[signed.Ref], found[blob.Ref{}]})
	}
}

func buildBody(project claim.ProjectID, text string) claim.Body {
	value := claim.Content{Root: tree.ComputeChunkRoot([]byte(text))}.Encode()
	return claim.Body{Project: project, Timestamp: 1, Operations: []claim.Operation{{Permanode: blob.Ref{1}, Key: claim.KeyContent, Value: value}}}
}

func (f *fixture) commitBodies(bodies ...claim.Body) []*claim.Claim {
	f.t.Helper()
	claims, err := f.CommitLocal(f.t.Context(), bodies...)
	testutil.RequireNoError(f.t, err)
	return claims
}

func TestLocalClaimsAreDistinctPushedAndSurviveAPowerCut(t *testing.T) {
	f := openFixture(t, faultfs.New())
	claims := f.commitBodies(buildBody(f.project, "text"), buildBody(f.project, "text"))
	testutil.RequireEqual(t, true, claims[0].Ref != claims[1].Ref && slices.Equal(claims, f.pushed))
	recovered := openFixture(t, f.disk.CloneAfterCrash(faultfs.CrashDrop, 1))
	recovered.requireStored(true, claims...)
	testutil.RequireEqual(t, 2, recovered.options.Content.CountMissing(f.project))
}

func TestCatalogHasAClaimBeforeItsClaimSet(t *testing.T) {
	f := openFixture(t, faultfs.New())
	var actual []bool
	f.options.ApplyCatalog = func(claims []*claim.Claim) {
		for _, signed := range claims {
			isInSet, err := f.HasClaim(signed.Project, signed.Rank())
			actual = append(actual, isInSet || err != nil)
		}
	}
	f.commitBodies(buildBody(f.options.CatalogID, "text"))
	testutil.RequireEqual(t, []bool{false}, actual)
}

// The store discards a group whose indexing fails, so a restart would undo a revocation in it.
func TestCatalogGetsNoClaimOfAGroupWhoseIndexingFails(t *testing.T) {
	const firstFoldTable, lastFoldTable = 0x30, 0x3f
	f := openFixture(t, faultfs.New())
	fileBody, db := buildBody(f.project, "text"), f.options.Store.Index()
	f.commitBodies(fileBody)
	rows, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{firstFoldTable}, UpperBound: []byte{lastFoldTable + 1}})
	testutil.RequireNoError(t, err)
	for rows.First(); rows.Valid(); rows.Next() {
		testutil.RequireNoError(t, db.Set(rows.Key(), []byte{0xff}, pebble.NoSync))
	}
	testutil.RequireNoError(t, rows.Close())
	f.options.Fold = fold.New(db) // Its cache is empty, so it reads the malformed rows.

	observedCount := 0
	f.options.ApplyCatalog = func(claims []*claim.Claim) { observedCount += len(claims) }
	_, err = f.CommitLocal(t.Context(), buildBody(f.options.CatalogID, "text"), fileBody)
	testutil.RequireErrorText(t, "fold 1 claims", err)
	testutil.RequireEqual(t, 0, observedCount)
}

func TestMissingTreeIsCountedBeforeItsClaimIsVisible(t *testing.T) {
	f := openFixture(t, faultfs.New())
	claims, err := claim.SignBodies(f.options.Key, buildBody(f.project, "absent"))
	testutil.RequireNoError(t, err)
	batch := f.options.Store.Index().NewIndexedBatch()
	defer batch.Close()
	finish, err := f.options.Content.IndexClaims(batch, claims)
	testutil.RequireNoError(t, err)
	countBeforeCommit := f.options.Content.CountMissing(f.project)
	finish(io.ErrShortWrite)
	testutil.RequireEqual(t, [2]int64{1, 0}, [2]int64{countBeforeCommit, f.options.Content.CountMissing(f.project)})
}

func TestFailedCommitIsNeitherVisibleNorPushed(t *testing.T) {
	f := openFixture(t, faultfs.New())
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := f.CommitLocal(canceled, buildBody(f.project, "canceled"))
	testutil.RequireIdentical(t, "error", context.Canceled, err)
	f.disk.SetInjector(faultfs.FailAlways(faultfs.OperationSync, ".pack", io.ErrShortWrite))
	_, err = f.CommitLocal(t.Context(), buildBody(f.project, "not synced"))
	testutil.RequireEqual(t, true, errors.Is(err, io.ErrShortWrite))
	summary, err := f.options.Sets.GetClaimSet(f.project).Summarize()
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, [3]int{}, [3]int{int(summary.Count), len(f.pushed), len(f.submitted)})
}

func TestReceivedClaimIsStoredWithItsContentAndNotPushed(t *testing.T) {
	f, data, results := openFixture(t, faultfs.New()), []byte("text"), make(chan error, 1)
	received, err := claim.Sign(buildBody(f.project, "text"), f.options.Key)
	testutil.RequireNoError(t, err)
	for range 2 {
		chunk := store.Record{Kind: store.KindContent, Ref: blob.ComputeRef(data), Data: data}
		f.SubmitReceived(Received{Claims: []*claim.Claim{received}, Content: []store.Record{chunk}, MaxDelay: time.Millisecond}, func(err error) { results <- err })
		testutil.RequireNoError(t, <-results)
		f.requireStored(true, received)
		testutil.RequireEqual(t, 0, f.options.Content.CountMissing(f.project))
		testutil.RequireEqual(t, 2, f.options.Store.Stats().BlobCount)
	}
	testutil.RequireEqual(t, 0, len(f.pushed))
}

func TestCatalogObserverGetsEachCatalogClaimOnce(t *testing.T) {
	f, counts := openFixture(t, faultfs.New()), map[blob.Ref]int{}
	bodies := []claim.Body{buildBody(f.options.CatalogID, "catalog"), buildBody(f.project, "file")}
	earlier := f.commitBodies(bodies...)
	f.options.ApplyCatalog = func(claims []*claim.Claim) {
		for _, observed := range claims {
			counts[observed.Ref]++
		}
	}
	testutil.RequireNoError(t, f.loadCatalog())
	later := f.commitBodies(bodies...)
	testutil.RequireNoError(t, f.ImportClaims(t.Context(), earlier))
	testutil.RequireEqual(t, true, maps.Equal(map[blob.Ref]int{earlier[0].Ref: 1, later[0].Ref: 1}, counts))
	testutil.RequireEqual(t, 0, f.options.Content.CountMissing(f.options.CatalogID))
}

func TestOnlyTheDamagedClaimIsPrunedAndCanBeStoredAgain(t *testing.T) {
	f := openFixture(t, faultfs.New())
	claims := f.commitBodies(buildBody(f.project, "damaged"), buildBody(f.project, "intact"))
	names, err := f.disk.List("peer/store")
	testutil.RequireNoError(t, err)
	for _, name := range names {
		testutil.RequireNoError(t, f.disk.EditFile("peer/store/"+name, func(data []byte) []byte {
			return bytes.ReplaceAll(data, claims[0].Data, make([]byte, len(claims[0].Data)))
		}))
	}
	_, err = f.ReadClaim(claims[0].Ref)
	testutil.RequireEqual(t, true, errors.Is(err, errcode.NotFound))
	var reported []claim.Rank
	for range 2 {
		testutil.RequireNoError(t, f.PruneLostClaims(f.project, func(lost []claim.Rank) error {
			reported = append(reported, lost...)
			return nil
		}))
	}
	testutil.RequireEqual(t, []claim.Rank{claims[0].Rank()}, reported)
	f.requireStored(false, claims[0])
	f.requireStored(true, claims[1])
	testutil.RequireNoError(t, f.ImportClaims(t.Context(), claims[:1]))
	f.requireStored(true, claims...)
}
