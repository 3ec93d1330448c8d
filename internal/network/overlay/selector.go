package overlay

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// nearRank is the number of leading successors of a ring whose dials have priority. They alone
	// merge the sides of a healed partition.
	nearRank = 2
	// The bounds on concurrent dials, for near and for other successors.
	maxNearDialCount = 512
	maxFarDialCount  = 24
)

// candidate is the reachability of one device.
type candidate struct {
	device    claim.DeviceID
	distances [RingCount]uint64
	// attempts is nil while the device is connected or has not been dialed since.
	attempts *attemptHistory
	// dialStart is when the last dial began.
	dialStart   time.Time
	isConnected bool
	// isSilent is set while a connected device is overdue with an answer.
	isSilent  bool
	isDialing bool
	// isCanceled is set until a dial of Plan.CanceledDials has ended.
	isCanceled bool
	// isHinted is set from HintReachable until the next dial, and followsHint during that dial.
	isHinted, followsHint bool
	isHub                 bool
	// isRecent is set while Selector.recent lists the device.
	isRecent bool
}

type attemptHistory struct {
	firstStart time.Time
	// lastFailure is zero until a dial has failed.
	lastFailure time.Time
	// isExpedited shortens the delay before the next dial of a near or recent device.
	isExpedited bool
}

func (c *candidate) hasFailed() bool { return c.attempts != nil && !c.attempts.lastFailure.IsZero() }

// Neighbor is a device that is selected for a project.
type Neighbor struct {
	Project claim.ProjectID
	Device  claim.DeviceID
}

type lease struct {
	Neighbor
	isContentOnly bool
}

// Selector is the state machine of neighbor selection. It is not safe for concurrent use.
//
// Every successor before the first connected one is retried for as long as it is skipped. So each
// side of a partition closes its own rings, and the sides merge after a heal without being told.
type Selector struct {
	self       claim.DeviceID
	candidates map[claim.DeviceID]*candidate
	rings      map[claim.ProjectID][]ring
	// recent lists the devices whose links closed last, the latest first.
	recent []*candidate
	// leases holds the expiry of each neighbor that is needed apart from the rings.
	leases      map[lease]time.Time
	dialCount   int
	dialSamples dialSamples
	restart     searchRestart
	wideSearch  wideSearch
	// hubs is sorted.
	hubs []claim.DeviceID
	// absent holds the absent devices, and some that no longer are.
	absent map[*candidate]bool
}

// NewSelector returns the selector of the device self.
func NewSelector(self claim.DeviceID) *Selector {
	return &Selector{
		self: self, absent: map[*candidate]bool{},
		candidates: map[claim.DeviceID]*candidate{}, rings: map[claim.ProjectID][]ring{}, leases: map[lease]time.Time{},
	}
}

// AddLease selects neighbor until expiry, whatever its ring positions.
func (s *Selector) AddLease(neighbor Neighbor, expiry time.Time) {
	if neighbor.Device != s.self {
		s.leases[lease{Neighbor: neighbor}] = expiry
	}
}

// AddContentLease is AddLease for a neighbor that is needed only for content.
func (s *Selector) AddContentLease(neighbor Neighbor, expiry time.Time) {
	if neighbor.Device != s.self {
		s.leases[lease{Neighbor: neighbor, isContentOnly: true}] = expiry
	}
}

// RenewLease sets the expiry of the leases that neighbor has.
func (s *Selector) RenewLease(neighbor Neighbor, expiry time.Time) {
	for _, renewed := range []lease{{neighbor, false}, {neighbor, true}} {
		if _, ok := s.leases[renewed]; ok {
			s.leases[renewed] = expiry
		}
	}
}

// MarkConnected records that a link to device is open.
func (s *Selector) MarkConnected(device claim.DeviceID) {
	member := s.getCandidate(device)
	if member.isAbsent() { // A long partition may have healed.
		for other := range s.absent {
			if other.isAbsent() {
				other.attempts.isExpedited = true
			}
		}
	}
	s.recordConnection(member)
	member.isConnected, member.isSilent, member.isHinted, member.attempts = true, false, false, nil
}

// SetSilent makes the rings also select the successors of a connected device, or ends that.
func (s *Selector) SetSilent(device claim.DeviceID, isSilent bool) {
	s.getCandidate(device).isSilent = isSilent
}

// MarkDisconnected records that the last link to device has closed. After a failure the device is
// treated as after a failed dial.
func (s *Selector) MarkDisconnected(device claim.DeviceID, isFailure bool, now time.Time) {
	member := s.getCandidate(device)
	member.isConnected, member.isHinted = false, false
	s.addRecent(member)
	if isFailure {
		member.attempts = &attemptHistory{firstStart: now, lastFailure: now}
		s.restart.hasLostLink = true
	}
}

// FinishDial records the end of a dial. It failed unless MarkConnected was called meanwhile.
func (s *Selector) FinishDial(device claim.DeviceID, now time.Time) {
	member := s.getCandidate(device)
	isCanceled := member.isCanceled
	member.isDialing, member.isCanceled, member.followsHint = false, false, false
	s.dialCount--
	if !isCanceled && !member.hasFailed() {
		s.wideSearch.recordFirstDial(member.attempts != nil)
	}
	switch {
	case isCanceled && !member.hasFailed():
		member.attempts = nil
	case isCanceled:
	case member.attempts != nil:
		member.attempts.lastFailure = now
	case member.isConnected:
		s.dialSamples.addSample(now.Sub(member.dialStart), now)
	}
	if member.isAbsent() {
		s.absent[member] = true
	}
}

// HintReachable lets the next dial of device skip its retry delay. The zero id resets every device.
func (s *Selector) HintReachable(device claim.DeviceID) {
	if device != (claim.DeviceID{}) {
		s.getCandidate(device).isHinted = true
		return
	}
	s.dialSamples, s.wideSearch.failures = dialSamples{}, 0
	for _, member := range s.candidates {
		if !member.isDialing {
			member.attempts = nil
		}
	}
}

// ListUnreachable returns the skipped successors whose last dial failed.
func (s *Selector) ListUnreachable() []claim.DeviceID {
	var devices []claim.DeviceID
	for ring := range s.iterateRings {
		for _, member := range ring.successors[:ring.findFirstConnected()] {
			if member.hasFailed() {
				devices = append(devices, member.device)
			}
		}
	}
	slices.SortFunc(devices, claim.DeviceID.Compare)
	return slices.Compact(devices)
}

// findFirstConnected returns the index of the first connected successor that is not silent, or the successor count.
func (r ring) findFirstConnected() int {
	if index := slices.IndexFunc(r.successors, func(member *candidate) bool { return member.isConnected && !member.isSilent }); index >= 0 {
		return index
	}
	return len(r.successors)
}
