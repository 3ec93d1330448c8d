package replication

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// HolderFinder is told of each tree that no neighbor has offered. isUrgent is set if a read waits, or the search has
// lasted for a while. It calls LinkSources later, and does not block.
type HolderFinder func(project claim.ProjectID, root tree.Root, isUrgent bool)

// SetHolderFinder installs finder.
func (e *Engine) SetHolderFinder(finder HolderFinder) { e.holderFinder.Store(&finder) }

func (e *Engine) findPoolHolders(id claim.ProjectID, root tree.Root, isUrgent bool) {
	if finder := e.holderFinder.Load(); finder != nil {
		(*finder)(id, root, isUrgent)
	}
}

// locateUnkeptTree asks the pool at once for a tree that a read needs, if no keeper can offer it.
func (e *Engine) locateUnkeptTree(id claim.ProjectID, root tree.Root) {
	e.mutex.Lock()
	subscribed := e.projects[id]
	isUnkept := subscribed != nil && len(subscribed.isHostOnly) > 0 && len(subscribed.isKeeper) == 0
	e.mutex.Unlock()
	if isUnkept {
		e.findPoolHolders(id, root, true)
	}
}

// LinkSources makes devices sources of a project's content for about ten seconds, and for as long as they deliver some.
func (e *Engine) LinkSources(id claim.ProjectID, devices ...claim.DeviceID) {
	e.topology.LinkDevices(id, devices...)
}

// LinkDevices is LinkSources for links that also carry the project's claims, and so begin with an exchange.
func (e *Engine) LinkDevices(id claim.ProjectID, devices ...claim.DeviceID) {
	e.topology.leaseLinks(id, devices...)
}

// ListRefusedNeighbors returns the neighbors in each project whose claims this device cannot store now.
func (e *Engine) ListRefusedNeighbors() map[claim.ProjectID][]claim.DeviceID {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	neighbors := map[claim.ProjectID][]claim.DeviceID{}
	for id, subscribed := range e.projects {
		if subscribed.storeFailure.discardsClaims() {
			for _, channel := range subscribed.channels {
				neighbors[id] = append(neighbors[id], channel.session.link.Remote())
			}
		}
	}
	return neighbors
}
