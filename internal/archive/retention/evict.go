package retention

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

// EvictPath ends all reasons to hold the files at or below path and their earlier versions, and frees the
// space. Unless enough other devices verify all of them, it changes nothing and returns errcode.Conflict.
func (s *Service) EvictPath(ctx context.Context, project claim.ProjectID, path string) (apitype.Eviction, error) {
	path, err := namespace.NormalizePath(path)
	if err != nil {
		return apitype.Eviction{}, err
	}
	return s.runEviction(ctx, project, s.newPathSteps(ctx, project, path))
}

func (s *Service) newPathSteps(ctx context.Context, project claim.ProjectID, path string) evictionSteps {
	return evictionSteps{
		confirm: func(e *eviction) error { return e.confirmPath(ctx, path) },
		record: func(confirmed *versionSet) error {
			return s.recordEvictionLocked(ctx, project, path, confirmed)
		},
	}
}

func (e *eviction) confirmPath(ctx context.Context, path string) error {
	addCandidate := func(item fileVersion) error {
		if item.Root.IsEmpty() {
			return nil
		}
		return e.purged.addCandidate(ctx, candidate{Version: item.Version, isMove: item.isMove, includesAbsent: item.isListed})
	}
	err := e.service.walkVersions(ctx, e.project, path, true, addCandidate)
	if err == nil {
		err = e.purged.flushCandidates(ctx)
	}
	if err == nil {
		err = e.partial.flushCandidates(ctx)
	}
	if err == nil {
		err = e.confirmCandidates(ctx)
	}
	if err == nil {
		e.earlyFreedBytes, err = e.evictWhileSpaceIsShort(ctx, path)
	}
	return err
}

func (s *Service) recordEvictionLocked(ctx context.Context, project claim.ProjectID, path string, confirmed *versionSet) error {
	remainingPins, err := s.listUserPinnedPaths(project)
	if err != nil {
		return err
	}
	remainingPins = slices.DeleteFunc(remainingPins, func(pinned string) bool { return slashpath.Contains(path, pinned) })
	pinned, unpinned := s.newRecordWriter(project, actionEvict), s.newRecordWriter(project, actionEvictUnpinned)
	err = confirmed.visitPages(func(page []completeness.Version) (err error) {
		for ; len(page) > 0 && err == nil; page = page[1:] {
			var isPinned bool
			if isPinned, err = s.isFileBelow(project, page[0].Permanode, remainingPins); isPinned {
				err = pinned.addVersion(ctx, page[0])
			} else if err == nil {
				err = unpinned.addVersion(ctx, page[0])
			}
		}
		return err
	})
	if err == nil {
		err = errors.Join(pinned.flushVersions(ctx), unpinned.flushVersions(ctx))
	}
	if err != nil {
		return err
	}
	return s.removeUserPinsLocked(ctx, project, path)
}

// ReclaimSpace frees the evicted versions that were read again and that another device confirms, and the blobs that
// no claim references, unless the device may have lost claims. With freesCache, or if the disk is full, it frees
// the cached versions of followed projects too.
func (s *Service) ReclaimSpace(ctx context.Context, freesCache bool) (result apitype.Eviction, err error) {
	scope := scopeGivenUp
	if freesCache || s.isShortOfSpace() {
		scope = scopeCached
	}
	outcome, err := s.cache.freeAll(ctx, scope)
	if err != nil {
		return result, err
	}
	if outcome.unconfirmedCount > 0 {
		result.Notices = append(result.Notices, fmt.Sprintf("kept %s that no other device confirmed", english.Plural(outcome.unconfirmedCount, "cached file version", "")))
	}
	if err := s.collector.freeUnclaimed(ctx, s.options.CheckClaims); errors.Is(err, errcode.CatchingUp) || errors.Is(err, errUnmarkedContent) {
		result.Notices = append(result.Notices, "kept the blobs that no claim references, because "+err.Error())
	} else if err != nil {
		return result, err
	}
	freedBytes, err := s.compactStore(ctx)
	result.FreedBytes = outcome.freedBytes + freedBytes
	return result, err
}
