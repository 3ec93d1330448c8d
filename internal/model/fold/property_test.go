package fold

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold/foldtest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const testTag = claim.KeyPrefixTag + "select"

func listTestKeys() []claim.Key {
	return []claim.Key{claim.KeyLocation, claim.KeyDirectory, claim.KeyContent, claim.KeyMovedContent, testTag}
}

// generateClaims returns arbitrary valid operations, not only those that commands write: cycles, files
// as parents, equal timestamps and registers with dozens of heads.
func generateClaims(random *rand.Rand, permanodes []blob.Ref, claimCount int) (claims []*claim.Claim) {
	writers, padding := map[registerID][]blob.Ref{}, make([]blob.Ref, claim.MaxWork)
	for number := range claimCount {
		c := newClaim(number)
		c.Timestamp = random.Int64N(8) - 4
		for range 1 + random.IntN(3) {
			operation := generateOperation(random, permanodes)
			id := registerID{operation.Permanode, operation.Key}
			if slices.Contains(writers[id], c.Ref) {
				continue
			}
			earlier := writers[id]
			operation.Supersedes = earlier[max(0, len(earlier)-[]int{0, 1, 1, 1, 2, 8}[random.IntN(6)]):]
			if number > 0 && random.IntN(8) == 0 {
				operation.Rank = new(claims[random.IntN(number)].Rank())
			}
			if number > 0 && random.IntN(8) == 0 {
				operation.Repeats = []blob.Ref{claims[random.IntN(number)].Ref}
			}
			writers[id], c.Operations = append(writers[id], c.Ref), append(c.Operations, operation)
		}
		if random.IntN(10) == 0 {
			// An operation with an unknown key raises the claim above the work limit.
			c.Operations = append(c.Operations, claim.Operation{Repeats: padding})
		}
		claims = append(claims, c)
	}
	return append(claims, generateMerges(random, permanodes, claims)...)
}

// generateMerges returns merge records of nearby content operations, some of them void or with a wrong rank.
func generateMerges(random *rand.Rand, permanodes []blob.Ref, claims []*claim.Claim) (records []*claim.Claim) {
	versions := map[blob.Ref][]Head{}
	for _, c := range claims {
		for _, operation := range c.Operations {
			if operation.Key == claim.KeyContent && operation.Value != nil {
				versions[operation.Permanode] = append(versions[operation.Permanode], Head{Claim: c.Ref, Rank: *cmp.Or(operation.Rank, new(c.Rank()))})
			}
		}
	}
	for _, permanode := range permanodes {
		for index := 1; index <= len(versions[permanode]); index += random.IntN(2) {
			inputs := slices.Clone(versions[permanode][max(0, index-4):index])
			random.Shuffle(len(inputs), reflect.Swapper(inputs))
			inputs = inputs[:1+random.IntN(len(inputs))]
			operation := claim.Operation{Permanode: permanode, Key: claim.KeyMerge, Value: encodeContent(random.IntN(5)), Rank: &inputs[0].Rank}
			for _, input := range inputs {
				if operation.Repeats = append(operation.Repeats, input.Claim); input.Rank.Compare(*operation.Rank) > 0 && random.IntN(10) > 0 {
					operation.Rank = &input.Rank
				}
			}
			if slices.SortFunc(operation.Repeats, blob.Ref.Compare); len(records) > 0 && random.IntN(8) == 0 {
				operation = claim.Operation{Permanode: permanode, Key: claim.KeyMerge, Supersedes: []blob.Ref{records[len(records)-1].Ref}}
			}
			record := newClaim(len(claims)+len(records), operation)
			record.IsVersion1, records = false, append(records, record)
		}
	}
	return records
}

