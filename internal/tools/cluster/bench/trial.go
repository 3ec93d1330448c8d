package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
)

const (
	// projectName is the project that StartKeepers creates.
	projectName = "bench"
	// pollInterval is the resolution of the times that end with a polled condition.
	pollInterval   = time.Millisecond
	profileSeconds = 10
)

// Trial is one run of one benchmark with one program.
type Trial struct {
	// Binary is the path of the program.
	Binary string
	// Directory is empty at the start and removed at the end.
	Directory string
	// Round counts from 1.
	Round int

	benchmark, program string
	options            Options
	// lab is the network of the trial's processes, or nil for loopback.
	lab      *netlab.Network
	samples  []sample
	closers  []io.Closer
	profiles errgroup.Group
}

type sample struct {
	metric Metric
	value  float64
}

// RecordValue adds value to the results, unless the trial fails.
func (t *Trial) RecordValue(metric Metric, value float64) {
	t.options.Cluster.Logger.Info("measured", "program", t.program, "metric", metric.Name, "value", formatNumber(value)+" "+metric.Unit)
	t.samples = append(t.samples, sample{metric, value})
}

// ScaleCount returns nominal multiplied by Options.Scale, and at least minimum.
func (t *Trial) ScaleCount(nominal, minimum int) int {
	return max(minimum, int(math.Round(float64(nominal)*t.options.Scale)))
}

// StartKeepers starts peerCount peers that keep the project projectName until the trial ends.
// A chunkSize of 0 selects the product's default.
func (t *Trial) StartKeepers(ctx context.Context, peerCount int, chunkSize int64) ([]*launcher.Peer, error) {
	peers, err := t.startPeers(ctx, peerCount, chunkSize)
	if err != nil {
		return nil, err
	}
	return peers, launcher.CreateProject(ctx, projectName, peers...)
}

func (t *Trial) startPeers(ctx context.Context, peerCount int, chunkSize int64) ([]*launcher.Peer, error) {
	cluster, err := t.startCluster(ctx, peerCount, chunkSize)
	if err != nil {
		return nil, err
	}
	return cluster.Peers(), nil
}

func (t *Trial) startCluster(ctx context.Context, peerCount int, chunkSize int64) (*launcher.Cluster, error) {
	options := t.options.Cluster
	options.Binary, options.Directory, options.Logger = t.Binary, filepath.Join(t.Directory, "peers"), nil
	options.Peers, options.ChunkSize = launcher.NewPeerSpecs(peerCount), chunkSize
	if t.lab != nil {
		options.Network = t.lab
	}
	cluster, err := launcher.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	t.closers = append(t.closers, cluster)
	return cluster, nil
}

// StartProfiles profiles peers for profileSeconds if Options.ProfileDirectory is set. They must keep running that
// long. measureCost waits for the profiles, which keeps the checking of the result out of them.
func (t *Trial) StartProfiles(ctx context.Context, peers ...*launcher.Peer) {
	if t.options.ProfileDirectory == "" {
		return
	}
	for _, peer := range peers {
		t.profiles.Go(func() error {
			data, err := peer.GetRoute(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%d", profileSeconds))
			if err != nil {
				return err
			}
			return os.WriteFile(t.formatProfilePath(peer.Name), data, 0o644)
		})
	}
}

func (t *Trial) formatProfilePath(subject string) string {
	name := fmt.Sprintf("%s-%s-%d-%s.pprof", t.benchmark, strings.ReplaceAll(t.program, " ", ""), t.Round, subject)
	return filepath.Join(t.options.ProfileDirectory, name)
}

// pollUntil calls check every pollInterval until it returns true or an error.
func pollUntil(ctx context.Context, check func() (bool, error)) error {
	var checkErr error
	timeoutErr := timing.PollUntil(ctx, pollInterval, pollInterval, func() (isDone bool) {
		isDone, checkErr = check()
		return isDone || checkErr != nil
	})
	return cmp.Or(checkErr, timeoutErr)
}

// cost is the wall time and the CPU time of a job.
type cost struct{ seconds, cpuSeconds float64 }

// measureCost flushes the page cache's dirty data and runs job. The CPU time is that of the running
// processes processIDs plus what job returns for the processes that it started.
func (t *Trial) measureCost(processIDs []int, job func() (time.Duration, error)) (cost, error) {
	if err := t.flushFileSystem(); err != nil {
		return cost{}, err
	}
	cpuBefore, beforeErr := sumCPUSeconds(processIDs)
	start := time.Now()
	childCPU, err := job()
	elapsed := time.Since(start)
	cpuAfter, afterErr := sumCPUSeconds(processIDs)
	return cost{elapsed.Seconds(), cpuAfter - cpuBefore + childCPU.Seconds()}, errors.Join(err, beforeErr, afterErr, t.profiles.Wait())
}

func sumCPUSeconds(processIDs []int) (total float64, err error) {
	for _, processID := range processIDs {
		usage, err := launcher.ReadProcessUsage(processID, false)
		if err != nil {
			return 0, err
		}
		total += usage.CPUSeconds
	}
	return total, nil
}
