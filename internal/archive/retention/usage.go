package retention

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// walkNewBlobs adds the blobs of roots to visited, and passes those that are new to visit, as versions with only a root.
// It includes absent blobs, but cannot look below an absent or malformed node. It reads a node before visit, to which a damaged one is thus absent.
func (s *Service) walkNewBlobs(ctx context.Context, project claim.ProjectID, visited *versionSet, roots []tree.Root, visit func([]completeness.Version) error) error {
	// A page of nodes has up to 512 times as many children.
	const pageSize = 256
	slices.SortFunc(roots, compareRoots)
	for page := range slices.Chunk(roots, pageSize) {
		blobs := make([]completeness.Version, len(page))
		for index, root := range page {
			blobs[index].Root = root
		}
		added, err := visited.addVersions(blobs...)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		var descendants []tree.Root
		for _, node := range added {
			if node.Root.Depth == 0 {
				continue
			}
			children, err := s.tracker.ReadKnownChildren(s.store.ForProject(project), node.Root)
			if err != nil && !errors.Is(err, errcode.Invalid) {
				return err
			}
			descendants = append(descendants, children...)
		}
		if err := visit(added); err != nil {
			return err
		}
		if err := s.walkNewBlobs(ctx, project, visited, descendants, visit); err != nil {
			return err
		}
	}
	return nil
}

// StorageMeter adds up the space that trees take on this device. It counts each blob once.
type StorageMeter struct {
	service *Service
	// visited has a set for each scope that new blobs of a project go to.
	visited map[store.Scope]*versionSet
}

// NewStorageMeter returns a meter, which the caller closes.
func (s *Service) NewStorageMeter() *StorageMeter {
	return &StorageMeter{service: s, visited: map[store.Scope]*versionSet{}}
}

// AddTrees returns the stored bytes of the blobs of roots that no earlier call has counted. It sorts roots.
func (m *StorageMeter) AddTrees(ctx context.Context, project claim.ProjectID, roots []tree.Root) (byteCount int64, err error) {
	scope := m.service.store.ForProject(project).ListScopes()[0]
	if m.visited[scope] == nil {
		visited, err := m.service.versionSets.newSet()
		if err != nil {
			return 0, err
		}
		m.visited[scope] = visited
	}
	err = m.service.walkNewBlobs(ctx, project, m.visited[scope], roots, func(blobs []completeness.Version) error {
		located, err := m.service.store.ForProject(project).LocateBlobs(tree.ListRefs(listRoots(blobs)))
		for _, result := range located {
			byteCount += result.StoredSize()
		}
		return err
	})
	return byteCount, err
}

// Close deletes the meter's index rows.
func (m *StorageMeter) Close() (err error) {
	for _, visited := range m.visited {
		err = errors.Join(err, visited.deleteRows())
	}
	return err
}

// MeasureAbsentBytes returns the size of the distinct subtrees of root whose top blobs are not stored.
func (s *Service) MeasureAbsentBytes(ctx context.Context, project claim.ProjectID, root tree.Root) (byteCount int64, err error) {
	visited, err := s.versionSets.newSet()
	if err != nil {
		return 0, err
	}
	err = s.walkNewBlobs(ctx, project, visited, []tree.Root{root}, func(blobs []completeness.Version) error {
		located, err := s.store.ForProject(project).LocateBlobs(tree.ListRefs(listRoots(blobs)))
		for index, result := range located {
			if !result.IsPresent() {
				byteCount += blobs[index].Root.Size
			}
		}
		return err
	})
	return byteCount, errors.Join(err, visited.deleteRows())
}
