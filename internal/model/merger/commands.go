package merger

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// MergeFile implements namespace.Merger.
func (s *Service) MergeFile(ctx context.Context, project claim.ProjectID, permanode blob.Ref) error {
	immediate := attempt{computation: computation{Service: s, ctx: ctx, id: fileID{project: project, permanode: permanode}, mayFetch: true}, isOwnTurn: true}
	if err := immediate.run(); err != nil || immediate.metadataMerge == nil {
		return err
	}
	return immediate.run() // The texts merge after the metadata.
}

// SelectMergingVersions implements namespace.Merger.
func (s *Service) SelectMergingVersions(ctx context.Context, project claim.ProjectID, view *fold.View, permanode blob.Ref, first fold.Head, claims []blob.Ref) (merging, unreadable []fold.Head) {
	c := &computation{Service: s, ctx: ctx, id: fileID{project: project, permanode: permanode}}
	if c.loadGraph(view); !s.newSelector(view).getPatterns().MatchName(c.name) {
		return nil, nil
	}
	s.computeMutex.Lock()
	defer s.computeMutex.Unlock()
	merging = c.graph.SelectMergingVersions(first, claims, c)
	return merging, c.missing
}
