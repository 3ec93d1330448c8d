package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// folderTarget selects the benchmarks in which both programs read and write ordinary files.
const folderTarget = "folders"

func listFolderBenchmarks() []Benchmark {
	small := transferJob{listFiles: listManyFiles, time: Metric{folderTarget, "20,000 files of 4 KiB, folder to folder", "s", "ratio 0.25 to Syncthing", ""}}
	large := transferJob{listFiles: listLargeFile, time: Metric{folderTarget, "2 GiB, folder to folder", "s", "ratio 1 to Syncthing or 1.25 to the disk", ""}}
	newBenchmark := func(name, description string, newMeasurement func(startFoldersFunc) MeasureFunc, disk MeasureFunc) Benchmark {
		return Benchmark{
			Name: name, Targets: []string{folderTarget}, Description: description,
			Pmesh: newMeasurement(startPmeshFolders), Syncthing: newMeasurement(startSyncthingFolders), Disk: disk,
		}
	}
	return []Benchmark{
		newBenchmark("folder-small-files", "20,000 files between synced folders", small.newFolderMeasurement, nil),
		newBenchmark("folder-large-file", "2 GiB between synced folders", large.newFolderMeasurement, large.newDiskMeasurement(3)),
		newBenchmark("folder-edits", "4 KiB edits between synced folders", newEditMeasurement, nil),
		newBenchmark("folder-edits-busy", "4 KiB edits between synced folders beside 20,000 new files", newBusyEditMeasurement, nil),
		{Name: "folder-rescan", Targets: []string{folderTarget}, Description: "scan of an unchanged folder of 100,000 files", Pmesh: measureRescan},
	}
}

// pmeshFolders is the folderMesh of peers that each sync the project projectName with a directory.
type pmeshFolders []*launcher.Peer

func startPmeshFolders(ctx context.Context, t *Trial, peerCount int) (folderMesh, error) {
	peers, err := t.StartKeepers(ctx, peerCount, 0)
	if err != nil {
		return nil, err
	}
	return pmeshFolders(peers), pmeshFolders(peers).addFolders(ctx)
}

func (f pmeshFolders) addFolders(ctx context.Context) error {
	if err := f.requestFolders(ctx); err != nil {
		return err
	}
	return f.WaitUntilIdle(ctx)
}

func (f pmeshFolders) requestFolders(ctx context.Context) error {
	for index, peer := range f {
		if err := os.MkdirAll(f.GetRoot(index), 0o755); err != nil {
			return err
		}
		if _, err := peer.Client().AddFolder(ctx, projectName, f.GetRoot(index)); err != nil {
			return err
		}
	}
	return nil
}

func (f pmeshFolders) GetRoot(index int) string { return f[index].Directory + "-folder" }

// ReportChange does nothing, because a peer watches the file system.
func (pmeshFolders) ReportChange(context.Context, int, string) error { return nil }

func (f pmeshFolders) WaitUntilIdle(ctx context.Context) error {
	for _, peer := range f {
		if _, err := peer.RunCommand(ctx, "wait"); err != nil {
			return err
		}
	}
	return nil
}

func (f pmeshFolders) ListProcessIDs() []int { return listProcessIDs(f) }

func newEditMeasurement(startFolders startFoldersFunc) MeasureFunc {
	const note = "Syncthing gets a scan request after each change, because its watcher waits 10 s. pmesh uses its watcher."
	return func(ctx context.Context, t *Trial) error {
		mesh, err := startFolders(ctx, t, 2)
		if err != nil {
			return err
		}
		latencies, err := measureFolderEdits(ctx, t, mesh, t.ScaleCount(100, 4), 100*time.Millisecond)
		t.RecordValue(Metric{folderTarget, "4 KiB edit, folder to folder, p99", "ms", "500 ms", note}, latencies.P99)
		return err
	}
}

func measureRescan(ctx context.Context, t *Trial) error {
	return measureRescanWithRules(ctx, t, "", Metric{folderTarget, "Rescan of 100,000 unchanged files", "s", "2 s", ""})
}

func measureRescanWithRules(ctx context.Context, t *Trial, ignoreRules string, metric Metric) error {
	files := listSmallFiles(t.ScaleCount(100_000, 1))
	folders, err := startFilledFolder(ctx, t, files)
	if err != nil {
		return err
	}
	if ignoreRules != "" {
		rules := []*inputFile{{path: ignore.FileName}}
		if err := cmp.Or(rules[0].writeContent(folders.GetRoot(0), strings.NewReader(ignoreRules)), folders.waitForImport(ctx, rules), folders.WaitUntilIdle(ctx)); err != nil {
			return err
		}
		files = append(files, rules...)
	}
	api := folders[0].Client()
	before, err := api.GetProject(ctx, projectName)
	if err != nil {
		return err
	}
	result, err := t.measureCost(nil, func() (time.Duration, error) {
		_, err := api.RescanFolder(ctx, folders.GetRoot(0))
		return 0, err
	})
	if err != nil {
		return err
	}
	t.RecordValue(metric, result.seconds)
	if err := folders.WaitUntilIdle(ctx); err != nil {
		return err
	}
	after, err := api.GetProject(ctx, projectName)
	if err == nil && (after.ClaimCount != before.ClaimCount || after.ContentCount != int64(len(files))) {
		err = fmt.Errorf("the rescan left %d claims and %d chunks, expected %d and %d", after.ClaimCount, after.ContentCount, before.ClaimCount, len(files))
	}
	return err
}
