package launcher

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// RunParallel calls run for each item, with a concurrency that suits this machine, and stops at the first error.
func RunParallel[Item any](ctx context.Context, items []Item, run func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(8, runtime.NumCPU()))
	for _, item := range items {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return run(ctx, item)
		})
	}
	return group.Wait()
}
