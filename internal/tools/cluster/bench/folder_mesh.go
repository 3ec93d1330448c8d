package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/bench/syncthing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/report"
)

// folderMesh is a set of running processes that each sync one ordinary directory with the others.
type folderMesh interface {
	// GetRoot returns the synced directory of the process with index.
	GetRoot(index int) string
	// ReportChange tells a process that does not watch the file system about a changed path.
	ReportChange(ctx context.Context, index int, path string) error
	// WaitUntilIdle waits until no process has anything left to send or fetch.
	WaitUntilIdle(ctx context.Context) error
	ListProcessIDs() []int
}

type startFoldersFunc func(ctx context.Context, t *Trial, processCount int) (folderMesh, error)

// createSyncthing returns a mesh that is not started yet, and ends with the trial.
func createSyncthing(ctx context.Context, t *Trial, deviceCount int) (*syncthing.Mesh, error) {
	mesh, err := syncthing.NewMesh(ctx, t.Binary, filepath.Join(t.Directory, "syncthing"), deviceCount, t.lab)
	if err == nil {
		t.closers = append(t.closers, mesh)
	}
	return mesh, err
}

// startSyncthing returns a mesh whose devices have all received a first file.
func startSyncthing(ctx context.Context, t *Trial, deviceCount int) (*syncthing.Mesh, error) {
	mesh, err := createSyncthing(ctx, t, deviceCount)
	if err != nil {
		return nil, err
	}
	if err := writeRandomFiles(ctx, mesh.GetRoot(0), []*inputFile{{path: "first", size: smallFileSize}}); err != nil {
		return nil, err
	}
	return mesh, mesh.Start(ctx)
}

func startSyncthingFolders(ctx context.Context, t *Trial, deviceCount int) (folderMesh, error) {
	return startSyncthing(ctx, t, deviceCount)
}

// replicatePayload moves the staged files into the first directory and waits until the second has them.
func replicatePayload(ctx context.Context, t *Trial, mesh folderMesh, files []*inputFile) error {
	if err := os.Rename(filepath.Join(t.getStagingDirectory(), payloadName), filepath.Join(mesh.GetRoot(0), payloadName)); err != nil {
		return err
	}
	if err := mesh.ReportChange(ctx, 0, payloadName); err != nil {
		return err
	}
	return waitForSizes(ctx, mesh.GetRoot(1), files)
}

// newFolderMeasurement times the job from one ordinary directory to another.
func (j transferJob) newFolderMeasurement(startFolders startFoldersFunc) MeasureFunc {
	return func(ctx context.Context, t *Trial) error {
		mesh, err := startFolders(ctx, t, 2)
		if err != nil {
			return err
		}
		files, err := j.stageFiles(ctx, t)
		if err != nil {
			return err
		}
		if err := j.recordCost(t, mesh.ListProcessIDs(), func() (time.Duration, error) { return 0, replicatePayload(ctx, t, mesh, files) }); err != nil {
			return err
		}
		return verifyLocalFiles(ctx, mesh.GetRoot(1), files)
	}
}

// measureFolderEdits overwrites editCount files, editInterval apart, in the directories in turn. It returns
// the milliseconds until each other directory has each new content.
func measureFolderEdits(ctx context.Context, t *Trial, mesh folderMesh, editCount int, editInterval time.Duration) (report.Distribution, error) {
	files := listSmallFiles(editCount)
	if err := prepareEdits(ctx, t, mesh, payloadName, files); err != nil {
		return report.Distribution{}, err
	}
	latencies, err := runEdits(ctx, ctx, mesh, files, editInterval)
	return report.SummarizeSamples(latencies), err
}

// prepareEdits replicates the first versions of files, which are below path, and lets the mesh become idle.
func prepareEdits(ctx context.Context, t *Trial, mesh folderMesh, path string, files []*inputFile) error {
	const settleTime = 2 * time.Second
	if _, err := replicateEdit(ctx, mesh, 0, path, files); err != nil {
		return err
	}
	if err := mesh.WaitUntilIdle(ctx); err != nil {
		return err
	}
	if err := t.flushFileSystem(); err != nil {
		return err
	}
	return timing.Sleep(ctx, settleTime)
}

// runEdits starts to overwrite one of files in each editInterval, until scheduleContext ends. It returns
// the latencies of the started edits in milliseconds.
func runEdits(ctx, scheduleContext context.Context, mesh folderMesh, files []*inputFile, editInterval time.Duration) ([]float64, error) {
	start, latencies := time.Now(), make([][]float64, len(files))
	edits, editContext := errgroup.WithContext(ctx)
	for index, file := range files {
		edits.Go(func() (err error) {
			file.size--
			latencies[index], err = replicateEdit(editContext, mesh, index%len(mesh.ListProcessIDs()), file.path, []*inputFile{file})
			return err
		})
		if timing.SleepUntil(scheduleContext, start.Add(time.Duration(index+1)*editInterval)) != nil || editContext.Err() != nil {
			break
		}
	}
	err := cmp.Or(edits.Wait(), ctx.Err())
	return slices.Concat(latencies...), err
}

// replicateEdit writes files, which are at or below path, in the directory of writer. It returns the
// milliseconds until each other directory had them.
func replicateEdit(ctx context.Context, mesh folderMesh, writer int, path string, files []*inputFile) ([]float64, error) {
	start := time.Now()
	if err := writeRandomFiles(ctx, mesh.GetRoot(writer), files); err != nil {
		return nil, err
	}
	latencies := make([]float64, len(mesh.ListProcessIDs()))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return mesh.ReportChange(ctx, writer, path) })
	for receiver := range latencies {
		tasks.Go(func() error {
			if err := waitForSizes(ctx, mesh.GetRoot(receiver), files); err != nil {
				return fmt.Errorf("wait for %s in %s: %w", path, mesh.GetRoot(receiver), err)
			}
			latencies[receiver] = time.Since(start).Seconds() * 1000
			return verifyLocalFiles(ctx, mesh.GetRoot(receiver), files)
		})
	}
	err := tasks.Wait()
	return slices.Delete(latencies, writer, writer+1), err
}
