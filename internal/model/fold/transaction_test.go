package fold

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The batches are large enough for prefetching, and add and remove the same overflow heads.
func TestLargeBatchesEqualReference(t *testing.T) {
	for seed := range uint64(6) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newMemoryFixture(t)
		permanodes, delivered := generatePermanodes(1+int(seed*seed)), map[blob.Ref]*claim.Claim{}
		claims := generateClaims(random, permanodes, 12*minPrefetchCount)
		for group := range slices.Chunk(shuffleClaims(random, append(claims, claims[:500]...)), 3*minPrefetchCount) {
			f.commitClaims(group...)
			for _, c := range group {
				delivered[c.Ref] = c
			}
			f.readView(func(view *View) { compareWithReference(t, view, permanodes, delivered) })
			if random.IntN(2) == 0 {
				f.closeStore()
				f.openStore()
			}
		}
	}
}

func TestHeadOrderIsTheReverseOfCompare(t *testing.T) {
	var heads []Head
	for number := range 27 {
		heads = append(heads, Head{Claim: blob.Ref{byte(number % 3)}, Rank: claim.Rank{Ref: blob.Ref{byte(number / 3 % 3)}, Timestamp: int64(number/9 - 1)}})
	}
	for _, head := range heads {
		encoded := appendHeadOrder(nil, &head)
		testutil.RequireEqual(t, head.Claim, new(reader).decodeOrderedClaim(encoded))
		for _, other := range heads {
			testutil.RequireEqual(t, other.Compare(&head), bytes.Compare(encoded, appendHeadOrder(nil, &other)))
		}
	}
}

func TestChildHasAllTagsOrNone(t *testing.T) {
	f, random, file := newMemoryFixture(t), rand.New(rand.NewPCG(1, 0)), blob.Ref{1}
	keys := []claim.Key{"tag:a", "tag:ab", "tag:b", "tag:a\x00b", "attribute:a"}
	var history historyBuilder
	history.addClaim(newFileOperations(file, claim.Location{Name: "a"}, 0)...)
	f.commitClaims(history.claims...)
	outcomeCounts := map[bool]int{}
	for range 1000 {
		appliedCount := len(history.claims)
		for range 1 + random.IntN(4) {
			index := random.IntN(len(keys))
			operation := claim.Operation{Permanode: file, Key: keys[index]}
			if random.IntN(2+index) == 0 {
				operation.Value = []byte{}
			}
			history.addClaim(operation)
		}
		f.commitClaims(history.claims[appliedCount:]...)
		f.readView(func(view *View) {
			var expected []string
			for key := range view.ScanMetadata(file) {
				expected = append(expected, strings.TrimPrefix(string(key), string(claim.KeyPrefixTag)))
			}
			for _, child := range append(view.LookUpChildren([]blob.Ref{{}}, Listed, "a"), view.GetChild(file)) {
				actual, isComplete := child.AppendTags(nil)
				if isComplete || len(actual) > 0 {
					expectSlice(t, "tags", expected, actual)
				}
				if len(expected) > 1 {
					outcomeCounts[isComplete]++
				}
			}
		})
	}
	if min(outcomeCounts[true], outcomeCounts[false]) < 50 {
		t.Fatalf("expected many complete and incomplete lists, actual %v", outcomeCounts)
	}
}

func TestTagListIsBounded(t *testing.T) {
	var n node
	for count := 1; count <= maxTagListSize/4; count++ {
		n.addMetadata(claim.KeyPrefixTag + claim.Key(fmt.Sprintf("%07d", count)))
		expected := 8 * count
		if expected > maxTagListSize {
			expected = 0
		}
		testutil.RequireEqual(t, expected, len(n.tags))
	}
}

func TestManyParentsAreMergedInNameOrder(t *testing.T) {
	var history historyBuilder
	f, parents := newMemoryFixture(t), history.addDirectories(4*lookupsPerWorker)
	expected := map[string][]blob.Ref{}
	for number := range 1000 {
		file, name := computeRef("file %d", number), strconv.Itoa(number%300)
		history.addClaim(newFileOperations(file, claim.Location{Parent: parents[number%len(parents)], Name: name}, number)...)
		expected[name] = append(expected[name], file)
	}
	f.commitClaims(history.claims...)
	f.readView(func(view *View) {
		var names []string
		for group := range view.ScanChildren(parents, Listed, "") {
			name := group[0].Name
			names = append(names, name)
			for _, children := range [][]Child{group, view.LookUpChildren(parents, Listed, name)} {
				var actual []blob.Ref
				for _, child := range children {
					actual = append(actual, child.Permanode)
				}
				expectRefs(t, name, slices.Values(expected[name]), slices.Values(actual))
			}
		}
		expectSlice(t, "names", slices.Sorted(maps.Keys(expected)), names)
	})
}
