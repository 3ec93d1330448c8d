package bloom

import (
	"math/rand/v2"
	"testing"
)

func TestFullFilterHasEveryKeyAndFewFalsePositives(t *testing.T) {
	const wordCount, probeCount = 1000, 10_000
	filter, random, replayed := make(Filter, wordCount), rand.NewPCG(1, 0), rand.NewPCG(1, 0)
	for range wordCount * MaxKeysPerWord {
		filter.Add(random.Uint64())
	}
	for range wordCount * MaxKeysPerWord {
		if hash := replayed.Uint64(); !filter.MayContain(hash) || filter.Add(hash) {
			t.Fatalf("expected the filter to contain %#x", hash)
		}
	}
	passedCount := 0
	for range probeCount {
		if filter.MayContain(random.Uint64()) {
			passedCount++
		}
	}
	if passedCount > probeCount/7 {
		t.Fatalf("expected at most %d false positives, actual %d", probeCount/7, passedCount)
	}
}
