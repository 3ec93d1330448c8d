package drive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// This file has the requests that change names. Each resolves and checks all that it needs before its first change.

// resolveNameLocked is resolvePathLocked for a name that a request creates, replaces or removes.
func (d *Drive) resolveNameLocked(ctx context.Context, remotePath string) (*node, error) {
	n, err := d.resolvePathLocked(ctx, remotePath)
	switch {
	case err != nil:
		return nil, err
	case n == nil || n.parent == nil:
		return nil, ErrNotPermitted // Projects are created and dropped by commands.
	case !n.exists() && len(n.name) > namespace.MaxNameSize:
		return nil, ErrNameTooLong
	case n.bundle != nil && !n.exists():
		err = bundle.Draft{}.PutMember(bundle.Member{Path: n.getMemberPath()})
	}
	if err = cmp.Or(d.checkChangeLocked(ctx, n), err); err != nil {
		return n, err
	}
	return n, d.requireBundleLocked(n)
}

// createFileLocked gives the absent name n a new file.
func (d *Drive) createFileLocked(n *node, state fileState) *file {
	state.identity, state.Project, state.ModTime = newIdentity(), n.project, time.Now().UnixNano()
	created := d.addFileLocked(&file{fileState: state})
	if created.IsDirectory && n.bundle == nil {
		created.members = map[string]*directory{}
	}
	d.setFileLocked(d.ensureSlotLocked(n), created)
	n.file = created
	return created
}

func (d *Drive) makeDirectoryLocked(ctx context.Context, remotePath string) (Attributes, error) {
	n, err := d.resolveNameLocked(ctx, remotePath)
	if err != nil {
		return Attributes{}, err
	}
	if n.exists() {
		return Attributes{}, ErrExists
	}
	patterns, err := d.options.Bundles.GetPatterns(ctx, n.project)
	if err != nil {
		return Attributes{}, err
	}
	if n.bundle != nil || patterns.MatchName(n.name) {
		return d.createFileLocked(n, fileState{IsDirectory: true}).describe(n.name), nil
	}
	if err := d.publishHiddenLocked(ctx, n.slot); err != nil {
		return Attributes{}, err
	}
	entry, err := d.commitChangeLocked(ctx, n.project, namespace.Change{Kind: namespace.ChangeCreateDirectory, Path: n.path, Parent: n.parent.permanode})
	if err != nil {
		return Attributes{}, err
	}
	n.isPlainDirectory, n.permanode = true, entry.Permanode
	return n.describe(), nil
}

// publishHiddenLocked publishes slots without files now. An element may be nil.
func (d *Drive) publishHiddenLocked(ctx context.Context, slots ...*slot) error {
	slots = slices.DeleteFunc(slots, func(s *slot) bool { return s == nil || s.file != nil || !s.isLive() })
	d.commitRemovalsLocked(ctx, slots)
	for _, s := range slots {
		if s.isLive() {
			return s.failure
		}
	}
	return nil
}

func (d *Drive) removeEntryLocked(ctx context.Context, request RemoveRequest) error {
	if isDiscarded, err := d.discardChangeLocked(ctx, request.Path); isDiscarded || err != nil {
		return err
	}
	n, err := d.resolveNameLocked(ctx, request.Path)
	if err == nil {
		err = d.checkRemovableLocked(ctx, n, request.IsDirectory)
	}
	if err != nil {
		return err
	}
	if n.isPlainDirectory {
		return d.removeDirectoryLocked(ctx, n)
	}
	s := d.ensureSlotLocked(n)
	d.endTransactionLocked(s)
	d.discardFileLocked(d.setFileLocked(s, nil))
	d.settleSlotLocked(s)
	return nil
}

// checkRemovableLocked requires an empty directory if isDirectory is set, and otherwise a file or a symlink.
func (d *Drive) checkRemovableLocked(ctx context.Context, n *node, isDirectory bool) error {
	switch {
	case !n.exists():
		return ErrNotFound
	case n.isDirectory() && !isDirectory:
		return ErrIsDirectory
	case !n.isDirectory() && isDirectory:
		return ErrNotDirectory
	case !isDirectory:
		return nil
	}
	children, err := d.listChildrenLocked(ctx, n, 0)
	if len(children) > 0 {
		return ErrNotEmpty
	}
	return err
}

// discardFileLocked follows the removal of the name of f, which may be nil.
func (d *Drive) discardFileLocked(f *file) {
	if f == nil {
		return
	}
	if f.movedFrom != nil {
		d.cancelMoveLocked(f.movedFrom)
	}
	d.releaseFileLocked(f)
}

func (d *Drive) removeDirectoryLocked(ctx context.Context, n *node) error {
	if found := d.findSlotsLocked(n); found != nil {
		if err := d.publishHiddenLocked(ctx, slices.Collect(maps.Values(found.slots))...); err != nil {
			return err
		}
	}
	_, err := d.commitChangeLocked(ctx, n.project, namespace.Change{
		Kind: namespace.ChangeDelete, Path: n.path, Parent: n.parent.permanode, Base: namespace.Base{Permanode: n.permanode},
	})
	if errors.Is(err, ErrStale) {
		return ErrNotEmpty // A child has arrived, or was edited elsewhere while it was deleted here.
	}
	return err
}

