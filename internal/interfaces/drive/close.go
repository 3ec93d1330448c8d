package drive

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// closeKind says what is known about the bytes of a file whose writers have not all been released. It decides whether
// the file is complete if the mount ends first. journal/writable-drive.md has the alternatives.
type closeKind uint8

const (
	// closeNone means that the bytes may be those of a save in progress.
	closeNone closeKind = iota
	// closeReported means that each writer has closed a descriptor since the last write. A duplicate of it may be open.
	closeReported
	// closeReleased means that the bytes have not changed since an earlier writer's release.
	closeReleased
)

// runningChecksum is the hash of a file's extents, which a write behind the last one extends.
type runningChecksum struct {
	digest xxhash.Digest
	// writeCount is that of the file when digest had its bytes.
	writeCount uint64
}

func (f *file) hasCurrentChecksum() bool {
	return f.checksum != nil && f.checksum.writeCount == f.writeCount.Load()
}

// takeChecksum precedes a write at offset. It returns the checksum that the write extends, or nil.
func (f *file) takeChecksum(offset int64) (taken *runningChecksum) {
	switch extents := f.extents.extents; {
	case f.activeWriteCount > 0:
	case len(extents) == 0:
		taken = &runningChecksum{digest: *xxhash.New(), writeCount: f.writeCount.Load()}
	case f.hasCurrentChecksum() && offset >= extents[len(extents)-1].end:
		taken = f.checksum
	}
	f.checksum = nil
	return taken
}

// updateChecksumLocked sets f.Checksum unless another writer is open. It releases the mutex while it reads the file,
// and reports whether that has changed meanwhile.
func (d *Drive) updateChecksumLocked(f *file) (hasChanged bool) {
	if f.writerCount != 1 || f.DataID == 0 || f.slot == nil {
		return false
	}
	if !f.hasCurrentChecksum() {
		view, writeCount := d.newViewLocked(f, extent{0, f.Size}), f.writeCount.Load()
		d.mutex.Unlock()
		digest, err := view.hashExtents()
		view.closeData()
		d.mutex.Lock()
		if hasChanged = f.writeCount.Load() != writeCount || f.DataID != view.dataID; hasChanged || err != nil {
			return hasChanged // The publisher's read reports the error.
		}
		f.checksum = &runningChecksum{digest: *digest, writeCount: writeCount}
	}
	f.Checksum = f.checksum.digest.Sum64()
	return false
}

// beginByteChangeLocked precedes a write or a truncation of f.
func (d *Drive) beginByteChangeLocked(f *file) {
	f.writeCount.Add(1)
	d.setLastCloseLocked(f, closeNone)
	d.markChangedLocked(f)
}

func (d *Drive) setLastCloseLocked(f *file, kind closeKind) {
	if f.LastClose != kind {
		f.LastClose = kind
		d.changes.addFile(f)
	}
}

// reportClose journals a close before it returns to the program, or withdraws that report.
func (d *Drive) reportClose(report CloseReport) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	open := d.handles[report.HandleID]
	if open == nil || !open.isWriter {
		return nil
	}
	if f := open.file; report.IsWithdrawn && f.LastClose == closeReported {
		d.setLastCloseLocked(f, closeNone)
	} else if !report.IsWithdrawn && f.LastClose == closeNone {
		hasChanged := d.updateChecksumLocked(f)
		if !hasChanged && d.handles[report.HandleID] == open && f.writerCount == 1 && f.activeWriteCount == 0 {
			d.setLastCloseLocked(f, closeReported)
		}
	}
	return d.writeChangesLocked()
}

// releaseHandle closes a handle. After the last writer, the file is complete.
func (d *Drive) releaseHandle(id uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	released := d.handles[id]
	if released == nil {
		return nil // It is a repeated request.
	}
	delete(d.handles, id)
	f, releaseTime := released.file, time.Now()
	if released.isWriter {
		// The checksum is computed while the handle still counts, so no publication starts meanwhile.
		f.releaseCount++
		for d.updateChecksumLocked(f) {
			continue
		}
		f.releaseCount--
		f.writerCount--
		if f.IsUnclosed = f.writerCount > 0; !f.IsUnclosed {
			f.LastClose = closeNone
		}
		d.changes.addFile(f)
	}
	if f.handleCount--; f.handleCount == 0 {
		f.sourceReader = nil
	}
	if s := f.slot; s != nil {
		if released.isWriter && f.IsChanged && releaseTime.After(f.changeTime) {
			f.changeTime = releaseTime
		}
		d.queueSlotLocked(s)
		d.settleSlotLocked(s)
	}
	d.releaseFileLocked(f)
	return d.writeChangesLocked()
}

// completeClosedFilesLocked follows the end of a session, whose releases may never arrive. It releases the mutex while
// it looks for descriptors. The files keep LastClose, and with it their slots, for a mount that attaches again.
func (d *Drive) completeClosedFilesLocked() {
	var closed []*file
	var reportedInodes []uint64
	for _, f := range d.files {
		if !f.IsUnclosed || f.LastClose == closeNone {
			continue
		}
		if closed = append(closed, f); f.LastClose == closeReported {
			reportedInodes = append(reportedInodes, f.InodeNumber)
		}
	}
	var isOpen map[uint64]bool
	if len(reportedInodes) > 0 {
		d.mutex.Unlock()
		isOpen = findWrittenInodes(reportedInodes)
		d.mutex.Lock()
	}
	for _, f := range closed {
		if f.IsUnclosed = f.LastClose == closeReported && isOpen[f.InodeNumber]; f.IsUnclosed {
			f.LastClose = closeNone
		}
		if d.changes.addFile(f); f.slot != nil {
			d.queueSlotLocked(f.slot)
		}
	}
	_ = d.writeChangesLocked() // The next start repeats this after a failure.
}
