package reconcile

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// computeReferenceHash implements the documented hash of ascending keys, and counts the trie's nodes.
func computeReferenceHash(keys [][]byte) (hash blob.Ref, nodeCount int) {
	if len(keys) == 0 {
		return blob.Ref{}, 0
	}
	if len(keys) <= 128 {
		return sha256.Sum256(append([]byte{0}, bytes.Join(keys, nil)...)), 0
	}
	first, last := hex.EncodeToString(keys[0]), hex.EncodeToString(keys[len(keys)-1])
	digitIndex := 0
	for first[digitIndex] == last[digitIndex] {
		digitIndex++
	}
	var groups [256][][]byte
	for _, key := range keys {
		digit := hex.EncodeToString(key)[digitIndex]
		groups[digit] = append(groups[digit], key)
	}
	input := []byte{1}
	for _, group := range groups {
		if len(group) > 0 {
			childHash, childNodeCount := computeReferenceHash(group)
			input, nodeCount = append(input, childHash[:]...), nodeCount+childNodeCount
		}
	}
	return sha256.Sum256(input), nodeCount + 1
}

func listKeys(t *testing.T, set *Set, after []byte) (keys [][]byte) {
	testutil.RequireNoError(t, set.Scan(after, func(key []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	}))
	return keys
}

// requireReferenceSummary returns the number of nodes that the set's trie should have.
func requireReferenceSummary(t *testing.T, set *Set) (nodeCount int) {
	t.Helper()
	keys := listKeys(t, set, nil)
	expected := Summary{Count: int64(len(keys))}
	expected.Fingerprint, nodeCount = computeReferenceHash(keys)
	actual, err := set.Summarize()
	testutil.RequireNoError(t, err)
	if actual != expected {
		t.Fatalf("summary: expected %v, actual %v", expected, actual)
	}
	return nodeCount
}

type row struct{ key, value []byte }

func listRows(t *testing.T, db *pebble.DB, source table) (rows []row) {
	lower, upper := source.encodeBounds(interval{})
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	testutil.RequireNoError(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		rows = append(rows, row{bytes.Clone(iterator.Key()), bytes.Clone(iterator.Value())})
	}
	testutil.RequireNoError(t, iterator.Close())
	return rows
}

func TestSetMembership(t *testing.T) {
	sets := NewSets(openMemoryDatabase(t))
	set, other := sets.GetContentSet(claim.ProjectID{1}), sets.GetContentSet(claim.ProjectID{2})
	keys := [][]byte{make([]byte, 32), bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32), bytes.Repeat([]byte{0xff}, 32)}
	insertKeys(t, set, slices.Concat(keys, keys))
	insertKeys(t, other, keys)
	commitBatch(t, prepareBatch(t, set.db, set.Remove, keys[1:2]))
	for index, key := range keys {
		if actual, err := set.Contains(key); err != nil || actual != (index != 1) {
			t.Fatalf("Contains(keys[%d]): actual %t, %v", index, actual, err)
		}
	}
	requireSameKeys(t, keys[2:], listKeys(t, set, keys[0]))
	batch := set.db.NewBatch()
	if err := set.Insert(batch, make([]byte, 40)); !errors.Is(err, errcode.Invalid) {
		t.Fatalf("Insert of a 40-byte key: expected an invalid error, actual %v", err)
	}
	testutil.RequireNoError(t, set.clearKeys(batch))
	commitBatch(t, batch)
	requireSameKeys(t, nil, listKeys(t, set, nil))
	requireSameKeys(t, nil, listKeys(t, sets.GetClaimSet(claim.ProjectID{2}), nil))
	requireSameKeys(t, keys, listKeys(t, other, nil))
}

