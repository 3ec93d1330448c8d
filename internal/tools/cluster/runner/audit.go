package runner

import (
	"context"
	"math/rand/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// maxAuditedKeepers is the number of random keepers of each project on which every file is read.
const maxAuditedKeepers = 8

type auditTarget struct {
	driver     *peerDriver
	project    string
	readsFiles bool
}

// runAudit reads back the final state, and the sizes of the acknowledged claims.
func (r *runner) runAudit(ctx context.Context) error {
	var targets []auditTarget
	for _, project := range r.schedule.Projects {
		keepers := r.listActiveDrivers(r.subscribers[project].Keepers)
		for rank, index := range rand.Perm(len(keepers)) {
			targets = append(targets, auditTarget{driver: keepers[index], project: project, readsFiles: rank < maxAuditedKeepers})
		}
		for _, follower := range r.listActiveDrivers(r.subscribers[project].Followers) {
			targets = append(targets, auditTarget{driver: follower, project: project})
		}
	}
	err := launcher.RunParallel(ctx, targets, func(ctx context.Context, target auditTarget) error {
		r.auditPath(ctx, target, "", apitype.TypeDirectory)
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	return launcher.RunParallel(ctx, r.acknowledged.listWrites(history.PhaseLoad), r.recordClaimSize)
}

func (r *runner) auditPath(ctx context.Context, target auditTarget, path string, entryType apitype.EntryType) {
	if entryType != apitype.TypeDirectory && !target.readsFiles {
		return
	}
	requestContext, cancel := context.WithTimeout(ctx, max(r.options.Timeout, DefaultTimeout))
	defer cancel()
	execution := history.Execution{
		Phase: history.PhaseAudit, StepIndex: -1, Scheduled: history.Now(),
		Step: schedule.Step{Operation: schedule.Read, Peer: target.driver.Index, Project: target.project, Path: path},
	}
	if entryType != apitype.TypeDirectory {
		target.driver.readBytes(requestContext, execution)
		return
	}
	for _, child := range target.driver.readEntry(requestContext, execution, 0).Children {
		r.auditPath(ctx, target, slashpath.Join(path, child.Name), child.Type)
	}
}

// recordClaimSize asks the writer. Without an answer the claim counts as no missing bytes.
func (r *runner) recordClaimSize(ctx context.Context, write *history.Request) error {
	requestContext, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	if driver := r.drivers[write.Peer]; driver.getActiveSession() != nil {
		if data, err := driver.Client().GetBlob(requestContext, write.Claim); err == nil {
			r.history.WriteRecord(history.Record{ClaimSize: &history.ClaimSize{Ref: write.Claim, Size: int64(len(data))}})
		}
	}
	return context.Cause(ctx)
}
