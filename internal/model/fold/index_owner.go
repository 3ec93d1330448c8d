package fold

import "github.com/permanode-mesh/pmesh/internal/storage/store"

// IndexOwner describes the fold's tables. Raise the version with any change of their keys or values.
func IndexOwner() store.IndexOwner {
	return store.IndexOwner{Name: "fold", Version: 11, Tables: store.ListTables(tableProjects, tableLockedNodes)}
}