func generateOperation(random *rand.Rand, permanodes []blob.Ref) claim.Operation {
	index, keys := random.IntN(len(permanodes)), listTestKeys()
	if index%2 == 1 {
		keys = keys[:2]
	}
	operation := claim.Operation{Permanode: permanodes[index], Key: keys[random.IntN(len(keys))]}
	switch {
	case random.IntN(12) == 0:
	case operation.Key == claim.KeyLocation:
		parents := append([]blob.Ref{{}}, permanodes...)
		operation.Value = claim.Location{Parent: parents[random.IntN(len(parents))], Name: []string{"a", "a.b", ".c"}[random.IntN(3)]}.Encode()
	case random.IntN(2) == 0:
		operation.Value = encodeContent(random.IntN(3))
	}
	return operation
}

func TestIncrementalFoldEqualsReference(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, f := rand.New(rand.NewPCG(seed, 0)), newMemoryFixture(t)
			permanodes := generatePermanodes(1 + int(seed%10))
			claims := generateClaims(random, permanodes, 200)
			pending, delivered := shuffleClaims(random, append(claims, claims[:60]...)), map[blob.Ref]*claim.Claim{}
			for len(pending) > 0 {
				// Two thirds of the seeds compare after every claim, and the others after larger batches.
				count := min(len(pending), 1+random.IntN([]int{1, 1, 30}[seed%3]))
				f.commitClaims(pending[:count]...)
				for _, c := range pending[:count] {
					delivered[c.Ref] = c
				}
				if pending = pending[count:]; random.IntN(80) < count {
					f.closeStore()
					f.openStore()
				}
				f.readView(func(view *View) { compareWithReference(t, view, permanodes, delivered) })
			}
		})
	}
}

// The history is long enough to load the key filter before and after a restart. Half of it is delivered
// again, which only the operation records can detect.
func TestLongHistoryEqualsReference(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 0)), newMemoryFixture(t)
	permanodes, delivered := generatePermanodes(40), map[blob.Ref]*claim.Claim{}
	claims := generateClaims(random, permanodes, 8000)
	for part := range slices.Chunk(shuffleClaims(random, append(claims, claims[:4000]...)), (len(claims)+4001)/2) {
		for group := range slices.Chunk(part, 50) {
			f.commitClaims(group...)
			f.cache.currentSize += cacheGenerationSize / 10 // Forces evictions.
		}
		for _, c := range part {
			delivered[c.Ref] = c
		}
		if !f.filter.projects[claim.ProjectID{}].isCovered {
			t.Fatal("expected the key filter to cover the project")
		}
		f.readView(func(view *View) { compareWithReference(t, view, permanodes, delivered) })
		f.closeStore()
		f.openStore()
	}
}

func generatePermanodes(count int) (permanodes []blob.Ref) {
	for number := range count {
		permanodes = append(permanodes, computeRef("permanode %d", number))
	}
	return permanodes
}

func compareWithReference(t *testing.T, view *View, permanodes []blob.Ref, claims map[blob.Ref]*claim.Claim) {
	state, histories := foldtest.FoldClaims(claims), map[registerID][]blob.Ref{}
	operations := map[registerID][]Operation{}
	for _, c := range claims {
		for _, operation := range c.Operations {
			id := registerID{operation.Permanode, operation.Key}
			histories[id] = append(histories[id], c.Ref)
			operations[id] = append(operations[id], Operation{Head: Head{Claim: c.Ref}, Repeats: operation.ListRepeated(), Supersedes: operation.Supersedes})
		}
	}
	var tagged []blob.Ref
	for _, permanode := range permanodes {
		for _, key := range listTestKeys() {
			id := registerID{permanode, key}
			compareRegister(t, view, id, state[permanode][key], histories[id])
			compareAncestries(t, operations[id], view.ListOperations(permanode, key))
		}
		compareVersions(t, state.ListVersions(permanode), view.ListVersions(permanode))
		if len(state[permanode][testTag]) > 0 {
			tagged = append(tagged, permanode)
		}
	}
	expectRefs(t, "tagged permanodes", slices.Values(tagged), view.SearchMetadata(testTag, nil))
	expectRefs(t, "search index", maps.Keys(state.ResolveLocations()), view.Search(SearchBounds{}, func(*SearchRow) bool { return true }))
	expectRefs(t, "claims of the author", maps.Keys(claims), func(yield func(blob.Ref) bool) {
		for _, ref := range view.ScanAuthorClaims(claim.DeviceID{}, math.MinInt64) {
			yield(ref)
		}
	})
	compareChildren(t, view, append([]blob.Ref{{}}, permanodes...), state)
}

