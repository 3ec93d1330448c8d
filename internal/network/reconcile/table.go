package reconcile

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// table is the common prefix of the Pebble keys of one table and project.
type table []byte

func (t table) encodeKey(key []byte) []byte { return slices.Concat([]byte(t), key) }

func (t table) encodeBounds(bounds interval) (lower, upper []byte) {
	if bounds.upper == nil {
		bounds.upper = bytes.Repeat([]byte{0xff}, maxKeySize+2)
	}
	return t.encodeKey(bounds.lower), t.encodeKey(bounds.upper)
}

// setRow adds a row to batch without allocating.
func (t table) setRow(batch *pebble.Batch, key, value []byte) error {
	operation := batch.SetDeferred(len(t)+len(key), len(value))
	copy(operation.Key[copy(operation.Key, t):], key)
	copy(operation.Value, value)
	return operation.Finish()
}

// readRow calls decode with the value of key, if the row exists.
func (t table) readRow(reader pebble.Reader, key []byte, decode func(value []byte) error) (isFound bool, err error) {
	value, closer, err := reader.Get(t.encodeKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, errors.Join(decode(value), closer.Close())
}
