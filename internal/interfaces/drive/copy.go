package drive

import (
	"context"
	"io"

	"github.com/cespare/xxhash/v2"
)

// needsCopy reports whether the file of s is never published, like an editor's backup, and yet has bytes of a version.
// Such a file can stay for years, in which it must not keep that version from being pruned.
func needsCopy(s *slot) bool {
	f := s.file
	return f != nil && f.SourceLength > 0 && !f.IsUnclosed && f.movedFrom == nil && !isSidecar(s) && isLocalOnly(s)
}

// startCopyLocked gives f a data file with all of its bytes.
func (d *Drive) startCopyLocked(ctx context.Context, f *file) {
	next, dataID := d.newSaveLocked(f), newID()
	f.isPublishing = true
	d.tasks.Go(func() {
		checksum, err := d.copyBytes(ctx, next, dataID)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if f.isPublishing = false; err == nil && (f.changeCount != next.changeCount || f.activeWriteCount > 0) {
			err = errChanged
		}
		if err == nil {
			d.adoptCopyLocked(f, dataID, checksum)
		} else {
			d.garbage = append(d.garbage, dataID)
			d.failSaveLocked(next, err)
		}
		_ = d.writeChangesLocked() // The next sync reports a failure.
		d.wake.Notify()
	})
}

func (d *Drive) adoptCopyLocked(f *file, dataID, checksum uint64) {
	size := f.Size
	d.setSourceLocked(f, version{})
	f.Size, f.DataID, f.Checksum, f.isDataListed = size, dataID, checksum, true
	f.extents.addExtent(extent{0, size})
	d.changes.writes = append(d.changes.writes, writeState{FileID: f.ID, Length: size, ModTime: f.ModTime})
	if d.updateReservationLocked(f); f.slot != nil {
		f.slot.failure = nil
	}
}

// copyBytes returns once the data file dataID durably has the bytes of next.
func (d *Drive) copyBytes(ctx context.Context, next *save, dataID uint64) (checksum uint64, err error) {
	defer next.view.closeData()
	if err := d.fetchSources(ctx, next); err != nil {
		return 0, err
	}
	if d.peer.Retention().MakeRoom(ctx, 2*next.state.Size); !d.peer.Store().FitsLocalWrite(2 * next.state.Size) {
		return 0, ErrNoSpace
	}
	digest, source := xxhash.New(), &saveReader{drive: d, ctx: ctx, save: next}
	output := io.NewOffsetWriter(dataWriter{d.journal, dataID}, 0)
	if _, err := io.CopyBuffer(io.MultiWriter(output, digest), source, make([]byte, min(next.state.Size, pooledBufferSize))); err != nil {
		return 0, err
	}
	return digest.Sum64(), d.journal.syncData(dataID, true)
}

// dataWriter implements io.WriterAt for a data file.
type dataWriter struct {
	journal *journal
	id      uint64
}

func (w dataWriter) WriteAt(data []byte, offset int64) (int, error) {
	if err := w.journal.writeData(w.id, data, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}
