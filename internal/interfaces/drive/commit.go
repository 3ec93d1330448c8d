package drive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// deleteMark lets a restore see the claims of one recursive delete as one command, as it does those of a folder.
var deleteMark = []byte("drive")

// commitChangesLocked returns a result for each of changes, which are of one kind.
func (d *Drive) commitChangesLocked(ctx context.Context, project claim.ProjectID, changes []namespace.Change) []namespace.ChangeResult {
	options := namespace.PublishOptions{BeforeCommit: func(int64, int, []namespace.ChangeResult) error { return nil }}
	var results []namespace.ChangeResult
	var err error
	// A claim that takes a name away must not outlast the record of where its file has gone.
	if kind := changes[0].Kind; kind == namespace.ChangeDelete || kind == namespace.ChangeMove {
		if err = d.prepareSyncLocked(); err == nil {
			err = d.journal.syncLog()
		}
	}
	if changes[0].Kind == namespace.ChangeDelete {
		options.FolderMark = deleteMark
	}
	if err == nil {
		results, err = d.peer.Namespace().PublishChanges(ctx, project, changes, options)
	}
	d.invalidateEntriesLocked()
	results = append(results, make([]namespace.ChangeResult, len(changes)-len(results))...)
	for index := range results {
		// An earlier claim of a failed command is saved.
		if result := &results[index]; changes[index].Kind != namespace.ChangePut || result.Entry == nil || result.Entry.Claim.IsZero() {
			result.Err = cmp.Or(result.Err, err)
		}
	}
	return results
}

func (d *Drive) commitChangeLocked(ctx context.Context, project claim.ProjectID, change namespace.Change) (*namespace.Entry, error) {
	result := d.commitChangesLocked(ctx, project, []namespace.Change{change})[0]
	if errors.Is(result.Err, namespace.ErrStale) {
		return nil, ErrStale
	}
	return result.Entry, result.Err
}

// locateDirectoryLocked returns the present path and permanode of a plain directory, and moves its slots there. If it
// was deleted, it creates it again with recreates, and otherwise returns ErrNotFound.
func (d *Drive) locateDirectoryLocked(ctx context.Context, parent *directory, recreates bool) (path string, permanode blob.Ref, err error) {
	project := parent.project
	getEntry := func(path string) (namespace.Entry, error) {
		return d.getEntryLocked(ctx, project, path, d.getRemotePath(project, path))
	}
	entry, err := getEntry(parent.path)
	if err != nil || (entry.Type == apitype.TypeDirectory && entry.Permanode == parent.permanode) {
		return parent.path, parent.permanode, err
	}
	if path, _, err = d.peer.Fold().GetPath(project, parent.permanode); err != nil {
		return "", permanode, err
	}
	path = cmp.Or(path, parent.path)
	if entry, err = getEntry(path); err == nil && entry.Type != apitype.TypeDirectory {
		if !recreates {
			return "", permanode, ErrNotFound
		}
		entry, err = d.recreateDirectoryLocked(ctx, project, path)
	}
	if err == nil {
		d.rekeyDirectoryLocked(parent, directoryKey{project, entry.Permanode}, entry.Path)
	}
	return entry.Path, entry.Permanode, err
}

// recreateDirectoryLocked creates the directory at path. If a file has taken one of its names, it returns the deepest
// ancestor that is a directory.
func (d *Drive) recreateDirectoryLocked(ctx context.Context, project claim.ProjectID, path string) (namespace.Entry, error) {
	defer d.invalidateEntriesLocked()
	_, err := d.peer.Namespace().CreateDirectory(ctx, project, path)
	if errors.Is(err, errcode.Conflict) && path != "" {
		return d.recreateDirectoryLocked(ctx, project, slashpath.GetParent(path))
	} else if err != nil {
		return namespace.Entry{}, err
	}
	return d.peer.Namespace().GetEntry(ctx, project, path)
}