func expectRefs(t *testing.T, subject string, expected, actual iter.Seq[blob.Ref]) {
	expectSlice(t, subject, slices.SortedFunc(expected, blob.Ref.Compare), slices.SortedFunc(actual, blob.Ref.Compare))
}

func compareRegister(t *testing.T, view *View, id registerID, heads []foldtest.Head, history []blob.Ref) {
	var expected, actual, actualHistory []blob.Ref
	for _, head := range heads {
		expected = append(expected, head.Claim)
	}
	for _, head := range view.ListHeads(id.permanode, id.key) {
		actual = append(actual, head.Claim)
	}
	expectSlice(t, "heads of "+string(id.key), expected, actual)
	for head := range view.ScanHistory(id.permanode, id.key) {
		actualHistory = append(actualHistory, head.Claim)
	}
	expectRefs(t, "history of "+string(id.key), slices.Values(history), slices.Values(actualHistory))
}

func compareVersions(t *testing.T, expected []foldtest.Head, actual []Head) {
	if !slices.EqualFunc(expected, actual, func(a foldtest.Head, b Head) bool { return a.Claim == b.Claim }) {
		t.Fatalf("versions: expected %v, actual %v", expected, actual)
	}
}

func compareAncestries(t *testing.T, expected, actual []Operation) {
	for _, operations := range [][]Operation{expected, actual} {
		slices.SortFunc(operations, func(a, b Operation) int { return a.Claim.Compare(b.Claim) })
	}
	for index := range expected {
		expectSlice(t, "repeated claims", expected[index].Repeats, actual[index].Repeats)
		expectRefs(t, "superseded claims", slices.Values(expected[index].Supersedes), slices.Values(actual[index].Supersedes))
	}
}

type childSummary struct {
	location                                   claim.Location
	primary                                    blob.Ref
	hasOtherVersions, hasChildren, hasMetadata bool
}

func compareChildren(t *testing.T, view *View, parents []blob.Ref, state foldtest.State) {
	expected, actual, locations := map[blob.Ref]childSummary{}, map[blob.Ref]childSummary{}, state.ResolveLocations()
	for permanode, location := range locations {
		summary := childSummary{location: location, hasMetadata: len(state[permanode][testTag]) > 0}
		if versions := state.ListVersions(permanode); len(versions) > 0 {
			summary.primary, summary.hasOtherVersions = versions[0].Claim, len(versions) > 1
		}
		for _, other := range locations {
			summary.hasChildren = summary.hasChildren || other.Parent == permanode
		}
		expected[permanode] = summary
	}
	candidates, rowCount := slices.Collect(view.ScanConflictCandidates()), 0
	for _, parent := range parents {
		for group := range view.ScanChildren([]blob.Ref{parent}, Listed, "") {
			hasCandidate, needsCandidate := false, len(group) > 1
			for _, c := range group {
				actual[c.Permanode] = childSummary{claim.Location{Parent: parent, Name: c.Name}, c.Primary.Claim, c.HasOtherVersions(), c.HasChildren(), c.HasMetadata()}
				hasCandidate = hasCandidate || slices.Contains(candidates, c.Permanode)
				needsCandidate = needsCandidate || c.HasOtherVersions() || c.IsCycleRoot() || c.IsOrphan()
			}
			if rowCount += len(group); needsCandidate && !hasCandidate {
				t.Fatalf("no conflict candidate among %v", group)
			}
		}
	}
	if !maps.Equal(expected, actual) || rowCount != len(expected) {
		t.Fatalf("children: expected %v, actual %v in %d rows", expected, actual, rowCount)
	}
}
