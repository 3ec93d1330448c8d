package reconcile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// quietLogger drops Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openMemoryDatabase(t testing.TB) *pebble.DB {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	return db
}

// keyShape is a distribution of keys.
type keyShape struct {
	name        string
	getSet      func(*Sets, claim.ProjectID) *Set
	generateKey func(*rand.Rand) []byte
}

func generateRef(random *rand.Rand) []byte {
	key := make([]byte, 0, blob.RefSize)
	for len(key) < blob.RefSize {
		key = binary.BigEndian.AppendUint64(key, random.Uint64())
	}
	return key
}

func getContentShape() keyShape { return keyShape{"content", (*Sets).GetContentSet, generateRef} }

func listKeyShapes() []keyShape {
	return []keyShape{
		getContentShape(),
		{"claims with wrong clocks", (*Sets).GetClaimSet, func(random *rand.Rand) []byte {
			clocks := []int64{-1 << 63, -5e8, 18e17, 18e17, 18e17 + 1e15, 1<<63 - 1e9}
			timestamp := clocks[random.IntN(len(clocks))] + random.Int64N(1e9)
			return claim.AppendRank(nil, claim.Rank{Timestamp: timestamp, Ref: blob.Ref(generateRef(random))})
		}},
		{"claims with equal timestamps", (*Sets).GetClaimSet, func(random *rand.Rand) []byte {
			return claim.AppendRank(nil, claim.Rank{Timestamp: 18e17, Ref: blob.Ref(generateRef(random))})
		}},
		{"dense at both ends of the key space", (*Sets).GetContentSet, func(random *rand.Rand) []byte {
			key := bytes.Repeat([]byte{byte(0xff * random.IntN(2))}, blob.RefSize)
			key[30] ^= byte(random.IntN(64))
			key[31] ^= byte(random.IntN(256))
			return key
		}},
	}
}

// generateKeys returns count distinct keys in random order.
func (s keyShape) generateKeys(random *rand.Rand, count int) [][]byte {
	var keys [][]byte
	for isUsed := map[string]bool{}; len(keys) < count; {
		if key := s.generateKey(random); !isUsed[string(key)] {
			isUsed[string(key)] = true
			keys = append(keys, key)
		}
	}
	return keys
}

// openSet returns the set in db as a newly started process sees it.
func (s keyShape) openSet(db *pebble.DB) *Set { return s.getSet(NewSets(db), claim.ProjectID{1}) }

func (s keyShape) createSet(t testing.TB, keys ...[][]byte) *Set {
	set := s.openSet(openMemoryDatabase(t))
	insertKeys(t, set, slices.Concat(keys...))
	return set
}

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

func prepareBatch(t testing.TB, db *pebble.DB, change func(*pebble.Batch, []byte) error, keys [][]byte) *pebble.Batch {
	batch := db.NewBatch()
	for _, key := range keys {
		testutil.RequireNoError(t, change(batch, key))
	}
	return batch
}

func commitBatch(t testing.TB, batch *pebble.Batch) {
	testutil.RequireNoError(t, batch.Commit(pebble.NoSync))
	testutil.RequireNoError(t, batch.Close())
}

func insertKeys(t testing.TB, set *Set, keys [][]byte) {
	commitBatch(t, prepareBatch(t, set.db, set.Insert, keys))
}

func sortKeys(keys [][]byte) [][]byte { return slices.SortedFunc(slices.Values(keys), bytes.Compare) }

func requireSameKeys(t testing.TB, expected, actual [][]byte) {
	t.Helper()
	if !slices.EqualFunc(sortKeys(expected), sortKeys(actual), bytes.Equal) {
		t.Fatalf("keys differ: expected %d keys, actual %d", len(expected), len(actual))
	}
}

// exchangeRun drives both sides of an exchange. Index 0 is the initiator.
type exchangeRun struct {
	sets    [2]*Set
	options [2]Options
	// afterStep, if set, is called after each step of either side.
	afterStep func(side int, result Result)

	localOnly               [2][][]byte
	messageCount, byteCount int
	maxFrameCount           int
}

func (r exchangeRun) runToEnd(t testing.TB) exchangeRun {
	t.Helper()
	initiator, message, err := StartExchange(r.sets[0], r.options[0])
	testutil.RequireNoError(t, err)
	exchanges := [2]*Exchange{initiator, AcceptExchange(r.sets[1], r.options[1])}
	var isDone [2]bool
	for side := 1; message != nil; side = 1 - side {
		r.messageCount++
		r.byteCount += len(message)
		result, err := exchanges[side].Step(message)
		testutil.RequireNoError(t, err)
		if len(result.LocalOnly) > maxLocalOnlyCount || (isDone[1-side] && len(result.LocalOnly) > 0) {
			t.Fatalf("side %d reported %d keys; remote is done: %t", side, len(result.LocalOnly), isDone[1-side])
		}
		r.localOnly[side] = append(r.localOnly[side], result.LocalOnly...)
		r.maxFrameCount = max(r.maxFrameCount, len(exchanges[side].frames))
		message, isDone[side] = result.Reply, result.IsDone
		if r.afterStep != nil {
			r.afterStep(side, result)
		}
	}
	if isDone != [2]bool{true, true} {
		t.Fatalf("IsDone after the last message: expected both, actual %v", isDone)
	}
	return r
}

// runSeeds runs test in parallel for each key shape and seed.
func runSeeds(t *testing.T, seedCount int, test func(t *testing.T, shape keyShape, random *rand.Rand)) {
	for _, shape := range listKeyShapes() {
		for seed := range seedCount {
			t.Run(fmt.Sprintf("%s/seed=%d", shape.name, seed), func(t *testing.T) {
				t.Parallel()
				test(t, shape, newRandom(seed))
			})
		}
	}
}
