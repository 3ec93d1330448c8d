package namespace

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/fold/foldtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// importFiles puts fileCount files of size bytes under top, in directories of 1,000.
func (p *testPeer) importFiles(top string, fileCount, size int) Summary {
	summary, err := p.runBatch(p.ctx, p.project, BatchOptions{}, func(batch *Batch) (err error) {
		data := make([]byte, size)
		for index := 0; index < fileCount && err == nil; index++ {
			path := fmt.Sprintf("%s/day%d/Clip-%d.mov", top, index/1000, index)
			copy(data, path)
			err = batch.AddFile(p.ctx, path, bytes.NewReader(data), PutOptions{ModTime: time.Unix(int64(index), 0)})
		}
		return err
	})
	testutil.RequireErrorIs(p.t, nil, err)
	return summary
}

func (p *testPeer) collectResults(addItems func(*Batch) error) (results []ItemResult) {
	options := BatchOptions{OnResult: func(result ItemResult) { results = append(results, result) }}
	testutil.RequireErrorIs(p.t, nil, getError(p.runBatch(p.ctx, p.project, options, addItems)))
	return results
}

func (p *testPeer) addText(batch *Batch, path, data string, base Base) error {
	return batch.AddFile(p.ctx, path, strings.NewReader(data), PutOptions{Base: base})
}

func TestLargeCommandsAreSplit(t *testing.T) {
	const fileCount = 13_000
	a := newPeer(t, 'a', 10)
	testutil.RequireEqual(t, fileCount, a.importFiles("card", fileCount, 32).ChangedCount)
	testutil.RequireEqual(t, Summary{UnchangedCount: fileCount}, a.importFiles("card", fileCount, 32))
	claimCount, entryCount := len(a.claims), len(a.collectEntries())
	testutil.RequireEqual(t, fileCount+fileCount/1000+2, entryCount)
	a.clock++
	a.deleteTree("card")
	testutil.RequireEqual(t, claimCount+1+fileCount/maxOperationCount, len(a.claims))
	testutil.RequireEqual(t, 1, len(a.collectEntries()))
	a.restorePath("card", RestoreOptions{})
	testutil.RequireEqual(t, entryCount, len(a.collectEntries()))
}

func TestBatchReportsEachItem(t *testing.T) {
	a := newPeer(t, 'a', 10)
	a.putFiles(fileMap{"same": "v0", "added": "v1", "deleted": "v2", "moved": "v3", "file": "v4"})
	claimCount := len(a.claims)
	results := a.collectResults(func(batch *Batch) error {
		return errors.Join(
			a.addText(batch, "same", "v0", Base{IsNone: true}), a.addText(batch, "added", "local", Base{IsNone: true}),
			batch.AddDirectory(a.ctx, "new"), batch.AddDirectory(a.ctx, "new/empty"), batch.addMove(a.ctx, "moved", "new/moved"),
			a.addText(batch, "file/x", "refused", Base{}), batch.AddDelete(a.ctx, "deleted", DeleteOptions{}),
		)
	})
	for index, result := range results[:5] {
		testutil.RequireEqual(t, ItemResult{Index: index, Path: result.Path, Entry: a.requireEntry(result.Entry.Path), IsUnchanged: index == 0}, result)
	}
	testutil.RequireErrorIs(t, errcode.Conflict, results[5].Err)
	testutil.RequireEqual(t, claimCount+1, len(a.claims))
	a.expectFiles(fileMap{"same": "v0", "added": "local", getConflictName("added", "v1"): "v1", "new/moved": "v3", "file": "v4"})
}

func TestBatchItemsSeeEarlierItems(t *testing.T) {
	a, _, copyName := newConflictPair(t)
	primary, conflictCopy := a.requireEntry("cut.mov"), a.requireEntry(copyName)
	for _, result := range a.collectResults(func(batch *Batch) error {
		return errors.Join(
			a.addText(batch, "d/x", "v1", Base{}), a.addText(batch, "d/x", "v2", Base{}), batch.addMove(a.ctx, "d/x", "y"),
			batch.AddDelete(a.ctx, "d", DeleteOptions{}), a.addText(batch, "d", "v3", Base{}),
			batch.AddDelete(a.ctx, "cut.mov", DeleteOptions{Base: getEntryBase(primary)}),
			batch.AddDelete(a.ctx, copyName, DeleteOptions{Base: getEntryBase(conflictCopy)}),
		)
	}) {
		testutil.RequireErrorIs(t, nil, result.Err)
	}
	a.expectFiles(fileMap{"y": "v2", "d": "v3"})
}

func TestBatchItemWaitsForTheGroupThatIsBeingSaved(t *testing.T) {
	a := newPeer(t, 'a', 10)
	results := a.collectResults(func(batch *Batch) (err error) {
		for index := range maxGroupItems + 1 {
			err = cmp.Or(err, a.addText(batch, fmt.Sprint("day/", index), "v0", Base{}))
		}
		return cmp.Or(err, a.addText(batch, "day/0", "v1", Base{}))
	})
	testutil.RequireEqual(t, a.requireEntry("day/0"), results[maxGroupItems+1].Entry)
	testutil.RequireEqual(t, maxGroupItems+2, len(foldtest.FoldClaims(a.claims)))
}

func TestTwoBatchItemsWithOneBaseBothSurvive(t *testing.T) {
	a := newPeer(t, 'a', 10)
	base := getEntryBase(a.putText("x", "v0"))
	a.collectResults(func(batch *Batch) error {
		return errors.Join(a.addText(batch, "x", "v1", base), a.addText(batch, "y", "v2", base))
	})
	testutil.RequireEqual(t, []string{"v1", "v2"}, slices.Sorted(maps.Values(a.listFiles())))
}

// addMove adds a Move within the project. The result's Entry shows which version was moved.
func (b *Batch) addMove(ctx context.Context, source, destination string) error {
	return b.addItem(ctx, false, []string{source, destination}, func(_ *batchGroup, paths []string) (planStep, error) {
		return requireCaughtUp(paths[0], func(p *plan) (outcome, error) {
			entry, err := p.movePath(paths[0], paths[1], MoveOptions{})
			return outcome{entry: entry}, err
		}), nil
	})
}
