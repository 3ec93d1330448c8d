package schedule

import "slices"

// FaultState is the effect of a sequence of steps on the mesh. The zero value has no faults.
type FaultState struct {
	// HasLostDisk reports a wipe or a restore.
	HasLostDisk bool
	// Groups is the current partition.
	Groups [][]int
	// WipedPeers has an element for each wipe.
	WipedPeers []int
	// downCauses maps each peer that is down to Kill or Pause.
	downCauses map[int]Operation
}

// ApplyStep adds the effect of step. A request has none.
func (s *FaultState) ApplyStep(step Step) {
	if s.downCauses == nil {
		s.downCauses = map[int]Operation{}
	}
	switch operation := step.Operation; {
	case operation == Partition:
		s.Groups = step.Groups
	case operation == Heal:
		s.Groups = nil
	case operation.KillsPeer():
		s.downCauses[step.Peer] = Kill
		s.HasLostDisk = s.HasLostDisk || operation == WipeDisk || operation == RestoreDisk
		if operation == WipeDisk {
			s.WipedPeers = append(s.WipedPeers, step.Peer)
		}
	case operation == Pause && !s.IsDown(step.Peer):
		s.downCauses[step.Peer] = Pause
	case operation == Restart, operation == Resume && s.downCauses[step.Peer] == Pause:
		delete(s.downCauses, step.Peer)
	}
}

// IsDown reports whether peer is killed or paused.
func (s *FaultState) IsDown(peer int) bool { return s.downCauses[peer] != "" }

// MayLackData reports whether some saved data may be out of the reach of a running peer.
func (s *FaultState) MayLackData() bool {
	return s.HasLostDisk || len(s.downCauses) > 0 || len(s.Groups) > 0
}

// FilterRunning returns those of peers that are not down.
func (s *FaultState) FilterRunning(peers ...[]int) []int {
	var running []int
	for _, list := range peers {
		for _, peer := range list {
			if !s.IsDown(peer) {
				running = append(running, peer)
			}
		}
	}
	return running
}

// SplitByGroup divides peers into the sides of the partition. No side is empty.
func (s *FaultState) SplitByGroup(peers []int) [][]int {
	groupIDs := IndexGroups(s.Groups)
	sides := make([][]int, len(s.Groups)+1)
	for _, peer := range peers {
		sides[groupIDs[peer]] = append(sides[groupIDs[peer]], peer)
	}
	return slices.DeleteFunc(sides, func(side []int) bool { return len(side) == 0 })
}

// IndexGroups maps each listed peer to its group's position, counted from 1. The unlisted peers are in group 0.
func IndexGroups(groups [][]int) map[int]int {
	groupIDs := map[int]int{}
	for index, group := range groups {
		for _, peer := range group {
			groupIDs[peer] = index + 1
		}
	}
	return groupIDs
}
