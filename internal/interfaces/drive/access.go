package drive

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// A device without write access accepts no change that would need a claim. What it had accepted before stays in the
// overlay, until a new grant publishes it or the user removes it.

func (d *Drive) isReadOnly(n *node) bool {
	return d.peer.Catalog().GetRole(d.peer.DeviceID(), n.project) != catalog.RoleWrite
}

// describeLocked is n.describe with the lack of write access.
func (d *Drive) describeLocked(n *node) Attributes {
	described := n.describe()
	described.IsLocked = described.IsLocked || (n.file != nil && d.isReadOnly(n))
	return described
}

// checkChangeLocked returns why n cannot be changed, or nil. A reader of a database needs its sidecar files.
func (d *Drive) checkChangeLocked(ctx context.Context, n *node) error {
	if !d.isReadOnly(n) {
		return n.lockErr
	}
	isPublished := n.exists() && (n.slot == nil || !n.slot.base.isZero())
	if name, hasSuffix := sqlitefile.CutSuffix(n.name); hasSuffix && !isPublished {
		if database, err := d.findChildLocked(ctx, n.parent, name); err == nil && database.file != nil {
			return n.lockErr
		}
	}
	return d.peer.Catalog().CheckWriteAccess(n.project)
}

// checkWriteLocked is checkChangeLocked for an open file.
func (d *Drive) checkWriteLocked(f *file) error {
	if s := f.slot; s == nil || isSharedMemory(s) {
		return nil
	}
	return d.peer.Catalog().CheckWriteAccess(f.Project)
}

// discardChangeLocked removes what the overlay has at remotePath if the project is read-only, so that the name shows
// the published entry again. A bundle is as published again once it has no changed file.
func (d *Drive) discardChangeLocked(ctx context.Context, remotePath string) (isDiscarded bool, err error) {
	n, err := d.resolvePathLocked(ctx, remotePath)
	if err != nil || n == nil || n.slot == nil || n.file == nil || n.file.IsDirectory || !d.isReadOnly(n) || isSidecar(n.slot) || !n.file.IsChanged {
		return false, err
	}
	root := n.slot.directory.bundle
	d.removeSlotLocked(n.slot)
	hasChangedFile := func(s *slot) bool { return s.file != nil && !s.file.IsDirectory && s.file.IsChanged && !isSidecar(s) }
	if root != nil && root.slot != nil && !slices.ContainsFunc(root.listMemberSlots(), hasChangedFile) {
		d.removeSlotLocked(root.slot)
	}
	return true, nil
}
