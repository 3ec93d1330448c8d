package push

import (
	"fmt"
	"log/slog"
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
	// During the first treeBuildDuration of that time, the tree may have gaps, so no download waits for a push.
	treeBuildDuration = time.Second
	// A link is settled after settleDuration. Until then the remote may have just started, and lack a parent itself.
	settleDuration = 3 * time.Second
	// LeaseInterval renews the links to parents. While the preferred ones do not answer, twice as many are dialed
	// in each searchInterval, up to maxDialedParentCount.
	LeaseInterval        = 4 * time.Second
	searchInterval       = time.Second
	maxDialedParentCount = 16
	// A device whose parent is far away also links briefly to up to maxMeasuredHubCount hubs, to learn their round trips.
	maxMeasuredHubCount = 6
	// A ranking is used for rankingLifePerDevice times its subscribers, within these bounds.
	rankingLifePerDevice           = 10 * time.Millisecond
	minRankingLife, maxRankingLife = 2 * time.Second, 30 * time.Second
	// Each edit asks for heartbeats on the link to the parent, which last for over heartbeatDuration. Meanwhile the
	// parent is skipped once it has been silent for heartbeatTimeout and a round trip.
	heartbeatDuration = 25 * time.Second
	heartbeatTimeout  = 600 * time.Millisecond
	// maxSubscriptionCount bounds the projects of one link.
	maxSubscriptionCount = 1 << 16
	// A long transfer links to all keepers if there are at most maxLinkedKeeperCount, and otherwise to
	// fastKeeperCount of the fastest.
	maxLinkedKeeperCount, fastKeeperCount = 16, 4
)

// Edge is the pusher's state of one link.
type Edge struct {
	link     Link
	openTime time.Time
	// isChild has the projects whose edits the remote has subscribed to.
	isChild     map[claim.ProjectID]bool
	unsentBytes int
	// blockTime is when a pushed block last arrived.
	blockTime time.Time
	// The link has had heartbeats since heartbeatStartTime, and they were last requested at heartbeatTime.
	heartbeatStartTime, heartbeatTime time.Time
}

// NewEdge returns the state of a new link.
func NewEdge(link Link) *Edge {
	return &Edge{link: link, openTime: time.Now(), isChild: map[claim.ProjectID]bool{}}
}

func (e *Edge) isLoopback() bool { return !e.link.IsSlow() && !e.link.IsLAN() }

func (e *Edge) requestHeartbeats() {
	age := time.Since(e.heartbeatTime)
	if age < LeaseInterval || e.isLoopback() || e.isSilent() {
		return
	}
	if e.heartbeatTime = time.Now(); age >= heartbeatDuration {
		e.heartbeatStartTime = e.heartbeatTime
	}
	e.link.KeepAlive()
}

// isSilent reports whether requested heartbeats have stopped, as they do when the remote sleeps.
func (e *Edge) isSilent() bool {
	lastHeard := e.link.LastHeard()
	if lastHeard.Before(e.heartbeatStartTime) {
		lastHeard = e.heartbeatStartTime
	}
	return lastHeard.Before(e.heartbeatTime.Add(heartbeatDuration)) && time.Since(lastHeard) > heartbeatTimeout+e.link.RoundTrip()
}

// pushTree is this device's place in the tree of one project. An edit crosses each of the tree's edges once, in either
// direction, so it reaches all keepers from any author.
type pushTree struct {
	logger  *slog.Logger
	project claim.ProjectID
	edges   map[claim.DeviceID]*Edge
	// parent is one of candidates, or nil.
	parent     *Edge
	candidates []claim.DeviceID
	// isKeeper is false for a device that only sends its own edits to its parent. isSubscribed is what parent was told.
	isKeeper, isSubscribed bool
	// transferPeers are the devices to which a long transfer links.
	transferPeers    []claim.DeviceID
	unmeasuredHubs   []claim.DeviceID
	measuredHubCount int
	rankingExpiry    time.Time
	// The project has had edits from activationTime until activityTime.
	activationTime, activityTime time.Time
	dialedCount                  int
	// updateTime is zero while no update is scheduled.
	updateTime  time.Time
	updateTimer *time.Timer
}

func (p *Pusher) getTreeLocked(project claim.ProjectID) *pushTree {
	if p.trees[project] == nil {
		p.trees[project] = &pushTree{logger: p.options.Logger, project: project, edges: map[claim.DeviceID]*Edge{}, dialedCount: 1}
	}
	return p.trees[project]
}

// AddEdge makes the remote a neighbor in project.
func (p *Pusher) AddEdge(project claim.ProjectID, added *Edge) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	if t.edges[added.link.Remote()] = added; added.link.IsSlow() {
		p.roundTrips[added.link.Remote()] = added.link.MinRoundTrip()
	}
	t.selectParentLocked()
	p.scheduleUpdateLocked(t, min(time.Until(t.rankingExpiry), settleDuration))
}

// RemoveEdge undoes AddEdge.
func (p *Pusher) RemoveEdge(project claim.ProjectID, removed *Edge) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	if t.edges[removed.link.Remote()] == removed {
		delete(t.edges, removed.link.Remote())
	}
	if t.parent == removed {
		t.selectParentLocked()
		p.scheduleUpdateLocked(t, 0)
	}
}

