package namespace

import (
	"hash/maphash"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// registerSet holds registers as 128-bit hashes with private seeds, because a revert can visit millions.
type registerSet struct {
	seeds  [2]maphash.Seed
	hashes map[[2]uint64]struct{}
}

func newRegisterSet() registerSet {
	return registerSet{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, hashes: map[[2]uint64]struct{}{}}
}

// add reports whether id is new.
func (s registerSet) add(id registerID) bool {
	count := len(s.hashes)
	s.hashes[[2]uint64{maphash.Comparable(s.seeds[0], id), maphash.Comparable(s.seeds[1], id)}] = struct{}{}
	return len(s.hashes) > count
}

// historyCache has the operations on the registers of one permanode. A revert needs each several times.
type historyCache struct {
	permanode  blob.Ref
	operations map[claim.Key][]fold.Operation
}

// listOperations is View.ListOperations. The caller may modify the result and its Supersedes.
func (r *reversion) listOperations(permanode blob.Ref, key claim.Key) []fold.Operation {
	if r.history.operations == nil || r.history.permanode != permanode {
		r.history = historyCache{permanode: permanode, operations: map[claim.Key][]fold.Operation{}}
	}
	operations, isCached := r.history.operations[key]
	if !isCached {
		operations = r.view.ListOperations(permanode, key)
		r.history.operations[key] = operations
	}
	operations = slices.Clone(operations)
	for index := range operations {
		operations[index].Supersedes = slices.Clone(operations[index].Supersedes)
	}
	return operations
}
