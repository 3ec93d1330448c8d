package engine

import (
	"errors"
	"fmt"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/unit"
)

// isReservedDirectory reports whether localName is, or was when its removal failed, a directory that a change of a bundle has left.
func (o *localObserver) isReservedDirectory(localName string) bool {
	if o.options.Units == nil || !strings.HasPrefix(localName, localfs.ReservedPrefix) {
		return false
	}
	info, _ := o.parent.Stat(localName) // The next listing finds one that cannot be described now.
	return info.IsDirectory() || o.findOccupant(o.parent.node, localName) != nil
}

// cleanUpReserved disposes of an entry with a reserved name that no job uses. A directory that stays may have the bytes
// of a purged version or a late save, so it is reported, and tried again.
func (o *localObserver) cleanUpReserved(localName string) {
	if o.jobs.isOwnedName[localName] {
		return
	}
	parent := o.parent
	occupant, err := o.findOccupant(parent.node, localName), o.options.Leaves.CleanUp(parent.Directory, localName)
	if errors.Is(err, unit.ErrRestored) {
		o.scanner.markDirectory(parent.node, false)
		err = nil
	}
	if err == nil || !o.isReservedDirectory(localName) {
		o.observeAbsence(occupant, hintNone)
		return
	}
	local := &plan.Local{Location: plan.Location{Parent: parent.node, Name: localName}, LocalName: localName}
	o.reportUnreadable(occupant, local, fmt.Errorf("this former version of a bundle cannot be removed: %w", err))
}

// markReserved schedules the reserved names beside a bundle that done was to change. They raise no events.
func (r *round) markReserved(done *task) {
	local := done.Node.Local
	if local == nil || local.Kind != localfs.KindUnit || done.source == nil {
		return
	}
	names, _ := done.source.ListNames() // The next scan reports the error.
	for _, name := range names {
		if strings.HasPrefix(name, localfs.ReservedPrefix) {
			r.scanner.markLocal(local.Parent, name, hintNone)
		}
	}
}
