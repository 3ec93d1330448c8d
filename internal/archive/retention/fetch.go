package retention

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

const fetchConcurrency = 32

// FetchPath reverses EvictPath, and returns once the listed files at or below path are complete.
// On a follower it pins their current versions.
func (s *Service) FetchPath(ctx context.Context, project claim.ProjectID, path string) (result apitype.FetchResult, err error) {
	listed, err := s.versionSets.newSet()
	if err != nil {
		return result, err
	}
	var page []completeness.Version
	result, err = s.holdPath(ctx, project, path, func(version completeness.Version) (err error) {
		if page = append(page, version); len(page) == versionPageSize {
			_, err = listed.addVersions(page...)
			page = page[:0]
		}
		return err
	})
	if err == nil {
		_, err = listed.addVersions(page...)
	}
	if err == nil {
		err = s.fetchTrees(ctx, project, listed)
	}
	if err != nil {
		s.refetchHeld(project) // The holds outlast the command.
	}
	return result, errors.Join(err, listed.deleteRows())
}

// StartFetch is FetchPath, but returns once the request is recorded. The files arrive in the background.
func (s *Service) StartFetch(ctx context.Context, project claim.ProjectID, path string) (apitype.FetchResult, error) {
	defer s.refetchHeld(project)
	return s.holdPath(ctx, project, path, func(completeness.Version) error { return nil })
}

// holdPath records a fetch of path, and calls visitListed for each listed file at or below it.
func (s *Service) holdPath(
	ctx context.Context, project claim.ProjectID, path string, visitListed func(completeness.Version) error,
) (result apitype.FetchResult, err error) {
	if path, err = namespace.NormalizePath(path); err != nil {
		return result, err
	}
	err = s.holdVersions(ctx, project, actionPinVersions, func(hold func(fileVersion) error) error {
		return s.walkVersions(ctx, project, path, true, func(item fileVersion) (err error) {
			if item.isEntry {
				result.FileCount, result.ByteCount = result.FileCount+1, result.ByteCount+item.Root.Size
				err = visitListed(item.Version)
			}
			return cmp.Or(err, hold(item))
		})
	})
	return result, err
}

// holdVersions ends the evictions of the versions that walk visits. On a follower it also applies effect, which is
// actionRetain or actionPinVersions, to the listed ones.
func (s *Service) holdVersions(ctx context.Context, project claim.ProjectID, effect action, walk func(hold func(fileVersion) error) error) error {
	if err := s.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return err
	}
	s.decisionMutex.Lock()
	defer s.decisionMutex.Unlock()
	c, err := s.newClassifier(project)
	if err != nil {
		return err
	}
	retained, held, isKept := s.newRecordWriter(project, actionRetain), s.newRecordWriter(project, effect), s.isKept(project)
	err = walk(func(item fileVersion) error {
		switch result, err := c.classifyVersion(item.Version, item.isMove); {
		case err != nil:
			return err
		case effect != actionRetain && !isKept && item.isListed && result.reasons&reasonFetched == 0:
			return held.addVersion(ctx, item.Version)
		case result.isEvicted:
			return retained.addVersion(ctx, item.Version)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return errors.Join(held.flushVersions(ctx), retained.flushVersions(ctx))
}

func (s *Service) fetchTrees(ctx context.Context, project claim.ProjectID, versions *versionSet) error {
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(fetchConcurrency)
	err := versions.visitPages(func(page []completeness.Version) error {
		for roots := listRoots(page); len(roots) > 0 && ctx.Err() == nil; roots = roots[1:] {
			root := roots[0]
			fetches.Go(func() error { return s.fetchUnlessFull(ctx, project, root) })
		}
		return ctx.Err()
	})
	return cmp.Or(fetches.Wait(), err)
}
