package peer

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// probeCandidate is a known device without a link.
type probeCandidate struct {
	device             claim.DeviceID
	isMember, isPublic bool
	// isRelay means that this device's address record names it as a relay.
	isRelay bool
	// hasRefused means that it has refused this device as revoked.
	hasRefused bool
	// isOfNeighborMember means that its member also has a neighbor of this device, and so may have been removed with it.
	isOfNeighborMember bool
}

// probeHistory holds the number of the last round in which each device was dialed.
type probeHistory map[claim.DeviceID]int

// probeRound selects a constant number of devices to dial. Within each class of devices it rotates through all.
type probeRound struct {
	history probeHistory
	number  int
	// candidates has the least recently dialed first.
	candidates []probeCandidate
}

func (h probeHistory) startRound(candidates []probeCandidate) probeRound {
	round := probeRound{history: h, number: 1, candidates: candidates}
	for _, number := range h {
		round.number = max(round.number, number+1)
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b probeCandidate) int { return cmp.Compare(h[a.device], h[b.device]) })
	return round
}

// extendTargets appends unselected candidates that isMatch accepts, until targets has maxCount elements.
func (r probeRound) extendTargets(targets []probeCandidate, maxCount int, isMatch func(probeCandidate) bool) []probeCandidate {
	for _, candidate := range r.candidates {
		if len(targets) < maxCount && r.history[candidate.device] != r.number && isMatch(candidate) {
			targets, r.history[candidate.device] = append(targets, candidate), r.number
		}
	}
	return targets
}

// selectFirstTargets returns at most one member.
func (r probeRound) selectFirstTargets() []probeCandidate {
	targets := r.extendTargets(nil, 1, func(c probeCandidate) bool { return c.isMember && c.hasRefused })
	if r.number%2 == 1 {
		targets = r.extendTargets(targets, 1, func(c probeCandidate) bool { return c.isMember && c.isPublic && !c.isOfNeighborMember })
	}
	if r.number%4 != 0 {
		targets = r.extendTargets(targets, 1, func(c probeCandidate) bool { return c.isMember && c.isPublic })
		targets = r.extendTargets(targets, 1, func(c probeCandidate) bool { return c.isMember && !c.isOfNeighborMember })
	}
	return r.extendTargets(targets, 1, func(c probeCandidate) bool { return c.isMember })
}

func (r probeRound) selectFurtherMembers(isIsolated bool) []probeCandidate {
	maxCount := 1
	if isIsolated {
		maxCount = 2
	}
	targets := r.extendTargets(nil, 1, func(c probeCandidate) bool { return c.isMember && c.isPublic })
	return r.extendTargets(targets, maxCount, func(c probeCandidate) bool { return c.isMember })
}

func (r probeRound) selectRevokedDevices() []probeCandidate {
	targets := r.extendTargets(nil, 2, func(c probeCandidate) bool { return !c.isMember && c.isRelay })
	targets = r.extendTargets(targets, 3, func(c probeCandidate) bool { return !c.isMember && c.isPublic })
	return r.extendTargets(targets, max(3, len(targets)+1), func(c probeCandidate) bool { return !c.isMember })
}
