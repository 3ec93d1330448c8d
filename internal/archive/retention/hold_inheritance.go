package retention

import (
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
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
	finder := heirFinder{Policy: s.Policy, destinations: map[blob.Ref]filesByTree{}, written: map[blob.Ref]filesByTree{}}
	for _, version := range versions {
		held, err := c.classifyVersion(version.Version, version.IsMove)
		if err == nil && held.reasons&(reasonWritten|reasonRecorded|reasonFetched) != 0 && c.isFetched(version.Root, held) {
			err = c.holdListedVersions(ctx, version.Version, finder, held.getClass(), writers[held.getClass()])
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

// filesByTree has permanodes by the trees that they were given.
type filesByTree map[tree.Root][]blob.Ref

// heirFinder reads the history of each file, and each claim, once.
type heirFinder struct {
	*Policy
	// destinations has the results of findDestinations by file, and written those of readWrittenFiles by claim.
	destinations, written map[blob.Ref]filesByTree
}

// listHeirs returns the listed versions with the tree of origin, of its file and of those that a move or a conflict resolution
// gave it to. It is the inverse of findOriginReason.
func (f heirFinder) listHeirs(view *fold.View, origin completeness.Version) (heirs []completeness.Version, err error) {
	for files, index := []blob.Ref{origin.Permanode}, 0; index < len(files); index++ {
		file := files[index]
		for _, head := range view.ListVersions(file) {
			if head.Content().Root == origin.Root {
				heirs = append(heirs, newHeadVersion(file, &head))
			}
		}
		if f.destinations[file] == nil {
			if f.destinations[file], err = f.findDestinations(view, file); err != nil {
				return nil, err
			}
		}
		for _, destination := range f.destinations[file][origin.Root] {
			if len(files) < maxOriginCount && !slices.Contains(files, destination) {
				files = append(files, destination)
			}
		}
	}
	return heirs, nil
}

// findDestinations returns the other files to which the claims that delete file, or repeat one of its versions, give one of its trees.
func (f heirFinder) findDestinations(view *fold.View, file blob.Ref) (_ filesByTree, err error) {
	var claims []blob.Ref
	hasTree, destinations := map[tree.Root]bool{}, filesByTree{}
	for head := range view.ScanHistory(file, claim.KeyContent) {
		if hasTree[head.Content().Root] = true; head.Value == nil || head.IsRepeat {
			claims = append(claims, head.Claim)
		}
	}
	for _, ref := range claims {
		if f.written[ref] == nil {
			if f.written[ref], err = f.readWrittenFiles(ref); err != nil {
				return nil, err
			}
		}
		for root, files := range f.written[ref] {
			for index := 0; hasTree[root] && index < len(files) && len(destinations[root]) < maxOriginCount; index++ {
				if files[index] != file && !slices.Contains(destinations[root], files[index]) {
					destinations[root] = append(destinations[root], files[index])
				}
			}
		}
	}
	return destinations, nil
}

func (p *Policy) readWrittenFiles(claimRef blob.Ref) (filesByTree, error) {
	source, err := p.readClaim(claimRef)
	if errors.Is(err, errcode.NotFound) {
		return nil, nil // A lost claim must not stop a purge.
	} else if err != nil {
		return nil, err
	}
	files := filesByTree{}
	for _, reference := range source.ListReferences() {
		if !reference.IsMove {
			files[reference.Root] = append(files[reference.Root], reference.Permanode)
		}
	}
	return files, nil
}

// holdListedVersions adds to writer the results of listHeirs, unless they are evicted or
// have a hold of class already. A pinned path is no such hold, because it can end first.
func (c *classifier) holdListedVersions(ctx context.Context, origin completeness.Version, finder heirFinder, class Class, writer *recordWriter) error {
	var heirs []completeness.Version
	if err := c.policy.options.Fold.Read(c.state.id, func(view *fold.View) (err error) {
		heirs, err = finder.listHeirs(view, origin)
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
