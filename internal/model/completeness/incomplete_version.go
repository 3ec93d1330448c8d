package completeness

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// FindIncompleteVersion returns one missing or deferred version whose tree is root.
func (t *Tracker) FindIncompleteVersion(project claim.ProjectID, root tree.Root) (version Version, isFound bool, err error) {
	prefixes := [][]byte{encodeTreeKey(tableMissing, project, root), encodeTreeKey(tableDeferred, project, root)}
	err = indexrow.ScanPrefixes(t.index, prefixes, func(key, value []byte) {
		version, isFound = decodeMissingRow(key, value).Version, true
	})
	return version, isFound, err
}
