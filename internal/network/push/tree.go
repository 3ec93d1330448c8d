package push

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// For activeDuration after an edit, a device dials its preferred parent. Otherwise it uses the links that it has.
	activeDuration = 10 * time.Minute
	// In a project of over maxPromptSubscriberCount subscribers, the dials are spread over dialDelayPerDevice for each, up
	// to maxDialDelay, so that their handshakes do not slow the first edit.
	maxPromptSubscriberCount         = 32
	dialDelayPerDevice, maxDialDelay = 8 * time.Millisecond, 1800 * time.Millisecond
	// Until treeBuildDuration after that, the tree may have gaps, so no download waits for a push from outside the LAN.
	treeBuildDuration = time.Second
	// A link is settled after settleDuration. Until then the remote may have just started, and lack a parent itself.
	settleDuration = 3 * time.Second
	// The parent is checked for silence until watchDuration after the last edit or block.
	watchDuration = 2 * time.Second
	// LeaseInterval renews the links to parents. While the preferred ones do not answer, twice as many are dialed
	// in each searchInterval, up to maxDialedParentCount.
	LeaseInterval        = 4 * time.Second
	searchInterval       = time.Second
	maxDialedParentCount = 16
	// A device whose parent is far away also links briefly to up to maxMeasuredHubCount hubs, to learn their round trips.
	maxMeasuredHubCount = maxCoreSize
	// A ranking is used for rankingLifePerDevice times its subscribers, or idleRankingFactor times as long while the
	// project has no edits, and at least for minRankingLife.
	rankingLifePerDevice, minRankingLife = 10 * time.Millisecond, 2 * time.Second
	idleRankingFactor                    = 10
	// An uplink of minForwarderRate bytes a second has room for further children.
	minForwarderRate = 4 * ratePerChild
	// maxSubscriptionCount bounds the projects of one link.
	maxSubscriptionCount = 1 << 16
	// A long transfer links to all keepers if there are at most maxLinkedKeeperCount, and otherwise to
	// fastKeeperCount of the fastest.
	maxLinkedKeeperCount, fastKeeperCount = 16, 4
)

// pushTree is this device's place in the tree of one project. An edit crosses each of the tree's edges once, in either
// direction, so it reaches all keepers from any author.
type pushTree struct {
	project claim.ProjectID
	// edges has the newest link to each neighbor. spareEdges has the others, which exist while one replaces another.
	edges      map[claim.DeviceID]*Edge
	spareEdges []*Edge
	// parent is one of candidates, or nil.
	parent     *Edge
	candidates []candidate
	// isKeeper is false for a device that is no other's parent. isSubscribed is what parent was told.
	isKeeper, isSubscribed bool
	// isForwarderOnly is set for a host that counts as a keeper here, but takes no body.
	isForwarderOnly bool
	// fetchedEditCount is the number of edits whose content this device has fetched since it last skipped one.
	fetchedEditCount int
	isWatchScheduled bool
	// corePeers is empty unless this device's household belongs to the core.
	corePeers ranking
	// transferPeers are the devices to which a long transfer links.
	transferPeers    []claim.DeviceID
	unmeasuredHubs   []claim.DeviceID
	measuredHubCount int
	// The ranking of subscriberCount devices was computed at rankingTime.
	rankingTime     time.Time
	subscriberCount int
	// activityTime is that of the last edit, and the tree has no gaps from builtTime on.
	activityTime, builtTime time.Time
	dialedCount             int
	// updateTime is zero while no update is scheduled.
	updateTime  time.Time
	updateTimer *time.Timer
}

func (p *Pusher) getTreeLocked(project claim.ProjectID) *pushTree {
	if p.trees[project] == nil {
		p.trees[project] = &pushTree{project: project, edges: map[claim.DeviceID]*Edge{}, dialedCount: 1}
	}
	return p.trees[project]
}

// AddEdge makes the remote a neighbor in project.
func (p *Pusher) AddEdge(project claim.ProjectID, added *Edge) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	if t.addEdgeLocked(added); added.link.IsSlow() {
		p.roundTrips[added.link.Remote()] = added.link.MinRoundTrip()
	}
	p.selectParentLocked(t)
	p.scheduleUpdateLocked(t, min(time.Until(t.getRankingExpiry()), settleDuration))
}

