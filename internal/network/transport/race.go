package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

type attempt[Result any] = func(context.Context) (Result, error)

// errSkipped is the result of an attempt that did not apply. It is left out of a race's error.
var errSkipped = errors.New("no path is available")

// raceAttempts runs attempts concurrently, and returns the first success after it has canceled
// and waited for the others. If all fail, the error lists their errors in order.
func raceAttempts[Result any](ctx context.Context, attempts ...attempt[Result]) (winner Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstSuccess sync.Once
	var running sync.WaitGroup
	failures := make([]error, len(attempts))
	for index, run := range attempts {
		running.Go(func() {
			result, err := run(ctx)
			if failures[index] = err; err == nil {
				firstSuccess.Do(func() { winner = result })
				cancel()
			}
		})
	}
	running.Wait()
	err = errSkipped
	for _, failure := range failures {
		switch {
		case failure == nil:
			return winner, nil
		case errors.Is(err, errSkipped):
			err = failure
		case !errors.Is(failure, errSkipped) && !errors.Is(err, failure):
			err = fmt.Errorf("%w; %w", err, failure)
		}
	}
	return winner, err
}
