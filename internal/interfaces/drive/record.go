package drive

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// record is one atomic change of the overlay. Its parts apply in this order.
type record struct {
	Files        []fileState   `json:",omitempty"`
	Writes       []writeState  `json:",omitempty"`
	Slots        []slotState   `json:",omitempty"`
	RemovedSlots []uint64      `json:",omitempty"`
	RemovedFiles []uint64      `json:",omitempty"`
	Loaded       []loadedState `json:",omitempty"`
	Locks        []lockState   `json:",omitempty"`
}

// lockState says whether a lock file has the lock of a project file.
type lockState struct {
	loadedKey
	IsTaken bool
}

// writeState adds an extent to a file.
type writeState struct {
	FileID                  uint64
	Offset, Length, ModTime int64
}

type slotState struct {
	ID      uint64
	Project claim.ProjectID
	// Parent is the permanode of a plain directory. In a bundle, BundleID is the file of its root instead.
	Parent           blob.Ref `json:",omitzero"`
	BundleID         uint64   `json:",omitzero"`
	ParentPath, Name string
	FileID           uint64      `json:",omitzero"`
	Base             version     `json:",omitzero"`
	LoadedClaim      blob.Ref    `json:",omitzero"`
	IsDisplaced      bool        `json:",omitzero"`
	Runs             []changeRun `json:",omitempty"`
}

type loadedState struct {
	loadedKey
	loadedVersion
}

// changeSet has what differs between the memory and the journal.
type changeSet struct {
	files  map[*file]struct{}
	slots  map[*slot]struct{}
	writes []writeState
	loaded []loadedState
	locks  []lockState
}

func (c *changeSet) addFile(f *file) {
	if c.files == nil {
		c.files = map[*file]struct{}{}
	}
	c.files[f] = struct{}{}
}

func (c *changeSet) addSlot(s *slot) {
	if c.slots == nil {
		c.slots = map[*slot]struct{}{}
	}
	c.slots[s] = struct{}{}
}

func (s *slot) getState() slotState {
	parent := s.directory
	state := slotState{
		ID: s.id, Project: parent.project, Parent: parent.permanode, ParentPath: parent.path, Name: s.name,
		Base: s.base, LoadedClaim: s.loadedClaim, IsDisplaced: s.isDisplaced, Runs: s.runs,
	}
	if parent.bundle != nil {
		state.BundleID = parent.bundle.ID
	}
	if s.file != nil {
		state.FileID = s.file.ID
	}
	return state
}

// writeChangesLocked appends d.changes as one record. After a failure, the next change or sync rewrites the journal.
func (d *Drive) writeChangesLocked() error {
	changes := d.changes
	d.changes = changeSet{}
	added := record{Writes: changes.writes, Loaded: changes.loaded, Locks: changes.locks}
	for f := range changes.files {
		if live := d.files[f.ID]; live == f {
			f.isJournaled, added.Files = true, append(added.Files, f.fileState)
		} else if f.isJournaled && live == nil {
			added.RemovedFiles = append(added.RemovedFiles, f.ID)
		}
	}
	for s := range changes.slots {
		if s.isLive() {
			added.Slots = append(added.Slots, s.getState())
		} else {
			added.RemovedSlots = append(added.RemovedSlots, s.id)
		}
	}
	changeCount := len(added.Files) + len(added.Writes) + len(added.Slots) + len(added.RemovedSlots) + len(added.RemovedFiles) + len(added.Locks)
	var err error
	switch {
	case changeCount+len(added.Loaded) == 0:
	case d.journal.needsRewrite():
		err = d.journal.rewriteLog(d.listRecordsLocked)
	default:
		err = d.journal.appendRecord(added)
	}
	if changeCount == 0 {
		return nil // A full disk must not fail a read.
	}
	return err
}

// listRecordsLocked yields records that describe the whole overlay.
func (d *Drive) listRecordsLocked(yield func(record) bool) {
	const loadedPageSize = 1024
	var slots []*slot
	for _, f := range d.files {
		if !f.isJournaled {
			continue
		}
		next := record{Files: []fileState{f.fileState}}
		for _, written := range f.extents.extents {
			next.Writes = append(next.Writes, writeState{FileID: f.ID, Offset: written.start, Length: written.end - written.start, ModTime: f.ModTime})
		}
		if slots = append(slots, f.listMemberSlots()...); !yield(next) {
			return
		}
	}
	for _, s := range append(slots, d.listPlainSlotsLocked()...) {
		if !yield(record{Slots: []slotState{s.getState()}}) {
			return
		}
	}
	for key := range d.takenLocks {
		if !yield(record{Locks: []lockState{{key, true}}}) {
			return
		}
	}
	for keys := range slices.Chunk(d.loaded.Keys(), loadedPageSize) {
		var next record
		for _, key := range keys {
			loaded, _ := d.loaded.Peek(key)
			next.Loaded = append(next.Loaded, loadedState{key, loaded})
		}
		if !yield(next) {
			return
		}
	}
}

