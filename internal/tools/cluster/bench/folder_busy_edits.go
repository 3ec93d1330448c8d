package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/report"
)

// newBusyEditMeasurement times edits in both directions for as long as 20,000 new files are replicated.
func newBusyEditMeasurement(startFolders startFoldersFunc) MeasureFunc {
	const editDirectory, editInterval = "edits", 50 * time.Millisecond
	return func(ctx context.Context, t *Trial) error {
		mesh, err := startFolders(ctx, t, 2)
		if err != nil {
			return err
		}
		newFiles, err := transferJob{listFiles: listManyFiles}.stageFiles(ctx, t)
		if err != nil {
			return err
		}
		editedFiles := make([]*inputFile, t.ScaleCount(400, 4))
		for index := range editedFiles {
			editedFiles[index] = &inputFile{path: fmt.Sprintf("%s/%d", editDirectory, index), size: smallFileSize}
		}
		if err := prepareEdits(ctx, t, mesh, editDirectory, editedFiles); err != nil {
			return err
		}
		var latencies []float64
		tasks, taskContext := errgroup.WithContext(ctx)
		scheduleContext, stopSchedule := context.WithCancel(taskContext)
		tasks.Go(func() error {
			defer stopSchedule()
			return replicatePayload(taskContext, t, mesh, newFiles)
		})
		tasks.Go(func() (err error) {
			latencies, err = runEdits(taskContext, scheduleContext, mesh, editedFiles, editInterval)
			return err
		})
		if err := tasks.Wait(); err != nil {
			return err
		}
		distribution := report.SummarizeSamples(latencies)
		t.RecordValue(Metric{folderTarget, "4 KiB edit beside 20,000 new files, p50", "ms", "", ""}, distribution.P50)
		t.RecordValue(Metric{folderTarget, "4 KiB edit beside 20,000 new files, p99", "ms", "500 ms", ""}, distribution.P99)
		return verifyLocalFiles(ctx, mesh.GetRoot(1), slices.Concat(newFiles, editedFiles))
	}
}