func TestFingerprintDependsOnlyOnKeys(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, shape keyShape, random *rand.Rand) {
		keys, set := sortKeys(shape.generateKeys(random, 4000)), shape.createSet(t)
		var pending []*pebble.Batch
		for range 150 {
			var selected [][]byte
			for index, stride := random.IntN(3)*random.IntN(2000), 1<<random.IntN(8); index < len(keys); index += 1 + random.IntN(stride) {
				selected = append(selected, keys[index])
			}
			switch choice := random.IntN(20); {
			case choice < 4:
				pending = append(pending, prepareBatch(t, set.db, set.Insert, selected))
			case choice < 7:
				pending = append(pending, prepareBatch(t, set.db, set.Remove, selected))
			case choice == 7:
				pending = append(pending, set.db.NewBatch())
				testutil.RequireNoError(t, set.clearKeys(pending[len(pending)-1]))
			case choice == 8:
				set, pending = shape.openSet(set.db), nil
			case choice < 16 && len(pending) > 0:
				index := random.IntN(len(pending))
				commitBatch(t, pending[index])
				pending = slices.Delete(pending, index, index+1)
			default:
				expected := requireReferenceSummary(t, set) + 1
				if actual := len(listRows(t, set.db, set.nodes)); actual > expected {
					t.Fatalf("node table: expected %d rows, actual %d", expected, actual)
				}
				if actual := len(listRows(t, set.db, set.log.table)); actual != 0 {
					t.Fatalf("change log after a refresh: expected 0 rows, actual %d", actual)
				}
			}
		}
	})
}

func TestInsertsCommitDuringRefresh(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, shape keyShape, random *rand.Rand) {
		keys, set := shape.generateKeys(random, 8000), shape.createSet(t)
		var group sync.WaitGroup
		for share := range slices.Chunk(keys, 1000) {
			group.Go(func() {
				for chunk := range slices.Chunk(share, 20) {
					insertKeys(t, set, chunk)
					_, err := set.Summarize()
					testutil.RequireNoError(t, err)
				}
			})
		}
		group.Wait()
		requireSameKeys(t, keys, listKeys(t, set, nil))
		requireReferenceSummary(t, set)
	})
}

func TestManyBatchesCommitAfterLaterRefreshes(t *testing.T) {
	shape := getContentShape()
	keys := shape.generateKeys(newRandom(1), 6000)
	set := shape.createSet(t, keys[100:])
	var pending []*pebble.Batch
	for pair := range slices.Chunk(keys[:100], 2) {
		pending = append(pending, prepareBatch(t, set.db, set.Insert, pair[:1]))
		insertKeys(t, set, pair[1:])
	}
	for _, batch := range pending {
		commitBatch(t, batch)
		requireReferenceSummary(t, set)
	}
}

// A crash keeps a prefix of a refresh's batches: some node rows, each only with its descendants, and
// log deletions only with all node rows.
func TestRefreshResumesAfterCrash(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, shape keyShape, random *rand.Rand) {
		keys := shape.generateKeys(random, 6000)
		set := shape.createSet(t, keys[:2200])
		requireReferenceSummary(t, set)
		insertKeys(t, set, keys[2200:][:random.IntN(1000)])
		commitBatch(t, prepareBatch(t, set.db, set.Remove, keys[:random.IntN(1500)]))
		oldRows, logRows := listRows(t, set.db, set.nodes), listRows(t, set.db, set.log.table)
		requireReferenceSummary(t, set)
		allRows := slices.Concat(oldRows, listRows(t, set.db, set.nodes))

		batch := set.db.NewBatch()
		if random.IntN(4) == 0 {
			logRows = logRows[random.IntN(len(logRows)):]
		} else {
			revertNodeRows(t, set, batch, oldRows, slices.DeleteFunc(allRows, func(row) bool { return random.IntN(2) == 0 }))
		}
		for _, entry := range logRows {
			testutil.RequireNoError(t, batch.Set(entry.key, entry.value, nil))
		}
		commitBatch(t, batch)

		set = shape.openSet(set.db)
		insertKeys(t, set, keys[4000:][:1<<random.IntN(11)])
		requireReferenceSummary(t, set)
		stored := listKeys(t, set, nil)
		random.Shuffle(len(stored), func(a, b int) { stored[a], stored[b] = stored[b], stored[a] })
		run := exchangeRun{sets: [2]*Set{set, shape.createSet(t, stored[200:])}}.runToEnd(t)
		requireSameKeys(t, stored[:200], run.localOnly[0])
	})
}

