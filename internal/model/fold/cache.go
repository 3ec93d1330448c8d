package fold

import (
	"bytes"
	"hash/maphash"
	"math"

	"github.com/permanode-mesh/pmesh/internal/base/recent"
)

const (
	// cacheGenerationSize bounds each of the two generations of the row cache, in bytes.
	cacheGenerationSize = 4 << 20
	cacheEntryOverhead  = 48
)

// fingerprint identifies a key by 128 bits that depend on seeds private to the process.
type fingerprint [2]uint64

type keyHasher [2]maphash.Seed

func (h keyHasher) computeFingerprint(key []byte) fingerprint {
	return fingerprint{maphash.Bytes(h[0], key), maphash.Bytes(h[1], key)}
}

// rowCache holds the rows that transactions are likely to read again: hot nodes and registers, and
// recent operation records. A hit in Pebble costs several times a write. Values are immutable, and nil
// is an absent row. When the current generation is full it replaces the previous one.
//
// Transactions write through the cache before their batch commits, so a failed commit discards it.
type rowCache struct {
	rows             recent.Map[fingerprint, []byte]
	currentSize      int
	supersededRecord [1]byte
}

func newRowCache() *rowCache {
	return &rowCache{}
}

func (c *rowCache) getRow(id fingerprint) (value []byte, isCached bool) {
	return c.rows.Get(id)
}

func (c *rowCache) putRow(id fingerprint, value []byte) {
	if c.currentSize > cacheGenerationSize {
		c.rows.Rotate()
		c.currentSize = 0
	}
	if replaced, isCached := c.rows.GetCurrent(id); isCached {
		c.currentSize -= cacheEntryOverhead + len(replaced)
	}
	c.rows.Put(id, value, math.MaxInt)
	c.currentSize += cacheEntryOverhead + len(value)
}

// updateRow records a write. It admits every operation record, but another row only after a read.
func (c *rowCache) updateRow(row queuedRow) {
	if row.key[0] != tableRecords {
		if _, isCached := c.getRow(row.id); !isCached {
			return
		}
	} else if len(row.value) > 0 && !isOverflowRecord(row.value) {
		c.putRow(row.id, c.supersededRecord[:]) // A transaction reads no more of such a record.
		return
	}
	c.putRow(row.id, bytes.Clone(row.value))
}