func (d *Drive) listPlainSlotsLocked() (slots []*slot) {
	for _, parent := range d.directories {
		for _, s := range parent.slots {
			slots = append(slots, s)
		}
	}
	return slots
}

// syncJournal makes all changes so far durable, and then removes the data files that they have left unused.
func (d *Drive) syncJournal() error {
	d.mutex.Lock()
	garbage, err := d.garbage, d.prepareSyncLocked()
	d.garbage = nil
	d.removalCount++
	d.mutex.Unlock()
	if err == nil {
		err = d.journal.syncLog()
	}
	for index := 0; index < len(garbage) && err == nil; index++ {
		d.journal.removeData(garbage[index])
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.removalCount--; err != nil {
		// The system may have dropped the pages that it failed to write, so only a rewrite makes them durable.
		d.garbage = append(d.garbage, garbage...)
		_ = d.journal.close()
	}
	d.syncErr = err
	return err
}

func (d *Drive) prepareSyncLocked() error {
	if err := d.writeChangesLocked(); err != nil || d.journal.log != nil {
		return err
	}
	return d.journal.rewriteLog(d.listRecordsLocked)
}

// recoverLocked replays the journal.
func (d *Drive) recoverLocked() error {
	slots := map[uint64]slotState{}
	isDamaged, err := d.journal.readRecords(func(next record) { d.replayRecordLocked(next, slots) })
	if err != nil {
		return err
	}
	for _, state := range slots {
		d.restoreSlotLocked(state)
	}
	isUsed := map[uint64]bool{}
	for _, f := range d.files {
		isUsed[f.DataID], f.isJournaled, f.needsVerification, f.changeTime = true, true, f.DataID != 0, time.Now()
		f.isInTransaction = f.IsChanged
		d.holdSourceLocked(f)
		d.updateReservationLocked(f)
	}
	d.changes = changeSet{}
	keptCount, err := d.journal.cleanDirectory(func(id uint64) bool { return isUsed[id] }, isDamaged)
	if keptCount > 0 {
		d.options.Logger.Warn("the journal of the drive is damaged; the bytes of unpublished files without a record are in the files "+recoveredName+"*",
			"directory", d.journal.directory, "file_count", keptCount)
	}
	return err
}

func (d *Drive) replayRecordLocked(next record, slots map[uint64]slotState) {
	for _, state := range next.Files {
		f := d.files[state.ID]
		if f == nil || f.DataID != state.DataID {
			f = &file{}
			d.files[state.ID] = f
		}
		f.fileState = state
		f.extents.truncate(f.Size)
	}
	for _, written := range next.Writes {
		if f := d.files[written.FileID]; f != nil {
			f.extents.addExtent(extent{written.Offset, written.Offset + written.Length})
			f.Size, f.ModTime = max(f.Size, written.Offset+written.Length), written.ModTime
		}
	}
	for _, state := range next.Slots {
		slots[state.ID] = state
	}
	for _, id := range next.RemovedSlots {
		delete(slots, id)
	}
	for _, id := range next.RemovedFiles {
		delete(d.files, id)
	}
	for _, state := range next.Locks {
		d.setTakenLocked(state.loadedKey, state.IsTaken)
	}
	for _, state := range next.Loaded {
		d.loaded.Add(state.loadedKey, state.loadedVersion)
	}
}

func (d *Drive) restoreSlotLocked(state slotState) {
	s := &slot{id: state.ID, name: state.Name, file: d.files[state.FileID], base: state.Base, loadedClaim: state.LoadedClaim, isDisplaced: state.IsDisplaced}
	s.changeTime, s.runs = time.Now(), state.Runs
	root := d.files[state.BundleID]
	if (state.FileID != 0 && s.file == nil) || (state.BundleID != 0 && root == nil) {
		return // Only damage separates a slot from its files.
	}
	if s.file != nil {
		own := s.base
		if root != nil && s.file.Source.MemberPath == slashpath.Join(state.ParentPath, s.name) {
			own = s.file.Source
		}
		if s.file.slot = s; own.getKey(state.Project).computeInodeNumber() != s.file.InodeNumber {
			d.movedInodes.Add(s.file.InodeNumber, struct{}{})
		}
	}
	if root != nil {
		if root.members == nil {
			root.members = map[string]*directory{}
		}
		d.linkSlotLocked(s, getMemberDirectory(root, state.ParentPath))
		return
	}
	if s.file != nil && s.file.IsDirectory && s.file.members == nil {
		s.file.members = map[string]*directory{}
	}
	d.linkSlotLocked(s, d.getPlainDirectoryLocked(directoryKey{state.Project, state.Parent}, state.ParentPath))
	d.queue[s], d.unreconciled[state.Project] = struct{}{}, struct{}{}
}
