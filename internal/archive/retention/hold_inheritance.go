package retention

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/completeness"
)

// inheritHolds records a follower's holds of versions for the listed versions of the same files and trees, so that
// their erasure ends no copy of a current file. It precedes recordErased, so a crash between the two loses no hold.
func (s *Service) inheritHolds(ctx context.Context, project claim.ProjectID, versions []ErasedVersion) error {
	s.decisionMutex.Lock()
	defer s.decisionMutex.Unlock()
	c, err := s.newClassifier(project)
	if err != nil {
		return err
	}
	writers := map[Class]*recordWriter{ClassRequired: s.newRecordWriter(project, actionRequire), ClassPinned: s.newRecordWriter(project, actionPinVersions)}
	for _, version := range versions {
		held, err := c.classifyVersion(version.Version, version.IsMove)
		if err == nil && held.reasons&(reasonWritten|reasonRecorded|reasonFetched) != 0 {
			err = c.holdListedVersions(ctx, version.Version, held.getClass(), writers[held.getClass()])
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(writers[ClassRequired].flushVersions(ctx), writers[ClassPinned].flushVersions(ctx))
}

// holdListedVersions adds to writer the listed versions with the file and tree of origin, unless they are evicted or
// have a hold of class already. A pinned path is no such hold, because it can end first.
func (c *classifier) holdListedVersions(ctx context.Context, origin completeness.Version, class Class, writer *recordWriter) error {
	var heads []fold.Head
	if err := c.policy.options.Fold.Read(c.state.id, func(view *fold.View) error {
		heads = view.ListVersions(origin.Permanode)
		return nil
	}); err != nil {
		return err
	}
	for _, head := range heads {
		listed := newHeadVersion(origin.Permanode, &head)
		if listed.Root != origin.Root {
			continue
		}
		result, err := c.classifyVersion(listed, false)
		result.reasons &= requiredReasons | reasonFetched
		if err == nil && !result.isEvicted && result.getClass() < class {
			err = writer.addVersion(ctx, listed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
