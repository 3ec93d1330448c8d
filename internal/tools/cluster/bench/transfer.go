package bench

import (
	"context"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"
)

const ordinaryFilesNote = "Syncthing's figure includes writing ordinary files on the receiver. pmesh's does not: " +
	"it ends when the files are verified, durable and readable in the stores of both peers."

func listTransferBenchmarks() []Benchmark {
	small := transferJob{listFiles: listManyFiles,
		time: Metric{"T5", "20,000 files of 4 KiB to a second peer", "s", "ratio 0.1 to Syncthing", ordinaryFilesNote}}
	smallLocal := transferJob{listFiles: listManyFiles,
		time: Metric{"T5", "Local put of 20,000 files", "s", "ratio 0.5 to restic", ""}}
	large := transferJob{listFiles: listLargeFile,
		time: Metric{"T6", "2 GiB to a second peer", "s", "ratio 0.5 to Syncthing or 1.25 to the disk", ordinaryFilesNote},
		cpu:  Metric{"T6", "CPU time of that transfer", "s", "ratio 0.5 to Syncthing", ordinaryFilesNote}}
	largeLocal := transferJob{listFiles: listLargeFile,
		time: Metric{"T6", "Local put of 2 GiB", "s", "ratio 0.5 to restic or 1.25 to the disk", ""},
		cpu:  Metric{"T6", "CPU time of that put", "s", "ratio 0.5 to restic", ""}}
	return []Benchmark{
		{Name: "small-files", Targets: []string{"T5"}, Description: "20,000 files of 4 KiB to a second peer",
			Pmesh: small.newPutMeasurement(2), Syncthing: small.newFolderMeasurement(startSyncthingFolders)},
		{Name: "small-files-local", Targets: []string{"T5"}, Description: "the same files into one peer",
			Pmesh: smallLocal.newPutMeasurement(1), Restic: smallLocal.measureRestic},
		{Name: "large-file", Targets: []string{"T6"}, Description: "2 GiB to a second peer",
			Pmesh: large.newPutMeasurement(2), Syncthing: large.newFolderMeasurement(startSyncthingFolders), Disk: large.newDiskMeasurement(2)},
		{Name: "large-file-local", Targets: []string{"T6"}, Description: "the same file into one peer",
			Pmesh: largeLocal.newPutMeasurement(1), Restic: largeLocal.measureRestic, Disk: largeLocal.newDiskMeasurement(1)},
		{Name: "insertion", Targets: []string{"T7"}, Description: "bytes sent after inserting 1 byte in 512 MiB",
			Pmesh: measureInsertion, Syncthing: measureSyncthingInsertion},
	}
}

func listManyFiles(t *Trial) []*inputFile { return listSmallFiles(t.ScaleCount(20_000, 1)) }

func listLargeFile(t *Trial) []*inputFile {
	return []*inputFile{{path: payloadName, size: int64(t.ScaleCount(2048, 1)) * mebibyte}}
}

// transferJob saves new files, which are in the page cache, with one of the programs.
type transferJob struct {
	listFiles func(*Trial) []*inputFile
	// cpu is optional.
	time, cpu Metric
}

func (j transferJob) stageFiles(ctx context.Context, t *Trial) ([]*inputFile, error) {
	files := j.listFiles(t)
	return files, writeRandomFiles(ctx, t.getStagingDirectory(), files)
}

// recordCost is measureCost, with the result recorded under the job's metrics.
func (j transferJob) recordCost(t *Trial, processIDs []int, job func() (time.Duration, error)) error {
	result, err := t.measureCost(processIDs, job)
	if err != nil {
		return err
	}
	t.RecordValue(j.time, result.seconds)
	// Only Linux reports the CPU time of a running process.
	if j.cpu != (Metric{}) && runtime.GOOS == "linux" {
		t.RecordValue(j.cpu, result.cpuSeconds)
	}
	return nil
}

// newPutMeasurement times "pmesh put" on the first of peerCount keepers until the files are complete on all.
func (j transferJob) newPutMeasurement(peerCount int) MeasureFunc {
	return func(ctx context.Context, t *Trial) error {
		files, err := j.stageFiles(ctx, t)
		if err != nil {
			return err
		}
		peers, err := t.StartKeepers(ctx, peerCount, 0)
		if err != nil {
			return err
		}
		err = j.recordCost(t, listProcessIDs(peers), func() (time.Duration, error) {
			t.StartProfiles(ctx, peers...)
			cpuTime, err := putPayload(ctx, peers[0], t.getStagingDirectory())
			for index := 1; index < peerCount && err == nil; index++ {
				err = waitForReplica(ctx, peers[0], peers[index])
			}
			return cpuTime, err
		})
		if err != nil {
			return err
		}
		return verifyRemoteFiles(ctx, peers[peerCount-1], files)
	}
}

// measureRestic times "restic backup" into a new repository, and checks a restored copy.
func (j transferJob) measureRestic(ctx context.Context, t *Trial) error {
	files, err := j.stageFiles(ctx, t)
	if err != nil {
		return err
	}
	runRestic := func(arguments ...string) (time.Duration, error) {
		command := exec.CommandContext(ctx, t.Binary, arguments...)
		command.Dir = t.getStagingDirectory()
		// The user's own RESTIC_ variables must not select a real repository.
		command.Env = []string{
			"RESTIC_REPOSITORY=" + filepath.Join(t.Directory, "repository"), "RESTIC_CACHE_DIR=" + filepath.Join(t.Directory, "cache"),
			"RESTIC_PASSWORD=benchmark",
		}
		return runCommand(command)
	}
	if _, err := runRestic("init"); err != nil {
		return err
	}
	if err := j.recordCost(t, nil, func() (time.Duration, error) { return runRestic("backup", "--quiet", payloadName) }); err != nil {
		return err
	}
	outputDirectory := filepath.Join(t.Directory, "restored")
	if _, err := runRestic("restore", "latest", "--target", outputDirectory); err != nil {
		return err
	}
	return verifyLocalFiles(ctx, outputDirectory, files)
}

// newDiskMeasurement times the durable, concurrent writing of copyCount copies of the job's first file.
func (j transferJob) newDiskMeasurement(copyCount int) MeasureFunc {
	return func(ctx context.Context, t *Trial) error {
		seconds, err := measureDiskWriters(ctx, t, copyCount, j.listFiles(t)[0].size)
		t.RecordValue(j.time, seconds)
		return err
	}
}
