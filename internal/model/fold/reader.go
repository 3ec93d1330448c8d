package fold

import (
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/pipeline"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// reader reads one project's rows from a snapshot or the database. It keeps the first error, after which
// every row appears absent, so its user checks once, before acting on what it has read.
type reader struct {
	source  pebble.Reader
	project claim.ProjectID
	err     error

	pointIterator *pebble.Iterator
	idleIterators []*pebble.Iterator
	keyBuffer     [192]byte
}

func (r *reader) recordError(err error) {
	if r.err == nil {
		r.err = err
	}
}

// readRow returns a copy of the value of key, or nil if it is absent. It stops at the newest level
// that has the key, but skips the Bloom filters of the last level.
func (r *reader) readRow(key []byte) []byte {
	if r.err != nil {
		return nil
	}
	value, closer, err := r.source.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.err = err
		}
		return nil
	}
	defer func() { r.recordError(closer.Close()) }()
	return append([]byte{}, value...)
}

// probeRow is readRow for a key that is probably absent: it uses the Bloom filters of every level.
func (r *reader) probeRow(key []byte) []byte {
	if r.pointIterator == nil && r.err == nil {
		r.pointIterator, r.err = r.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	}
	if r.err != nil {
		return nil
	}
	if !r.pointIterator.SeekPrefixGE(key) {
		r.err = r.pointIterator.Error()
		return nil
	}
	var value []byte
	if value, r.err = r.pointIterator.ValueAndErr(); r.err != nil {
		return nil
	}
	return append([]byte{}, value...)
}

// scanRows yields the rest of the key and the value of each row with prefix, starting at the key
// prefix+from. Both slices are valid for one iteration. Scans may be nested.
func (r *reader) scanRows(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	options := pebble.IterOptions{LowerBound: slices.Concat(prefix, from), UpperBound: codec.ComputeUpperBound(prefix)}
	return func(yield func(suffix, value []byte) bool) {
		iterator := r.acquireIterator(&options)
		if iterator == nil {
			return
		}
		defer func() { r.idleIterators = append(r.idleIterators, iterator) }()
		// NextPrefix seeks past the shadowed versions of a frequently rewritten row; Next visits each.
		for isValid := iterator.First(); isValid; isValid = iterator.NextPrefix() {
			value, err := iterator.ValueAndErr()
			if r.recordError(err); r.err != nil || !yield(iterator.Key()[len(prefix):], value) {
				return
			}
		}
		r.recordError(iterator.Error())
	}
}

// acquireIterator returns an iterator, or nil after an error.
func (r *reader) acquireIterator(options *pebble.IterOptions) (iterator *pebble.Iterator) {
	if r.err != nil {
		return nil
	}
	if last := len(r.idleIterators) - 1; last >= 0 {
		iterator, r.idleIterators = r.idleIterators[last], r.idleIterators[:last]
		iterator.SetBounds(options.LowerBound, options.UpperBound)
		return iterator
	}
	iterator, r.err = r.source.NewIter(options)
	return iterator
}

// closeIterators returns the first error.
func (r *reader) closeIterators() error {
	if r.pointIterator != nil {
		r.recordError(r.pointIterator.Close())
	}
	for _, iterator := range r.idleIterators {
		r.recordError(iterator.Close())
	}
	return r.err
}

// lookupsPerWorker is the number of lookups that is worth a goroutine.
const lookupsPerWorker = 32

// readInParallel calls read for each item, with r or with a reader of the same source on another goroutine.
func readInParallel[Item any](r *reader, items []Item, read func(*reader, *Item)) {
	r.recordError(pipeline.ProcessInParallel(items, len(items)/lookupsPerWorker, func(part []Item) (err error) {
		worker := r
		if len(part) < len(items) {
			worker = &reader{source: r.source, project: r.project, err: r.err}
			defer func() { err = worker.closeIterators() }()
		}
		for index := range part {
			read(worker, &part[index])
		}
		return nil
	}))
}
