package reconcile

import (
	"context"
	"errors"
	"testing"
)

func TestCanceledRefreshLosesNoChange(t *testing.T) {
	shape, random := getContentShape(), newRandom(1)
	set := shape.createSet(t, shape.generateKeys(random, 1000))
	requireReferenceSummary(t, set)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// The first refresh is an update, and the second a rebuild.
	for _, keyCount := range []int{100, minRebuildChanges} {
		insertKeys(t, set, shape.generateKeys(random, keyCount))
		if err := set.Refresh(ctx); !errors.Is(err, context.Canceled) || set.CountStaleKeys() != int64(keyCount) {
			t.Fatalf("expected a canceled refresh and %d stale keys, actual %v and %d", keyCount, err, set.CountStaleKeys())
		}
		requireReferenceSummary(t, set)
	}
}
