package bench

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

func listRejoinBenchmarks() []Benchmark {
	return []Benchmark{{
		Name: "rejoin", Targets: []string{"T11"}, Description: "restart a peer that missed changes to 100 of 50,000 files",
		Pmesh: measureRejoin, Syncthing: measureSyncthingRejoin,
	}}
}

const rejoinChangeCount = 100

func listRejoinFiles(t *Trial) []*inputFile {
	return listSmallFiles(t.ScaleCount(50_000, rejoinChangeCount))
}

// rejoinSteps are the operations of one program on a sender and a receiver that hold the same files.
type rejoinSteps struct {
	stopReceiver func() error
	deleteIndex  func() error
	// changeFiles gives files new content on the sender.
	changeFiles func(files []*inputFile) error
	// rejoinMesh starts the receiver and waits until it has changedFiles.
	rejoinMesh  func(changedFiles []*inputFile) error
	verifyFiles func(files []*inputFile) error
}

func (s rejoinSteps) measureBothCases(t *Trial, files []*inputFile) error {
	if err := s.measureCase(t, files, false, Metric{"T11", "Rejoin with 100 of 50,000 files changed", "s", "1 s", ordinaryFilesNote}); err != nil {
		return err
	}
	return s.measureCase(t, files, true, Metric{"T11", "The same with the index deleted", "s", "10 s", ordinaryFilesNote})
}

func (s rejoinSteps) measureCase(t *Trial, files []*inputFile, deletesIndex bool, metric Metric) error {
	if err := s.stopReceiver(); err != nil {
		return err
	}
	if deletesIndex {
		if err := s.deleteIndex(); err != nil {
			return err
		}
	}
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	changedFiles := files[:rejoinChangeCount]
	for _, file := range changedFiles {
		file.size--
	}
	if err := s.changeFiles(changedFiles); err != nil {
		return err
	}
	result, err := t.measureCost(nil, func() (time.Duration, error) { return 0, s.rejoinMesh(changedFiles) })
	if err != nil {
		return err
	}
	t.RecordValue(metric, result.seconds)
	return s.verifyFiles(files)
}

func measureRejoin(ctx context.Context, t *Trial) error {
	peers, err := t.StartKeepers(ctx, 2, 0)
	if err != nil {
		return err
	}
	sender, receiver := peers[0], peers[1]
	steps := rejoinSteps{
		stopReceiver: receiver.Stop,
		deleteIndex:  func() error { return os.RemoveAll(filepath.Join(receiver.Directory, "index")) },
		changeFiles:  func(files []*inputFile) error { return putNewContent(ctx, t, sender, files) },
		rejoinMesh: func(changedFiles []*inputFile) error {
			if err := receiver.Start(ctx); err != nil {
				return err
			}
			if err := waitForReplica(ctx, sender, receiver); err != nil {
				return err
			}
			return verifyRemoteFiles(ctx, receiver, changedFiles)
		},
		verifyFiles: func(files []*inputFile) error { return verifyRemoteFiles(ctx, receiver, files) },
	}
	files := listRejoinFiles(t)
	if err := steps.changeFiles(files); err != nil {
		return err
	}
	if err := waitForReplica(ctx, sender, receiver); err != nil {
		return err
	}
	return steps.measureBothCases(t, files)
}

// putNewContent saves files with new random content on peer.
func putNewContent(ctx context.Context, t *Trial, peer *launcher.Peer, files []*inputFile) error {
	directory, err := os.MkdirTemp(t.Directory, "input-")
	if err != nil {
		return err
	}
	if err := writeRandomFiles(ctx, directory, files); err != nil {
		return err
	}
	_, err = putPayload(ctx, peer, directory)
	return err
}

func measureSyncthingRejoin(ctx context.Context, t *Trial) error {
	mesh, err := createSyncthing(ctx, t, 2)
	if err != nil {
		return err
	}
	files := listRejoinFiles(t)
	if err := writeRandomFiles(ctx, mesh.GetRoot(0), files); err != nil {
		return err
	}
	// A copy shortens the setup: Syncthing then only has to merge the two indexes.
	if err := os.CopyFS(mesh.GetRoot(1), os.DirFS(mesh.GetRoot(0))); err != nil {
		return err
	}
	if err := mesh.Start(ctx); err != nil {
		return err
	}
	return rejoinSteps{
		stopReceiver: func() error { return mesh.StopDevice(ctx, 1) },
		deleteIndex:  func() error { return mesh.DeleteIndex(1) },
		changeFiles: func(files []*inputFile) error {
			if err := writeRandomFiles(ctx, mesh.GetRoot(0), files); err != nil {
				return err
			}
			return mesh.ReportChange(ctx, 0, payloadName)
		},
		rejoinMesh: func(changedFiles []*inputFile) error {
			if err := mesh.StartDevice(1); err != nil {
				return err
			}
			return waitForSizes(ctx, mesh.GetRoot(1), changedFiles)
		},
		verifyFiles: func(files []*inputFile) error {
			if err := mesh.WaitUntilIdle(ctx); err != nil {
				return err
			}
			return verifyLocalFiles(ctx, mesh.GetRoot(1), files)
		},
	}.measureBothCases(t, files)
}
