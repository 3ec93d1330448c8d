package push

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// A household forwards edits to one other for each ratePerChild bytes a second of its uplink, within these bounds.
	ratePerChild                 = 2 << 20
	minChildCount, maxChildCount = 2, 16
	// In a project of up to maxChainLength households the lower bound is 1, so that no slow author sends three copies.
	maxChainLength = 6
	// assumedChildCount applies to a household that has announced no rate.
	assumedChildCount = 3
	// A hub is a household with room for hubChildCount children. One that is nearer by minDetour replaces the parent.
	hubChildCount = 8
	minDetour     = 40 * time.Millisecond
)

// household lists the keepers of one project that share an uplink, with the preferred forwarder first.
type household struct {
	keepers    []rankedKeeper
	uploadRate int64
	// isForwarderOnly marks a host that keeps nothing.
	isForwarderOnly bool
}

type rankedKeeper struct {
	device claim.DeviceID
	// isHost suggests a device that never sleeps.
	isHost bool
	// tieBreaker differs between projects, which spreads their forwarding over equal devices.
	tieBreaker uint64
}

func newRankedKeeper(project claim.ProjectID, device claim.DeviceID, topology Topology) rankedKeeper {
	const oddMultiplier = 0x9e3779b97f4a7c15
	tieBreaker := (binary.LittleEndian.Uint64(device[:]) ^ binary.LittleEndian.Uint64(project[:])) * oddMultiplier
	return rankedKeeper{device, topology.IsHost(device), tieBreaker}
}

func (k rankedKeeper) compare(other rankedKeeper) int {
	if k.isHost != other.isHost && k.isHost {
		return -1
	} else if k.isHost != other.isHost {
		return 1
	}
	return cmp.Compare(k.tieBreaker, other.tieBreaker)
}

func (h *household) getChildCount(householdCount int) int {
	if h.uploadRate == 0 {
		return assumedChildCount
	}
	count := int(min(h.uploadRate/ratePerChild, maxChildCount))
	if householdCount <= maxChainLength {
		return max(count, 1)
	}
	return max(count, minChildCount)
}

// findKeeper returns the index of device in keepers, or -1.
func (h *household) findKeeper(device claim.DeviceID) int {
	return slices.IndexFunc(h.keepers, func(keeper rankedKeeper) bool { return keeper.device == device })
}

func (h *household) isHub() bool { return h.uploadRate >= hubChildCount*ratePerChild }

// candidate is a device that may be the parent.
type candidate struct {
	device claim.DeviceID
	home   *household
}

// appendCandidates appends the first count keepers.
func (h *household) appendCandidates(candidates []candidate, count int) []candidate {
	for _, keeper := range h.keepers[:count] {
		candidates = append(candidates, candidate{keeper.device, h})
	}
	return candidates
}

// viewpoint is what a device knows about its position among the others.
type viewpoint struct {
	self             claim.DeviceID
	isInOwnHousehold func(claim.DeviceID) bool
	// roundTrips holds those of the devices that have been neighbors.
	roundTrips map[claim.DeviceID]time.Duration
}

// getRoundTrip returns 0 if no keeper of home has been a neighbor.
func (v viewpoint) getRoundTrip(home *household) time.Duration {
	for _, keeper := range home.keepers {
		if roundTrip := v.roundTrips[keeper.device]; roundTrip > 0 {
			return roundTrip
		}
	}
	return 0
}

// ranking orders the households that keep a project, fastest first. It depends only on the catalog and on the
// announced profiles, so all devices derive the same one without a message. Where they differ, pulling repairs it.
type ranking []*household

func rankKeepers(project claim.ProjectID, subscribers []catalog.Subscriber, topology Topology) (result ranking) {
	households := map[transport.HouseholdID]*household{}
	for _, subscriber := range subscribers {
		if !subscriber.IsKeeper() {
			continue
		}
		profile := topology.GetProfile(subscriber.Device)
		home := households[profile.Household]
		if home == nil || profile.Household == 0 {
			home = &household{}
			households[profile.Household], result = home, append(result, home)
		}
		home.keepers = append(home.keepers, newRankedKeeper(project, subscriber.Device, topology))
		home.uploadRate = max(home.uploadRate, profile.UploadRate)
	}
	for _, home := range result {
		slices.SortFunc(home.keepers, rankedKeeper.compare)
	}
	slices.SortFunc(result, (*household).compare)
	return result
}

func (h *household) compare(other *household) int {
	return cmp.Or(cmp.Compare(other.uploadRate, h.uploadRate), h.keepers[0].compare(other.keepers[0]))
}

