package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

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

// DeriveScope returns the scope that belongs to a project. It has blobs only if the project has been private.
func DeriveScope(project [blob.RefSize]byte) Scope { return Scope(project[:ScopeSize]) }

// ListStoredScopes returns the open scope, and then each other one that has had a blob since Open.
// The caller must not change the result.
func (s *Store) ListStoredScopes() []Scope { return *s.locations.scopes.Load() }

// registerScopes precedes the indexing of entries.
func (t *locationTable) registerScopes(entries []entry) {
	for i := range entries {
		t.registerScope(entries[i].Scope)
	}
}

func (t *locationTable) registerScope(scope Scope) {
	for !t.hasScope(scope) {
		previous := t.scopes.Load()
		if index, isPresent := slices.BinarySearchFunc(*previous, scope, Scope.compare); !isPresent {
			t.scopes.CompareAndSwap(previous, new(slices.Insert(slices.Clone(*previous), index, scope)))
		}
	}
}

func (t *locationTable) hasScope(scope Scope) bool {
	_, isPresent := slices.BinarySearchFunc(*t.scopes.Load(), scope, Scope.compare)
	return isPresent
}

func (s Scope) compare(other Scope) int { return bytes.Compare(s[:], other[:]) }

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
	return k.scope.compare(other.scope)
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
