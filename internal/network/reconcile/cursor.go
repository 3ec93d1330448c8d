package reconcile

import (
	"bytes"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

// maxKeysPerIterator bounds the lifetime of an iterator, which pins the memtables that it has seen.
// They count against the block cache, and 16 long-lived iterators can pin enough to empty it.
const maxKeysPerIterator = 1024

// memberCursor reads the keys of a set through one lazily opened iterator.
type memberCursor struct {
	set      *Set
	reader   pebble.Reader
	iterator *pebble.Iterator
	// keyCount counts the keys that fillList has read from iterator.
	keyCount int
}

// seekInterval restricts the iterator to bounds and positions it at the first key.
func (c *memberCursor) seekInterval(bounds interval) (err error) {
	if c.keyCount >= maxKeysPerIterator {
		if err := c.Close(); err != nil {
			return err
		}
	}
	lower, upper := c.set.members.encodeBounds(bounds)
	if c.iterator != nil {
		c.iterator.SetBounds(lower, upper)
	} else if c.iterator, err = c.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}); err != nil {
		return err
	}
	c.iterator.SeekGE(lower)
	return c.iterator.Error()
}

func (c *memberCursor) getRow() []byte { return c.iterator.Key()[len(c.set.members):] }

func (c *memberCursor) getKey() []byte { return c.getRow()[:c.set.keySize] }

// skipKey moves past all rows of the current key.
func (c *memberCursor) skipKey() {
	var buffer [maxKeySize]byte
	key := append(buffer[:0], c.getKey()...)
	if c.iterator.Next() && bytes.Equal(c.getKey(), key) {
		c.iterator.SeekGE(append(c.set.members.encodeKey(key), suffixLimit))
	}
}

// scanKeys calls visit for each key in bounds until it returns false.
func (c *memberCursor) scanKeys(bounds interval, visit func(key []byte) bool) error {
	if err := c.seekInterval(bounds); err != nil {
		return err
	}
	for c.iterator.Valid() && visit(c.getKey()) {
		c.skipKey()
	}
	return c.iterator.Error()
}

// fillList appends keys from the iterator's position until keys has limit of them or none remains.
func (c *memberCursor) fillList(keys *keyList, limit int) error {
	for ; len(keys.data) < limit*keys.keySize && c.iterator.Valid(); c.skipKey() {
		keys.data = append(keys.data, c.getKey()...)
		c.keyCount++
	}
	return c.iterator.Error()
}

// Close releases the iterator. The next seek opens another.
func (c *memberCursor) Close() error {
	if c.iterator == nil {
		return nil
	}
	iterator := c.iterator
	c.iterator, c.keyCount = nil, 0
	return iterator.Close()
}

// keyList is a concatenation of ascending keys.
type keyList struct {
	data    []byte
	keySize int
}

func (l keyList) countKeys() int { return len(l.data) / l.keySize }

func (l keyList) getKey(index int) []byte { return l.data[index*l.keySize : (index+1)*l.keySize] }

// selectRange returns the keys that are in scope.
func (l keyList) selectRange(scope prefix) keyList {
	start := sort.Search(l.countKeys(), func(index int) bool { return scope.locateKey(l.getKey(index)) >= 0 })
	end := sort.Search(l.countKeys(), func(index int) bool { return scope.locateKey(l.getKey(index)) > 0 })
	return keyList{data: l.data[start*l.keySize : end*l.keySize], keySize: l.keySize}
}
