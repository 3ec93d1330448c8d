package retention

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// GetIntactKey returns intactKey.
func GetIntactKey() []byte { return intactKey }

// RecordDrop gives a subscribed project the records that it has between a new subscription and RetainResubscribedProjects.
func (s *Service) RecordDrop(ctx context.Context, project claim.ProjectID) error {
	return s.writeRecord(ctx, record{action: actionDropProject, project: project})
}

// SetAfterMarking installs a function that each collection calls before its removals.
func (s *Service) SetAfterMarking(afterMarking func()) {
	s.collector.mutex.Lock()
	defer s.collector.mutex.Unlock()
	s.collector.afterMarking = afterMarking
}

// EvictPathAfter is EvictPath that calls wait where that waits for the project to be ready.
func (s *Service) EvictPathAfter(ctx context.Context, project claim.ProjectID, path string, wait func()) error {
	steps := s.newPathSteps(ctx, project, path)
	steps.confirm = func(e *eviction) error {
		wait()
		return e.confirmPath(ctx, path)
	}
	_, err := s.runEviction(ctx, project, steps)
	return err
}

// InheritHolds exposes inheritHolds.
func (s *Service) InheritHolds(ctx context.Context, project claim.ProjectID, versions []ErasedVersion) error {
	return s.inheritHolds(ctx, project, versions)
}
