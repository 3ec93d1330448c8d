package reconcile

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// suffixLimit exceeds the first byte of every suffix. A row of a set is a key and an optional suffix, in
// which the caller records why the key is a member. A key is in the set while it has a row. Summaries,
// exchanges and Scan ignore suffixes; Contains and VisitContained look for exactly the given row.
const suffixLimit = 0xff

func (s *Set) trimSuffix(row []byte) []byte { return row[:min(len(row), s.keySize)] }

// RemoveAll empties the set when the caller commits batch.
func (s *Set) RemoveAll(batch *pebble.Batch) error {
	if err := s.log.appendRow(batch, nil); err != nil {
		return err
	}
	lower, upper := s.members.encodeBounds(interval{})
	return batch.DeleteRange(lower, upper, nil)
}

// VisitRows calls visit with the rows whose key starts with each of prefixes, and with that prefix's index. If
// visit returns false, it continues at the next prefix. It is fastest for ascending prefixes. The row is
// valid only during the call.
func (s *Set) VisitRows(prefixes [][]byte, visit func(index int, row []byte) bool) (err error) {
	cursor := memberCursor{set: s, reader: s.db}
	defer func() { err = errors.Join(err, cursor.Close()) }()
	for index, prefix := range prefixes {
		upper := bytes.Repeat([]byte{suffixLimit}, s.keySize+1)
		copy(upper, prefix)
		if err := cursor.seekInterval(interval{prefix, upper}); err != nil {
			return err
		}
		for cursor.iterator.Valid() && visit(index, cursor.getRow()) {
			cursor.iterator.Next()
		}
		if err := cursor.iterator.Error(); err != nil {
			return err
		}
	}
	return nil
}
