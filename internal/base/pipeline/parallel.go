package pipeline

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// ProcessInParallel splits items among at most partCount goroutines. With one worker it starts none.
func ProcessInParallel[T any](items []T, partCount int, process func(part []T) error) error {
	if len(items) == 0 {
		return nil
	}
	if partCount > 1 {
		partCount = min(partCount, runtime.GOMAXPROCS(0), workerCount)
	}
	if partCount <= 1 {
		return process(items)
	}
	var workers errgroup.Group
	for part := range slices.Chunk(items, (len(items)+partCount-1)/partCount) {
		workers.Go(func() error { return process(part) })
	}
	return workers.Wait()
}
