package retention

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/claim"
)

// RecordDrop gives a subscribed project the records that it has between a new subscription and RetainResubscribedProjects.
func (s *Service) RecordDrop(ctx context.Context, project claim.ProjectID) error {
	return s.writeRecord(ctx, record{action: actionDropProject, project: project})
}
