package retention

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// MeasureCacheSpace returns the bytes that can be fetched before the cache frees anything, and the space
// that a pass of the cache leaves free above the reserve.
func (s *Service) MeasureCacheSpace() (freeBytes, headroom int64) {
	return s.store.FreeBytes() - s.store.ReserveBytes() - s.getHeadroom()/2, s.getHeadroom()
}

// fetchUnlessFull returns once root is complete. It fails if the download waits for space that the cache cannot free.
func (s *Service) fetchUnlessFull(ctx context.Context, project claim.ProjectID, root tree.Root) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, spaceCheckInterval)
		err := s.options.Syncer.FetchTree(attempt, project, root)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
		if !s.options.Downloads.IsDiskFull() || !s.IsWaitingForSpace(project, root) {
			continue
		}
		pass, err := s.cache.freeSpace(ctx, 0)
		if err != nil {
			return err
		}
		if pass.freedBytes == 0 && s.options.Downloads.IsDiskFull() && !s.store.HasSpace(min(root.Size, s.getHeadroom())) {
			return errcode.DiskFull.Errorf(`the disk is full, and nothing cached can be freed; free space and repeat the command, or undo it with "pmesh evict"`)
		}
	}
}