func (d *Drive) renameEntryLocked(ctx context.Context, request RenameRequest) error {
	source, sourceErr := d.resolveNameLocked(ctx, request.Source)
	destination, err := d.resolveNameLocked(ctx, request.Destination)
	if err := cmp.Or(sourceErr, err); err != nil {
		return err
	}
	if err := d.checkRenameLocked(ctx, source, destination, request.IsExclusive); err != nil || source.path == destination.path {
		return err
	}
	if destination.isPlainDirectory {
		if err := d.removeDirectoryLocked(ctx, destination); err != nil {
			return err
		}
		destination.isPlainDirectory = false
	}
	switch {
	case source.isPlainDirectory:
		return d.moveDirectoryLocked(ctx, source, destination)
	case source.isDirectory() && source.bundle != nil:
		return d.moveMembersLocked(ctx, source, destination)
	}
	if source.file.Header == headerSidecar {
		d.holdDatabaseLocked(ctx, destination)
	}
	return d.moveFileLocked(ctx, source, destination)
}

func (d *Drive) checkRenameLocked(ctx context.Context, source, destination *node, isExclusive bool) error {
	isSameBundle := source.bundle == nil && destination.bundle == nil
	if source.bundle != nil && destination.bundle != nil {
		isSameBundle = source.bundle.path == destination.bundle.path
	}
	switch {
	case !source.exists():
		return ErrNotFound
	case source.project != destination.project:
		return ErrCrossDevice
	case destination.exists() && isExclusive:
		return ErrExists
	case source.path == destination.path:
		return nil
	case slashpath.Contains(source.path, destination.path):
		return ErrInvalid
	case source.isDirectory() && !isSameBundle:
		return ErrCrossDevice
	case destination.exists():
		if err := d.checkRemovableLocked(ctx, destination, source.isDirectory()); err != nil {
			return err
		}
	}
	if source.bundle != nil && isSameBundle {
		// Both paths must share the root, which is not live yet if the bundle has no slot.
		destination.bundle = source.bundle
	}
	return nil
}

func (d *Drive) moveDirectoryLocked(ctx context.Context, source, destination *node) error {
	if destination.file != nil { // It is an empty bundle.
		d.discardFileLocked(d.setFileLocked(d.ensureSlotLocked(destination), nil))
		d.settleSlotLocked(destination.slot)
	}
	if err := d.publishHiddenLocked(ctx, destination.slot); err != nil {
		return err
	}
	_, err := d.commitChangeLocked(ctx, source.project, namespace.Change{
		Kind: namespace.ChangeMove, Source: source.path, Path: destination.path, Parent: destination.parent.permanode, Base: namespace.Base{Permanode: source.permanode},
	})
	return err
}

// moveMembersLocked moves a directory within its bundle.
func (d *Drive) moveMembersLocked(ctx context.Context, source, destination *node) error {
	moves := [][2]*node{{source, destination}}
	for index := 0; index < len(moves); index++ {
		from, to := moves[index][0], moves[index][1]
		if !from.isDirectory() {
			continue
		}
		children, err := d.listChildrenLocked(ctx, from, math.MaxInt)
		if err != nil {
			return err
		}
		for _, child := range children {
			moved := to.newChild(child.name)
			if err := (bundle.Draft{}).PutMember(bundle.Member{Path: moved.getMemberPath()}); err != nil {
				return err
			}
			if slots := d.findSlotsLocked(to); slots != nil {
				moved.slot = slots.slots[child.name]
			}
			moves = append(moves, [2]*node{child, moved})
		}
	}
	for _, move := range moves {
		d.swapNameLocked(move[0], move[1])
	}
	return nil
}

// swapNameLocked gives the name of destination to the file of source, and hides the name of source.
func (d *Drive) swapNameLocked(source, destination *node) {
	from, to := d.ensureSlotLocked(source), d.ensureSlotLocked(destination)
	if to.directory.bundle == nil {
		moveRuns(from, to)
	}
	moved := d.setFileLocked(from, nil)
	d.movedInodes.Add(moved.InodeNumber, struct{}{})
	d.discardFileLocked(d.setFileLocked(to, moved))
	d.settleSlotLocked(from)
}

// moveFileLocked renames a file, a symlink or a whole bundle. One that replaces another is a new version of that.
// Otherwise it keeps its permanode, unless it becomes the backup of a file that a program is about to write.
func (d *Drive) moveFileLocked(ctx context.Context, source, destination *node) error {
	isPublished := source.slot == nil || !source.slot.base.isZero()
	isFree := !destination.exists() && destination.slot == nil
	if !isPublished || !isFree || source.bundle != nil || destination.bundle != nil {
		d.swapNameLocked(source, destination)
		return nil
	}
	from, moved := d.ensureSlotLocked(source), source.file
	wasChanged := moved.IsChanged
	d.swapNameLocked(source, destination)
	from.movedFile, moved.movedFrom = moved, from
	isBackup := saverule.MayBeBackupName(destination.name, source.name) || isTemporaryName(destination.name)
	if isBackup && source.parent.path == destination.parent.path {
		return nil
	}
	// If this fails, the rename has still happened on the drive, and the publisher repeats it.
	d.commitRemovalsLocked(ctx, []*slot{from})
	if to := moved.slot; !wasChanged && !from.isLive() && to.base.Content == moved.Source.Content {
		d.markPublishedLocked(moved, to.base)
		d.settleSlotLocked(to)
	}
	return nil
}
