package store

import (
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// LocatedBlob is the result of one lookup of LocateBlobs.
type LocatedBlob struct{ stored location }

// IsPresent reports whether the blob was stored at the time of the lookup.
func (b LocatedBlob) IsPresent() bool { return b.stored.isPresent() }

// IsAwaited reports whether an absent blob lies on a disk that has been offline for less than Options.RepairDelay.
func (b LocatedBlob) IsAwaited() bool { return b.stored.isAwaited }

// Scope returns the scope of a present blob.
func (b LocatedBlob) Scope() Scope { return b.stored.scope }

// Size returns the length of a present blob in bytes.
func (b LocatedBlob) Size() int { return b.stored.getPlainSize() }

// StoredSize returns the length of the payload after compression, or 0 for an absent blob.
func (b LocatedBlob) StoredSize() int64 { return b.stored.size }

// LocateBlobs is Stat for many refs, which share the cost of opening the index's tables. The results
// are in the order of refs.
func (s *Store) LocateBlobs(refs []blob.Ref) ([]LocatedBlob, error) {
	if err := s.operations.begin(); err != nil {
		return nil, err
	}
	defer s.operations.end()
	found, err := s.findLocations(refs)
	if err != nil {
		return nil, err
	}
	blobs := make([]LocatedBlob, len(refs))
	for i := range blobs {
		blobs[i].stored = found[i]
	}
	return blobs, nil
}
