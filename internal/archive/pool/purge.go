package pool

import (
	"math"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// A purged version is repaired like any other until this device erases it. Package retention then ends the pool's hold,
// frees the bytes and queues the tree. The host removes the version from the rows, and retracts its record.

// isErased reports whether this device has erased all versions of a candidate's tree, even if the rows still have them.
func (h *host) isErased(c *candidate) (bool, error) {
	test := func(version retention.PooledVersion) (bool, error) {
		return h.options.Retention.IsErased(c.key.project, version.Version, version.IsMove)
	}
	if isErased, err := test(c.version); !isErased || err != nil {
		return false, err
	}
	return h.testAllVersions(c.key, c.version.Root, test)
}

// isPurged reports whether purges cover all versions of a tree. Hosts whose delays have ended no longer hold such a tree.
func (h *host) isPurged(key treeKey, root tree.Root) (bool, error) {
	if h.options.Catalog.GetPurgeRevision() == 0 {
		return false, nil
	}
	return h.testAllVersions(key, root, func(version retention.PooledVersion) (bool, error) {
		if version.IsMove {
			isCurrent, err := h.options.Fold.IsCurrent(key.project, version.Permanode, root)
			return !isCurrent, err
		}
		return h.options.Fold.IsPurged(key.project, version.Permanode, version.Claim)
	})
}

// testAllVersions reports whether test accepts every version of a tree.
func (h *host) testAllVersions(key treeKey, root tree.Root, test func(retention.PooledVersion) (bool, error)) (bool, error) {
	versions, err := listVersions(h.ledger.index, key, root, math.MaxInt)
	for _, version := range versions {
		if isAccepted, err := test(version); !isAccepted || err != nil {
			return false, err
		}
	}
	return err == nil, err
}
