package runner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// acknowledgmentTimeout is how long a confirmation waits for the response of its write, which an event can overtake.
const acknowledgmentTimeout = 2 * time.Second

// acknowledgedWrites holds the first saved mutation of each claim. It is safe for concurrent use.
type acknowledgedWrites struct {
	mutex   sync.Mutex
	byClaim map[string]*history.Request
}

func (a *acknowledgedWrites) addWrite(write *history.Request) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byClaim == nil {
		a.byClaim = map[string]*history.Request{}
	}
	a.byClaim[write.Claim] = cmp.Or(a.byClaim[write.Claim], write)
}

// waitForWrite returns the mutation of claim, or nil after acknowledgmentTimeout.
func (a *acknowledgedWrites) waitForWrite(ctx context.Context, claim string) (write *history.Request) {
	const pollInterval = 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, acknowledgmentTimeout)
	defer cancel()
	_ = timing.PollUntil(ctx, pollInterval, pollInterval, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		write = a.byClaim[claim]
		return write != nil
	})
	return write
}

func (a *acknowledgedWrites) listWrites(phase history.Phase) []*history.Request {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(a.byClaim)), func(write *history.Request) bool { return write.Phase != phase })
}