// RemoveEdge undoes AddEdge.
func (p *Pusher) RemoveEdge(project claim.ProjectID, removed *Edge) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	if t.removeEdgeLocked(removed); t.parent == removed {
		p.replaceParentLocked(t)
	}
}

// addEdgeLocked takes the links to one device in any order, since each joins a project when its own messages say so.
func (t *pushTree) addEdgeLocked(added *Edge) {
	current := t.edges[added.link.Remote()]
	if current != nil && current.openTime.After(added.openTime) {
		current, added = added, current
	}
	if t.edges[added.link.Remote()] = added; current != nil && current != added {
		t.spareEdges = append(t.spareEdges, current)
	}
}

func (t *pushTree) removeEdgeLocked(removed *Edge) {
	if t.edges[removed.link.Remote()] == removed {
		delete(t.edges, removed.link.Remote())
	}
	spareEdges := t.spareEdges
	t.spareEdges = nil
	for _, spare := range spareEdges {
		if spare != removed {
			t.addEdgeLocked(spare)
		}
	}
}

func (p *Pusher) handleSubscription(sender *Edge, project claim.ProjectID, isSubscribed bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isSubscribed {
		delete(sender.isChild, project)
		return nil
	}
	if sender.isChild[project] = true; len(sender.isChild) > maxSubscriptionCount {
		return fmt.Errorf("the remote subscribed to more than %d projects", maxSubscriptionCount)
	}
	p.offerRecentBodiesLocked(project, sender)
	return nil
}

// RefreshRanking follows a change of this device's subscription.
func (p *Pusher) RefreshRanking(project claim.ProjectID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if t := p.trees[project]; t != nil {
		t.rankingTime = time.Time{}
		p.scheduleUpdateLocked(t, 0)
	}
}

func (t *pushTree) isActive() bool { return time.Since(t.activityTime) < activeDuration }

func (t *pushTree) getRankingExpiry() time.Time {
	life := time.Duration(t.subscriberCount) * rankingLifePerDevice
	if !t.isActive() {
		life *= idleRankingFactor
	}
	return t.rankingTime.Add(max(life, minRankingLife))
}

// isReceivingLocked reports whether this device takes the pushes of the project.
func (t *pushTree) isReceivingLocked() bool { return t.isKeeper || t.isSubscribed }

// getUsableEdgeLocked returns the edge to device if that has access and is not silent, or nil.
func (p *Pusher) getUsableEdgeLocked(t *pushTree, device claim.DeviceID) *Edge {
	if edge := t.edges[device]; edge != nil && !edge.isSilent() && p.hasAccess(edge, t.project) {
		return edge
	}
	return nil
}

// findParentLocked returns the first candidate with a usable edge, or nil. It prefers one that is not avoided, and
// then one that is settled.
func (p *Pusher) findParentLocked(t *pushTree) *Edge {
	var unsettled, avoided *Edge
	for _, next := range t.candidates {
		switch edge := p.getUsableEdgeLocked(t, next.device); {
		case edge == nil:
		case p.avoidance.isAvoided(next.device):
			avoided = cmp.Or(avoided, edge)
		case edge == t.parent || edge.isSettled():
			return edge
		default:
			unsettled = cmp.Or(unsettled, edge)
		}
	}
	return cmp.Or(unsettled, avoided)
}

func (p *Pusher) selectParentLocked(t *pushTree) {
	previous, selected := t.parent, p.findParentLocked(t)
	needsEdits := selected != nil && (t.isKeeper || (t.fetchedEditCount >= minFetchedEditCount && p.hasRoomForLeaf(selected)))
	if t.isSubscribed && (selected != previous || !needsEdits) {
		t.sendSubscriptionLocked(false)
	}
	if t.parent = selected; needsEdits && !t.isSubscribed {
		t.sendSubscriptionLocked(true)
	}
	if selected != nil && selected != previous {
		remote := selected.link.Remote()
		preference := slices.IndexFunc(t.candidates, func(next candidate) bool { return next.device == remote })
		p.options.Logger.Debug("selected a parent", "project", t.project, "device", remote, "preference", preference)
		p.offerRecentBodiesLocked(t.project, selected)
	}
}

// hasRoomForLeaf reports whether parent can push to a follower, which the ranking does not count among its children.
func (p *Pusher) hasRoomForLeaf(parent *Edge) bool {
	return !parent.link.IsSlow() || p.options.Topology.GetProfile(parent.link.Remote()).UploadRate >= minForwarderRate
}

