package purge_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The folder reads both files with one writer. It keeps the content of "waiting.mov" stored until the newer version
// arrives, which no running device has.
func TestWaitingFileDoesNotPinAPurgedCopyThatWasReadWithIt(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d, directory := devices[0], t.TempDir()
	d.WriteFile("film/a.mov", generateClip(1))
	waiting := d.Node.PutFile(mesh.project, "waiting.mov", []byte(generateClip(2)))
	d.commitAbsentVersion(waiting)
	finishPurge(d.purgePath("film/a.mov").ID, d)

	for seed, name := range []string{"a.mov", "waiting.mov"} {
		path, modTime := filepath.Join(directory, name), time.Now().Add(-time.Hour)
		testutil.RequireNoError(t, errors.Join(os.WriteFile(path, []byte(generateClip(byte(seed+1))), 0o600), os.Chtimes(path, modTime, modTime)))
	}
	_, err := d.AddFolder(t.Context(), "film", directory)
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		folders, err := d.ListFolders(t.Context())
		if !strings.Contains(fmt.Sprint(folders), "copy of a purged") {
			return errors.Join(err, fmt.Errorf("expected a report of the copy, actual %+v", folders))
		}
		if foundCount, _ := countSamples(t, d.Node.Options.Directory, generateClip(1)); foundCount > 0 {
			return fmt.Errorf("the store has %d samples of the purged content", foundCount)
		}
		return nil
	})
}

// commitAbsentVersion replaces entry with a version whose only chunk is stored nowhere.
func (d *device) commitAbsentVersion(entry namespace.Entry) {
	root := tree.ComputeChunkRoot([]byte("absent"))
	operation := claim.Operation{Permanode: entry.Permanode, Key: claim.KeyContent, Value: claim.Content{Root: root}.Encode(), Supersedes: []blob.Ref{entry.Claim}}
	body := claim.Body{Project: d.getProjectID(), Timestamp: entry.Timestamp + 1, Operations: []claim.Operation{operation}}
	_, err := d.Node.Replica().CommitWithContent(d.t.Context(), body, nil)
	testutil.RequireNoError(d.t, err)
}

// interruptingGuard permits the removal of the tree nodes, and fails before the removal of the chunks.
type interruptingGuard struct{ remainingCount int }

func (g *interruptingGuard) FilterUnused(_ context.Context, candidates []blob.Ref) ([]blob.Ref, func(), error) {
	if g.remainingCount--; g.remainingCount < 0 {
		return nil, nil, context.Canceled
	}
	return candidates, func() {}, nil
}

func TestPurgeErasesTheChunksThatAnInterruptedRemovalLeft(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d, shared := devices[0], generateClip(2)
	entry := d.Node.PutFile(mesh.project, "purged", []byte(shared+generateClip(1)))
	d.WriteFile("film/kept", shared+generateClip(3))
	root, tracker := entry.Content.Root, d.Node.Content()
	// No eviction is recorded, so the fetcher may find the released version complete again first. Nothing is then removed.
	testutil.WaitUntil(t, func() error {
		testutil.RequireNoError(t, tracker.ReleaseVersions(mesh.project, []completeness.Version{{Root: root, Permanode: entry.Permanode, Claim: entry.Claim}}))
		if err := tracker.RemoveUnreferenced(t.Context(), d.Node.Store().ForProject(mesh.project), []tree.Root{root}, &interruptingGuard{remainingCount: int(root.Depth)}); err != nil {
			testutil.RequireErrorIs(t, context.Canceled, err)
			return nil
		}
		return errors.New("the removal did not reach the chunks")
	})
	requireStored(generateClip(1), d)

	finishPurge(d.purgePath("film/purged").ID, d)
	requireErased(generateClip(1), d)
	d.waitForFile("film/kept", shared+generateClip(3))
}

func TestListReportsAPurgedFileThatWasIgnoredAfterItSynced(t *testing.T) {
	_, devices := startMesh(t, 1)
	d, directory := devices[0], t.TempDir()
	d.WriteFile("film/raw/day1/a.mov", generateClip(1))
	d.WriteFile("film/raw/kept.mov", generateClip(2))
	_, err := d.AddFolder(t.Context(), "film", directory)
	testutil.RequireNoError(t, err)
	d.SyncProjects()
	d.WriteFile("film/.pmeshignore", "raw/\n")
	waitForLocalNames(t, directory, ".pmeshignore", "raw")
	d.SyncProjects()
	finishPurge(d.purgePath("film/raw/day1/a.mov").ID, d)

	waitForReason := func(expected string) {
		t.Helper()
		testutil.WaitUntil(t, func() error {
			list, err := d.Node.Purges().QueryPurges(t.Context())
			testutil.RequireNoError(t, err)
			if actual := list.Purges[0].Devices[0]; actual.State != apitype.PurgeDeleted || actual.Reason != expected {
				return fmt.Errorf("expected the state deleted with the reason %q, actual %+v", expected, actual)
			}
			return nil
		})
	}
	waitForReason(`a synced folder still has 1 ignored file, starting with "raw/day1/a.mov"`)
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "raw", "day1", "a.mov")))
	waitForReason("")
}