// addForwardingHost makes the project's fastest host the root, if that is a hub and the keepers are too many for a
// chain and too slow for a shallow tree. Each would otherwise send two copies, and so at half the rate.
func (r ranking) addForwardingHost(project claim.ProjectID, subscribers []catalog.Subscriber, topology Topology) ranking {
	if len(r) <= maxChainLength || r[0].uploadRate == 0 || r[0].uploadRate >= minForwarderRate {
		return r
	}
	var hubs ranking
	for _, subscriber := range subscribers {
		if !subscriber.IsHost {
			continue
		}
		home := &household{uploadRate: topology.GetProfile(subscriber.Device).UploadRate, isForwarderOnly: true}
		if home.isHub() {
			home.keepers, hubs = []rankedKeeper{newRankedKeeper(project, subscriber.Device, topology)}, append(hubs, home)
		}
	}
	if len(hubs) == 0 {
		return r
	}
	return slices.Insert(slices.Clip(r), 0, slices.MinFunc(hubs, (*household).compare))
}

// findParentIndex fills the tree level by level, so the fastest households have all the children that they can serve.
// The households of the core are children of the root, and share the next level.
func (r ranking) findParentIndex(index, householdCount, coreSize int) int {
	coreChildCount := max(minCoreChildCount, (householdCount-1)/coreSize)
	lastChildIndex := coreSize - 1
	for parentIndex, parent := range r {
		childCount := parent.getChildCount(householdCount)
		if parentIndex < coreSize {
			childCount = min(childCount, coreChildCount)
		}
		if lastChildIndex += childCount; index <= lastChildIndex {
			return parentIndex
		}
	}
	return len(r) - 1
}

// listParents returns the devices that may be the parent of self, best first: the preferred keepers of its own
// household, then those of its parent household, then those of the parent that it would have without that one, and so on.
// All rank before self, so the parents form no cycle, and the first running keeper is the root. A device that keeps
// nothing prefers the root, from which its edits take the fewest hops.
func (r ranking) listParents(v viewpoint) (parents []candidate, isKeeper bool) {
	var preceding ranking
	isHub := false
	for _, home := range r {
		position := home.findKeeper(v.self)
		if isKeeper = position >= 0; isKeeper {
			parents, isHub = home.appendCandidates(parents, position), home.isHub()
			break
		}
		if slices.ContainsFunc(home.keepers, func(keeper rankedKeeper) bool { return v.isInOwnHousehold(keeper.device) }) {
			parents = home.appendCandidates(parents, len(home.keepers))
		} else {
			preceding = append(preceding, home)
		}
	}
	for count := 0; len(preceding) > 0 && count < maxDialedParentCount; count++ {
		index := 0
		if isKeeper {
			index = preceding.findParentIndex(len(preceding), len(r), r.countCore())
		}
		index = preceding.avoidDetour(index, v, isHub)
		home := preceding[index]
		parents, preceding = home.appendCandidates(parents, len(home.keepers)), slices.Delete(preceding, index, index+1)
	}
	for _, home := range preceding {
		parents = home.appendCandidates(parents, len(home.keepers))
	}
	return parents, isKeeper
}

// avoidDetour returns the index of a hub that is much nearer than the household at index, or else index. Hubs all take
// the first such one, which keeps the tree shallow, and other devices spread over them, or over those of the core.
func (r ranking) avoidDetour(index int, v viewpoint, isOwnHouseholdHub bool) int {
	var nearer []int
	nearest := v.getRoundTrip(r[index]) - minDetour
	if nearest <= 0 {
		return index
	}
	for other, home := range r {
		switch roundTrip := v.getRoundTrip(home); {
		case !home.isHub() || roundTrip == 0 || roundTrip > nearest+minDetour/2:
		case roundTrip < nearest-minDetour/2 || (len(nearer) == 0 && roundTrip <= nearest):
			nearer, nearest = []int{other}, roundTrip
		case len(nearer) > 0:
			nearer = append(nearer, other)
		}
	}
	if len(nearer) == 0 {
		return index
	} else if isOwnHouseholdHub {
		return nearer[0]
	}
	if coreCount, _ := slices.BinarySearch(nearer, maxCoreSize); coreCount > 0 {
		nearer = nearer[:coreCount]
	}
	return nearer[int(v.self[0])%len(nearer)]
}

// listUnmeasuredHubs returns a keeper of each hub whose round trip is unknown.
func (r ranking) listUnmeasuredHubs(v viewpoint) (devices []claim.DeviceID) {
	for _, home := range r {
		if home.isHub() && v.getRoundTrip(home) == 0 {
			devices = append(devices, home.keepers[0].device)
		}
	}
	return devices
}

func appendDevices(devices []claim.DeviceID, keepers []rankedKeeper) []claim.DeviceID {
	for _, keeper := range keepers {
		devices = append(devices, keeper.device)
	}
	return devices
}
