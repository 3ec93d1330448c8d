package fetch

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// IsRequested reports whether this device or a neighbor is waiting for the tree root.
func (f *Fetcher) IsRequested(project claim.ProjectID, root tree.Root) bool {
	key := treeKey{project, root}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.downloads[key] != nil || len(f.watchers[key]) > 0
}
