package claim

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// KeyStaleSave is not a register. Its operation has a StaleSave that describes the claim's put on the same permanode.
const KeyStaleSave Key = "stale_save"

// StaleSave says that a put is nearer to an earlier version than to its base, as after a save by an editor
// that had not reloaded the file.
type StaleSave struct {
	// Replaced is the claim of the base, which has the removed changes. It can be a merge record.
	Replaced blob.Ref
	// Authors made the changes between the earlier version and the base.
	Authors []DeviceID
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
