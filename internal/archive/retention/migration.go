package retention

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// ConvertRootEvictions turns the evictions of storage format 1, which apply to a tree in every file of a project,
// into evictions of the versions that have that tree now. Call it after recovery and before claims can arrive.
// It reads only claims. Until it has succeeded, the old evictions stay in effect, so it can be interrupted.
func (p *Policy) ConvertRootEvictions(ctx context.Context, tracker *completeness.Tracker) error {
	projects, err := tracker.ListProjects()
	for _, project := range projects {
		hasRootEvictions, readErr := indexrow.Exists(p.index, encodePrefix(tableEvictedRoots, project))
		if err = errors.Join(err, readErr); hasRootEvictions {
			err = errors.Join(err, p.convertProject(ctx, tracker, project))
		}
	}
	return err
}

func (p *Policy) convertProject(ctx context.Context, tracker *completeness.Tracker, project claim.ProjectID) error {
	evicted := p.newRecordWriter(project, actionEvict)
	_, err := tracker.ScanClaims(ctx, project, func(source *claim.Claim) error {
		return visitReferences(source, func(item fileVersion) error {
			if _, isEvicted, err := indexrow.Read(p.index, encodeRootKey(tableEvictedRoots, project, item.Root)); !isEvicted {
				return err
			}
			return evicted.addVersion(ctx, item.Version)
		})
	})
	if err == nil {
		err = evicted.flushVersions(ctx)
	}
	if err != nil {
		return err
	}
	return p.writeRecord(ctx, record{action: actionEndRootEvictions, project: project})
}
