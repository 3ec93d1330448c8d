// Package pipeline runs jobs in parallel and consumes their results in submission order.
package pipeline

import (
	"context"

	"golang.org/x/sync/errgroup"
)

const (
	workerCount = 8
	// windowSize bounds the results that wait for the consumer, and so the memory in use.
	windowSize = 128
)

// Job computes one result on a worker goroutine.
type Job[Result any] func() (Result, error)

type task[Result any] struct {
	job    Job[Result]
	result Result
	err    error
	done   chan struct{}
}

// RunOrdered calls produce, runs the jobs that it submits in parallel, and passes their results to consume in
// order, on the calling goroutine. It returns the first error, and only after all of its goroutines have ended.
func RunOrdered[Result any](ctx context.Context, produce func(submit func(Job[Result]) error) error, consume func(Result) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ordered := make(chan *task[Result], windowSize)
	runnable := make(chan *task[Result], windowSize)
	var group errgroup.Group
	group.Go(func() error {
		defer close(ordered)
		defer close(runnable)
		return produce(func(job Job[Result]) error {
			next := &task[Result]{job: job, done: make(chan struct{})}
			select {
			case ordered <- next:
				runnable <- next
			case <-ctx.Done():
			}
			return ctx.Err()
		})
	})
	for range workerCount {
		group.Go(func() error {
			for next := range runnable {
				if next.err = ctx.Err(); next.err == nil {
					next.result, next.err = next.job()
				}
				close(next.done)
			}
			return nil
		})
	}
	if err := consumeResults(ordered, consume); err != nil {
		cancel()
		_ = group.Wait() // err precedes any error of produce.
		return err
	}
	return group.Wait()
}

func consumeResults[Result any](ordered <-chan *task[Result], consume func(Result) error) error {
	for next := range ordered {
		if <-next.done; next.err != nil {
			return next.err
		}
		if err := consume(next.result); err != nil {
			return err
		}
	}
	return nil
}