// A folder abandons such a write if a copy changes or disappears before it is identified.
func TestPurgedContentOfAnAbandonedWriteIsErasedAgain(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/a.mov", generateClip(1))
	id := d.purgePath("film/a.mov").ID
	finishPurge(id, d)
	writer := d.Node.Content().NewWriter(mesh.project)
	_, err := writer.WriteFile(t.Context(), strings.NewReader(generateClip(1)))
	testutil.RequireNoError(t, errors.Join(err, writer.Flush(t.Context()), d.Node.Retention().ReopenErasures(mesh.project)))
	d.WriteFile("film/b.mov", generateClip(2))
	d.waitForState(d.purgePath("film/b.mov").ID, apitype.PurgeDeleted, "")
	d.waitForState(id, apitype.PurgeDeleted, "")
	requireStored(generateClip(1), d)

	writer.Close()
	waitUntilErased(t, generateClip(1), d)
}

func TestPurgedContentOfALateDownloadIsErasedAgain(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	holder, d := devices[0], devices[1]
	root := holder.Node.PutFile(mesh.project, "a.mov", []byte(generateClip(1))).Content.Root
	id := holder.purgePath("film/a.mov").ID
	syncAll(devices...)
	finishPurge(id, d)
	testutil.RequireNoError(t, d.Node.Replication().FetchTree(t.Context(), mesh.project, root))
	waitUntilErased(t, generateClip(1), d)
}

func waitUntilErased(t *testing.T, content string, d *device) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		if foundCount, _ := countSamples(t, d.Node.Options.Directory, content); foundCount > 0 {
			return fmt.Errorf("the store has %d samples of the purged content", foundCount)
		}
		return nil
	})
}

func TestDeletionIsReportedOnlyAfterASlowWriteOfADownload(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	d, disk := mesh.addDevice(apitype.ModeFollow, false), faultfs.New()
	d.Stop()
	d.Node.WipeStore()
	d.Node.Options.FS = disk
	d.restart()
	entry := devices[0].Node.PutFile(mesh.project, "a.jpg", []byte("a file of one chunk"))
	id, root := devices[0].purgePath("film/a.jpg").ID, entry.Content.Root
	syncAll(append(devices, d)...)
	d.waitForState(id, apitype.PurgePending, "")
	d.waitForRecordedMode()
	isWriting := make(chan struct{})
	delaySync := sync.OnceFunc(func() {
		close(isWriting)
		_ = timing.PollUntil(t.Context(), time.Millisecond, time.Millisecond, func() bool {
			isErased, _ := d.Node.Retention().IsErasedTree(mesh.project, root)
			return isErased
		})
		time.Sleep(1500 * time.Millisecond)
	})
	disk.SetInjector(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.OperationSync && strings.HasSuffix(operation.Path, ".pack") {
			delaySync()
		}
		return nil
	})
	testutil.RequireNoError(t, d.Node.Replication().FetchInBackground(t.Context(), mesh.project, completeness.Version{Root: root}))
	<-isWriting
	testutil.RequireNoError(t, d.Node.Purges().EndDelay(id))
	d.waitForState(id, apitype.PurgeDeleted, "")
	_, isStored, err := d.Node.Store().Stat(root.Ref)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, false, isStored)
}

func (d *device) waitForRecordedMode() {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		if !d.Node.Retention().HasRecordedMode(d.getProjectID()) {
			return errors.New("the subscription mode is not recorded")
		}
		return nil
	})
}

func TestPurgeErasesChunksThatNoStoredNodeLeadsTo(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := mesh.addDevice(apitype.ModeFollow, false)
	d.abortWrite(generateClip(1)[:60_000])
	devices[0].WriteFile("film/a.mov", generateClip(1))
	finishPurge(devices[0].purgePath("film/a.mov").ID, d)
	requireErased(generateClip(1), d)
}
