package report

import (
	"slices"
	"sort"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

type interval struct{ start, end history.Time }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

// partitionEpoch is the time from the start of one partition's application to the end of its replacement.
type partitionEpoch struct {
	interval
	groupIDs map[int]int
}

// outageIndex tells when peers were down or cut off from each other.
type outageIndex struct {
	// downIntervals is indexed by peer.
	downIntervals [][]interval
	epochs        []partitionEpoch
	finalState    schedule.FaultState
	killTimes     []history.Time
}

func newOutageIndex(h *history.History) *outageIndex {
	index := &outageIndex{downIntervals: make([][]interval, len(h.Peers))}
	epochIndexes := map[int]int{}
	for _, fault := range h.Faults {
		if !fault.Operation.IsNetworkFault() {
			index.addPeerFault(fault)
			continue
		}
		// Each machine records a copy of the step.
		epochIndex, isCopy := epochIndexes[fault.StepIndex]
		if !isCopy {
			epochIndex = len(index.epochs)
			epochIndexes[fault.StepIndex] = epochIndex
			index.finalState.ApplyStep(fault.Step)
			index.epochs = append(index.epochs, partitionEpoch{interval{fault.Start, history.Never}, schedule.IndexGroups(index.finalState.Groups)})
		}
		if epochIndex > 0 {
			if previous := &index.epochs[epochIndex-1]; !isCopy || previous.end < fault.End {
				previous.end = fault.End
			}
		}
	}
	return index
}

func (o *outageIndex) addPeerFault(fault *history.Fault) {
	wasDown := o.finalState.IsDown(fault.Peer)
	o.finalState.ApplyStep(fault.Step)
	intervals := o.downIntervals[fault.Peer]
	switch isDown := o.finalState.IsDown(fault.Peer); {
	case wasDown && !isDown:
		intervals[len(intervals)-1].end = fault.End
	case !wasDown && isDown:
		o.downIntervals[fault.Peer] = append(intervals, interval{fault.Start, history.Never})
		if fault.Operation.KillsPeer() {
			o.killTimes = append(o.killTimes, fault.Scheduled)
		}
	case fault.Operation == schedule.Restart:
		o.downIntervals[fault.Peer] = append(intervals, interval{fault.Start, fault.End})
	}
}

func (o *outageIndex) wasDown(peer int, during interval) bool {
	return slices.ContainsFunc(o.downIntervals[peer], during.overlaps)
}

// wereDisconnected reports whether either peer was down, or the two were cut off from each other.
func (o *outageIndex) wereDisconnected(first, second int, during interval) bool {
	if o.wasDown(first, during) || o.wasDown(second, during) {
		return true
	}
	firstIndex := sort.Search(len(o.epochs), func(index int) bool { return o.epochs[index].end >= during.start })
	for _, epoch := range o.epochs[firstIndex:] {
		if epoch.start > during.end {
			break
		}
		if epoch.groupIDs[first] != epoch.groupIDs[second] {
			return true
		}
	}
	return false
}

// listMassKills returns the 5 s after each second in which at least 15% of the peers were killed.
func (o *outageIndex) listMassKills() []interval {
	threshold := max(2, (len(o.downIntervals)*15+99)/100)
	times := slices.Sorted(slices.Values(o.killTimes))
	var windows []interval
	for index := threshold - 1; index < len(times); index++ {
		isNew := len(windows) == 0 || times[index] > windows[len(windows)-1].end
		if isNew && times[index].Sub(times[index-threshold+1]) <= time.Second {
			windows = append(windows, interval{times[index], times[index].Add(5 * time.Second)})
		}
	}
	return windows
}
