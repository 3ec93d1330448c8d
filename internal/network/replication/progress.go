package replication

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// GetProgress samples the unfinished download of root.
func (e *Engine) GetProgress(id claim.ProjectID, root tree.Root) (progress fetch.Progress, isUnfinished bool) {
	return e.fetcher.GetProgress(id, root)
}
