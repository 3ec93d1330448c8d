package replication

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// HasReadyNeighbor reports whether a project's claims were reconciled with a current neighbor that was
// not catching up itself, or there is no other subscriber.
func (e *Engine) HasReadyNeighbor(id claim.ProjectID) bool {
	subscribed, err := e.getProject(id)
	if err != nil {
		return false
	}
	e.mutex.Lock()
	hasNeighbor := slices.ContainsFunc(subscribed.channels, func(c *channel) bool { return !c.cleanExchangeTime.IsZero() && c.wasRemoteReady })
	e.mutex.Unlock()
	return hasNeighbor || e.isSoleSubscriber(id)
}
