package claim

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// KeyStaleSave is not a register. Its operation has a StaleSave that describes the claim's put on the same permanode.
const KeyStaleSave Key = "stale_save"

// maxStaleAuthorCount bounds StaleSave.Authors.
const maxStaleAuthorCount = 16

// StaleSave says that a put may come from an editor that had not reloaded the file: it is nearer to an earlier
// version than to its base, or it has followed the arrival of its base on a disk that does not show reads.
type StaleSave struct {
	// Replaced is the claim of the base, which has the removed changes. It can be a merge record.
	Replaced blob.Ref
	// Authors made the changes between the earlier version and the base.
	Authors []DeviceID
}

// AddAuthor does nothing if Authors has author or is full.
func (s *StaleSave) AddAuthor(author DeviceID) {
	if !slices.Contains(s.Authors, author) && len(s.Authors) < maxStaleAuthorCount {
		s.Authors = append(s.Authors, author)
	}
}

// Encode returns the operation's value.
func (s StaleSave) Encode() []byte {
	value := slices.Clone(s.Replaced[:])
	for _, author := range s.Authors {
		value = append(value, author[:]...)
	}
	return value
}

// FindStaleSave returns the claim's well-formed StaleSave for permanode, if it has one.
func (b *Body) FindStaleSave(permanode blob.Ref) (save StaleSave, isFound bool) {
	index := slices.IndexFunc(b.Operations, func(operation Operation) bool {
		return operation.Key == KeyStaleSave && operation.Permanode == permanode
	})
	if index < 0 {
		return save, false
	}
	decoder := codec.NewDecoder(b.Operations[index].Value)
	for save.Replaced = decoder.ReadRef(); decoder.Len() >= blob.RefSize; {
		save.Authors = append(save.Authors, DeviceID(decoder.ReadRef()))
	}
	return save, decoder.Finish() == nil
}
