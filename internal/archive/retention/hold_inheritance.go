package retention

import (
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// inheritHolds records a follower's holds of versions for the listed versions that have their trees from them, so that
// their erasure ends no copy of a current file. It precedes recordErased, so a crash between the two loses no hold.
func (s *Service) inheritHolds(ctx context.Context, project claim.ProjectID, versions []ErasedVersion) error {
	s.decisionMutex.Lock()
	defer s.decisionMutex.Unlock()
	c, err := s.newClassifier(project)
	if err != nil {
		return err
	}
	writers := map[Class]*recordWriter{ClassRequired: s.newRecordWriter(project, actionRequire), ClassPinned: s.newRecordWriter(project, actionPinVersions)}
	written := writtenFiles{}
	for _, version := range versions {
		held, err := c.classifyVersion(version.Version, version.IsMove)
		if err == nil && held.reasons&(reasonWritten|reasonRecorded|reasonFetched) != 0 && c.isFetched(version.Root, held) {
			err = c.holdListedVersions(ctx, version.Version, written, held.getClass(), writers[held.getClass()])
		}
		if err != nil {
			return err
		}
	}
	if len(writers[ClassRequired].versions)+len(writers[ClassPinned].versions) > 0 {
		defer s.refetchHeld(project) // An heir may be incomplete.
	}
	return errors.Join(writers[ClassRequired].flushVersions(ctx), writers[ClassPinned].flushVersions(ctx))
}

// writtenFiles caches, for each claim, the files to which it gives a version, by the trees of those versions.
type writtenFiles map[blob.Ref]map[tree.Root][]blob.Ref

// listHeirs returns the listed versions with the tree of origin, of its file and of those that a move or a conflict resolution
// gave it to. It is the inverse of findOriginReason.
func (c *classifier) listHeirs(view *fold.View, origin completeness.Version, written writtenFiles) (heirs []completeness.Version, err error) {
	for files, index := []blob.Ref{origin.Permanode}, 0; index < len(files); index++ {
		for _, head := range view.ListVersions(files[index]) {
			if head.Content().Root == origin.Root {
				heirs = append(heirs, newHeadVersion(files[index], &head))
			}
		}
		for head := range view.ScanHistory(files[index], claim.KeyContent) {
			if head.Value != nil && (head.Claim == origin.Claim || head.Content().Root != origin.Root) {
				continue
			}
			if written[head.Claim] == nil {
				if written[head.Claim], err = c.policy.readWrittenFiles(head.Claim); err != nil {
					return nil, err
				}
			}
			for _, destination := range written[head.Claim][origin.Root] {
				if len(files) < maxOriginCount && !slices.Contains(files, destination) {
					files = append(files, destination)
				}
			}
		}
	}
	return heirs, nil
}

func (p *Policy) readWrittenFiles(claimRef blob.Ref) (map[tree.Root][]blob.Ref, error) {
	source, err := p.readClaim(claimRef)
	if errors.Is(err, errcode.NotFound) {
		return nil, nil // A lost claim must not stop a purge.
	} else if err != nil {
		return nil, err
	}
	files := map[tree.Root][]blob.Ref{}
	for _, reference := range source.ListReferences() {
		if !reference.IsMove {
			files[reference.Root] = append(files[reference.Root], reference.Permanode)
		}
	}
	return files, nil
}

// holdListedVersions adds to writer the results of listHeirs, unless they are evicted or
// have a hold of class already. A pinned path is no such hold, because it can end first.
func (c *classifier) holdListedVersions(ctx context.Context, origin completeness.Version, written writtenFiles, class Class, writer *recordWriter) error {
	var heirs []completeness.Version
	if err := c.policy.options.Fold.Read(c.state.id, func(view *fold.View) (err error) {
		heirs, err = c.listHeirs(view, origin, written)
		return err
	}); err != nil {
		return err
	}
	for _, listed := range heirs {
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
