package pool

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// maxPointReadCount is the number of rows that a rowCursor reads before it opens an iterator.
const maxPointReadCount = 8

// rowCursor reads many rows, at a fraction of the cost of single lookups if their keys ascend. It may not see the
// writes that follow its first read. It is for one goroutine.
type rowCursor struct {
	index          *pebble.DB
	readCount      int
	rows, versions *pebble.Iterator
}

func (l *ledger) newRowCursor() *rowCursor { return &rowCursor{index: l.index} }

// seekPrefix reports whether *iterator, which it opens if necessary, is at the first row that starts with prefix.
func (c *rowCursor) seekPrefix(iterator **pebble.Iterator, prefix []byte) (isFound bool, err error) {
	if *iterator == nil {
		if *iterator, err = c.index.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix[0]}, UpperBound: []byte{prefix[0] + 1}}); err != nil {
			return false, err
		}
	}
	return (*iterator).SeekGE(prefix) && bytes.HasPrefix((*iterator).Key(), prefix), (*iterator).Error()
}

func (c *rowCursor) readRow(key treeKey) (row treeRow, err error) {
	if c.readCount++; c.readCount <= maxPointReadCount {
		return readRow(c.index, key)
	}
	isFound, err := c.seekPrefix(&c.rows, key.encode(tableTrees))
	if isFound {
		row.decode(c.rows.Value())
	}
	return row, err
}

// readFirstVersion is listVersions with a limit of 1.
func (c *rowCursor) readFirstVersion(key treeKey, root tree.Root) (version retention.PooledVersion, isFound bool, err error) {
	prefix := key.encode(tableVersions)
	if isFound, err = c.seekPrefix(&c.versions, prefix); isFound {
		version = decodeVersion(root, c.versions.Key()[len(prefix):], c.versions.Value())
	}
	return version, isFound, err
}

// Close ignores errors, which the reads have returned.
func (c *rowCursor) Close() {
	for _, iterator := range []*pebble.Iterator{c.rows, c.versions} {
		if iterator != nil {
			_ = iterator.Close()
		}
	}
}
