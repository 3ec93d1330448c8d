package replication

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// ListRefusedClaims returns the verified claims of a project that wait to be stored again.
func (e *Engine) ListRefusedClaims(id claim.ProjectID) []*claim.Claim {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if subscribed := e.projects[id]; subscribed != nil && subscribed.storeFailure != nil {
		return slices.Clone(subscribed.storeFailure.claims)
	}
	return nil
}
