package runner

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/check"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const featureAuditInterval = 2 * time.Second

// featureHistory is the part of the history that tells whether the features have converged.
type featureHistory struct {
	mutex sync.Mutex
	history.History
}

func (h *featureHistory) addFault(fault *history.Fault) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Faults = append(h.Faults, fault)
}

func (r *runner) recordAction(action *history.Action) {
	r.history.WriteRecord(history.Record{Action: action})
	r.featureHistory.mutex.Lock()
	defer r.featureHistory.mutex.Unlock()
	r.featureHistory.Actions = append(r.featureHistory.Actions, action)
}

// auditFeatures repeats the audit of the features until they have converged or the timeout has passed.
// The history has every round, and the checker takes the last one as the final state.
func (r *runner) auditFeatures(ctx context.Context, faults *schedule.FaultState) error {
	recorded := &r.featureHistory.History
	recorded.Header, recorded.Milestones = r.schedule.Header, []*history.Milestone{{Phase: history.PhaseLoad, Time: r.loadStart}, {Phase: history.PhaseAudit, Time: history.Now()}}
	r.features.RunFinalRounds(ctx, faults)
	for deadline := time.Now().Add(r.options.Timeout); ; {
		r.features.RunAudit(ctx, faults)
		violations := check.FindActionViolations(recorded)
		index := slices.IndexFunc(violations, func(violation check.Violation) bool { return violation.Promise == check.Convergence })
		if index < 0 || time.Now().After(deadline) {
			return nil
		}
		r.logger.Info("features not converged yet", "reason", violations[index].Message)
		if err := timing.Sleep(ctx, featureAuditInterval); err != nil {
			return err
		}
	}
}