// commitRemovalsLocked publishes slots without files. One that stays live has its failure.
func (d *Drive) commitRemovalsLocked(ctx context.Context, slots []*slot) {
	changes, deleted := map[claim.ProjectID][]namespace.Change{}, map[claim.ProjectID][]*slot{}
	for _, s := range slots {
		path, permanode, err := d.locateDirectoryLocked(ctx, s.directory, false)
		if err == nil && s.movedFile != nil && s.movedFile.slot != nil {
			err = d.commitMoveLocked(ctx, s, slashpath.Join(path, s.name))
		}
		switch project := s.directory.project; {
		case err == nil && !s.base.isZero():
			change := namespace.Change{Kind: namespace.ChangeDelete, Path: slashpath.Join(path, s.name), Parent: permanode, Base: s.base.getBase()}
			change.DriveMark = encodeMark(change.Kind, s.sealRuns())
			changes[project], deleted[project] = append(changes[project], change), append(deleted[project], s)
		case err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, errcode.Forbidden):
			d.removeSlotLocked(s)
		default:
			d.recordFailureLocked(s, err)
		}
	}
	for project, slots := range deleted {
		for index, result := range d.commitChangesLocked(ctx, project, changes[project]) {
			// One command refuses the second side of a conflict.
			if errors.Is(result.Err, namespace.ErrStale) {
				_, result.Err = d.commitChangeLocked(ctx, project, changes[project][index])
			}
			// Without write access the file returns, which loses nothing.
			if result.Err == nil || errors.Is(result.Err, errcode.Forbidden) {
				d.removeSlotLocked(slots[index])
			} else {
				d.recordFailureLocked(slots[index], result.Err)
			}
		}
	}
}

// commitMoveLocked moves the published file at source, which from hides, to the name of from.movedFile. The base then
// belongs to that slot. If another file has the name of from, it changes nothing, so from becomes a delete of its base.
func (d *Drive) commitMoveLocked(ctx context.Context, from *slot, source string) error {
	to, project := from.movedFile.slot, from.directory.project
	listed, err := d.getEntryLocked(ctx, project, source, d.getRemotePath(project, source))
	if err != nil || listed.Permanode != from.base.Permanode || to.directory.bundle != nil || !to.base.isZero() {
		return err
	}
	path, permanode, err := d.locateDirectoryLocked(ctx, to.directory, true)
	if err != nil {
		return err
	}
	// The move has a run of its own, because it publishes no other change of the file.
	to.hasOpenRun = false
	d.recordChangeLocked(to)
	moveRun := to.sealRuns()[len(to.runs)-1]
	moved, err := d.commitChangeLocked(ctx, project, namespace.Change{
		Kind: namespace.ChangeMove, Source: source, Path: slashpath.Join(path, to.name), Parent: permanode, Base: newVersion(listed).getBase(),
		DriveMark: encodeMark(namespace.ChangeMove, []changeRun{moveRun}),
	})
	if err != nil {
		return err
	}
	// A version that has arrived since the slot was created has moved, but the local file was not made from it.
	if to.base, to.loadedClaim = from.base, from.loadedClaim; listed.Content == from.base.Content {
		to.base = newVersion(*moved)
	}
	from.base = version{}
	to.removeRuns(func(run changeRun) bool { return run == moveRun })
	d.movedInodes.Remove(to.file.InodeNumber)
	d.markNameLoadedLocked(to.directory.directoryKey, to.name, version{})
	d.changes.addSlot(to)
	return nil
}

// commitSavesLocked publishes the stored saves of one project whose files are still as they were read.
func (d *Drive) commitSavesLocked(ctx context.Context, saves []*save) {
	var pending []*save
	var changes []namespace.Change
	for _, next := range saves {
		change, isNeeded, err := d.planSaveLocked(ctx, next)
		switch {
		case err != nil:
			d.failSaveLocked(next, err)
		case isNeeded:
			pending, changes = append(pending, next), append(changes, change)
		default:
			d.finishSaveLocked(next, next.file.slot.base)
		}
	}
	if len(pending) == 0 {
		return
	}
	project := pending[0].state.Project
	for index, result := range d.commitChangesLocked(ctx, project, changes) {
		if errors.Is(result.Err, namespace.ErrStale) {
			result = d.commitMovedSaveLocked(ctx, project, changes[index])
		}
		if result.Err != nil {
			d.failSaveLocked(pending[index], result.Err)
		} else {
			d.finishSaveLocked(pending[index], newVersion(*result.Entry))
		}
	}
}

