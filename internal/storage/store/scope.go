package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ScopeSize is the length of a Scope in bytes.
const ScopeSize = 16

// Scope is a namespace of blobs. Equal bytes in two scopes are two blobs, so no lookup, read, deduplication or removal
// in one scope depends on another. The zero value is the open scope, which has all blobs of formats 1 to 3.
type Scope [ScopeSize]byte

// IsOpen reports whether s is the open scope.
func (s Scope) IsOpen() bool { return s == Scope{} }

// getEncodedSize returns the bytes that s adds to a record header.
func (s Scope) getEncodedSize() int64 {
	if s.IsOpen() {
		return 0
	}
	return ScopeSize
}

// InScope returns a view of the same store, whose methods that take or visit refs apply to scope. All other methods,
// such as Compact, Scrub, Stats and Close, apply to the whole store. A view needs no release.
func (s *Store) InScope(scope Scope) *Store { return &Store{sharedState: s.sharedState, scope: scope} }

// ListScopes returns the open scope, and then each other one that has an indexed blob.
func (s *Store) ListScopes() ([]Scope, error) {
	if err := s.operations.begin(); err != nil {
		return nil, err
	}
	defer s.operations.end()
	return s.locations.listScopes()
}

func (t *locationTable) listScopes() ([]Scope, error) {
	iterator, err := t.index.db.NewIter(&pebble.IterOptions{LowerBound: []byte{tableScopedLocations}, UpperBound: []byte{tableScopedLocations + 1}})
	if err != nil {
		return nil, err
	}
	scopes, afterLastRef := []Scope{{}}, bytes.Repeat([]byte{0xff}, blob.RefSize+1)
	for isValid := iterator.First(); isValid; {
		key, isWellFormed := decodeLocationKey(iterator.Key())
		if !isWellFormed {
			return nil, errors.Join(t.reportMalformedRow(iterator.Key()), iterator.Close())
		}
		scopes = append(scopes, key.scope)
		isValid = iterator.SeekGE(append(appendScopePrefix(nil, key.scope), afterLastRef...))
	}
	return scopes, iterator.Close()
}

// assignScope gives the scope of the view to the blobs among records that name none. It does not change its argument.
func (s *Store) assignScope(records []Record) ([]Record, error) {
	if s.scope.IsOpen() {
		return records, nil
	}
	records = slices.Clone(records)
	for i := range records {
		record := &records[i]
		if !record.Scope.IsOpen() && record.Scope != s.scope {
			return nil, errcode.Invalid.Errorf("record %s has scope %x, and the view has scope %x", record.Ref, record.Scope, s.scope)
		}
		if record.Kind != KindDecision {
			record.Scope = s.scope
		}
	}
	return records, nil
}

// blobKey identifies a blob within the store.
type blobKey struct {
	scope Scope
	ref   blob.Ref
}

// compare gives the order of the location rows.
func (k blobKey) compare(other blobKey) int {
	if k.scope == other.scope {
		return k.ref.Compare(other.ref)
	}
	return cmp.Compare(string(k.scope[:]), string(other.scope[:]))
}

func (r Record) getKey() blobKey { return blobKey{r.Scope, r.Ref} }

func (h recordHeader) getKey() blobKey { return blobKey{h.scope, h.ref} }

func buildKeys(scope Scope, refs []blob.Ref) []blobKey {
	keys := make([]blobKey, len(refs))
	for i, ref := range refs {
		keys[i] = blobKey{scope, ref}
	}
	return keys
}

// findLocation looks ref up in the scope of the view.
func (s *Store) findLocation(ref blob.Ref) (location, error) {
	return s.locations.findLocation(blobKey{s.scope, ref})
}

// findLocations looks refs up in the scope of the view.
func (s *Store) findLocations(refs []blob.Ref) ([]location, error) {
	return s.locations.findLocations(buildKeys(s.scope, refs))
}
