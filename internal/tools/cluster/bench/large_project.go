package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const (
	largeProjectName     = "archive"
	filesPerSubdirectory = 1000
	parallelEditInterval = 100 * time.Millisecond
)

func listLargeProjectBenchmarks() []Benchmark {
	return []Benchmark{{
		Name: "large-project", Targets: []string{"T41"}, Pmesh: measureLargeProject,
		Description: "A device follows a million files, returns after a fifth were overwritten, and receives the delete of 70%",
	}}
}

// largeProject has its files below "kept" and, 70% of them, below "deleted".
type largeProject struct {
	*Trial
	author, follower *launcher.Peer
	fileCount        int
}

func (p *largeProject) generateFile(index, version int) (path, content string) {
	top := "deleted"
	if index < p.fileCount*3/10 {
		top = "kept"
	}
	return fmt.Sprintf("%s/%04d/%07d", top, index/filesPerSubdirectory, index), fmt.Sprintf("%050d%050d", version, index)
}

func (p *largeProject) putFiles(ctx context.Context, count, version int) error {
	return putGeneratedTree(ctx, p.author, largeProjectName, count, func(index int) (string, string) { return p.generateFile(index, version) })
}

func measureLargeProject(ctx context.Context, t *Trial) error {
	peers, err := t.StartKeepers(ctx, 2, 0)
	if err != nil {
		return err
	}
	p := &largeProject{Trial: t, author: peers[0], follower: peers[1], fileCount: t.ScaleCount(1_000_000, 10)}
	if err := errors.Join(launcher.CreateProject(ctx, largeProjectName, p.author), p.putFiles(ctx, p.fileCount, 0)); err != nil {
		return err
	}
	if err := p.measureStep(ctx, "A new follower has caught up", "", p.followAndRead); err != nil {
		return err
	}
	if err := errors.Join(setPaused(ctx, p.follower, true), p.putFiles(ctx, p.fileCount/5, 1)); err != nil {
		return err
	}
	if err := p.measureStep(ctx, "It returns after a fifth were overwritten", "10 s", p.resumeFollower); err != nil {
		return err
	}
	if err := p.measureStep(ctx, "70% are deleted on both", "", func(ctx context.Context) error {
		_, err := p.author.Client().Delete(ctx, largeProjectName+"/deleted", client.DeleteOptions{Recursive: true})
		return err
	}); err != nil {
		return err
	}
	var peakBytes int64
	for _, peer := range peers {
		usage, err := launcher.ReadProcessUsage(peer.ProcessID(), false)
		if peakBytes = max(peakBytes, usage.MaxRSSBytes); err != nil {
			return err
		}
	}
	t.RecordValue(Metric{"T41", "Peak RSS of either peer", "MiB", "512 MiB", ""}, float64(peakBytes)/mebibyte)
	return p.readFile(ctx, 0, 1)
}

func (p *largeProject) resumeFollower(ctx context.Context) error {
	if err := setPaused(ctx, p.follower, false); err != nil {
		return err
	}
	return launcher.WaitForProject(ctx, projectName, p.author, p.follower)
}

func (p *largeProject) followAndRead(ctx context.Context) error {
	start := time.Now()
	if _, err := p.follower.Client().Subscribe(ctx, apitype.SubscriptionRequest{Projects: []string{largeProjectName}, Mode: apitype.ModeFollow}); err != nil {
		return err
	}
	listing, err := p.follower.Client().GetEntry(ctx, largeProjectName+"/deleted", client.ListOptions{})
	if errors.Is(err, apitype.CodeCatchingUp) {
		listing, err = p.follower.Client().GetEntry(ctx, largeProjectName+"/deleted", client.ListOptions{Wait: time.Hour})
	}
	if expected := (p.fileCount-1)/filesPerSubdirectory - p.fileCount*3/10/filesPerSubdirectory + 1; err != nil || len(listing.Entries) != min(expected, 1000) {
		return errors.Join(err, fmt.Errorf("the first listing has %d entries, expected %d", len(listing.Entries), expected))
	}
	p.RecordValue(Metric{"T41", "A new follower of a million files: its first listing", "s", "1 s", ""}, time.Since(start).Seconds())
	if err := p.readFile(ctx, p.fileCount-1, 0); err != nil {
		return err
	}
	p.RecordValue(Metric{"T41", "That and its first file", "s", "1 s", ""}, time.Since(start).Seconds())
	if err := timing.Sleep(ctx, time.Duration(p.ScaleCount(5, 0))*time.Second); err != nil {
		return err
	}
	start = time.Now()
	err = p.readFile(ctx, p.fileCount*9/10, 0)
	p.RecordValue(Metric{"T41", "Another file, 5 s later", "s", "1 s", ""}, time.Since(start).Seconds())
	return err
}

func (p *largeProject) readFile(ctx context.Context, index, version int) error {
	path, expected := p.generateFile(index, version)
	actual, err := p.follower.Client().ReadFile(ctx, largeProjectName+"/"+path, client.ReadOptions{Wait: time.Hour})
	if err == nil && string(actual) != expected {
		err = fmt.Errorf("file %s is %q, expected %q", path, actual, expected)
	}
	return err
}

// measureStep times start and the follower's catching up with it, and the edits of another project meanwhile.
func (p *largeProject) measureStep(ctx context.Context, name, goal string, start func(context.Context) error) error {
	startTime, isDone := time.Now(), make(chan struct{})
	var editDurations []time.Duration
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for {
			duration, err := p.measureEdit(ctx)
			if editDurations = append(editDurations, duration); err != nil {
				return err
			}
			select {
			case <-isDone:
				return nil
			case <-time.After(parallelEditInterval):
			}
		}
	})
	tasks.Go(func() error {
		defer close(isDone)
		p.StartProfiles(ctx, p.author, p.follower)
		if err := start(ctx); err != nil {
			return err
		}
		err := launcher.WaitForProject(ctx, largeProjectName, p.author, p.follower)
		p.RecordValue(Metric{"T41", name, "s", goal, ""}, time.Since(startTime).Seconds())
		return errors.Join(err, p.profiles.Wait())
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	slices.Sort(editDurations)
	for _, percentile := range []int{50, 99} {
		metric := Metric{"T41", fmt.Sprintf("%s: edits in another project, p%d", name, percentile), "ms", "100 ms", ""}
		p.RecordValue(metric, editDurations[len(editDurations)*percentile/100].Seconds()*1000)
	}
	return nil
}

// measureEdit returns the time from the start of a save on the author until the follower reads it.
func (p *largeProject) measureEdit(ctx context.Context) (time.Duration, error) {
	const path = projectName + "/note"
	start := time.Now()
	expected := fmt.Sprintf("%01000d", start.UnixNano())
	if _, err := p.author.Client().PutFile(ctx, path, strings.NewReader(expected), client.PutOptions{}); err != nil {
		return 0, err
	}
	err := pollUntil(ctx, func() (bool, error) {
		actual, _ := p.follower.Client().ReadFile(ctx, path, client.ReadOptions{}) // The first version may not have arrived.
		return string(actual) == expected, nil
	})
	return time.Since(start), err
}
