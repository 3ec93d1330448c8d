package check

import (
	"slices"
	"sort"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// maxMachineSkew is the assumed bound on the difference between the clocks of two runners.
const maxMachineSkew = 250 * time.Millisecond

// partition is a division of the peers that was certainly in force from start until end.
type partition struct {
	start, end history.Time
	groupIDs   map[int]int
}

// faultIndex answers questions about the applied faults.
type faultIndex struct {
	// peerFaults is indexed by peer. A crash appears as a kill.
	peerFaults     [][]*history.Fault
	partitions     []*partition
	finalState     schedule.FaultState
	hasSetupFaults bool
	// skew is the margin for comparing the times of different peers.
	skew time.Duration
}

func newFaultIndex(recorded *history.History) *faultIndex {
	index := &faultIndex{peerFaults: make([][]*history.Fault, len(recorded.Peers)), partitions: []*partition{{end: history.Never}}}
	if recorded.RunnerCount > 1 {
		index.skew = maxMachineSkew
	}
	faults := slices.Clone(recorded.Faults)
	for _, crash := range recorded.Crashes {
		faults = append(faults, &history.Fault{Step: schedule.Step{Operation: schedule.Kill, Peer: crash.Peer}, Start: crash.Time, End: crash.Time})
	}
	sort.SliceStable(faults, func(i, j int) bool { return faults[i].Start < faults[j].Start })
	partitionsByStep := map[int]*partition{}
	for _, fault := range faults {
		index.hasSetupFaults = index.hasSetupFaults || fault.Phase == history.PhaseSetup
		if known := partitionsByStep[fault.StepIndex]; known != nil && fault.Operation.IsNetworkFault() {
			known.start = max(known.start, fault.End.Add(index.skew)) // Each runner records a copy.
			continue
		}
		index.finalState.ApplyStep(fault.Step)
		if !fault.Operation.IsNetworkFault() {
			index.peerFaults[fault.Peer] = append(index.peerFaults[fault.Peer], fault)
			continue
		}
		index.partitions[len(index.partitions)-1].end = fault.Start.Add(-index.skew)
		partitionsByStep[fault.StepIndex] = &partition{fault.End.Add(index.skew), history.Never, schedule.IndexGroups(index.finalState.Groups)}
		index.partitions = append(index.partitions, partitionsByStep[fault.StepIndex])
	}
	return index
}

// findPartition returns the partition in force at a time, or nil while it was being replaced.
func (f *faultIndex) findPartition(at history.Time) *partition {
	found := f.partitions[sort.Search(len(f.partitions)-1, func(index int) bool { return f.partitions[index].end > at })]
	if found.start > at {
		return nil
	}
	return found
}

// findProcessEnd returns a time by which the process that peer had at a time had ended, or history.Never.
func (f *faultIndex) findProcessEnd(peer int, at history.Time) history.Time {
	for _, fault := range f.peerFaults[peer] {
		if fault.Operation.KillsPeer() && fault.End >= at {
			return fault.End
		}
	}
	return history.Never
}

// wasDown reports whether peer was killed, paused or starting at any time from start to end.
func (f *faultIndex) wasDown(peer int, start, end history.Time) bool {
	var state schedule.FaultState
	for _, fault := range f.peerFaults[peer] {
		if fault.Start > end {
			break
		}
		if fault.End >= start {
			return true
		}
		state.ApplyStep(fault.Step)
	}
	return state.IsDown(peer)
}

// wasReachable reports whether target was running and on the side of peer from start to end.
func (f *faultIndex) wasReachable(peer, target int, start, end history.Time) bool {
	sides := f.findPartition(start)
	return sides != nil && sides.end > end && sides.groupIDs[peer] == sides.groupIDs[target] && !f.wasDown(target, start, end)
}

// wasUnreachable reports whether target was killed, paused or cut off from peer all the time from start to end.
func (f *faultIndex) wasUnreachable(peer, target int, start, end history.Time) bool {
	sides := f.findPartition(start)
	isChanging := slices.ContainsFunc(f.peerFaults[target], func(fault *history.Fault) bool { return fault.Start <= end && fault.End >= start })
	return sides != nil && sides.end > end && sides.groupIDs[peer] != sides.groupIDs[target] || !isChanging && f.wasDown(target, start, end)
}