// replaceParentLocked follows the failure of the parent. The standby takes over, and a further one is dialed.
func (p *Pusher) replaceParentLocked(t *pushTree) {
	p.selectParentLocked(t)
	p.scheduleUpdateLocked(t, 0)
}

func (t *pushTree) sendSubscriptionLocked(isSubscribed bool) {
	t.isSubscribed = isSubscribed
	t.parent.link.Send(transport.ClassControl, subscription{t.project, isSubscribed}.encode())
}

// recordEditLocked keeps the tree in repair while its project has edits.
func (p *Pusher) recordEditLocked(t *pushTree) {
	if !t.isActive() {
		var delay, maxDelay time.Duration
		if t.subscriberCount > maxPromptSubscriberCount {
			maxDelay = min(time.Duration(t.subscriberCount)*dialDelayPerDevice, maxDialDelay)
			delay = maxDelay - rand.N(maxDelay*5/6)
		}
		t.builtTime = time.Now().Add(maxDelay + treeBuildDuration)
		p.scheduleUpdateLocked(t, delay)
	}
	t.activityTime = time.Now()
	p.watchParentLocked(t)
}

// watchParentLocked replaces a silent parent. It repeats that check while pushes may be in transit, since no further
// edit may follow one that the parent has swallowed.
func (p *Pusher) watchParentLocked(t *pushTree) {
	if t.parent != nil && t.parent.isSilent() {
		for _, sibling := range t.listParentHouseholdLocked() { // The household's link may be the cause.
			if edge := t.edges[sibling]; edge != nil {
				edge.requestHeartbeats()
			}
		}
		p.replaceParentLocked(t)
	}
	if t.parent == nil {
		return
	}
	t.parent.requestHeartbeats()
	deadline := t.parent.getSilenceDeadline()
	mayBeInTransit := t.parent.unsentBytes > 0 || min(time.Since(t.activityTime), time.Since(t.parent.blockTime)) < watchDuration
	if t.isWatchScheduled || deadline.IsZero() || !mayBeInTransit {
		return
	}
	t.isWatchScheduled = true
	p.group.RunAfter(time.Until(deadline), func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		t.isWatchScheduled = false
		p.watchParentLocked(t)
	})
}

func (p *Pusher) scheduleUpdateLocked(t *pushTree, delay time.Duration) {
	delay = max(delay, 0)
	if !t.updateTime.IsZero() && time.Until(t.updateTime) <= delay {
		return
	}
	if t.updateTime = time.Now().Add(delay); t.updateTimer == nil {
		t.updateTimer = p.group.RunAfter(delay, func() { p.updateTree(t) })
	} else {
		t.updateTimer.Reset(delay)
	}
}

// updateTree selects the parent, and while the project is active, dials those that would be better.
func (p *Pusher) updateTree(t *pushTree) {
	p.updateRanking(t)
	p.mutex.Lock()
	t.updateTime = time.Time{}
	if p.selectParentLocked(t); !t.isActive() {
		t.dialedCount, t.measuredHubCount = 1, 0
		p.mutex.Unlock()
		return
	}
	needed := p.listNeededCandidatesLocked(t)
	dialed, delay := needed[:min(t.dialedCount, len(needed))], LeaseInterval
	if t.dialedCount = max(1, min(2*t.dialedCount, len(needed))); len(dialed) < len(needed) {
		delay = searchInterval
	}
	for _, device := range needed {
		if edge := t.edges[device]; edge != nil && time.Since(edge.openTime) < settleDuration {
			delay = min(delay, settleDuration-time.Since(edge.openTime))
		}
	}
	dialed = slices.Concat(dialed, t.listCoreDevicesLocked(), t.takeHubsToMeasureLocked())
	p.scheduleUpdateLocked(t, delay)
	p.mutex.Unlock()
	if len(dialed) > 0 {
		p.options.Topology.LinkDevices(t.project, dialed...)
	}
}

func (t *pushTree) takeHubsToMeasureLocked() (taken []claim.DeviceID) {
	if t.parent == nil || t.parent.link.MinRoundTrip() <= minDetour {
		return nil
	}
	count := min(len(t.unmeasuredHubs), maxMeasuredHubCount-t.measuredHubCount, maxMeasuredHubCount/2)
	taken, t.unmeasuredHubs, t.measuredHubCount = t.unmeasuredHubs[:count], t.unmeasuredHubs[count:], t.measuredHubCount+count
	return taken
}

