// Package indexrow reads and deletes rows of the Pebble index by key prefix.
package indexrow

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

// Read returns a copy of the value of key.
func Read(reader pebble.Reader, key []byte) (value []byte, isPresent bool, err error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, err
	}
	return bytes.Clone(value), true, closer.Close()
}

// Scan visits the rows that start with prefix until visit returns false.
func Scan(reader pebble.Reader, prefix []byte, visit func(key, value []byte) bool) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: codec.ComputeUpperBound(prefix)})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; {
		isValid = visit(iterator.Key(), iterator.Value()) && iterator.Next()
	}
	return iterator.Close()
}

// ScanPrefixes visits the rows that start with each of prefixes. It is fastest if they ascend.
func ScanPrefixes(reader pebble.Reader, prefixes [][]byte, visit func(key, value []byte)) error {
	if len(prefixes) == 0 {
		return nil
	}
	iterator, err := reader.NewIter(nil)
	if err != nil {
		return err
	}
	for index := 0; index < len(prefixes) && iterator.Error() == nil; index++ {
		iterator.SetBounds(prefixes[index], codec.ComputeUpperBound(prefixes[index]))
		for isValid := iterator.SeekGE(prefixes[index]); isValid; isValid = iterator.Next() {
			visit(iterator.Key(), iterator.Value())
		}
	}
	return iterator.Close()
}

// Exists reports whether a key starts with prefix.
func Exists(reader pebble.Reader, prefix []byte) (isFound bool, err error) {
	err = Scan(reader, prefix, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound, err
}

// DeletePrefix deletes the rows that start with prefix, with one range tombstone.
func DeletePrefix(writer pebble.Writer, prefix []byte) error {
	return writer.DeleteRange(prefix, codec.ComputeUpperBound(prefix), pebble.NoSync)
}
