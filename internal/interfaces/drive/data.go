package drive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// sourceReadAheadSize is the least that a sequential reader fetches at once.
	sourceReadAheadSize = 8 << 20
	checksumBufferSize  = 256 << 10
)

// fileView is a range of a file at one moment. It can be read without the mutex.
type fileView struct {
	drive   *Drive
	project claim.ProjectID
	extent
	source       version
	sourceLength int64
	sourceReader *content.Reader
	dataID       uint64
	extents      extentSet
	// readAheadSize and idleTimeout apply to the fetches of the source.
	readAheadSize int64
	idleTimeout   time.Duration
	// data is nil until the first read of an extent.
	data vfs.File
}

// newViewLocked returns a view of the bytes of f in selected. The caller closes it.
func (d *Drive) newViewLocked(f *file, selected extent) *fileView {
	if selected.end = max(selected.start, min(selected.end, f.Size)); f.sourceReader == nil && f.SourceLength > 0 {
		f.sourceReader = d.peer.Content().GetTrees(f.Project).OpenPartialTree(f.Source.Content.Root)
	}
	return &fileView{
		drive: d, project: f.Project, extent: selected, source: f.Source, sourceLength: f.SourceLength, sourceReader: f.sourceReader,
		dataID: f.DataID, extents: extentSet{extents: f.extents.listWithin(selected)}, idleTimeout: fetchIdleTimeout,
	}
}

func (v *fileView) closeData() {
	if v.data != nil {
		_ = v.data.Close() // It was only read.
	}
}

// readRange fills buffer from offset, which is a range within the view.
func (v *fileView) readRange(ctx context.Context, buffer []byte, offset int64) error {
	position, end := offset, offset+int64(len(buffer))
	for _, written := range append(v.extents.listWithin(extent{offset, end}), extent{end, end}) {
		gap := buffer[position-offset : written.start-offset]
		sourceLength := min(int64(len(gap)), max(0, v.sourceLength-position))
		clear(gap[sourceLength:])
		if err := v.readSource(ctx, gap[:sourceLength], position); err != nil {
			return err
		}
		if err := v.readData(buffer[written.start-offset:written.end-offset], written.start); err != nil {
			return err
		}
		position = written.end
	}
	return nil
}

func (v *fileView) readData(buffer []byte, offset int64) (err error) {
	if len(buffer) == 0 {
		return nil
	}
	if v.data == nil {
		if v.data, err = v.drive.options.FS.Open(v.drive.journal.getDataPath(v.dataID)); err != nil {
			v.data = nil
			return err
		}
	}
	length, err := v.data.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		clear(buffer[length:]) // A loss of power has kept the record of a write that was not synced, but not its bytes.
		return nil
	}
	return err
}

func (v *fileView) readSource(ctx context.Context, buffer []byte, offset int64) error {
	if len(buffer) == 0 {
		return nil
	}
	_, err := v.sourceReader.ReadAt(buffer, offset)
	if !errors.Is(err, errcode.Incomplete) {
		return err
	}
	root, retention := v.source.Content.Root, v.drive.peer.Retention()
	defer retention.BeginRead(v.project, root)()
	length := min(max(int64(len(buffer)), v.readAheadSize), root.Size-offset)
	retention.MakeRoomForFetch(ctx, length)
	err = v.drive.peer.Replication().FetchRange(ctx, fetch.RangeRequest{
		Project: v.project, Root: root, Author: v.source.Author, IdleTimeout: v.idleTimeout, SkipsRest: true, Offset: offset, Length: length,
	})
	if err == nil {
		_, err = v.sourceReader.ReadAt(buffer, offset)
	}
	return err
}

// hashExtents returns the digest of the extents of the view.
func (v *fileView) hashExtents() (*xxhash.Digest, error) {
	digest, buffer := xxhash.New(), make([]byte, min(v.end, checksumBufferSize))
	for _, written := range v.extents.extents {
		for offset := written.start; offset < written.end; offset += int64(len(buffer)) {
			part := buffer[:min(int64(len(buffer)), written.end-offset)]
			if err := v.readData(part, offset); err != nil {
				return nil, err
			}
			_, _ = digest.Write(part) // It never fails.
		}
	}
	return digest, nil
}

// readFile reads the present bytes of f into buffer, and returns their number, which is less only at the end of the file.
func (d *Drive) readFile(ctx context.Context, f *file, buffer []byte, offset int64, idleTimeout time.Duration) (int, error) {
	if f.generated != "" {
		return copy(buffer, f.generated[min(offset, int64(len(f.generated))):]), nil
	}
	for previousID := uint64(0); ; {
		d.mutex.Lock()
		view := d.newViewLocked(f, extent{offset, offset + int64(len(buffer))})
		if view.idleTimeout = idleTimeout; offset > 0 && offset == f.lastReadEnd {
			view.readAheadSize = sourceReadAheadSize
		}
		f.lastReadEnd = view.end
		d.mutex.Unlock()
		length := int(view.end - offset)
		err := view.readRange(ctx, buffer[:length], offset)
		// The publisher may have removed the data file since the view was taken.
		if view.closeData(); !errors.Is(err, fs.ErrNotExist) || view.dataID == previousID {
			return length, err
		}
		previousID = view.dataID
	}
}

