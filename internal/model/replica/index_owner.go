package replica

import (
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// getClaimSetOwner describes the claim sets. Raise the version with any change of their keys or values.
func getClaimSetOwner() store.IndexOwner {
	return store.IndexOwner{Name: "claim sets", Version: 1, Tables: append(store.ListTables(0x10, 0x13), tablePrunedLossCount)}
}

// ListIndexOwners returns the owners of the tables that a replica writes, for store.Options.
func ListIndexOwners() []store.IndexOwner {
	return []store.IndexOwner{getClaimSetOwner(), fold.IndexOwner(), completeness.IndexOwner()}
}

// ownerSelection says which owners lack the records of a group. That is all, except in a rebuild.
type ownerSelection struct{ hasClaimSets, hasFold, hasContent bool }

func newOwnerSelector(packs *store.Store) func() ownerSelection {
	claimSets, registers, trees := getClaimSetOwner(), fold.IndexOwner(), completeness.IndexOwner()
	return func() ownerSelection {
		return ownerSelection{packs.IsIndexing(claimSets), packs.IsIndexing(registers), packs.IsIndexing(trees)}
	}
}
