package replication

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// GetReceivedBytes returns the content that the unfinished download of root has received.
func (e *Engine) GetReceivedBytes(id claim.ProjectID, root tree.Root) (byteCount int64, isUnfinished bool) {
	return e.fetcher.GetReceivedBytes(id, root)
}
