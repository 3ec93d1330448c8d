package fold

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold/foldtest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

type testPurge struct {
	list      PurgeList
	files     []claim.PurgedFile
	isApplied bool
}

func (f *fixture) togglePurge(purge *testPurge) {
	purge.isApplied = !purge.isApplied
	testutil.RequireNoError(f.t, f.store.UpdateIndex(func(batch *pebble.Batch) (func(error), error) {
		return f.SetPurged(batch, claim.ProjectID{}, purge.list, purge.files, purge.isApplied)
	}))
}

// generatePurges returns overlapping purges that name from a quarter to all of the operations, and one prune.
func generatePurges(random *rand.Rand, permanodes []blob.Ref, claims []*claim.Claim) (purges []*testPurge) {
	for number := range 5 {
		purge := &testPurge{list: PurgeList{Purge: computeRef("purge %d", number), IsPrune: number == 4}}
		for _, permanode := range permanodes {
			file := claim.PurgedFile{Permanode: permanode}
			for _, c := range claims {
				if random.IntN(4) <= number {
					file.Claims = append(file.Claims, c.Ref)
				}
			}
			purge.files = append(purge.files, file)
		}
		purges = append(purges, purge)
	}
	return purges
}

func removePurgedHeads(state foldtest.State, purges []*testPurge) {
	for _, purge := range purges {
		for _, file := range purge.files {
			for _, key := range []claim.Key{claim.KeyContent, claim.KeyMovedContent} {
				if registers := state[file.Permanode]; purge.isApplied && !purge.list.IsPrune && registers != nil {
					registers[key] = slices.DeleteFunc(registers[key], func(head foldtest.Head) bool {
						return slices.Contains(file.Claims, head.Claim) || (key == claim.KeyMovedContent && slices.Contains(file.Claims, head.Rank.Ref))
					})
				}
			}
		}
	}
}

func TestPurgesAndCancelsInAnyOrderEqualReference(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, f := rand.New(rand.NewPCG(seed, 1)), newMemoryFixture(t)
			permanodes := generatePermanodes(1 + int(seed%10))
			pending, delivered := shuffleClaims(random, generateClaims(random, permanodes, 150)), map[blob.Ref]*claim.Claim{}
			purges := generatePurges(random, permanodes, pending)
			for len(pending) > 0 {
				if count := min(len(pending), random.IntN(5)); count == 0 {
					f.togglePurge(purges[random.IntN(len(purges))])
				} else {
					f.commitClaims(pending[:count]...)
					for _, c := range pending[:count] {
						delivered[c.Ref] = c
					}
					pending = pending[count:]
				}
				state := foldtest.FoldClaims(delivered)
				removePurgedHeads(state, purges)
				f.readView(func(view *View) {
					for _, permanode := range permanodes {
						compareVersions(t, state.ListVersions(permanode), view.ListVersions(permanode))
					}
					expectRefs(t, "search index", maps.Keys(state.ResolveLocations()), view.Search(SearchBounds{}, func(*SearchRow) bool { return true }))
					compareChildren(t, view, append([]blob.Ref{{}}, permanodes...), state)
				})
			}
		})
	}
}
