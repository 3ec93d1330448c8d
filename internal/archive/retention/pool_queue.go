package retention

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// PoolQueue records the changes that a host has to process. Each method writes to the transaction of the change, so
// that a crash loses both or neither. The transactions are serialized.
type PoolQueue interface {
	// AddClaim is called for each indexed claim.
	AddClaim(update completeness.Update, source *claim.Claim) error
	// AddHoldChanges is called when the result of IsPooled may have changed for roots.
	AddHoldChanges(update completeness.Update, project claim.ProjectID, roots []tree.Root) error
	// AddErasures is called when versions with roots have been erased.
	AddErasures(update completeness.Update, project claim.ProjectID, roots []tree.Root) error
	// AddCancel is called when any erased versions of project may have been restored.
	AddCancel(update completeness.Update, project claim.ProjectID) error
}

type noPoolQueue struct{}

func (noPoolQueue) AddClaim(completeness.Update, *claim.Claim) error { return nil }
func (noPoolQueue) AddHoldChanges(completeness.Update, claim.ProjectID, []tree.Root) error {
	return nil
}
func (noPoolQueue) AddErasures(completeness.Update, claim.ProjectID, []tree.Root) error { return nil }
func (noPoolQueue) AddCancel(completeness.Update, claim.ProjectID) error                { return nil }
