package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Plan is what the caller of ComputePlan has to do.
type Plan struct {
	// Neighbors holds the connected devices to use. ContentNeighbors holds those that have a content lease.
	Neighbors, ContentNeighbors map[Neighbor]bool
	// Dials lists the devices to dial now. The caller reports each end with FinishDial.
	Dials []claim.DeviceID
	// CanceledDials lists running dials to end. The caller reports them with FinishDial too.
	CanceledDials []claim.DeviceID
	// NextUpdate is when to compute a plan again if nothing else changes. Zero means never.
	NextUpdate time.Time
}

// ComputePlan selects the neighbors and starts the dials that are due at now.
func (s *Selector) ComputePlan(now time.Time) Plan {
	builder := planBuilder{Plan: Plan{Neighbors: make(map[Neighbor]bool, len(s.rings)), ContentNeighbors: map[Neighbor]bool{}}, now: now}
	builder.absentCount, builder.slowDialDelay = s.countAbsent(), s.dialSamples.computeSlowDialDelay(now)
	builder.CanceledDials = s.restartSearchIfHealed(now)
	builder.leadExpiry = s.restart.lastTime.Add(restartLead)
	for ring := range s.iterateRings {
		builder.addRing(ring, builder.Neighbors)
	}
	ringDialCount := len(builder.dueDials)
	for leased, expiry := range s.leases {
		selected := builder.Neighbors
		if leased.isContentOnly {
			selected = builder.ContentNeighbors
		}
		if builder.isDue(expiry) {
			delete(s.leases, leased)
		} else {
			builder.addRing(ring{project: leased.Project, successors: []*candidate{s.getCandidate(leased.Device)}}, selected)
		}
	}
	if s.dialSamples.isCongested(now) {
		builder.limitLeaseDials(ringDialCount, maxCongestedDialCount-s.countLeaseDials())
		builder.scheduleUpdate(s.dialSamples.expiry)
	}
	slices.SortStableFunc(builder.dueDials, func(a, b dueDial) int { return cmp.Compare(a.priority, b.priority) })
	s.wideSearch.isLimited = false
	for _, dial := range builder.dueDials {
		if s.dialCount >= s.getMaxDialCount(dial, now) {
			s.wideSearch.isLimited = s.wideSearch.isLimited || dial.member.attempts == nil
			continue
		}
		if member := dial.member; !member.isDialing {
			if member.attempts == nil {
				member.attempts = &attemptHistory{firstStart: now}
				builder.scheduleUpdate(now.Add(builder.slowDialDelay))
			}
			if member.followsHint = member.isHinted; member.isHinted {
				builder.scheduleUpdate(now.Add(builder.slowDialDelay))
			}
			member.isDialing, member.isHinted, member.attempts.isExpedited, member.dialStart = true, false, false, now
			s.dialCount++
			builder.Dials = append(builder.Dials, member.device)
		}
	}
	return builder.Plan
}

// countLeaseDials counts the running first dials of leased devices. Retries of those that are off cost little.
func (s *Selector) countLeaseDials() int {
	dialed := map[claim.DeviceID]bool{}
	for leased := range s.leases {
		if member := s.getCandidate(leased.Device); member.isDialing && !member.hasFailed() {
			dialed[leased.Device] = true
		}
	}
	return len(dialed)
}

// limitLeaseDials keeps maxCount of the dueDials from startIndex on.
func (b *planBuilder) limitLeaseDials(startIndex, maxCount int) {
	b.dueDials = b.dueDials[:min(len(b.dueDials), startIndex+max(maxCount, 0))]
}

type dueDial struct {
	member *candidate
	// priority is lower for a more urgent dial.
	priority int
}

type planBuilder struct {
	Plan
	now      time.Time
	dueDials []dueDial
	// absentCount is the number of devices that share the budget of dials.
	absentCount   int
	slowDialDelay time.Duration
	// Until leadExpiry, only the first successors are dialed.
	leadExpiry time.Time
}

func (b *planBuilder) scheduleUpdate(deadline time.Time) {
	if b.NextUpdate.IsZero() || deadline.Before(b.NextUpdate) {
		b.NextUpdate = deadline
	}
}

// isDue reports whether deadline has passed, and otherwise schedules an update for it.
func (b *planBuilder) isDue(deadline time.Time) bool {
	if b.now.Before(deadline) {
		b.scheduleUpdate(deadline)
		return false
	}
	return true
}

// addRing adds the first connected successor to selected, and finds the due dials before it. Each skipped
// successor allows one more first dial in parallel, so the search widens exponentially. Once the first
// successor has had slowDialDelay, the recent devices are dialed out of turn.
//
// A closed ring waits for the dial of a hinted successor before it dials later ones. Address records arrive in batches
// after many devices have joined, and only the first of those devices is needed.
func (b *planBuilder) addRing(ring ring, selected map[Neighbor]bool) {
	connectedIndex := ring.findFirstConnected()
	isClosed := connectedIndex < len(ring.successors)
	if isClosed {
		selected[Neighbor{Project: ring.project, Device: ring.successors[connectedIndex].device}] = true
	}
	firstDialBudget, awaitsHintedDial := 1, false
	for rank, member := range ring.successors[:connectedIndex] {
		switch {
		case member.isConnected: // It is silent, and may only be slow.
			selected[Neighbor{Project: ring.project, Device: member.device}] = true
			firstDialBudget++
		case awaitsHintedDial || (rank > 0 && !b.isDue(b.leadExpiry)):
		case isClosed && firstDialBudget > 0 && member.isHinted && !member.isDialing:
			awaitsHintedDial = true
			b.addDial(member, rank)
		case isClosed && member.followsHint && !b.isDue(member.dialStart.Add(b.slowDialDelay)):
			awaitsHintedDial = true
		case member.isRecent && rank > 0 && member.attempts == nil && b.isOverdue(ring.successors[0]):
			firstDialBudget = max(0, firstDialBudget-1)
			b.dueDials = append(b.dueDials, dueDial{member, min(rank, nearRank-1)})
		case firstDialBudget == 0:
			if member.isHinted && !isClosed && ring.successors[0].hasFailed() {
				b.dueDials = append(b.dueDials, dueDial{member, nearRank})
			}
		case member.attempts == nil:
			firstDialBudget--
			b.addDial(member, rank)
		case member.isDialing && !member.hasFailed() && !b.isDue(member.dialStart.Add(b.slowDialDelay)):
			firstDialBudget--
		default:
			firstDialBudget++
			if !member.isDialing && (member.isHinted || b.isDue(member.computeRetryTime(rank, b.absentCount))) {
				b.addDial(member, rank)
			}
		}
	}
}

// isOverdue reports whether the first dial of member started at least slowDialDelay ago.
func (b *planBuilder) isOverdue(member *candidate) bool {
	return member.attempts != nil && b.isDue(member.attempts.firstStart.Add(b.slowDialDelay))
}

// addDial orders far dials so that every device gets a first dial before any is retried.
func (b *planBuilder) addDial(member *candidate, rank int) {
	const retryPenalty = 1 << 20
	switch {
	case member.isHinted || (member.isRecent && member.hasFailed()):
		rank = min(rank, nearRank)
	case rank >= nearRank && member.hasFailed():
		rank += retryPenalty
	}
	b.dueDials = append(b.dueDials, dueDial{member, rank})
}
