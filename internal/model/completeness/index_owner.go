package completeness

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// IndexOwner describes the content sets and the tables that IndexClaims and IndexDecisions write,
// those of the Policy included. Raise the
// version with any change of their keys or values.
func IndexOwner() store.IndexOwner {
	return store.IndexOwner{Name: "content", Version: 1, Tables: slices.Concat(store.ListTables(0x14, 0x17), store.ListTables(0x20, 0x2d), []byte{tableResolvedReplay, 0x2f})}
}
