package copies_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLargeDropConfirmsEveryVersionBeforeEvicting(t *testing.T) {
	const fileCount = 17_000 // several queries
	f := newFixture(t, 2, 1)
	dropper, keeper := f.nodes[0], f.nodes[1]
	generateContent := func(index int) []byte { return fmt.Appendf(nil, "frames of %05d", index) }
	batch, err := dropper.Namespace().NewBatch(t.Context(), f.project, namespace.BatchOptions{})
	testutil.RequireNoError(t, err)
	defer batch.Close()
	for index := range fileCount - 1 {
		testutil.RequireNoError(t, batch.AddFile(t.Context(), strconv.Itoa(index), bytes.NewReader(generateContent(index)), namespace.PutOptions{}))
	}
	_, err = batch.Commit(t.Context())
	testutil.RequireNoError(t, err)
	f.replicateFile(strconv.Itoa(fileCount-1), generateContent(fileCount-1))
	testutil.RequireNoError(t, keeper.Replication().SyncProject(t.Context(), f.project))
	testutil.WaitUntil(t, func() error {
		if actual := keeper.Content().CountMissing(f.project); actual > 0 {
			return fmt.Errorf("expected no missing trees, actual %d", actual)
		}
		return nil
	})

	// The first file is confirmed during the scan, and the last one after it.
	for _, index := range []int{0, fileCount - 1} {
		keeper.FlipStoredBit(generateContent(index), 0)
		_, err = dropper.Retention().DropProject(t.Context(), f.project)
		f.expectRefusal(err, fmt.Sprintf(`"film/%d" is 0`, index))
		hasEvictions, err := dropper.Retention().HasEvictions(f.project)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, false, hasEvictions)
		testutil.RequireEqual(t, catalog.ModeKeep, dropper.Catalog().GetMode(dropper.DeviceID(), f.project))
		keeper.WaitForFile(f.project, strconv.Itoa(index), generateContent(index))
	}
	actual, err := dropper.Retention().DropProject(t.Context(), f.project)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, fileCount, actual.VersionCount)
	// Only the catalog remains.
	if stats, packBytes := dropper.Store().Stats(), f.measurePacks(0); stats.BlobCount > 20 || packBytes > 100_000 {
		t.Fatalf("expected no claims and no content of the project, actual %+v in %d bytes of packs", stats, packBytes)
	}
}

func TestDroppedProjectCatchesUpWhenItIsKeptAgain(t *testing.T) {
	f := newFixture(t, 2, 1)
	dropper, keeper, clip := f.nodes[0], f.nodes[1], testutil.GenerateBytes(1, 200_000)
	f.replicateFile("day1/clip", clip)
	for _, rebuildsIndex := range []bool{false, true} {
		testutil.WaitUntil(t, func() error {
			_, err := dropper.Retention().DropProject(t.Context(), f.project)
			return err
		})
		keeper.Stop()
		if rebuildsIndex {
			dropper.Stop()
			testutil.RequireNoError(t, os.RemoveAll(filepath.Join(dropper.Options.Directory, "index")))
			dropper.Start()
		}
		claims, err := dropper.Sets().GetClaimSet(f.project).Summarize()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, 0, claims.Count)

		_, err = dropper.Subscribe(t.Context(), []string{"film"}, catalog.ModeKeep)
		testutil.RequireNoError(t, err)
		_, err = dropper.ReadFile(f.project, "day1/clip")
		testutil.RequireErrorIs(t, errcode.CatchingUp, err)
		keeper.Start()
		dropper.WaitForFile(f.project, "day1/clip", clip)
	}
}

func TestWriteAfterRestoreToBeforeADropIsReplicated(t *testing.T) {
	f := newFixture(t, 2, 1)
	dropper, keeper := f.nodes[0], f.nodes[1]
	f.replicateFile("clip", []byte("footage"))
	restore := dropper.BackUpDirectory()
	testutil.WaitUntil(t, func() error {
		_, err := dropper.Retention().DropProject(t.Context(), f.project)
		if actual := keeper.Catalog().GetMode(dropper.DeviceID(), f.project); err == nil && actual != catalog.ModeNone {
			err = fmt.Errorf("expected no subscription, actual mode %v", actual)
		}
		return err
	})
	keeper.Stop()
	restore()
	expected := testutil.GenerateBytes(1, 200<<10)
	dropper.PutFile(f.project, "edit", expected)
	dropper.Stop()
	keeper.Start()
	dropper.Start()
	keeper.WaitForFile(f.project, "edit", expected)
}
