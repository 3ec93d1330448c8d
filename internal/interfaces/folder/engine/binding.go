package engine

import (
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ErrUnknownBinding means that the claim which created the remote directory is lost. Nobody has deleted the directory.
var ErrUnknownBinding = errors.New("the store has no claim of the remote directory")

func (e *Engine) isBindingUnknown(binding Binding) bool {
	mirror := e.remote.mirror
	if binding.Permanode.IsZero() {
		return len(mirror.ListOccupants(binding.Path, e.loadMoves())) == 0 && mirror.Err() == nil
	}
	return len(mirror.ListLocations(binding.Permanode)) == 0 && mirror.Err() == nil
}

// isUnrelatedDirectory reports whether members have merely got the path of the folder's deleted directory, and
// have none of its entries. To follow them would empty the folder.
func (e *Engine) isUnrelatedDirectory(binding Binding, members []blob.Ref) bool {
	if binding.Permanode.IsZero() || slices.Contains(members, binding.Permanode) || e.isBindingUnknown(binding) {
		return false
	}
	records := e.state.ListChildren(state.RootID, sampleSize)
	return len(records) > 0 && !slices.ContainsFunc(records, func(record *state.Record) bool {
		path, isListed := e.remote.mirror.Locate(record.Permanode)
		return isListed && slashpath.Contains(binding.Path, path)
	})
}
