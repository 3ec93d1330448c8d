package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

func listFolderCostBenchmarks() []Benchmark {
	return []Benchmark{
		{Name: "large-file-changes", Targets: []string{"T17"}, Description: "disk traffic of a rename, a changed byte and appends to 2 GB in a folder", Pmesh: measureLargeFileChanges},
		{Name: "large-directory", Targets: []string{"T18"}, Description: "CPU time of a new file beside 100 and 100,000 entries", Pmesh: measureLargeDirectory},
		{Name: "waiting-files", Targets: []string{"T18"}, Description: "idle folder that lacks the content of 50,000 files", Pmesh: measureWaitingFiles},
		{Name: "unwatched-folder", Targets: []string{"T18"}, Description: "idle folder of 50,000 files; lower fs.inotify.max_user_watches below 100 first", Pmesh: measureUnwatchedFolder},
		{Name: "ignore-rules", Targets: []string{"T18"}, Description: "folder-rescan with 300 ignore rules", Pmesh: func(ctx context.Context, t *Trial) error {
			return measureRescanWithRules(ctx, t, generateIgnoreRules(300), Metric{"T18", "Rescan of 100,000 files with 300 ignore rules", "s", "2 s", ""})
		}},
	}
}

// generateIgnoreRules returns rules of the usual forms that match none of listSmallFiles.
func generateIgnoreRules(ruleCount int) string {
	forms := []string{"*.ext%d\n", "cache%d/\n", "/build%d\n", "**/proxy%d/*.mov\n", "*draft%d*\n", "render%d_[0-9]*.exr\n"}
	var rules strings.Builder
	for index := range ruleCount {
		fmt.Fprintf(&rules, forms[index%len(forms)], index)
	}
	return rules.String()
}

// measureFileTraffic returns the bytes that the processes read and wrote during job, sockets included.
func measureFileTraffic(processIDs []int, job func() error) (readBytes, writtenBytes float64, err error) {
	addTraffic := func(sign float64) error {
		for _, processID := range processIDs {
			read, written, err := launcher.ReadProcessTraffic(processID)
			if readBytes, writtenBytes = readBytes+sign*float64(read), writtenBytes+sign*float64(written); err != nil {
				return err
			}
		}
		return nil
	}
	err = errors.Join(addTraffic(-1), job(), addTraffic(1))
	return readBytes, writtenBytes, err
}

// writeRandomRange overwrites or extends the file at path.
func writeRandomRange(path string, offset int64, length int) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	data, previous := make([]byte, length), []byte{0}
	_, _ = rand.Read(data)               // Documented never to return an error.
	_, _ = file.ReadAt(previous, offset) // An append has no previous byte.
	data[0] = ^previous[0]
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}

// waitForEqualStat waits until path has the same size, mtime and executable bit in both folders, and both peers are idle.
func waitForEqualStat(ctx context.Context, mesh folderMesh, path string) error {
	expected, err := os.Stat(filepath.Join(mesh.GetRoot(0), path))
	if err != nil {
		return err
	}
	return cmp.Or(pollUntil(ctx, func() (bool, error) {
		actual, err := os.Stat(filepath.Join(mesh.GetRoot(1), path))
		return err == nil && actual.Size() == expected.Size() && actual.ModTime().Equal(expected.ModTime()) && (actual.Mode()^expected.Mode())&0o100 == 0, nil
	}), mesh.WaitUntilIdle(ctx))
}

func measureLargeFileChanges(ctx context.Context, t *Trial) error {
	const name, appendSize, appendInterval = "renamed", 1_000_000, 3 * time.Second
	const note = "Bytes of read and write calls of both peers. Only a disk that can clone files, such as XFS or Btrfs, avoids writing the whole file."
	mesh, err := startPmeshFolders(ctx, t, 2)
	if err != nil {
		return err
	}
	file := &inputFile{path: payloadName, size: int64(t.ScaleCount(2000, 1)) * 1e6}
	if err := cmp.Or(writeRandomFiles(ctx, mesh.GetRoot(0), []*inputFile{file}), waitForEqualStat(ctx, mesh, payloadName)); err != nil {
		return err
	}
	path := filepath.Join(mesh.GetRoot(0), name)
	for _, step := range []struct {
		name, readGoal, writeGoal string
		changeFile                func() error
	}{
		{"rename", "No content", "", func() error { return os.Rename(filepath.Join(mesh.GetRoot(0), payloadName), path) }},
		{"chmod", "No content", "", func() error { return os.Chmod(path, 0o755) }},
		{"extended attribute", "No content", "", func() error { return cmp.Or(setExtendedAttribute(path), timing.Sleep(ctx, appendInterval)) }},
		{"one changed byte", "", "Changed chunks", func() error { return writeRandomRange(path, file.size/3, 1) }},
		{"45 s of appends", "12,000 MB with the writes", "", func() (err error) {
			for index := int64(0); index < int64(t.ScaleCount(15, 1)) && err == nil; index++ {
				err = cmp.Or(writeRandomRange(path, file.size+index*appendSize, appendSize), timing.Sleep(ctx, appendInterval))
			}
			return err
		}},
	} {
		readBytes, writtenBytes, err := measureFileTraffic(mesh.ListProcessIDs(), func() error { return cmp.Or(step.changeFile(), waitForEqualStat(ctx, mesh, name)) })
		if err := cmp.Or(err, verifyEqualFiles(ctx, mesh, name)); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		t.RecordValue(Metric{"T17", "2 GB file, " + step.name + ": read", "MB", step.readGoal, note}, readBytes/1e6)
		t.RecordValue(Metric{"T17", "2 GB file, " + step.name + ": written", "MB", step.writeGoal, note}, writtenBytes/1e6)
	}
	return nil
}

