package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// Bytes of a dropped project can stay in the store: the drop was interrupted, a claim arrived during it, a pack was not
// worth its rewrite, or packs have returned from a backup. The device lacks the lists of a purge, so it removes all of them.

var errSubscribed = errors.New("the project is subscribed again")

// IsDropped reports whether this store has recorded a drop of a project, which has no subscription.
func (p *Policy) IsDropped(project claim.ProjectID) bool {
	return p.options.GetMode(project) == catalog.ModeNone && p.getSettings(project).isDropped
}

// EraseLeftovers removes what the store has of a dropped project, unless it has done so since each of purges became due. If
// other devices do not confirm a stored version, it follows the project instead, so that the purges select their own versions.
func (s *Service) EraseLeftovers(ctx context.Context, project catalog.Project, purges []blob.Ref) error {
	var keys [][]byte
	for _, id := range purges {
		key := encodeErasureKey(project.ID, erasureLeftovers, id[:])
		if _, isFinished, err := indexrow.Read(s.index, key); err != nil {
			return err
		} else if !isFinished {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	switch err := s.finishDrop(ctx, project.ID); {
	case errors.Is(err, errSubscribed):
		return nil
	case errors.Is(err, errcode.Conflict):
		return s.options.FollowAfterDrop(ctx, project)
	case err != nil:
		return err
	}
	if err := s.index.Set(orphanKey, nil, pebble.NoSync); err != nil {
		return err
	}
	sweepErr := s.FreeOrphans(ctx)
	if sweepErr != nil && !errors.Is(sweepErr, ErrOrphansKept) {
		return sweepErr
	}
	err := cmp.Or(s.compactAllPacks(ctx), sweepErr)
	for ; len(keys) > 0 && err == nil; keys = keys[1:] {
		err = s.index.Set(keys[0], nil, pebble.NoSync)
	}
	return err
}

// finishDrop repeats the drop of a project of which a version is stored. It ends no subscription.
func (s *Service) finishDrop(ctx context.Context, project claim.ProjectID) error {
	if err := s.scanStoredVersions(ctx, project, func(fileVersion) error { return fs.SkipAll }); !errors.Is(err, fs.SkipAll) {
		return err
	}
	result, err := s.runEviction(ctx, project, evictionSteps{isDrop: true, confirm: func(e *eviction) error {
		if !s.IsDropped(project) {
			return errSubscribed
		}
		return e.confirmNewClaims(ctx)
	}})
	if err == nil && result.ReclaimError != "" {
		return fmt.Errorf("free the versions of a dropped project: %s", result.ReclaimError)
	}
	return err
}