// listNeededCandidatesLocked returns the parent, a standby that takes over without a dial, and the candidates that
// would be better than either. The standby shares no remote household with the parent. Any parent on this machine is good enough.
func (p *Pusher) listNeededCandidatesLocked(t *pushTree) (needed []claim.DeviceID) {
	if t.parent != nil && t.parent.isLoopback() {
		return []claim.DeviceID{t.parent.link.Remote()}
	}
	var parentHome *household
	linkedCount := 0
	for _, next := range t.candidates {
		isParent := t.parent != nil && next.device == t.parent.link.Remote()
		isAvoided := p.avoidance.isAvoided(next.device)
		if !isParent && (isAvoided || next.home == parentHome) {
			continue
		}
		if needed = append(needed, next.device); len(needed) == maxDialedParentCount {
			break
		}
		if linked := p.getUsableEdgeLocked(t, next.device); linked != nil && !isAvoided {
			if linkedCount++; linkedCount == 2 {
				break
			} else if linked.link.IsSlow() {
				parentHome = next.home
			}
		}
	}
	return needed
}

func (p *Pusher) updateRanking(t *pushTree) {
	p.mutex.Lock()
	if time.Now().Before(t.getRankingExpiry()) {
		p.mutex.Unlock()
		return
	}
	v := viewpoint{self: p.options.Self, roundTrips: maps.Clone(p.roundTrips)}
	p.mutex.Unlock()
	subscribers, lanDevices := p.options.Topology.ListSubscribers(t.project), p.options.Topology.ListLANDevices()
	ownHousehold := p.options.Topology.GetProfile(p.options.Self).Household
	v.isInOwnHousehold = func(device claim.DeviceID) bool {
		return slices.Contains(lanDevices, device) || (ownHousehold != 0 && p.options.Topology.GetProfile(device).Household == ownHousehold)
	}
	households := rankKeepers(t.project, subscribers, p.options.Topology)
	transferPeers := households.selectTransferPeers()
	households = households.addForwardingHost(t.project, subscribers, p.options.Topology)
	candidates, isKeeper := households.listParents(v)
	for _, subscriber := range subscribers {
		if len(transferPeers) < 2*maxLinkedKeeperCount && v.isInOwnHousehold(subscriber.Device) {
			transferPeers = append(transferPeers, subscriber.Device)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t.candidates, t.isKeeper, t.transferPeers = candidates, isKeeper, transferPeers
	t.isForwarderOnly = isKeeper && households[0].isForwarderOnly && households[0].findKeeper(p.options.Self) >= 0
	t.corePeers, t.unmeasuredHubs = households.listCorePeers(p.options.Self), households.listUnmeasuredHubs(v)
	t.rankingTime, t.subscriberCount = time.Now(), len(subscribers)
	p.selectParentLocked(t)
}

// selectTransferPeers returns the keepers that are worth a link during a long transfer. On the rings alone, a keeper
// without a link to the author has no part that the others lack, and its uplink stays idle.
func (r ranking) selectTransferPeers() (devices []claim.DeviceID) {
	for _, home := range r {
		if devices = appendDevices(devices, home.keepers); len(devices) > maxLinkedKeeperCount+1 {
			break
		}
	}
	if len(devices) <= maxLinkedKeeperCount+1 {
		return devices
	}
	devices = nil
	for _, home := range r[:min(len(r), fastKeeperCount)] {
		devices = append(devices, home.keepers[0].device)
	}
	return devices
}

// LinkTransferPeers links to the fast keepers of project, and to its subscribers in this household.
func (p *Pusher) LinkTransferPeers(project claim.ProjectID) {
	p.mutex.Lock()
	t := p.getTreeLocked(project)
	p.mutex.Unlock()
	p.updateRanking(t)
	p.mutex.Lock()
	devices := t.transferPeers
	p.mutex.Unlock()
	p.options.Topology.LinkDevices(project, devices...)
}

// SelectLikelyHolder returns the parent, or else any neighbor, or the zero id.
func (p *Pusher) SelectLikelyHolder(project claim.ProjectID) (device claim.DeviceID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	if t.parent != nil {
		return t.parent.link.Remote()
	}
	for device = range t.edges {
		break
	}
	return device
}
