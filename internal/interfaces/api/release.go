package api

import (
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

// The pause between two releases of a waiting import doubles from minReleaseInterval to maxReleaseInterval.
const minReleaseInterval, maxReleaseInterval = 10 * time.Millisecond, 250 * time.Millisecond

func (s *Server) releaseVersions(call *call, request apitype.ReleaseRequest) (result apitype.Release, err error) {
	if request.CopyCount < 0 {
		return result, errcode.Invalid.Errorf("field copy_count is %d, which is negative", request.CopyCount)
	}
	versions, err := s.parseSavedVersions(request.Versions)
	if err != nil {
		return result, err
	}
	project, err := s.resolveProject(call.ctx, request.Project)
	if err == nil {
		err = s.peer.Retention().RequestCopies(call.ctx, project.ID, versions, request.CopyCount)
	}
	if err != nil {
		return result, err
	}
	return s.peer.Retention().ReleaseSaved(call.ctx, project.ID, versions)
}

// makeRoom precedes a file of byteCount bytes. If that may not fit, it first commits the earlier files, so that other
// devices can confirm them.
func (i *treeImport) makeRoom(ctx context.Context, byteCount int64) error {
	// A query of the free space for each small file would slow the import of many.
	if i.uncheckedBytes += byteCount + importBytesPerFile; i.uncheckedBytes < importCheckBytes {
		return nil
	}
	i.uncheckedBytes = 0
	// The end of the last two batches may not be on the disk yet.
	if !i.retention.NeedsRoom(byteCount + importCheckBytes + min(i.batchBytes+i.committingBytes, importBatchBytes)) {
		return nil
	}
	if i.batchLength > 0 && (i.evicts || i.retention.FreesOwnWrites(i.root.project.ID)) {
		if err := i.startCommit(ctx); err != nil {
			return err
		}
	}
	if err := i.commits.Wait(); err != nil {
		return err
	}
	i.committingBytes = 0
	if err := i.releaseUntilFits(ctx, byteCount+importCheckBytes); err != nil {
		return err
	}
	i.retention.MakeRoom(ctx, byteCount)
	return nil
}

// releaseUntilFits frees the files of this import until byteCount bytes fit, none is left, or too few devices can
// ever confirm them. It waits for devices that are offline. No commit may be running.
func (i *treeImport) releaseUntilFits(ctx context.Context, byteCount int64) error {
	for interval := minReleaseInterval; len(i.unreleased) > 0; interval = min(2*interval, maxReleaseInterval) {
		page := i.unreleased[:min(len(i.unreleased), copies.MaxQueryVersions)]
		result, err := i.retention.ReleaseSaved(ctx, i.root.project.ID, page)
		if err != nil {
			return err
		}
		var unconfirmed []copies.SavedVersion
		for index, state := range result.States {
			if state == apitype.ReleaseUnconfirmed {
				unconfirmed = append(unconfirmed, page[index])
			}
		}
		i.unreleased = slices.Concat(i.unreleased[len(page):], unconfirmed)
		switch {
		case !i.retention.NeedsRoom(byteCount) || !result.CanConfirm:
			return nil
		case len(unconfirmed) < len(page):
			interval = minReleaseInterval
		default:
			if err := timing.Sleep(ctx, interval); err != nil {
				return err
			}
		}
	}
	return nil
}