// writeFile returns once the write would survive a kill of the peer.
func (d *Drive) writeFile(ctx context.Context, f *file, data []byte, offset int64) error {
	written := extent{offset, offset + int64(len(data))}
	switch {
	case offset < 0:
		return ErrInvalid
	case written.end > tree.MaxFileSize:
		return ErrFileTooLarge
	case len(data) == 0:
		return nil
	}
	dataID, checksum, err := d.beginWrite(ctx, f, written)
	if err != nil {
		return err
	}
	writeErr := d.journal.writeData(dataID, data, offset)
	if checksum != nil {
		_, _ = checksum.digest.Write(data) // It never fails.
		checksum.writeCount += 2           // Any other change before the end of this write outdates it.
	}
	return d.runLocked(ctx, func() error {
		f.activeWriteCount--
		f.writeCount.Add(1)
		defer d.markChangedLocked(f)
		if writeErr != nil || f.DataID != dataID { // The second means that a truncation has followed the write.
			return writeErr
		}
		f.extents.addExtent(written)
		f.checksum = checksum
		f.Size, f.ModTime, f.isInTransaction, f.hasExplicitModTime = max(f.Size, written.end), time.Now().UnixNano(), true, false
		d.changes.writes = append(d.changes.writes, writeState{FileID: f.ID, Offset: offset, Length: int64(len(data)), ModTime: f.ModTime})
		d.classifyHeaderLocked(f, data, offset)
		d.updateReservationLocked(f)
		return nil
	})
}

// beginWrite waits for space, and returns the data file of f and the result of takeChecksum. The caller then decrements activeWriteCount.
func (d *Drive) beginWrite(ctx context.Context, f *file, written extent) (dataID uint64, checksum *runningChecksum, err error) {
	var byteCount int64
	err = d.runLocked(ctx, func() error {
		byteCount = 2 * f.extents.countAbsent(written) // The store gets the bytes while the data file still has them.
		if err := d.checkWriteLocked(f); err != nil {
			return err
		}
		return d.requireSourcesLocked(f)
	})
	if err == nil {
		err = d.waitForSpace(ctx, byteCount)
	}
	if err != nil {
		return 0, nil, err
	}
	isCounted := false
	// The journal must say that the file is changed before an earlier extent is overwritten.
	err = d.runLocked(ctx, func() error {
		if err := d.requireSourcesLocked(f); err != nil {
			return err
		}
		if f.DataID == 0 {
			if f.DataID = newID(); f.SourceLength > 0 {
				d.markLoadedLocked(f.Project, f.Source)
			}
			d.changes.addFile(f)
		}
		checksum = f.takeChecksum(written.start)
		f.activeWriteCount, dataID, isCounted = f.activeWriteCount+1, f.DataID, true
		d.beginByteChangeLocked(f)
		return nil
	})
	if err != nil && isCounted {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		f.activeWriteCount--
	}
	return dataID, checksum, err
}

func (d *Drive) truncateLocked(f *file, size int64) {
	d.beginByteChangeLocked(f)
	if size == 0 {
		d.endTransactionLocked(f.slot)
		if d.setSourceLocked(f, version{}); f.Header != headerSidecar {
			f.Header = headerBlank
		}
	}
	f.extents.truncate(size)
	f.Size, f.SourceLength, f.ModTime = size, min(f.SourceLength, size), time.Now().UnixNano()
	d.updateReservationLocked(f)
	d.changes.addFile(f)
}

// syncFile makes the bytes of f durable, and all changes of names so far.
func (d *Drive) syncFile(f *file) error {
	d.mutex.Lock()
	dataID, isDataListed, changeCount := f.DataID, f.isDataListed, f.changeCount
	d.mutex.Unlock()
	var err error
	if dataID != 0 {
		err = d.journal.syncData(dataID, !isDataListed)
	}
	d.mutex.Lock()
	if f.DataID != dataID {
		err = nil // A claim or a truncation has replaced the data file.
	} else if err == nil {
		f.isDataListed = dataID != 0
	}
	if f.changeCount == changeCount && f.isInTransaction && f.slot != nil {
		f.isInTransaction = false
		d.queueSlotLocked(f.slot)
	}
	d.mutex.Unlock()
	return cmp.Or(err, d.syncJournal())
}
