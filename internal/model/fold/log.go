package fold

import (
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// keyFormerChild is no register. It marks the rows of ScanFormerChildren.
const keyFormerChild claim.Key = "former_child"

// ScanFormerChildren yields at least the permanodes that have a superseded location in parent.
func (v *View) ScanFormerChildren(parent blob.Ref) iter.Seq[blob.Ref] {
	return v.scanPermanodes(v.buildRegisterPrefix(tableAncestry, registerID{permanode: parent, key: keyFormerChild}))
}

// ScanClaimsByTime yields the write time and the ref of each claim, in descending order from first on. If authors is
// not nil, it yields only their claims. It merges the authors' rows, at one seek for each author and each claim.
func (v *View) ScanClaimsByTime(authors []claim.DeviceID, first claim.Rank) iter.Seq[claim.Rank] {
	type authorCursor struct {
		prefix []byte
		next   claim.Rank
	}
	return func(yield func(claim.Rank) bool) {
		// cursors is in ascending order of next.
		var cursors []authorCursor
		addCursor := func(prefix, upperBound []byte) {
			if key := v.findLastKey(prefix, slices.Concat(prefix, upperBound)); key != nil {
				next := claim.DecodeRank([claim.RankSize]byte(key[len(prefix):]))
				index, _ := slices.BinarySearchFunc(cursors, next, func(cursor authorCursor, rank claim.Rank) int { return cursor.next.Compare(rank) })
				cursors = slices.Insert(cursors, index, authorCursor{prefix, next})
			}
		}
		for _, prefix := range v.listAuthorPrefixes(authors) {
			addCursor(prefix, append(claim.AppendRank(nil, first), 0))
		}
		for len(cursors) > 0 {
			newest := cursors[len(cursors)-1]
			if cursors = cursors[:len(cursors)-1]; !yield(newest.next) {
				return
			}
			addCursor(newest.prefix, claim.AppendRank(nil, newest.next))
		}
	}
}

// listAuthorPrefixes returns the prefixes in tableAuthors of authors or, if that is nil, of all authors.
func (v *View) listAuthorPrefixes(authors []claim.DeviceID) (prefixes [][]byte) {
	for _, author := range authors {
		prefixes = append(prefixes, slices.Clone(v.buildAuthorPrefix(author)))
	}
	if authors == nil {
		table := slices.Clone(v.startKey(tableAuthors))
		for key := v.findLastKey(table, codec.ComputeUpperBound(table)); key != nil; key = v.findLastKey(table, key) {
			key = key[:len(table)+authorKeySize]
			prefixes = append(prefixes, key)
		}
	}
	return prefixes
}

// findLastKey returns a copy of the greatest key in a half-open range, or nil.
func (r *reader) findLastKey(lowerBound, upperBound []byte) []byte {
	iterator := r.acquireIterator(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if iterator == nil {
		return nil
	}
	r.idleIterators = append(r.idleIterators, iterator)
	if !iterator.Last() {
		r.recordError(iterator.Error())
		return nil
	}
	return slices.Clone(iterator.Key())
}