// planSaveLocked returns the change for next. isNeeded is false if the base has its value already.
func (d *Drive) planSaveLocked(ctx context.Context, next *save) (change namespace.Change, isNeeded bool, err error) {
	f, s := next.file, next.file.slot
	isImage := next.state.Header == headerDatabase && next.differsFromFile
	switch {
	case s == nil || s.directory.bundle != nil || f.movedFrom != nil || isLocalOnly(s):
		return change, false, errChanged
	case next.err != nil:
		return change, false, next.err
	case !f.IsDirectory && !isImage && f.changeCount != next.changeCount:
		return change, false, errChanged
	}
	// A checkpoint or a query changes the mtime of a database, but makes no version.
	unchanged := next.value
	if next.state.Header == headerDatabase && !next.hasExplicitModTime {
		unchanged.ModTime = s.base.Content.ModTime
	}
	if !s.base.isZero() && unchanged == s.base.Content {
		return change, false, nil
	}
	path, permanode, err := d.locateDirectoryLocked(ctx, s.directory, true)
	if err != nil {
		return change, false, err
	}
	change = namespace.Change{Kind: namespace.ChangePut, Path: slashpath.Join(path, s.name), Parent: permanode, Content: next.value}
	change.DriveMark = encodeMark(change.Kind, next.runs)
	// A save without a base is a new permanode, which takes the tags and attributes of the listed one.
	if change.Base = d.selectBaseLocked(s, next.value); change.Base.IsNone && !s.base.isZero() {
		change.Template, err = d.getEntryLocked(ctx, f.Project, change.Path, d.getRemotePath(f.Project, change.Path))
	}
	return change, true, err
}

// commitMovedSaveLocked repeats a put at the path to which another device has moved its base.
func (d *Drive) commitMovedSaveLocked(ctx context.Context, project claim.ProjectID, change namespace.Change) namespace.ChangeResult {
	path, isListed, err := d.peer.Fold().GetPath(project, change.Base.Permanode)
	if err != nil || change.Base.IsNone || !isListed {
		return namespace.ChangeResult{Err: cmp.Or(err, errChanged)}
	}
	parent, err := d.peer.Namespace().GetEntry(ctx, project, slashpath.GetParent(path))
	if err != nil {
		return namespace.ChangeResult{Err: err}
	}
	change.Path, change.Parent = path, parent.Permanode
	return d.commitChangesLocked(ctx, project, []namespace.Change{change})[0]
}

func (d *Drive) failSaveLocked(next *save, err error) {
	damaged := []*save{next}
	if next.bundle != nil {
		damaged = next.bundle.listFileSaves()
	}
	for _, member := range damaged {
		if f := member.file; errors.Is(member.err, errUnsynced) && f.needsVerification {
			f.IsUnclosed, f.LastClose, f.needsVerification, err = true, closeNone, false, errChanged
			d.changes.addFile(f)
		}
	}
	if s := next.file.slot; s != nil && s.directory.bundle == nil {
		d.recordFailureLocked(s, err)
	}
}

// finishSaveLocked makes published the base of the slot, and the source of its file if that has not changed since.
func (d *Drive) finishSaveLocked(next *save, published version) {
	s := next.file.slot
	if !next.state.hasSourceBytes() {
		d.markSavedLocked(s, published)
	}
	d.setBaseLocked(s, published)
	s.removeRuns(func(run changeRun) bool { return slices.Contains(next.runs, run) })
	if next.bundle != nil {
		d.finishBundleLocked(next, published)
	} else {
		d.finishFileLocked(next, published)
	}
	d.settleSlotLocked(s)
}

// setBaseLocked follows a publication of s, which has resulted in published. That is zero after a delete.
func (d *Drive) setBaseLocked(s *slot, published version) {
	// A change of only the attributes does not load the bytes.
	if !published.isZero() && published.Content.Root != s.base.Content.Root {
		d.markSavedLocked(s, published)
	}
	s.base, s.loadedClaim, s.failure, s.retryTime, s.retryDelay = published, blob.Ref{}, nil, time.Time{}, 0
	d.changes.addSlot(s)
}

func (d *Drive) finishFileLocked(next *save, published version) {
	f := next.file
	switch {
	case f.changeCount != next.changeCount:
	case next.differsFromFile:
		f.IsChanged, f.needsVerification = false, false
		d.changes.addFile(f)
	default:
		d.markPublishedLocked(f, published)
	}
}

// markPublishedLocked makes f stand for published, which has its bytes.
func (d *Drive) markPublishedLocked(f *file, published version) {
	f.IsChanged = false
	if d.setSourceLocked(f, published); !f.IsDirectory {
		f.ModTime = published.Content.ModTime
		d.identities.Add(published.getKey(f.Project), f.identity)
	}
}