func verifyEqualFiles(ctx context.Context, mesh folderMesh, path string) error {
	content, err := os.Open(filepath.Join(mesh.GetRoot(0), path))
	if err != nil {
		return err
	}
	defer content.Close()
	expected := &inputFile{path: path}
	if expected.digest, _, err = hashStream(content); err != nil {
		return err
	}
	return verifyLocalFiles(ctx, mesh.GetRoot(1), []*inputFile{expected})
}

// startFilledFolder returns one peer that has published files from its folder.
func startFilledFolder(ctx context.Context, t *Trial, files []*inputFile) (pmeshFolders, error) {
	peers, err := t.StartKeepers(ctx, 1, 0)
	if err != nil {
		return nil, err
	}
	folders := pmeshFolders(peers)
	return folders, cmp.Or(writeRandomFiles(ctx, folders.GetRoot(0), files), folders.addFolders(ctx))
}

// waitForIndexing lets the background work after an import end.
func (t *Trial) waitForIndexing(ctx context.Context) error {
	return timing.Sleep(ctx, time.Duration(t.ScaleCount(15, 1))*time.Second)
}

func measureLargeDirectory(ctx context.Context, t *Trial) error {
	entryCounts, saveCount := []int{100, t.ScaleCount(100_000, 101)}, t.ScaleCount(100, 2)
	var files []*inputFile
	for _, entryCount := range entryCounts {
		files = append(files, &inputFile{path: fmt.Sprintf("%d/sce\u0300ne", entryCount), size: 100})
		for index := range entryCount - 1 {
			files = append(files, &inputFile{path: fmt.Sprintf("%d/%d", entryCount, index), size: 100})
		}
	}
	folders, err := startFilledFolder(ctx, t, files)
	if err := cmp.Or(err, t.waitForIndexing(ctx)); err != nil {
		return err
	}
	var milliseconds []float64
	for _, entryCount := range entryCounts {
		result, err := t.measureCost(folders.ListProcessIDs(), func() (_ time.Duration, err error) {
			for index := 0; index < saveCount && err == nil; index++ {
				file := &inputFile{path: fmt.Sprintf("%d/new-%d", entryCount, index), size: smallFileSize}
				err = cmp.Or(writeRandomFiles(ctx, folders.GetRoot(0), []*inputFile{file}), timing.Sleep(ctx, 100*time.Millisecond), folders.waitForImport(ctx, []*inputFile{file}))
			}
			return 0, err
		})
		if err != nil {
			return err
		}
		milliseconds = append(milliseconds, 1000*result.cpuSeconds/float64(saveCount))
	}
	t.RecordValue(Metric{"T18", "CPU time of a new file beside 100,000 entries", "ms", "", ""}, milliseconds[1])
	t.RecordValue(Metric{"T18", "The same over that beside 100 entries", "", "2", ""}, milliseconds[1]/milliseconds[0])
	return nil
}

func (t *Trial) recordIdleLoad(ctx context.Context, mesh pmeshFolders, metric Metric) error {
	// A follower takes minutes to ask for each of its files once.
	initial, err := t.measureCost(mesh.ListProcessIDs(), func() (time.Duration, error) {
		return 0, timing.Sleep(ctx, time.Duration(t.ScaleCount(300, 1))*time.Second)
	})
	if err != nil {
		return err
	}
	t.RecordValue(Metric{"T18", metric.Name + ", in the first five minutes", "%", "", ""}, 100*initial.cpuSeconds/initial.seconds)
	result, err := t.measureCost(mesh.ListProcessIDs(), func() (time.Duration, error) {
		t.StartProfiles(ctx, mesh...)
		return 0, timing.Sleep(ctx, time.Duration(t.ScaleCount(120, 1))*time.Second)
	})
	t.RecordValue(metric, 100*result.cpuSeconds/result.seconds)
	return err
}

func measureWaitingFiles(ctx context.Context, t *Trial) error {
	mesh, err := homeJob{hasFollowers: true, absentFileCount: 50_000}.startPmesh(ctx, t, 1)
	if err != nil {
		return err
	}
	if entry, err := mesh.(pmeshFolders)[0].Client().GetEntry(ctx, projectName+"/archive/0/0", client.ListOptions{}); err != nil || entry.Complete {
		return cmp.Or(err, errors.New("the follower has the content of the offline holder"))
	}
	return t.recordIdleLoad(ctx, mesh.(pmeshFolders), Metric{"T18", "CPU load of an idle folder with 50,000 waiting files", "%", "0.1%", ""})
}

func measureUnwatchedFolder(ctx context.Context, t *Trial) error {
	folders, err := startFilledFolder(ctx, t, listSmallFiles(t.ScaleCount(50_000, 1)))
	if err != nil {
		return err
	}
	statuses, err := folders[0].Client().ListFolders(ctx)
	if err != nil {
		return err
	}
	metric := Metric{"T18", "CPU load of an idle folder of 50,000 files beyond the watch limit", "%", "2%", ""}
	if statuses[0].WatchWarning == "" {
		metric = Metric{"T18", "CPU load of an idle folder of 50,000 files within the watch limit", "%", "", ""}
	}
	return t.recordIdleLoad(ctx, folders, metric)
}
