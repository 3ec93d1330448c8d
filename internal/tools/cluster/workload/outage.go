package workload

import (
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const minOutageMS, maxOutageMS = 5000, 20000

// interval is a closed range of times.
type interval struct{ startMS, endMS float64 }

func (i interval) overlaps(other interval) bool {
	return i.startMS <= other.endMS && other.startMS <= i.endMS
}

func (i interval) isActiveAt(timeMS float64) bool { return i.startMS <= timeMS && timeMS < i.endMS }

// outage is a time in which a peer is killed, paused, or cut off by a partition. A kill with an infinite end is permanent.
type outage struct {
	interval
	operation schedule.Operation
}

type split struct {
	interval
	groups [][]int
}

func (b *builder) hasOutage(peer int, during interval) bool {
	return slices.ContainsFunc(b.outages[peer], func(o outage) bool { return o.overlaps(during) })
}

func (b *builder) isStopped(peer int, timeMS float64) bool {
	return b.hasOutage(peer, interval{timeMS, timeMS}) && !b.isCutOff(peer, timeMS)
}

func (b *builder) isCutOff(peer int, timeMS float64) bool {
	return slices.ContainsFunc(b.outages[peer], func(o outage) bool { return o.operation == schedule.Partition && o.isActiveAt(timeMS) })
}

// addChurn keeps a tenth of the peers paused, killed or cut off until the end.
func (b *builder) addChurn() {
	operations := []schedule.Operation{schedule.Pause, schedule.Kill, schedule.Partition}
	for range max(1, (len(b.Peers)+5)/10) {
		for timeMS := 0.0; timeMS < b.DurationMS; {
			during := interval{timeMS, min(b.DurationMS, timeMS+float64(minOutageMS+b.random.IntN(maxOutageMS-minOutageMS+1)))}
			for _, peer := range b.drawPeers(len(b.Peers)) {
				if !b.hasOutage(peer, during) {
					b.outages[peer] = append(b.outages[peer], outage{during, operations[b.random.IntN(len(operations))]})
					break
				}
			}
			timeMS = during.endMS
		}
	}
}

// addOutageSteps converts the outages and splits to steps.
func (b *builder) addOutageSteps() {
	var partitionTimes []float64
	for _, split := range b.splits {
		partitionTimes = append(partitionTimes, split.startMS, split.endMS)
	}
	for peer, outages := range b.outages {
		for _, outage := range outages {
			if outage.operation == schedule.Partition {
				partitionTimes = append(partitionTimes, outage.startMS, outage.endMS)
				continue
			}
			b.addStep(schedule.Step{TimeMS: outage.startMS, Operation: outage.operation, Peer: peer})
			if outage.operation == schedule.Pause {
				b.addStep(schedule.Step{TimeMS: outage.endMS, Operation: schedule.Resume, Peer: peer})
			} else if !math.IsInf(outage.endMS, 1) {
				b.addStep(schedule.Step{TimeMS: outage.endMS, Operation: schedule.Restart, Peer: peer})
			}
		}
	}
	slices.Sort(partitionTimes)
	for _, timeMS := range slices.Compact(partitionTimes) {
		step := schedule.Step{TimeMS: timeMS, Operation: schedule.Partition, Groups: b.listGroups(timeMS)}
		if len(step.Groups) == 0 {
			step.Operation = schedule.Heal
		}
		b.addStep(step)
	}
}

// listGroups returns the partition at timeMS, in which each cut-off peer is alone.
func (b *builder) listGroups(timeMS float64) [][]int {
	var groups [][]int
	for _, split := range b.splits {
		if !split.isActiveAt(timeMS) {
			continue
		}
		for _, group := range split.groups {
			groups = append(groups, slices.DeleteFunc(slices.Clone(group), func(peer int) bool { return b.isCutOff(peer, timeMS) }))
		}
	}
	for peer := range b.Peers {
		if b.isCutOff(peer, timeMS) {
			groups = append(groups, []int{peer})
		}
	}
	return groups
}
