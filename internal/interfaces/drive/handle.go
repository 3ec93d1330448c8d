package drive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// handle is an open file.
type handle struct {
	file *file
	// isIndexer is set if its reads do not make a version loaded.
	isWriter, isIndexer bool
}

func (d *Drive) addHandleLocked(id uint64, added *handle) {
	f := d.addFileLocked(added.file)
	d.handles[id] = added
	if f.handleCount++; added.isWriter {
		// A database also changes through its log.
		if !f.IsUnclosed && f.IsChanged && !f.needsVerification && f.Header != headerDatabase {
			f.LastClose = closeReleased
		} else if !f.IsUnclosed || f.LastClose == closeReported {
			f.LastClose = closeNone
		}
		f.writerCount, f.IsUnclosed, f.needsVerification = f.writerCount+1, true, false
		d.changes.addFile(f)
	}
}

func (d *Drive) findHandle(id uint64) (*handle, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if found := d.handles[id]; found != nil {
		return found, nil
	}
	return nil, ErrStale
}

// resolveTargetLocked returns the file or directory of target. The node is nil for an open file that no longer has target's path.
func (d *Drive) resolveTargetLocked(ctx context.Context, target Target) (*node, *file, error) {
	n, err := d.requireEntryLocked(ctx, target.Path)
	if err == nil && (target.FileID == 0 || (n.file != nil && n.file.ID == target.FileID)) {
		return n, n.file, nil
	}
	if _, isFailure := errors.AsType[Failure](err); target.FileID == 0 || (err != nil && !isFailure) {
		return nil, nil, err
	}
	if live := d.files[target.FileID]; live != nil && live.handleCount > 0 {
		return nil, live, nil
	}
	return nil, nil, ErrStale
}

func (d *Drive) openFileLocked(ctx context.Context, request OpenRequest) (result OpenResult, err error) {
	n, f, err := d.resolveOpenLocked(ctx, request)
	if err != nil {
		return result, err
	}
	if request.IsWriter && request.Truncates && n != nil {
		if err := d.requireBundleLocked(n); err != nil {
			return result, err
		}
	}
	opened := &handle{file: f, isWriter: request.IsWriter, isIndexer: request.IsProbe || saverule.IsIndexer(request.Program)}
	d.addHandleLocked(request.HandleID, opened)
	switch {
	case request.IsWriter && n != nil:
		d.ensureSlotLocked(n)
	case !request.IsWriter && !opened.isIndexer:
		d.markLoadedLocked(f.Project, f.Source)
		isRenamed := n != nil && n.slot != nil && n.slot.base.Permanode != f.Source.Permanode
		if n != nil && n.bundle == nil && !f.Source.isZero() && !isRenamed {
			d.markNameLoadedLocked(directoryKey{n.project, n.parent.permanode}, n.name, f.Source)
		}
	}
	if request.IsWriter && request.Truncates {
		d.truncateLocked(f, 0)
	}
	// The API refuses a pruned version, which a file that was only renamed may have.
	if result.Attributes = f.describe(""); f.hasSourceBytes() && !f.IsChanged {
		root := f.Source.Content.Root
		result.Origin = Origin{Project: f.Project, InodeNumber: f.InodeNumber, Source: f.Source}
		isComplete, _ := d.peer.Content().IsComplete(f.Project, root) // A read reports the error.
		result.Content = Content{Claim: f.Source.Claim.String(), Ref: root.Ref.String(), Depth: root.Depth, IsComplete: isComplete}
	}
	return result, nil
}

func (d *Drive) resolveOpenLocked(ctx context.Context, request OpenRequest) (n *node, f *file, err error) {
	if !request.Creates {
		n, f, err = d.resolveTargetLocked(ctx, request.Target)
		if n == nil && err == nil && !request.AcceptsReplaced {
			err = ErrStale // Another program has the replaced version open.
		}
		if recent, _ := d.recent.Peek(request.FileID); errors.Is(err, ErrStale) && request.AcceptsReplaced && recent != nil && recent.hasSourceBytes() {
			f, err = cmp.Or(d.files[request.FileID], recent), nil
		}
	} else if n, err = d.resolveNameLocked(ctx, request.Path); err == nil {
		f = n.file
	}
	switch {
	case err != nil:
		return nil, nil, err
	case request.Creates && !n.exists():
		d.holdDatabaseLocked(ctx, n)
		return n, d.createFileLocked(n, fileState{IsExecutable: request.IsExecutable, Header: headerBlank}), nil
	case request.IsExclusive:
		return nil, nil, ErrExists
	case f == nil || f.IsDirectory:
		return nil, nil, ErrIsDirectory
	case f.IsSymlink:
		return nil, nil, ErrStale // The adapter resolves symlinks, so this one has just arrived.
	case request.IsWriter && n == nil && !f.acceptsWrites():
		return nil, nil, ErrStale
	case request.IsWriter && n != nil:
		err = d.checkChangeLocked(ctx, n)
	}
	if n != nil && !request.Truncates && err == nil {
		err = d.checkStoredSidecarLocked(ctx, n)
	}
	return n, f, err
}

