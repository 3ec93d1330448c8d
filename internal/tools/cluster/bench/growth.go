package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// repeatCount is the number of measurements of each figure in one trial of a benchmark whose setup takes minutes.
const repeatCount = 3

func listGrowthBenchmarks() []Benchmark {
	return []Benchmark{
		{Name: "chunk-growth", Targets: []string{"T8", "T9"}, Description: "two peers with 1 and 10 million 64-byte chunks", Pmesh: chunkCounts{1_000_000, 10_000_000}.measureGrowth},
		{Name: "chunk-growth-70m", Targets: []string{"T8", "T9"}, Description: "the same with 70 million (36 GB of disk)", Pmesh: chunkCounts{70_000_000}.measureGrowth},
		{Name: "claim-growth", Targets: []string{"T8", "T9"}, Description: "two peers with 0.1, 1 and 10 million claims", Pmesh: measureClaimGrowth},
	}
}

// differenceCase is one column of T8.
type differenceCase struct {
	count              int
	byteGoal, timeGoal string
}

func listDifferenceCases(t *Trial) []differenceCase {
	return []differenceCase{{0, "150 B", ""}, {100, "85 kB", "100 ms"}, {t.ScaleCount(5_000, 100) * 2, "5,500 kB", ""}}
}

// growingPair is two peers with one project, which is measured at increasing sizes.
type growingPair struct {
	*Trial
	peers            []*launcher.Peer
	sender, receiver *launcher.Peer
	// sizeLabel starts the name of each metric.
	sizeLabel string
	// peakRSSBytes covers all processes of each peer so far, by Peer.Index.
	peakRSSBytes [2]int64
}

func startGrowingPair(ctx context.Context, t *Trial, chunkSize int64) (*growingPair, error) {
	peers, err := t.StartKeepers(ctx, 2, chunkSize)
	if err != nil {
		return nil, err
	}
	return &growingPair{Trial: t, peers: peers, sender: peers[0], receiver: peers[1]}, nil
}

// measureSize runs steps, the first of which grows the project to itemCount items, and records the peak memory.
func (p *growingPair) measureSize(ctx context.Context, itemCount int, itemName string, steps ...func(context.Context) error) error {
	p.sizeLabel = humanize.Comma(int64(itemCount)) + " " + itemName
	for _, step := range steps {
		if err := errors.Join(step(ctx), p.updatePeakRSS()); err != nil {
			return fmt.Errorf("%s: %w", p.sizeLabel, err)
		}
	}
	for _, peer := range p.peers {
		p.recordFigure(Metric{Target: "T9", Name: "peak RSS of the " + p.getRole(peer), Unit: "MiB", Goal: "512 MiB"}, float64(p.peakRSSBytes[peer.Index])/mebibyte)
	}
	return nil
}

func (p *growingPair) getRole(peer *launcher.Peer) string {
	if peer == p.sender {
		return "sender"
	}
	return "receiver"
}

func (p *growingPair) recordFigure(metric Metric, value float64) {
	metric.Name = p.sizeLabel + ": " + metric.Name
	p.RecordValue(metric, value)
}

func (p *growingPair) recordExchange(name string, goals differenceCase, byteCount int64, elapsed time.Duration) {
	p.recordFigure(Metric{Target: "T8", Name: name + ", bytes", Unit: "kB", Goal: goals.byteGoal}, float64(byteCount)/1e3)
	p.recordFigure(Metric{Target: "T8", Name: name + ", time", Unit: "ms", Goal: goals.timeGoal}, elapsed.Seconds()*1e3)
}

// updatePeakRSS must precede the end of a process, which takes its high-water mark with it.
func (p *growingPair) updatePeakRSS() error {
	for _, peer := range p.peers {
		usage, err := launcher.ReadProcessUsage(peer.ProcessID(), false)
		if err != nil {
			return err
		}
		p.peakRSSBytes[peer.Index] = max(p.peakRSSBytes[peer.Index], usage.MaxRSSBytes)
	}
	return nil
}

// measureCrashes kills each peer repeatCount times while write runs in a loop, and times its restart
// until read returns. write must fail once its context has ended.
func (p *growingPair) measureCrashes(ctx context.Context, write func(context.Context) error, read func(context.Context, *launcher.Peer) error) error {
	for round := range repeatCount * len(p.peers) {
		peer := p.peers[round%len(p.peers)]
		if err := p.killDuringWrites(ctx, peer, write); err != nil {
			return err
		}
		start := time.Now()
		if err := peer.Start(ctx); err != nil {
			return err
		}
		if err := read(ctx, peer); err != nil {
			return err
		}
		p.recordFigure(Metric{Target: "T9", Name: "first read after SIGKILL of the " + p.getRole(peer), Unit: "s", Goal: "2 s"}, time.Since(start).Seconds())
		if err := launcher.WaitForProject(ctx, projectName, p.peers...); err != nil {
			return err
		}
	}
	return nil
}

func (p *growingPair) killDuringWrites(ctx context.Context, peer *launcher.Peer, write func(context.Context) error) error {
	writeCtx, cancel := context.WithCancelCause(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		var err error
		for err == nil {
			err = write(writeCtx)
		}
		cancel(err)
	}()
	delay := time.Duration(p.ScaleCount(2000+rand.IntN(1000), 20)) * time.Millisecond
	err := errors.Join(timing.Sleep(writeCtx, delay), p.updatePeakRSS())
	peer.Kill()
	cancel(nil)
	<-stopped
	return err
}
