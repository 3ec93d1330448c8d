package bench

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const (
	// tinyChunkSize makes 70 million chunks fit on one disk. The index does not depend on the chunk size.
	tinyChunkSize = 64
	// maxFileChunkCount is that of a 100 GB file with the default chunk size.
	maxFileChunkCount  = 50_000
	maxStepChunkCount  = 1_000_000
	concurrentPutCount = 4
	sampledFileCount   = 8
)

// chunkGrowth writes random files through the API of the sender.
type chunkGrowth struct {
	*growingPair
	// smallFile is the first file. Reading it shows that a peer serves.
	smallFile *inputFile

	mutex sync.Mutex
	// files holds the acknowledged files.
	files []*inputFile
}

// chunkCounts holds the ascending sizes at which a project is measured.
type chunkCounts []int

func (counts chunkCounts) measureGrowth(ctx context.Context, t *Trial) error {
	pair, err := startGrowingPair(ctx, t, tinyChunkSize)
	if err != nil {
		return err
	}
	g := &chunkGrowth{growingPair: pair}
	if err := g.putAndReplicate(ctx, smallFileSize/tinyChunkSize); err != nil {
		return err
	}
	g.smallFile = g.files[0]
	for _, nominalCount := range counts {
		chunkCount := t.ScaleCount(nominalCount, nominalCount/10_000)
		grow := func(ctx context.Context) error { return g.growProject(ctx, chunkCount) }
		if err := g.measureSize(ctx, chunkCount, "chunks", grow, g.measureExchanges, g.measureRestarts, g.verifyStores); err != nil {
			return err
		}
	}
	return nil
}

// growProject adds chunks in steps until the project has chunkCount, and records the rates of the last steps.
func (g *chunkGrowth) growProject(ctx context.Context, chunkCount int) error {
	status, err := g.sender.Client().GetStatus(ctx)
	if err != nil {
		return err
	}
	stepSize := min(chunkCount/10, maxStepChunkCount)
	const fillStepCount = 5
	// The extra step outweighs the tree nodes, which the blob count includes.
	for remaining := chunkCount - int(status.BlobCount) - (2*repeatCount-1)*stepSize; remaining > 0; remaining -= fillStepCount * stepSize {
		rate, err := g.measureRate(ctx, g.receiver, func() error { return g.putAndReplicate(ctx, min(remaining, fillStepCount*stepSize)) })
		if err != nil {
			return err
		}
		g.options.Cluster.Logger.Info("filling", "remaining_count", max(0, remaining-fillStepCount*stepSize),
			"blobs_per_second", int(rate.blobsPerSecond), "cpu_us_per_blob", int(rate.cpuMicrosecondsPerBlob))
	}
	for range repeatCount {
		rate, err := g.measureRate(ctx, g.receiver, func() error { return g.putAndReplicate(ctx, stepSize) })
		if err != nil {
			return err
		}
		g.recordRate("put and replicated at once", rate)
	}
	for range repeatCount {
		if err := g.measureSeparateRates(ctx, stepSize); err != nil {
			return err
		}
	}
	return nil
}

func (g *chunkGrowth) measureSeparateRates(ctx context.Context, chunkCount int) error {
	if err := setPaused(ctx, g.receiver, true); err != nil {
		return err
	}
	rate, err := g.measureRate(ctx, g.sender, func() error { return g.putChunks(ctx, chunkCount) })
	if err != nil {
		return err
	}
	g.recordRate("local ingest", rate)
	rate, err = g.measureRate(ctx, g.receiver, func() error {
		if err := setPaused(ctx, g.receiver, false); err != nil {
			return err
		}
		return g.waitForReceiver(ctx)
	})
	g.recordRate("ingest by replication", rate)
	return err
}

// ingestRate is the speed of one step. The CPU time is that of both peers.
type ingestRate struct{ blobsPerSecond, cpuMicrosecondsPerBlob float64 }

func (g *chunkGrowth) recordRate(name string, rate ingestRate) {
	g.recordFigure(Metric{Target: "T9", Name: name, Unit: "blobs/s", Goal: "20,000/s"}, rate.blobsPerSecond)
	g.recordFigure(Metric{Target: "T9", Name: name + ", CPU", Unit: "µs/blob"}, rate.cpuMicrosecondsPerBlob)
}

