package replication

import (
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// hostBatchInterval is the least pause before a device that is only a host processes claims. It keeps the hosts, which
// have no content to send with a claim, from overtaking the members' rings.
const hostBatchInterval = 100 * time.Millisecond

// HolderFinder is told of each tree that a reader or a pin needs. It calls LinkDevices later, and does not block.
type HolderFinder func(claim.ProjectID, tree.Root)

// SetHolderFinder installs finder.
func (e *Engine) SetHolderFinder(finder HolderFinder) { e.holderFinder.Store(&finder) }

func (e *Engine) findPoolHolders(id claim.ProjectID, root tree.Root) {
	if finder := e.holderFinder.Load(); finder != nil {
		(*finder)(id, root)
	}
}

// LinkDevices makes devices sources of a project's content for about ten seconds, and for as long as they deliver some.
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

// FetchForPool is SubmitDownload for a host. The caller links to the holders.
func (e *Engine) FetchForPool(ctx context.Context, id claim.ProjectID, version completeness.Version, holders []claim.DeviceID) error {
	return e.SubmitDownload(ctx, fetch.Request{Project: id, Version: version, Class: fetch.ClassHostCopy, Holders: holders})
}

// separateHosts returns those of a project's other subscribers with which this device forms rings, and its group
// of the project's hosts, if there are any. Members have rings without the hosts, and each links to one host. Hosts
// have rings of their own, whose links all projects share.
func (e *Engine) separateHosts(id claim.ProjectID, subscribers []claim.DeviceID) (members []claim.DeviceID, hostGroups []overlay.Group) {
	if _, hostCount := e.options.Catalog.GetCopyCount(id); hostCount == 0 {
		e.setHostOnly(id, nil)
		return subscribers, nil
	}
	isHostOnly := map[claim.DeviceID]bool{} // It has a key for each host.
	for _, subscriber := range e.options.Catalog.ListSubscribers(id) {
		if subscriber.IsHost {
			isHostOnly[subscriber.Device] = subscriber.IsHostOnly
		}
	}
	e.setHostOnly(id, isHostOnly)
	isSelfHostOnly, isSelfHost := isHostOnly[e.options.Self]
	hosts := slices.DeleteFunc(slices.Clone(subscribers), func(device claim.DeviceID) bool {
		_, isHost := isHostOnly[device]
		return !isHost
	})
	members = slices.DeleteFunc(subscribers, func(device claim.DeviceID) bool { return isSelfHostOnly || isHostOnly[device] })
	return members, []overlay.Group{{Project: id, Devices: hosts, NeedsOneNeighbor: !isSelfHost}}
}

func (e *Engine) setHostOnly(id claim.ProjectID, isHostOnly map[claim.DeviceID]bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if subscribed := e.projects[id]; subscribed != nil {
		subscribed.isHostOnly = isHostOnly
	}
}

// isToHostLocked reports whether the remote subscribes only as a host.
func (c *channel) isToHostLocked() bool { return c.project.isHostOnly[c.session.link.Remote()] }

// isAnnouncedLocked reports whether a claim goes to a host or is forwarded by one. The receiver gets such a claim from many
// neighbors, so it is only announced.
func (c *channel) isAnnouncedLocked(entry *inboundClaim) bool {
	return c.isToHostLocked() || (entry.sender != nil && c.project.isHostOnly[c.session.engine.options.Self])
}
