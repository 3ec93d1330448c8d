package drive

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The drive sees every read, so it records the last version of each file that a program has loaded. That is the
// result of saverule.SelectLoadedVersion for any sequence of arrivals.

type loadedKey struct {
	Project   claim.ProjectID
	Permanode blob.Ref
}

// loadedVersion is the version of a file or a bundle that a program may have in memory.
type loadedVersion struct {
	Claim blob.Ref
	// Ref is that of its tree.
	Ref blob.Ref
	// IsSaved is set if the drive has published it.
	IsSaved bool `json:",omitzero"`
}

// markLoadedLocked records that a program has read source, which may be zero. A backup or an open file can still have
// a version that the drive's own save has replaced. Reading that must not make the next save conflict with that save.
func (d *Drive) markLoadedLocked(project claim.ProjectID, source version) {
	if source.isZero() || source.IsConflict {
		return
	}
	key, root := loadedKey{project, source.Permanode}, source.getOwnerRoot()
	if previous, _ := d.loaded.Peek(key); previous.IsSaved && previous.Ref != root.Ref {
		// After an error, the next save conflicts, which loses nothing.
		if isCurrent, _ := d.peer.Fold().IsCurrent(project, source.Permanode, root); !isCurrent {
			return
		}
	}
	d.setLoadedLocked(key, loadedVersion{Claim: source.Claim, Ref: root.Ref})
}

// newNameKey returns the key under which a name keeps what was loaded through it, after that file has gone.
func newNameKey(parent directoryKey, name string) loadedKey {
	return loadedKey{parent.project, blob.ComputeRef(append(parent.permanode[:], name...))}
}

// markNameLoadedLocked is markLoadedLocked for a name in a plain directory. A zero source clears the record.
func (d *Drive) markNameLoadedLocked(parent directoryKey, name string, source version) {
	d.setLoadedLocked(newNameKey(parent, name), loadedVersion{Claim: source.Claim, Ref: source.Content.Root.Ref})
}

// markReadLocked follows a read of f. A writable handle loads its name only then, and not when it is opened.
func (d *Drive) markReadLocked(f *file) {
	d.markLoadedLocked(f.Project, f.Source)
	if s := f.slot; s != nil && !s.base.isZero() && s.base.Permanode == f.Source.Permanode {
		d.markNameLoadedLocked(s.directory.directoryKey, s.name, f.Source)
	}
}

// markSavedLocked records that programs have the bytes of published, which s has saved.
func (d *Drive) markSavedLocked(s *slot, published version) {
	if !published.isZero() && !published.IsConflict {
		saved := loadedVersion{Claim: published.Claim, Ref: published.Content.Root.Ref, IsSaved: true}
		d.setLoadedLocked(loadedKey{s.directory.project, published.Permanode}, saved)
	}
	d.markNameLoadedLocked(s.directory.directoryKey, s.name, published)
}

// replacesUnreadFileLocked reports whether another file has taken the name of s since a program loaded that, and is unread.
func (d *Drive) replacesUnreadFileLocked(s *slot) bool {
	loaded, _ := d.loaded.Peek(newNameKey(s.directory.directoryKey, s.name))
	isBaseKnown := d.loaded.Contains(loadedKey{s.directory.project, s.base.Permanode})
	return !isBaseKnown && !s.base.IsConflict && !loaded.Ref.IsZero() && loaded.Ref != s.base.Content.Root.Ref
}

func (d *Drive) setLoadedLocked(key loadedKey, loaded loadedVersion) {
	if previous, _ := d.loaded.Get(key); previous.Ref != loaded.Ref || (loaded.IsSaved && !previous.IsSaved) {
		d.loaded.Add(key, loaded)
		d.changes.loaded = append(d.changes.loaded, loadedState{key, loaded})
	}
}

// findLoadedClaimLocked returns the version from which a save that replaces listed was made, or zero if that is listed.
func (d *Drive) findLoadedClaimLocked(project claim.ProjectID, listed version) blob.Ref {
	loaded, isKnown := d.loaded.Peek(loadedKey{project, listed.Permanode})
	usage := saverule.UsageNone
	if loaded.Ref == listed.Content.Root.Ref {
		usage = saverule.UsageLoaded
	}
	if !isKnown || listed.IsConflict || saverule.ClassifySave(usage, 0) != saverule.VerdictStale {
		return blob.Ref{}
	}
	return loaded.Claim
}

// selectBaseLocked returns the version that the file of s, which has value, supersedes.
func (d *Drive) selectBaseLocked(s *slot, value claim.Content) namespace.Base {
	base, f := s.base.getBase(), s.file
	isInPlace := f.SourceLength > 0 && f.Source.Permanode == s.base.Permanode
	if !isInPlace && !f.IsDirectory && value.Root != s.base.Content.Root && d.replacesUnreadFileLocked(s) {
		return namespace.Base{IsNone: true}
	}
	// A program may have read the base since the slot was created.
	if !s.loadedClaim.IsZero() && !isInPlace && !d.findLoadedClaimLocked(f.Project, s.base).IsZero() {
		// A save with the bytes of its base would merge as no change, and so be undone.
		if loaded, _ := d.loaded.Peek(loadedKey{f.Project, s.base.Permanode}); loaded.Ref == value.Root.Ref {
			return namespace.Base{IsNone: true}
		}
		base.Claim = s.loadedClaim
	}
	return base
}
