package check

import (
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

func isConfirmedSave(action *history.Action) bool {
	return action.Kind == history.ActionPutCopies || action.Kind == history.ActionOffload
}

// isSaveFailureExplained excuses a command that times out during the faults, or that met a delete of its directory.
// In the audit, where all keepers run, it must succeed.
func (g *actionGroup) isSaveFailureExplained(save *history.Action) bool {
	if save.Start >= g.auditStart {
		return len(g.keepers) < save.CopyCount
	}
	return save.Code == apitype.CodeIncomplete || g.faults.wasDown(save.Peer, save.Start, save.End) || slices.ContainsFunc(g.actions, func(other *history.Action) bool {
		return other != save && other.Path == save.Path && other.Start <= save.End && other.Kind != history.ActionOverwrite
	})
}

// checkSaves judges the commands that confirm copies. Nobody evicts in their project.
func (g *actionGroup) checkSaves() {
	hasConverged := g.checkEqualResults()
	for _, save := range g.actions {
		if !isConfirmedSave(save) || save.Outcome != history.OutcomeOK {
			continue
		}
		holders := slices.DeleteFunc(slices.Clone(g.keepers), func(peer int) bool {
			mayHold := slices.Contains(save.Devices, peer) || g.hasLostDisk(peer, save.Start, save.End)
			return peer != save.Peer && (!mayHold || g.faults.wasUnreachable(save.Peer, peer, save.Start, save.End))
		})
		if len(holders) < save.CopyCount {
			g.rejectAction(Copies, save, fmt.Sprintf("confirmed %d copies, although only the peers %v can have had the saved bytes", save.CopyCount, holders))
		}
		if !hasConverged || g.countLostDisks(save.Start) >= save.CopyCount || g.mayBeReplaced(save) {
			continue
		}
		for filePath, hash := range save.Files {
			if !g.hasFinalValue(hash) {
				g.rejectAction(Durability, save, fmt.Sprintf("confirmed %q, which no peer has at the end, although no later write removed it", filePath))
			}
		}
	}
}

// mayBeReplaced reports an overwrite or delete that can have seen save. A paused peer can run one after its timeout.
func (g *actionGroup) mayBeReplaced(save *history.Action) bool {
	return slices.ContainsFunc(g.actions, func(other *history.Action) bool {
		return (other.Kind == history.ActionOverwrite || other.Kind == history.ActionDelete) && other.Path == save.Path &&
			mayHaveRun(other) && (other.End >= save.Start || other.Outcome != history.OutcomeOK)
	})
}
