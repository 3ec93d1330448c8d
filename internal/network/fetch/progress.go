package fetch

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// GetReceivedBytes returns the content that the unfinished download of root has received.
func (f *Fetcher) GetReceivedBytes(project claim.ProjectID, root tree.Root) (byteCount int64, isUnfinished bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if download := f.downloads[treeKey{project, root}]; download != nil {
		return download.receivedBytes, true
	}
	return 0, false
}
