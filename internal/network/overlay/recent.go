package overlay

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// MaxRecentCount is the number of recently reachable devices that a selector remembers.
const MaxRecentCount = 32

func (s *Selector) addRecent(member *candidate) {
	s.recent = slices.Insert(slices.DeleteFunc(s.recent, func(other *candidate) bool { return other == member }), 0, member)
	member.isRecent = true
	if len(s.recent) > MaxRecentCount {
		s.recent[MaxRecentCount].isRecent = false
		s.recent = s.recent[:MaxRecentCount]
	}
}

// RestoreRecent takes the result of ListRecent from before a restart.
func (s *Selector) RestoreRecent(devices []claim.DeviceID) {
	for _, device := range slices.Backward(devices) {
		s.addRecent(s.getCandidate(device))
	}
}

// ListRecent returns up to MaxRecentCount devices: the connected ones, and then those whose links closed last.
func (s *Selector) ListRecent() (devices []claim.DeviceID) {
	for device, member := range s.candidates {
		if member.isConnected {
			devices = append(devices, device)
		}
	}
	slices.SortFunc(devices, claim.DeviceID.Compare)
	for _, member := range s.recent {
		if !member.isConnected {
			devices = append(devices, member.device)
		}
	}
	return devices[:min(len(devices), MaxRecentCount)]
}
