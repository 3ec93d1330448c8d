package replication

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
)

// Members form their rings without the hosts. A few members of each connected set link to one host each. The hosts of a
// group link by overlay.ListHostChords, and to one keeper while they fetch from it.

const (
	// MinFastRate is the rate, in bytes a second, from which the link of a device counts as fast.
	MinFastRate = 50_000_000 / 8
	// directHostDuration is how long a member links to a host itself after a start, a change of the network or an urgent claim.
	directHostDuration = 20 * time.Second
	// hostKeeperDuration is how long a host links to a keeper after LinkKeeper.
	hostKeeperDuration = time.Minute
)

// hostLinkState says which links between members and hosts a project needs. The topology's mutex guards it.
type hostLinkState struct{ directHostExpiry, keeperExpiry time.Time }

// extendHostLinks renews the expiry that selectExpiry returns, and rebuilds the rings if it had passed.
func (t *topology) extendHostLinks(id claim.ProjectID, duration time.Duration, selectExpiry func(*hostLinkState) *time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state, now := t.groupStates[id], time.Now()
	if state == nil {
		return
	}
	expiry := selectExpiry(&state.hostLinkState)
	if now.After(*expiry) {
		t.invalidateProjectLocked(id)
	}
	*expiry = now.Add(duration)
}

func (t *topology) linkHostDirectly(id claim.ProjectID) {
	t.extendHostLinks(id, directHostDuration, func(state *hostLinkState) *time.Time { return &state.directHostExpiry })
}

// linkAllHostsDirectlyLocked follows a change of the network, after which the delegates may be out of reach.
func (t *topology) linkAllHostsDirectlyLocked() {
	for id, state := range t.groupStates {
		state.directHostExpiry = time.Now().Add(directHostDuration)
		t.invalidateProjectLocked(id)
	}
}

// LinkKeeper makes a host keep a link to a keeper of a project for a while. It returns ListLinkedKeepers.
func (e *Engine) LinkKeeper(id claim.ProjectID) []claim.DeviceID {
	e.topology.extendHostLinks(id, hostKeeperDuration, func(state *hostLinkState) *time.Time { return &state.keeperExpiry })
	return e.ListLinkedKeepers(id)
}

// ListLinkedKeepers returns the keepers of a project in the pool with which this device is in sync, best source first.
func (e *Engine) ListLinkedKeepers(id claim.ProjectID) (keepers []claim.DeviceID) {
	e.mutex.Lock()
	if subscribed := e.projects[id]; subscribed != nil {
		for _, c := range subscribed.channels {
			if c.isToKeeperLocked() {
				keepers = append(keepers, c.session.link.Remote())
			}
		}
	}
	e.mutex.Unlock()
	return e.sortKeepersForHost(keepers)
}

func (c *channel) isToKeeperLocked() bool {
	return !c.cleanExchangeTime.IsZero() && c.project.isKeeper[c.session.link.Remote()]
}

// separateHosts returns those of a project's other subscribers with which this device forms rings, and the groups
// that involve the project's hosts.
func (t *topology) separateHosts(rebuild *groupRebuild, subscribers []claim.DeviceID) (members []claim.DeviceID, groups []overlay.Group) {
	e, id := t.engine, rebuild.project
	if _, hostCount := e.options.Catalog.GetCopyCount(id); hostCount == 0 {
		e.setRoles(id, nil, nil)
		return subscribers, nil
	}
	isHostOnly, isKeeper := map[claim.DeviceID]bool{}, map[claim.DeviceID]bool{} // The first has a key for each host.
	for _, subscriber := range e.options.Catalog.ListSubscribers(id) {
		if subscriber.IsKeeper() {
			isKeeper[subscriber.Device] = true
		}
		if subscriber.IsHost {
			isHostOnly[subscriber.Device] = subscriber.IsHostOnly
		}
	}
	e.setRoles(id, isHostOnly, isKeeper)
	var hosts, keepers []claim.DeviceID
	for _, device := range subscribers {
		if _, isHost := isHostOnly[device]; isHost {
			hosts = append(hosts, device)
		}
		if !isHostOnly[device] {
			members = append(members, device)
		}
		if isKeeper[device] {
			keepers = append(keepers, device)
		}
	}
	t.mutex.Lock()
	links := t.groupStates[id].hostLinkState
	t.mutex.Unlock()
	isNeeded := func(expiry time.Time) bool {
		isCurrent := time.Now().Before(expiry)
		if isCurrent {
			rebuild.expiry = timing.SelectEarliest(rebuild.expiry, expiry)
		}
		return isCurrent
	}
	isSelfHostOnly, isSelfHost := isHostOnly[e.options.Self]
	if !isSelfHost {
		toHost := overlay.Group{Project: id, Devices: hosts, NeedsOneNeighbor: true}
		if !isNeeded(links.directHostExpiry) {
			toHost.Delegates = t.excludeNeighbors(rebuild, slices.Clone(members), t.bypassed)
		}
		return members, []overlay.Group{toHost}
	}
	for _, chord := range overlay.ListHostChords(id, e.options.Self, append(hosts, e.options.Self)) {
		groups = append(groups, overlay.Group{Project: id, Devices: chord, IsOrdered: true})
	}
	if !isSelfHostOnly {
		return members, groups
	}
	if isNeeded(links.keeperExpiry) {
		groups = append(groups, overlay.Group{Project: id, Devices: e.sortKeepersForHost(keepers), IsOrdered: true})
	}
	return nil, groups
}

// The penalties of a keeper as the source of a host. Each outweighs all later ones.
const (
	penaltyOtherHousehold = 8
	penaltySlowUplink     = 4
	penaltyUnlinked       = 2
	// A device that is no host may sleep.
	penaltyNoHost = 1
)

// sortKeepersForHost sorts by the penalties. Among equals, each host has its own order, which is the same in all projects.
func (e *Engine) sortKeepersForHost(keepers []claim.DeviceID) []claim.DeviceID {
	own, penalties := e.options.Transport.GetProfile(e.options.Self), make(map[claim.DeviceID]int, len(keepers))
	for _, device := range keepers {
		profile := e.options.Transport.GetProfile(device)
		if own.Household == 0 || profile.Household != own.Household {
			penalties[device] += penaltyOtherHousehold
		}
		if profile.UploadRate < MinFastRate {
			penalties[device] += penaltySlowUplink
		}
		if !e.options.Catalog.GetHosting(device).IsHost() {
			penalties[device] += penaltyNoHost
		}
	}
	e.mutex.Lock()
	for _, device := range keepers {
		if len(e.sessions[device]) == 0 {
			penalties[device] += penaltyUnlinked
		}
	}
	e.mutex.Unlock()
	getDistance := func(device claim.DeviceID) uint64 {
		const oddMultiplier = 0x9e3779b97f4a7c15
		return (binary.BigEndian.Uint64(device[:]) ^ binary.BigEndian.Uint64(e.options.Self[8:])) * oddMultiplier
	}
	slices.SortFunc(keepers, func(a, b claim.DeviceID) int {
		return cmp.Or(cmp.Compare(penalties[a], penalties[b]), cmp.Compare(getDistance(a), getDistance(b)))
	})
	return keepers
}

func (e *Engine) setRoles(id claim.ProjectID, isHostOnly, isKeeper map[claim.DeviceID]bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if subscribed := e.projects[id]; subscribed != nil {
		subscribed.isHostOnly, subscribed.isKeeper = isHostOnly, isKeeper
	}
}
