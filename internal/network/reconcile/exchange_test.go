package reconcile

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestExchangeFindsExactDifference(t *testing.T) {
	sizes := []int{0, 0, 1, 2, 8, 9, 33, 128, 129, 700, 5000}
	runSeeds(t, 60, func(t *testing.T, shape keyShape, random *rand.Rand) {
		drawSize := func() int { return sizes[random.IntN(len(sizes))] }
		firstCount, secondCount := drawSize(), drawSize()
		keys := shape.generateKeys(random, firstCount+secondCount+drawSize())
		first, second, shared := keys[:firstCount], keys[firstCount:][:secondCount], keys[firstCount+secondCount:]
		run := exchangeRun{
			sets:    [2]*Set{shape.createSet(t, shared, first), shape.createSet(t, shared, second)},
			options: [2]Options{{FanOut: 2 << random.IntN(8)}, {FanOut: 2 << random.IntN(8)}},
		}.runToEnd(t)
		requireSameKeys(t, first, run.localOnly[0])
		requireSameKeys(t, second, run.localOnly[1])
	})
}

func TestExchangeCost(t *testing.T) {
	cases := []struct {
		name                                 string
		shared, initiatorOnly, responderOnly int
		maxMessageCount, maxByteCount        int
	}{
		{"both empty", 0, 0, 0, 2, 50},
		{"equal", 20000, 0, 0, 2, 50},
		{"equal and listed", 8, 0, 0, 2, 120},
		{"empty initiator", 0, 0, 4096, 2, 50},
		{"empty responder", 0, 4096, 0, 3, 50},
		{"listed initiator", 8, 0, 1000, 2, 120},
		{"small sets", 100, 5, 5, 4, 1000},
		{"one difference", 20000, 0, 1, 8, 800},
	}
	for _, shape := range listKeyShapes() {
		for _, test := range cases {
			t.Run(shape.name+"/"+test.name, func(t *testing.T) {
				t.Parallel()
				keys := shape.generateKeys(newRandom(1), test.initiatorOnly+test.shared+test.responderOnly)
				initiator, responder := keys[:test.initiatorOnly+test.shared], keys[test.initiatorOnly:]
				run := exchangeRun{sets: [2]*Set{shape.createSet(t, initiator), shape.createSet(t, responder)}}.runToEnd(t)
				if run.messageCount > test.maxMessageCount || run.byteCount > test.maxByteCount {
					t.Fatalf("expected at most %d messages and %d bytes, actual %d and %d",
						test.maxMessageCount, test.maxByteCount, run.messageCount, run.byteCount)
				}
			})
		}
	}
}

func TestLargeDifferenceKeepsOneFrameForEachLevel(t *testing.T) {
	t.Parallel()
	shape := getContentShape()
	keys := shape.generateKeys(newRandom(1), 300000)
	run := exchangeRun{sets: [2]*Set{shape.createSet(t, keys[:200000]), shape.createSet(t, keys[100000:])}}.runToEnd(t)
	requireSameKeys(t, keys[:100000], run.localOnly[0])
	requireSameKeys(t, keys[200000:], run.localOnly[1])
	if run.maxFrameCount > 4 {
		t.Fatalf("expected at most 4 frames, actual %d", run.maxFrameCount)
	}
}

func TestSetsGrowDuringExchange(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, shape keyShape, random *rand.Rand) {
		keys := shape.generateKeys(random, 20000)
		initialOnly := [2][][]byte{keys[:random.IntN(6000)], keys[6000:][:random.IntN(100)]}
		shared, later := keys[7000:10000], keys[10000:]
		sets := [2]*Set{shape.createSet(t, shared, initialOnly[0]), shape.createSet(t, shared, initialOnly[1])}
		run := exchangeRun{sets: sets, afterStep: func(side int, result Result) {
			insertKeys(t, sets[1-side], result.LocalOnly)
			for _, set := range sets {
				insertKeys(t, set, later[random.IntN(9000):][:random.IntN(1000)])
			}
		}}.runToEnd(t)
		for side, reported := range run.localOnly {
			requireSameKeys(t, slices.CompactFunc(sortKeys(reported), bytes.Equal), reported)
			requireSameKeys(t, initialOnly[side], subtractKeys(reported, later))
		}
	})
}

func subtractKeys(keys, excluded [][]byte) [][]byte {
	excluded = sortKeys(excluded)
	return slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		_, isFound := slices.BinarySearchFunc(excluded, key, bytes.Compare)
		return isFound
	})
}

func TestFilteredExchangeDescendsOnlyIntoNeededRanges(t *testing.T) {
	shape := getContentShape()
	keys := shape.generateKeys(newRandom(1), 50000)
	responder, needed := shape.createSet(t, keys), sortKeys(keys[len(keys)-10:])
	isRangeNeeded := func(lower, upper []byte) bool {
		index, _ := slices.BinarySearchFunc(needed, lower, bytes.Compare)
		return index < len(needed) && (upper == nil || bytes.Compare(needed[index], upper) < 0)
	}
	for _, sharedCount := range []int{0, 5, 1000, 25000} {
		run := exchangeRun{
			sets:    [2]*Set{shape.createSet(t, keys[:sharedCount]), responder},
			options: [2]Options{{IsRangeNeeded: isRangeNeeded}},
		}.runToEnd(t)
		requireSameKeys(t, nil, run.localOnly[0])
		requireSameKeys(t, nil, subtractKeys(needed, run.localOnly[1]))
		requireSameKeys(t, nil, subtractKeys(run.localOnly[1], keys[sharedCount:]))
		if actual := len(run.localOnly[1]); actual > len(needed)*maxListedKeys || run.byteCount > 4000 {
			t.Fatalf("%d shared keys: %d keys reported in %d bytes for %d needed", sharedCount, actual, run.byteCount, len(needed))
		}
	}
}
