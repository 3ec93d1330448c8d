package engine

import "github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"

// observeAccess resumes the publications once this device may write again.
func (e *Engine) observeAccess() {
	if e.options.CheckWriteAccess == nil {
		return
	}
	if e.writeRefusal = e.options.CheckWriteAccess(); e.writeRefusal == nil {
		e.scheduler.wakeCondition(plan.ConditionWritable)
	}
}

// guardAccess keeps the local changes of a device that may not write on its disk, while other entries go on syncing.
// A deleted entry is written again, which is also how its user discards a change.
func (r *round) guardAccess(operation plan.Operation) plan.Operation {
	switch {
	case r.writeRefusal == nil || operation.Kind < plan.KindPublishContent:
		return operation
	case operation.Kind == plan.KindPublishDelete:
		return plan.Operation{Kind: plan.KindForget, Node: operation.Node}
	}
	return plan.Operation{Kind: plan.KindWait, Node: operation.Node, Wait: plan.Wait{
		Cause: plan.CauseFault, Reason: "changed here, but not sent: " + r.writeRefusal.Error(), Condition: plan.ConditionWritable,
	}}
}
