package drive

import (
	"context"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	// rewrittenBytesPerExtent is the size of the chunks around an extent, which a new version stores again.
	rewrittenBytesPerExtent = 4 << 20
	spacePollInterval       = 10 * time.Millisecond
)

// updateReservationLocked sets the space in the store that the publication of f will take.
func (d *Drive) updateReservationLocked(f *file) {
	var byteCount int64
	if f.DataID != 0 {
		byteCount = min(f.Size, f.extents.byteCount+int64(len(f.extents.extents))*rewrittenBytesPerExtent)
		byteCount = min(byteCount, f.extents.byteCount+f.SourceLength)
	}
	d.reservedBytes, f.reservedBytes = d.reservedBytes+byteCount-f.reservedBytes, byteCount
}

// waitForSpace returns once byteCount more bytes fit, and all that is unpublished still fits in the store. It waits for
// the publisher, which removes data files, and then for other devices to confirm what this one has published.
func (d *Drive) waitForSpace(ctx context.Context, byteCount int64) error {
	for byteCount > 0 {
		d.mutex.Lock()
		requiredBytes := d.reservedBytes + byteCount
		d.mutex.Unlock()
		if d.peer.Store().HasSpace(requiredBytes) && d.peer.Store().FitsPeerDirectory(byteCount) {
			return nil
		}
		d.mutex.Lock()
		isPublishing := d.isAdvancingLocked()
		d.mutex.Unlock()
		if d.peer.Retention().MakeRoom(ctx, requiredBytes); d.peer.Store().FitsLocalWrite(requiredBytes) && d.peer.Store().FitsPeerDirectory(byteCount) {
			return nil
		}
		if !isPublishing {
			return fmt.Errorf("%w: the write and the unpublished files need %d bytes, and the peer's disk has %d free", ErrNoSpace, requiredBytes, d.peer.Store().FreeBytes())
		}
		if err := timing.Sleep(ctx, spacePollInterval); err != nil {
			return err
		}
	}
	return nil
}
