package fold

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// fixture is a fold on a store's index, so that it runs with the product's Pebble options.
type fixture struct {
	*Fold
	t       testing.TB
	options store.Options
	store   *store.Store
}

func newFixture(t testing.TB, options store.Options) *fixture {
	f := &fixture{t: t, options: options}
	f.openStore()
	return f
}

func newMemoryFixture(t testing.TB) *fixture {
	f := newFixture(t, store.Options{FS: vfs.NewMem(), Directory: "peer"})
	t.Cleanup(f.closeStore)
	return f
}

func (f *fixture) openStore() {
	var err error
	f.store, err = store.Open(f.options)
	testutil.RequireNoError(f.t, err)
	_, err = f.store.Recover(nil)
	testutil.RequireNoError(f.t, err)
	f.Fold = New(f.store.Index())
}

func (f *fixture) closeStore() { testutil.RequireNoError(f.t, f.store.Close()) }

func (f *fixture) commitClaims(claims ...*claim.Claim) {
	batch := f.db.NewBatch()
	defer batch.Close()
	_, finish, err := f.Apply(batch, claims)
	testutil.RequireNoError(f.t, err)
	testutil.RequireNoError(f.t, batch.Commit(pebble.NoSync))
	finish(nil)
}

func (f *fixture) readView(read func(*View)) {
	testutil.RequireNoError(f.t, f.Read(claim.ProjectID{}, func(view *View) error {
		read(view)
		return nil
	}))
}

func computeRef(format string, number int) blob.Ref {
	return blob.ComputeRef(fmt.Appendf(nil, format, number))
}

// newClaim returns an unsigned claim whose timestamp is its number.
func newClaim(number int, operations ...claim.Operation) *claim.Claim {
	return &claim.Claim{Ref: computeRef("claim %d", number), Body: claim.Body{Timestamp: int64(number), Operations: operations, IsVersion1: true}}
}

func encodeContent(number int) []byte {
	return claim.Content{Root: tree.Root{Ref: computeRef("content %d", number), Size: 1}}.Encode()
}

func newFileOperations(permanode blob.Ref, location claim.Location, number int) []claim.Operation {
	return []claim.Operation{
		{Permanode: permanode, Key: claim.KeyLocation, Value: location.Encode()},
		{Permanode: permanode, Key: claim.KeyContent, Value: encodeContent(number)},
	}
}

func shuffleClaims(random *rand.Rand, claims []*claim.Claim) []*claim.Claim {
	random.Shuffle(len(claims), reflect.Swapper(claims))
	return claims
}

func expectSlice[T comparable](t testing.TB, subject string, expected, actual []T) {
	if !slices.Equal(expected, actual) {
		t.Helper()
		t.Fatalf("%s: expected %v, actual %v", subject, expected, actual)
	}
}
