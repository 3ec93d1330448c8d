package reconcile

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// framingSize is what the caller is assumed to add to each message.
const framingSize = 12

// benchmarkPair is two sets in indexes that are configured as in a peer.
type benchmarkPair struct {
	sets   [2]*Set
	random *rand.Rand
	// generateNewKey draws a key that differs or arrives after the sets were filled.
	generateNewKey func(*rand.Rand) []byte
	// Before each exchange, exchangeCount is incremented and both sets get newSharedCount new keys.
	exchangeCount, newSharedCount int
}

func openDiskSet(b *testing.B, shape keyShape) *Set {
	blobs, err := store.Open(store.Options{Directory: b.TempDir()})
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { testutil.RequireNoError(b, blobs.Close()) })
	return shape.openSet(blobs.Index())
}

func getBenchmarkKeyCount(b *testing.B) int {
	count, err := strconv.Atoi(cmp.Or(os.Getenv("PMESH_BENCH_KEYS"), "1000000"))
	testutil.RequireNoError(b, err)
	return count
}

// createPair fills two sets with the same keys. generateAt returns a key at a position between 0 and 1
// of the key distribution.
func createPair(b *testing.B, shape keyShape, generateAt func(*rand.Rand, float64) []byte) *benchmarkPair {
	pair := &benchmarkPair{random: newRandom(2), generateNewKey: shape.generateKey}
	var group sync.WaitGroup
	for side := range pair.sets {
		pair.sets[side] = openDiskSet(b, shape)
		group.Go(func() { fillSet(b, pair.sets[side], getBenchmarkKeyCount(b), generateAt) })
	}
	group.Wait()
	pair.refreshSets(b)
	return pair
}

// fillSet inserts about 95% of the keys in ascending order, which is quick, and the rest in random
// order, which populates the upper levels of the LSM tree.
func fillSet(b *testing.B, set *Set, keyCount int, generateAt func(*rand.Rand, float64) []byte) {
	random, position := newRandom(1), 0.0
	for remaining := keyCount; remaining > 0; remaining -= 1000 {
		keys := make([][]byte, min(remaining, 1000))
		for index := range keys {
			if position += random.ExpFloat64() / (0.95 * float64(keyCount)); position < 1 {
				keys[index] = generateAt(random, position)
			} else {
				keys[index] = generateAt(random, random.Float64())
			}
		}
		insertKeys(b, set, keys)
	}
}

func (p *benchmarkPair) refreshSets(b *testing.B) {
	for _, set := range p.sets {
		_, err := set.Summarize()
		testutil.RequireNoError(b, err)
	}
}

// measureExchange times exchanges in which each side has the given number of new keys. The reported
// bytes include framing and a ref for each reported key.
func (p *benchmarkPair) measureExchange(b *testing.B, counts [2]int, fanOut int, isCached bool) {
	var byteCount, messageCount int
	for b.Loop() {
		b.StopTimer()
		p.exchangeCount++
		shape := keyShape{generateKey: p.generateNewKey}
		shared := shape.generateKeys(p.random, p.newSharedCount)
		var expected [2][][]byte
		for side, set := range p.sets {
			expected[side] = shape.generateKeys(p.random, counts[side])
			insertInBatches(b, set, slices.Concat(shared, expected[side]))
		}
		if isCached {
			p.refreshSets(b)
		}
		b.StartTimer()
		run := exchangeRun{sets: p.sets, options: [2]Options{{FanOut: fanOut}, {FanOut: fanOut}}}.runToEnd(b)
		b.StopTimer()
		for side, actual := range run.localOnly {
			requireSameKeys(b, expected[side], actual)
			insertInBatches(b, p.sets[1-side], actual)
		}
		p.refreshSets(b)
		byteCount += run.byteCount + framingSize*run.messageCount + blob.RefSize*(counts[0]+counts[1])
		messageCount += run.messageCount
		b.StartTimer()
	}
	b.ReportMetric(float64(byteCount)/float64(b.N), "bytes/op")
	b.ReportMetric(float64(messageCount)/float64(b.N), "messages/op")
}

func insertInBatches(b *testing.B, set *Set, keys [][]byte) {
	for chunk := range slices.Chunk(keys, 1000) {
		insertKeys(b, set, chunk)
	}
}

func (p *benchmarkPair) measureFanOuts(b *testing.B) {
	b.Run("differences=0", func(b *testing.B) { p.measureExchange(b, [2]int{}, DefaultFanOut, true) })
	for _, count := range []int{100, 10000} {
		for _, fanOut := range []int{2, 4, 8, 16, 32, 64, 256} {
			b.Run(fmt.Sprintf("differences=%d/fanout=%d", count, fanOut), func(b *testing.B) {
				p.measureExchange(b, [2]int{count / 2, count / 2}, fanOut, true)
			})
		}
	}
}

func BenchmarkScatteredContent(b *testing.B) {
	pair := createPair(b, getContentShape(), func(random *rand.Rand, position float64) []byte {
		key := generateRef(random)
		binary.BigEndian.PutUint64(key, uint64(position*math.MaxUint64))
		return key
	})
	pair.measureFanOuts(b)
	b.Run("uncached=180000", func(b *testing.B) { pair.measureExchange(b, [2]int{180000, 0}, DefaultFanOut, false) })
	b.Run("refresh=180000", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			insertInBatches(b, pair.sets[0], getContentShape().generateKeys(pair.random, 180000))
			b.StartTimer()
			pair.refreshSets(b)
		}
	})
	b.Run("rebuild", func(b *testing.B) {
		for set := pair.sets[0]; b.Loop(); {
			commitBatch(b, prepareBatch(b, set.db, set.log.appendRow, [][]byte{nil}))
			pair.refreshSets(b)
		}
	})
}

// BenchmarkRecentClaims uses a history of 50 claims a second, with differences in its last minute.
func BenchmarkRecentClaims(b *testing.B) {
	seconds := float64(getBenchmarkKeyCount(b)) / 50
	generateAt := func(random *rand.Rand, position float64) []byte {
		return claim.AppendRank(nil, claim.Rank{Timestamp: 18e17 + int64(position*seconds*1e9), Ref: blob.Ref(generateRef(random))})
	}
	pair := createPair(b, keyShape{getSet: (*Sets).GetClaimSet}, generateAt)
	pair.newSharedCount = 50 * 60
	pair.generateNewKey = func(random *rand.Rand) []byte {
		return generateAt(random, 1+(float64(pair.exchangeCount)-random.Float64())*60/seconds)
	}
	pair.measureFanOuts(b)
}

// BenchmarkInsert includes the commit, in batches of 256 keys.
func BenchmarkInsert(b *testing.B) {
	set, random := openDiskSet(b, getContentShape()), newRandom(1)
	var keys [][]byte
	for b.Loop() {
		if keys = append(keys, generateRef(random)); len(keys) == 256 {
			insertKeys(b, set, keys)
			keys = keys[:0]
		}
	}
}

func BenchmarkSummarize(b *testing.B) {
	for _, changeCount := range []int{0, 1} {
		b.Run(fmt.Sprintf("changes=%d", changeCount), func(b *testing.B) {
			set, random := openDiskSet(b, getContentShape()), newRandom(1)
			for b.Loop() {
				for range changeCount {
					insertKeys(b, set, [][]byte{generateRef(random)})
				}
				_, err := set.Summarize()
				testutil.RequireNoError(b, err)
			}
		})
	}
}
