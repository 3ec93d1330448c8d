package engine

import "errors"

// ErrUnknownBinding means that the claim which created the remote directory is lost. Nobody has deleted the directory.
var ErrUnknownBinding = errors.New("the store has no claim of the remote directory")

func (e *Engine) isBindingUnknown(binding Binding) bool {
	mirror := e.remote.mirror
	if binding.Permanode.IsZero() {
		return len(mirror.ListOccupants(binding.Path, e.loadMoves())) == 0 && mirror.Err() == nil
	}
	return len(mirror.ListLocations(binding.Permanode)) == 0 && mirror.Err() == nil
}