func TestRefreshRebuildsNodeDeletedBeforeCrash(t *testing.T) {
	set := createContentSet(t, leafCapacity+1)
	requireReferenceSummary(t, set)
	commitBatch(t, prepareBatch(t, set.db, set.Remove, listKeys(t, set, nil)[:1]))
	oldRows, entry := listRows(t, set.db, set.nodes), listRows(t, set.db, set.log.table)[0]
	requireReferenceSummary(t, set)
	batch := set.db.NewBatch()
	revertNodeRows(t, set, batch, oldRows, nil)
	testutil.RequireNoError(t, batch.Set(entry.key, entry.value, nil))
	commitBatch(t, batch)
	requireReferenceSummary(t, getContentShape().openSet(set.db))
}

// revertNodeRows restores the root, the nodes in lostRows and their ancestors to their state in oldRows.
func revertNodeRows(t *testing.T, set *Set, batch *pebble.Batch, oldRows, lostRows []row) {
	isLost := map[string]bool{string(set.nodes) + rootRowKey: true}
	for _, lost := range lostRows {
		for length := len(set.nodes); length <= len(lost.key); length++ {
			isLost[string(lost.key[:length])] = true
			testutil.RequireNoError(t, batch.Delete(lost.key[:length], nil))
		}
	}
	for _, old := range oldRows {
		if isLost[string(old.key)] {
			testutil.RequireNoError(t, batch.Set(old.key, old.value, nil))
		}
	}
}

func TestChangeLogIsTruncatedWithoutRefresh(t *testing.T) {
	shape := getContentShape()
	keys := shape.generateKeys(newRandom(1), 6000)
	set := shape.createSet(t, keys[:3000])
	requireReferenceSummary(t, set)
	insertKeys(t, set, keys[3000:5990])
	set.log.next.Store(2*truncationInterval - 4)
	insertKeys(t, set, keys[5990:])
	if actual := len(listRows(t, set.db, set.log.table)); actual != 6 {
		t.Fatalf("change log: expected 6 rows, actual %d", actual)
	}
	requireReferenceSummary(t, set)
	requireReferenceSummary(t, shape.openSet(set.db))
}

func FuzzDecodeSubtrees(f *testing.F) {
	f.Add(appendSubtrees(nil, (&node{{count: 1}, {count: 200, path: prefix{}.extend(0x1ab, 12)}})[:]))
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		var children node
		if decodeSubtrees(data, blob.RefSize, children[:]) != nil {
			return
		}
		if actual := appendSubtrees(nil, children[:]); !bytes.Equal(data, actual) {
			t.Fatalf("encoding: expected %x, actual %x", data, actual)
		}
	})
}

// clearKeys removes all keys when the caller commits batch, with the log entry that replaces an overlong log.
func (s *Set) clearKeys(batch *pebble.Batch) error {
	if err := s.log.appendRow(batch, nil); err != nil {
		return err
	}
	lower, upper := s.members.encodeBounds(interval{})
	return batch.DeleteRange(lower, upper, nil)
}

func TestLogRowsWithManyEntries(t *testing.T) {
	shape := getContentShape()
	keys := shape.generateKeys(newRandom(1), 3*maxEntriesPerRow+40)
	set := shape.createSet(t, nil)
	insertPart := func(count, expectedRowCount int) {
		t.Helper()
		batch := set.db.NewBatch()
		testutil.RequireNoError(t, set.InsertAll(batch, keys[:count]))
		commitBatch(t, batch)
		keys = keys[count:]
		testutil.RequireEqual(t, expectedRowCount, len(listRows(t, set.db, set.log.table)))
	}
	insertPart(maxEntriesPerRow+10, 2)
	set = shape.openSet(set.db)
	insertPart(2*maxEntriesPerRow, 4)
	testutil.RequireEqual(t, int64(3*maxEntriesPerRow+10), set.CountStaleKeys())
	requireReferenceSummary(t, set)
	testutil.RequireEqual(t, false, set.log.mayHaveEntries())

	insertPart(10, 1)
	insertPart(10, 2)
	set.log.next.Store(2*truncationInterval - 4)
	insertPart(10, 2) // The empty row and the other nine entries replace both rows.
	requireReferenceSummary(t, set)
	insertPart(0, 0)
}
