package fold

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// lastTable is the last key prefix that is reserved for this package.
const lastTable = 0x3f

// DeleteProject adds the deletion of all rows of a project to batch. The caller commits or discards the
// batch before the next call of Apply.
func (f *Fold) DeleteProject(batch *pebble.Batch, project claim.ProjectID) error {
	f.discardCache()
	for table := tableProjects; table <= lastTable; table++ {
		prefix := project.AppendIndexPrefix(nil, table)
		if err := batch.DeleteRange(prefix, codec.ComputeUpperBound(prefix), nil); err != nil {
			return err
		}
	}
	return nil
}