func (p *Pusher) handleSubscription(sender *Edge, project claim.ProjectID, isSubscribed bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isSubscribed {
		delete(sender.isChild, project)
	} else if sender.isChild[project] = true; len(sender.isChild) > maxSubscriptionCount {
		return fmt.Errorf("the remote subscribed to more than %d projects", maxSubscriptionCount)
	}
	return nil
}

// RefreshRanking follows a change of this device's subscription.
func (p *Pusher) RefreshRanking(project claim.ProjectID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if t := p.trees[project]; t != nil {
		t.rankingExpiry = time.Time{}
		p.scheduleUpdateLocked(t, 0)
	}
}

// findParentLocked returns the first candidate that has an edge and is not silent, or nil. It prefers a settled edge.
func (t *pushTree) findParentLocked() (unsettled *Edge) {
	for _, device := range t.candidates {
		switch candidate := t.edges[device]; {
		case candidate == nil || candidate.isSilent():
		case candidate == t.parent || time.Since(candidate.openTime) >= settleDuration:
			return candidate
		case unsettled == nil:
			unsettled = candidate
		}
	}
	return unsettled
}

func (t *pushTree) selectParentLocked() {
	selected := t.findParentLocked()
	if selected != nil && selected != t.parent {
		remote := selected.link.Remote()
		t.logger.Debug("selected a parent", "project", t.project, "device", remote, "preference", slices.Index(t.candidates, remote))
	}
	if t.isSubscribed && (selected != t.parent || !t.isKeeper) {
		t.sendSubscriptionLocked(false)
	}
	if t.parent = selected; selected != nil && t.isKeeper && !t.isSubscribed {
		t.sendSubscriptionLocked(true)
	}
}

func (t *pushTree) sendSubscriptionLocked(isSubscribed bool) {
	t.isSubscribed = isSubscribed
	t.parent.link.Send(transport.ClassControl, subscription{t.project, isSubscribed}.encode())
}

// recordEditLocked keeps the tree in repair while its project has edits. It reports whether the parent was silent.
func (p *Pusher) recordEditLocked(t *pushTree) (wasParentSilent bool) {
	if time.Since(t.activityTime) >= activeDuration {
		t.activationTime = time.Now()
		p.scheduleUpdateLocked(t, 0)
	}
	t.activityTime = time.Now()
	if wasParentSilent = t.parent != nil && t.parent.isSilent(); wasParentSilent {
		t.selectParentLocked()
		p.scheduleUpdateLocked(t, 0)
	}
	if t.parent != nil {
		t.parent.requestHeartbeats()
	}
	return wasParentSilent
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
	if t.selectParentLocked(); time.Since(t.activityTime) >= activeDuration {
		t.dialedCount, t.measuredHubCount = 1, 0
		p.mutex.Unlock()
		return
	}
	neededCount := t.countNeededCandidatesLocked()
	dialed, delay := t.candidates[:min(t.dialedCount, neededCount)], LeaseInterval
	if t.dialedCount = max(1, min(2*t.dialedCount, neededCount)); len(dialed) < neededCount {
		delay = searchInterval
	}
	dialed = slices.Concat(dialed, t.takeHubsToMeasureLocked())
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
	rand.Shuffle(len(t.unmeasuredHubs), func(i, j int) { t.unmeasuredHubs[i], t.unmeasuredHubs[j] = t.unmeasuredHubs[j], t.unmeasuredHubs[i] })
	count := min(len(t.unmeasuredHubs), maxMeasuredHubCount-t.measuredHubCount, maxMeasuredHubCount/2)
	taken, t.unmeasuredHubs, t.measuredHubCount = t.unmeasuredHubs[:count], t.unmeasuredHubs[count:], t.measuredHubCount+count
	return taken
}

// countNeededCandidatesLocked returns the length of the prefix of candidates that has the parent and a standby, which
// takes over without a dial. Devices on one machine need none.
func (t *pushTree) countNeededCandidatesLocked() int {
	limit, linkedCount := min(len(t.candidates), maxDialedParentCount), 0
	for index, device := range t.candidates[:limit] {
		if linked := t.edges[device]; linked != nil && !linked.isSilent() {
			if linkedCount++; linkedCount == 2 || linked.isLoopback() {
				return index + 1
			}
		}
	}
	return limit
}

func (p *Pusher) updateRanking(t *pushTree) {
	p.mutex.Lock()
	if time.Now().Before(t.rankingExpiry) {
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
	candidates, isKeeper := households.listParents(v)
	transferPeers := households.selectTransferPeers()
	for _, subscriber := range subscribers {
		if len(transferPeers) < 2*maxLinkedKeeperCount && v.isInOwnHousehold(subscriber.Device) {
			transferPeers = append(transferPeers, subscriber.Device)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t.candidates, t.isKeeper, t.transferPeers = candidates, isKeeper, transferPeers
	t.unmeasuredHubs = households.listUnmeasuredHubs(v)
	t.rankingExpiry = time.Now().Add(min(max(time.Duration(len(subscribers))*rankingLifePerDevice, minRankingLife), maxRankingLife))
	t.selectParentLocked()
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

// IsTreeEdge reports whether device is the parent or a child in the tree of project.
func (p *Pusher) IsTreeEdge(project claim.ProjectID, device claim.DeviceID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.trees[project]
	if t == nil || t.edges[device] == nil {
		return false
	}
	return t.edges[device] == t.parent || t.edges[device].isChild[project]
}
