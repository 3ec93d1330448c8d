package drive

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// directoryKey identifies a plain directory through moves. The root of a project has the zero permanode.
type directoryKey struct {
	project   claim.ProjectID
	permanode blob.Ref
}

// directory has the slots of one directory.
type directory struct {
	directoryKey
	// bundle is the root of the bundle that is or contains the directory, or nil. The key then has no permanode.
	bundle *file
	// path is relative to bundle, or else it is the last known path in the project.
	path  string
	slots map[string]*slot
}

// slot gives a name to a local file, or without one hides the published entry.
type slot struct {
	id        uint64
	directory *directory
	name      string
	file      *file
	// base is the published version that the slot replaces. It is zero if there is none, and in a bundle.
	base version
	// loadedClaim, unless it is zero, is the earlier version that programs had read when the slot was created. None has read base.
	loadedClaim blob.Ref
	// isDisplaced is set if a version from elsewhere has taken the name while the file was open. Its saves then merge or conflict.
	isDisplaced bool

	// runs has the unpublished changes of a slot outside bundles, oldest first. hasOpenRun is set if the last can get more.
	runs       []changeRun
	hasOpenRun bool

	// movedFile is the file whose movedFrom is this slot, or nil.
	movedFile *file
	// changeTime is that of the last change of file, and changeCount their number.
	changeTime  time.Time
	changeCount uint64
	// failure is the error of the last publication, which is repeated at retryTime.
	failure    error
	retryTime  time.Time
	retryDelay time.Duration
}

// getKey returns the slot's key in directory.slots. No name has a slash.
func (s *slot) getKey() string {
	if s.isDisplaced {
		return s.name + "/" + strconv.FormatUint(s.id, 16)
	}
	return s.name
}

// getRecoveredName returns a name for the file of s that no other entry has.
func (s *slot) getRecoveredName() string {
	return fmt.Sprintf("%s%08x-%s", recoveredName, uint32(s.id), s.name)
}

func (s *slot) isLive() bool { return s.directory.slots[s.getKey()] == s }

// getPath returns the slot's path in its bundle, or else in its project.
func (s *slot) getPath() string { return slashpath.Join(s.directory.path, s.name) }

// listMemberSlots returns the slots in the bundle whose root is f.
func (f *file) listMemberSlots() (slots []*slot) {
	for _, parent := range f.members {
		slots = slices.AppendSeq(slots, maps.Values(parent.slots))
	}
	return slots
}

func (d *Drive) getProjectName(id claim.ProjectID) string {
	project, _ := d.peer.Catalog().GetProject(id)
	return project.Name
}

func (d *Drive) getRemotePath(project claim.ProjectID, path string) string {
	return slashpath.Join(d.getProjectName(project), path)
}

func (d *Drive) getPlainDirectoryLocked(key directoryKey, path string) *directory {
	found := d.directories[key]
	if found == nil {
		found = &directory{directoryKey: key, path: path, slots: map[string]*slot{}}
		d.directories[key], d.directoriesByPath[d.getRemotePath(key.project, path)] = found, found
	}
	return found
}

func getMemberDirectory(root *file, path string) *directory {
	if root.members[path] == nil {
		root.members[path] = &directory{directoryKey: directoryKey{project: root.Project}, bundle: root, path: path, slots: map[string]*slot{}}
	}
	return root.members[path]
}

func (d *Drive) linkSlotLocked(s *slot, parent *directory) {
	s.directory = parent
	parent.slots[s.getKey()] = s
	d.changes.addSlot(s)
	d.generation++
}

func (d *Drive) unlinkSlotLocked(s *slot) {
	parent := s.directory
	delete(parent.slots, s.getKey())
	d.changes.addSlot(s)
	d.generation++
	switch {
	case len(parent.slots) > 0:
	case parent.bundle != nil:
		delete(parent.bundle.members, parent.path)
	default:
		delete(d.directories, parent.directoryKey)
		if remotePath := d.getRemotePath(parent.project, parent.path); d.directoriesByPath[remotePath] == parent {
			delete(d.directoriesByPath, remotePath)
		}
	}
}

// relinkSlotLocked moves a slot outside a bundle to name in the directory with key and path. A slot that is there is displaced.
func (d *Drive) relinkSlotLocked(s *slot, key directoryKey, path, name string) {
	d.unlinkSlotLocked(s)
	parent := d.getPlainDirectoryLocked(key, path)
	if s.name = name; parent.slots[s.getKey()] != nil {
		s.isDisplaced = true
	}
	d.linkSlotLocked(s, parent)
}

// removeSlotLocked makes the name show the published entry again.
func (d *Drive) removeSlotLocked(s *slot) {
	d.unlinkSlotLocked(s)
	delete(d.queue, s)
	d.cancelMoveLocked(s)
	if f := s.file; f != nil {
		s.file, f.slot = nil, nil
		d.releaseFileLocked(f)
	}
}

// setFileLocked gives the name of s to f, which has no slot, or hides it if f is nil. It returns the previous file,
// which the caller places or releases.
func (d *Drive) setFileLocked(s *slot, f *file) (previous *file) {
	if previous = s.file; previous != nil {
		previous.slot = nil
	}
	s.file, s.changeTime, s.retryTime = f, time.Now(), time.Time{}
	s.changeCount++
	d.changes.addSlot(s)
	d.generation++
	if f == nil {
		d.touchSlotLocked(s)
		return previous
	}
	d.cancelMoveLocked(s)
	if f.slot = s; f.movedFrom != nil && !s.base.isZero() {
		d.cancelMoveLocked(f.movedFrom)
	}
	d.markUnpublishedLocked(f)
	return previous
}

// cancelMoveLocked makes the file that has left s a new one.
func (d *Drive) cancelMoveLocked(s *slot) {
	if moved := s.movedFile; moved != nil {
		if s.movedFile, moved.movedFrom = nil, nil; moved.slot != nil {
			d.queueSlotLocked(moved.slot)
		}
	}
}

// touchSlotLocked passes a change of s or its file to the unit that is published: its database, its bundle, or itself.
func (d *Drive) touchSlotLocked(s *slot) {
	d.touchDatabaseLocked(s)
	root := s.directory.bundle
	switch {
	case root == nil:
		d.recordChangeLocked(s)
		d.queueSlotLocked(s)
	case isSharedMemory(s):
	case isTransient(s):
		root.changeTime = time.Now()
		d.queueSlotLocked(s)
	default:
		d.markChangedLocked(root)
	}
}

// queueSlotLocked makes the publisher examine s, or the slot of its bundle.
func (d *Drive) queueSlotLocked(s *slot) {
	if root := s.directory.bundle; root != nil {
		s = root.slot
	}
	if s != nil {
		d.queue[s] = struct{}{}
		d.wake.Notify()
	}
}

// settleSlotLocked removes s if the published tree shows the same, and no writer needs it.
func (d *Drive) settleSlotLocked(s *slot) {
	f, root := s.file, s.directory.bundle
	switch {
	case !s.isLive():
	case f == nil:
		if root == nil && s.base.isZero() {
			d.removeSlotLocked(s)
		}
	case isSidecar(s):
		if database := findDatabaseSlot(s); database != nil {
			d.settleSlotLocked(database)
		}
	case f.IsChanged || f.IsUnclosed || f.LastClose != closeNone || f.isPublishing || len(f.members) > 0:
	case f.Header != headerDatabase || d.removeSidecarsLocked(s):
		d.removeSlotLocked(s)
	}
	if root != nil && root.slot != nil {
		d.settleSlotLocked(root.slot)
	}
}
