package replication

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// countLostClaims returns the number of losses in the store that may concern a project. Those of an unknown project
// do not count for the catalog, which is accepted with any project.
func (e *Engine) countLostClaims(id claim.ProjectID) int {
	assignedCount, unassignedCount := e.options.Store.CountLostClaims(store.ClaimScope(id))
	if id == e.options.Catalog.ProjectID() {
		return assignedCount
	}
	return assignedCount + unassignedCount
}

// acceptLostClaims needs subscriptionMutex.
func (e *Engine) acceptLostClaims(projects []*project) error {
	var scopes, allScopes []store.ClaimScope
	for _, accepted := range projects {
		scopes = append(scopes, store.ClaimScope(accepted.id))
	}
	for subscribed := range e.projects {
		allScopes = append(allScopes, store.ClaimScope(subscribed))
	}
	return e.options.Store.AcceptLostClaims(scopes, allScopes)
}
