package completeness

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// The index tables. Every key continues with the project's prefix.
const (
	tableProject      = 0x20 // -> project id, reindexed epoch, whether a reference scan is due
	tableCompleteness = 0x21 // node root -> completeness, removal epoch
	tableMissing      = 0x22 // root, claim, permanode -> author, whether the claim is in tablePendingClaim, whether it is a move
	tablePendingClaim = 0x23 // claim -> number of its rows in tableMissing and tableDeferred, if it had several
	tableLegacyScan   = 0x26 // In an index of storage format 1, any row means that a reference scan is due.
	tableUsage        = 0x27 // -> version count, version bytes
	tableDeferred     = 0x29 // like tableMissing, for the versions that Policy.IsDeferred selects
)

func encodeTreeKey(table byte, project claim.ProjectID, root tree.Root) []byte {
	return tree.AppendRoot(project.AppendIndexPrefix(make([]byte, 0, 128), table), root)
}

func deleteRows(batch *pebble.Batch, table byte, project claim.ProjectID) error {
	return indexrow.DeletePrefix(batch, project.AppendIndexPrefix(nil, table))
}
