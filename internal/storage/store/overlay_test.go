package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// All records have one size, so that different continuations of a backup write files of equal names and sizes.
func TestBackupsCopiedOverTheDirectoryKeepTheIndexConsistent(t *testing.T) {
	type backup struct {
		restore func()
		records []Record
	}
	// The first six seeds mix the tables of two indexes. The last two restore a pack beside its renamed copy.
	for _, seed := range []uint64{17, 90, 123, 154, 276, 354, 287, 337} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs, random := faultfs.New(), rand.New(rand.NewPCG(seed, 0))
			var backups []backup
			var expected []Record
			for range 14 {
				f := openTestStore(t, fs)
				f.requireConsistentIndex(t)
				f.requireStored(t, expected...)
				f.requireEachClaimIndexedOnce(t)
				claim, content := makeRecord(KindClaim, random.IntN(12), 100), makeRecord(KindContent, random.IntN(12), 100)
				f.writeEach(t, PackClassSmall, claim)
				f.writeEach(t, PackClass(seed%2), content)
				expected = append(slices.Clone(expected), claim, content)
				testutil.RequireNoError(t, f.Close())
				backups = append(backups, backup{backUpFiles(t, fs, "", "store", "index"), expected})
				if random.IntN(2) == 0 {
					restored := backups[random.IntN(len(backups))]
					if random.IntN(3) == 0 {
						testutil.RequireNoError(t, fs.RemoveAll(testDirectory))
					}
					restored.restore()
					expected = restored.records
				}
			}
		})
	}
}

func (f *fixture) requireEachClaimIndexedOnce(t *testing.T) {
	t.Helper()
	isClaim := map[blob.Ref]bool{}
	testutil.RequireNoError(t, f.locations.scanLocations(t.Context(), func(ref blob.Ref, stored location) error {
		if stored.kind == KindClaim {
			isClaim[ref] = true
		}
		return nil
	}))
	actual, err := f.readIndexerLog()
	testutil.RequireNoError(t, err)
	slices.SortFunc(actual, blob.Ref.Compare)
	requireEqual(t, "claims given to the Indexer", slices.SortedFunc(maps.Keys(isClaim), blob.Ref.Compare), actual)
}