// measureRate counts the blobs that peer stores during job.
func (g *chunkGrowth) measureRate(ctx context.Context, peer *launcher.Peer, job func() error) (ingestRate, error) {
	before, beforeErr := peer.Client().GetStatus(ctx)
	cpuBefore, cpuBeforeErr := sumCPUSeconds(listProcessIDs(g.peers))
	start := time.Now()
	err := job()
	elapsed := time.Since(start)
	cpuAfter, cpuAfterErr := sumCPUSeconds(listProcessIDs(g.peers))
	after, afterErr := peer.Client().GetStatus(ctx)
	blobCount := float64(max(1, after.BlobCount-before.BlobCount))
	return ingestRate{blobCount / elapsed.Seconds(), (cpuAfter - cpuBefore) * 1e6 / blobCount}, errors.Join(err, beforeErr, afterErr, cpuBeforeErr, cpuAfterErr)
}

func (g *chunkGrowth) putAndReplicate(ctx context.Context, chunkCount int) error {
	if err := g.putChunks(ctx, chunkCount); err != nil {
		return err
	}
	return g.waitForReceiver(ctx)
}

// putChunks saves random files with about chunkCount chunks in all.
func (g *chunkGrowth) putChunks(ctx context.Context, chunkCount int) error {
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(concurrentPutCount)
	for ; chunkCount > 0; chunkCount -= maxFileChunkCount {
		file := &inputFile{path: "footage/" + cryptorand.Text(), size: int64(min(chunkCount, maxFileChunkCount)) * tinyChunkSize}
		puts.Go(func() error { return g.putFile(ctx, file) })
	}
	return puts.Wait()
}

func (g *chunkGrowth) putFile(ctx context.Context, file *inputFile) error {
	hash := sha256.New()
	content := io.TeeReader(io.LimitReader(cryptorand.Reader, file.size), hash)
	if _, err := g.sender.Client().PutFile(ctx, projectName+"/"+file.path, content, client.PutOptions{}); err != nil {
		return err
	}
	file.digest = digest(hash.Sum(nil))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.files = append(g.files, file)
	return nil
}

// waitForReceiver waits until the receiver lists all files and has nothing left to fetch. Unlike
// waitForReplica it asks for no fingerprint, which would refresh the cached ones.
func (g *chunkGrowth) waitForReceiver(ctx context.Context) error {
	unlisted := g.files[max(0, len(g.files)-maxStepChunkCount/maxFileChunkCount):]
	return launcher.WaitUntil(ctx, func() error {
		for ; len(unlisted) > 0; unlisted = unlisted[1:] {
			if _, err := g.receiver.Client().GetEntry(ctx, projectName+"/"+unlisted[0].path, client.ListOptions{}); err != nil {
				return err
			}
		}
		pending, err := g.receiver.Client().ListPending(ctx)
		if len(pending) > 0 {
			return fmt.Errorf("%s is %s", g.receiver.Name, pending[0].Reason)
		}
		return err
	})
}

func (g *chunkGrowth) measureRestarts(ctx context.Context) error {
	var lastFiles []*inputFile
	err := g.measureCrashes(ctx, func(ctx context.Context) error { return g.putChunks(ctx, g.ScaleCount(maxStepChunkCount, 100)) },
		func(ctx context.Context, peer *launcher.Peer) error {
			lastFiles = append(lastFiles, g.files[len(g.files)-1])
			return verifyRemoteFiles(ctx, peer, []*inputFile{g.smallFile})
		})
	if err != nil {
		return err
	}
	return errors.Join(verifyRemoteFiles(ctx, g.sender, lastFiles), verifyRemoteFiles(ctx, g.receiver, lastFiles))
}

// verifyStores runs "pmesh verify --against" on both peers, and reads a sample of the files from both.
func (g *chunkGrowth) verifyStores(ctx context.Context) error {
	project, err := g.receiver.Client().GetProject(ctx, projectName)
	if err != nil {
		return err
	}
	g.recordFigure(Metric{Target: "T9", Name: "chunks and tree nodes after the measurements"}, float64(project.ContentCount))
	start := time.Now()
	err = launcher.RunParallel(ctx, g.peers, func(ctx context.Context, peer *launcher.Peer) error {
		_, err := peer.RunCommand(ctx, "verify", "--against", g.peers[1-peer.Index].Name)
		return err
	})
	g.recordFigure(Metric{Target: "T8", Name: "verify --against, which hashes every blob", Unit: "s"}, time.Since(start).Seconds())
	sample := slices.Clone(g.files)
	rand.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	sample = sample[:min(len(sample), sampledFileCount)]
	return errors.Join(err, verifyRemoteFiles(ctx, g.sender, sample), verifyRemoteFiles(ctx, g.receiver, sample))
}