// changeAttributes applies request as one write of the file, so that a truncation without a handle also closes it.
func (d *Drive) changeAttributes(ctx context.Context, request ChangeRequest) (result Attributes, err error) {
	if request.SetsSize && request.Size < 0 {
		return result, ErrInvalid
	} else if request.SetsSize && request.Size > tree.MaxFileSize {
		return result, ErrFileTooLarge
	}
	handleID := newID()
	err = d.runLocked(ctx, func() error {
		n, f, err := d.resolveTargetLocked(ctx, request.Target)
		switch {
		case err != nil:
			return err
		case n == nil && !f.acceptsWrites():
			return ErrStale
		case f == nil || f.IsDirectory:
			result = n.describe() // A directory stores no attributes.
			return nil
		}
		changesMode := request.SetsExecutable && request.IsExecutable != f.IsExecutable && !f.IsSymlink
		if result = f.describe(""); !request.SetsSize && !changesMode && (!request.SetsModTime || request.ModTime == f.ModTime) {
			return nil
		}
		if n != nil && (f.writerCount == 0 || d.isReadOnly(n)) {
			err = d.checkChangeLocked(ctx, n)
		}
		if request.SetsSize && request.Size > 0 && err == nil {
			err = d.requireSourceLocked(f)
		}
		if n != nil && err == nil {
			if err = d.requireBundleLocked(n); err == nil {
				d.ensureSlotLocked(n)
			}
		}
		if err != nil {
			return err
		}
		if request.SetsSize {
			d.addHandleLocked(handleID, &handle{file: f, isWriter: true})
			d.truncateLocked(f, request.Size)
		}
		if request.SetsModTime {
			f.ModTime, f.hasExplicitModTime = request.ModTime, true
		}
		f.IsExecutable = f.IsExecutable != changesMode
		d.changes.addFile(f)
		d.markChangedLocked(f)
		result = f.describe("")
		return nil
	})
	return result, errors.Join(err, d.releaseHandle(handleID))
}

func (d *Drive) createSymlink(ctx context.Context, request SymlinkRequest) (result Attributes, err error) {
	if request.Destination == "" || len(request.Destination) > maxSymlinkSize {
		return result, ErrInvalid
	}
	// The target is written before the symlink has a name, so no crash leaves an empty one.
	state := fileState{IsSymlink: true, Size: int64(len(request.Destination)), DataID: newID(), Header: headerOther}
	state.Checksum = xxhash.Sum64String(request.Destination)
	if err = d.waitForSpace(ctx, 2*state.Size); err == nil {
		err = d.journal.writeData(state.DataID, []byte(request.Destination), 0)
	}
	// A program cannot sync a symlink, so a sync of its directory must find the target durable.
	if err == nil {
		err = d.journal.syncData(state.DataID, true)
	}
	isNamed := false
	if err == nil {
		err = d.runLocked(ctx, func() error {
			n, err := d.resolveNameLocked(ctx, request.Path)
			if err != nil {
				return err
			} else if n.exists() {
				return ErrExists
			}
			f := d.createFileLocked(n, state)
			f.extents.addExtent(extent{0, f.Size})
			d.changes.writes = append(d.changes.writes, writeState{FileID: f.ID, Length: f.Size, ModTime: f.ModTime})
			result, isNamed = f.describe(n.name), true
			return nil
		})
	}
	if !isNamed {
		d.journal.removeData(state.DataID)
	}
	return result, err
}

// maxSymlinkSize is PATH_MAX of Linux.
const maxSymlinkSize = 4096

func (d *Drive) readSymlink(ctx context.Context, target Target, idleTimeout time.Duration) (destination string, err error) {
	var f *file
	var buffer []byte
	err = d.runLocked(ctx, func() (err error) {
		switch _, f, err = d.resolveTargetLocked(ctx, target); {
		case err != nil:
			return err
		case f == nil || !f.IsSymlink:
			return ErrInvalid
		case f.Size >= maxSymlinkSize:
			return ErrNameTooLong
		}
		buffer = make([]byte, f.Size)
		d.addFileLocked(f).handleCount++
		return nil
	})
	if buffer == nil {
		return "", err
	}
	length, readErr := d.readFile(ctx, f, buffer, 0, idleTimeout)
	return string(buffer[:length]), errors.Join(err, readErr, d.runLocked(ctx, func() error {
		f.handleCount--
		d.releaseFileLocked(f)
		return nil
	}))
}
