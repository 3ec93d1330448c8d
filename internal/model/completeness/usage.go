package completeness

import (
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Usage counts the non-empty file versions whose trees are complete for a project. It is the sum over
// the root rows of the content set, and changes in the same batches.
type Usage struct {
	VersionCount, VersionBytes int64
}

// projectUsage is the usage that a project has after a transaction.
type projectUsage struct {
	project *projectState
	Usage
}

// GetUsage returns the usage of a project from memory.
func (t *Tracker) GetUsage(project claim.ProjectID) (Usage, error) {
	state, err := t.loadProject(project)
	if err != nil {
		return Usage{}, err
	}
	return *state.usage.Load(), nil
}

func decodeUsage(value []byte) Usage {
	decoder := codec.NewDecoder(value)
	return Usage{VersionCount: int64(decoder.ReadUvarint()), VersionBytes: int64(decoder.ReadUvarint())}
}

// editUsage returns the usage that the transaction will write. The pointer is valid until the next call.
func (tx *transaction) editUsage(project *projectState) *Usage {
	index := slices.IndexFunc(tx.usages, func(usage projectUsage) bool { return usage.project == project })
	if index < 0 {
		index, tx.usages = len(tx.usages), append(tx.usages, projectUsage{project, *project.usage.Load()})
	}
	return &tx.usages[index].Usage
}

func (tx *transaction) addUsage(project *projectState, versionCount int64, root tree.Root) {
	usage := tx.editUsage(project)
	usage.VersionCount += versionCount
	usage.VersionBytes += versionCount * root.Size
}

// writeUsages writes one row for each project whose usage the transaction changes.
func (tx *transaction) writeUsages() error {
	for _, usage := range tx.usages {
		var buffer [1 + claim.ProjectKeySize + 2*binary.MaxVarintLen64]byte
		key := usage.project.id.AppendIndexPrefix(buffer[:0], tableUsage)
		value := binary.AppendUvarint(binary.AppendUvarint(key[len(key):], uint64(usage.VersionCount)), uint64(usage.VersionBytes))
		if err := tx.batch.Set(key, value, nil); err != nil {
			return err
		}
	}
	return nil
}
